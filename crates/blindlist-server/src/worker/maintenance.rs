//! The background work on a worker's tables, one short job at a time: rebasing, copying, saving and periodic verification.

use std::sync::Arc;
use std::time::Duration;

use blindlist_protocol::VersionId;
use blindlist_runtime::{Executor, Task, Time};

use super::base_selection::{Candidate, select_base};
use super::file_writer::{FileContents, FileWriter};
use super::held_versions::drop_in_job;
use super::slice_copies::{select_slice_to_copy, take_unneeded_copies};
use super::table::{Table, VersionSlices};
use super::table_files::compress_slice;
use super::table_format::TableError;
use super::throttle::Throttle;

/// The workers of a cell spread their rebases over this time.
const REBASE_INTERVAL: Duration = Duration::from_secs(10);
/// While a version has a large difference from its base, each worker follows the clients this closely.
const LARGE_UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// The workers of a cell spread their writes of a new base over this time.
const SAVE_WINDOW: Duration = Duration::from_secs(45);
/// Each row is verified once in this time.
const SCRUB_PERIOD: Duration = Duration::from_secs(240);
/// A longer delay of the verification, as during a load, is not made up for.
const MAX_SCRUB_BACKLOG: Duration = Duration::from_millis(500);
/// The base is written again after this many to twice as many patch files, depending on the worker.
const MIN_PATCH_FILE_LIMIT: f64 = 64.0;
/// The base is also written again once the patch files exceed the size of the slices divided by this.
const PATCH_SIZE_DIVISOR: usize = 8;

/// A table whose memory is corrupt.
pub(super) struct Corruption {
    pub table: Arc<Table>,
    pub error: TableError,
}

/// A job yields the file to write next, if any.
type JobTask = Task<Result<Option<FileContents>, Corruption>>;

/// A base that is being written, and its next slice. It is not rebased meanwhile, unless the disk stalls.
struct Save {
    table: Arc<Table>,
    slice_index: usize,
}

pub(super) struct Maintenance {
    pub writer: FileWriter,
    pub throttle: Arc<Throttle>,
    executor: Arc<dyn Executor>,
    /// The fraction of an interval after which this worker takes its turn.
    pub position: f64,
    task: Option<JobTask>,
    save: Option<Save>,
    /// When to write a new base, if the files are out of date.
    save_time: Option<Time>,
    rebase_time: Time,
    /// The versions that become the bases of their tables next.
    rebase_targets: Vec<VersionId>,
    selection_time: Time,
    /// Whether the last selection has left every base where it is.
    are_bases_stable: bool,
    /// When the leaf at `scrub_cursor` is due.
    scrub_time: Time,
    /// Counts the leaves of all slices in turn.
    scrub_cursor: usize,
}

impl Maintenance {
    pub fn new(writer: FileWriter, throttle: Throttle, executor: Arc<dyn Executor>, position: f64, now: Time) -> Self {
        Self {
            writer,
            throttle: Arc::new(throttle),
            executor,
            position,
            task: None,
            save: None,
            save_time: None,
            rebase_time: now + REBASE_INTERVAL.mul_f64(position),
            rebase_targets: Vec::new(),
            selection_time: now,
            are_bases_stable: false,
            scrub_time: now,
            scrub_cursor: 0,
        }
    }

    /// Collects the finished job and write, if any, and returns the corruption that the job found.
    pub fn collect_result(&mut self, now: Time) -> Option<Corruption> {
        if self.writer.collect_failure() {
            self.cancel_save();
        }
        let contents = match Task::take_finished(&mut self.task)? {
            Ok(contents) => contents?,
            Err(corruption) => return Some(corruption),
        };
        self.writer.start_write(now, contents);
        None
    }

