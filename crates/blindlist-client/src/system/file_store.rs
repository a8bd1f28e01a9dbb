//! The files of one deployment in the state directory.
//!
//! Everything is verified when it is loaded, and whatever fails is fetched again. So a write that fails costs only a
//! later download.
//!
//! | File in `blindlist-generation-*/` | Contents |
//! |---|---|
//! | `filter-*.snapshot` | An immutable prefilter. It is replaced after 262,144 changed members, about 20 hours of 300 additions a version. |
//! | `filter.log` | For each later version, its signed manifest and the changed members. |
//! | `*.partial` | Up to two unfinished snapshots. |
//! | `clock.skew` | Without links, how far the wall clock is ahead of the publisher's. |
//! | `download.waste` | After failed downloads, the format version and the Unix second until which they count. |
//! | `confirmed-*.keys` | The newest key statement of each party. |

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use blindlist_protocol::{FileId, IssuedVersion, KeyStatement, Party, Signed, Trust, decode, encode};
use blindlist_runtime::{OsRandom, Random, Time, lock, read_clock};
use blindlist_table::SnapshotStorage;
use serde::de::DeserializeOwned;

use super::filter_log::{LoggedFilter, decode_log, encode_record};
use super::snapshot_file::{FileOutput, SnapshotPath, TemporaryStore, open_snapshot};
use crate::prefilter::{ClientStore, ClockSkew, FilterContents, SnapshotOutput, StorageFault, VersionedFilter};

const LOG_NAME: &str = "filter.log";
const CLOCK_SKEW_NAME: &str = "clock.skew";
const WASTE_NAME: &str = "download.waste";
const WASTE_FORMAT_VERSION: u8 = 1;
const PARTIAL_EXTENSION: &str = "partial";
/// A longer log is rewritten as one record, which has at most 2.1 MB.
const MAX_LOG_SIZE: usize = 3 << 20;
/// More than a log can have.
const MAX_FILE_SIZE: u64 = 128 << 20;
const COPY_BUFFER_SIZE: usize = 256 << 10;
/// A copy of a snapshot fills a nearly full disk for a moment, so it is not repeated for each version.
const COPY_RETRY_INTERVAL: Duration = Duration::from_secs(240);

/// The stored prefilter and key statements of one deployment.
pub(super) struct FileStore {
    pub path: PathBuf,
    /// Why the store is only read.
    pub fault: Option<StorageFault>,
    /// The snapshot that the log on disk names. Any other is removed.
    logged_id: Arc<AtomicU64>,
    log: Mutex<Option<OpenLog>>,
    copy_retry_time: Mutex<Time>,
    /// The key statements, by file name. The client gets each only once.
    documents: Mutex<BTreeMap<String, Document>>,
}

struct Document {
    contents: Vec<u8>,
    is_written: bool,
}

struct OpenLog {
    file: File,
    size: usize,
    /// The prefilter of the last record.
    newest: VersionedFilter,
}

impl FileStore {
    pub fn new(path: PathBuf, fault: Option<StorageFault>) -> Self {
        Self {
            path,
            fault,
            logged_id: Arc::default(),
            log: Mutex::default(),
            copy_retry_time: Mutex::default(),
            documents: Mutex::default(),
        }
    }

    /// Returns the stored prefilter, if a publisher has signed its digest.
    ///
    /// It is a prefilter of any age: it proves nothing until both operators list its manifest.
    pub fn load_filter(&self, trust: &Trust) -> Option<VersionedFilter> {
        let LoggedFilter { snapshot_id: id, manifest, changes } = decode_log(&read_file(&self.path.join(LOG_NAME))?)?;
        let issued = IssuedVersion::verify(&manifest, &trust.to_historical(), manifest.get_unverified().issue_time);
        let version = issued.ok()?.confirm(|_, _| true)?;
        let file = open_regular_file(&self.path.join(get_snapshot_name(id)))?;
        let snapshot = open_snapshot(file, self.fault.is_none().then(|| self.create_snapshot_path(id)));
        let contents = FilterContents::open(&version, snapshot, &changes)?.into();
        self.logged_id.store(id, Ordering::Relaxed);
        Some(VersionedFilter { version: version.into(), signed_manifest: manifest.into(), contents })
    }

