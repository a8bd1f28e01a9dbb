//! The pace of requests: joining, querying, and backing off from a full service.
//!
//! A client whose tick exceeds 250 ms *joins* first: for at most 15 s it sends a request without slots every 250 ms,
//! until it has both leases and a version. For the first 2 s it also waits for every member. Without any handshake
//! after 5 s, as at a captive portal, it makes each interval an eighth longer, up to its tick, and joins once more as
//! soon as one completes. After a normal start the first slot has a random phase within the tick. After such retries,
//! after a change of network and on streams, it follows at once.

use std::time::Duration;

use blindlist_link::Schedule;
use blindlist_runtime::Time;

use super::ClientNode;
use crate::directories::DirectoryTracker;
use crate::operator_link::OperatorLink;

/// A client whose tick is longer than this joins at this pace, so that it need not wait several ticks for a version.
const JOIN_INTERVAL: Duration = Duration::from_millis(250);
/// After this long without admission a client slows to its normal pace, so that an outage draws no flood.
const JOIN_TIMEOUT: Duration = Duration::from_secs(15);
/// After this long without any handshake, a client lengthens its interval.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// It does so by the time since [`HANDSHAKE_TIMEOUT`], divided by this.
const JOIN_BACKOFF_DIVISOR: u32 = 8;
/// A refused client asks again after between one and two times this, or its tick if that is longer.
const BACKOFF_TIME: Duration = Duration::from_secs(2);
/// A client joins for at least this long while any member has not admitted it, which would take two ticks afterwards.
const MEMBER_JOIN_TIME: Duration = Duration::from_secs(2);
/// It joins for at most this long to fetch a newer directory, and the prefilter updates of the listed versions.
const DOWNLOAD_JOIN_TIME: Duration = Duration::from_secs(3);

/// Whether the client holds leases.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Mode {
    /// Asks for leases at [`JOIN_INTERVAL`] until `timeout`.
    Joining { timeout: Time, reason: JoinReason },
    /// Has had no session since `start`, and asks ever more slowly, down to once per tick. `timeout` is that of its join.
    Retrying { start: Time, timeout: Time },
    /// Sends slots in every tick.
    Querying,
    /// One operator is full, so the next request releases the lease at the other.
    Releasing,
    /// Sends nothing until the next tick of the schedule.
    Refused,
}

/// Why a client joins.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum JoinReason {
    /// Many clients may start together, so the first slot has a random phase within the tick.
    Start,
    /// A group drains. The first slot leaves when it was `due` anyway, if the tick is still `interval`. Otherwise, as after `Start`.
    Drain { due: Time, interval: Duration },
    /// The time of the change is as good a phase as a random one, so the first slot follows the admission.
    NetworkChange,
    /// A frontend has answered a retry. The first slot follows the admission, and no further retries do. The second has
    /// a random phase, because all clients that started during an outage of the service recover together.
    Recovery,
}

impl ClientNode {
    /// Restarts the schedule at a random phase, which spreads clients that start together over the batches.
    fn set_mode(&mut self, mode: Mode, earliest: Time, interval: Duration) {
        (self.mode, self.schedule) = (mode, Schedule::with_random_phase(earliest, interval, &mut *self.random));
    }

    /// Returns whether the tick is so long that the client joins before it queries.
    pub(super) fn has_join_phase(&self) -> bool {
        self.link_profile().request_interval() > JOIN_INTERVAL
    }

    pub(super) fn start_joining(&mut self, now: Time, reason: JoinReason) {
        let interval = self.profile_trust.link_profile().request_interval();
        let joining = Mode::Joining { timeout: now + JOIN_TIMEOUT, reason };
        let mode = if self.has_join_phase() { joining } else { Mode::Querying };
        self.set_mode(mode, now, interval.min(JOIN_INTERVAL));
    }

