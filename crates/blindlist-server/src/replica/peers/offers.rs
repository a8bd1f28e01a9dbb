//! The version that the leader offers before it proposes it, and the stores' responses.

use blindlist_protocol::messages::replication::{CurrentVersion, Readiness, Recovery, ReplicaReport};
use blindlist_protocol::{NodeId, Operator, Role, STORE_QUORUM, VersionId, is_successor_number};
use blindlist_runtime::Now;

use super::Peers;

fn get_epoch(report: &ReplicaReport) -> u64 {
    report.promise.as_ref().map_or(0, |fence| fence.get_unverified().epoch)
}

impl Peers {
    fn iter_leader_reports(&self) -> impl Iterator<Item = (usize, NodeId, &ReplicaReport)> {
        self.iter_reports()
            .filter(|(_, node, report)| node.role == Role::Publisher && report.recovery == Recovery::CaughtUp)
    }

    /// Returns the peer index of a responsive leader with at least `min_epoch`, and the successor of `saved` that it offers.
    pub fn find_offer(&self, saved: u64, min_epoch: u64, now: Now) -> Option<(usize, VersionId)> {
        let leaders = self.iter_leader_reports().filter(|&(index, ..)| self.is_responsive(index, now));
        let (index, _, report) = leaders.max_by_key(|(.., report)| get_epoch(report))?;
        let version = self.peers[index].process.offer.version?;
        let is_current = get_epoch(report) >= min_epoch && report.staged.is_none() && report.saved == saved;
        (is_current && is_successor_number(saved, version.number)).then_some((index, version))
    }

    /// Returns each version of which a confirmed leader has said that it has proposed no successor.
    pub fn list_confirmed_versions(&self, now: Now) -> Vec<CurrentVersion> {
        let claims = self.iter_leader_reports().filter_map(|(.., report)| Some((get_epoch(report), report.current?)));
        let confirmed = claims.filter(|&(epoch, _)| self.create_view(now, false).confirms_epoch(epoch));
        confirmed.map(|(_, current)| current).collect()
    }

    /// Returns whether a quorum of the stores of `operator` has staged `version` with one of the `expected` responses.
    ///
    /// A store that has never responded to an offer decides when it votes.
    pub fn has_offer_quorum(&self, operator: Operator, version: VersionId, expected: &[Readiness], now: Now) -> bool {
        let is_member = |&(index, node, _): &(usize, NodeId, &ReplicaReport)| {
            let is_expected = match self.peers[index].process.offer_response {
                Some(response) => response.version == Some(version.get_key()) && expected.contains(&response.readiness),
                None => expected.contains(&Readiness::Ready),
            };
            node.party == operator.into() && self.is_responsive(index, now) && is_expected
        };
        self.iter_reports().filter(is_member).count() >= STORE_QUORUM
    }
}
