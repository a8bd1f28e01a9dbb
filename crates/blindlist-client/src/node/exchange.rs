//! The exchange between the links and the queue. The link thread only tries the locks, and never reads the prefilter.

use std::sync::Arc;
use std::time::Duration;

use blindlist_runtime::{Now, Time, try_lock};

use super::ClientNode;
use super::profile::ProfileState;
use crate::keys::KeyTracker;
use crate::operator_link::OperatorLink;
use crate::queue::{FreshVersion, Lookup, SlotOutcome};
use crate::shared::QueueState;
use crate::versions::VersionTracker;
use crate::{ClientStatus, ProtectionCause, Refusal};

/// How often a client with a long tick and no other thread looks for installed prefilter files and expired checks.
const QUEUE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How long after a start, a wake or an expiry checks wait for a fresh version. Later ones are refused on arrival.
pub(super) const VERSION_TIMEOUT: Duration = Duration::from_millis(2800);
/// Checks wait for an update of the prefilter, so one that takes longer than this degrades the protection.
const FILTER_UPDATE_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns until when checks are answered from the version that slots have named with `number`.
fn get_answer_expiry(versions: &VersionTracker, keys: &KeyTracker, number: u64) -> Time {
    keys.limit_expiry(versions.get_chosen_id(number), versions.get_expiry(number))
}

impl ClientNode {
    /// Makes the node take installed prefilter files at once rather than at its next exchange with the queue.
    pub fn request_exchange(&mut self, now: Time) {
        self.exchange_time = self.exchange_time.min(now);
    }

    /// Makes the node call `wake` when it needs [`request_exchange`](Self::request_exchange), instead of polling.
    ///
    /// `wake` runs on any thread, and must not block.
    pub fn set_waker(&mut self, wake: impl Fn() + Send + Sync + 'static) {
        self.shared.link_thread.register_thread(wake);
    }

    /// Makes checks wait briefly for a prefilter that is being loaded. It holds for the current links.
    pub(crate) fn expect_filter(&mut self, now: Time) {
        self.filter_deadline = now + VERSION_TIMEOUT;
    }

    pub(super) fn expire_slots(&mut self, now: Time) {
        self.slots.expire_requests(now, self.links.each_ref().map(OperatorLink::get_serving_mask));
    }

    /// Gives the queue the version and the outcomes, and takes a lookup, if there is one, for each of `lookup_count` slots.
    ///
    /// Returns `None` if another thread holds a lock.
    pub(super) fn exchange_with_queue(&mut self, now: Time, lookup_count: usize) -> Option<Vec<Option<Lookup>>> {
        self.expire_slots(now);
        let mut state = try_lock(&self.shared.state)?;
        let (link_profile, is_moving) = (self.link_profile(), self.profile_state != ProfileState::Settled);
        let has_changed = (&state.link_profile, state.is_moving) != (link_profile, is_moving);
        if has_changed && self.profile_state != ProfileState::Undrawn {
            self.shared.set_link_profile(&mut state, link_profile, is_moving);
        }
        let QueueState { queue, link_status: status, protection, filter_updates, unsaved_statements, .. } = &mut *state;
        let number = self.versions.get_fresh_version().number;
        let version = FreshVersion { number, valid_until: get_answer_expiry(&self.versions, &self.keys, number) };
        let has_new_files = !self.versions.filter_updates.is_empty();
        let mut view = try_lock(&self.shared.view)?;
        if let Some(time) = self.versions.get_filter_lag_time() {
            self.filter_deadline = self.filter_deadline.max(time + VERSION_TIMEOUT);
        }
        view.set_filter_deadline(self.filter_deadline);
        view.set_update_deadline(now + FILTER_UPDATE_TIMEOUT);
        let filter_validity = self.versions.get_filter_validity();
        view.set_filter_validity(filter_validity.map(|(id, expiry)| (id, self.keys.limit_expiry(Some(id), expiry))));
        view.compare_filter_history(self.versions.get_current().map(|current| current.manifest()));
        view.set_version(version, self.versions.get_current().map(|current| current.id()), has_new_files);
        let is_filter_updating = view.is_filter_updating();
        let filter_number = view.get_filter_number().filter(|_| !view.is_filter_damaged());
        self.version_deadline =
            (now >= version.valid_until).then(|| self.version_deadline.unwrap_or(now + VERSION_TIMEOUT));
        let (global_refusal, cause) = self.find_outage(now).unzip();
        let is_failing = self.versions.get_dummy_version().is_some() || self.slots.stripe_health.has_failing_stripe();
        protection.set_link_state(cause.or(is_failing.then_some(ProtectionCause::LookupsFailing)), self.slots.counters);
        protection.report_change(now, &view);
        drop(view);
        let has_unsaved_state = !self.keys.unsaved_statements.is_empty();
        unsaved_statements.append(&mut self.keys.unsaved_statements);
        filter_updates.append(&mut self.versions.filter_updates);
        if !is_filter_updating && filter_number != self.versions.get_filter_number() {
            self.versions.discard_filter();
        }
        let no_fresh_version = Refusal::NoFreshVersion { filter_age: None };
        if self.versions.take_history_change() {
            // The queue knows versions by number, so nothing of the previous history may remain in it or in flight.
            self.slots.expire_requests(Time::MAX, [0; 2]);
            self.slots.outcomes.iter_mut().for_each(|(_, outcome)| *outcome = Err(no_fresh_version));
            queue.set_version(FreshVersion::default());
        }
        for (lookup, result) in self.slots.outcomes.drain(..) {
            let expiry = get_answer_expiry(&self.versions, &self.keys, lookup.version);
            queue.accept_outcome(now, SlotOutcome { lookup, result, expiry });
        }
        queue.update_expiry(|number| get_answer_expiry(&self.versions, &self.keys, number));
        queue.set_version(version);
        queue.accept_refusal(now, global_refusal);
        *status = self.create_status();
        self.exchange_time = self.get_next_exchange_time(now, version.valid_until, status.needs_filter_file);
        let get_stripe = |slot_index| self.slots.get_stripe(self.sequence, slot_index);
        let lookups = (0..lookup_count as u16).map(|index| queue.take_lookup(now, get_stripe(index))).collect();
        let has_deferred_work = queue.has_deferred_work(now);
        self.has_filter_work |=
            has_new_files || has_unsaved_state || has_deferred_work || !is_filter_updating && queue.needs_planning(now);
        let needs_download = status.needs_filter_file || self.needs_directories(now);
        state.needs_directories = self.needs_directories(now);
        state.is_operator_silent = self.silence.is_one_silent(now);
        state.large_successor = self.versions.get_large_successor(now);
        drop(state);
        if has_deferred_work {
            self.shared.queue_worker.notify_thread();
        }
        if needs_download {
            self.shared.filter_loader.notify_thread();
        }
        Some(lookups)
    }

