//! Detects disk operations that do not return.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use blindlist_runtime::{Disk, Time};

/// A disk that finishes no operation in this time has stalled.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(30);

/// Counts operations, which may start and finish in different threads.
#[derive(Default)]
pub(crate) struct OperationCounts {
    started: AtomicU64,
    finished: AtomicU64,
}

impl OperationCounts {
    pub fn record_start(&self) {
        self.started.fetch_add(1, Ordering::Release);
    }

    pub fn record_end(&self) {
        self.finished.fetch_add(1, Ordering::Release);
    }

    pub fn run_operation<T>(&self, operation: impl FnOnce() -> T) -> T {
        self.record_start();
        let result = operation();
        self.record_end();
        result
    }

    /// Returns the number of finished operations while one is unfinished.
    pub fn get_position(&self) -> Option<u64> {
        Some(self.finished.load(Ordering::Acquire)).filter(|&count| count < self.started.load(Ordering::Acquire))
    }
}

/// Has the number of finished operations, and since when the next has been awaited.
#[derive(Default)]
pub(crate) struct StallTimer(Option<(u64, Time)>);

impl StallTimer {
    /// Returns whether an operation of `counts` is unfinished, and none has finished for [`STALL_TIMEOUT`].
    pub fn poll_stall(&mut self, counts: &OperationCounts, now: Time) -> bool {
        let position = counts.get_position();
        self.0.take_if(|(last, _)| Some(*last) != position);
        position.is_some_and(|position| now - self.0.get_or_insert((position, now)).1 >= STALL_TIMEOUT)
    }
}

/// Records each operation on `disk` in `counts`.
pub(crate) struct CountedDisk {
    pub disk: Arc<dyn Disk>,
    pub counts: Arc<OperationCounts>,
}

impl Disk for CountedDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.counts.run_operation(|| self.disk.list_files())
    }

    fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        self.counts.run_operation(|| self.disk.read_file(name))
    }

    fn write_file(&self, name: &str, parts: &[&[u8]]) -> io::Result<()> {
        self.counts.run_operation(|| self.disk.write_file(name, parts))
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        self.counts.run_operation(|| self.disk.sync_file(name))
    }

    fn write_synced_file(&self, name: &str, parts: &[&[u8]]) -> io::Result<()> {
        self.counts.run_operation(|| self.disk.write_synced_file(name, parts))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.counts.run_operation(|| self.disk.rename_file(from, to))
    }

    fn move_files(&self, names: &[String], subdirectory: &str) -> io::Result<()> {
        self.counts.run_operation(|| self.disk.move_files(names, subdirectory))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.counts.run_operation(|| self.disk.remove_file(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.counts.run_operation(|| self.disk.sync_directory())
    }
}
