//! What a restore needs to know of the data directories, and how a root signs it.

use std::path::{Path, PathBuf};

use blindlist_api::ApiError;
use blindlist_protocol::{NodeId, RestoreDeclaration, ShortVersionId, Signed, Trust, VersionId};
use blindlist_runtime::FileDisk;
use blindlist_server::{HistoryError, list_version_files, load_key_statements, read_history_serial};
use serde::{Deserialize, Serialize};

use crate::config::{create_invalid_file_error, read_toml, replace_toml};
use crate::site::RootKey;

/// The history in the data directory of a store or publisher, which may be running.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct StoredHistory {
    /// The serial of the last restore that the node has followed, or 0.
    pub serial: u16,
    /// The newest saved version.
    pub newest: Option<ShortVersionId>,
}

impl StoredHistory {
    /// Reads the file names and the history certificate in `directory`, which need not exist.
    pub fn read(directory: &Path, trust: &Trust) -> Result<Self, ApiError> {
        let read_files = || -> Result<Self, HistoryError> {
            let disk = FileDisk::open_unlocked(directory)?;
            load_key_statements(&disk, trust);
            let saved = list_version_files(&disk)?.into_iter().filter(|(_, is_saved)| *is_saved);
            Ok(Self { serial: read_history_serial(&disk, trust)?, newest: saved.map(|(version, _)| version).max() })
        };
        let result = if directory.exists() { read_files() } else { Ok(Self::default()) };
        result.map_err(|error| create_invalid_file_error(directory, error))
    }

    /// Returns whether a restore of `base` would abandon the newest version.
    pub(crate) fn exceeds(&self, base: VersionId) -> bool {
        self.newest.is_some_and(|newest| newest.number >= base.number && newest != base.into())
    }
}

/// Returns the declaration of the restore of `base` whose serial follows `last_serial` and those of the `nodes`.
///
/// Unless `discards_later_versions`, it fails if a node has a later version, or if its history is unknown (`None`).
pub fn create_restore_declaration(
    trust: &Trust,
    base: VersionId,
    last_serial: u16,
    nodes: &[(NodeId, Option<StoredHistory>)],
    discards_later_versions: bool,
) -> Result<RestoreDeclaration, ApiError> {
    if !discards_later_versions {
        check_later_versions(base, nodes)?;
    }
    let serials = nodes.iter().filter_map(|(_, history)| Some(history.as_ref()?.serial));
    let serial = serials.fold(last_serial, u16::max).saturating_add(1);
    Ok(RestoreDeclaration::new(trust, serial.max(trust.generation().get_min_history_serial()), base))
}

/// Fails if one of `nodes` has a version that a restore of `base` would abandon, or if its history is unknown (`None`).
pub(crate) fn check_later_versions(base: VersionId, nodes: &[(NodeId, Option<StoredHistory>)]) -> Result<(), ApiError> {
    let describe_loss = |&(node, history): &(NodeId, Option<StoredHistory>)| match history {
        None => Some(format!("{node} did not answer")),
        Some(history) => (history.newest)
            .filter(|_| history.exceeds(base))
            .map(|newest| format!("{node} has version {}", newest.number)),
    };
    let losses = Vec::from_iter(nodes.iter().filter_map(describe_loss));
    if !losses.is_empty() {
        return Err(ApiError::InvalidRequest(format!(
            "the restore of version {} would abandon later versions: {}; export the newest one and restore that, or \
             pass --discard-later-versions",
            base.number,
            losses.join(", ")
        )));
    }
    Ok(())
}

/// The contents of the file beside a root key that names the last restore which the key has signed.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RestoreRecord {
    last: RestoreDeclaration,
}

impl RootKey {
    fn get_restore_record_file(&self) -> PathBuf {
        self.path.with_extension("restore.toml")
    }

    /// Returns the highest serial that the key has signed, or 0.
    pub fn read_restore_serial(&self) -> Result<u16, ApiError> {
        let path = self.get_restore_record_file();
        Ok(path.exists().then(|| read_toml::<RestoreRecord>(&path)).transpose()?.map_or(0, |record| record.last.serial))
    }

    /// Signs `declaration` unless the key has signed its serial or a higher one, even for the same base: two restores
    /// with one serial would use the same version numbers.
    pub fn sign_restore(&self, declaration: RestoreDeclaration) -> Result<Signed<RestoreDeclaration>, ApiError> {
        let (serial, last_serial) = (declaration.serial, self.read_restore_serial()?);
        if serial <= last_serial {
            return Err(ApiError::InvalidRequest(format!(
                "the restore has serial {serial}, and this root key has signed serial {last_serial}; all parties must \
                 repeat `init restore --seed` with --serial {}",
                last_serial.saturating_add(1)
            )));
        }
        replace_toml(&self.get_restore_record_file(), &RestoreRecord { last: declaration })?;
        Ok(Signed::sign(declaration, &self.root_key))
    }
}
