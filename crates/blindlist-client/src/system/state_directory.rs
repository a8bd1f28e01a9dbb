//! The directory that a client keeps between runs. Whatever its condition, the client starts.

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use blindlist_protocol::Trust;

use super::file_store::{FileStore, create_private_directory, list_entries, remove_entry};
use crate::StorageFault;

const LOCK_NAME: &str = "blindlist.lock";
/// The start of the deployment's ID follows it.
const STORE_PREFIX: &str = "blindlist-generation-";

/// The library touches only the entries whose names start with `blindlist`.
pub(super) struct StateDirectory {
    path: PathBuf,
    /// Without the lock the directory is only read.
    lock_file: Result<File, StorageFault>,
}

impl Drop for StateDirectory {
    fn drop(&mut self) {
        // Closing the file would not release the lock while a process that another thread has forked holds a copy.
        let _ = self.lock_file.as_ref().map(File::unlock);
    }
}

impl StateDirectory {
    /// Creates and locks `path` if it can.
    pub fn open(path: &Path) -> Self {
        let path = std::path::absolute(path).unwrap_or_default();
        Self { lock_file: prepare_directory(&path, 0o002).and_then(|()| acquire_lock(&path.join(LOCK_NAME))), path }
    }

    /// Returns the store of the deployment of `trust`, and removes the files that this store does not need.
    pub fn open_store(&self, trust: &Trust) -> FileStore {
        let path = self.path.join(format!("{STORE_PREFIX}{}", &trust.deployment_id().to_string()[..16]));
        let result = self.lock_file.as_ref().map_err(|&fault| fault).and_then(|_| {
            if !path.symlink_metadata().is_ok_and(|metadata| metadata.is_dir()) {
                remove_entry(&path);
            }
            prepare_directory(&path, 0o1077)
        });
        let store = FileStore::new(path, result.err());
        if let Err(fault) = result {
            tracing::warn!("state_directory {} is not written: {fault:?}", self.path.display());
            return store;
        }
        store.remove_unused_files();
        let is_store =
            |path: &Path| path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(STORE_PREFIX));
        list_entries(&self.path)
            .filter(|path| is_store(path) && *path != store.path)
            .for_each(|path| remove_entry(&path));
        store
    }
}

/// Creates the directory `path`, and checks that this user can write it and that no other can replace its entries.
///
/// On Unix it clears `cleared_mode` from the permissions, unless the sticky bit remains and protects the entries.
fn prepare_directory(path: &Path, cleared_mode: u32) -> Result<(), StorageFault> {
    let read_metadata = || {
        create_private_directory(path)?;
        io::Result::Ok((path.metadata()?, tempfile::tempfile_in(path)?.metadata()?))
    };
    let (directory, own_file) = read_metadata().map_err(|_| StorageFault::ReadOnly)?;
    #[cfg(unix)]
    {
        use std::os::unix::fs::{MetadataExt, PermissionsExt};
        const STICKY_BIT: u32 = 0o1000;
        let mode = directory.mode() & !cleared_mode;
        let is_private = || {
            mode == directory.mode()
                || mode & STICKY_BIT != 0
                || std::fs::set_permissions(path, std::fs::Permissions::from_mode(mode)).is_ok()
        };
        if ![own_file.uid(), 0].contains(&directory.uid()) || !is_private() {
            return Err(StorageFault::Insecure);
        }
    }
    #[cfg(not(unix))]
    let _ = (directory, own_file, cleared_mode);
    Ok(())
}

fn acquire_lock(path: &Path) -> Result<File, StorageFault> {
    if path.symlink_metadata().is_ok_and(|metadata| !metadata.is_file()) {
        remove_entry(path);
    }
    // Neither call creates the target of a symbolic link.
    let file = File::create_new(path)
        .or_else(|_| File::options().read(true).write(true).open(path))
        .map_err(|_| StorageFault::ReadOnly)?;
    match file.try_lock() {
        Err(TryLockError::Error(error)) if error.kind() == ErrorKind::Unsupported => Ok(file),
        result => result.map(|()| file).map_err(|_| StorageFault::Locked),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lock_is_released_although_a_copy_of_its_descriptor_is_open() {
        let root = tempfile::tempdir().unwrap();
        let directory = StateDirectory::open(root.path());
        let _inherited_file = directory.lock_file.as_ref().unwrap().try_clone().unwrap();
        assert!(matches!(StateDirectory::open(root.path()).lock_file, Err(StorageFault::Locked)));
        drop(directory);
        assert!(StateDirectory::open(root.path()).lock_file.is_ok());
    }
}
