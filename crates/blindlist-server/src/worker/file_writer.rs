//! The loads and writes of a worker's table files, one at a time on the disk's executor. Nothing else waits for a stalled one.

use std::io;
use std::sync::Arc;

use blindlist_protocol::Manifest;
use blindlist_runtime::{Executor, Task, Time};

use super::table::VersionSlices;
use super::table_files::{LoadResult, StoredTable, TableFiles};
use crate::disk_stall::{OperationCounts, STALL_TIMEOUT, StallTimer};

/// The contents of one file.
pub(super) enum FileContents {
    /// One compressed slice of the base version of `manifest`.
    Slice { manifest: Manifest, slice_index: usize, part: Vec<u8> },
    /// The compressed patch of each slice from the version of `stored` to that of `manifest`.
    Patches { stored: StoredTable, manifest: Manifest, parts: Vec<Vec<u8>> },
}

pub(super) struct FileWriter {
    pub files: TableFiles,
    executor: Arc<dyn Executor>,
    /// It yields what the files hold, unless it leaves a base incomplete.
    task: Option<Task<io::Result<Option<StoredTable>>>>,
    start_time: Time,
    load_task: Option<Task<LoadResult>>,
    /// Those on the disk of `files`. A load has no timeout as a whole, since its duration grows with the table.
    operations: Arc<OperationCounts>,
    load_timer: StallTimer,
    has_load_stalled: bool,
    pub stored: Option<StoredTable>,
    pub error_count: u64,
}

impl FileWriter {
    pub fn new(files: TableFiles, operations: Arc<OperationCounts>, executor: Arc<dyn Executor>) -> Self {
        let (task, start_time, load_task, load_timer, has_load_stalled, stored, error_count) = Default::default();
        Self {
            files,
            executor,
            task,
            start_time,
            load_task,
            operations,
            load_timer,
            has_load_stalled,
            stored,
            error_count,
        }
    }

    /// Runs `load` after the write in progress.
    pub fn start_load(&mut self, load: impl FnOnce(&TableFiles) -> LoadResult + Send + 'static) {
        let (files, operations) = (self.files.clone(), Arc::clone(&self.operations));
        // The wait for the executor is one more operation.
        operations.record_start();
        self.load_task = Some(Task::spawn(&*self.executor, move || {
            operations.record_end();
            load(&files)
        }));
    }

    /// Returns whether a load runs that has not stalled, so that the table is not worth a download.
    pub fn is_loading(&self) -> bool {
        self.load_task.is_some() && !self.has_load_stalled
    }

    /// Collects the finished load, if any, and returns its table.
    pub fn collect_table(&mut self, now: Time) -> Option<Arc<VersionSlices>> {
        if self.is_loading() && self.load_timer.poll_stall(&self.operations, now) {
            tracing::warn!("the disk has stalled during the load of the table; downloading it from the stores");
            self.has_load_stalled = true;
        }
        let LoadResult { table, error } = Task::take_finished(&mut self.load_task)?;
        error.inspect(|error| self.report_error("read", error));
        (self.stored, self.has_load_stalled) = (table.as_ref().map(|&(_, stored)| stored), false);
        table.map(|(version, _)| version)
    }

    fn report_error(&mut self, operation: &str, error: &io::Error) {
        tracing::warn!("cannot {operation} the files of the table: {error}");
        self.error_count += 1;
    }

    pub fn is_idle(&self) -> bool {
        self.task.is_none() && self.load_task.is_none()
    }

    pub fn is_stalled(&self, now: Time) -> bool {
        self.has_load_stalled || self.task.is_some() && now - self.start_time > STALL_TIMEOUT
    }

    /// Starts to write `contents`. The writer must be idle.
    pub fn start_write(&mut self, now: Time, contents: FileContents) {
        let files = self.files.clone();
        self.start_time = now;
        self.task = Some(Task::spawn(&*self.executor, move || match contents {
            FileContents::Slice { manifest, slice_index, part } => {
                files.save_slice_part(&manifest, slice_index, &part)?;
                Ok((slice_index + 1 == files.formats.count_slices(Some(&manifest)))
                    .then(|| StoredTable::new(manifest.compute_id())))
            }
            FileContents::Patches { stored, manifest, parts } => {
                files.save_patches(stored, &manifest, &parts).map(Some)
            }
        }));
    }

    /// Collects the finished write, if any, and returns whether it has failed.
    pub fn collect_failure(&mut self) -> bool {
        let Some(result) = Task::take_finished(&mut self.task) else { return false };
        let result = result.inspect_err(|error| self.report_error("write", error));
        result.map(|stored| self.stored = stored.or(self.stored)).is_err()
    }
}
