//! The next generation's site beside a publisher's own, and whether it has taken over the list.

use std::cmp::Reverse;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};

use blindlist_api::ApiError;
use blindlist_api::error::wrap_file_error;
use blindlist_api::local_socket::connect_socket;
use blindlist_api::management::fetch_status;
use blindlist_protocol::{MAX_PUBLISHERS, NodeId, Replication};
use blindlist_runtime::FileDisk;
use blindlist_server::{SEED_FILE_NAME, list_version_files};

use super::Site;
use crate::config::{NodeFile, PublisherSection, read_toml};
use crate::durable_file::{PUBLIC_MODE, replace_file};
use crate::reports::{RoleReport, StatusReport};

/// The next generation that has a publisher on this host.
#[derive(Debug)]
pub struct Successor {
    site: Site,
    /// The configuration files of its publishers on this host. There is at least one.
    config_paths: Vec<PathBuf>,
    /// The configuration file of the node that it succeeds.
    previous_path: PathBuf,
    is_previous_standby: bool,
}

impl Successor {
    /// Looks beside the site of `config_path`, which is `gGENERATION/nodes/NODE/config.toml` on a host.
    pub fn find(config_path: &Path, generation: u32) -> Result<Option<Self>, ApiError> {
        let find = || -> io::Result<_> {
            let previous_path = config_path.canonicalize()?;
            let parse_number = |site: &Path| site.file_name()?.to_str()?.strip_prefix('g')?.parse::<u32>().ok();
            let Some(site) = previous_path.ancestors().nth(3).filter(|site| parse_number(site) == Some(generation))
            else {
                return Ok(None);
            };
            let is_previous_standby = previous_path != Site::new(site).get_config_path(NodeId::new_publisher(0));
            let entries = site.with_file_name("").read_dir()?.collect::<io::Result<Vec<_>>>()?;
            let mut later_sites: Vec<_> =
                entries.iter().map(|entry| entry.path()).filter(|site| parse_number(site) > Some(generation)).collect();
            later_sites.sort_by_key(|site| parse_number(site));
            for site in later_sites.iter().map(|directory| Site::new(directory)) {
                let paths = (0..MAX_PUBLISHERS).map(|index| site.get_config_path(NodeId::new_publisher(index)));
                let config_paths: Vec<_> = paths.filter(|path| path.exists()).collect();
                if !config_paths.is_empty() {
                    return Ok(Some(Self { site, config_paths, previous_path, is_previous_standby }));
                }
            }
            Ok(None)
        };
        find().map_err(wrap_file_error("list the sites beside", config_path))
    }

    /// Records that the list is about to be exported for this generation, which will lack any later change. Fails if
    /// a publisher of the previous generation would not find this one on its host.
    pub fn mark_export(&self) -> Result<(), ApiError> {
        let hosts = list_publisher_hosts(&self.config_paths[0])?;
        if let Some(host) = list_publisher_hosts(&self.previous_path)?.iter().find(|host| !hosts.contains(host)) {
            return Err(ApiError::InvalidRequest(format!(
                "{} has no publisher at {host}, so it would lack the changes that the publisher there confirms; \
                 place the publishers of both generations on the same hosts",
                self.site.directory.display()
            )));
        }
        let path = self.get_export_marker();
        replace_file(&path, &[], PUBLIC_MODE).map_err(wrap_file_error("write", &path))
    }

    /// Returns the settings of the successor's leading publisher, unless its list is known to await its export or seed.
    pub fn find_publisher(&self) -> Result<Option<PublisherSection>, ApiError> {
        let mut files = self.config_paths.iter().map(|path| NodeFile::read(path)).collect::<Result<Vec<_>, _>>()?;
        // Only the host of the first publisher sees the export.
        let mut has_list = self.is_previous_standby || self.get_export_marker().exists();
        // A host that replaces another has neither that marker nor data.
        has_list |= self.site.has_trust_file() && !self.site.is_new_generation();
        for directory in files.iter().map(|file| &file.data_directory).filter(|directory| directory.exists()) {
            has_list = has_list || has_first_version(directory).map_err(wrap_file_error("list", directory))?;
        }
        // A publisher that has just started accepts requests before it leads.
        files.sort_by_cached_key(|file| {
            let is_listening =
                file.publisher.as_ref().is_some_and(|section| connect_socket(&section.api_socket).is_ok());
            Reverse((is_listening, is_listening && is_leader(file)))
        });
        Ok(files.swap_remove(0).publisher.filter(|_| has_list))
    }

    fn get_export_marker(&self) -> PathBuf {
        self.site.directory.join("exported")
    }
}

/// Returns the address of each publisher in the generation of the node file `config_path`.
fn list_publisher_hosts(config_path: &Path) -> Result<Vec<IpAddr>, ApiError> {
    let Some(path) = NodeFile::read(config_path)?.replication_file else { return Ok(Vec::new()) };
    Ok(read_toml::<Replication>(&path)?.publishers.iter().map(SocketAddr::ip).collect())
}

fn is_leader(file: &NodeFile) -> bool {
    let report: Option<StatusReport> = file.management_address.and_then(|address| fetch_status(address).ok());
    let role = report.as_ref().and_then(|report| Some(&report.details.process.as_server()?.role));
    matches!(role, Some(RoleReport::Publisher { status, .. }) if status.is_leader)
}

/// Returns whether the `data_directory` of a store or publisher has a seed file or any version.
pub fn has_first_version(data_directory: &Path) -> io::Result<bool> {
    let files = list_version_files(&FileDisk::open_unlocked(data_directory)?)?;
    Ok(!files.is_empty() || data_directory.join(SEED_FILE_NAME).exists())
}