    /// Removes what an earlier run has left unfinished, other than a partial download. Call it before any other use.
    pub fn remove_unused_files(&self) {
        let log = read_file(&self.path.join(LOG_NAME)).and_then(|log| decode_log(&log));
        let mut used_names = Vec::from(Party::ALL.map(get_key_statement_name));
        used_names.extend([CLOCK_SKEW_NAME, WASTE_NAME].map(String::from));
        used_names.extend(log.into_iter().flat_map(|log| [get_snapshot_name(log.snapshot_id), LOG_NAME.into()]));
        for path in list_entries(&self.path) {
            if !is_regular_file(&path) || !is_partial(&path) && !used_names.iter().any(|name| path.ends_with(name)) {
                remove_entry(&path);
            }
        }
    }

    fn create_snapshot_path(&self, id: u64) -> SnapshotPath {
        SnapshotPath { id, path: self.path.join(get_snapshot_name(id)), logged_id: Arc::clone(&self.logged_id) }
    }

    fn get_partial_path(&self, download: FileId) -> PathBuf {
        self.path.join(format!("{}.{PARTIAL_EXTENSION}", download.digest))
    }

    /// Fails if the store is only read. Somebody may have removed the directory since the start.
    fn prepare_write(&self) -> io::Result<()> {
        if self.fault.is_some() {
            return Err(ErrorKind::PermissionDenied.into());
        }
        create_private_directory(&self.path)
    }

    fn open_output(&self, download: Option<FileId>) -> io::Result<FileOutput> {
        self.prepare_write()?;
        let final_path = self.create_snapshot_path(draw_snapshot_id());
        let partial = download.and_then(|download| self.open_partial(self.get_partial_path(download)).ok());
        let (file, partial_path) = partial.unzip();
        let file = file.map_or_else(|| File::create_new(&final_path.path), Ok)?;
        Ok(FileOutput::File { file, partial_path, final_path: Some(final_path) })
    }

    /// Also keeps the largest other partial snapshot, whose source may recover.
    fn open_partial(&self, path: PathBuf) -> io::Result<(File, PathBuf)> {
        let mut others = Vec::from_iter(list_entries(&self.path).filter(|other| is_partial(other) && *other != path));
        others.sort_by_key(|other| get_file_size(other));
        others.iter().rev().skip(1).for_each(|other| remove_entry(other));
        if !is_regular_file(&path) || has_other_name(&path) {
            remove_entry(&path);
        }
        Ok((File::options().read(true).write(true).create(true).truncate(false).open(&path)?, path))
    }

    /// Replaces the file `name` atomically, and returns it positioned at its end.
    fn replace_file(&self, name: &str, contents: &[u8]) -> io::Result<File> {
        self.replace_file_with(name, |file| file.write_all(contents))
    }

    /// Stores a snapshot whose file has been deleted, or that a full disk has left in memory.
    fn copy_snapshot(&self, storage: &dyn SnapshotStorage, id: u64) -> io::Result<File> {
        let mut retry_time = lock(&self.copy_retry_time);
        if read_clock().time < *retry_time {
            return Err(io::Error::other("the last copy of the snapshot has failed"));
        }
        let (size, mut buffer) = (storage.get_size()?, vec![0; COPY_BUFFER_SIZE]);
        let result = self.replace_file_with(&get_snapshot_name(id), |file| {
            (0..size).step_by(COPY_BUFFER_SIZE).try_for_each(|offset| {
                buffer.truncate((size - offset) as usize);
                storage.read_bytes(offset, &mut buffer).and_then(|()| file.write_all(&buffer))
            })
        });
        result.inspect_err(|_| *retry_time = read_clock().time + COPY_RETRY_INTERVAL)
    }

