//! Checks of more URLs than the queue holds.

use std::collections::{BTreeSet, VecDeque};
use std::sync::mpsc;

use blindlist_runtime::{Time, read_clock};

use crate::queue::CheckMode;
use crate::{CallerId, CheckEvent, CheckResult, CheckUpdate, Checker, EventSink, Refusal, Suspicion};

/// A batch fills the queue to its capacity divided by this: enough to use every slot, and short enough for the checks
/// to finish in time when other callers take most of the slots.
const QUEUE_DIVISOR: usize = 4;

/// Paces the checks of many URLs to a client's slots, without blocking. The ID of each event is its URL's index.
pub struct CheckBatch<'a, Url> {
    checker: &'a Checker,
    caller: CallerId,
    urls: &'a [Url],
    results: Vec<CheckResult>,
    /// The [`CheckEvent::valid_until`] of each result.
    expiries: Vec<Option<Time>>,
    mode: CheckMode,
    unsent_indices: VecDeque<usize>,
    pending_count: usize,
    is_queue_full: bool,
    accepts_decisions: bool,
    /// The pending checks whose result is their verified decision.
    decided_indices: BTreeSet<usize>,
}

impl<'a, Url: AsRef<[u8]>> CheckBatch<'a, Url> {
    /// Returns a batch that has submitted nothing.
    pub fn new(checker: &'a Checker, caller: CallerId, urls: &'a [Url]) -> Self {
        let results = vec![Suspicion::default().into_refusal(Refusal::Timeout); urls.len()];
        let (expiries, mode, unsent_indices) = (vec![None; urls.len()], CheckMode::Internal, (0..urls.len()).collect());
        Self {
            checker,
            caller,
            urls,
            results,
            expiries,
            mode,
            unsent_indices,
            pending_count: 0,
            is_queue_full: false,
            accepts_decisions: false,
            decided_indices: BTreeSet::new(),
        }
    }

    /// Makes each later check end with [`Refusal::Timeout`] at once if it needs a slot.
    pub fn disable_lookups(&mut self) {
        self.mode = CheckMode::Local;
    }

    /// Makes a [verified decision](CheckUpdate::FirstMatch) the URL's result, as one match with an empty detail, unless a
    /// whole answer arrives before the batch is complete.
    pub fn accept_decisions(&mut self) {
        self.accepts_decisions = true;
    }

    /// Returns whether to submit another check rather than wait for an event.
    ///
    /// Handle the events that have arrived first, so that `queue_full` stops the next submission.
    pub fn can_submit_check(&self) -> bool {
        let has_capacity = || {
            let status = self.checker.get_status(read_clock());
            let link_profile = self.checker.get_link_profile();
            // A whole record can take a slot of each stripe.
            let (detail_count, slot_count) = match self.accepts_decisions {
                true => (0, 1),
                false => (status.pending_details, link_profile.stripe_count),
            };
            // The batch submits only at an event, so fewer checks than the slots of one round trip would leave slots unused.
            let request_count = (link_profile.deadline_ms / link_profile.request_interval_ms) as usize;
            let round_trip_count = request_count * usize::from(link_profile.slots_per_request);
            let share = status.queue_capacity / QUEUE_DIVISOR;
            status.queued_lookups + detail_count < (share / usize::from(slot_count)).max(round_trip_count.min(share))
        };
        !self.unsent_indices.is_empty() && (self.pending_count == 0 || !self.is_queue_full && has_capacity())
    }

    /// Submits the next URL, or returns `false` if none is left.
    pub fn submit_check(&mut self, events: &(impl EventSink + Clone)) -> bool {
        let Some(index) = self.unsent_indices.pop_front() else { return false };
        let url = self.urls[index].as_ref();
        self.checker.submit_with_mode(read_clock(), self.caller, index as u64, self.mode, url, events);
        self.pending_count += 1;
        true
    }

    /// Records an event of this batch, and returns the URL's result if that is final.
    pub fn handle_event(&mut self, event: CheckEvent) -> Option<&CheckResult> {
        let index = event.check_id as usize;
        let result = match event.update {
            CheckUpdate::Final(result) => result,
            CheckUpdate::FirstMatch { version, found } if self.accepts_decisions => {
                self.results[index] = CheckResult::Listed { version, matches: vec![found.into()] };
                self.expiries[index] = event.valid_until;
                self.decided_indices.insert(index);
                return None;
            }
            CheckUpdate::FirstMatch { found, .. } => {
                self.results[index] = Suspicion::new_verified(found.threat_type).into_refusal(Refusal::Timeout);
                return None;
            }
            CheckUpdate::Suspected => {
                self.results[index] = Suspicion::new(event.threat_type).into_refusal(Refusal::Timeout);
                return None;
            }
        };
        self.pending_count -= 1;
        if self.decided_indices.remove(&index) && matches!(result, CheckResult::Refused { .. }) {
            return Some(&self.results[index]);
        }
        // The refusal is final only if no other check of the batch can make room.
        self.is_queue_full =
            self.pending_count > 0 && matches!(result, CheckResult::Refused { reason: Refusal::QueueFull, .. });
        if self.is_queue_full {
            self.unsent_indices.push_front(index);
            return None;
        }
        (self.results[index], self.expiries[index]) = (result, event.valid_until);
        Some(&self.results[index])
    }

    /// Returns whether every URL has its final result, or an accepted decision.
    pub fn is_complete(&self) -> bool {
        self.pending_count == self.decided_indices.len() && self.unsent_indices.is_empty()
    }

    /// Returns the results in input order. That of an unfinished check is [`Refusal::Timeout`].
    ///
    /// So is an answer that has expired during the batch, unless the prefilter or the cache has a fresh one.
    pub fn into_results(mut self) -> Vec<CheckResult> {
        for index in 0..self.results.len() {
            if self.expiries[index].is_some_and(|expiry| read_clock().time >= expiry) {
                self.replace_expired_result(index);
            }
        }
        self.results
    }

    /// Waits for no slot, because other answers would expire meanwhile.
    fn replace_expired_result(&mut self, index: usize) {
        let mut result = self.checker.wait_for_result(self.caller, CheckMode::Local, self.urls[index].as_ref());
        if let CheckResult::Refused { reason, .. } = result {
            result = self.results[index].get_suspicion().merge(result.get_suspicion()).into_refusal(reason);
        }
        self.results[index] = result;
    }
}

impl Checker {
    /// Checks `url` and blocks until the final result.
    pub(super) fn wait_for_result(&self, caller: CallerId, mode: CheckMode, url: &[u8]) -> CheckResult {
        let (sender, receiver) = mpsc::channel();
        self.submit_with_mode(read_clock(), caller, 0, mode, url, &sender);
        drop(sender);
        let result = receiver.iter().find_map(|event| match event.update {
            CheckUpdate::Final(result) => Some(result),
            CheckUpdate::Suspected | CheckUpdate::FirstMatch { .. } => None,
        });
        result.unwrap_or(Suspicion::default().into_refusal(Refusal::Stopped))
    }

    /// Checks `urls`, paced to the client's slots, and blocks until all have a result. The results are in input order.
    pub fn check_urls(&self, caller: CallerId, urls: &[impl AsRef<[u8]>]) -> Vec<CheckResult> {
        let (mut batch, (sender, events)) = (CheckBatch::new(self, caller, urls), mpsc::channel());
        while !batch.is_complete() {
            if let Ok(event) = events.try_recv() {
                batch.handle_event(event);
            } else if batch.can_submit_check() {
                batch.submit_check(&sender);
            } else {
                batch.handle_event(events.recv().expect("this function holds a sender"));
            }
        }
        batch.into_results()
    }
}
