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
    use std::net::SocketAddr;
    use std::sync::Arc;

    use blindlist_protocol::{Operator, Signed};
    use blindlist_runtime::{Node, Now, SeededRandom, SocketIndex, Transmit};

    use super::*;
    use crate::prefilter::ClientStore;
    use crate::test_deployment::DEPLOYMENT;
    use crate::{ClientNode, ClientOptions};

    #[derive(Default)]
    struct Capture(Vec<SocketAddr>, Vec<u8>);

    impl Transmit for Capture {
        fn allocate_datagrams(&mut self, _: SocketIndex, address: SocketAddr, size: usize, count: usize) -> &mut [u8] {
            self.0.push(address);
            self.1 = vec![0; size * count];
            &mut self.1
        }
    }

    #[test]
    fn lock_is_released_although_a_copy_of_its_descriptor_is_open() {
        let root = tempfile::tempdir().unwrap();
        let directory = StateDirectory::open(root.path());
        let _inherited_file = directory.lock_file.as_ref().unwrap().try_clone().unwrap();
        assert!(matches!(StateDirectory::open(root.path()).lock_file, Err(StorageFault::Locked)));
        drop(directory);
        assert!(StateDirectory::open(root.path()).lock_file.is_ok());
    }

    #[test]
    fn stored_directory_is_used_only_if_it_is_newer_valid_and_signed_by_its_operator() {
        let (config, moved_address) = (DEPLOYMENT.get_client_config(), SocketAddr::from(([127, 0, 0, 9], 9)));
        for (serial_increment, signer_index, not_after, is_used) in
            [(1, 0, 2, true), (0, 0, 2, false), (1, 1, 2, false), (1, 0, 1, false)]
        {
            let mut directory = config.directories[0].get_unverified().clone();
            (directory.serial, directory.not_after) = (directory.serial + serial_increment, not_after);
            directory.groups.iter_mut().for_each(|group| group.frontends.fill(moved_address));
            let (root, trust) = (tempfile::tempdir().unwrap(), Trust::new(&config.trust).unwrap());
            let open_store = || StateDirectory::open(root.path()).open_store(&trust);
            open_store().save_directory(Operator::A, &Signed::sign(directory, &DEPLOYMENT.root_secrets[signer_index]));

            let (store, random) = (Arc::new(open_store()), Box::new(SeededRandom::new(0)));
            let options = ClientOptions::default();
            let (mut node, _) = ClientNode::with_store(
                &config,
                options,
                store,
                Arc::new(blindlist_runtime::InlineExecutor),
                random,
                Now { unix_seconds: 2, ..Now::default() },
            )
            .unwrap();
            let mut capture = Capture::default();
            while node.get_next_deadline() < blindlist_runtime::Time(10_000_000_000) {
                node.handle_timeout(Now { time: node.get_next_deadline(), unix_seconds: 0 }, &mut capture);
            }
            assert!(!capture.0[..4].contains(&moved_address), "new links must start from the configured directory");
            assert_eq!(capture.0.contains(&moved_address), is_used, "serial_increment={serial_increment}");
        }
    }
}
