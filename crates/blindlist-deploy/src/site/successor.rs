//! The next generation's site beside a publisher's own, and whether it has taken over the list.

use std::io;
use std::path::{Path, PathBuf};

use blindlist_api::ApiError;
use blindlist_api::error::wrap_file_error;
use blindlist_protocol::NodeId;
use blindlist_runtime::FileDisk;
use blindlist_server::{SEED_FILE_NAME, list_version_files};

use super::Site;
use crate::config::{NodeFile, PublisherSection};
use crate::durable_file::{PUBLIC_MODE, replace_file};

/// The same node in the next generation that is configured on this host.
#[derive(Debug)]
pub struct Successor {
    /// The node's configuration file in that generation.
    pub config_path: PathBuf,
    site: Site,
}

impl Successor {
    /// Looks beside the site of `config_path`, which is `gGENERATION/nodes/NODE/config.toml` on a host.
    pub fn find(config_path: &Path, generation: u32) -> Result<Option<Self>, ApiError> {
        let find = || -> io::Result<_> {
            let config_path = config_path.canonicalize()?;
            let parse_number = |site: &Path| site.file_name()?.to_str()?.strip_prefix('g')?.parse::<u32>().ok();
            let Some(site) = config_path.ancestors().nth(3).filter(|site| parse_number(site) == Some(generation))
            else {
                return Ok(None);
            };
            let relative_path = config_path.strip_prefix(site).expect("the site is an ancestor");
            let entries = site.with_file_name("").read_dir()?.collect::<io::Result<Vec<_>>>()?;
            let later_sites =
                entries.iter().map(|entry| entry.path()).filter(|site| parse_number(site) > Some(generation));
            let next =
                later_sites.filter(|site| site.join(relative_path).exists()).min_by_key(|site| parse_number(site));
            Ok(next.map(|site| Self { config_path: site.join(relative_path), site: Site::new(&site) }))
        };
        find().map_err(wrap_file_error("list the sites beside", config_path))
    }

    /// Records that the list is about to be exported for this generation, which will lack any later change.
    pub fn mark_export(&self) -> Result<(), ApiError> {
        let path = self.get_export_marker();
        replace_file(&path, &[], PUBLIC_MODE).map_err(wrap_file_error("write", &path))
    }

    /// Returns the settings of the successor's publisher, unless its list is yet to be exported or seeded.
    pub fn find_publisher(&self) -> Result<Option<PublisherSection>, ApiError> {
        let file = NodeFile::read(&self.config_path)?;
        // Only the host of the first publisher sees the export.
        let has_list = self.config_path != self.site.get_config_path(NodeId::new_publisher(0))
            || self.get_export_marker().exists()
            || file.data_directory.exists()
                && has_first_version(&file.data_directory).map_err(wrap_file_error("list", &file.data_directory))?;
        Ok(file.publisher.filter(|_| has_list))
    }

    fn get_export_marker(&self) -> PathBuf {
        self.site.directory.join("exported")
    }
}

/// Returns whether the `data_directory` of a store or publisher has a seed file or any version.
pub fn has_first_version(data_directory: &Path) -> io::Result<bool> {
    let files = list_version_files(&FileDisk::open_unlocked(data_directory)?)?;
    Ok(!files.is_empty() || data_directory.join(SEED_FILE_NAME).exists())
}
