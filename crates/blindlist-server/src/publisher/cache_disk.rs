//! A publisher's data directory, which only caches what the stores hold, so that no failed or stalled operation stops a version.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use blindlist_runtime::{Disk, Executor, Time, lock};

use crate::disk_stall::{OperationCounts, StallTimer};
use crate::replica::files::{FileKind, FileName};
use crate::replica::jobs::WriteCache;

/// Versions wait this long for a busy disk, and then continue from memory until it is idle.
const MAX_WRITE_DELAY: Duration = Duration::from_secs(10);

/// The deltas and certificates of the 16 versions that a publisher keeps in any case.
const MAX_RETAINED_FILE_COUNT: usize = 32;

/// A save or, without contents, a removal that has not reached the disk.
struct Change {
    name: String,
    contents: Option<Vec<u8>>,
    has_failed: AtomicBool,
}

#[derive(Default)]
struct Backlog {
    /// The last change of each file, oldest first.
    changes: Vec<Arc<Change>>,
    /// The files after those changes, once the directory has been listed.
    names: Option<BTreeSet<String>>,
    /// The last delta, until its certificate follows. The stores need it even if the disk stalls after its write.
    staged_delta: Option<(FileName, Arc<Change>)>,
}

impl Backlog {
    fn find_last_change(&self, name: &str) -> Option<Arc<Change>> {
        let staged_delta = self.staged_delta.iter().map(|(_, change)| change);
        self.changes.iter().chain(staged_delta).find(|change| change.name == name).cloned()
    }

    /// Returns the changes that are no longer needed. The link thread takes the lock, so they are dropped outside it.
    fn push_change(&mut self, change: Arc<Change>) -> Vec<Arc<Change>> {
        let file = FileName::parse(&change.name);
        if let Some(names) = &mut self.names {
            _ = if change.contents.is_some() { names.insert(change.name.clone()) } else { names.remove(&change.name) };
        }
        let released = match file {
            Some(file) if file.kind == FileKind::Delta && change.contents.is_some() => {
                self.staged_delta.replace((file, Arc::clone(&change)))
            }
            _ => self
                .staged_delta
                .take_if(|(delta, _)| file.is_some_and(|file| (file.number, file.key) == (delta.number, delta.key))),
        };
        let replaced = self.changes.extract_if(.., |other| other.name == change.name);
        let unused = replaced.chain(released.map(|(_, change)| change)).collect();
        self.changes.push(change);
        unused
    }
}

struct Cache {
    disk: Arc<dyn Disk>,
    backlog: Mutex<Backlog>,
    /// Held while changes are written.
    write_lock: Mutex<()>,
    writes: OperationCounts,
    error_count: AtomicU64,
    is_overdue: AtomicBool,
}

/// Saves and removes files in the background, and keeps each in memory until `disk` has it.
pub(super) struct CacheDisk {
    cache: Arc<Cache>,
    executor: Arc<dyn Executor>,
    /// The reads through this handle that wait for the disk.
    reads: OperationCounts,
}

impl Cache {
    /// Returns whether `change` has reached the disk. A failed save stays in the backlog.
    fn write_change(&self, change: &Arc<Change>) -> bool {
        let result = match &change.contents {
            Some(contents) => self.disk.save_file(&change.name, &[contents]),
            None => self.disk.remove_file(&change.name),
        };
        let error = result.err().filter(|error| change.contents.is_some() || error.kind() != ErrorKind::NotFound);
        if let Some(error) = error.as_ref().filter(|_| !change.has_failed.swap(true, Ordering::Relaxed)) {
            self.error_count.fetch_add(1, Ordering::Relaxed);
            tracing::warn!("the file {} cannot be changed; continuing from memory: {error}", change.name);
        }
        if error.is_none() || change.contents.is_none() {
            lock(&self.backlog).changes.retain(|other| !Arc::ptr_eq(other, change));
        }
        error.is_none()
    }

    fn find_change(&self, has_failed: bool) -> Option<Arc<Change>> {
        let backlog = lock(&self.backlog);
        backlog.changes.iter().find(|change| change.has_failed.load(Ordering::Relaxed) == has_failed).cloned()
    }

    /// Writes the oldest new change, if there is one. After a successful save it repeats the failed ones, in order.
    fn write_next_change(&self) -> Option<()> {
        let _guard = lock(&self.write_lock);
        let change = self.find_change(false)?;
        if self.write_change(&change) && change.contents.is_some() {
            while self.find_change(true).is_some_and(|change| self.write_change(&change)) {}
        }
        Some(())
    }
}

impl CacheDisk {
    /// `executor` runs the writes to `disk`.
    pub fn new(disk: Arc<dyn Disk>, executor: Arc<dyn Executor>) -> Self {
        let (backlog, write_lock, reads, writes, error_count, is_overdue) = Default::default();
        Self { cache: Arc::new(Cache { disk, backlog, write_lock, writes, error_count, is_overdue }), executor, reads }
    }

