//! Checks of more URLs than the queue holds.

use std::collections::VecDeque;
use std::sync::mpsc;

use blindlist_runtime::read_clock;

use crate::{CallerId, CheckEvent, CheckResult, CheckUpdate, Checker, EventSink, Refusal};

/// A batch fills the queue to its capacity divided by this: enough to use every slot, and short enough for the checks
/// to finish in time when other callers take most of the slots.
const QUEUE_DIVISOR: usize = 4;

/// Paces the checks of many URLs to a client's slots, without blocking. The ID of each check is its URL's index.
pub struct CheckBatch<'a, Url> {
    checker: &'a Checker,
    caller: CallerId,
    urls: &'a [Url],
    results: Vec<CheckResult>,
    unsent_indices: VecDeque<usize>,
    pending_count: usize,
    is_queue_full: bool,
}

impl<'a, Url: AsRef<[u8]>> CheckBatch<'a, Url> {
    /// Returns a batch that has submitted nothing.
    pub fn new(checker: &'a Checker, caller: CallerId, urls: &'a [Url]) -> Self {
        let results = vec![CheckResult::Refused { reason: Refusal::Timeout, suspected: false }; urls.len()];
        let unsent_indices = (0..urls.len()).collect();
        Self { checker, caller, urls, results, unsent_indices, pending_count: 0, is_queue_full: false }
    }

    /// Returns whether to submit another check rather than wait for an event.
    ///
    /// Handle the events that have arrived first, so that `queue_full` stops the next submission.
    pub fn can_submit_check(&self) -> bool {
        let has_capacity = || {
            let status = self.checker.get_status(read_clock());
            status.queued_lookups < status.queue_capacity / QUEUE_DIVISOR
        };
        !self.unsent_indices.is_empty() && (self.pending_count == 0 || !self.is_queue_full && has_capacity())
    }

    /// Submits the next URL, or returns `false` if none is left.
    pub fn submit_check(&mut self, events: &(impl EventSink + Clone)) -> bool {
        let Some(index) = self.unsent_indices.pop_front() else { return false };
        self.checker.submit_check(read_clock(), self.caller, index as u64, self.urls[index].as_ref(), events);
        self.pending_count += 1;
        true
    }

    /// Records an event of this batch, and returns the URL's result if that is final.
    pub fn handle_event(&mut self, event: CheckEvent) -> Option<&CheckResult> {
        let index = event.check_id as usize;
        let CheckUpdate::Final(result) = event.update else {
            self.results[index] = CheckResult::Refused { reason: Refusal::Timeout, suspected: true };
            return None;
        };
        self.pending_count -= 1;
        // The refusal is final only if no other check of the batch can make room.
        self.is_queue_full =
            self.pending_count > 0 && matches!(result, CheckResult::Refused { reason: Refusal::QueueFull, .. });
        if self.is_queue_full {
            self.unsent_indices.push_front(index);
            return None;
        }
        self.results[index] = result;
        Some(&self.results[index])
    }

    /// Returns whether every URL has its final result.
    pub fn is_complete(&self) -> bool {
        self.pending_count == 0 && self.unsent_indices.is_empty()
    }

    /// Returns the results in input order. That of an unfinished check is [`Refusal::Timeout`].
    pub fn into_results(self) -> Vec<CheckResult> {
        self.results
    }
}

impl Checker {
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
