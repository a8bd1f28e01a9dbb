//! The versions in a worker's memory, and which of them it gives up.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use blindlist_protocol::{MAX_LIVE_VERSIONS, MIN_LIVE_VERSIONS, VersionId, WorkerAssignment};
use blindlist_runtime::{Executor, Time};

use super::difference::Difference;
use super::maintenance::list_tables;
use super::slice_copies::count_allowed_copies;
use super::table::{Table, VersionSlices};

/// The live versions and one that is being staged.
const MAX_HELD_VERSIONS: usize = MAX_LIVE_VERSIONS + 1;
/// The tables in the memory of a pool's worker, counting the one that it downloads.
const MAX_POOL_TABLE_COUNT: usize = 2;
/// The same for a worker of a coded cell, whose table is one slice.
const MAX_CODED_TABLE_COUNT: usize = MIN_LIVE_VERSIONS + 1;

/// The overlays of a short list may exceed its table, since a few entries change a large share of it.
const MIN_OVERLAY_SIZE_LIMIT: usize = 64 << 20;

/// Returns the bytes of overlays beyond which a worker whose slices have `table_size` bytes downloads no further patch.
///
/// That is room for five updates of 2% of the records, so only the seventh within the clients' follow time waits.
pub fn get_overlay_size_limit(table_size: usize) -> usize {
    (table_size / 4 * 3).max(MIN_OVERLAY_SIZE_LIMIT)
}

/// Drops `value` in a job, because unmapping a slice takes milliseconds that the sending thread cannot spare.
pub(super) fn drop_in_job(executor: &dyn Executor, value: impl Send + 'static) {
    executor.submit_job(Box::new(move || drop(value)));
}

pub(super) struct HeldVersions {
    executor: Arc<dyn Executor>,
    max_table_count: usize,
    /// The time in which clients leave a version once its successor is held.
    follow_time: Duration,
    versions: Vec<Arc<VersionSlices>>,
    insertion_times: BTreeMap<VersionId, Time>,
}

impl HeldVersions {
    pub fn new(executor: Arc<dyn Executor>, assignment: WorkerAssignment, follow_time: Duration) -> Self {
        let max_table_count = if assignment.is_pool() { MAX_POOL_TABLE_COUNT } else { MAX_CODED_TABLE_COUNT };
        Self { executor, max_table_count, follow_time, versions: Vec::new(), insertion_times: BTreeMap::new() }
    }

    /// Returns the versions in ascending order of ID.
    pub fn as_slice(&self) -> &[Arc<VersionSlices>] {
        &self.versions
    }

    pub fn has_table(&self, table: &Arc<Table>) -> bool {
        self.versions.iter().any(|version| version.has_table(table))
    }

    pub fn find_version(&self, id: VersionId) -> Option<&Arc<VersionSlices>> {
        self.versions.iter().find(|held| held.id == id)
    }

    pub fn contains(&self, id: VersionId) -> bool {
        self.find_version(id).is_some()
    }

    pub fn drop_table(&mut self, table: Arc<Table>) {
        let versions: Vec<_> = self.versions.extract_if(.., |version| version.has_table(&table)).collect();
        drop_in_job(&*self.executor, (versions, table));
    }

    /// Drops unassigned versions once the newest saved one is held, or when the set is over its limit.
    pub fn retire_versions(&mut self, assigned: &[VersionId], is_newest_held: bool) {
        // A version newer than every assignment stays: the stores that are heard may lag behind the others.
        let retire_below = if is_newest_held { assigned[0].number } else { 0 };
        let mut index = 0;
        while index < self.versions.len() {
            let id = self.versions[index].id;
            if !assigned.contains(&id) && (id.number <= retire_below || self.versions.len() > MAX_HELD_VERSIONS) {
                let retired = self.versions.remove(index);
                drop_in_job(&*self.executor, retired);
            } else {
                index += 1;
            }
        }
    }

