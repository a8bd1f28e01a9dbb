//! When the publisher issues a version because an operator does not vouch for the newest one.
//!
//! Restarted stores vouch for a version that is younger than their processes, and no store vouches for an old one.

use std::time::Duration;

use blindlist_protocol::{LinkProfile, Trust};
use blindlist_runtime::Time;

/// The replication ticks in which restarted stores may start to vouch on their peers' word, without a renewal.
const DEBOUNCE_TICKS: u32 = 5;
/// The least time between two renewals if `min_version_interval_ms` is shorter.
const MIN_INTERVAL: Duration = Duration::from_secs(1);
/// The mean client ticks between renewals, so that an operator that demands them cannot use up the rate of versions.
const MEAN_INTERVAL_TICKS: u32 = 4;
/// The renewals that may follow each other faster than that, as when both operators restart in turn.
const BURST_COUNT: u32 = 4;

pub(super) struct RenewalTimer {
    debounce_interval: Duration,
    /// Limits the versions that a malicious operator can cause.
    min_interval: Duration,
    mean_interval: Duration,
    /// The version that lacks a vouching quorum, and since when.
    ungranted: Option<(u64, Time)>,
    earliest_time: Time,
    /// When a whole burst is available again.
    refill_time: Time,
}

impl RenewalTimer {
    pub fn new(replication_interval: Duration, trust: &Trust) -> Self {
        Self {
            debounce_interval: replication_interval * DEBOUNCE_TICKS,
            min_interval: Duration::from_millis(trust.generation().min_version_interval_ms.into()).max(MIN_INTERVAL),
            mean_interval: trust.get_link_profiles().get_slowest().request_interval() * MEAN_INTERVAL_TICKS,
            ungranted: None,
            earliest_time: Time(0),
            refill_time: Time(0),
        }
    }

    /// Limits the following renewals for the clients of `link_profile`.
    pub fn set_link_profile(&mut self, link_profile: &LinkProfile) {
        self.mean_interval = link_profile.request_interval() * MEAN_INTERVAL_TICKS;
    }

    /// Returns whether to renew now, once. `ungranted_number` is the newest version if it lacks a vouching quorum.
    pub fn poll_renewal(&mut self, ungranted_number: Option<u64>, now: Time) -> bool {
        self.ungranted.take_if(|(number, _)| Some(*number) != ungranted_number);
        let Some(number) = ungranted_number else { return false };
        let (_, since) = *self.ungranted.get_or_insert((number, now));
        let is_due = now >= self.earliest_time.max(since + self.debounce_interval)
            && self.refill_time - now <= self.mean_interval * (BURST_COUNT - 1);
        if is_due {
            tracing::info!(version = number, "an operator does not vouch for the version; issuing its successor");
            self.earliest_time = now + self.min_interval;
            self.refill_time = self.refill_time.max(now) + self.mean_interval;
        }
        is_due
    }
}
