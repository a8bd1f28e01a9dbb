//! The writes of a worker's table files, one at a time on the disk's executor. Nothing else waits for a stalled one.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use blindlist_protocol::Manifest;
use blindlist_runtime::{Executor, Task, Time};

use super::table::Difference;
use super::table_files::{LoadResult, StoredTable, TableFiles};

/// A write that has not ended after this time has stalled.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);

/// The contents of one file.
pub(super) enum FileContents {
    /// One compressed slice of the base version of `manifest`.
    Slice { manifest: Manifest, slice_index: usize, part: Vec<u8> },
    /// The `difference` from the version of `stored` to that of `manifest`.
    Patches { stored: StoredTable, manifest: Manifest, difference: Difference },
}

pub(super) struct FileWriter {
    pub files: TableFiles,
    executor: Arc<dyn Executor>,
    /// It yields what the files hold, unless it leaves a base incomplete.
    task: Option<Task<io::Result<Option<StoredTable>>>>,
    start_time: Time,
    pub stored: Option<StoredTable>,
    pub error_count: u64,
}

impl FileWriter {
    pub fn new(files: TableFiles, executor: Arc<dyn Executor>) -> Self {
        Self { files, executor, task: None, start_time: Time::default(), stored: None, error_count: 0 }
    }

    /// Runs `load` after the write in progress.
    pub fn spawn_load(&self, load: impl FnOnce(&TableFiles) -> LoadResult + Send + 'static) -> Task<LoadResult> {
        let files = self.files.clone();
        Task::spawn(&*self.executor, move || load(&files))
    }

    pub fn report_error(&mut self, operation: &str, error: &io::Error) {
        tracing::warn!("cannot {operation} the files of the table: {error}");
        self.error_count += 1;
    }

    pub fn is_idle(&self) -> bool {
        self.task.is_none()
    }

    pub fn is_stalled(&self, now: Time) -> bool {
        !self.is_idle() && now - self.start_time > STALL_TIMEOUT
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
            FileContents::Patches { stored, manifest, difference } => {
                files.save_patches(stored, &manifest, &difference).map(Some)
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
