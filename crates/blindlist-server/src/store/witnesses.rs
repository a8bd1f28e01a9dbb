//! What a store's frontends and workers know of saved versions. It outlasts a rollback of every store and publisher.

use blindlist_agreement::allows_proposal;
use blindlist_protocol::VersionId;
use blindlist_runtime::{Now, Time};

use super::cells::Cells;
use crate::replica::{HistoryConflict, Replica};

pub(super) struct Witnesses {
    start_time: Time,
    /// The last time at which no member was ahead of all six stores.
    consistent_time: Time,
}

impl Witnesses {
    pub fn new(now: Time) -> Self {
        Self { start_time: now, consistent_time: now }
    }

    /// Returns whether no member contradicts `staged`. A store that has just started waits for the silent ones.
    pub fn allows_vote(&self, staged: VersionId, replica: &Replica, cells: &Cells, now: Time) -> bool {
        let has_waited = now - self.start_time > replica.peers().get_silence_timeout();
        // The base of a restore needs votes if it is a first version, and its number is below the abandoned ones.
        let is_allowed =
            |known: VersionId| replica.scope().is_earlier_number(known.number) || allows_proposal(known, staged);
        cells.iter_known_versions().all(|(_, known)| known.map_or(has_waited, is_allowed))
    }

    /// Returns a member's version whose number the history gives to another one, or that no store or publisher has.
    pub fn find_conflict(&mut self, replica: &Replica, cells: &Cells, now: Now) -> Option<HistoryConflict> {
        let iter_versions = || cells.iter_known_versions().filter_map(|(node, known)| Some((node, known?)));
        let is_replaced = |known: VersionId| {
            !replica.scope().is_earlier_number(known.number)
                && replica.history().get_id(known.number).is_some_and(|id| id != known)
        };
        let peers = replica.peers();
        let reported_numbers = peers.iter_reports().map(|(_, _, report)| report.saved);
        let newest_number = reported_numbers.fold(replica.history().get_newest_number(), u64::max);
        let ahead = iter_versions().find(|(_, known)| known.number >= replica.scope().get_next_number(newest_number));
        // A member may hear of a new version before this store's peers have reported it.
        if ahead.is_none() || !peers.hears_all_stores(now) {
            self.consistent_time = now.time;
        }
        let ahead = ahead.filter(|_| now.time - self.consistent_time > peers.get_silence_timeout());
        let (node, known) = iter_versions().find(|&(_, known)| is_replaced(known)).or(ahead)?;
        Some(HistoryConflict { witness: Some(node), number: known.number })
    }
}