    fn create_status(&self) -> ClientStatus {
        ClientStatus {
            stream_count: self.stream_count,
            is_connected: self.links.iter().all(OperatorLink::is_connected) && self.is_profile_served(),
            link_profile_serial: self.link_profile().serial,
            tick_ms: self.link_profile().request_interval_ms,
            served_version: self.versions.get_newest_common_number(),
            operator_versions: self.links.each_ref().map(OperatorLink::get_newest_listed_number),
            operator_key_serials: self.links.each_ref().map(OperatorLink::sum_key_serials),
            filter_version: self.versions.get_filter_number(),
            needs_filter_file: self.versions.needs_filter_file(),
            issue_time: self.versions.get_current().map(|current| current.manifest().issue_time),
            slots: self.slots.counters,
            ..ClientStatus::default()
        }
    }

    /// Returns why every check that needs a slot is refused on arrival, for the check and for the user.
    fn find_outage(&self, now: Time) -> Option<(Refusal, ProtectionCause)> {
        let is_expired = self.version_deadline.is_some_and(|deadline| now >= deadline);
        let version_refusal = self.version_deadline.map(|_| Refusal::NoFreshVersion { filter_age: None });
        if let Some(number) = self.versions.get_lost_number() {
            Some((Refusal::LostVersion { number }, ProtectionCause::NoFreshVersion))
        } else if self.is_service_full {
            Some((Refusal::ServiceFull, ProtectionCause::ServiceFull))
        } else if self.silence.is_silent(now) {
            Some((version_refusal.unwrap_or(Refusal::NoResponse), ProtectionCause::OperatorUnreachable))
        } else {
            version_refusal.zip(is_expired.then_some(ProtectionCause::NoFreshVersion))
        }
    }

    fn get_next_exchange_time(&self, now: Time, valid_until: Time, needs_filter_file: bool) -> Time {
        // Only a client that waits for a file needs to wake often. Otherwise it wakes once more to expire its slots.
        let poll_time = if self.shared.link_thread.is_registered() {
            Time::MAX
        } else if needs_filter_file || self.slots.has_requests() {
            now + QUEUE_POLL_INTERVAL
        } else {
            now + 10 * QUEUE_POLL_INTERVAL
        };
        let deadlines =
            [self.version_deadline.unwrap_or(valid_until), self.filter_deadline, self.silence.get_deadline()];
        let slot_expiry = self.slots.find_early_expiry(self.links.each_ref().map(OperatorLink::get_serving_mask));
        let deadlines = deadlines.into_iter().chain(slot_expiry).chain(self.versions.iter_deadlines());
        deadlines.filter(|&time| time > now).fold(poll_time, Time::min)
    }

    /// Passes the work that the last exchanges have left to the executor.
    pub(super) fn submit_filter_work(&mut self, now: Now) {
        if std::mem::take(&mut self.has_filter_work) {
            let (shared, read_clock) = (Arc::clone(&self.shared), self.read_clock);
            self.executor
                .submit_job(Box::new(move || shared.run_filter_work(|| read_clock.map_or(now, |read| read()))));
        }
    }
}