    fn replace_file_with(&self, name: &str, write: impl FnOnce(&mut File) -> io::Result<()>) -> io::Result<File> {
        self.prepare_write()?;
        let mut options = File::options();
        #[cfg(unix)]
        std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
        blindlist_runtime::replace_file_with(&self.path.join(name), |path| {
            let mut file = options.read(true).write(true).create_new(true).open(path)?;
            write(&mut file).map(|()| file)
        })
    }

    fn write_log(&self, log: Option<OpenLog>, filter: &VersionedFilter) -> io::Result<OpenLog> {
        let (storage, newest) = (filter.contents.filter.get_storage(), filter.clone());
        let log = log.filter(|log| Arc::ptr_eq(log.newest.contents.filter.get_storage(), storage));
        let id = match filter.contents.snapshot_id {
            _ if log.is_some() => self.logged_id.load(Ordering::Relaxed),
            0 => draw_snapshot_id(),
            id => id,
        };
        let mut _unlogged_copy = None;
        let snapshot_file = match File::options().write(true).open(self.path.join(get_snapshot_name(id))) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                _unlogged_copy = Some(self.create_snapshot_path(id));
                self.copy_snapshot(&**storage, id)?
            }
            result => result?,
        };
        if let Some(mut log) = log.filter(|log| log.size < MAX_LOG_SIZE && is_regular_file(&self.path.join(LOG_NAME))) {
            let record = encode_record(id, filter, Some(&log.newest));
            log.file.write_all(&record)?;
            return Ok(OpenLog { file: log.file, size: log.size + record.len(), newest });
        }
        snapshot_file.sync_all()?;
        let contents = encode_record(id, filter, None);
        let file = self.replace_file(LOG_NAME, &contents)?;
        // This removes the previous snapshot. Checks that still read it keep their open file.
        drop(self.create_snapshot_path(self.logged_id.swap(id, Ordering::Relaxed)));
        Ok(OpenLog { file, size: contents.len(), newest })
    }

    fn save_document(&self, name: String, contents: Vec<u8>) {
        lock(&self.documents).insert(name, Document { contents, is_written: false });
        self.write_missing_documents();
    }

    fn load_document<T: DeserializeOwned>(&self, name: String) -> Option<T> {
        let contents = read_file(&self.path.join(&name))?;
        let value = decode(&contents).ok()?;
        lock(&self.documents).entry(name).or_insert(Document { contents, is_written: true });
        Some(value)
    }

    fn log_failure<T>(&self, result: io::Result<T>) -> Option<T> {
        if let (Err(error), None) = (&result, self.fault) {
            tracing::warn!("cannot write to {}: {error}", self.path.display());
        }
        result.ok()
    }
}

impl ClientStore for FileStore {
    fn create_snapshot(&self, download: Option<FileId>) -> Box<dyn SnapshotOutput> {
        match self.log_failure(self.open_output(download)) {
            Some(output) => Box::new(output),
            None => TemporaryStore.create_snapshot(None),
        }
    }

    fn get_partial_size(&self, download: FileId) -> u64 {
        if self.fault.is_none() { get_file_size(&self.get_partial_path(download)) } else { 0 }
    }

    fn remove_partial_snapshots(&self) {
        list_entries(&self.path)
            .filter(|path| self.fault.is_none() && is_partial(path))
            .for_each(|path| remove_entry(&path));
    }

    fn save_clock_skew(&self, skew: &ClockSkew) {
        self.log_failure(self.replace_file(CLOCK_SKEW_NAME, &encode(&(read_boot_id(), skew))));
    }

    fn load_clock_skew(&self) -> Option<ClockSkew> {
        let (boot_id, mut skew): (Option<Vec<u8>>, ClockSkew) =
            decode(&read_file(&self.path.join(CLOCK_SKEW_NAME))?).ok()?;
        if boot_id.is_none() || boot_id != read_boot_id() {
            skew.clear_clock_offset();
        }
        Some(skew)
    }

