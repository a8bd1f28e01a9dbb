//! From which version a store process vouches.
//!
//! A frontend's two grants and a certificate's two receipts share a store, so it suffices that a granting process knows
//! every receipt that its store has signed for a successor. No disk can prove that. A process therefore vouches in full only for
//! versions whose successors no earlier process of its store can have signed. For an older version it counts the validity
//! from the creation of the successor, which precedes every receipt.

#[cfg(test)]
mod model;

use std::collections::BTreeMap;
use std::ops::RangeFrom;

use blindlist_protocol::{STORE_COUNT, VersionId};

/// What one store process has learned from reports, all of which were sent after it started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ValidityGrantRule {
    /// The lowest version number that the process vouches for.
    first_number: Option<u64>,
    /// Maps an epoch to the lowest version number that its publisher has reported as not proposed.
    unproposed_numbers: BTreeMap<u64, u64>,
    /// The highest number that the process has reported a vote for. Its state forgets the vote for a later proposal.
    voted_number: u64,
    /// Each version was created at most this many milliseconds before the process started.
    creation_ages_ms: BTreeMap<VersionId, u32>,
}

impl ValidityGrantRule {
    /// Returns whether the process may vouch for the saved version `number`.
    pub fn allows_number(&self, number: u64) -> bool {
        self.first_number.is_some_and(|first_number| number >= first_number)
    }

    /// Records a report of the publisher of `epoch` that holds the version `saved`.
    pub fn record_publisher_report(&mut self, epoch: u64, saved: u64, has_proposal: bool) {
        if self.first_number.is_none() {
            self.unproposed_numbers.entry(epoch).or_insert(saved.saturating_add(1 + u64::from(has_proposal)));
        }
    }

    /// Starts to vouch from `saved`, whose manifest has `epoch`, if that version is younger than the process.
    ///
    /// Its successors are then younger too. That the publisher calls a version its newest would prove nothing, because
    /// a leader that has been fenced without knowing it does so truthfully.
    pub fn accept_new_version(&mut self, saved: VersionId, epoch: u64) {
        if self.unproposed_numbers.get(&epoch).is_some_and(|&number| saved.number >= number) {
            self.start_granting(saved);
        }
    }

    /// Starts to vouch from `saved` if both other stores of the operator report it as `current`. Returns whether it did.
    ///
    /// A receipt for a successor needs the vote of one of those stores, which then reports no `current`.
    pub fn accept_peer_versions(&mut self, saved: VersionId, current: impl Iterator<Item = VersionId>) -> bool {
        current.filter(|&version| version == saved).count() == STORE_COUNT - 1 && self.start_granting(saved)
    }

    /// Starts to vouch from `saved` if a confirmed leader has proposed no successor of `current`. Returns whether it did.
    ///
    /// No later epoch had a leader when the process started, and a leader proposes again what earlier ones may have had chosen.
    pub fn accept_confirmed_version(&mut self, saved: VersionId, current: VersionId) -> bool {
        current == saved && self.start_granting(saved)
    }

    /// Records that the publisher that created `version` has reported its age as `age_ms`.
    pub fn record_creation_age(&mut self, version: VersionId, age_ms: u32) {
        let known_ms = self.creation_ages_ms.entry(version).or_insert(age_ms);
        *known_ms = age_ms.min(*known_ms);
    }

    /// Forgets the ages of the versions outside `numbers`.
    pub fn retain_creation_ages(&mut self, numbers: RangeFrom<u64>) {
        self.creation_ages_ms.retain(|version, _| numbers.contains(&version.number));
    }

    /// Returns for how many milliseconds, at most, the parent of the saved `successor` had been superseded when the
    /// process started.
    ///
    /// The digest must match, because a fenced publisher may have created another version with that number much later.
    pub fn find_parent_staleness_ms(&self, successor: VersionId) -> Option<u32> {
        self.creation_ages_ms.get(&successor).copied()
    }

    /// Records that the process reports a vote for the version `number`.
    pub fn record_vote(&mut self, number: u64) {
        self.voted_number = number;
    }

    /// Returns whether a store may report its newest saved version, which has the number `saved`, as current.
    pub fn is_current(&self, saved: u64, has_full_validity: bool) -> bool {
        self.allows_number(saved) && has_full_validity && self.voted_number <= saved
    }

    fn start_granting(&mut self, saved: VersionId) -> bool {
        let is_first = self.first_number.is_none();
        self.first_number.get_or_insert(saved.number);
        self.unproposed_numbers.clear();
        is_first
    }
}
