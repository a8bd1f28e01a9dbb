//! Open-loop submission of checks, and collection of their results.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, mpsc};
use std::time::Duration;

use blindlist_client::{CallerId, CheckEvent, CheckResult, CheckUpdate, Checker};
use blindlist_runtime::{Time, lock, read_clock};

use super::statistics::{CheckOutcome, Statistics, UnansweredChecks};
use crate::clock::RunClock;
use crate::sessions::SessionPool;

/// How soon a waiting submitter notices its stop flag.
const MAX_WAIT: Duration = Duration::from_millis(20);
/// A client refuses an expired check at its next tick, at most a tenth of the timeout later. Past this further delay, the check counts as having no result.
const RESULT_GRACE_PERIOD: Duration = Duration::from_secs(15);

/// A check with the time and the session of its submission.
pub(crate) struct Check<Tag> {
    pub offset: Duration,
    pub session_index: usize,
    pub url: String,
    pub tag: Tag,
}

/// The checks of one submitter thread, and the consumer of their results.
pub(crate) trait CheckStream: Send {
    type Tag;

    /// Returns the checks in order of offset.
    fn take_check(&mut self) -> Option<Check<Self::Tag>>;

    fn handle_outcome(&mut self, check: Check<Self::Tag>, outcome: CheckOutcome);

    /// Returns whether the stream knows that no version lists the URL of a check.
    fn is_harmless(_tag: &Self::Tag) -> bool {
        false
    }
}

/// A check that has no final result yet. Times are offsets from the start of the run.
struct PendingCheck<Tag> {
    check: Check<Tag>,
    submitted: Duration,
    suspected: Option<Duration>,
    decided: Option<Duration>,
    /// From this time on, the result counts as missing.
    result_deadline: Time,
    checker: Checker,
}

pub(crate) struct Submitter<'a, S: CheckStream> {
    stream: &'a mut S,
    clock: RunClock,
    statistics: &'a Mutex<Statistics>,
    /// By check ID.
    pending: HashMap<u64, PendingCheck<S::Tag>>,
}

impl<'a, S: CheckStream> Submitter<'a, S> {
    pub fn new(stream: &'a mut S, clock: RunClock, statistics: &'a Mutex<Statistics>) -> Self {
        Self { stream, clock, statistics, pending: HashMap::new() }
    }

    /// Submits each check at its offset, whatever became of earlier ones. It skips those of inactive sessions.
    pub fn run(mut self, pool: &SessionPool, stop: &AtomicBool) {
        let (sender, receiver) = mpsc::channel();
        let (mut next_check, mut check_id, mut result_deadline) = (self.stream.take_check(), 0, Time::MAX);
        let mut skipped_count = 0;
        while !stop.load(Ordering::Relaxed) {
            let now = read_clock();
            if let Some(check) = next_check.take_if(|check| self.clock.get_time(check.offset) <= now.time) {
                if let Some(checker) = pool.get_active_checker(check.session_index) {
                    check_id += 1;
                    checker.submit_check(now, CallerId::default(), check_id, check.url.as_bytes(), &sender);
                    let submitted = self.clock.get_offset(now.time);
                    result_deadline = now.time + checker.get_check_timeout().mul_f64(2.1) + RESULT_GRACE_PERIOD;
                    self.pending.insert(
                        check_id,
                        PendingCheck {
                            check,
                            submitted,
                            suspected: None,
                            decided: None,
                            result_deadline,
                            checker: checker.clone(),
                        },
                    );
                } else {
                    skipped_count += 1;
                }
                receiver.try_iter().for_each(|event| self.handle_event(event));
                next_check = self.stream.take_check();
                continue;
            }
            if next_check.is_none() && (self.pending.is_empty() || now.time > result_deadline) {
                break;
            }
            let next_time = next_check.as_ref().map_or(Time::MAX, |check| self.clock.get_time(check.offset));
            if let Ok(event) = receiver.recv_timeout((next_time - now.time).min(MAX_WAIT)) {
                self.handle_event(event);
            }
        }
        receiver.try_iter().for_each(|event| self.handle_event(event));
        let now = read_clock().time;
        let missing_results = self.pending.values().filter(|pending| now > pending.result_deadline).count() as u64;
        let interrupted_checks = self.pending.len() as u64 - missing_results;
        lock(self.statistics).unanswered =
            UnansweredChecks { missing_results, interrupted_checks, skipped_checks: skipped_count };
    }

    fn handle_event(&mut self, event: CheckEvent) {
        let mut pending = self.pending.remove(&event.check_id).expect("a client sends nothing after a final result");
        // `event.time` is a reading from before the result existed, long before if that thread was descheduled. The
        // order of checks and the waits need the time at which a caller has the result.
        let time = self.clock.read_offset();
        match event.update {
            CheckUpdate::Suspected | CheckUpdate::FirstMatch { .. } => {
                pending.suspected.get_or_insert(time);
                if event.update != CheckUpdate::Suspected {
                    pending.decided = Some(time);
                }
                self.pending.insert(event.check_id, pending);
            }
            CheckUpdate::Final(result) => {
                let PendingCheck { check, submitted, suspected, decided, checker, .. } = pending;
                let is_striped =
                    matches!(result, CheckResult::Listed { .. }) && checker.get_link_profile().stripe_count > 1;
                let outcome = CheckOutcome { result, submitted, end: time, suspected, decided, is_striped };
                lock(self.statistics).record_outcome(check.offset, S::is_harmless(&check.tag), &outcome);
                self.stream.handle_outcome(check, outcome);
            }
        }
    }
}
