//! The one state that a program shows to its user, and the notification of its changes.

use std::sync::mpsc::Sender;
use std::time::Duration;

use blindlist_protocol::{LinkProfile, SlotKind};
use blindlist_runtime::Time;
use blindlist_table::SUBTABLE_COUNT;
use blindlist_url::MAX_EXPRESSION_COUNT;
use serde::{Deserialize, Serialize};

use crate::view::ListView;
use crate::{DownloadFault, SlotCounters};

/// Lookups count as failing once all slots of this time, and of at least two requests, have failed.
const SLOT_FAILURE_TIME: Duration = Duration::from_secs(3);

/// What a client can do for its user.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "state", content = "cause", rename_all = "snake_case")]
pub enum Protection {
    /// Checks get verified answers from a fresh version.
    Protected,
    /// Listed URLs are still found or suspected, but checks are slow or refused, and the newest entries may be missed.
    Degraded(ProtectionCause),
    /// An ordinary URL is refused, and a listed one is not suspected.
    Off(ProtectionCause),
}

impl Default for Protection {
    fn default() -> Self {
        Self::Off(ProtectionCause::Connecting)
    }
}

impl Protection {
    /// Returns the cause of a state other than [`Protected`](Self::Protected).
    pub fn get_cause(self) -> Option<ProtectionCause> {
        match self {
            Self::Protected => None,
            Self::Degraded(cause) | Self::Off(cause) => Some(cause),
        }
    }
}

/// Why a client is not [`Protection::Protected`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum ProtectionCause {
    /// The client has had no fresh version for less than 3 s, as after a start or a wake. Checks wait.
    Connecting,
    /// An operator has sent nothing since a request timed out.
    OperatorUnreachable,
    /// An operator admits no more clients.
    ServiceFull,
    /// The operators respond, but do not both serve and vouch for one version.
    NoFreshVersion,
    /// The operators respond, but refuse every slot or send invalid shares.
    LookupsFailing,
    /// The prefilter of the current version has not been loaded yet.
    PrefilterLoading,
    /// No source has delivered it. [`ClientStatus::download_fault`](crate::ClientStatus::download_fault) has the cause.
    DownloadFailed,
    /// The program, a mirror or the backoff has postponed its download.
    DownloadDeferred,
    /// The client runs [without links](crate::ClientOptions::disable_links), and its latest update has succeeded.
    LinksDisabled,
    /// The client has stopped.
    Stopped,
}

/// Takes the changes of a client's [`Protection`].
pub trait ProtectionSink: Send + 'static {
    /// Queues `protection` and returns at once, with `false` to unsubscribe. The client holds its locks meanwhile.
    fn send_protection(&self, protection: Protection) -> bool;

    /// Returns whether the sink can be dropped before the next change.
    fn is_closed(&self) -> bool {
        false
    }
}

impl ProtectionSink for Sender<Protection> {
    fn send_protection(&self, protection: Protection) -> bool {
        self.send(protection).is_ok()
    }
}

/// Derives the protection from the state of the links and of the prefilter. No check changes it.
pub(crate) struct ProtectionMonitor {
    needs_filter: bool,
    /// Whether the queue holds the lookups of the largest URL without a prefilter.
    has_slots_for_any_url: bool,
    max_failed_slot_count: u64,
    /// The counters at the time when a slot was last verified.
    verified_counters: SlotCounters,
    link_cause: Option<ProtectionCause>,
    /// Applies while the prefilter is not current.
    filter_cause: ProtectionCause,
    /// The time of the latest report.
    pub report_time: Time,
    /// What `sinks` received last.
    reported: Protection,
    sinks: Vec<Box<dyn ProtectionSink>>,
}

