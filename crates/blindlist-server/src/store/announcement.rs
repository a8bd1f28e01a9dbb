//! What a store that has caught up tells its workers and frontends, and what it keeps in memory for them.

use blindlist_protocol::messages::ObjectName;
use blindlist_protocol::messages::control::{AssignmentDetails, SliceAssignment, VersionValidity};
use blindlist_protocol::{MAX_LIVE_VERSIONS, MIN_LIVE_VERSIONS, VersionId, VersionKey};
use blindlist_runtime::Time;

use super::cells::Cells;
use super::freshness::Freshness;
use super::slices::get_patch_row_limit;
use super::staging::StagingTracker;
use crate::replica::Replica;
use crate::replica::steps::{StepRetention, StepSummary};

/// What one worker has, as far as its status and its requests show.
#[derive(Default)]
pub(super) struct WorkerProgress {
    pub held: Vec<VersionKey>,
    /// The version of the last slice that it has requested.
    pub download: Option<VersionId>,
    /// Whether its last request for a patch to a newer version named a cell patch.
    pub uses_cell_patches: bool,
}

impl WorkerProgress {
    pub fn record_request(&mut self, name: ObjectName) {
        match name {
            ObjectName::Slice { version, .. } => self.download = Some(version),
            ObjectName::CellPatch { .. } => self.uses_cell_patches = true,
            ObjectName::SlicePatches { base, target } if base < target => self.uses_cell_patches = false,
            _ => {}
        }
    }

    /// Returns the numbers of the `steps` that the worker's next patches start from: the newest that it holds, and
    /// that of a newer table which it downloads.
    fn find_base_numbers(&self, steps: &[StepSummary]) -> [Option<u64>; 2] {
        let held = steps.iter().rfind(|step| self.held.contains(&step.id.get_key())).map(|step| step.id.number);
        [held, self.download.map(|version| version.number).filter(|&number| Some(number) > held)]
    }
}

pub(super) struct Announcement<'a> {
    pub validities: Vec<VersionValidity>,
    live: Vec<VersionId>,
    staged: Option<VersionId>,
    is_staged_table: bool,
    slice_floor: u64,
    /// The recent saved versions.
    steps: &'a [StepSummary],
    /// A patch ends with the version at which its changed rows exceed this.
    patch_row_limit: usize,
    lane_bytes: u32,
    has_cell_patches: bool,
}

impl<'a> Announcement<'a> {
    pub fn new(
        replica: &'a Replica,
        freshness: &Freshness,
        staging: &StagingTracker,
        cells: &Cells,
        now: Time,
    ) -> Self {
        let summary = replica.summary();
        let mut live: Vec<_> = replica.iter_newest_entries(MAX_LIVE_VERSIONS).map(|entry| entry.id).collect();
        let create_validity = |&version: &VersionId| VersionValidity {
            version,
            validity_ms: freshness.get_validity(version, now).as_millis() as u32,
        };
        let validities = live.iter().rev().map(create_validity).filter(|validity| validity.validity_ms > 0).collect();
        let first_used = cells.get_oldest_used_number().unwrap_or(u64::MAX).max(summary.slice_floor);
        let first_recent = live.iter().rev().take(MIN_LIVE_VERSIONS).next_back().map_or(0, |version| version.number);
        let first_recent = first_recent.max(staging.find_sole_table_number(replica, cells, now).unwrap_or(0));
        live.retain(|version| version.number >= first_used.min(first_recent));
        let is_announced = |&staged: &VersionId| {
            live.is_empty() || staging.decision.is_announced && staging.decision.version == Some(staged)
        };
        let staged = replica.get_staged_id().filter(is_announced);
        Self {
            validities,
            live,
            staged,
            is_staged_table: staged.is_some_and(|staged| summary.replaces_table(staged)),
            slice_floor: summary.slice_floor,
            steps: summary.get_steps_until(replica.get_saved_number()),
            patch_row_limit: get_patch_row_limit(&cells.settings, summary),
            lane_bytes: cells.settings.worker_lane_bytes as u32,
            has_cell_patches: cells.settings.get_assignment().is_pool(),
        }
    }

    /// Returns the versions that `workers` may download or patch from.
    pub fn compute_retention<'w>(&self, workers: impl Iterator<Item = &'w WorkerProgress>) -> StepRetention {
        let first_table_number = self.live.first().map_or(0, |version| version.number);
        let valid_numbers = self.validities.iter().map(|validity| validity.version.number);
        let base_numbers = workers.flat_map(|worker| worker.find_base_numbers(self.steps)).flatten();
        let first_base_number = valid_numbers.chain(base_numbers).fold(first_table_number, u64::min);
        StepRetention { first_table_number, first_base_number }
    }

    /// Returns the frames for a worker. Its own bases are listed however many versions have followed them.
    pub fn create_assignment(&self, worker: &WorkerProgress) -> (SliceAssignment, AssignmentDetails) {
        let base_numbers = worker.find_base_numbers(self.steps);
        let first_number = base_numbers.into_iter().flatten().max().unwrap_or(u64::MAX);
        let mut row_count = 0;
        let ends_patch = |step: &&StepSummary| {
            row_count = step.row_count.filter(|_| step.has_diff).map_or(0, |own_count| row_count + own_count);
            let is_last = row_count > self.patch_row_limit;
            if is_last {
                row_count = 0;
            }
            is_last
        };
        // No patch reaches past the newest version.
        let later_steps = self.steps.iter().take(self.steps.len().saturating_sub(1));
        let large_steps = later_steps.filter(|step| step.id.number > first_number).filter(ends_patch);
        let large_versions =
            Vec::from_iter(large_steps.map(|step| step.id).take(AssignmentDetails::MAX_LARGE_VERSION_COUNT));
        let list_bases = |steps: &[StepSummary]| {
            let is_required = |id: &VersionId| base_numbers.contains(&Some(id.number)) || large_versions.contains(id);
            let (required, others): (Vec<_>, Vec<_>) = steps.iter().rev().map(|step| step.id).partition(is_required);
            let mut bases = [required, others].concat();
            bases.truncate(SliceAssignment::MAX_PATCH_BASE_COUNT);
            bases.sort_unstable();
            Vec::from_iter(bases.iter().map(VersionId::get_key))
        };
        let mut tables = self.steps.chunk_by(|_, successor| successor.has_diff).rev();
        let newest_table = if self.is_staged_table { None } else { tables.next() };
        let assignment = SliceAssignment {
            live: self.live.clone(),
            staged: self.staged,
            patch_bases: newest_table.map(list_bases).unwrap_or_default(),
            slice_floor: self.slice_floor,
        };
        let previous_bases = tables.next().filter(|steps| steps.len() > 1).map(list_bases).unwrap_or_default();
        let (lane_bytes, has_cell_patches) = (self.lane_bytes, self.has_cell_patches);
        (assignment, AssignmentDetails { previous_bases, large_versions, lane_bytes, has_cell_patches })
    }
}
