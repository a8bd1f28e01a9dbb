//! The link thread's changes of the queue. Each touches a bounded number of checks and leaves the rest to other
//! threads, so that no number of waiting checks can delay a request.

use std::collections::VecDeque;
use std::mem;

use blindlist_runtime::Time;

use super::caller::{AnswerCache, Waiter};
use super::details::DetailLookup;
use super::{Answer, Check, CheckQueue, FreshVersion, Lookup, LookupTarget};
use crate::{CallerId, Refusal};

/// The most weight of checks to which the link thread delivers the outcome of one slot.
const MAX_LOOKUP_WEIGHT: usize = 4;
/// The most weight of all checks that the link thread restarts or refuses.
const MAX_QUEUE_WEIGHT: usize = 64;

/// The result of a slot.
pub(crate) struct SlotOutcome {
    pub lookup: Lookup,
    pub result: Result<Answer, Refusal>,
    /// The end of the freshness of the lookup's version.
    pub expiry: Time,
}

/// What a caller held for a version that the links have left.
struct RetiredState {
    caller: CallerId,
    version: u64,
    queue: VecDeque<LookupTarget>,
    cache: AnswerCache,
}

#[derive(Default)]
pub(super) struct DeferredWork {
    outcomes: Vec<SlotOutcome>,
    retired: Vec<RetiredState>,
    /// The unfinished details of versions that the links have left, each with the end of its freshness.
    retired_details: Vec<(DetailLookup, Time)>,
}

impl CheckQueue {
    /// The link thread's [`complete_lookup`](Self::complete_lookup).
    pub fn accept_outcome(&mut self, now: Time, outcome: SlotOutcome) {
        let Lookup { caller, version, target, .. } = outcome.lookup;
        let waiters = self.callers.get(&caller).and_then(|caller| caller.waiters.get(&(version, target)));
        let waiters =
            waiters.into_iter().chain(self.details.find(&outcome.lookup).map(|detail| &detail.waiters)).flatten();
        let get_weight = |waiter: &Waiter| self.checks.get(&waiter.check_serial).map_or(1, Check::get_weight);
        if waiters.take(MAX_LOOKUP_WEIGHT + 1).map(get_weight).sum::<usize>() <= MAX_LOOKUP_WEIGHT {
            self.deliver_outcome(now, outcome);
        } else {
            self.deferred.outcomes.push(outcome);
        }
    }

    /// Updates the end of the present version's freshness, which `get_expiry` gives for its number.
    pub fn update_expiry(&mut self, get_expiry: impl FnOnce(u64) -> Time) {
        self.version.valid_until = get_expiry(self.version.number);
    }

    /// Adopts the version that the links name.
    ///
    /// Checks with unsent lookups restart, since a slot that named an older version would be known to be real. Checks
    /// whose lookups are all in flight finish on their version, unless a newer one answers first.
    pub fn set_version(&mut self, version: FreshVersion) {
        if version.number < self.version.number {
            // Their numbers may name other versions from now on.
            self.deferred.outcomes.iter_mut().for_each(|outcome| outcome.expiry = Time(0));
            self.deferred.retired_details.iter_mut().for_each(|(_, expiry)| *expiry = Time(0));
        }
        if version.number != self.version.number {
            let is_successor = version.number > self.version.number;
            let expiry = if is_successor { self.version.valid_until } else { Time(0) };
            let details = self.details.take_unfinished(is_successor);
            self.deferred.retired_details.extend(details.into_iter().map(|detail| (detail, expiry)));
            if self.is_small() {
                self.unplan_queued_lookups();
            }
            let retired = self.callers.iter_mut().map(|(&id, caller)| RetiredState {
                caller: id,
                version: self.version.number,
                queue: mem::take(&mut caller.queue),
                cache: caller.take_cache(),
            });
            let has_entries =
                |state: &RetiredState| !state.queue.is_empty() || state.cache.iter().any(|answers| !answers.is_empty());
            self.deferred.retired.extend(retired.filter(has_entries));
        }
        self.version = version;
    }

    /// The link thread's [`set_global_refusal`](Self::set_global_refusal) and [`expire_checks`](Self::expire_checks).
    pub fn accept_refusal(&mut self, now: Time, reason: Option<Refusal>) {
        self.global_refusal = reason;
        if self.is_small() {
            self.refuse_due_checks(now);
        }
    }

    /// Returns whether [`run_deferred_work`](Self::run_deferred_work) has anything to do at `now`.
    pub fn has_deferred_work(&self, now: Time) -> bool {
        !self.deferred.outcomes.is_empty()
            || !self.deferred.retired.is_empty()
            || !self.deferred.retired_details.is_empty()
            || self.get_next_deadline().is_some_and(|deadline| deadline <= now || self.global_refusal.is_some())
    }

    /// Does what the link thread has left. The link thread must not call this.
    pub fn run_deferred_work(&mut self, now: Time) {
        let DeferredWork { outcomes, retired, retired_details } = mem::take(&mut self.deferred);
        outcomes.into_iter().for_each(|outcome| self.deliver_outcome(now, outcome));
        for RetiredState { caller, version, queue, .. } in retired {
            let Some(caller) = self.callers.get_mut(&caller) else { continue };
            let waiters = queue.into_iter().filter_map(|target| caller.waiters.remove(&(version, target)));
            self.unplanned.extend(waiters.flatten());
        }
        for (DetailLookup { lookup, waiters, .. }, valid_until) in retired_details {
            self.abandon_details(now, waiters, FreshVersion { number: lookup.version, valid_until });
        }
        self.refuse_due_checks(now);
    }

    fn is_small(&self) -> bool {
        self.callers.values().map(|caller| caller.check_weight).sum::<usize>() <= MAX_QUEUE_WEIGHT
    }

    fn deliver_outcome(&mut self, now: Time, SlotOutcome { lookup, result, expiry }: SlotOutcome) {
        let result = if now < expiry { result } else { Err(Refusal::NoFreshVersion { filter_age: None }) };
        self.complete_lookup(now, lookup, result, expiry);
    }

    fn refuse_due_checks(&mut self, now: Time) {
        self.set_global_refusal(now, self.global_refusal);
        self.expire_checks(now);
    }
}
