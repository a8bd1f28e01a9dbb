//! Atomic replacement of a file that is not on a node's [`Disk`](crate::Disk).

use std::fs::{self, File};
use std::io;
use std::path::Path;

/// Lets `create` write the new file `PATH.tmp`, and moves that to `path`, atomically and durably. Returns the open file.
///
/// The directory must exist, and the caller must be the only writer of `path`.
pub fn replace_file_with(path: &Path, create: impl FnOnce(&Path) -> io::Result<File>) -> io::Result<File> {
    let temporary_path = path.with_added_extension("tmp");
    // A crash may have left one.
    let _ = fs::remove_file(&temporary_path);
    let file = create(&temporary_path)
        .and_then(|file| file.sync_all().and_then(|()| fs::rename(&temporary_path, path)).map(|()| file))
        // Frees the space of a partial file on a full disk.
        .inspect_err(|_| drop(fs::remove_file(&temporary_path)))?;
    // Other systems cannot open a directory.
    if cfg!(unix) {
        File::open(path.with_file_name("."))?.sync_all()?;
    }
    Ok(file)
}
