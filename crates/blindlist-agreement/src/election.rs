//! Which publisher leads, and how a restarted store learns that no later one has.
//!
//! Publishers have no links to each other, and nothing here relies on their disks. Each reports the highest epoch that
//! its process knows, and so *endorses* that epoch and all lower ones.
//!
//! 1. A store reports which publisher processes endorse its promise.
//! 2. A publisher leads only if both stores of each quorum name the same [`count_electors`] processes.
//! 3. A publisher process is *synchronized* once it has heard a quorum of voters of each operator. That quorum shares a
//!    store with the one of rule 2, so the process knows every epoch that its predecessors have elected.
//! 4. A leader is *confirmed* if more synchronized publishers know no higher epoch than can be outside its electors.
//!
//! So no later epoch had a leader when the confirmation began, and no earlier report can elect one. Timeouts only
//! choose who draws the next epoch.
//!
//! Rules 2 and 4 need the same `publisher_count`, which each node configures and reports. A publisher counts only the
//! voters with its own, and a store confirms only a leader with its own. If a deposed leader and its successor differ in
//! it, a store of their quorums has changed to the successor's, and the restarted store would have had to change back.

use blindlist_protocol::messages::replication::Recovery;
use blindlist_protocol::{Operator, STORE_QUORUM};

use super::{Report, View};

/// Returns how many of `publisher_count` publishers elect a leader. Either of two can, and then both must confirm it.
fn count_electors(publisher_count: u8) -> usize {
    publisher_count.div_ceil(2).into()
}

/// Returns how many of `publisher_count` publishers confirm a leader.
pub(super) fn count_confirmers(publisher_count: u8) -> usize {
    usize::from(publisher_count) + 1 - count_electors(publisher_count)
}

impl View {
    /// Returns whether `store` may vote, and has the `publisher_count` of the receiving publisher.
    pub(super) fn is_voter(&self, store: &Report) -> bool {
        store.recovery == Recovery::CaughtUp && store.publisher_count == self.publisher_count
    }

    /// Returns whether the stores of a quorum name enough identical publisher processes as endorsers.
    pub(super) fn has_electors(&self, [first, second]: [&Report; STORE_QUORUM]) -> bool {
        let endorsers = first.endorsers.iter().zip(second.endorsers);
        endorsers.filter(|&(&first, second)| first != 0 && first == second).count()
            >= count_electors(self.publisher_count)
    }

    /// Returns whether no publisher had led with a higher epoch than `leader` when the receiving process started.
    pub(super) fn confirms_leader(&self, leader: &Report) -> bool {
        let is_confirmer =
            |report: &&Report| report.recovery != Recovery::Incomplete && report.known_epoch <= leader.state.promise;
        leader.publisher_count == self.publisher_count
            && self.publishers.iter().filter(is_confirmer).count() >= count_confirmers(self.publisher_count)
    }

    /// Returns whether the publisher of `epoch` leads, and is confirmed.
    pub fn confirms_epoch(&self, epoch: u64) -> bool {
        let is_leader = |report: &&Report| report.recovery == Recovery::CaughtUp && report.state.promise == epoch;
        self.publishers.iter().filter(is_leader).any(|leader| self.confirms_leader(leader))
    }

    /// Returns whether each operator has a quorum of voters. A new epoch could not lead otherwise, and would only
    /// depose the leader that restarted stores recover from.
    pub fn has_voter_quorums(&self) -> bool {
        self.has_both_quorums(|store| self.is_voter(store))
    }

    /// Returns whether a quorum of some operator has another `publisher_count`, so that it cannot elect the receiver.
    pub fn has_other_publisher_count(&self) -> bool {
        let is_other = |store: &Report| store.publisher_count != self.publisher_count;
        Operator::BOTH.into_iter().any(|operator| self.find_quorum(operator, is_other).is_some())
    }

    /// Returns whether a quorum of some operator hears no working publisher with `known_epoch` or a higher one.
    pub fn lacks_leader(&self, known_epoch: u64) -> bool {
        let is_silent = |store: &Report| !store.has_leader || store.state.promise < known_epoch;
        Operator::BOTH.into_iter().any(|operator| self.find_quorum(operator, is_silent).is_some())
    }
}
