//! A data directory on the real file system.

use std::fmt;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use crate::Disk;

const PUBLIC_READ_BITS: u32 = 0o044;

/// A directory that this process holds exclusively until the value is dropped or the process ends.
#[derive(Debug)]
pub struct FileDisk {
    path: PathBuf,
    /// Holds the `flock`. Locking the directory itself leaves no lock file that a wipe could remove.
    directory: File,
    /// Whether every user may read new files, whatever the umask is.
    is_public: bool,
}

impl FileDisk {
    /// Opens `directory`, creating it and its ancestors durably, and syncs the files in it.
    ///
    /// Fails with [`ErrorKind::WouldBlock`] if another `FileDisk`, in any process, holds it.
    pub fn open(directory: impl AsRef<Path>) -> io::Result<Self> {
        let path = std::path::absolute(directory)?;
        let directory = add_path(&path, open_locked_directory(&path))?;
        Ok(Self { path, directory, is_public: false })
    }

    /// Opens an existing `directory` without locking it, in order to read the files of a node that may be running.
    pub fn open_unlocked(directory: impl AsRef<Path>) -> io::Result<Self> {
        let path = std::path::absolute(directory)?;
        Ok(Self { directory: add_path(&path, File::open(&path))?, path, is_public: false })
    }

    /// Creates and opens `directory` without locking it, for files that another user's process serves.
    ///
    /// Every user may read the directory, each new file, and the existing files that `is_public_name` accepts.
    pub fn open_public(directory: impl AsRef<Path>, is_public_name: impl Fn(&str) -> bool) -> io::Result<Self> {
        add_path(directory.as_ref(), fs::create_dir_all(&directory))?;
        let disk = Self { is_public: true, ..Self::open_unlocked(directory)? };
        add_permissions(&disk.path, 0o055);
        for name in disk.list_files()?.iter().filter(|name| is_public_name(name)) {
            add_permissions(&disk.path.join(name), PUBLIC_READ_BITS);
        }
        Ok(disk)
    }

    fn create_file(&self, path: &Path, parts: &[&[u8]]) -> io::Result<File> {
        let mut file = File::create(path)?;
        if self.is_public {
            add_permissions(path, PUBLIC_READ_BITS);
        }
        parts.iter().try_for_each(|part| file.write_all(part))?;
        Ok(file)
    }

    fn access_file<T>(&self, name: &str, operation: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
        if matches!(name, "" | "." | "..") || name.contains('/') {
            return Err(io::Error::new(ErrorKind::InvalidInput, format!("name {name:?} is not a plain file name")));
        }
        let path = self.path.join(name);
        add_path(&path, operation(&path))
    }
}

/// Adds `mode_bits` to the mode of `path`. It ignores errors: a share may have fixed modes or another owner.
#[cfg(unix)]
fn add_permissions(path: &Path, mode_bits: u32) {
    use std::os::unix::fs::PermissionsExt;
    if let Ok(mode) = fs::metadata(path).map(|metadata| metadata.permissions().mode())
        && mode & mode_bits != mode_bits
    {
        let _ = fs::set_permissions(path, fs::Permissions::from_mode(mode | mode_bits));
    }
}

#[cfg(not(unix))]
fn add_permissions(_path: &Path, _mode_bits: u32) {}

fn add_path<T>(path: &Path, result: io::Result<T>) -> io::Result<T> {
    result.map_err(|error| io::Error::new(error.kind(), PathError { path: path.to_owned(), error }))
}

/// An error with the path of its operation.
#[derive(Debug)]
struct PathError {
    path: PathBuf,
    error: io::Error,
}

impl fmt::Display for PathError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.path.display(), self.error)
    }
}

impl std::error::Error for PathError {}

/// Returns the operating system's error within an `error` of a [`FileDisk`], or else `error` itself.
pub fn get_original_error(error: &io::Error) -> &io::Error {
    let wrapped = error.get_ref().and_then(|inner| inner.downcast_ref::<PathError>());
    wrapped.map_or(error, |wrapped| get_original_error(&wrapped.error))
}

/// Syncs `path`, unless it is gone, unreadable or on a file system without `fsync`: no stored data then depends on it.
fn sync_existing_path(path: &Path) -> io::Result<()> {
    use ErrorKind::{InvalidInput, NotFound, PermissionDenied, ReadOnlyFilesystem};
    match File::open(path).and_then(|file| file.sync_all()) {
        Err(error) if matches!(error.kind(), InvalidInput | NotFound | PermissionDenied | ReadOnlyFilesystem) => Ok(()),
        result => result,
    }
}

fn open_locked_directory(path: &Path) -> io::Result<File> {
    fs::create_dir_all(path)?;
    // An earlier process may have created these entries and crashed before it synced them, so all are synced.
    path.ancestors().try_for_each(sync_existing_path)?;
    // Files that were copied from a backup may be in the page cache only, and a store reports what it finds as durable.
    for entry in fs::read_dir(path)? {
        let file_path = entry?.path();
        if file_path.is_file() {
            sync_existing_path(&file_path)?;
        }
    }
    let directory = File::open(path)?;
    match directory.try_lock() {
        Ok(()) => Ok(directory),
        Err(TryLockError::WouldBlock) => {
            Err(io::Error::new(ErrorKind::WouldBlock, "data directory is locked by another process"))
        }
        Err(TryLockError::Error(error)) => Err(error),
    }
}

impl Disk for FileDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in add_path(&self.path, fs::read_dir(&self.path))? {
            let entry = entry?;
            // A mount point has a `lost+found` directory, which is not the node's.
            if !entry.file_type()?.is_dir() {
                names.extend(entry.file_name().into_string());
            }
        }
        names.sort_unstable();
        Ok(names)
    }

    fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        self.access_file(name, |path| fs::read(path))
    }

    fn write_file(&self, name: &str, parts: &[&[u8]]) -> io::Result<()> {
        self.access_file(name, |path| self.create_file(path, parts).map(drop))
    }

    /// Linux guarantees to report a write-back error only to the descriptors that were open when it occurred.
    fn write_synced_file(&self, name: &str, parts: &[&[u8]]) -> io::Result<()> {
        self.access_file(name, |path| self.create_file(path, parts)?.sync_all())
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        self.access_file(name, |path| File::open(path)?.sync_all())
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        let destination = self.access_file(to, |path| Ok(path.to_owned()))?;
        self.access_file(from, |source| fs::rename(source, destination))
    }

    fn move_files(&self, names: &[String], subdirectory: &str) -> io::Result<()> {
        let destination = self.access_file(subdirectory, |path| Self::open(path))?;
        for name in names {
            self.access_file(name, |source| fs::rename(source, destination.path.join(name)))?;
        }
        destination.sync_directory()?;
        self.sync_directory()
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.access_file(name, |path| fs::remove_file(path))
    }

    fn sync_directory(&self) -> io::Result<()> {
        add_path(&self.path, self.directory.sync_all())
    }
}
