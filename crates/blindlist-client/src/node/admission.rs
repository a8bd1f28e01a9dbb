//! The pace of requests: joining, querying, and backing off from a full service.

use std::time::Duration;

use blindlist_link::Schedule;
use blindlist_runtime::Time;

use super::ClientNode;
use crate::operator_link::OperatorLink;

/// A client whose tick is longer than this joins at this pace, so that it need not wait several ticks for a version.
const JOIN_INTERVAL: Duration = Duration::from_millis(250);
/// After this long without admission a client slows to its normal pace, so that an outage draws no flood.
const JOIN_TIMEOUT: Duration = Duration::from_secs(15);
/// A client that no frontend answers lengthens its interval by the time since [`JOIN_TIMEOUT`], divided by this.
const JOIN_BACKOFF_DIVISOR: u32 = 4;
/// A refused client asks again after between one and two times this, or its tick if that is longer.
const BACKOFF_TIME: Duration = Duration::from_secs(2);
/// A client joins for at least this long while any member has not admitted it, which would take two ticks afterwards.
const MEMBER_JOIN_TIME: Duration = Duration::from_secs(2);

/// Whether the client holds leases.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Mode {
    /// Asks for leases at [`JOIN_INTERVAL`] until `timeout`.
    Joining { timeout: Time, reason: JoinReason },
    /// Has had no answer by the given time, and asks ever more slowly until it reaches its tick.
    Retrying(Time),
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
    /// The time of the change is as good a phase as a random one, so the first slot follows the admission.
    NetworkChange,
    /// A frontend has answered a retry. No further retries follow.
    Recovery,
}

impl ClientNode {
    /// Restarts the schedule at a random phase, which spreads clients that start together over the batches.
    fn set_mode(&mut self, mode: Mode, earliest: Time, interval: Duration) {
        (self.mode, self.schedule) = (mode, Schedule::with_random_phase(earliest, interval, &mut *self.random));
    }

    pub(super) fn start_joining(&mut self, now: Time, reason: JoinReason) {
        let interval = self.shared.trust.generation().request_interval();
        let joining = Mode::Joining { timeout: now + JOIN_TIMEOUT, reason };
        let mode = if interval > JOIN_INTERVAL { joining } else { Mode::Querying };
        self.set_mode(mode, now, interval.min(JOIN_INTERVAL));
    }

    /// Returns whether the new mode has its own schedule, so that the current tick is dropped.
    pub(super) fn update_mode(&mut self, now: Time) -> bool {
        let request_interval = self.shared.trust.generation().request_interval();
        let is_admitted = self.links.iter().all(|link| link.get_serving_mask() != 0);
        self.is_service_full &= !is_admitted;
        if self.links.iter().any(OperatorLink::is_service_full) {
            (self.mode, self.is_service_full) = (Mode::Releasing, true);
            return false;
        }
        let has_session = self.links.iter().any(OperatorLink::has_session);
        let has_all_members = self.links.iter().all(OperatorLink::has_common_ticket);
        let is_joined = |timeout: Time| {
            (has_all_members || is_admitted && timeout - now <= JOIN_TIMEOUT - MEMBER_JOIN_TIME)
                && now < self.versions.get_fresh_version().valid_until
        };
        match self.mode {
            Mode::Joining { timeout, reason: JoinReason::NetworkChange } if is_joined(timeout) => {
                let phase = Duration::from_nanos(self.random.next_below(JOIN_INTERVAL.as_nanos() as u64));
                (self.mode, self.schedule) = (Mode::Querying, Schedule::new(now + phase, request_interval));
            }
            Mode::Joining { timeout, reason } if now >= timeout && !has_session && reason != JoinReason::Recovery => {
                // The backoff counts from the last request, so that no gap after the timeout has the join pace.
                self.schedule_retry(now, Time(now.0.saturating_sub(JOIN_INTERVAL.as_nanos() as u64)), has_session);
                return false;
            }
            Mode::Joining { timeout, .. } if now >= timeout || is_joined(timeout) => {
                self.set_mode(Mode::Querying, now, request_interval);
            }
            Mode::Retrying(start) => {
                self.schedule_retry(now, start, has_session);
                return false;
            }
            _ => return false,
        }
        self.exchange_time = now;
        true
    }

    /// Chooses the time of the tick after the current one, for a client that has been retrying since `start`.
    pub(super) fn schedule_retry(&mut self, now: Time, start: Time, has_session: bool) {
        let request_interval = self.shared.trust.generation().request_interval();
        let (mode, interval) = match JOIN_INTERVAL + (now - start) / JOIN_BACKOFF_DIVISOR {
            _ if has_session => {
                (Mode::Joining { timeout: now + JOIN_TIMEOUT, reason: JoinReason::Recovery }, JOIN_INTERVAL)
            }
            interval if interval < request_interval => (Mode::Retrying(start), interval),
            _ => (Mode::Querying, request_interval),
        };
        (self.mode, self.schedule) = (mode, Schedule::new(now + interval, interval));
    }

    /// Sends nothing for a random time, after an operator has had no room.
    pub(super) fn start_backoff(&mut self, now: Time) {
        let backoff = BACKOFF_TIME.max(self.shared.trust.generation().request_interval());
        self.set_mode(Mode::Refused, now + backoff, backoff);
    }
}
