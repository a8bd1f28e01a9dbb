//! What a store reads from the publishers' reports for the election, and for the relay between the operators.

use blindlist_protocol::messages::replication::{Progress, ReplicaReport};
use blindlist_protocol::{MAX_PUBLISHERS, NodeId, Operator, Role, VersionId};
use blindlist_runtime::Now;

use super::{Peers, get_proposal};

impl Peers {
    /// Returns the index, ID and report of each publisher, unless a later process has replaced the sender.
    fn iter_publisher_reports(&self) -> impl Iterator<Item = (usize, NodeId, &ReplicaReport)> {
        self.iter_reports().filter(|&(index, node, _)| {
            node.role == Role::Publisher && self.peers[index].process.incarnation == self.links.get_incarnation(index)
        })
    }

    /// Returns the process of each publisher that knows `epoch` or a higher one, or 0.
    pub fn get_endorsers(&self, epoch: u64) -> [u64; MAX_PUBLISHERS] {
        let mut endorsers = [0; MAX_PUBLISHERS];
        for (index, node, _) in self.iter_publisher_reports().filter(|(.., report)| report.known_epoch >= epoch) {
            endorsers[node.index as usize] = self.links.get_incarnation(index).unwrap_or(0);
        }
        endorsers
    }

    /// Returns whether the publisher of `epoch` is responsive, and reports that it works.
    pub fn hears_leader(&self, epoch: u64, now: Now) -> bool {
        self.iter_publisher_reports().any(|(index, _, report)| {
            let has_epoch = report.promise.as_ref().is_some_and(|fence| fence.get_unverified().epoch == epoch);
            has_epoch && report.has_leader && self.is_responsive(index, now)
        })
    }

    /// Returns what the leaders see of their proposals at `operator`.
    pub fn list_relayed_progress(&self, operator: Operator) -> Vec<(Operator, VersionId, Progress)> {
        let find_progress = |(.., report): (usize, NodeId, &ReplicaReport)| {
            Some((operator, get_proposal(report.staged.as_ref()?)?.version, report.progress[operator.index()]))
        };
        self.iter_publisher_reports().filter_map(find_progress).collect()
    }
}