    /// Returns whether the new mode has its own schedule, so that the current tick is dropped.
    pub(super) fn update_mode(&mut self, now: Time) -> bool {
        let request_interval = self.profile_trust.link_profile().request_interval();
        let is_admitted = self.links.iter().all(|link| link.get_serving_mask() != 0);
        self.is_service_full &= !is_admitted;
        if self.links.iter().any(OperatorLink::is_service_full) {
            (self.mode, self.is_service_full) = (Mode::Releasing, true);
            return false;
        }
        let has_session = self.links.iter().any(OperatorLink::has_session);
        let (timeout, reason) = match self.mode {
            Mode::Joining { timeout, reason } => (timeout, reason),
            Mode::Retrying { start, timeout } => {
                self.schedule_retry(now, start, timeout);
                return false;
            }
            _ => return false,
        };
        let join_time = JOIN_TIMEOUT - (timeout - now);
        // A first slot that follows at once also presents the ticket to both members.
        let is_complete = match reason {
            JoinReason::Start | JoinReason::Drain { .. } => OperatorLink::has_common_ticket,
            JoinReason::NetworkChange | JoinReason::Recovery => OperatorLink::is_connected,
        };
        let has_downloads = self.versions.get_pending_update_number().is_some()
            || self.directories.iter().any(DirectoryTracker::is_fetching);
        let is_joined = (self.links.iter().all(is_complete) || is_admitted && join_time >= MEMBER_JOIN_TIME)
            && (self.versions.is_current_served() && self.versions.get_nameable().is_some()
                || self.versions.get_dummy_version().is_some())
            && (!has_downloads || join_time >= DOWNLOAD_JOIN_TIME)
            && self.links.iter().all(OperatorLink::has_group)
            && self.find_slot_version().is_some()
            && !self.keys.is_fetching();
        if !has_session && join_time >= HANDSHAKE_TIMEOUT && reason != JoinReason::Recovery {
            // The backoff counts from the last request, so that no gap after the timeout has the join pace.
            self.schedule_retry(now, Time(now.0.saturating_sub(JOIN_INTERVAL.as_nanos() as u64)), timeout);
        } else if is_joined && reason == JoinReason::Recovery {
            let deadline = self.profile_trust.link_profile().deadline().min(request_interval);
            let advance = self.random.next_below((request_interval - deadline).as_nanos() as u64 + 1);
            self.links.iter_mut().for_each(|link| link.early_sequence = Some(self.sequence));
            let second_slot_time = now + (request_interval - Duration::from_nanos(advance));
            (self.mode, self.schedule) = (Mode::Querying, Schedule::new(second_slot_time, request_interval));
        } else if is_joined && (reason == JoinReason::NetworkChange || self.stream_count > 0) {
            // Few clients need streams, and they have waited for UDP already.
            (self.mode, self.schedule) = (Mode::Querying, Schedule::new(now + request_interval, request_interval));
        } else if is_joined || now >= timeout {
            match reason {
                JoinReason::Drain { due, interval } if interval == request_interval && now < due => {
                    (self.mode, self.schedule) = (Mode::Querying, Schedule::new(due, interval));
                }
                _ => self.set_mode(Mode::Querying, now, request_interval),
            }
            self.exchange_time = now;
            return true;
        }
        false
    }

    /// Chooses the time of the tick after the current one, for a client that has been retrying since `start`.
    fn schedule_retry(&mut self, now: Time, start: Time, timeout: Time) {
        let request_interval = self.profile_trust.link_profile().request_interval();
        let interval = (JOIN_INTERVAL + (now - start) / JOIN_BACKOFF_DIVISOR).min(request_interval);
        (self.mode, self.schedule) = (Mode::Retrying { start, timeout }, Schedule::new(now + interval, interval));
    }

    /// Joins at once if a handshake has ended the retries, or has shown that a NAT has changed the client's address.
    ///
    /// New links wait until every frontend has its copy of the current request.
    pub(super) fn check_new_sessions(&mut self, now: Time) {
        if let Mode::Retrying { start, timeout } = self.mode
            && self.links.iter().any(OperatorLink::has_session)
        {
            // The send window hides the first longer interval. A new timeout before the second would just prolong the join.
            let timeout = if self.last_tick_time - start > 3 * JOIN_INTERVAL { now + JOIN_TIMEOUT } else { timeout };
            self.mode = Mode::Joining { timeout, reason: JoinReason::Recovery };
            self.schedule = Schedule::new(now.max(self.last_tick_time + JOIN_INTERVAL), JOIN_INTERVAL);
        } else if self.mode == Mode::Querying
            && !self.step.is_partly_sent()
            && self.links.iter().all(OperatorLink::has_new_address)
        {
            self.handle_network_change(now);
        }
    }

    /// Sends nothing for a random time, after an operator has had no room.
    pub(super) fn start_backoff(&mut self, now: Time) {
        let backoff = BACKOFF_TIME.max(self.profile_trust.link_profile().request_interval());
        self.set_mode(Mode::Refused, now + backoff, backoff);
    }
}
