//! Which history continues if a disk returns with saved versions that a staged jump skips.
//!
//! The restore has lost the votes for those versions, so both they and the jump can get a certificate. A version is
//! confirmed, or served, only once a quorum has saved it, and no store saves both. These rules keep the stores from
//! splitting into a quorum of one operator for each history, after which neither could continue:
//!
//! 1. A store with a receipt for the jump, and a publisher that holds it, take no version that it skips.
//! 2. They take it once a quorum of one operator has. Those stores have no receipt, so the jump gets no certificate.
//! 3. A store that has not caught up shows no receipt, and needs the returning versions to catch up. It takes them
//!    once a quorum of each operator has answered, unless a node has saved the jump.
//! 4. A store that takes them signs no receipt for the jump, and drops the one that it has.
//! 5. A starting publisher cannot know whether its earlier process has proposed a jump, and assumes so until it leads.

#[cfg(test)]
mod model;

use blindlist_protocol::{Operator, VersionId, is_start_number};

use super::{State, View};

impl State {
    /// Returns the receipt that remains once the store has saved the version `saved`.
    pub fn retain_receipt(&self, saved: u64) -> Option<VersionId> {
        self.receipt
            .filter(|receipt| saved <= self.saved || receipt.number <= saved || !is_start_number(receipt.number))
    }
}

impl View {
    /// Returns the highest number that a jump from the version `saved` can have.
    pub fn find_possible_jump(&self, saved: u64) -> u64 {
        let has_newer_quorum = |operator| self.find_quorum(operator, |report| report.state.saved > saved).is_some();
        let highest_number = self.iter_reports().map(|report| report.state.saved).max();
        highest_number.filter(|_| Operator::BOTH.into_iter().any(has_newer_quorum)).unwrap_or(u64::MAX)
    }

    /// Returns whether a node that has signed or proposed the successor `number` of the version `saved` must not take
    /// a version in between.
    pub fn is_jump_binding(&self, saved: u64, number: u64, is_caught_up: bool) -> bool {
        let skipped = saved + 1..number;
        let has_skipped_quorum =
            |operator| self.find_quorum(operator, |report| skipped.contains(&report.state.saved)).is_some();
        let is_unsaved =
            self.has_both_quorums(|_| true) && self.iter_reports().all(|report| report.state.saved < number);
        !skipped.is_empty() && !Operator::BOTH.into_iter().any(has_skipped_quorum) && (is_caught_up || !is_unsaved)
    }
}
