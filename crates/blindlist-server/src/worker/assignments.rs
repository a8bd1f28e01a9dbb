//! What the stores ask a worker to hold, and what they can supply.

use std::collections::BTreeSet;
use std::time::Duration;

use blindlist_protocol::messages::control::SliceAssignment;
use blindlist_protocol::{MAX_LIVE_VERSIONS, STORE_COUNT, VersionId};
use blindlist_runtime::Time;

/// The last assignment of each store that is not silent, and when it arrived.
#[derive(Default)]
pub(super) struct Assignments([Option<(Time, SliceAssignment)>; STORE_COUNT]);

impl Assignments {
    pub fn set_assignment(&mut self, now: Time, store_index: usize, assignment: SliceAssignment) {
        self.0[store_index] = Some((now, assignment));
    }

    pub fn expire_assignments(&mut self, now: Time, timeout: Duration) {
        for assignment in &mut self.0 {
            assignment.take_if(|(receive_time, _)| now - *receive_time > timeout);
        }
    }

    pub fn has_store(&self, store_index: usize) -> bool {
        self.0[store_index].is_some()
    }

    /// Returns the newest saved versions that any store lists, newest first.
    pub fn get_live_versions(&self) -> Vec<VersionId> {
        let all: BTreeSet<_> = self.iter_sources().flat_map(|source| &source.live).collect();
        all.into_iter().rev().take(MAX_LIVE_VERSIONS).copied().collect()
    }

    /// Returns the versions to hold, most urgent first: the newest saved one, the staged one, then the older ones.
    pub fn get_assigned_versions(&self) -> Vec<VersionId> {
        let mut versions = self.get_live_versions();
        let newest_number = versions.first().map_or(0, |version| version.number);
        let staged = self.iter_sources().filter_map(|source| source.staged).max();
        if let Some(staged) = staged.filter(|staged| staged.number > newest_number) {
            versions.insert(versions.len().min(1), staged);
        }
        versions
    }

    /// Returns whether a store serves the patches from `base` to `target`.
    pub fn has_patches(&self, base: VersionId, target: VersionId) -> bool {
        self.iter_sources().any(|source| {
            source.patch_bases.contains(&base.get_key())
                && (source.staged == Some(target) || source.patch_bases.contains(&target.get_key()))
        })
    }

    /// Returns whether a store serves the slices of `version`.
    pub fn has_slices(&self, version: VersionId) -> bool {
        self.iter_sources().any(|source| {
            let is_listed = source.live.contains(&version) || source.staged == Some(version);
            (is_listed || source.patch_bases.contains(&version.get_key())) && source.slice_floor <= version.number
        })
    }

    fn iter_sources(&self) -> impl Iterator<Item = &SliceAssignment> {
        self.0.iter().flatten().map(|(_, assignment)| assignment)
    }
}
