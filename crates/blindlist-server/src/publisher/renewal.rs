//! When the publisher issues a version because an operator does not vouch for the newest one.
//!
//! Restarted stores vouch for a version that is younger than their processes, and no store vouches for an old one.

use std::time::Duration;

use blindlist_runtime::Time;

/// The replication ticks in which restarted stores may start to vouch on their peers' word, without a renewal.
const DEBOUNCE_TICKS: u32 = 5;
/// The least time between two renewals if `min_version_interval_ms` is shorter.
const MIN_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct RenewalTimer {
    debounce_interval: Duration,
    /// Limits the versions that a malicious operator can cause.
    min_interval: Duration,
    /// The version that lacks a vouching quorum, and since when.
    unvouched: Option<(u64, Time)>,
    earliest_time: Time,
}

impl RenewalTimer {
    pub fn new(replication_interval: Duration, min_version_interval: Duration) -> Self {
        Self {
            debounce_interval: replication_interval * DEBOUNCE_TICKS,
            min_interval: min_version_interval.max(MIN_INTERVAL),
            unvouched: None,
            earliest_time: Time(0),
        }
    }

    /// Returns whether to renew now, once. `unvouched_number` is the newest version if it lacks a vouching quorum.
    pub fn poll_renewal(&mut self, unvouched_number: Option<u64>, now: Time) -> bool {
        self.unvouched.take_if(|(number, _)| Some(*number) != unvouched_number);
        let Some(number) = unvouched_number else { return false };
        let (_, since) = *self.unvouched.get_or_insert((number, now));
        let is_due = now >= self.earliest_time.max(since + self.debounce_interval);
        if is_due {
            tracing::info!(version = number, "an operator does not vouch for the version; issuing its successor");
            self.earliest_time = now + self.min_interval;
        }
        is_due
    }
}
