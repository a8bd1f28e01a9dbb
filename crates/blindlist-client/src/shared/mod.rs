//! The state that the callers, the filter worker and the link thread share.

mod filter_work;
mod pending_reads;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::Duration;

use blindlist_protocol::{Directory, KeyStatement, LinkProfile, SavedVersion, Signed, Trust};
use blindlist_runtime::{Now, Time, lock};
use blindlist_url::MAX_EXPRESSION_COUNT;

use self::pending_reads::PendingReads;
use crate::prefilter::{ClientStore, Faults, VersionedFilter};
use crate::protection::ProtectionMonitor;
use crate::queue::{Check, CheckQueue, FreshVersion, SlotRate};
use crate::view::{CheckPlan, ListView};
use crate::{
    ClientOptions, ClientStatus, ProtectionCause, Refusal, SharedFilters, SlotCounters, VerifiedConfig,
    VerifiedFilterFile,
};

/// The link thread only ever tries these locks, so that no send waits for a caller.
pub(crate) struct ClientState {
    pub trust: Arc<Trust>,
    /// See [`ClientOptions::check_timeout`].
    pub fixed_timeout: Option<Duration>,
    /// The timeout of a new check.
    timeout_ns: AtomicU64,
    pub has_links: bool,
    pub state: Mutex<QueueState>,
    /// The only lock of a check that the prefilter answers.
    pub view: Mutex<ListView>,
    /// Installed prefilter files. They have their own lock because they decide which version the links name.
    pub filter_files: Mutex<Vec<VerifiedFilterFile>>,
    /// A configuration with the same trust anchors, whose directories the link thread has not taken.
    pub new_config: Mutex<Option<Box<VerifiedConfig>>>,
    /// What the loader has fetched for the current links, by operator.
    pub published_directories: Mutex<Vec<[Arc<Directory>; 2]>>,
    /// The locations that the loader of a [`Client`](crate::Client) adopts whenever it is interrupted.
    pub filter_sources: Mutex<Vec<String>>,
    /// The fetcher of that loader.
    pub fetcher: OnceLock<Weak<dyn crate::Fetcher>>,
    pub store: Arc<dyn ClientStore>,
    pub filters: SharedFilters,
    pub reads: Arc<PendingReads>,
    /// Whether the loader has yet to install the prefilter of the state directory, or to find that there is none.
    pub is_stored_filter_pending: AtomicBool,
    /// Whether the program has reported a change of network that the link thread has not handled.
    pub has_network_change: AtomicBool,
    /// Without links, returns whether the device has got another address or has been suspended since the last call.
    pub poll_network: OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
    pub is_stopped: AtomicBool,
    pub link_thread: Notifier,
    pub queue_worker: Notifier,
    pub filter_worker: Notifier,
    pub filter_loader: Notifier,
    /// Makes the loader of a client without links read the pointer.
    pub update_request: Notifier,
}

/// Wakes one of the client's threads. A simulated client has none.
#[derive(Default)]
pub(crate) struct Notifier(OnceLock<Box<dyn Fn() + Send + Sync>>);

impl Notifier {
    /// Sets the function that wakes the thread. It must not block.
    pub fn register_thread(&self, wake: impl Fn() + Send + Sync + 'static) {
        self.0.get_or_init(|| Box::new(wake));
    }

    pub fn is_registered(&self) -> bool {
        self.0.get().is_some()
    }

    pub fn notify_thread(&self) {
        self.0.get().inspect(|wake| wake());
    }
}

/// What the queue's lock protects.
pub(crate) struct QueueState {
    pub queue: CheckQueue,
    /// The profile that the links have last chosen, or else the first.
    pub link_profile: LinkProfile,
    /// Whether the links are moving to the groups of a profile.
    pub is_moving: bool,
    pub link_status: ClientStatus,
    /// The served child of the prefilter's version, if the lane cannot carry its delta and its files are overdue.
    pub large_successor: Option<Arc<SavedVersion>>,
    pub protection: ProtectionMonitor,
    /// The files that the filter worker must apply, in order.
    pub filter_updates: Vec<VerifiedFilterFile>,
    pub faults: Faults,
    /// Whether the links ask the loader for [`ClientState::published_directories`].
    pub needs_directories: bool,
    /// Whether exactly one operator has stopped responding, so that the links learn of no new version.
    pub is_operator_silent: bool,
    pub unsaved_statements: Vec<Signed<KeyStatement>>,
}

