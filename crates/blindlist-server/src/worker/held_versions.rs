//! The versions in a worker's memory, and which of them it gives up.

use std::cmp::Reverse;
use std::sync::Arc;

use blindlist_protocol::{MAX_LIVE_VERSIONS, MIN_LIVE_VERSIONS, VersionId, WorkerAssignment};
use blindlist_runtime::Executor;

use super::maintenance::list_tables;
use super::table::{Table, VersionSlices};

/// The live versions and one that is being staged.
const MAX_HELD_VERSIONS: usize = MAX_LIVE_VERSIONS + 1;
/// The tables in the memory of a pool's worker, counting the one that it downloads.
const MAX_POOL_TABLE_COUNT: usize = 2;
/// The same for a worker of a coded cell, whose table is one slice.
const MAX_CODED_TABLE_COUNT: usize = MIN_LIVE_VERSIONS + 1;

/// Drops `value` in a job, because unmapping a slice takes milliseconds that the sending thread cannot spare.
pub(super) fn drop_in_job(executor: &dyn Executor, value: impl Send + 'static) {
    executor.submit_job(Box::new(move || drop(value)));
}

pub(super) struct HeldVersions {
    executor: Arc<dyn Executor>,
    max_table_count: usize,
    versions: Vec<Arc<VersionSlices>>,
}

impl HeldVersions {
    pub fn new(executor: Arc<dyn Executor>, assignment: WorkerAssignment) -> Self {
        let max_table_count = if assignment.is_pool() { MAX_POOL_TABLE_COUNT } else { MAX_CODED_TABLE_COUNT };
        Self { executor, max_table_count, versions: Vec::new() }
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

    pub fn insert_version(&mut self, version: Arc<VersionSlices>) {
        match self.versions.binary_search_by_key(&version.id, |held| held.id) {
            Ok(_) => drop_in_job(&*self.executor, version),
            Err(index) => {
                tracing::info!(version = version.id.number, "holding the version");
                self.versions.insert(index, version);
            }
        }
    }
}
