//! How a node leaves a history that a restore has abandoned.
//!
//! A store marks its data directory and exits. Its next process moves the files into a subdirectory, and then refills
//! like an empty disk. A publisher only exits, because its next process would fence the leader.

use std::io;

use blindlist_protocol::{Role, VersionId};
use blindlist_runtime::{Disk, ExitReason};

use super::files::FileName;
use super::{jumps, save_times};
use crate::keys;

/// The marker is an empty file with the name of the subdirectory and this suffix.
const MARKER_SUFFIX: &str = ".pending";
const SUBDIRECTORY_PREFIX: &str = "abandoned-";

/// Marks the directory of a store whose newest version `saved` is abandoned, and returns why the process exits.
pub(super) fn abandon_history(disk: &dyn Disk, role: Role, saved: VersionId) -> ExitReason {
    let cause = format!("the data directory holds version {} of a history that a restore has abandoned", saved.number);
    let subdirectory = format!("{SUBDIRECTORY_PREFIX}{}-{:016x}", saved.number, u64::from_be_bytes(saved.get_key()));
    if role == Role::Store && disk.save_file(&format!("{subdirectory}{MARKER_SUFFIX}"), &[]).is_ok() {
        ExitReason::Temporary(format!("{cause}; the next start moves its files to {subdirectory}/ and refills it"))
    } else {
        ExitReason::Permanent(format!("{cause}; export what you need, then erase the directory"))
    }
}

/// Empties a directory that [`abandon_history`] has marked. The next call completes an interrupted one.
pub(crate) fn move_abandoned_files(disk: &dyn Disk, state_file: &str) -> io::Result<()> {
    let mut names = disk.list_files()?;
    let is_marker = |name: &&String| name.starts_with(SUBDIRECTORY_PREFIX) && name.ends_with(MARKER_SUFFIX);
    let Some(marker) = names.iter().find(is_marker).cloned() else { return Ok(()) };
    // An export needs the key statements, which the node saves again.
    let other_names = [state_file, jumps::FILE_NAME, save_times::FILE_NAME, keys::FILE_NAME, super::SEED_FILE_NAME];
    names.retain(|name| FileName::parse(name).is_some() || other_names.contains(&name.as_str()));
    let subdirectory = marker.trim_end_matches(MARKER_SUFFIX);
    disk.move_files(&names, subdirectory)?;
    tracing::warn!("moved an abandoned history to {subdirectory}/; export what you need, then remove that directory");
    disk.remove_file(&marker)?;
    disk.sync_directory()
}
