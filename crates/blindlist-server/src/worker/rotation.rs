//! The waiting queries, and the one or two batches that rotate over the worker's slices.
//!
//! The scans of two batches alternate, and each is queued behind the other. A scan thread that has finished its part
//! of one therefore continues with the other, instead of waiting for the slowest thread and for the next admission.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use blindlist_runtime::Time;

use super::batch::{Answer, Batch, Destination, Query, ScanContext};
use super::queue::select_queries;

/// Which of the waiting queries may join the rotation.
#[derive(Clone, Copy, Default)]
pub(super) struct AdmissionLimits {
    /// 1 or 2.
    pub batch_count: usize,
    /// The stripes that the slots of all frontend groups read.
    pub stripe_count: usize,
    /// The most queries of a batch, with the padding of each stripe's last vector.
    pub max_active_count: usize,
    /// When a query that joins now is expected to be answered.
    pub completion_time: Time,
    /// A query whose deadline precedes that by at most this time waits on, in case the estimate falls.
    pub expiry_margin: Duration,
    /// The queries per second that can join later and still be useful.
    pub queue_speed: f64,
    /// What such a query keeps in reserve for errors of `queue_speed` and for the queue of its link.
    pub queue_margin: Duration,
}

impl AdmissionLimits {
    /// Returns how many queries may join `active_count` others in a batch that rotates over `slice_count` slices.
    pub fn count_free_keys(&self, active_count: usize, slice_count: usize) -> usize {
        // Queries that join together also leave together, and a link drains a large burst of answers too late.
        let step_limit = (self.max_active_count * 9).div_ceil(8 * slice_count);
        self.max_active_count.saturating_sub(active_count).min(step_limit)
    }
}

/// The result of scanning one slice.
pub(super) struct StepResult {
    pub answers: Vec<Answer>,
    pub scanned_count: usize,
}

/// The scan of one slice for a batch.
struct ScanStep {
    query_count: usize,
    /// Waits for the scan, or runs it.
    finish: Box<dyn FnOnce() -> (Vec<Answer>, Batch) + Send>,
}

pub(super) struct Rotation {
    context: Arc<ScanContext>,
    waiting: Vec<Query>,
    /// The batch between its last step and the next admission.
    paused_batch: Batch,
    /// Oldest first.
    steps: VecDeque<ScanStep>,
    /// The queries that an admission has left out for the first time. They wait on, since no other worker may have room.
    pub declined: Vec<Destination>,
}

impl Rotation {
    pub fn new(context: ScanContext) -> Self {
        let (waiting, paused_batch, steps, declined) = Default::default();
        Self { context: Arc::new(context), waiting, paused_batch, steps, declined }
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.steps.is_empty()
    }

    /// Returns the queries of the next step, and those of all batches.
    pub fn count_active_queries(&self) -> [usize; 2] {
        let counts = self.steps.iter().map(|step| step.query_count);
        [counts.clone().next().unwrap_or(0), counts.sum()]
    }

    /// Completes the oldest step, if there is one. [`Self::admit_queries`] must follow.
    pub fn finish_step(&mut self) -> Option<StepResult> {
        let step = self.steps.pop_front()?;
        let (answers, batch) = (step.finish)();
        self.paused_batch = batch;
        Some(StepResult { answers, scanned_count: step.query_count })
    }

    /// Adds `arrivals`, starts the next steps with the most urgent queries, and returns how many have expired.
    pub fn admit_queries(&mut self, arrivals: Vec<Query>, limits: AdmissionLimits) -> usize {
        self.waiting.extend(arrivals);
        let waiting_count = self.waiting.len();
        // Without a step the estimate cannot fall, and the job would spin on queries that it does not admit.
        let has_step = !self.steps.is_empty() || self.paused_batch.count_queries() > 0;
        let margin = if has_step { limits.expiry_margin } else { Duration::ZERO };
        let expired = self.waiting.extract_if(.., |query| get_deadline(query) + margin < limits.completion_time);
        self.declined.extend(expired.filter_map(|mut query| decline_query(&mut query)));
        let expired_count = waiting_count - self.waiting.len();
        self.waiting.sort_by_key(get_deadline);
        loop {
            let mut batch = std::mem::take(&mut self.paused_batch);
            // If there is one batch too many, the smaller one runs out.
            if self.steps.len() < limits.batch_count || batch.count_queries() > self.count_active_queries()[0] {
                self.fill_batch(&mut batch, limits);
            }
            if batch.count_queries() == 0 {
                return expired_count;
            }
            self.start_step(batch, limits.batch_count > 1);
            if self.steps.len() >= limits.batch_count {
                return expired_count;
            }
        }
    }

    fn fill_batch(&mut self, batch: &mut Batch, limits: AdmissionLimits) {
        let free_count = limits.count_free_keys(batch.count_queries(), self.context.subtables.len());
        let count_completions = |deadline: Time| {
            if deadline < limits.completion_time {
                return 0;
            }
            let queue_time = (deadline - limits.completion_time).saturating_sub(limits.queue_margin);
            free_count + (queue_time.as_secs_f64() * limits.queue_speed) as usize
        };
        let mut is_selected =
            select_queries(self.waiting.iter().map(|query| (get_deadline(query), query.priority)), count_completions);
        let unselected = self.waiting.iter_mut().zip(&is_selected).filter(|(_, is_selected)| !**is_selected);
        self.declined.extend(unselected.filter_map(|(query, _)| decline_query(query)));
        let (mut counts, mut admitted_count, stripe_count) = (batch.count_stripe_queries(), 0, limits.stripe_count);
        // An equal share gives each stripe whole blocks of keys. The room that one stripe leaves then goes to the others.
        for is_stripe_limit in [true, false].into_iter().take(stripe_count) {
            let max_count = limits.max_active_count / if is_stripe_limit { stripe_count } else { 1 };
            let mut flags = std::mem::take(&mut is_selected).into_iter();
            // The queue stays in place, since in overload a new one would cost megabytes of page faults in each step.
            let admitted = self.waiting.extract_if(.., |query| {
                let was_selected = flags.next().expect("each waiting query has a flag");
                let is_admitted = was_selected
                    && admitted_count < free_count
                    && counts.reserve_room(query.stripe_index, max_count, is_stripe_limit);
                admitted_count += usize::from(is_admitted);
                is_selected.extend((!is_admitted).then_some(was_selected));
                is_admitted
            });
            admitted.for_each(|query| batch.add_query(query, &self.context));
        }
    }

    fn start_step(&mut self, mut batch: Batch, is_overlapped: bool) {
        let (context, query_count) = (Arc::clone(&self.context), batch.count_queries());
        let scan = move || (batch.scan_next_slice(&context), batch);
        // A scanner without threads scans on its caller's, so nothing could overlap.
        let finish: Box<dyn FnOnce() -> _ + Send> = if is_overlapped && self.context.scanner.thread_count() > 1 {
            let thread = std::thread::spawn(scan);
            Box::new(|| thread.join().unwrap_or_else(|payload| std::panic::resume_unwind(payload)))
        } else {
            Box::new(scan)
        };
        self.steps.push_back(ScanStep { query_count, finish });
    }
}

/// Returns the destination of `query`, unless it has been declined before.
fn decline_query(query: &mut Query) -> Option<Destination> {
    (!std::mem::replace(&mut query.is_declined, true)).then_some(query.answer.destination)
}

fn get_deadline(query: &Query) -> Time {
    query.answer.destination.deadline
}
