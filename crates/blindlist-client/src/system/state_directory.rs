//! The files that a client keeps between runs. `docs/browser.md` lists them.
//!
//! Everything is verified when it is loaded, and whatever fails is fetched again. So a write that fails costs only a
//! later download, and is logged and not returned.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use blindlist_protocol::{Digest, Directory, IssuedVersion, Operator, Signed, Trust, decode, encode};
use blindlist_runtime::{OsRandom, Random};
use memmap2::Mmap;

use super::filter_log::{LoggedFilter, decode_log, encode_record};
use super::snapshot_file::{DiskHealth, map_file};
use crate::VerifiedFilterFile;
use crate::prefilter::{FilterContents, VersionedFilter};
use crate::shared::{lock, try_lock};
use crate::store::{ClientStore, MemoryStore, Snapshot, WriteSnapshot};

const LOCK_NAME: &str = "blindlist.lock";
const GENERATION_PREFIX: &str = "blindlist-generation-";
const LOG_NAME: &str = "filter.log";
const PARTIAL_EXTENSION: &str = "partial";
/// A longer log is rewritten as one record, which has at most 2.1 MB.
const MAX_LOG_SIZE: usize = 3 << 20;
/// More than a log or a directory can have.
const MAX_FILE_SIZE: u64 = 128 << 20;

/// A locked state directory. The library touches only the entries whose names start with `blindlist`.
pub(super) struct StateDirectory {
    path: PathBuf,
    lock_file: File,
}

impl Drop for StateDirectory {
    fn drop(&mut self) {
        // Closing the file would not release the lock while a process that another thread has forked holds a copy.
        let _ = self.lock_file.unlock();
    }
}

impl StateDirectory {
    /// Creates and locks `path`. Fails with [`ErrorKind::WouldBlock`] if another client holds it.
    pub fn open(path: &Path) -> io::Result<Self> {
        let open = || {
            let path = std::path::absolute(path)?;
            create_private_directory(&path)?;
            let lock_path = path.join(LOCK_NAME);
            if !lock_path.is_file() {
                remove_entry(&lock_path);
            }
            let lock_file = OpenOptions::new().create(true).truncate(false).write(true).open(lock_path)?;
            match lock_file.try_lock() {
                Ok(()) => Ok(Self { path, lock_file }),
                Err(TryLockError::WouldBlock) => Err(io::Error::new(ErrorKind::WouldBlock, "another client uses it")),
                Err(TryLockError::Error(error)) if error.kind() == ErrorKind::Unsupported => {
                    Ok(Self { path, lock_file })
                }
                Err(TryLockError::Error(error)) => Err(error),
            }
        };
        open().map_err(|error| io::Error::new(error.kind(), format!("state_directory {}: {error}", path.display())))
    }

    /// Returns the store of the generation of `trust`.
    pub fn open_store(&self, trust: &Trust) -> GenerationStore {
        let name = format!("{GENERATION_PREFIX}{}", &trust.generation_digest().to_string()[..16]);
        let path = self.path.join(name);
        if !path.is_dir() {
            remove_entry(&path);
        }
        log_failure(&path, create_private_directory(&path));
        GenerationStore {
            path,
            logged_id: Arc::default(),
            log: Mutex::default(),
            download_lock: Mutex::default(),
            disk_health: DiskHealth::default(),
        }
    }

    /// Removes the files of every generation other than those of `stores`.
    pub fn remove_other_generations(&self, stores: &[&GenerationStore]) {
        remove_entries(&self.path, |name, path| {
            name.starts_with(GENERATION_PREFIX) && stores.iter().all(|store| store.path != path)
        });
    }
}

/// The stored prefilter and directories of one generation.
pub(super) struct GenerationStore {
    path: PathBuf,
    /// The snapshot that the log on disk names. Any other is removed when nothing maps it.
    logged_id: Arc<AtomicU64>,
    log: Mutex<Option<OpenLog>>,
    /// Held while the partial download is written.
    download_lock: Mutex<()>,
    disk_health: DiskHealth,
}

struct OpenLog {
    file: File,
    size: usize,
    /// The prefilter of the last record.
    newest: VersionedFilter,
}

