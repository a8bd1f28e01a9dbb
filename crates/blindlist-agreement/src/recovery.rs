//! When a store that has started may serve, and when it may vote.
//!
//! A store cannot tell an old copy of its disk from a current one, so it always assumes that it has forgotten votes and
//! receipts. The rules hold while at most one store of an operator has lost data. Serving may rely on the other
//! operator. Voting never does, so that no false report can give two saved versions one number.
//!
//! | A store catches up from | This covers |
//! |---|---|
//! | Both other stores of its operator, with complete disks | The loss of one disk, and a restart of all stores |
//! | Two stores of the other operator with complete disks, plus one store of its own or the leading publisher. The two must have caught up, unless the third has answered too | One dead store plus one restart, and the loss of all three disks |
//! | A confirmed leader | Any restarts and disk losses while it runs, also without the other operator |
//! | All five other stores | The first start, and a restore |
//! | Four other stores, if all five have a seed file and the sixth stays silent. The store then votes too | The same with one dead store. Both operators have then lost more than one disk |
//!
//! It also waits while a quorum of the other operator reports a newer saved version.

use blindlist_protocol::messages::replication::Recovery;
use blindlist_protocol::{Operator, STORE_COUNT, STORE_QUORUM};

use super::{Report, View};

/// A store's operator and index.
pub type StoreId = (Operator, usize);

impl View {
    /// Returns how many other stores of `source` satisfy `condition` and have reported a state that `store` covers.
    fn count_covered_stores(&self, store: StoreId, source: Operator, condition: fn(&Report) -> bool) -> usize {
        let is_selected = |&peer: &StoreId| {
            let report = self.get_store(peer).filter(|report| condition(report));
            peer != store && report.is_some_and(|report| self.is_covered(store, report))
        };
        (0..STORE_COUNT).map(|index| (source, index)).filter(is_selected).count()
    }

    fn get_store(&self, (operator, index): StoreId) -> Option<&Report> {
        self.stores[operator.index()][index].as_ref()
    }

    fn is_covered(&self, store: StoreId, report: &Report) -> bool {
        self.get_store(store).is_some_and(|own| own.state.covers(&report.state))
    }

    fn iter_covered_leaders(&self, store: StoreId) -> impl Iterator<Item = &Report> {
        self.publishers
            .iter()
            .filter(move |report| report.recovery == Recovery::CaughtUp && self.is_covered(store, report))
    }

    /// Returns whether `store` covers every proposal. A leader alone may have been deposed without knowing it.
    fn covers_all_proposals(&self, store: StoreId) -> bool {
        self.iter_covered_leaders(store).any(|leader| self.confirms_leader(leader))
    }

    /// Returns whether `store` has caught up, so that it may sign receipts and feed workers.
    pub fn allows_serving(&self, store: StoreId) -> bool {
        let (own, other) = (store.0, store.0.other());
        let Some(saved) = self.get_store(store).map(|report| report.state.saved) else { return false };
        // All three disks of this operator may be old copies, which only the other operator can reveal.
        if self.find_quorum(other, |report| report.state.saved > saved).is_some() {
            return false;
        }
        let [own_complete_count, other_complete_count] = [own, other]
            .map(|source| self.count_covered_stores(store, source, |report| report.recovery != Recovery::Incomplete));
        let [own_count, other_count] = [own, other].map(|source| self.count_covered_stores(store, source, |_| true));
        // Of two stores that have not both caught up, one may have an old disk and the other may have signed nothing.
        let is_other_current =
            other_count == STORE_COUNT || self.count_covered_stores(store, other, Report::is_caught_up) >= STORE_QUORUM;
        own_complete_count == STORE_COUNT - 1
            || self.covers_all_proposals(store)
            || (other_complete_count >= STORE_QUORUM
                && is_other_current
                && (own_count > 0 || self.iter_covered_leaders(store).next().is_some()))
            || own_count + other_count == 2 * STORE_COUNT - 1
    }

    /// Returns whether exactly one store has no report, and `store` covers those of the others.
    pub fn allows_restore_without_one_store(&self, store: StoreId) -> bool {
        let mut reports = self.stores.iter().flatten().flatten();
        reports.clone().count() == 2 * STORE_COUNT - 1 && reports.all(|report| self.is_covered(store, report))
    }

    /// Returns whether `store`, which has caught up, holds everything that it may have voted for or promised.
    pub fn allows_votes(&self, store: StoreId) -> bool {
        self.count_covered_stores(store, store.0, |_| true) == STORE_COUNT - 1 || self.covers_all_proposals(store)
    }
}
