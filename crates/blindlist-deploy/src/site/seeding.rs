//! Which nodes of a host take the seed file of `init push --seed`, and the certificate of its restore.

use std::fs::OpenOptions;
use std::io::{self, Read};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use blindlist_api::ApiError;
use blindlist_api::error::wrap_file_error;
use blindlist_protocol::{NodeId, RestoreDeclaration, Role, ShortVersionId};
use blindlist_runtime::{Disk, FileDisk};
use blindlist_server::{SEED_FILE_NAME, list_version_files, read_history_serial, write_next_history};
use serde::{Deserialize, Serialize};

use super::DeploymentDirectory;
use super::remote::HostUpdate;
use crate::config::NodeFile;
use crate::durable_file::{link_file, write_file_with};

/// Other users must not read the allowlist and the feeds' state.
const SEED_FILE_MODE: u32 = 0o640;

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
        to_string = "has versions {oldest} to {newest}, without the seed file's; declare a restore with `init restore` and pass --restore, or stop it and move its data directory away"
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

impl DeploymentDirectory {
    /// Gives the seed file of `version` to each node of `update` that is stopped and has no saved version.
    ///
    /// They also get the site's certificate of its history, or of its restore unless `update` ignores that. The versions
    /// of an earlier history then do not count.
    ///
    /// Returns an outcome for each store and publisher. A worker without the file downloads its table.
    pub(super) fn store_seed_file(
        &self,
        update: &HostUpdate,
        mut seed: impl Read,
        (size, version): (u64, ShortVersionId),
    ) -> Result<Vec<Option<SeedOutcome>>, ApiError> {
        let restore = self.read_history_certificate(|next| !update.ignores_restore && version == next.base.into())?;
        // A version of a history proves that its restore has taken place. The site may have other signatures by now.
        let is_own_history =
            |declaration: &RestoreDeclaration| u32::from(declaration.serial) == update.seed_history_serial;
        let certificate = restore.or_else(|| self.read_history_certificate(is_own_history).ok()?);
        let (trust, mut previous_path) = (self.read_trust()?.1, None);
        let mut store_file = |role: Role, directory: &Path| {
            // The lock keeps the node from starting until it has the file.
            let (disk, is_running) = match FileDisk::open(directory) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => (FileDisk::open_unlocked(directory)?, true),
                result => (result?, false),
            };
            let serial = read_history_serial(&disk, &trust).map_err(io::Error::other)?;
            let certificate = certificate.filter(|next| role != Role::Worker && next.declaration.serial > serial);
            let files = if certificate.is_some() { Vec::new() } else { list_version_files(&disk)? };
            let (outcome, path) = (select_outcome(&files, version, is_running), directory.join(SEED_FILE_NAME));
            // A worker would replace its table, whose file names start with a version number.
            let has_table =
                role == Role::Worker && disk.list_files()?.iter().any(|name| name.starts_with(char::is_numeric));
            if outcome == SeedOutcome::Stored && !has_table {
                match previous_path.replace(path.clone()) {
                    Some(source) => link_file(&source, &path),
                    None => write_file_with(&path, |path| {
                        receive_file(&mut seed, size, path).and_then(|()| std::fs::File::open(path))
                    }),
                }?;
                certificate.map_or(Ok(()), |certificate| write_next_history(&disk, &certificate))?;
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
        update.nodes.iter().map(store_for_node).collect()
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
