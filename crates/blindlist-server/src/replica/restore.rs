//! How a store or publisher enters the history that a restore has declared.
//!
//! The certificate is saved as `next-history`, the files of the earlier history move into a subdirectory, and the
//! certificate becomes `history`. A start completes these steps, so `init push` only has to write the first file.

use std::io;

use blindlist_protocol::{HistoryCertificate, HistoryScope, Trust, decode, encode};
use blindlist_runtime::Disk;

use super::files::{FileName, HistoryError, STATE_FILE_NAME, open_file, seal_file};
use super::save_times;
use crate::keys;

/// The name of the file with the certificate of the node's history, and of the format of both files.
const FILE_NAME: &str = "history";
const NEXT_FILE_NAME: &str = "next-history";

/// Makes the node of `disk` enter the history of `certificate` when it next loads it, unless its own is as late.
pub fn write_next_history(disk: &dyn Disk, certificate: &HistoryCertificate) -> io::Result<()> {
    disk.save_file(NEXT_FILE_NAME, &[&seal_file(FILE_NAME, &[&encode(certificate)])])
}

/// Returns the serial of the history that the node of `disk` has entered.
pub fn read_history_serial(disk: &dyn Disk, trust: &Trust) -> Result<u16, HistoryError> {
    Ok(read_scope(disk, trust, FILE_NAME)?.get_serial())
}

/// Returns the history in the file `name`, or history 0 if that is missing or damaged. Peers supply it again.
fn read_scope(disk: &dyn Disk, trust: &Trust, name: &str) -> Result<HistoryScope, HistoryError> {
    let bytes = match disk.read_file(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        result => result?,
    };
    match open_file(FILE_NAME, &bytes) {
        Err(HistoryError::Checksum) => Ok(HistoryScope::new_initial(trust)),
        body => Ok(decode::<HistoryCertificate>(body?)?.verify(&trust.to_historical())?),
    }
}

/// Enters the history of the file `next-history` if that is a later one, and returns the history of the directory.
pub(super) fn enter_next_history(disk: &dyn Disk, trust: &Trust) -> Result<HistoryScope, HistoryError> {
    let (present, next) = (read_scope(disk, trust, FILE_NAME)?, read_scope(disk, trust, NEXT_FILE_NAME)?);
    let Some(certificate) = next.certificate().filter(|_| present.precedes(&next)) else { return Ok(present) };
    let mut names = disk.list_files()?;
    let is_earlier = |name: &String| FileName::parse(name).is_some_and(|file| next.is_earlier_number(file.number));
    let subdirectory = format!("abandoned-before-{}", next.get_serial());
    // An export needs the key statements, which the node saves again. `jumps` is a file of release 384b76a.
    let has_versions = names.iter().any(is_earlier);
    let other_names = [STATE_FILE_NAME, save_times::FILE_NAME, "jumps"];
    names.retain(|name| is_earlier(name) || other_names.contains(&name.as_str()));
    if has_versions {
        if let Ok(statements) = disk.read_file(keys::FILE_NAME) {
            disk.move_files(&[keys::FILE_NAME.to_owned()], &subdirectory)?;
            disk.save_file(keys::FILE_NAME, &[&statements])?;
        }
        disk.move_files(&names, &subdirectory)?;
        tracing::warn!(
            "moved the earlier history to {subdirectory}/; export what you need, then remove that directory"
        );
    } else {
        names.iter().try_for_each(|name| disk.remove_file(name))?;
        disk.sync_directory()?;
    }
    disk.save_file(FILE_NAME, &[&seal_file(FILE_NAME, &[&encode(certificate)])])?;
    disk.remove_file(NEXT_FILE_NAME)?;
    tracing::info!("entered history {}, from version {}", next.get_serial(), certificate.declaration.base.number);
    Ok(next)
}
