//! The state that the callers, the filter worker and the link thread share.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError, TryLockError};
use std::time::Duration;

use blindlist_protocol::{Generation, Trust};
use blindlist_runtime::Now;
use blindlist_url::MAX_EXPRESSION_COUNT;

use crate::filter::VersionedFilter;
use crate::queue::{Check, CheckQueue};
use crate::view::{CheckPlan, ListView};
use crate::{ClientOptions, ClientStatus, VerifiedFilterFile};

/// The link thread only ever tries these locks, so that no send waits for a caller.
pub(crate) struct Shared {
    pub trust: Arc<Trust>,
    pub timeout: Duration,
    pub state: Mutex<QueueState>,
    /// The only lock of a check that the prefilter answers.
    pub view: Mutex<ListView>,
    /// Installed prefilter files. They have their own lock because they decide which version the links name.
    pub filter_files: Mutex<Vec<VerifiedFilterFile>>,
}

/// What the queue's lock protects.
pub(crate) struct QueueState {
    pub queue: CheckQueue,
    pub link_status: ClientStatus,
    /// The files that the filter worker must apply, in order.
    pub filter_updates: Vec<VerifiedFilterFile>,
}

impl Shared {
    pub fn new(trust: Arc<Trust>, options: &ClientOptions) -> Self {
        let generation = trust.generation();
        let timeout = options.check_timeout.unwrap_or_else(|| get_default_timeout(generation));
        let request_count = (timeout.as_millis() / 2 / u128::from(generation.request_interval_ms)).clamp(1, 1 << 16);
        let capacity = request_count as usize * usize::from(generation.slots_per_request);
        let queue = CheckQueue::new(capacity, options.cache_capacity);
        let state = QueueState { queue, link_status: ClientStatus::default(), filter_updates: Vec::new() };
        let view = ListView::new(trust.generation().get_slot_kind()).into();
        Self { trust, timeout, state: state.into(), view, filter_files: Mutex::default() }
    }

    /// Answers a new or restarted `check` from the prefilter, or passes it to the queue with its lookups.
    pub fn start_check(&self, now: Now, mut check: Check) {
        loop {
            let view = lock(&self.view).clone();
            let targets = match view.plan_check(now, &mut check) {
                CheckPlan::NotListed { version } => return check.send_answer(now.time, version),
                CheckPlan::Lookups(targets) => Some(targets),
                CheckPlan::Wait => None,
            };
            let mut state = lock(&self.state);
            if lock(&self.view).get_revision() == view.get_revision() {
                return state.queue.submit_check(now.time, check, targets);
            }
        }
    }

    /// Plans the checks again that wait for a version or a prefilter.
    pub fn restart_checks(&self, read_clock: impl Fn() -> Now) {
        let checks = lock(&self.state).queue.take_unplanned_checks();
        checks.into_iter().for_each(|check| self.start_check(read_clock(), check));
    }

    /// Makes `filter` the prefilter of a client that has none, without waiting for the link thread to accept its file.
    pub fn set_first_filter(&self, filter: VersionedFilter) {
        let (_state, mut view) = (lock(&self.state), lock(&self.view));
        if view.get_filter().is_none() {
            let is_updating = view.is_filter_updating();
            view.replace_filter(Some(filter), is_updating);
        }
    }
}

/// Locks `mutex`. A panic of another caller does not make the client unusable.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Like [`lock`], but returns `None` if another thread holds `mutex`.
pub(crate) fn try_lock<T>(mutex: &Mutex<T>) -> Option<MutexGuard<'_, T>> {
    match mutex.try_lock() {
        Ok(guard) => Some(guard),
        Err(TryLockError::Poisoned(error)) => Some(error.into_inner()),
        Err(TryLockError::WouldBlock) => None,
    }
}

fn get_default_timeout(generation: &Generation) -> Duration {
    let interval = generation.request_interval();
    let largest_check = interval * (MAX_EXPRESSION_COUNT as u32).div_ceil(generation.slots_per_request.into());
    // Two waits for a tick, the time until a lost slot is given up, and the deadline of its repetition.
    let retry_time = 2 * interval + generation.deadline() * 5 / 2;
    retry_time.max(2 * Duration::from_millis(1500).max(largest_check.min(Duration::from_secs(15))).max(5 * interval))
}
