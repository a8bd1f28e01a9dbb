//! The background jobs of a store or publisher, and writes that are repeated until they are durable.

use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use blindlist_runtime::{Disk, Executor, Task, Time};

use super::files::{FileName, HistoryError};
use crate::Resources;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
/// The duration of a failed write includes any time for which the process was paused.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(20);
/// Multiplies the duration of a failed write, so that a snapshot that does not fit leaves the disk to other writes.
const RETRY_DELAY_FACTOR: u32 = 8;

/// Reads that may wait for the disk behind a [`WriteCache`]. They must leave some of the builds to the files in memory.
const MAX_UNCACHED_READS: usize = super::MAX_CONCURRENT_READS / 2;

/// A disk that keeps files in memory, and writes them in the background.
pub(crate) trait WriteCache: Send + Sync {
    /// Returns whether writes are unfinished, and still worth waiting for.
    fn is_flushing(&self) -> bool;

    /// Returns whether so many files are only in memory that no version may be kept for its retention.
    fn is_full(&self) -> bool;

    /// Returns whether `file` can be read without the disk.
    fn contains_file(&self, file: FileName) -> bool;

    /// Returns the executor that may wait for the disk, and the disk for its jobs.
    fn get_reader(&self) -> (&dyn Executor, Arc<dyn Disk>);
}

pub(crate) struct Jobs {
    disk: Arc<dyn Disk>,
    disk_executor: Arc<dyn Executor>,
    compute_executor: Arc<dyn Executor>,
    started_count: Cell<usize>,
    finished_count: Arc<AtomicUsize>,
    /// The value of `finished_count` at the last poll.
    polled_count: usize,
    /// Present if `disk` is such a cache. The jobs of `disk_executor` must then not wait for the disk behind it.
    pub cache: Option<Arc<dyn WriteCache>>,
    /// Each unfinished read of the disk behind `cache` holds a clone.
    read_token: Arc<()>,
    pub disk_error_count: u64,
    pub damaged_file_count: u64,
}

impl Jobs {
    pub fn new(resources: &Resources) -> Self {
        Self {
            disk: Arc::clone(&resources.disk),
            disk_executor: Arc::clone(&resources.disk_executor),
            compute_executor: Arc::clone(&resources.compute_executor),
            started_count: Cell::new(0),
            finished_count: Arc::default(),
            polled_count: 0,
            cache: None,
            read_token: Arc::default(),
            disk_error_count: 0,
            damaged_file_count: 0,
        }
    }

    pub fn get_disk(&self) -> Arc<dyn Disk> {
        Arc::clone(&self.disk)
    }

    /// Returns whether a job had not finished at the previous call, so that its result may be uncollected.
    pub fn has_uncollected_job(&mut self) -> bool {
        let finished_count = self.finished_count.load(Ordering::Relaxed);
        std::mem::replace(&mut self.polled_count, finished_count) < self.started_count.get() || self.is_disk_flushing()
    }

    fn is_disk_flushing(&self) -> bool {
        self.cache.as_ref().is_some_and(|cache| cache.is_flushing())
    }

    /// Returns whether every job has finished, also those whose tasks were dropped.
    pub fn is_idle(&self) -> bool {
        self.finished_count.load(Ordering::Acquire) == self.started_count.get()
    }

    pub fn spawn_compute<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> Task<T> {
        self.spawn_counted(&*self.compute_executor, job)
    }

    pub fn spawn_disk<T: Send + 'static>(&self, job: impl FnOnce(&dyn Disk) -> T + Send + 'static) -> Task<T> {
        let disk = self.get_disk();
        self.spawn_counted(&*self.disk_executor, move || job(&*disk))
    }

    /// Starts a `job` that reads `files`. Returns `None` if too many reads wait for the disk behind the cache.
    pub fn spawn_read<T: Send + 'static>(
        &self,
        files: &[FileName],
        job: impl FnOnce(&dyn Disk) -> T + Send + 'static,
    ) -> Option<Task<T>> {
        let Some(cache) = self.cache.as_ref().filter(|cache| !files.iter().all(|&file| cache.contains_file(file)))
        else {
            return Some(self.spawn_disk(job));
        };
        let token =
            (Arc::strong_count(&self.read_token) <= MAX_UNCACHED_READS).then(|| Arc::clone(&self.read_token))?;
        let (executor, disk) = cache.get_reader();
        Some(self.spawn_counted(executor, move || {
            let _token = token;
            job(&*disk)
        }))
    }

    /// Drops `value` in a job, because unmapping gigabytes would delay a tick.
    pub fn drop_value(&self, value: impl Send + 'static) {
        self.compute_executor.submit_job(Box::new(move || drop(value)));
    }

    fn spawn_counted<T: Send + 'static>(
        &self,
        executor: &dyn Executor,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Task<T> {
        let finished_count = Arc::clone(&self.finished_count);
        self.started_count.update(|count| count + 1);
        Task::spawn(executor, move || {
            let result = job();
            finished_count.fetch_add(1, Ordering::Release);
            result
        })
    }

    pub fn report_disk_error(&mut self, error: &io::Error) {
        self.disk_error_count += 1;
        tracing::warn!(count = self.disk_error_count, "a disk operation failed and will be repeated: {error}");
    }

    pub fn report_damaged_file(&mut self, file: FileName, error: &HistoryError) {
        self.damaged_file_count += 1;
        tracing::warn!("the file {file} is unusable and will be replaced: {error}");
    }
}

/// File names and contents, which are written in order.
pub(crate) type Files = Vec<(String, Vec<u8>)>;

enum Attempt {
    Running(Time, Task<Result<(), (Files, io::Error)>>),
    Waiting(Time, Files),
    Flushing,
}

/// Saves files durably, and tries again for as long as the disk fails.
pub(crate) struct DurableWrite {
    attempt: Attempt,
}

impl DurableWrite {
    /// Starts to write `files` to the node's data directory.
    pub fn start(jobs: &Jobs, now: Time, files: Files) -> Self {
        let task = jobs.spawn_disk(move |disk| {
            let result = files.iter().try_for_each(|(name, bytes)| disk.save_file(name, &[bytes]));
            result.map_err(|error| (files, error))
        });
        Self { attempt: Attempt::Running(now, task) }
    }

    /// Returns whether all files are durable.
    pub fn poll_completion(&mut self, jobs: &mut Jobs, now: Time) -> bool {
        match &mut self.attempt {
            Attempt::Running(start_time, task) => match task.take_result() {
                Some(Ok(())) => self.attempt = Attempt::Flushing,
                Some(Err((files, error))) => {
                    jobs.report_disk_error(&error);
                    let delay = ((now - *start_time) * RETRY_DELAY_FACTOR).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
                    self.attempt = Attempt::Waiting(now + delay, files);
                }
                None => {}
            },
            Attempt::Waiting(retry_time, files) if now >= *retry_time => {
                *self = Self::start(jobs, now, std::mem::take(files));
            }
            Attempt::Waiting(..) | Attempt::Flushing => {}
        }
        matches!(self.attempt, Attempt::Flushing) && !jobs.is_disk_flushing()
    }
}
