//! The callers' handle to a client.

use std::borrow::Cow;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::sync::{Arc, PoisonError, RwLock};
use std::time::Duration;

use blindlist_protocol::Generation;
use blindlist_runtime::{Now, lock};
use blindlist_url::{CheckTarget, MAX_URL_BYTES};
use serde::{Deserialize, Serialize};

use crate::queue::Check;
use crate::shared::Shared;
use crate::{
    CallerId, DownloadFault, EventSink, Fetcher, Protection, ProtectionSink, Refusal, SharedFilters, SlotCounters,
    StorageFault, VerifiedFilterFile,
};

/// Settings that concern one client only.
#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// A check is refused this long after its submission. The queue holds what the slots carry in half of it.
    ///
    /// The default is 3 s, or longer if the client has too few slots for the largest URL, a tick above 300 ms, or a
    /// deadline that leaves no time to repeat a lost slot.
    /// Without a fresh version, or while an operator is silent, a check is refused within 3 s, whatever this value.
    pub check_timeout: Option<Duration>,
    /// The verified answers that are cached for each caller until the version changes.
    pub cache_capacity: usize,
    /// The connection ID of the client's links, for a program that runs many clients on one socket. Random if `None`.
    pub route: Option<u32>,
    /// Clients that get clones of one value share the memory of their prefilters.
    pub shared_filters: SharedFilters,
    /// Where a [`Client`](crate::Client) keeps the prefilter and the operators' directories between runs. It holds only
    /// public data, and may be deleted while no client uses it. Without one, every start needs a snapshot.
    pub state_directory: Option<PathBuf>,
    /// The `http(s)` URLs or directories from which a [`Client`](crate::Client) loads static prefilter files, in order of
    /// preference. `{generation}` stands for the generation's number. A generation with a prefilter needs one.
    pub filter_sources: Vec<String>,
    /// Fetches the URLs of `filter_sources` in place of the built-in HTTP client.
    pub fetcher: Option<Arc<dyn Fetcher>>,
    /// Runs a [`Client`](crate::Client) without links, for a device that cannot send in every tick.
    ///
    /// It saves the links' 1.35 MB an hour and their wake-ups. It is off because every check then ends with
    /// [`Refusal::LinksDisabled`], suspected or not, and because the times of [`Checker::update_prefilter`] follow the
    /// user's activity. See `journal/protection-state.md`.
    pub disable_links: bool,
    /// The UDP address of a [`Client`](crate::Client). The default is a free port, and a new one on each network.
    pub bind_address: Option<SocketAddr>,
    /// `http://[USER:PASSWORD@]HOST:PORT`, for the streams that replace blocked UDP. The default is the system's proxy.
    pub proxy: Option<String>,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            check_timeout: None,
            cache_capacity: 2048,
            route: None,
            shared_filters: SharedFilters::default(),
            state_directory: None,
            filter_sources: Vec::new(),
            fetcher: None,
            disable_links: false,
            bind_address: None,
            proxy: None,
        }
    }
}

/// A client's state. `queued_lookups` depends on the user's activity and must stay on the device.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClientStatus {
    /// What the client can do for its user. The other fields are its details.
    pub protection: Protection,
    /// The version that checks are answered from, if there is a fresh one.
    pub version: Option<u64>,
    /// The Unix time at which the publisher issued the version that slots name, or else the prefilter's.
    pub issue_time: Option<u64>,
    /// The time since `issue_time`, by the wall clocks. It grows while an operator holds back new versions.
    pub list_age_seconds: Option<u64>,
    /// Whether every frontend of the client's groups has admitted it and is responding.
    pub is_connected: bool,
    /// The frontends that the client reaches by a stream, because UDP is not answered.
    pub stream_count: usize,
    /// The lookups that wait for a slot.
    pub queued_lookups: usize,
    /// The most lookups that may wait.
    pub queue_capacity: usize,
    /// The newest version that both operators serve.
    pub served_version: Option<u64>,
    /// The version of the prefilter.
    pub filter_version: Option<u64>,
    /// Whether the lane cannot bring the prefilter up to date, so that the client downloads static files.
    pub needs_filter_file: bool,
    /// Why the last attempt at a needed download has failed.
    pub download_fault: Option<DownloadFault>,
    /// Why the state directory is not written.
    pub storage_fault: Option<StorageFault>,
    /// What became of the slots, real and dummy.
    pub slots: SlotCounters,
}