impl GenerationStore {
    /// Returns the stored prefilter if a publisher of the generation has signed its digest.
    ///
    /// It is a prefilter of any age: it proves nothing until both operators list its manifest.
    pub fn load_filter(&self, trust: &Trust) -> Option<VerifiedFilterFile> {
        let LoggedFilter { snapshot_id, manifest, changes } = decode_log(&self.read_file(LOG_NAME)?)?;
        // The delegation may have expired since.
        let issued = IssuedVersion::verify(&manifest, trust, manifest.get_unverified().issue_time).ok()?;
        let version = Arc::new(issued.confirm(|_, _| true)?);
        let contents = FilterContents::open(&version, self.map_snapshot(snapshot_id).ok()?, &changes)?;
        self.logged_id.store(snapshot_id, Ordering::Relaxed);
        Some(VerifiedFilterFile::from_contents(version, manifest, contents))
    }

    /// Removes what an earlier run has left unfinished, other than a partial download. Call it before any other use.
    pub fn remove_unused_files(&self) {
        let snapshot_id = self.read_file(LOG_NAME).and_then(|log| decode_log(&log)).map(|log| log.snapshot_id);
        let mut used_paths = Vec::from(Operator::BOTH.map(|operator| self.path.join(get_directory_name(operator))));
        used_paths
            .extend(snapshot_id.into_iter().flat_map(|id| [self.get_snapshot_path(id), self.path.join(LOG_NAME)]));
        remove_entries(&self.path, |name, path| {
            !path.is_file() || !name.ends_with(PARTIAL_EXTENSION) && used_paths.iter().all(|used| used != path)
        });
    }

    fn get_snapshot_path(&self, id: u64) -> PathBuf {
        self.path.join(format!("filter-{id:016x}.snapshot"))
    }

    fn map_snapshot(&self, id: u64) -> io::Result<Snapshot> {
        let file = SnapshotFile { id, path: self.get_snapshot_path(id), logged_id: Arc::clone(&self.logged_id) };
        Ok(Snapshot {
            id,
            bytes: Arc::new(MappedSnapshot { mapping: map_file(&File::open(&file.path)?)?, _file: file }),
        })
    }

    fn read_file(&self, name: &str) -> Option<Vec<u8>> {
        let (path, mut bytes) = (self.path.join(name), Vec::new());
        File::open(Some(path).filter(|path| path.is_file())?).ok()?.take(MAX_FILE_SIZE).read_to_end(&mut bytes).ok()?;
        Some(bytes)
    }

    /// Replaces the file `name` atomically, and returns it positioned at its end.
    fn replace_file(&self, name: &str, contents: &[u8]) -> io::Result<File> {
        create_private_directory(&self.path)?;
        let mut file = tempfile::NamedTempFile::new_in(&self.path)?;
        file.write_all(contents).and_then(|()| file.as_file().sync_all())?;
        Ok(file.persist(self.path.join(name))?)
    }

    fn write_log(&self, log: Option<OpenLog>, filter: &VersionedFilter) -> io::Result<OpenLog> {
        let (id, newest) = (filter.contents.snapshot_id, filter.clone());
        if let Some(mut log) = log.filter(|log| log.newest.contents.snapshot_id == id && log.size < MAX_LOG_SIZE) {
            let record = encode_record(filter, Some(&log.newest));
            log.file.write_all(&record)?;
            return Ok(OpenLog { file: log.file, size: log.size + record.len(), newest });
        }
        let contents = encode_record(filter, None);
        let file = self.replace_file(LOG_NAME, &contents)?;
        let previous_id = self.logged_id.swap(id, Ordering::Relaxed);
        if previous_id != id {
            remove_entry(&self.get_snapshot_path(previous_id));
        }
        Ok(OpenLog { file, size: contents.len(), newest })
    }
}

impl ClientStore for GenerationStore {
    fn create_snapshot(&self, resume_key: Option<Digest>, write: WriteSnapshot<'_>) -> io::Result<Snapshot> {
        let id = OsRandom.next_u64().max(1);
        let final_path = self.get_snapshot_path(id);
        let download = resume_key.and_then(|key| Some((key, try_lock(&self.download_lock)?)));
        let path = download
            .as_ref()
            .map_or(final_path.clone(), |(key, _)| self.path.join(format!("{key}.{PARTIAL_EXTENSION}")));
        if download.is_some() {
            remove_entries(&self.path, |name, other| name.ends_with(PARTIAL_EXTENSION) && other != path);
        }
        let file = create_private_directory(&self.path)
            .and_then(|()| OpenOptions::new().create(true).truncate(false).write(true).open(&path));
        let Some(file) = file.ok().filter(|_| !self.disk_health.take_failure()) else {
            remove_entry(&path);
            return MemoryStore.create_snapshot(None, write);
        };
        if let Err(error) = self.disk_health.write_snapshot(&file, write) {
            drop(file);
            remove_entry(&final_path);
            return Err(error);
        }
        let result = file.sync_all().map(|()| drop(file)).and_then(|()| fs::rename(&path, &final_path));
        self.disk_health.record_result(result.and_then(|()| self.map_snapshot(id)))
    }

