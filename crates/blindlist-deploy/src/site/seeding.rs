//! Which nodes of a host take the seed file of `init push --seed`, and whether a generation has had one.

use std::fs::OpenOptions;
use std::io::{self, Read};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use blindlist_api::ApiError;
use blindlist_api::error::wrap_file_error;
use blindlist_protocol::{NodeId, Role, ShortVersionId};
use blindlist_runtime::{Disk, FileDisk};
use blindlist_server::{SEED_FILE_NAME, list_version_files};
use serde::{Deserialize, Serialize};

use super::Site;
use crate::config::NodeFile;
use crate::durable_file::{PUBLIC_MODE, link_file, replace_file, replace_file_with};

/// Other users must not read the allowlist and the feeds' state.
const SEED_FILE_MODE: u32 = 0o640;
/// The empty file in the site of the first publisher's host that shows that no seed file has been signed.
const NEW_GENERATION_FILE_NAME: &str = "new-generation";

/// What a host did with the seed file for one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant has its message")]
pub enum SeedOutcome {
    #[strum(to_string = "took the seed file")]
    Stored,
    #[strum(to_string = "already has the seed file's version")]
    Present,
    #[strum(to_string = "keeps its later versions {oldest} to {newest}")]
    Superseded { oldest: u64, newest: u64 },
    #[strum(
        to_string = "has versions {oldest} to {newest}, without the seed file's; stop it and move its data directory away"
    )]
    OtherHistory { oldest: u64, newest: u64 },
    #[strum(to_string = "is running, and reads a seed file only at its start; stop it")]
    Running,
}

impl SeedOutcome {
    /// Returns whether the node needs the seed file and could not take it.
    pub fn is_failure(self) -> bool {
        matches!(self, Self::OtherHistory { .. } | Self::Running)
    }
}

/// Decides by the names of the files of a store or publisher, which may be running.
fn select_outcome(files: &[(ShortVersionId, bool)], seed: ShortVersionId, is_running: bool) -> SeedOutcome {
    let saved_numbers = || files.iter().filter(|(_, is_saved)| *is_saved).map(|(version, _)| version.number);
    match saved_numbers().min().zip(saved_numbers().max()) {
        Some(_) if files.contains(&(seed, true)) => SeedOutcome::Present,
        Some((oldest, newest)) if oldest > seed.number => SeedOutcome::Superseded { oldest, newest },
        Some((oldest, newest)) => SeedOutcome::OtherHistory { oldest, newest },
        None if !is_running => SeedOutcome::Stored,
        None if files.contains(&(seed, false)) => SeedOutcome::Present,
        None => SeedOutcome::Running,
    }
}

impl Site {
    /// Records that the generation has no version if the site lacks `trust.toml`, without which none can be signed.
    ///
    /// A host that replaces another receives that file before it creates its keys.
    pub(super) fn mark_new_generation(&self) -> Result<(), ApiError> {
        if self.has_trust_file() {
            return Ok(());
        }
        let path = self.directory.join(NEW_GENERATION_FILE_NAME);
        replace_file(&path, &[], PUBLIC_MODE).map_err(wrap_file_error("write", &path))
    }

    /// Returns whether the generation is known to have had no seed file.
    pub fn is_new_generation(&self) -> bool {
        self.directory.join(NEW_GENERATION_FILE_NAME).exists()
    }

    /// Durably ends [`is_new_generation`](Self::is_new_generation). Fails if that is false already.
    pub fn remove_new_generation_marker(&self) -> Result<(), ApiError> {
        FileDisk::open_unlocked(&self.directory)
            .and_then(|disk| disk.remove_file(NEW_GENERATION_FILE_NAME).and_then(|()| disk.sync_directory()))
            .map_err(wrap_file_error("remove a file from", &self.directory))
    }

    /// Gives the seed file of `version` to each of `nodes` that is stopped and has no saved version.
    ///
    /// Returns an outcome for each store and publisher. A worker without the file downloads its table.
    pub(super) fn store_seed_file(
        &self,
        nodes: &[NodeId],
        mut seed: impl Read,
        (size, version): (u64, ShortVersionId),
    ) -> Result<Vec<Option<SeedOutcome>>, ApiError> {
        let mut previous_path = None;
        let mut store_file = |role: Role, directory: &Path| {
            // The lock keeps the node from starting until it has the file.
            let (disk, is_running) = match FileDisk::open(directory) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => (FileDisk::open_unlocked(directory)?, true),
                result => (result?, false),
            };
            let (outcome, path) =
                (select_outcome(&list_version_files(&disk)?, version, is_running), directory.join(SEED_FILE_NAME));
            // A worker would replace its table, whose file names start with a version number.
            let has_table =
                role == Role::Worker && disk.list_files()?.iter().any(|name| name.starts_with(char::is_numeric));
            if outcome == SeedOutcome::Stored && !has_table {
                match previous_path.replace(path.clone()) {
                    Some(source) => link_file(&source, &path),
                    None => replace_file_with(&path, |path| receive_file(&mut seed, size, path)),
                }?;
            }
            Ok(outcome)
        };
        let store_for_node = |&node: &NodeId| {
            let loaded = NodeFile::load(&self.get_config_path(node))?;
            let directory = &loaded.file.data_directory;
            let outcome = loaded.imports_seed_file().then(|| store_file(node.role, directory)).transpose();
            Ok(outcome
                .map_err(wrap_file_error("write a seed file to", directory))?
                .filter(|_| node.role != Role::Worker))
        };
        nodes.iter().map(store_for_node).collect()
    }
}

/// Returns whether the `data_directory` of a store or publisher has a seed file or any version.
pub fn has_first_version(data_directory: &Path) -> io::Result<bool> {
    let files = list_version_files(&FileDisk::open_unlocked(data_directory)?)?;
    Ok(!files.is_empty() || data_directory.join(SEED_FILE_NAME).exists())
}

fn receive_file(input: &mut impl Read, size: u64, path: &Path) -> io::Result<()> {
    match io::copy(input, &mut OpenOptions::new().write(true).create_new(true).mode(SEED_FILE_MODE).open(path)?)? {
        actual if actual == size => Ok(()),
        actual => Err(io::Error::other(format!("received {actual} of {size} bytes"))),
    }
}