impl ProtectionMonitor {
    pub fn new(link_profile: &LinkProfile, queue_capacity: usize) -> Self {
        let slots_per_expression = if link_profile.slot_kind == SlotKind::Located { SUBTABLE_COUNT } else { 1 };
        let request_count = (SLOT_FAILURE_TIME.as_millis() as u64 / u64::from(link_profile.request_interval_ms)).max(2);
        Self {
            needs_filter: link_profile.prefilter_bits.is_some(),
            has_slots_for_any_url: queue_capacity >= MAX_EXPRESSION_COUNT * slots_per_expression,
            max_failed_slot_count: request_count * u64::from(link_profile.slots_per_request),
            verified_counters: SlotCounters::default(),
            link_cause: Some(ProtectionCause::Connecting),
            filter_cause: ProtectionCause::PrefilterLoading,
            report_time: Time::default(),
            reported: Protection::default(),
            sinks: Vec::new(),
        }
    }

    /// Takes the limits of another profile of the same deployment.
    pub fn set_link_profile(&mut self, link_profile: &LinkProfile, queue_capacity: usize) {
        Self {
            has_slots_for_any_url: self.has_slots_for_any_url,
            max_failed_slot_count: self.max_failed_slot_count,
            ..
        } = Self::new(link_profile, queue_capacity);
    }

    /// Records why the links can answer no lookup. Call [`report_change`](Self::report_change) afterwards.
    pub fn set_link_state(&mut self, cause: Option<ProtectionCause>, counters: SlotCounters) {
        let count_verified = |counters: SlotCounters| counters.on_time + counters.late;
        let count_failed = |counters: SlotCounters| counters.refused + counters.lost + counters.invalid;
        if count_verified(counters) != count_verified(self.verified_counters) || cause.is_some() {
            self.verified_counters = counters;
        }
        let is_failing = count_failed(counters) >= count_failed(self.verified_counters) + self.max_failed_slot_count;
        self.link_cause = cause.or(is_failing.then_some(ProtectionCause::LookupsFailing));
    }

    /// Call [`report_change`](Self::report_change) afterwards.
    pub fn set_download_fault(&mut self, fault: Option<DownloadFault>) {
        self.filter_cause = match fault {
            None => ProtectionCause::PrefilterLoading,
            Some(DownloadFault::Deferred | DownloadFault::BudgetExhausted) => ProtectionCause::DownloadDeferred,
            Some(_) => ProtectionCause::DownloadFailed,
        };
    }

    pub fn get_protection(&self, now: Time, view: &ListView) -> Protection {
        let is_filter_missing = self.needs_filter
            && (view.get_fresh_filter_number(now).is_none() || view.is_filter_behind(now) || view.is_filter_damaged());
        // The version can expire, as during a sleep, before the link thread reports that.
        let version_cause = view.get_fresh_version(now).is_none().then_some(ProtectionCause::Connecting);
        let add_download_fault =
            |cause| if cause == ProtectionCause::PrefilterLoading { self.filter_cause } else { cause };
        let link_cause = self.link_cause.map(add_download_fault).or(version_cause);
        match link_cause.or(is_filter_missing.then_some(self.filter_cause)) {
            None => Protection::Protected,
            Some(cause @ ProtectionCause::Stopped) => Protection::Off(cause),
            Some(cause) if view.get_filter().is_some() || link_cause.is_none() && self.has_slots_for_any_url => {
                Protection::Degraded(cause)
            }
            Some(cause) => Protection::Off(cause),
        }
    }

    /// Sends the protection to every sink if it has changed.
    pub fn report_change(&mut self, now: Time, view: &ListView) {
        self.report_time = self.report_time.max(now);
        let protection = self.get_protection(self.report_time, view);
        if std::mem::replace(&mut self.reported, protection) != protection {
            self.sinks.retain(|sink| sink.send_protection(protection));
        }
    }

    /// Sends the current protection to `sink`, and later each change.
    pub fn add_sink(&mut self, sink: Box<dyn ProtectionSink>) {
        self.sinks.retain(|sink| !sink.is_closed());
        if sink.send_protection(self.reported) {
            self.sinks.push(sink);
        }
    }
}
