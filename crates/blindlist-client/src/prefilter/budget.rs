//! Bounds the bytes that snapshots and failed downloads can cost. Deltas that arrive intact are free.

use serde::{Deserialize, Serialize};

/// In snapshots, like the other constants. A snapshot download starts only if all of it fits below this.
const SNAPSHOT_LIMIT: f64 = 2.0;
/// Deltas are fetched below this, so that those after a snapshot always are.
const DELTA_LIMIT: f64 = 2.125;
const HOURLY_REFILL: f64 = 0.5 / 24.0;
/// A smaller snapshot counts as this size, so that a few error pages do not exhaust the budget.
const MIN_SNAPSHOT_SIZE: u64 = 1 << 20;

/// A leaky bucket. All clients refill at the full hour, so a mirror cannot give one of them its own time to return.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct DownloadBudget {
    used_bytes: u64,
    /// The hours from the Unix epoch to the last refill.
    refill_hour: u64,
    snapshot_size: u64,
}

impl DownloadBudget {
    /// Sets the time and the size of the newest snapshot.
    pub fn refill_bytes(&mut self, unix_seconds: u64, snapshot_size: u64) {
        let hour = unix_seconds / 3600;
        let hour_count = hour.saturating_sub(std::mem::replace(&mut self.refill_hour, hour));
        // What a larger list has used is repaid at its rate.
        let previous_size = if self.used_bytes > 0 { self.snapshot_size } else { 0 };
        self.snapshot_size = snapshot_size.max(previous_size).max(MIN_SNAPSHOT_SIZE);
        self.used_bytes = self.used_bytes.saturating_sub(self.convert_to_bytes(hour_count as f64 * HOURLY_REFILL));
    }

    pub fn charge_bytes(&mut self, size: u64) {
        self.used_bytes = self.used_bytes.saturating_add(size);
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes
    }

    pub fn allows_snapshot(&self, remaining_size: u64) -> bool {
        self.used_bytes.saturating_add(remaining_size) <= self.convert_to_bytes(SNAPSHOT_LIMIT)
    }

    pub fn allows_deltas(&self) -> bool {
        self.used_bytes <= self.convert_to_bytes(DELTA_LIMIT)
    }

    fn convert_to_bytes(&self, snapshot_count: f64) -> u64 {
        (snapshot_count * self.snapshot_size as f64) as u64
    }
}
