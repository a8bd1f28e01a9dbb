//! The callers' handle to a client.

use std::io::Read;
use std::sync::mpsc::Sender;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use blindlist_protocol::{Generation, Trust};
use blindlist_runtime::Now;
use blindlist_url::{CheckTarget, MAX_EXPRESSION_COUNT};
use serde::{Deserialize, Serialize};

use crate::filter::FilterState;
use crate::queue::{Check, CheckQueue};
use crate::{CallerId, CheckEvent, FilterError, Refusal, SharedFilters, SlotCounters, VerifiedFilterFile};

/// Settings that concern one client only. None of them changes what it sends.
#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// A check is refused this long after its submission. The queue holds what the slots carry in half of it.
    ///
    /// The default is 3 s, or longer if the client has too few slots for the largest URL or a tick above 300 ms.
    pub check_timeout: Option<Duration>,
    /// The verified answers that are cached for each caller until the version changes.
    pub cache_capacity: usize,
    /// The connection ID of the client's links, for a program that runs many clients on one socket. Random if `None`.
    pub route: Option<u32>,
    /// Clients that get clones of one value share the memory of their prefilters.
    pub shared_filters: SharedFilters,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self { check_timeout: None, cache_capacity: 2048, route: None, shared_filters: SharedFilters::default() }
    }
}

/// A client's state. `queued_lookups` depends on the user's activity and must stay on the device.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClientStatus {
    /// The version that checks are answered from, if there is a fresh one.
    pub version: Option<u64>,
    /// Whether every frontend of the client's groups has admitted it and is responding.
    pub is_connected: bool,
    /// The lookups that wait for a slot.
    pub queued_lookups: usize,
    /// The most lookups that may wait.
    pub queue_capacity: usize,
    /// The version of the prefilter.
    pub filter_version: Option<u64>,
    /// Whether the lane cannot bring the prefilter up to date, so that a static file must be installed.
    pub needs_filter_file: bool,
    /// What became of the slots, real and dummy.
    pub slots: SlotCounters,
}

/// What the callers' threads share with the link thread.
pub(crate) struct Shared {
    pub trust: Arc<Trust>,
    timeout: Duration,
    /// The link thread only ever tries this lock, so that no send waits for a caller.
    pub queue: Mutex<(CheckQueue, ClientStatus)>,
    /// Installed prefilter files. They have their own lock because they decide which version the links name.
    pub filter_files: Mutex<Vec<VerifiedFilterFile>>,
}

impl Shared {
    pub fn new(trust: Arc<Trust>, options: &ClientOptions) -> Self {
        let generation = trust.generation();
        let timeout = options.check_timeout.unwrap_or_else(|| get_default_timeout(generation));
        let request_count = (timeout.as_millis() / 2 / u128::from(generation.request_interval_ms)).clamp(1, 1 << 16);
        let capacity = request_count as usize * usize::from(generation.slots_per_request);
        let queue = CheckQueue::new(capacity, options.cache_capacity, FilterState::new(options.shared_filters.clone()));
        Self { trust, timeout, queue: Mutex::new((queue, ClientStatus::default())), filter_files: Mutex::default() }
    }
}

/// Locks `mutex`. A panic of another caller does not make the client unusable.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn get_default_timeout(generation: &Generation) -> Duration {
    let interval = generation.request_interval();
    let largest_check = interval * (MAX_EXPRESSION_COUNT as u32).div_ceil(generation.slots_per_request.into());
    2 * Duration::from_millis(1500).max(largest_check.min(Duration::from_secs(15))).max(5 * interval)
}

/// Submits checks to a client. It is cheap to clone and may be used from any thread other than the link thread.
#[derive(Clone)]
pub struct Checker {
    pub(crate) shared: Arc<Shared>,
}

impl Checker {
    /// Starts a check of `url`, without blocking. `events` receives exactly one final update for `check_id`.
    ///
    /// An answer that the prefilter or the cache gives is sent before this returns. Text without a host, such as
    /// `mailto:` and `data:` URLs, is not listed. Text that is not exactly one URL is listed or refused.
    pub fn submit_check(&self, now: Now, caller: CallerId, check_id: u64, url: &[u8], events: &Sender<CheckEvent>) {
        let parsed = CheckTarget::parse(url);
        let refusal = match parsed {
            Err(_) => Some(Refusal::UrlTooLong),
            Ok(CheckTarget { url: None, defect }) => defect.map(Refusal::InvalidUrl),
            Ok(_) => None,
        };
        let check =
            Check::new(check_id, caller, parsed.unwrap_or_default(), now.time + self.shared.timeout, events.clone());
        if let Some(reason) = refusal {
            check.send_refusal(now.time, reason);
        } else {
            lock(&self.shared.queue).0.submit_check(now.time, check);
        }
    }

    /// Returns the client's state.
    pub fn get_status(&self, now: Now) -> ClientStatus {
        let (queue, link_status) = &*lock(&self.shared.queue);
        ClientStatus {
            version: queue.get_fresh_version(now.time),
            queued_lookups: queue.count_queued_lookups(),
            queue_capacity: queue.get_capacity(),
            ..link_status.clone()
        }
    }

    /// Returns how long a check may take before it is refused.
    pub fn get_check_timeout(&self) -> Duration {
        self.shared.timeout
    }

    /// Verifies a static prefilter file and installs it. Returns the number of the version that it leads to.
    ///
    /// Install a snapshot first, then each following delta. Do so when [`ClientStatus::needs_filter_file`] is set, and
    /// never because of a check: the time of the download is visible on the network.
    ///
    /// A prefilter that checks can no longer use is freed before a snapshot is read. One that they still use stays until
    /// the snapshot replaces it, which takes twice the memory for that time.
    pub fn install_filter_file(&self, now: Now, contents: impl Read) -> Result<u64, FilterError> {
        let file = VerifiedFilterFile::verify(&self.shared.trust, now, contents, |snapshot_number| {
            let queue = &mut lock(&self.shared.queue).0;
            let fresh_number = queue.get_fresh_version(now.time);
            queue.filter.drop_if_obsolete(snapshot_number, fresh_number);
        })?;
        let number = file.get_version_number();
        self.install_verified_file(file);
        Ok(number)
    }

    /// Verifies and decodes a static prefilter file, which any client with the same configuration can then install.
    pub fn verify_filter_file(&self, now: Now, contents: impl Read) -> Result<VerifiedFilterFile, FilterError> {
        VerifiedFilterFile::verify(&self.shared.trust, now, contents, |_| ())
    }

    /// Installs a file from [`verify_filter_file`](Self::verify_filter_file). Clients that install clones share memory.
    pub fn install_verified_file(&self, file: VerifiedFilterFile) {
        let mut files = lock(&self.shared.filter_files);
        if !files.iter().any(|other| other.is_same_file(&file)) {
            files.push(file);
        }
    }
}
