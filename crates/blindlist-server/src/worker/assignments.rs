//! What the stores ask a worker to hold, and what they can supply.

use std::collections::BTreeSet;
use std::time::Duration;

use blindlist_protocol::messages::ObjectName;
use blindlist_protocol::messages::control::{AssignmentDetails, SliceAssignment};
use blindlist_protocol::{MAX_LIVE_VERSIONS, STORE_COUNT, STORE_QUORUM, VersionId};
use blindlist_runtime::Time;

/// What one store has sent in its last tick.
struct Source {
    receive_time: Time,
    assignment: SliceAssignment,
    details: AssignmentDetails,
}

impl Source {
    fn has_patches(&self, base: VersionId, target: VersionId) -> bool {
        let (Self { assignment, details, .. }, base_key, target_key) = (self, base.get_key(), target.get_key());
        let is_target = assignment.staged == Some(target) || assignment.patch_bases.contains(&target_key);
        is_target && assignment.patch_bases.contains(&base_key)
            || [base_key, target_key].iter().all(|key| details.previous_bases.contains(key))
    }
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

    /// Returns whether the store is not silent, and serves objects of the kind of `name`.
    pub fn can_request(&self, store_index: usize, name: Option<ObjectName>) -> bool {
        let is_cell_patch = matches!(name, Some(ObjectName::CellPatch { .. }));
        self.0[store_index].as_ref().is_some_and(|source| source.details.has_cell_patches || !is_cell_patch)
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
        self.iter_sources().any(|source| source.has_patches(base, target))
    }

    /// Returns the name of the patch from `base` to `target`. It is a cell patch, unless that would leave one source
    /// where there are several.
    pub fn name_patch(&self, base: VersionId, target: VersionId) -> ObjectName {
        let sources = || self.iter_sources().filter(|source| source.has_patches(base, target));
        let cell_source_count = sources().filter(|source| source.details.has_cell_patches).count();
        match base < target && cell_source_count >= sources().count().clamp(1, STORE_QUORUM) {
            true => ObjectName::CellPatch { base, target },
            false => ObjectName::SlicePatches { base, target },
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    /// A store of 0.3.0 sends no details.
    #[test]
    fn cell_patches_lead_forward_and_are_requested_only_from_stores_that_serve_them() {
        let [base, target] = [1, 2].map(|number| VersionId { number, ..VersionId::default() });
        let cell_patch = ObjectName::CellPatch { base, target };
        for (store_count, upgraded_count, expected) in [(3, 0, false), (3, 1, false), (3, 2, true), (1, 1, true)] {
            let mut assignments = Assignments::default();
            for index in 0..store_count {
                let patch_bases = vec![base.get_key(), target.get_key()];
                assignments.set_assignment(Time(0), index, SliceAssignment { patch_bases, ..Default::default() });
                if index < upgraded_count {
                    assignments.set_details(index, AssignmentDetails { has_cell_patches: true, ..Default::default() });
                }
                assert_eq!(assignments.can_request(index, Some(cell_patch)), index < upgraded_count);
                assert!(assignments.can_request(index, Some(ObjectName::SlicePatches { base, target })));
            }
            assert_eq!(assignments.name_patch(base, target) == cell_patch, expected, "upgraded_count={upgraded_count}");
            assert_eq!(assignments.name_patch(target, base), ObjectName::SlicePatches { base: target, target: base });
        }
    }
}