    /// Starts the most urgent job, unless one is running. `saved` are the saved versions among `held`, in ascending order.
    ///
    /// The first `copy_limit` slices may have copies. None is created while `is_transferring`, since it would delay the
    /// next version, which would then outdate it.
    pub fn start_job(
        &mut self,
        now: Time,
        held: &[Arc<VersionSlices>],
        saved: &[Arc<VersionSlices>],
        copy_limit: usize,
        is_transferring: bool,
    ) {
        if self.task.is_some() {
            return;
        }
        for copy in list_tables(held).iter().flat_map(|table| take_unneeded_copies(table, held, copy_limit)) {
            drop_in_job(&*self.executor, copy);
        }
        let (is_idle, is_stalled) = (self.writer.is_idle(), self.writer.is_stalled(now));
        let is_held = |save: &Save| held.iter().any(|version| version.has_table(&save.table));
        let (newest, patch_size) = (saved.last(), self.writer.stored.map_or(0, |stored| stored.patch_size));
        // A save would delay the rebase that is about to outdate it. It waits until the patch files have the base's size.
        let is_base_outdated = newest
            .is_some_and(|newest| newest.has_large_difference() && patch_size < newest.table.format.get_encoded_size());
        if self.save.as_ref().is_some_and(|save| is_stalled || is_base_outdated || !is_held(save)) {
            self.cancel_save();
        }
        let is_urgent = now - self.selection_time >= LARGE_UPDATE_INTERVAL
            && held.iter().any(|version| version.has_large_difference());
        if self.save.is_none() && (now >= self.rebase_time || is_urgent) {
            while self.rebase_time <= now {
                self.rebase_time += REBASE_INTERVAL;
            }
            self.select_targets(now, held, saved);
        }
        if let Some(id) = self.rebase_targets.pop_if(|_| is_idle || is_stalled) {
            self.task = held.iter().find(|version| version.id == id).map(|version| self.spawn_rebase(version));
            return;
        }
        if let Some(newest) = newest.filter(|_| self.are_bases_stable && !is_transferring)
            && let Some(slice_index) = select_slice_to_copy(newest, copy_limit)
        {
            self.task = Some(self.spawn_copy(newest, slice_index));
            return;
        }
        if let Some(newest) = newest.filter(|newest| {
            is_idle && !is_base_outdated && self.save.is_none() && self.is_save_due(now, &newest.table)
        }) {
            (self.save, self.save_time) = (Some(Save { table: Arc::clone(&newest.table), slice_index: 0 }), None);
        }
        self.task = match self.save.take_if(|_| is_idle) {
            Some(save) => Some(self.spawn_save(save)),
            None => self.spawn_scrub(now, held),
        };
    }

    fn select_targets(&mut self, now: Time, held: &[Arc<VersionSlices>], saved: &[Arc<VersionSlices>]) {
        let select_target = |table: &Arc<Table>| {
            let candidates = saved.iter().filter(|version| version.has_table(table)).map(|version| Candidate {
                id: version.id,
                key_count: version.take_scanned_key_count(),
                has_large_difference: version.has_large_difference(),
                uses_copy: version.find_nearer_copy(0).is_some(),
            });
            let base = table.get_base().id;
            select_base(&Vec::from_iter(candidates), base, held.iter().any(|version| version.id == base))
        };
        (self.selection_time, self.rebase_targets) =
            (now, list_tables(saved).iter().filter_map(select_target).collect());
        self.are_bases_stable = self.rebase_targets.is_empty();
    }

    fn cancel_save(&mut self) {
        let save = self.save.take();
        self.executor.submit_job(Box::new(move || drop(save)));
    }

    fn is_save_due(&mut self, now: Time, table: &Table) -> bool {
        let is_current = self.writer.stored.is_some_and(|stored| {
            stored.version == table.get_base().id
                && stored.patch_file_count as f64 <= MIN_PATCH_FILE_LIMIT * (1.0 + self.position)
                && stored.patch_size <= table.format.get_encoded_size() / PATCH_SIZE_DIVISOR
        });
        if is_current {
            self.save_time = None;
            return false;
        }
        let is_first_attempt = self.writer.stored.is_none() && self.writer.error_count == 0;
        is_first_attempt || now >= *self.save_time.get_or_insert(now + SAVE_WINDOW.mul_f64(self.position))
    }

