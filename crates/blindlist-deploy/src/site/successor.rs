//! The next generation's site beside a publisher's own, and whether it has taken over the list.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use blindlist_api::ApiError;
use blindlist_api::error::wrap_file_error;
use blindlist_api::local_socket::connect_socket;
use blindlist_api::management::fetch_status;
use blindlist_protocol::{Digest, MAX_PUBLISHERS, NodeId, Replication};
use blindlist_runtime::{FileDisk, OsRandom, Random};
use blindlist_server::{SEED_FILE_NAME, list_version_files};

use super::{Site, UNKNOWN_EXPORT_TOKEN, fetch_export_token};
use crate::config::{NodeFile, PublisherSection, read_toml};
use crate::durable_file::{PUBLIC_MODE, create_file, replace_file_with};
use crate::reports::{RoleReport, StatusReport};

/// It is empty, or has the digest of the latest export, its export token if it has one, and a nonce, which distinguishes
/// exports of the same list.
const EXPORT_MARKER_NAME: &str = "exported";
const NONCE_SIZE: usize = size_of::<u128>();

/// The next generation that has a publisher on this host.
#[derive(Debug)]
pub struct Successor {
    /// Its number.
    pub generation: u32,
    site: Site,
    /// The configuration files of its publishers on this host. There is at least one.
    config_paths: Vec<PathBuf>,
    /// The configuration file of the node that it succeeds.
    previous_path: PathBuf,
    is_previous_standby: bool,
}

impl Successor {
    /// Returns the generation that an export to `feed_state_path` is for: the one whose site has that file, or else that
    /// of [`select_candidate`](Self::select_candidate). Fails if another one would get the later changes.
    pub fn find(config_path: &Path, generation: u32, feed_state_path: &Path) -> Result<Option<Self>, ApiError> {
        let directory = std::path::absolute(feed_state_path).ok().and_then(|path| path.parent()?.canonicalize().ok());
        let is_named =
            |candidate: &Self| directory.is_some() && candidate.site.directory.canonicalize().ok() == directory;
        let (named, others): (Vec<_>, _) =
            Self::list_candidates(config_path, generation)?.into_iter().partition(is_named);
        let Some(named) = named.into_iter().next() else { return Self::select_candidate(others, None) };
        let has_list = named.has_list()?;
        for other in others.iter().filter(|other| other.generation < named.generation || !has_list) {
            if other.has_list()? {
                return Err(ApiError::InvalidRequest(format!(
                    "generation {generation} forwards its changes to generation {}, so {} would lack them; if generation {0} \
                     is abandoned, remove its site from the host of every publisher, and run `feeds end-forwarding`",
                    other.generation,
                    named.site.directory.display()
                )));
            }
        }
        Ok(Some(named))
    }

    /// Returns the first of `candidates` that is the `recorded` generation or has a list, or else the first one.
    /// A site without a list has no publisher that could pass a change on.
    pub fn select_candidate(mut candidates: Vec<Self>, recorded: Option<u32>) -> Result<Option<Self>, ApiError> {
        if candidates.len() > 1 {
            let has_recorded = candidates.iter().any(|candidate| recorded == Some(candidate.generation));
            for (index, candidate) in candidates.iter().enumerate() {
                // On a standby's host an unused site looks like a replaced one, so only files outrank the record.
                let has_list = if has_recorded { candidate.has_list_files()? } else { candidate.has_list()? };
                if recorded == Some(candidate.generation) || has_list {
                    return Ok(Some(candidates.swap_remove(index)));
                }
            }
        }
        Ok(candidates.into_iter().next())
    }

