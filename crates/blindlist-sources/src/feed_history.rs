//! What the saved version records of a feed's earlier files.
//!
//! The histories follow the feeds in their metadata value. Release 0.3.0 ignores those bytes and drops them with its
//! next write, so a history is either current or absent.

use std::collections::BTreeMap;
use std::time::Duration;

use blindlist_table::Metadata;
use serde::{Deserialize, Serialize};

use crate::feed_files::FileDigest;
use crate::feed_state::FeedState;
use crate::reserved_keys::{ReservedKey, create_reserved_key};
use crate::{Hash, SourceError};

/// Bounds the size of the replicated state, to 1 KiB for each feed.
const MAX_APPLIED_DIGEST_COUNT: usize = 128;
/// The same for the entries that a file cancels.
const MAX_CANCELLED_PREFIX_COUNT: usize = 128;
/// A feed's falls add up over this time.
const PEAK_LIFETIME: Duration = Duration::from_hours(24);
/// The least time between two peaks, which bounds their number.
const PEAK_INTERVAL: Duration = Duration::from_hours(1);

/// The first bytes of an entry's hash.
pub(crate) type HashPrefix = [u8; 8];

/// Returns the prefixes of the `hashes` that a file cancels, unless they are too many to store.
pub(crate) fn list_cancelled_prefixes(hashes: &[Hash]) -> Option<Vec<HashPrefix>> {
    (hashes.len() <= MAX_CANCELLED_PREFIX_COUNT)
        .then(|| hashes.iter().filter_map(|hash| hash.first_chunk().copied()).collect())
}

/// What the last importer of a feed states about a file that a successor has inherited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Claim {
    /// It has not answered.
    Open,
    /// Its own file has those bytes.
    Confirmed,
    /// Its own file has other bytes.
    Rejected,
}

/// An entry count from which a feed has fallen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Peak {
    entry_count: u64,
    /// In Unix seconds.
    fall_time: u64,
}

/// The default states nothing, as for a feed that an earlier release has imported.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FeedHistory {
    /// That of the last imported file.
    pub file_digest: Option<FileDigest>,
    /// The time of the last import, in Unix seconds.
    pub import_time: u64,
    /// Those of the files that have applied fully, with the newest last.
    applied_digests: Vec<FileDigest>,
    /// In the order of their times.
    peaks: Vec<Peak>,
    pub claims: BTreeMap<FileDigest, Claim>,
    /// The entries that the feed's `cancelled_count` counts, if they are known.
    pub cancelled_prefixes: Option<Vec<HashPrefix>>,
    /// Whether a file has lasted that only the fraction of its time had made incomplete, since a file last gave the feed
    /// its time. The feed's files then do not come with a server's time.
    pub has_local_times: bool,
    /// That of the indicators of the last imported file.
    pub indicator_digest: u64,
}

impl FeedHistory {
    /// An import ends all claims, apart from the rejections that the same bytes have caused.
    pub fn record_import(&mut self, file_digest: FileDigest, unix_seconds: u64) {
        let is_same_file = self.file_digest.replace(file_digest) == Some(file_digest);
        self.claims.retain(|_, claim| is_same_file && *claim == Claim::Rejected);
        self.import_time = unix_seconds;
    }

    pub fn record_applied_file(&mut self, file_digest: FileDigest) {
        self.applied_digests.retain(|digest| *digest != file_digest);
        self.applied_digests.push(file_digest);
        self.applied_digests.drain(..self.applied_digests.len().saturating_sub(MAX_APPLIED_DIGEST_COUNT));
    }

    /// Returns how many files have applied since the one with `file_digest`, if that has applied.
    pub fn count_later_files(&self, file_digest: FileDigest) -> Option<usize> {
        self.applied_digests.iter().rev().position(|digest| *digest == file_digest)
    }

    /// Returns whether a successor may claim the file with `file_digest`. A file that has applied equals an old copy.
    pub fn is_claimable(&self, file_digest: FileDigest) -> bool {
        self.file_digest.is_some_and(|last| last != file_digest) && self.count_later_files(file_digest).is_none()
    }

    pub fn has_open_claim(&self) -> bool {
        self.claims.values().any(|claim| *claim == Claim::Open)
    }

    /// Records that the last import has lowered the count from `entry_count`.
    pub fn record_fall(&mut self, entry_count: u64) {
        self.peaks.retain(|peak| peak.entry_count > entry_count);
        let is_recent = |peak: &Peak| self.import_time < peak.fall_time.saturating_add(PEAK_INTERVAL.as_secs());
        if !self.peaks.last().is_some_and(is_recent) {
            self.peaks.push(Peak { entry_count, fall_time: self.import_time });
        }
    }

    /// Lowers each peak by `expired_count` entries, whose end is no fall.
    pub fn record_expiries(&mut self, expired_count: u64) {
        self.peaks.iter_mut().for_each(|peak| peak.entry_count = peak.entry_count.saturating_sub(expired_count));
    }

    /// Also removes the peaks of a clock that was ahead by more than their lifetime.
    pub fn remove_old_peaks(&mut self, unix_seconds: u64) {
        self.peaks.retain(|peak| peak.fall_time.abs_diff(unix_seconds) < PEAK_LIFETIME.as_secs());
    }

    pub fn clear_peaks(&mut self) {
        self.peaks.clear();
    }

    /// Returns the highest count from which the feed has fallen, or 0.
    pub fn get_peak_count(&self) -> u64 {
        self.peaks.first().map_or(0, |peak| peak.entry_count)
    }
}

/// Returns the index and the value of [`ReservedKey::Feeds`].
pub(crate) fn encode_feeds(feeds: &BTreeMap<String, FeedState>) -> (u8, Vec<u8>) {
    let (index, mut value) = ReservedKey::Feeds.encode_value(feeds);
    for feed in feeds.values() {
        value = postcard::to_extend(&feed.history, value).expect("a Vec has no size limit");
    }
    (index, value)
}

pub(crate) fn decode_feeds(metadata: &Metadata) -> Result<BTreeMap<String, FeedState>, SourceError> {
    let Some(value) = metadata.get_value(&create_reserved_key(ReservedKey::Feeds as u8)) else {
        return Ok(BTreeMap::new());
    };
    let (mut feeds, mut histories): (BTreeMap<String, FeedState>, _) = postcard::take_from_bytes(value)?;
    if !histories.is_empty() {
        for feed in feeds.values_mut() {
            (feed.history, histories) = postcard::take_from_bytes(histories)?;
        }
    }
    Ok(feeds)
}