    fn save_filter(&self, filter: &VersionedFilter) {
        let mut log = lock(&self.log);
        if log.as_ref().is_some_and(|log| Arc::ptr_eq(&log.newest.contents, &filter.contents)) {
            return;
        }
        // A snapshot that is in memory or in another store leaves the older stored prefilter in place.
        let previous = log.take();
        if self.get_snapshot_path(filter.contents.snapshot_id).is_file() {
            *log = log_failure(&self.path, self.write_log(previous, filter));
        }
    }

    fn save_directory(&self, operator: Operator, directory: &Signed<Directory>) {
        log_failure(&self.path, self.replace_file(&get_directory_name(operator), &encode(directory)));
    }

    fn load_directory(&self, operator: Operator) -> Option<Signed<Directory>> {
        decode(&self.read_file(&get_directory_name(operator))?).ok()
    }
}

/// The mapping is dropped first, since Windows does not remove a mapped file.
struct MappedSnapshot {
    mapping: Mmap,
    _file: SnapshotFile,
}

impl AsRef<[u8]> for MappedSnapshot {
    fn as_ref(&self) -> &[u8] {
        &self.mapping
    }
}

struct SnapshotFile {
    id: u64,
    path: PathBuf,
    logged_id: Arc<AtomicU64>,
}

impl Drop for SnapshotFile {
    fn drop(&mut self) {
        if self.logged_id.load(Ordering::Relaxed) != self.id {
            remove_entry(&self.path);
        }
    }
}

fn get_directory_name(operator: Operator) -> String {
    format!("operator-{operator}.directory")
}

fn create_private_directory(path: &Path) -> io::Result<()> {
    let mut builder = fs::DirBuilder::new();
    #[cfg(unix)]
    std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
    builder.recursive(true).create(path)
}

/// Removes a file, a symbolic link or a directory if it can. What remains is tried again at the next start.
fn remove_entry(path: &Path) {
    let _ = fs::remove_file(path).or_else(|_| fs::remove_dir_all(path));
}

fn remove_entries(directory: &Path, is_unused: impl Fn(&str, &Path) -> bool) {
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        if is_unused(&entry.file_name().to_string_lossy(), &entry.path()) {
            remove_entry(&entry.path());
        }
    }
}

fn log_failure<T>(path: &Path, result: io::Result<T>) -> Option<T> {
    result.inspect_err(|error| tracing::warn!("cannot write to {}: {error}", path.display())).ok()
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use blindlist_runtime::{Node, Now, SeededRandom, SocketIndex, Transmit};

    use super::*;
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
        let directory = StateDirectory::open(root.path()).unwrap();
        let _inherited_file = directory.lock_file.try_clone().unwrap();
        assert!(StateDirectory::open(root.path()).is_err());
        drop(directory);
        StateDirectory::open(root.path()).unwrap();
    }

    #[test]
    fn stored_directory_is_used_only_if_it_is_newer_and_signed_by_its_operator() {
        let (config, moved_address) = (DEPLOYMENT.get_client_config(), SocketAddr::from(([127, 0, 0, 9], 9)));
        for (serial_increment, signer_index, is_used) in [(1, 0, true), (0, 0, false), (1, 1, false)] {
            let mut directory = config.directories[0].get_unverified().clone();
            directory.serial += serial_increment;
            directory.groups.iter_mut().for_each(|group| group.frontends.fill(moved_address));
            let (root, trust) = (tempfile::tempdir().unwrap(), Trust::new(&config.trust).unwrap());
            let open_store = || StateDirectory::open(root.path()).unwrap().open_store(&trust);
            open_store().save_directory(Operator::A, &Signed::sign(directory, &DEPLOYMENT.root_secrets[signer_index]));

            let (store, random) = (Arc::new(open_store()), Box::new(SeededRandom::new(0)));
            store.remove_unused_files();
            let options = ClientOptions::default();
            let (mut node, _) = ClientNode::with_store(
                &config,
                options,
                store,
                Arc::new(blindlist_runtime::InlineExecutor),
                random,
                Now::default(),
            )
            .unwrap();
            let mut capture = Capture::default();
            while capture.0.is_empty() {
                node.handle_timeout(Now { time: node.get_next_deadline(), unix_seconds: 0 }, &mut capture);
            }
            assert_eq!(capture.0[0] == moved_address, is_used, "serial_increment={serial_increment}");
        }
    }
}
