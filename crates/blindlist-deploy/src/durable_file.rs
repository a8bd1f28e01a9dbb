//! Writes that leave a whole file or none, also on a full disk.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use blindlist_runtime::replace_file_with;
use zeroize::Zeroizing;

/// The mode of a file without secrets.
pub const PUBLIC_MODE: u32 = 0o644;
pub(crate) const SECRET_MODE: u32 = 0o600;

/// Writes `bytes` to the new file `path`, creating its directory.
pub fn create_file(path: &Path, bytes: &[u8], mode: u32) -> io::Result<()> {
    let directory = create_parent_directory(path)?;
    let mut file = open_new_file(path, mode)?;
    let result = file.write_all(bytes).and_then(|()| file.sync_all()).and_then(|()| directory.sync_all());
    // A partial file would block the next attempt, or be taken for a key.
    result.inspect_err(|_| drop(fs::remove_file(path)))
}

/// Like [`create_file`], but atomically replaces an existing file.
pub fn replace_file(path: &Path, bytes: &[u8], mode: u32) -> io::Result<()> {
    write_file_with(path, |temporary_path| {
        let mut file = open_new_file(temporary_path, mode)?;
        file.write_all(bytes).map(|()| file)
    })
}

/// Like [`replace_file`], but leaves a file that already has these `bytes`.
pub(crate) fn update_file(path: &Path, bytes: &[u8], mode: u32) -> io::Result<()> {
    let is_current = fs::read(path).is_ok_and(|present| *Zeroizing::new(present) == bytes);
    if is_current { Ok(()) } else { replace_file(path, bytes, mode) }
}

/// Atomically makes `path` a hard link to `source`, or a copy on another file system.
pub fn link_file(source: &Path, path: &Path) -> io::Result<()> {
    write_file_with(path, |link| {
        fs::hard_link(source, link).or_else(|_| fs::copy(source, link).map(drop))?;
        File::open(link)
    })
}

/// Like [`replace_file_with`], but creates the directory.
pub(crate) fn write_file_with(path: &Path, create: impl FnOnce(&Path) -> io::Result<File>) -> io::Result<()> {
    create_parent_directory(path).and_then(|_| replace_file_with(path, create)).map(drop)
}

fn open_new_file(path: &Path, mode: u32) -> io::Result<File> {
    OpenOptions::new().write(true).create_new(true).mode(mode).open(path)
}

fn create_parent_directory(path: &Path) -> io::Result<File> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().unwrap_or(&path);
    fs::create_dir_all(directory)?;
    File::open(directory)
}
