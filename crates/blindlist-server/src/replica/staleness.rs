//! Whether a store or publisher is *current*: it hears both operators, holds their newest version and has no conflict.
//!
//! Readiness needs that. So do queries and publications, except that a leader continues with those while one operator
//! is down. Vouching does not, since it has its own bound.

use std::time::Duration;

use blindlist_protocol::messages::replication::{Recovery, ReplicaReport};
use blindlist_protocol::{Operator, Role, STORE_QUORUM};
use blindlist_runtime::{Now, Time};
use serde::{Deserialize, Serialize};

use super::Replica;

/// For how long a node may lack a saved version before its status shows that. Each version reaches some nodes late.
const MAX_LAG: Duration = Duration::from_secs(30);

/// Why a store or publisher may lack a confirmed version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Staleness {
    /// Its history has a [conflict](super::HistoryConflict).
    Conflict,
    /// It hears no quorum of some operator's stores. For a store, a publisher can replace the other operator.
    NoQuorum,
    /// The stores have saved a version that it lacks.
    Lagging,
}

impl Replica {
    /// Returns whether this node and the senders of the recent reports after `since` that satisfy `condition` include a quorum of `operator`.
    fn has_quorum(
        &self,
        operator: Operator,
        since: Time,
        now: Now,
        condition: impl Fn(&ReplicaReport) -> bool,
    ) -> bool {
        let reports = self.peers.iter_recent_reports(since, now);
        let count = reports.filter(|(node, report)| node.party == operator.into() && condition(report)).count();
        count + usize::from(self.config.node.party == operator.into()) >= STORE_QUORUM
    }

    /// Returns whether the recent reports after `since` show that no confirmed version is newer than this node's.
    ///
    /// Every quorum has a store with each confirmed version. One operator suffices, so the other cannot deny it.
    pub fn holds_newest_version(&self, since: Time, now: Now) -> bool {
        let saved = self.get_saved_number();
        let is_not_ahead = |report: &ReplicaReport| report.recovery != Recovery::Incomplete && report.saved <= saved;
        self.history().get_newest_number() <= saved
            && Operator::BOTH.into_iter().any(|operator| self.has_quorum(operator, since, now, is_not_ahead))
    }

    fn hears_both_operators(&self, now: Now) -> bool {
        let hears_publisher =
            self.peers.iter_recent_reports(Time(0), now).any(|(node, _)| node.role == Role::Publisher);
        Operator::BOTH.into_iter().all(|operator| {
            self.has_quorum(operator, Time(0), now, |_| true)
                || hears_publisher && self.config.node.party != operator.into()
        })
    }

    pub(super) fn update_current_time(&mut self, now: Now) {
        if self.hears_both_operators(now) && self.holds_newest_version(Time(0), now) {
            self.current_time = Some(now.time);
        }
    }

    /// Returns whether the node has not held the stores' newest version since its start, or for [`MAX_LAG`].
    pub fn has_lasting_lag(&self, now: Now) -> bool {
        self.current_time.is_none_or(|time| now.time - time >= MAX_LAG)
    }

    /// Returns why the node is not current. It omits the short lag of every new version.
    pub(super) fn find_staleness(&self, now: Now) -> Option<Staleness> {
        if self.conflict.is_some() {
            Some(Staleness::Conflict)
        } else if !self.hears_both_operators(now) {
            Some(Staleness::NoQuorum)
        } else {
            self.has_lasting_lag(now).then_some(Staleness::Lagging)
        }
    }
}