    /// Returns the index in `assigned` of the most urgent version of `table`.
    fn get_priority_index(&self, table: &Arc<Table>, assigned: &[VersionId]) -> usize {
        let is_in_table = |&id: &VersionId| self.find_version(id).is_some_and(|version| version.has_table(table));
        assigned.iter().position(is_in_table).unwrap_or(assigned.len())
    }

    /// Returns whether the tables of more urgent versions leave room for that of `target`.
    pub fn has_room_for_table(&self, target: VersionId, assigned: &[VersionId]) -> bool {
        let priority_index = assigned.iter().position(|&id| id == target).unwrap_or(assigned.len());
        let tables = list_tables(&self.versions);
        let kept_count =
            tables.iter().filter(|table| self.get_priority_index(table, assigned) < priority_index).count();
        kept_count < self.max_table_count
    }

    /// Drops the least urgent tables, and the oldest among equals.
    pub fn evict_table(&mut self, assigned: &[VersionId]) {
        let mut tables = list_tables(&self.versions);
        tables.sort_by_key(|table| Reverse(self.get_priority_index(table, assigned)));
        let excess_count = (tables.len() + 1).saturating_sub(self.max_table_count);
        tables.into_iter().take(excess_count).for_each(|table| self.drop_table(table));
    }

    fn get_overlay_size_limit(&self) -> usize {
        get_overlay_size_limit(self.versions.iter().map(|held| held.table.format.get_encoded_size()).max().unwrap_or(0))
    }

    /// Returns the bytes of the steps between the held versions, and with `includes_bases` of those to their bases too.
    fn get_overlay_size(&self, includes_bases: bool) -> usize {
        let mut steps = Difference::default();
        for table in list_tables(&self.versions) {
            let versions = self.versions.iter().filter(|version| version.has_table(&table));
            let differences = Vec::from_iter(versions.map(|version| version.get_difference()));
            for step in differences.iter().flat_map(|difference| &difference.0) {
                let is_counted = includes_bases || !differences.iter().all(|difference| difference.contains(step));
                if is_counted && !steps.contains(step) {
                    steps.0.push(Arc::clone(step));
                }
            }
        }
        steps.get_memory_size()
    }

    /// Returns how many slices may have a copy beside the overlays. A second table leaves room for none.
    pub fn count_allowed_copies(&self) -> usize {
        let [table] = &list_tables(&self.versions)[..] else { return 0 };
        count_allowed_copies(&table.format, self.get_overlay_size(true))
    }

    pub fn has_room_for_patches(&self) -> bool {
        self.get_overlay_size(true) <= self.get_overlay_size_limit()
    }

    /// Drops the oldest version that shares its table, if the overlays leave no room for a newer assigned version.
    ///
    /// An assigned version stays until clients have had the time to leave it. A rebase then frees its step.
    pub fn evict_version(&mut self, now: Time, assigned: &[VersionId]) {
        let newest_number = self.versions.last().map_or(u64::MAX, |newest| newest.id.number);
        if assigned.iter().all(|id| id.number <= newest_number)
            || self.get_overlay_size(false) <= self.get_overlay_size_limit()
        {
            return;
        }
        let Some(index) = self.versions.windows(2).position(|pair| pair[0].has_table(&pair[1].table)) else { return };
        let [id, successor] = [index, index + 1].map(|index| self.versions[index].id);
        if !assigned.contains(&id) || now - self.insertion_times[&successor] >= self.follow_time {
            tracing::info!(
                version = id.number,
                "dropping the version, since its overlays leave no room for a newer one"
            );
            drop_in_job(&*self.executor, self.versions.remove(index));
        }
    }

    pub fn insert_version(&mut self, now: Time, version: Arc<VersionSlices>) {
        match self.versions.binary_search_by_key(&version.id, |held| held.id) {
            Ok(_) => drop_in_job(&*self.executor, version),
            Err(index) => {
                tracing::info!(version = version.id.number, "holding the version");
                self.insertion_times.retain(|&id, _| self.versions.iter().any(|held| held.id == id));
                self.insertion_times.insert(version.id, now);
                self.versions.insert(index, version);
            }
        }
    }
}
