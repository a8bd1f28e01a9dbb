//! For how long a store vouches for each version.
//!
//! A store cannot know whether its receipt has completed a certificate elsewhere, so a version's validity runs from
//! the store's first receipt for a newer one. Every certificate shares a store with every lease quorum.

use std::collections::BTreeMap;
use std::time::Duration;

use blindlist_protocol::messages::replication::{Recovery, ReplicaReport};
use blindlist_protocol::{Generation, MAX_LIVE_VERSIONS};
use blindlist_runtime::Time;

/// The entries kept: one for each live version, and one for the version after them.
const MAX_ENTRY_COUNT: usize = MAX_LIVE_VERSIONS + 1;

pub(super) struct Freshness {
    bound: Duration,
    /// Maps a version number to the time at which all lower versions expire.
    expiries: BTreeMap<u64, Time>,
}

impl Freshness {
    pub fn new(bound: Duration) -> Self {
        Self { bound, expiries: BTreeMap::new() }
    }

    /// Makes the versions below `number` expire at `time`, unless they expire sooner.
    pub fn set_expiry(&mut self, number: u64, time: Time) {
        self.expiries.entry(number).and_modify(|expiry| *expiry = time.min(*expiry)).or_insert(time);
        if self.expiries.len() > MAX_ENTRY_COUNT {
            // The lowest entry goes, and the next one expires at once in its place, which is never later.
            self.expiries.pop_first();
            self.expiries.values_mut().take(1).for_each(|expiry| *expiry = Time(0));
        }
    }

    /// Records a receipt or a certificate for the version `number`.
    pub fn record_newer_version(&mut self, number: u64, now: Time) {
        self.set_expiry(number, now + self.bound);
    }

    /// Replaces all expiries after a recovery, in which the store may have forgotten receipts up to `newest_held`.
    ///
    /// A certificate with such a receipt also has one from a sender of `witnesses`, so it is no older than the oldest
    /// of theirs. The reports were sent after `start_time`.
    pub fn inherit_expiries(
        &mut self,
        generation: &Generation,
        newest_held: u64,
        start_time: Time,
        witnesses: &[&ReplicaReport],
    ) {
        // A witness that has not caught up may have forgotten its receipt too, so it can only shorten a validity.
        if witnesses.iter().all(|report| report.recovery == Recovery::CaughtUp) {
            self.expiries.clear();
        }
        let first = newest_held.saturating_sub(MAX_LIVE_VERSIONS as u64);
        self.set_expiry(first, Time(0));
        for number in first..newest_held {
            let get_validity_ms = |report: &&ReplicaReport| match report.saved.checked_sub(number) {
                Some(age) => report.validities_ms.get(age as usize).copied().unwrap_or(0),
                None => generation.freshness_ms,
            };
            let validity_ms = witnesses.iter().map(get_validity_ms).min().unwrap_or(0);
            self.set_expiry(number + 1, start_time + generation.discount_validity(validity_ms));
        }
    }

    pub fn get_validity_ms(&self, number: u64, now: Time) -> u32 {
        let expiry = self.expiries.range(number + 1..).map(|(_, &time)| time).min();
        expiry.map_or(self.bound, |expiry| expiry - now).as_millis() as u32
    }

    /// Returns the validity of the version `saved` and of its predecessors, newest first.
    pub fn list_validities_ms(&self, saved: u64, now: Time) -> [u32; MAX_LIVE_VERSIONS] {
        std::array::from_fn(|age| saved.checked_sub(age as u64).map_or(0, |number| self.get_validity_ms(number, now)))
    }
}
