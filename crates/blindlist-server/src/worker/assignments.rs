//! What the stores ask a worker to hold, and what they can supply.

use std::collections::BTreeSet;
use std::time::Duration;

use blindlist_protocol::messages::control::{AssignmentDetails, SliceAssignment};
use blindlist_protocol::{MAX_LIVE_VERSIONS, STORE_COUNT, VersionId};
use blindlist_runtime::Time;

/// What one store has sent in its last tick.
struct Source {
    receive_time: Time,
    assignment: SliceAssignment,
    details: AssignmentDetails,
}

/// The last assignment of each store that is not silent.
#[derive(Default)]
pub(super) struct Assignments([Option<Source>; STORE_COUNT]);

impl Assignments {
    pub fn set_assignment(&mut self, now: Time, store_index: usize, assignment: SliceAssignment) {
        self.0[store_index] = Some(Source { receive_time: now, assignment, details: AssignmentDetails::default() });
    }

    pub fn set_details(&mut self, store_index: usize, details: AssignmentDetails) {
        if let Some(source) = &mut self.0[store_index] {
            source.details = details;
        }
    }

    pub fn expire_assignments(&mut self, now: Time, timeout: Duration) {
        for source in &mut self.0 {
            source.take_if(|source| now - source.receive_time > timeout);
        }
    }

    pub fn has_store(&self, store_index: usize) -> bool {
        self.0[store_index].is_some()
    }

    /// Returns the newest saved versions that any store lists, newest first.
    pub fn get_live_versions(&self) -> Vec<VersionId> {
        let all: BTreeSet<_> = self.iter_sources().flat_map(|source| &source.assignment.live).collect();
        all.into_iter().rev().take(MAX_LIVE_VERSIONS).copied().collect()
    }

    /// Returns the versions to hold, most urgent first: the newest saved one, the staged one, then the older ones.
    pub fn get_assigned_versions(&self) -> Vec<VersionId> {
        let mut versions = self.get_live_versions();
        let newest_number = versions.first().map_or(0, |version| version.number);
        let staged = self.iter_sources().filter_map(|source| source.assignment.staged).max();
        if let Some(staged) = staged.filter(|staged| staged.number > newest_number) {
            versions.insert(versions.len().min(1), staged);
        }
        versions
    }

    /// Returns whether a store lists `version` as saved.
    pub fn is_saved(&self, version: VersionId) -> bool {
        self.iter_sources().any(|Source { assignment, details, .. }| {
            let mut bases = assignment.patch_bases.iter().chain(&details.previous_bases);
            assignment.live.contains(&version) || bases.any(|&key| key == version.get_key())
        })
    }

    /// Returns whether a store serves the patches from `base` to `target`.
    pub fn has_patches(&self, base: VersionId, target: VersionId) -> bool {
        let (base_key, target_key) = (base.get_key(), target.get_key());
        self.iter_sources().any(|Source { assignment, details, .. }| {
            let is_target = assignment.staged == Some(target) || assignment.patch_bases.contains(&target_key);
            is_target && assignment.patch_bases.contains(&base_key)
                || [base_key, target_key].iter().all(|key| details.previous_bases.contains(key))
        })
    }

    /// Returns the version that one patch from `base` towards `target` reaches, so that it has one large step at most.
    pub fn limit_patch_target(&self, base: VersionId, target: VersionId) -> VersionId {
        let large_versions = self.iter_sources().flat_map(|source| source.details.large_versions.iter().copied());
        let is_next = |&version: &VersionId| version.number > base.number && self.has_patches(base, version);
        large_versions.filter(is_next).fold(target, VersionId::min)
    }

    /// Returns how many stores serve the slices of `version`.
    pub fn count_slice_sources(&self, version: VersionId) -> usize {
        let has_slices = |Source { assignment, details, .. }: &&Source| {
            let is_listed = assignment.live.contains(&version) || assignment.staged == Some(version);
            let mut bases = assignment.patch_bases.iter().chain(&details.previous_bases);
            (is_listed || bases.any(|&key| key == version.get_key())) && assignment.slice_floor <= version.number
        };
        self.iter_sources().filter(has_slices).count()
    }

    fn iter_sources(&self) -> impl Iterator<Item = &Source> {
        self.0.iter().flatten()
    }
}