impl ClientState {
    pub fn new(trust: Arc<Trust>, store: Arc<dyn ClientStore>, options: &ClientOptions) -> Self {
        let link_profile = trust.link_profile();
        let timeout = options.check_timeout.unwrap_or_else(|| get_default_timeout(link_profile));
        let capacity = get_queue_capacity(link_profile, timeout);
        let queue = CheckQueue::new(SlotRate::new(link_profile), capacity, options.cache_capacity);
        let view = ListView::new(link_profile.slot_kind, queue.answered_version.clone()).into();
        let state = QueueState {
            queue,
            link_profile: link_profile.clone(),
            is_moving: false,
            link_status: ClientStatus::default(),
            large_successor: None,
            protection: ProtectionMonitor::new(link_profile, capacity),
            filter_updates: Vec::new(),
            faults: Faults::default(),
            needs_directories: false,
            is_operator_silent: false,
            unsaved_statements: Vec::new(),
        };
        Self {
            trust,
            fixed_timeout: options.check_timeout,
            timeout_ns: convert_timeout(timeout).into(),
            has_links: true,
            state: state.into(),
            view,
            filter_files: Mutex::default(),
            new_config: Mutex::default(),
            published_directories: Mutex::default(),
            filter_sources: Mutex::default(),
            fetcher: OnceLock::new(),
            store,
            filters: options.shared_filters.clone(),
            reads: Arc::default(),
            is_stored_filter_pending: false.into(),
            has_network_change: false.into(),
            poll_network: OnceLock::new(),
            is_stopped: false.into(),
            link_thread: Notifier::default(),
            queue_worker: Notifier::default(),
            filter_worker: Notifier::default(),
            filter_loader: Notifier::default(),
            update_request: Notifier::default(),
        }
    }

    /// Returns how long a new check may take.
    pub fn get_timeout(&self) -> Duration {
        Duration::from_nanos(self.timeout_ns.load(Ordering::Relaxed))
    }

    /// Sizes the queue and the timeout for `link_profile`, and gives queued checks that timeout if it is longer.
    ///
    /// While the links `is_moving` to other groups they send no slots, so the timeout includes the time for that.
    pub fn set_link_profile(&self, state: &mut QueueState, link_profile: &LinkProfile, is_moving: bool) {
        let default_timeout = get_default_timeout(link_profile);
        let capacity = get_queue_capacity(link_profile, self.fixed_timeout.unwrap_or(default_timeout));
        let move_time = link_profile.get_move_timeout() * is_moving.into();
        let timeout = self.fixed_timeout.unwrap_or(default_timeout + move_time);
        self.timeout_ns.store(convert_timeout(timeout), Ordering::Relaxed);
        state.queue.set_slot_rate(SlotRate::new(link_profile), capacity, timeout);
        state.protection.set_link_profile(link_profile, capacity);
        (state.link_profile, state.is_moving) = (link_profile.clone(), is_moving);
    }

    /// Refuses every check from `now`, and reports that protection is off.
    pub fn stop_checks(&self, now: Time) {
        self.reads.refuse_checks(now, Refusal::Stopped, usize::MAX, |_| true);
        let QueueState { queue, protection, .. } = &mut *lock(&self.state);
        lock(&self.view).set_version(FreshVersion::default(), None, false);
        protection.set_link_state(Some(ProtectionCause::Stopped), SlotCounters::default());
        protection.report_change(now, &lock(&self.view));
        queue.set_global_refusal(now, Some(Refusal::Stopped));
        queue.set_version(FreshVersion::default());
    }

    pub fn stop_threads(&self) {
        self.reads.stop_threads();
        self.is_stopped.store(true, Ordering::Relaxed);
        [&self.link_thread, &self.queue_worker, &self.filter_worker, &self.filter_loader]
            .into_iter()
            .for_each(Notifier::notify_thread);
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(Ordering::Relaxed)
    }

