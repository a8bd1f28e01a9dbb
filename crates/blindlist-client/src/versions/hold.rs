//! When a client keeps its version although a newer one is served.
//!
//! A check restarts at every change of version, so frequent versions would never let one with several lookups finish.
//! The hold depends on time and on received messages only, never on whether a check is waiting.

use std::time::Duration;

use blindlist_protocol::{LinkProfile, Operator};
use blindlist_runtime::Time;

/// Any ten consecutive requests, which is the timeout of a check, have a run of this many slots on one version.
pub(crate) const RUN_SLOT_COUNT: u32 = 4;
/// A version may have been superseded for this many ticks at its first slot: a client hears of it, fetches its delta, and sends.
const ADOPTION_TICK_COUNT: u32 = 3;

#[derive(Default)]
pub(crate) struct VersionHold {
    /// For each operator, when the newest request that it has answered was sent.
    answered_times: [Time; 2],
    last_change: Option<VersionChange>,
}

#[derive(Clone, Copy)]
struct VersionChange {
    /// When the last run ended.
    run_end: Time,
    change_time: Time,
}

/// Returns the time from the first request of a run to its last.
fn get_run_time(link_profile: &LinkProfile) -> Duration {
    link_profile.request_interval() * (RUN_SLOT_COUNT.div_ceil(link_profile.slots_per_request.into()) - 1)
}

/// A request just after the change may find the checks still waiting for the new prefilter.
fn get_run_start(link_profile: &LinkProfile, change_time: Time) -> Time {
    change_time + link_profile.request_interval() / 8
}

/// Returns when a run ends although its statuses are missing.
fn get_run_deadline(link_profile: &LinkProfile, change_time: Time) -> Time {
    let timeout = get_run_time(link_profile) + link_profile.request_interval() + link_profile.deadline();
    get_run_start(link_profile, change_time) + timeout
}

/// Lanes alone need time to catch up. With a short freshness bound, that time must leave room for a run.
fn get_catch_up_time(link_profile: &LinkProfile) -> Duration {
    let (bound, tick) = (link_profile.freshness(), link_profile.request_interval());
    (bound / 2).min(bound.saturating_sub(tick * (RUN_SLOT_COUNT + ADOPTION_TICK_COUNT))).max(2 * tick)
}

/// The first change after a run may be only to a delta from the lanes, and a burst of versions may span two listings.
fn allows_any_change(link_profile: &LinkProfile, run_end: Time, now: Time) -> bool {
    now - run_end <= link_profile.request_interval() * 3 / 2
}

impl VersionHold {
    pub fn record_status(&mut self, operator: Operator, request_time: Time) {
        let time = &mut self.answered_times[operator.index()];
        *time = request_time.max(*time);
    }

    pub fn record_change(&mut self, link_profile: &LinkProfile, now: Time) {
        let previous = self.last_change.filter(|change| allows_any_change(link_profile, change.run_end, now));
        self.last_change =
            Some(VersionChange { run_end: previous.map_or(now, |change| change.run_end), change_time: now });
    }

    /// Returns whether the version, which is valid until `expiry`, should stay.
    pub fn is_active(&self, link_profile: &LinkProfile, expiry: Time, now: Time) -> bool {
        expiry - now > get_catch_up_time(link_profile)
            && self.last_change.is_some_and(|VersionChange { run_end, change_time }| {
                !allows_any_change(link_profile, run_end, now) && !self.is_run_complete(link_profile, change_time, now)
            })
    }

    /// Returns the times at which [`is_active`](Self::is_active) can become false without a message.
    pub fn list_deadlines(&self, link_profile: &LinkProfile, expiry: Time) -> Option<[Time; 2]> {
        let catch_up_start = Time(expiry.0.saturating_sub(get_catch_up_time(link_profile).as_nanos() as u64));
        Some([catch_up_start, get_run_deadline(link_profile, self.last_change?.change_time)])
    }

    /// A run ends with the statuses for its last request, so that the client moves on to the newest version in them.
    fn is_run_complete(&self, link_profile: &LinkProfile, change_time: Time, now: Time) -> bool {
        let (run_time, start) = (get_run_time(link_profile), get_run_start(link_profile, change_time));
        run_time.is_zero()
            || self.answered_times.iter().all(|&time| time - start > run_time)
            || now >= get_run_deadline(link_profile, change_time)
    }
}