    fn spawn_save(&mut self, Save { table, slice_index }: Save) -> JobTask {
        let is_last = slice_index + 1 == table.format.specs.len();
        self.save = (!is_last).then(|| Save { table: Arc::clone(&table), slice_index: slice_index + 1 });
        let throttle = Arc::clone(&self.throttle);
        Task::spawn(&*self.executor, move || {
            // Only a pool's worker queues keys, so only its backlog shows a lack of CPU time.
            if table.format.has_whole_rows {
                throttle.wait_for_scan();
            }
            table.verify_coded_slice(slice_index).map_err(|error| Corruption { table: Arc::clone(&table), error })?;
            let create_contents =
                |manifest| FileContents::Slice { manifest, slice_index, part: compress_slice(&table, slice_index) };
            Ok(table.get_base().manifest.map(create_contents))
        })
    }

    /// The files follow the rebases of their table by one patch file each. After a stall they need a new base.
    fn spawn_rebase(&self, version: &Arc<VersionSlices>) -> JobTask {
        let version = Arc::clone(version);
        let stored =
            self.writer.stored.filter(|stored| self.writer.is_idle() && stored.version == version.table.get_base().id);
        Task::spawn(&*self.executor, move || {
            let table = Arc::clone(&version.table);
            let parts = version.rebase_table(stored.is_some()).map_err(|error| Corruption { table, error })?;
            let target = stored.zip(version.table.get_base().manifest);
            Ok(target.map(|(stored, manifest)| FileContents::Patches { stored, manifest, parts }))
        })
    }

    fn spawn_copy(&self, version: &Arc<VersionSlices>, slice_index: usize) -> JobTask {
        let (version, throttle) = (Arc::clone(version), Arc::clone(&self.throttle));
        Task::spawn(&*self.executor, move || {
            throttle.wait_for_scan();
            match version.create_copy(slice_index) {
                Ok(()) if slice_index == 0 => tracing::info!(version = version.id.number, "copying the version"),
                Ok(()) => {}
                Err(error) => tracing::warn!("version {} is scanned with its overlays: {error}", version.id.number),
            }
            Ok(None)
        })
    }

    fn spawn_scrub(&mut self, now: Time, held: &[Arc<VersionSlices>]) -> Option<JobTask> {
        if now < self.scrub_time {
            return None;
        }
        // The cursor counts the leaves of the largest table, and wraps around in a smaller one.
        let tables = list_tables(held);
        let total_count = tables.iter().map(|table| list_leaves(table).count()).max()?;
        let interval = SCRUB_PERIOD / total_count as u32;
        let backlog = now - self.scrub_time;
        self.scrub_time += backlog.saturating_sub(MAX_SCRUB_BACKLOG);
        let count = backlog.min(MAX_SCRUB_BACKLOG).div_duration_f64(interval) as usize + 1;
        let (start, count) = (self.scrub_cursor % total_count, count.min(total_count));
        self.scrub_time += interval * count as u32;
        self.scrub_cursor = start + count;
        Some(Task::spawn(&*self.executor, move || {
            for table in tables {
                let result = list_leaves(&table)
                    .cycle()
                    .skip(start)
                    .take(count)
                    .try_for_each(|(index, leaf)| table.verify_leaves(index, leaf..leaf + 1));
                result.map_err(|error| Corruption { table, error })?;
            }
            Ok(None)
        }))
    }
}

/// Returns each leaf of `table` with the index of its slice.
fn list_leaves(table: &Table) -> impl Iterator<Item = (usize, usize)> + Clone {
    table.format.specs.iter().enumerate().flat_map(|(index, spec)| spec.leaves().map(move |leaf| (index, leaf)))
}

/// Returns the distinct tables of `versions`, in the order of their first version.
pub(super) fn list_tables(versions: &[Arc<VersionSlices>]) -> Vec<Arc<Table>> {
    let mut tables = Vec::new();
    for version in versions {
        if !tables.iter().any(|table| version.has_table(table)) {
            tables.push(Arc::clone(&version.table));
        }
    }
    tables
}
