//! The callers' handle to a client.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use blindlist_protocol::{Generation, LinkProfile};
use blindlist_runtime::{Now, lock};
use blindlist_url::{CheckTarget, MAX_URL_BYTES};

use crate::queue::{Check, CheckMode};
use crate::shared::ClientState;
use crate::{CallerId, ClientStatus, EventSink, ProtectionSink, Refusal, VerifiedFilterFile};

/// Submits checks to a client. It is cheap to clone and may be used from any thread other than the link thread.
#[derive(Clone)]
pub struct Checker {
    shared: Arc<ClientState>,
}

impl Checker {
    pub(crate) fn new(shared: Arc<ClientState>) -> Self {
        Self { shared }
    }

    pub(crate) fn get_shared(&self) -> &Arc<ClientState> {
        &self.shared
    }

    /// Starts a check of `url`, without blocking. `events` receives exactly one final update for `check_id`.
    ///
    /// Unless the disk takes over 50 ms, an answer that the prefilter or the cache gives is sent before this returns, and so is
    /// [`Suspected`](crate::CheckUpdate::Suspected) for a match in a prefilter of any age, unless the cache of `caller`
    /// proves the match false. Text without a host, such as `mailto:` and `data:` URLs, is not listed. Text that is not
    /// exactly one URL is listed or refused.
    pub fn submit_check(
        &self,
        now: Now,
        caller: CallerId,
        check_id: u64,
        url: &[u8],
        events: &(impl EventSink + Clone),
    ) {
        self.submit_with_mode(now, caller, check_id, CheckMode::Cancellable, url, events);
    }

    pub(crate) fn submit_with_mode(
        &self,
        now: Now,
        caller: CallerId,
        check_id: u64,
        mode: CheckMode,
        url: &[u8],
        events: &(impl EventSink + Clone),
    ) {
        let shared = self.get_shared();
        // The start of a URL that is too long proves nothing, but it can match the prefilter.
        let target = CheckTarget::parse(&url[..url.len().min(MAX_URL_BYTES)]).unwrap_or_default();
        let refusal = match target {
            _ if url.len() > MAX_URL_BYTES => Some(Refusal::UrlTooLong),
            CheckTarget { url: None, defect } => defect.map(Refusal::InvalidUrl),
            _ => None,
        };
        let mut check = Check::new(check_id, caller, target, now.time + shared.get_timeout(), events.clone());
        (check.mode, check.input_refusal, check.start_time) = (mode, refusal, now.time);
        check.is_extensible = shared.fixed_timeout.is_none();
        shared.start_check(now, check);
    }

    /// Withdraws the unsent lookups of a check. Its one final update is then [`Refusal::Cancelled`], unless the check
    /// has finished, or is moving to another version at this moment and finishes there.
    ///
    /// It applies only to checks of [`submit_check`](Self::submit_check), and to the oldest if several have `check_id`.
    pub fn cancel_check(&self, now: Now, caller: CallerId, check_id: u64) {
        if !lock(&self.shared.state).queue.cancel_check(now.time, caller, check_id) {
            self.shared
                .reads
                .refuse_checks(now.time, Refusal::Cancelled, 1, |check| check.is_cancellable_as(caller, check_id));
        }
    }

    /// Reports a wake or a change of network to a [`Client`](crate::Client), which starts new links that nobody can tie
    /// to the previous ones. Call it when the operating system reports either, and never because of a user's action.
    pub fn notify_network_change(&self) {
        self.shared.has_network_change.store(true, Ordering::Relaxed);
        self.shared.link_thread.notify_thread();
    }

    /// Returns the parameters with which the deployment was created.
    pub fn get_generation(&self) -> Generation {
        self.get_shared().trust.generation().clone()
    }

    /// Returns the sizes and times of the client's links. They change when the operators move to another link profile.
    pub fn get_link_profile(&self) -> LinkProfile {
        lock(&self.get_shared().state).link_profile.clone()
    }

    /// Returns the version of the prefilter that checks meet, also while the links do not follow it and no status names it.
    pub fn get_filter_number(&self) -> Option<u64> {
        lock(&self.get_shared().view).get_filter_number()
    }

    /// Returns the client's state.
    pub fn get_status(&self, now: Now) -> ClientStatus {
        let shared = self.get_shared();
        let (state, view) = (lock(&shared.state), lock(&shared.view));
        let is_updating = view.is_filter_updating();
        let filter_issue_time = view.get_filter().map(|filter| filter.version.manifest().issue_time);
        let issue_time = state.link_status.issue_time.or(filter_issue_time);
        ClientStatus {
            issue_time,
            protection: state.protection.get_protection(now.time, &view),
            version: view.get_fresh_version(now.time),
            list_age_seconds: issue_time.map(|time| now.unix_seconds.saturating_sub(time)),
            queued_lookups: state.queue.count_queued_lookups(),
            pending_details: state.queue.count_pending_details(),
            queue_capacity: state.queue.get_capacity(),
            filter_version: if is_updating || !shared.has_links {
                view.get_filter_number()
            } else {
                state.link_status.filter_version
            },
            needs_filter_file: state.link_status.needs_filter_file && !is_updating,
            download_fault: state.faults.download,
            storage_fault: state.faults.storage,
            ..state.link_status.clone()
        }
    }

    /// Sends the current protection to `sink`, and then each change.
    pub fn subscribe_to_protection(&self, sink: impl ProtectionSink) {
        lock(&self.shared.state).protection.add_sink(Box::new(sink));
    }

    /// Returns how long a result from `version` may be cached: zero if the version has expired or has been replaced.
    pub fn get_remaining_validity(&self, now: Now, version: u64) -> Duration {
        let expiry = lock(&self.get_shared().view).get_expiry(version).filter(|&expiry| expiry > now.time);
        expiry.map_or(Duration::ZERO, |expiry| expiry - now.time)
    }

    /// Returns how long a check may take before it is refused. New versions can double the default for a check.
    pub fn get_check_timeout(&self) -> Duration {
        self.get_shared().get_timeout()
    }

    /// Installs the result of [`FilterLoader::fetch_filter`](crate::FilterLoader::fetch_filter). Clients that install
    /// clones share memory.
    pub fn install_verified_file(&self, file: VerifiedFilterFile) {
        self.get_shared().install_file(file);
    }
}
