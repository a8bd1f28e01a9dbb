//! What bounds the bytes of failed downloads: a backoff for each file of each source, and one optional snapshot a day.
//!
//! Mirrors choose this state, so it is never stored, and a change of network clears it.

use std::collections::BTreeMap;
use std::time::Duration;

use blindlist_protocol::FileId;
use blindlist_runtime::{Now, Time};

use super::is_url;
use crate::prefilter::{DownloadError, DownloadFault};

/// In bytes a second. A file waits for as long as its wasted bytes take at this rate.
pub(super) const RETRY_BYTE_RATE: u64 = 1 << 10;
/// The same for a source that is a directory.
const LOCAL_RETRY_BYTE_RATE: u64 = 1 << 20;
const SNAPSHOT_INTERVAL: Duration = Duration::from_secs(86_400);
/// More than the files of a pointer and of its indices that can fail in one catch-up.
const MAX_FILE_COUNT: usize = 1024;

/// The bytes of one attempt to download a file.
#[derive(Clone, Copy, Default)]
pub(super) struct Transfer {
    pub received_bytes: u64,
    /// The part that the client keeps.
    pub verified_bytes: u64,
}

/// The failures of one file at one source.
pub(super) struct FileBackoff {
    pub last_error: DownloadError,
    pub failure_count: u32,
    /// What the failures after the first have received in vain, less what they have verified.
    pub wasted_bytes: u64,
    /// When the source first answered without the file.
    pub missing_since: Option<Time>,
    retry_time: Time,
}

/// The failures at one source.
pub(super) struct BackoffTable {
    files: BTreeMap<FileId, FileBackoff>,
    byte_rate: u64,
    /// Counts the calls of [`record_failure`](Self::record_failure).
    pub failure_count: u64,
    /// What failed transfers from a URL have received in vain. The loader moves it to its [total](super::waste).
    pub new_wasted_bytes: u64,
    /// The size of the completed snapshots from a URL. The loader counts them as waste unless it installs them.
    pub new_snapshot_bytes: u64,
}

impl BackoffTable {
    pub fn new(location: &str) -> Self {
        let byte_rate = if is_url(location) { RETRY_BYTE_RATE } else { LOCAL_RETRY_BYTE_RATE };
        Self { files: BTreeMap::new(), byte_rate, failure_count: 0, new_wasted_bytes: 0, new_snapshot_bytes: 0 }
    }

    pub fn get_file(&self, file: FileId) -> Option<&FileBackoff> {
        self.files.get(&file)
    }

    /// Fails with the last error of `file` while it must not be requested.
    pub fn check_file(&self, file: FileId, now: Time) -> Result<(), &DownloadError> {
        self.get_file(file)
            .filter(|backoff| now < backoff.retry_time)
            .map_or(Ok(()), |backoff| Err(&backoff.last_error))
    }

    /// Records a failure in the round of attempts that began at `now`.
    ///
    /// The first is repeated at once, so that one corrupted transfer changes no plan. Any other waits at least for the
    /// next round, and the loader spaces the rounds exponentially.
    pub fn record_failure(&mut self, file: FileId, error: &DownloadError, transfer: Transfer, now: Now) {
        if self.files.len() >= MAX_FILE_COUNT {
            self.files.retain(|_, backoff| backoff.retry_time >= now.time);
        }
        if self.byte_rate == RETRY_BYTE_RATE {
            let is_snapshot = error.fault == DownloadFault::BudgetExhausted;
            let total = if is_snapshot { &mut self.new_snapshot_bytes } else { &mut self.new_wasted_bytes };
            *total += transfer.received_bytes.saturating_sub(transfer.verified_bytes);
        }
        let last_error = DownloadError::new(error.fault, error);
        let backoff = self.files.entry(file).or_insert_with(|| FileBackoff {
            last_error: last_error.clone(),
            failure_count: 0,
            wasted_bytes: 0,
            missing_since: None,
            retry_time: now.time,
        });
        if backoff.failure_count > 0 {
            // An interrupted download that advances does not wait.
            let Transfer { received_bytes, verified_bytes } = transfer;
            backoff.wasted_bytes = (backoff.wasted_bytes + received_bytes).saturating_sub(2 * verified_bytes);
            backoff.retry_time = now.time + round_delay(backoff.wasted_bytes as f64 / self.byte_rate as f64, now);
        }
        backoff.missing_since = backoff.missing_since.or(error.is_answer().then_some(now.time));
        (backoff.last_error, backoff.failure_count) = (last_error, backoff.failure_count + 1);
        self.failure_count += 1;
    }
}

/// Adds up to half of `seconds`, so that the delay ends at a time that other clients share.
fn round_delay(seconds: f64, now: Now) -> Duration {
    let Some(exponent) = (seconds as u64 / 2).checked_ilog2() else {
        return Duration::from_secs_f64(seconds).max(Duration::from_nanos(1));
    };
    Duration::from_secs((now.unix_seconds + seconds.ceil() as u64).next_multiple_of(1 << exponent) - now.unix_seconds)
}

/// When a client whose prefilter has a route of deltas may take a snapshot instead.
#[derive(Clone, Copy, Default)]
pub(super) struct SnapshotLimit(Time);

impl SnapshotLimit {
    pub fn is_reached(self, now: Time) -> bool {
        now < self.0
    }

    /// Only a completed snapshot counts, so that a damaged one keeps no other out.
    pub fn record_snapshot(&mut self, now: Now) {
        self.0 = now.time + round_delay(SNAPSHOT_INTERVAL.as_secs_f64(), now);
    }
}