    fn save_waste_drain_time(&self, unix_seconds: u64) {
        self.log_failure(self.replace_file(WASTE_NAME, &encode(&(WASTE_FORMAT_VERSION, unix_seconds))));
    }

    fn load_waste_drain_time(&self) -> Option<u64> {
        let (format_version, unix_seconds): (u8, u64) = decode(&read_file(&self.path.join(WASTE_NAME))?).ok()?;
        (format_version == WASTE_FORMAT_VERSION).then_some(unix_seconds)
    }

    fn save_filter(&self, filter: &VersionedFilter) -> Result<(), StorageFault> {
        self.fault.map_or(Ok(()), Err)?;
        // The next start may need a key statement to verify the prefilter.
        self.write_missing_documents().then_some(()).ok_or(StorageFault::WriteFailed)?;
        let mut log = lock(&self.log);
        if log.as_ref().is_none_or(|log| !Arc::ptr_eq(&log.newest.contents, &filter.contents)) {
            *log = Some(self.log_failure(self.write_log(log.take(), filter)).ok_or(StorageFault::WriteFailed)?);
        }
        Ok(())
    }

    fn write_missing_documents(&self) -> bool {
        let mut documents = lock(&self.documents);
        for (name, document) in documents.iter_mut() {
            document.is_written = document.is_written && is_regular_file(&self.path.join(name))
                || self.log_failure(self.replace_file(name, &document.contents)).is_some();
        }
        documents.values().all(|document| document.is_written)
    }

    fn save_key_statement(&self, statement: &Signed<KeyStatement>) {
        self.save_document(get_key_statement_name(statement.get_unverified().party), encode(statement));
    }

    fn load_key_statement(&self, party: Party) -> Option<Signed<KeyStatement>> {
        self.load_document(get_key_statement_name(party))
    }
}

fn draw_snapshot_id() -> u64 {
    OsRandom.next_u64().max(1)
}

fn get_key_statement_name(party: Party) -> String {
    format!("confirmed-{party}.keys")
}

fn get_snapshot_name(id: u64) -> String {
    format!("filter-{id:016x}.snapshot")
}

/// Returns what identifies the origin of the monotonic clock, on Linux and Android.
fn read_boot_id() -> Option<Vec<u8>> {
    cfg!(unix).then(|| fs::read("/proc/sys/kernel/random/boot_id").ok())?
}

fn get_file_size(path: &Path) -> u64 {
    path.symlink_metadata().map_or(0, |metadata| metadata.len())
}

fn is_partial(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == PARTIAL_EXTENSION)
}

fn is_regular_file(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|metadata| metadata.is_file())
}

/// Returns whether `path` is one of several hard links, through which a write would reach another directory.
fn has_other_name(path: &Path) -> bool {
    #[cfg(unix)]
    return path.metadata().is_ok_and(|metadata| std::os::unix::fs::MetadataExt::nlink(&metadata) > 1);
    #[cfg(not(unix))]
    path.is_symlink()
}

fn open_regular_file(path: &Path) -> Option<File> {
    is_regular_file(path).then(|| File::open(path).ok())?
}

fn read_file(path: &Path) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    open_regular_file(path)?.take(MAX_FILE_SIZE).read_to_end(&mut bytes).ok()?;
    Some(bytes)
}

pub(super) fn create_private_directory(path: &Path) -> io::Result<()> {
    let mut builder = fs::DirBuilder::new();
    #[cfg(unix)]
    std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
    builder.recursive(true).create(path)
}

pub(super) fn list_entries(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
}

/// Removes a file, a symbolic link or a directory if it can. What remains is tried again at the next start.
pub(super) fn remove_entry(path: &Path) {
    let _ = fs::remove_file(path).or_else(|_| fs::remove_dir_all(path));
}