    /// Passes `file` to the link thread, which decides when it applies.
    pub fn install_file(&self, file: VerifiedFilterFile) {
        if let Some(filter) = file.get_snapshot() {
            self.set_first_filter(filter);
        }
        let mut files = lock(&self.filter_files);
        if !files.iter().any(|other| other.is_same_file(&file)) {
            files.push(file);
        }
        drop(files);
        self.link_thread.notify_thread();
    }

    /// Answers a new or restarted `check` from the prefilter, or passes it to the queue with its lookups.
    pub fn start_check(&self, now: Now, mut check: Check) {
        loop {
            let view = lock(&self.view).clone();
            if !view.load_matches(&mut check) && self.reads.client.get().is_some() {
                return self.reads.submit_check(self, now.time, check);
            }
            let targets = match view.plan_check(now, &mut check) {
                _ if let Some(reason) = check.input_refusal => {
                    check.report_suspected(now.time);
                    return check.send_refusal(now.time, reason);
                }
                CheckPlan::NotListed { version } if view.answered_version.record_answer(version.number) => {
                    return check.send_answer(now.time, version);
                }
                CheckPlan::NotListed { .. } => continue,
                CheckPlan::Lookups(targets) => Some(targets),
                CheckPlan::Wait => None,
            };
            check.is_filter_pending = view.get_filter().is_none()
                && (targets.is_none() || self.is_stored_filter_pending.load(Ordering::SeqCst));
            let mut state = lock(&self.state);
            if lock(&self.view).get_revision() == view.get_revision() {
                let previous_deadline = state.queue.get_next_deadline();
                state.queue.submit_check(now.time, check, targets);
                if state.queue.get_next_deadline() != previous_deadline {
                    self.queue_worker.notify_thread();
                }
                return;
            }
        }
    }

    pub fn set_faults(&self, update: impl FnOnce(&mut Faults)) {
        let QueueState { faults, protection, .. } = &mut *lock(&self.state);
        update(faults);
        protection.set_download_fault(faults.download);
        protection.report_change(protection.report_time, &lock(&self.view));
    }

    /// Reports the protection after a change of the prefilter. The link thread must not call this.
    pub fn update_protection(&self, now: Time) {
        lock(&self.state).protection.report_change(now, &lock(&self.view));
    }

    /// Plans the checks again that wait for a version or a prefilter.
    pub fn restart_checks(&self, read_clock: impl Fn() -> Now) {
        let checks = lock(&self.state).queue.take_unplanned_checks();
        for check in checks {
            // A job may have read its clock before the check started, when an expired version was still fresh.
            let now = read_clock();
            self.start_check(Now { time: now.time.max(check.start_time), ..now }, check);
        }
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

fn convert_timeout(timeout: Duration) -> u64 {
    timeout.as_nanos().try_into().unwrap_or(u64::MAX)
}

/// Returns the lookups that the slots carry in half of `timeout`.
fn get_queue_capacity(link_profile: &LinkProfile, timeout: Duration) -> usize {
    let request_count = (timeout.as_millis() / 2 / u128::from(link_profile.request_interval_ms)).clamp(1, 1 << 16);
    request_count as usize * usize::from(link_profile.slots_per_request)
}

fn get_default_timeout(link_profile: &LinkProfile) -> Duration {
    let interval = link_profile.request_interval();
    let largest_check = interval * (MAX_EXPRESSION_COUNT as u32).div_ceil(link_profile.slots_per_request.into());
    // Two waits for a tick, the time until a lost slot is given up, and the deadline of its repetition.
    let retry_time = 2 * interval + link_profile.deadline() * 5 / 2;
    // A long detail takes a second round trip, which a new version or a loss can repeat too.
    let retry_time = retry_time * if link_profile.stripe_count > 1 { 2 } else { 1 };
    // Without a prefilter, the largest check must be answered in time behind the full queue of another caller.
    let answer_time = link_profile.deadline() * link_profile.prefilter_bits.is_none().into();
    retry_time.max(
        2 * Duration::from_millis(1500)
            .max((largest_check + answer_time).min(Duration::from_secs(15)))
            .max(5 * interval),
    )
}
