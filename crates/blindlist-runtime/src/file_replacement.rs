//! Atomic and durable replacement of a file.

use std::fs::{self, File};
use std::io;
use std::path::Path;

/// Runs the steps of every replacement, on a path or on a [`Disk`](crate::Disk), which the simulator can crash between
/// them. `write_temporary` also syncs the temporary file.
pub(crate) fn replace_atomically<T>(
    write_temporary: impl FnOnce() -> io::Result<T>,
    rename_temporary: impl FnOnce() -> io::Result<()>,
    remove_temporary: impl FnOnce() -> io::Result<()>,
    sync_directory: impl FnOnce() -> io::Result<()>,
) -> io::Result<T> {
    let result = write_temporary().and_then(|value| rename_temporary().map(|()| value));
    // Frees the space of a partial file on a full disk. The first error is the one to report.
    let value = result.inspect_err(|_| drop(remove_temporary()))?;
    sync_directory().map(|()| value)
}

/// Lets `create` write the new file `PATH.tmp`, and moves that to `path`, atomically and durably. Returns the open file.
///
/// The directory must exist, and the caller must be the only writer of `path`.
pub fn replace_file_with(path: &Path, create: impl FnOnce(&Path) -> io::Result<File>) -> io::Result<File> {
    let temporary_path = path.with_added_extension("tmp");
    // A crash may have left one.
    let _ = fs::remove_file(&temporary_path);
    replace_atomically(
        || create(&temporary_path).and_then(|file| file.sync_all().map(|()| file)),
        || fs::rename(&temporary_path, path),
        || fs::remove_file(&temporary_path),
        // Other systems cannot open a directory.
        || if cfg!(unix) { File::open(path.with_file_name("."))?.sync_all() } else { Ok(()) },
    )
}