/// Submits checks to a client. It is cheap to clone and may be used from any thread other than the link thread.
///
/// That of a [`Client`](crate::Client) follows the client from one generation to the next.
#[derive(Clone)]
pub struct Checker {
    target: Target,
}

#[derive(Clone)]
enum Target {
    /// One node. A load generator reads the status of very many, and saves a cache miss on each.
    Node(Arc<Shared>),
    /// The node that a client has made its active one.
    Active(Arc<RwLock<Arc<Shared>>>),
}

impl Checker {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self { target: Target::Node(shared) }
    }

    /// Returns a handle that uses whichever node `active` holds at the time.
    pub(crate) fn follow_active(active: Arc<RwLock<Arc<Shared>>>) -> Self {
        Self { target: Target::Active(active) }
    }

    /// Makes `shared` the node of the handles that follow `active`, and of their subscriptions.
    pub(crate) fn set_active(active: &RwLock<Arc<Shared>>, shared: &Arc<Shared>) {
        let mut active = active.write().unwrap_or_else(PoisonError::into_inner);
        lock(&active.state).protection.move_sinks(&mut lock(&shared.state).protection);
        *active = Arc::clone(shared);
    }

    pub(crate) fn get_shared(&self) -> Cow<'_, Arc<Shared>> {
        match &self.target {
            Target::Node(shared) => Cow::Borrowed(shared),
            Target::Active(active) => Cow::Owned(Arc::clone(&active.read().unwrap_or_else(PoisonError::into_inner))),
        }
    }

    /// Starts a check of `url`, without blocking. `events` receives exactly one final update for `check_id`.
    ///
    /// An answer that the prefilter or the cache gives is sent before this returns, and so is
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
        let shared = self.get_shared();
        // The start of a URL that is too long proves nothing, but it can match the prefilter.
        let target = CheckTarget::parse(&url[..url.len().min(MAX_URL_BYTES)]).unwrap_or_default();
        let refusal = match target {
            _ if url.len() > MAX_URL_BYTES => Some(Refusal::UrlTooLong),
            CheckTarget { url: None, defect } => defect.map(Refusal::InvalidUrl),
            _ => None,
        };
        let mut check = Check::new(check_id, caller, target, now.time + shared.timeout, events.clone());
        if let Some(reason) = refusal {
            let view = lock(&shared.view).clone();
            view.plan_check(now, &mut check);
            check.report_suspected(now.time);
            check.send_refusal(now.time, reason);
        } else {
            shared.start_check(now, check);
        }
    }

    /// Withdraws the unsent lookups of a check. Its one final update is then [`Refusal::Cancelled`], unless the check
    /// has finished, or is moving to another version or generation at this moment and finishes there.
    pub fn cancel_check(&self, now: Now, caller: CallerId, check_id: u64) {
        lock(&self.get_shared().state).queue.cancel_check(now.time, caller, check_id);
    }

    /// Reports a wake or a change of network to a [`Client`](crate::Client), which starts new links that nobody can tie
    /// to the previous ones. Call it when the operating system reports either, and never because of a user's action.
    pub fn notify_network_change(&self) {
        let shared = self.get_shared();
        shared.has_network_change.store(true, Ordering::Relaxed);
        shared.link_thread.notify_thread();
    }

    /// Returns the generation that checks are answered from. Version numbers are comparable only within one.
    pub fn get_generation(&self) -> Generation {
        self.get_shared().trust.generation().clone()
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
        let add_sink = |shared: &Shared| lock(&shared.state).protection.add_sink(Box::new(sink));
        match &self.target {
            Target::Node(shared) => add_sink(shared),
            Target::Active(active) => add_sink(&active.read().unwrap_or_else(PoisonError::into_inner)),
        }
    }

    /// Returns how long a result from `version` may be cached: zero if the version has expired or has been replaced.
    pub fn get_remaining_validity(&self, now: Now, version: u64) -> Duration {
        let expiry = lock(&self.get_shared().view).get_expiry(version).filter(|&expiry| expiry > now.time);
        expiry.map_or(Duration::ZERO, |expiry| expiry - now.time)
    }

    /// Returns how long a check may take before it is refused.
    pub fn get_check_timeout(&self) -> Duration {
        self.get_shared().timeout
    }

    /// Installs the result of [`FilterLoader::fetch_filter`](crate::FilterLoader::fetch_filter). Clients that install
    /// clones share memory.
    pub fn install_verified_file(&self, file: VerifiedFilterFile) {
        self.get_shared().install_file(file);
    }
}
