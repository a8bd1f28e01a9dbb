//! Prefilter snapshots in memory-mapped files.

use std::fs::File;
use std::io::{self, Seek, SeekFrom, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use blindlist_protocol::Digest;
use memmap2::Mmap;

use crate::store::{ClientStore, MemoryStore, Snapshot, WriteSnapshot};

const WRITE_BUFFER_SIZE: usize = 64 << 10;

/// Maps `file`, which nothing may write any more.
#[allow(unsafe_code, reason = "a mapping of a file has no safe constructor")]
pub(super) fn map_file(file: &File) -> io::Result<Mmap> {
    // SAFETY: the file has no name, or is in a directory that only this user can write and that this process has
    // locked. The library never changes a snapshot after it has mapped it.
    unsafe { Mmap::map(file) }
}

/// Tells a failure of the disk from a failure of the download that is written to it.
#[derive(Default)]
pub(super) struct DiskHealth(AtomicBool);

impl DiskHealth {
    /// Returns, once, whether the last snapshot could not be written, so that the next belongs in memory.
    pub fn take_failure(&self) -> bool {
        self.0.swap(false, Ordering::Relaxed)
    }

    pub fn record_result<T>(&self, result: io::Result<T>) -> io::Result<T> {
        result.inspect_err(|_| self.0.store(true, Ordering::Relaxed))
    }

    /// Calls `write` at the end of `file`. What it has written stays if it fails.
    pub fn write_snapshot(&self, mut file: &File, write: WriteSnapshot<'_>) -> io::Result<()> {
        self.record_result(file.seek(SeekFrom::End(0)))?;
        let mut output = io::BufWriter::with_capacity(WRITE_BUFFER_SIZE, ObservedFile { file, health: self });
        write(&mut output).and(output.flush())
    }
}

struct ObservedFile<'a> {
    file: &'a File,
    health: &'a DiskHealth,
}

impl Write for ObservedFile<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.health.record_result(self.file.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for ObservedFile<'_> {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.health.record_result(self.file.seek(position))
    }
}

/// Keeps the snapshots of a client without a state directory in unnamed temporary files, or else in memory.
#[derive(Default)]
pub(super) struct TemporaryStore(DiskHealth);

impl ClientStore for TemporaryStore {
    fn create_snapshot(&self, _: Option<Digest>, write: WriteSnapshot<'_>) -> io::Result<Snapshot> {
        let Some(file) = tempfile::tempfile().ok().filter(|_| !self.0.take_failure()) else {
            return MemoryStore.create_snapshot(None, write);
        };
        self.0.write_snapshot(&file, write)?;
        Ok(Snapshot { id: 0, bytes: Arc::new(self.0.record_result(map_file(&file))?) })
    }
}