    pub fn get_error_count(&self) -> u64 {
        self.cache.error_count.load(Ordering::Relaxed)
    }

    fn push_change(&self, name: &str, contents: Option<Vec<u8>>) -> io::Result<()> {
        let change = Arc::new(Change { name: name.to_owned(), contents, has_failed: false.into() });
        let _unused = lock(&self.cache.backlog).push_change(change);
        let cache = Arc::clone(&self.cache);
        cache.writes.record_start();
        self.executor.submit_job(Box::new(move || {
            cache.write_next_change();
            cache.writes.record_end();
        }));
        Ok(())
    }

    /// Returns the disk after the earlier changes have reached it. Only the loading of the directory needs that.
    fn flush_changes(&self) -> &dyn Disk {
        while self.cache.write_next_change().is_some() {}
        let mut backlog = lock(&self.cache.backlog);
        (backlog.names, backlog.staged_delta) = (None, None);
        &*self.cache.disk
    }
}

impl WriteCache for CacheDisk {
    fn is_flushing(&self) -> bool {
        self.cache.writes.get_position().is_some() && !self.cache.is_overdue.load(Ordering::Relaxed)
    }

    fn is_full(&self) -> bool {
        lock(&self.cache.backlog).changes.iter().filter(|change| change.contents.is_some()).count()
            > MAX_RETAINED_FILE_COUNT
    }

    fn contains_file(&self, file: FileName) -> bool {
        lock(&self.cache.backlog).find_last_change(&file.to_string()).is_some()
    }

    /// The handle has its own `reads`, since a stall of those blocks none of the table's jobs.
    fn get_reader(&self) -> (&dyn Executor, Arc<dyn Disk>) {
        let (cache, executor) = (Arc::clone(&self.cache), Arc::clone(&self.executor));
        (&*self.executor, Arc::new(Self { cache, executor, reads: OperationCounts::default() }))
    }
}

impl Disk for CacheDisk {
    fn save_file(&self, name: &str, parts: &[&[u8]]) -> io::Result<()> {
        self.push_change(name, Some(parts.concat()))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.push_change(name, None)
    }

    /// A stalled write may hold the directory's lock in the kernel, so the names are cached.
    fn list_files(&self) -> io::Result<Vec<String>> {
        let backlog = lock(&self.cache.backlog);
        if let Some(names) = &backlog.names {
            return Ok(names.iter().cloned().collect());
        }
        let changes = backlog.changes.clone();
        drop(backlog);
        let mut names = BTreeSet::from_iter(self.reads.run_operation(|| self.cache.disk.list_files())?);
        for Change { name, contents, .. } in changes.iter().map(Arc::as_ref) {
            _ = if contents.is_some() { names.insert(name.clone()) } else { names.remove(name) };
        }
        Ok(lock(&self.cache.backlog).names.insert(names).iter().cloned().collect())
    }

    fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        let change = lock(&self.cache.backlog).find_last_change(name);
        match change {
            Some(change) => change.contents.clone().ok_or(ErrorKind::NotFound.into()),
            None => self.reads.run_operation(|| self.cache.disk.read_file(name)),
        }
    }

    fn write_file(&self, name: &str, parts: &[&[u8]]) -> io::Result<()> {
        self.flush_changes().write_file(name, parts)
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        self.flush_changes().sync_file(name)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.flush_changes().rename_file(from, to)
    }

    /// The files that are only in memory have copies in the stores, and are dropped.
    fn move_files(&self, names: &[String], subdirectory: &str) -> io::Result<()> {
        let disk = self.flush_changes();
        let dropped: Vec<_> =
            lock(&self.cache.backlog).changes.extract_if(.., |change| names.contains(&change.name)).collect();
        let is_on_disk = |name: &&String| dropped.iter().all(|change| change.name != **name);
        disk.move_files(&Vec::from_iter(names.iter().filter(is_on_disk).cloned()), subdirectory)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.flush_changes().sync_directory()
    }
}

/// Measures for how long the operations of a [`CacheDisk`] have made no progress.
#[derive(Default)]
pub(super) struct StallDetector {
    read_timer: StallTimer,
    write_timer: StallTimer,
    /// Since when writes have been unfinished.
    busy_time: Option<Time>,
    /// Whether a read has stalled. It blocks the table's jobs, so the publisher cannot work.
    pub is_read_stalled: bool,
    pub is_stalled: bool,
}

impl StallDetector {
    pub fn follow_disk(&mut self, CacheDisk { cache, reads, .. }: &CacheDisk, now: Time) {
        self.is_read_stalled = self.read_timer.poll_stall(reads, now);
        self.is_stalled = self.write_timer.poll_stall(&cache.writes, now) || self.is_read_stalled;
        self.busy_time = cache.writes.get_position().map(|_| self.busy_time.unwrap_or(now));
        cache.is_overdue.store(self.busy_time.is_some_and(|time| now - time >= MAX_WRITE_DELAY), Ordering::Relaxed);
    }
}
