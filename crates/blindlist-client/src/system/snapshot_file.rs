//! Prefilter snapshots in files. They are read and not mapped, because a failed read of a mapping ends the process.

use std::fs::{self, File};
use std::io::{self, Cursor, Read, Seek, SeekFrom, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use blindlist_protocol::FileId;
use blindlist_runtime::PageCacheReader;
use blindlist_table::SnapshotStorage;

use crate::prefilter::{ClientStore, MemoryStore, Snapshot, SnapshotOutput};

/// The name of a snapshot in a state directory. Dropping it removes the file, unless the log names it.
pub(super) struct SnapshotPath {
    pub id: u64,
    pub path: PathBuf,
    pub logged_id: Arc<AtomicU64>,
}

impl Drop for SnapshotPath {
    fn drop(&mut self) {
        if self.logged_id.load(Ordering::Relaxed) != self.id {
            let _ = fs::remove_file(&self.path);
        }
    }
}

/// Returns the snapshot in `file`. Without `path` the client neither logs nor removes it.
pub(super) fn open_snapshot(file: File, path: Option<SnapshotPath>) -> Snapshot {
    Snapshot {
        id: path.as_ref().map_or(0, |path| path.id),
        storage: Arc::new(SnapshotFile { file, cache_reader: PageCacheReader::default(), _path: path }),
    }
}

struct SnapshotFile {
    file: File,
    cache_reader: PageCacheReader,
    _path: Option<SnapshotPath>,
}

impl SnapshotStorage for SnapshotFile {
    fn get_size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn read_cached_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.cache_reader.read_page_cache(&self.file, offset, buffer)
    }

    #[cfg(unix)]
    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        std::os::unix::fs::FileExt::read_exact_at(&self.file, buffer, offset)
    }

    #[cfg(windows)]
    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let size = std::os::windows::fs::FileExt::seek_read(&self.file, buffer, offset)?;
        if size == buffer.len() { Ok(()) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
    }
}

/// Writes a snapshot to a file, and continues in memory if a write fails, as on a full disk.
pub(super) enum FileOutput {
    File {
        file: File,
        /// The name of an unfinished download, which outlives this value.
        partial_path: Option<PathBuf>,
        final_path: Option<SnapshotPath>,
    },
    Memory(Cursor<Vec<u8>>),
}

impl Read for FileOutput {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self {
            Self::File { file, .. } => file.read(buffer),
            Self::Memory(cursor) => cursor.read(buffer),
        }
    }
}

impl Seek for FileOutput {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        match self {
            Self::File { file, .. } => file.seek(position),
            Self::Memory(cursor) => cursor.seek(position),
        }
    }
}

impl Write for FileOutput {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (file, partial_path) = match self {
            Self::File { file, partial_path, .. } => (file, partial_path),
            Self::Memory(cursor) => return cursor.write(bytes),
        };
        match file.write(bytes) {
            Ok(size) => return Ok(size),
            Err(error) => tracing::warn!("the prefilter stays in memory, since its file cannot be written: {error}"),
        }
        let mut cursor = Cursor::new(Vec::new());
        cursor.set_position(file.stream_position()?);
        file.rewind()?;
        file.read_to_end(cursor.get_mut())?;
        partial_path.as_ref().map(fs::remove_file);
        *self = Self::Memory(cursor);
        self.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl SnapshotOutput for FileOutput {
    fn finish_snapshot(self: Box<Self>, size: u64) -> Snapshot {
        match *self {
            Self::Memory(cursor) => Box::new(cursor).finish_snapshot(size),
            Self::File { file, partial_path, final_path } => {
                // A failure leaves a snapshot that does not verify, or one that lasts only while it is open.
                let _ = file.set_len(size);
                let is_renamed = |to: &SnapshotPath| partial_path.is_none_or(|from| fs::rename(from, &to.path).is_ok());
                open_snapshot(file, final_path.filter(is_renamed))
            }
        }
    }
}

/// Keeps the snapshots of a client without a writable state directory in unnamed temporary files, or else in memory.
pub(super) struct TemporaryStore;

impl ClientStore for TemporaryStore {
    fn create_snapshot(&self, _: Option<FileId>) -> Box<dyn SnapshotOutput> {
        match tempfile::tempfile() {
            Ok(file) => Box::new(FileOutput::File { file, partial_path: None, final_path: None }),
            Err(_) => MemoryStore.create_snapshot(None),
        }
    }
}
