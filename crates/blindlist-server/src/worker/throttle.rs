//! Confines long work on the table to the CPU time that the scan can spare.
//!
//! A thread priority cannot do that: the scan uses its CPUs at any load, only with smaller batches. Its backlog shows
//! whether it has time to spare (journal/large-updates.md).

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

/// The scan is behind while its backlog exceeds this fraction of `reply_timeout`.
const MAX_BACKLOG_FRACTION: f64 = 0.3;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Limits the wait for each slice, so that an overloaded worker still obtains new versions.
const MAX_POLL_COUNT: usize = 10;

pub(super) struct Throttle {
    max_backlog: Duration,
    is_scan_behind: AtomicBool,
    sleep: fn(Duration),
}

impl Throttle {
    pub fn new(reply_timeout: Duration, sleep: fn(Duration)) -> Self {
        let max_backlog = reply_timeout.mul_f64(MAX_BACKLOG_FRACTION);
        Self { max_backlog, is_scan_behind: AtomicBool::new(false), sleep }
    }

    pub fn record_backlog(&self, backlog: Duration) {
        self.is_scan_behind.store(backlog > self.max_backlog, Ordering::Relaxed);
    }

    /// Blocks while the scan is behind, for a limited time. The caller must hold no lock that the scan takes.
    pub fn wait_for_scan(&self) {
        (0..MAX_POLL_COUNT)
            .take_while(|_| self.is_scan_behind.load(Ordering::Relaxed))
            .for_each(|_| (self.sleep)(POLL_INTERVAL));
    }
}