    /// Returns the later generations in ascending order. It looks beside the site of `config_path`, which is
    /// `gGENERATION/nodes/NODE/config.toml` on a host.
    pub fn list_candidates(config_path: &Path, generation: u32) -> Result<Vec<Self>, ApiError> {
        let find = || -> io::Result<_> {
            let previous_path = config_path.canonicalize()?;
            let Some(site) = previous_path.ancestors().nth(3).filter(|site| parse_number(site) == Some(generation))
            else {
                return Ok(Vec::new());
            };
            let is_previous_standby = previous_path != Site::new(site).get_config_path(NodeId::new_publisher(0));
            let entries = site.with_file_name("").read_dir()?.collect::<io::Result<Vec<_>>>()?;
            let sites = entries.iter().filter_map(|entry| Some((parse_number(&entry.path())?, entry.path())));
            let mut later_sites: Vec<_> = sites.filter(|(number, _)| *number > generation).collect();
            later_sites.sort();
            let mut candidates = Vec::new();
            for (generation, site) in later_sites.iter().map(|(number, directory)| (*number, Site::new(directory))) {
                let paths = (0..MAX_PUBLISHERS).map(|index| site.get_config_path(NodeId::new_publisher(index)));
                let config_paths: Vec<_> = paths.filter(|path| path.exists()).collect();
                if !config_paths.is_empty() {
                    let previous_path = previous_path.clone();
                    candidates.push(Self { generation, site, config_paths, previous_path, is_previous_standby });
                }
            }
            Ok(candidates)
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
        if self.get_export_marker().exists() { Ok(()) } else { self.site.write_export_marker(&[]) }
    }

    /// Records the `digest` and `token` of an export that has followed [`mark_export`](Self::mark_export).
    /// A generation that has data can confirm changes which the export lacks, so it gets no digest.
    pub fn record_export_digest(&self, digest: Digest, token: Option<u64>) -> Result<(), ApiError> {
        let mut nonce = [0; NONCE_SIZE];
        OsRandom.fill_bytes(&mut nonce);
        let marker = [&digest.0[..], token.map(u64::to_be_bytes).as_slice().as_flattened(), &nonce].concat();
        self.site.write_export_marker(if self.has_data()? { &[] } else { &marker })
    }

    /// Keeps the last export from seeding this generation if that has data, as after a refill from its stores,
    /// or `has_saved_change`, which a publisher with a full disk does from memory.
    /// A running publisher may be unable to write to a site, so the tombstone is in the previous one's data directory.
    pub fn invalidate_export(&self, has_saved_change: bool) -> Result<(), ApiError> {
        let marker = self.site.read_export_marker()?;
        if marker.is_empty() || !(has_saved_change || self.has_data()?) {
            return Ok(());
        }
        write_tombstone(&NodeFile::read(&self.previous_path)?.data_directory, &marker)
    }

    /// Returns whether this host shows that the successor's list has been exported or seeded.
    pub fn has_list(&self) -> Result<bool, ApiError> {
        // A host that replaces another has no such files.
        Ok(self.site.has_trust_file() && !self.site.is_new_generation() || self.has_list_files()?)
    }

    /// Returns whether this host has the successor's export marker or data.
    fn has_list_files(&self) -> Result<bool, ApiError> {
        Ok(self.get_export_marker().exists() || self.has_data()?)
    }

    /// Returns whether one of its publishers on this host has a seed file or a version.
    fn has_data(&self) -> Result<bool, ApiError> {
        let mut has_data = false;
        for directory in self.read_files()?.iter().map(|file| &file.data_directory).filter(|path| path.exists()) {
            has_data = has_data || has_first_version(directory).map_err(wrap_file_error("list", directory))?;
        }
        Ok(has_data)
    }

    fn read_files(&self) -> Result<Vec<NodeFile>, ApiError> {
        self.config_paths.iter().map(|path| NodeFile::read(path)).collect()
    }

    /// Returns the settings of the successor's leading publisher, unless its list is known to await its export or seed.
    /// `is_recorded` states that the previous generation has saved the evidence of that list.
    pub fn find_publisher(&self, is_recorded: bool) -> Result<Option<PublisherSection>, ApiError> {
        let mut files = self.read_files()?;
        // Only the host of the first publisher sees the export.
        let has_list = is_recorded || self.is_previous_standby || self.has_list()?;
        // A publisher that has just started accepts requests before it leads.
        files.sort_by_cached_key(|file| {
            let is_listening =
                file.publisher.as_ref().is_some_and(|section| connect_socket(&section.api_socket).is_ok());
            Reverse((is_listening, is_listening && is_leader(file)))
        });
        Ok(files.swap_remove(0).publisher.filter(|_| has_list))
    }

    fn get_export_marker(&self) -> PathBuf {
        self.site.directory.join(EXPORT_MARKER_NAME)
    }
}

impl Site {
    /// Fails if the export with `digest` has not found this site, because an earlier generation than `generation` may have
    /// confirmed changes since. Unless `needs_forwarding`, it fails only if such a generation has a publisher beside it.
    pub fn check_export_marker(&self, generation: u32, digest: Digest, needs_forwarding: bool) -> Result<(), ApiError> {
        let directory = self.directory.canonicalize().map_err(wrap_file_error("open", &self.directory))?;
        let get_config_path = |directory: &Path, number, index| {
            Site::new(&directory.with_file_name(format!("g{number}"))).get_config_path(NodeId::new_publisher(index))
        };
        let has_publisher = |number| get_config_path(&directory, number, 0).exists();
        let nodes = (0..generation).rev().flat_map(|number| (0..MAX_PUBLISHERS).map(move |index| (number, index)));
        // This site may be a symbolic link beside the earlier ones.
        let link = std::path::absolute(&self.directory).map_err(wrap_file_error("open", &self.directory))?;
        let paths =
            nodes.flat_map(|(number, index)| [&directory, &link].map(|site| get_config_path(site, number, index)));
        let paths = Vec::from_iter(BTreeSet::from_iter(paths.filter_map(|path| path.canonicalize().ok())));
        let has_tombstone = |marker: &[u8]| {
            let data_directories = paths.iter().filter_map(|path| Some(NodeFile::read(path).ok()?.data_directory));
            let mut directories = data_directories.chain([directory.clone()]);
            directories.any(|directory| get_tombstone_path(&directory, marker).is_some_and(|path| path.exists()))
        };
        let previous_number = (0..generation).rev().find(|&number| has_publisher(number));
        let marker = self.read_export_marker().unwrap_or_default();
        let number = match previous_number.filter(|_| parse_number(&directory) == Some(generation)) {
            Some(number) => number,
            None if generation <= 1 || !needs_forwarding => return Ok(()),
            // This host may have only a standby of the earlier generation.
            None if marker.starts_with(&digest.0) => generation - 1,
            None => {
                return Err(ApiError::InvalidRequest(format!(
                    "the export has not found {}, so generation {generation} would lack the changes that an earlier one \
                     confirms; place the publishers of both on the same hosts, in directories gNUMBER with one parent, and \
                     repeat `export --feed-state`, or pass --without-forwarding if the earlier one confirms no more changes",
                    directory.display()
                )));
            }
        };
        if !marker.starts_with(&digest.0) || has_tombstone(&marker) {
            return Err(ApiError::InvalidRequest(format!(
                "the export was made before generation {number} had recorded generation {generation}, is not the latest, \
                 or precedes an earlier start of that generation, so it may lack changes that were confirmed since; \
                 repeat `export --feed-state` on the host of the leading publisher, and if that is a standby, copy its \
                 g{generation}/{EXPORT_MARKER_NAME} here"
            )));
        }
        if get_export_token(&marker).is_some_and(|token| !self.accepts_export_token(token, &paths)) {
            return Err(ApiError::InvalidRequest(format!(
                "the export may lack a change: no publisher on this host confirms that it has led since the export \
                 without confirming one; start publisher-0 of generation {number} if it is stopped, and repeat \
                 `export --feed-state` with its --config"
            )));
        }
        Ok(())
    }

