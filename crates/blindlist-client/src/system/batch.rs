//! Checks of more URLs than the queue holds.

use std::collections::VecDeque;
use std::sync::mpsc;

use blindlist_runtime::read_clock;

use crate::{CallerId, CheckResult, CheckUpdate, Checker, Refusal};

/// A batch fills the queue to its capacity divided by this: enough to use every slot, and short enough for the checks
/// to finish in time when other callers take most of the slots.
const QUEUE_DIVISOR: usize = 4;

impl Checker {
    /// Checks `urls`, paced to the client's slots, and blocks until all have a result. The results are in input order.
    pub fn check_urls(&self, caller: CallerId, urls: &[impl AsRef<[u8]>]) -> Vec<CheckResult> {
        let mut results = vec![CheckResult::Refused { reason: Refusal::Stopped, suspected: false }; urls.len()];
        let mut unsent_indices: VecDeque<_> = (0..urls.len()).collect();
        let (sender, events) = mpsc::channel();
        let (mut pending_count, mut is_queue_full) = (0, false);
        let has_room = || {
            let status = self.get_status(read_clock());
            status.queued_lookups < status.queue_capacity / QUEUE_DIVISOR
        };
        loop {
            // Takes the events that have arrived before each submission, so that `queue_full` stops the next one.
            let event = match events.try_recv() {
                Ok(event) => event,
                Err(_) if !unsent_indices.is_empty() && (pending_count == 0 || !is_queue_full && has_room()) => {
                    let index = unsent_indices.pop_front().expect("the guard found an index");
                    self.submit_check(read_clock(), caller, index as u64, urls[index].as_ref(), &sender);
                    pending_count += 1;
                    continue;
                }
                Err(_) if pending_count == 0 => return results,
                Err(_) => events.recv().expect("this function holds a sender"),
            };
            let CheckUpdate::Final(result) = event.update else { continue };
            pending_count -= 1;
            // The refusal is final only if no other check of the batch can make room.
            is_queue_full =
                pending_count > 0 && matches!(result, CheckResult::Refused { reason: Refusal::QueueFull, .. });
            if is_queue_full {
                unsent_indices.push_front(event.check_id as usize);
            } else {
                results[event.check_id as usize] = result;
            }
        }
    }
}
