//! Bounds the bytes that snapshots and failed downloads can cost. Deltas that arrive intact are free.

use serde::{Deserialize, Serialize};

/// In snapshots, like the other constants. A snapshot download starts only if all of it fits below this.
const SNAPSHOT_LIMIT: f64 = 2.0;
/// A source that has not failed may finish a begun snapshot below this, which covers the chunks that others left unfinished.
const COMPLETION_LIMIT: f64 = 2.0625;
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
    /// The part of `used_bytes` that this process has spent on verified snapshots.
    #[serde(skip)]
    verified_bytes: u64,
}

impl DownloadBudget {
    /// Sets the time and the size of the newest snapshot.
    pub fn refill_bytes(&mut self, unix_seconds: u64, snapshot_size: u64) {
        let hour = unix_seconds / 3600;
        let hour_count = hour.saturating_sub(std::mem::replace(&mut self.refill_hour, hour));
        // What a larger list has used is repaid at its rate.
        let previous_size = if self.used_bytes > 0 { self.snapshot_size } else { 0 };
        self.snapshot_size = snapshot_size.max(previous_size).max(MIN_SNAPSHOT_SIZE);
        let refill_size = self.convert_to_bytes(hour_count as f64 * HOURLY_REFILL);
        self.used_bytes = self.used_bytes.saturating_sub(refill_size);
        self.verified_bytes = self.verified_bytes.saturating_sub(refill_size);
    }

    /// Records that `size` of the charged bytes have yielded a verified snapshot.
    pub fn record_verified_snapshot(&mut self, size: u64) {
        self.verified_bytes = self.used_bytes.min(self.verified_bytes + size);
    }

    /// Returns the budget of the next start, without verified snapshots: it needs another only if the disk has lost them.
    pub fn to_stored(self) -> Self {
        Self { used_bytes: self.used_bytes - self.verified_bytes, verified_bytes: 0, ..self }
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

    /// Like [`allows_snapshot`](Self::allows_snapshot), for the rest of a snapshot at a source that has not failed.
    pub fn allows_completion(&self, remaining_size: u64) -> bool {
        self.used_bytes.saturating_add(remaining_size) <= self.convert_to_bytes(COMPLETION_LIMIT)
    }

    /// Like [`allows_snapshot`](Self::allows_snapshot), for one that replaces a damaged delta and takes over its overdraft.
    pub fn allows_replacement(&self, remaining_size: u64) -> bool {
        self.used_bytes.saturating_add(remaining_size) <= self.convert_to_bytes(DELTA_LIMIT)
    }

    pub fn allows_deltas(&self) -> bool {
        self.used_bytes <= self.convert_to_bytes(DELTA_LIMIT)
    }

    fn convert_to_bytes(&self, snapshot_count: f64) -> u64 {
        (snapshot_count * self.snapshot_size as f64) as u64
    }
}