    /// Compares `expected` with the tokens of the publishers of `config_paths`. A generation that has had a seed needs
    /// that answer, because it can have confirmed a change whose tombstone is lost or on another host.
    fn accepts_export_token(&self, expected: u64, config_paths: &[PathBuf]) -> bool {
        let mut tokens = config_paths.iter().filter_map(|path| fetch_export_token(path)).peekable();
        self.is_new_generation() && (expected == UNKNOWN_EXPORT_TOKEN || tokens.peek().is_none())
            || tokens.any(|actual| actual == expected)
    }

    /// Keeps the last export from seeding this site again. Once it has a seed, changes can be confirmed that the export lacks.
    pub fn clear_export_digest(&self) -> Result<(), ApiError> {
        if self.directory.join(EXPORT_MARKER_NAME).exists() {
            // A standby's host may keep a copy of the marker.
            write_tombstone(&self.directory, &self.read_export_marker()?)?;
            self.write_export_marker(&[])
        } else {
            Ok(())
        }
    }

    /// Ignores the umask, because a publisher of another user confirms no change unless it can read the marker.
    fn write_export_marker(&self, bytes: &[u8]) -> Result<(), ApiError> {
        let path = self.directory.join(EXPORT_MARKER_NAME);
        let create_marker = |path: &Path| {
            create_file(path, bytes, PUBLIC_MODE)?;
            fs::set_permissions(path, Permissions::from_mode(PUBLIC_MODE))
        };
        replace_file_with(&path, create_marker).map_err(wrap_file_error("write", &path))
    }

    /// Returns the contents of the export marker, which are empty if it is missing.
    fn read_export_marker(&self) -> Result<Vec<u8>, ApiError> {
        let path = self.directory.join(EXPORT_MARKER_NAME);
        match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            result => result.map_err(wrap_file_error("read", &path)),
        }
    }
}

fn get_export_token(marker: &[u8]) -> Option<u64> {
    let (token, _) = marker.get(size_of::<Digest>()..)?.split_last_chunk::<NONCE_SIZE>()?;
    Some(u64::from_be_bytes(token.try_into().ok()?))
}

/// Returns the empty file in `directory` that invalidates the export `marker`, or `None` if that names no export.
fn get_tombstone_path(directory: &Path, marker: &[u8]) -> Option<PathBuf> {
    Some(directory.join(format!("stale-export-{:032x}", u128::from_be_bytes(*marker.last_chunk()?))))
}

fn write_tombstone(directory: &Path, marker: &[u8]) -> Result<(), ApiError> {
    let Some(path) = get_tombstone_path(directory, marker) else { return Ok(()) };
    match create_file(&path, &[], PUBLIC_MODE) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        result => result.map_err(wrap_file_error("create", &path)),
    }
}

/// Returns the generation in the name of the directory `site`.
fn parse_number(site: &Path) -> Option<u32> {
    site.file_name()?.to_str()?.strip_prefix('g')?.parse().ok()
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
