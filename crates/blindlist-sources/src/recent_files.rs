//! Recognizes the complete file after interrupted downloads of it.
//!
//! An interrupted download has the time of its last write, and the complete file that of the server, which is earlier.
//! So a file's time does not outdate a file that starts with the same bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::catalog::FeedState;
use crate::feed_guard::FeedDifference;
use crate::history::FileTime;
use crate::{Hash, ParsedFile};

/// The most successive interrupted downloads that are recognized.
const MAX_RECENT_FILES: usize = 16;
const READ_BUFFER_SIZE: usize = 1 << 16;

/// The digests of a file's first bytes, by their count. The last is that of the whole file.
pub(crate) type PrefixDigests = BTreeMap<u64, [u8; 32]>;

/// An imported file that may be an interrupted download.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RecentFile {
    pub size: u64,
    digest: [u8; 32],
    modification_time: FileTime,
    /// The latest modification time of the files before it.
    previous_time: FileTime,
    /// The last entries of its predecessor that this file has removed.
    pub removed_last_entries: Vec<Hash>,
}

/// Reads the file at `path`, and returns the digest of the whole and of each shorter prefix in `sizes`.
pub(crate) fn compute_prefix_digests(
    path: &Path,
    sizes: &BTreeSet<u64>,
    report_progress: &dyn Fn(u64),
) -> io::Result<PrefixDigests> {
    let (file, mut buffer) = (File::open(path)?, Vec::with_capacity(READ_BUFFER_SIZE));
    let (mut hasher, mut digests) = (blake3::Hasher::new(), PrefixDigests::new());
    for size in sizes.iter().copied().chain([u64::MAX]) {
        loop {
            buffer.clear();
            let limit = (size - hasher.count()).min(READ_BUFFER_SIZE as u64);
            if (&file).take(limit).read_to_end(&mut buffer)? == 0 {
                break;
            }
            report_progress(hasher.update(&buffer).count());
        }
        digests.insert(hasher.count(), hasher.finalize().into());
    }
    Ok(digests)
}

impl FeedState {
    /// Adds `file` to `recent_files`. It must precede every other change of the state for `file`.
    pub(crate) fn record_recent_file(&mut self, file: &ParsedFile, removed_last_entries: Vec<Hash>) {
        let Some((&size, &digest)) = file.prefix_digests.last_key_value() else { return self.recent_files.clear() };
        let (modification_time, previous_time) = (file.version.modification_time, self.get_latest_time(file));
        self.recent_files.push(RecentFile { size, digest, modification_time, previous_time, removed_last_entries });
        self.recent_files.drain(..self.recent_files.len().saturating_sub(MAX_RECENT_FILES));
    }

    /// Returns the latest modification time of the files before `file`, apart from times in the future.
    fn get_latest_time(&self, file: &ParsedFile) -> FileTime {
        let recent_times = self.recent_files.last().map(|recent| recent.previous_time);
        [self.history.accepted_time, self.file.modification_time]
            .into_iter()
            .chain(recent_times)
            .fold(FileTime::default(), |latest, time| file.select_latest_time(latest, time))
    }

    /// Returns whether a recent file had the bytes of `file`. A backup need not keep its time.
    pub(crate) fn has_recent_file(&self, file: &ParsedFile) -> bool {
        self.recent_files
            .iter()
            .any(|recent| file.prefix_digests.last_key_value() == Some((&recent.size, &recent.digest)))
    }

    /// Returns whether `file` has the bytes of the last imported one. Other settings or another release may still find
    /// other entries in it.
    pub(crate) fn is_last_imported_file(&self, file: &ParsedFile) -> bool {
        let last_time = self.file.modification_time;
        let recent = self.recent_files.last().filter(|recent| recent.modification_time == last_time);
        file.prefix_digests.last_key_value().is_some_and(|whole_file| {
            // An earlier release imports files without recording them.
            recent.map_or(file.version.modification_time == last_time, |recent| {
                whole_file == (&recent.size, &recent.digest)
            })
        })
    }

    /// Returns whether every imported file with a later time than `file` is a prefix of it.
    pub(crate) fn is_completed_by(&self, file: &ParsedFile, difference: &FeedDifference) -> bool {
        // An earlier release imports files without recording them.
        if self.recent_files.last().is_none_or(|recent| recent.modification_time != self.file.modification_time) {
            return false;
        }
        let is_later = |time| file.is_earlier(file.version.modification_time, time);
        for recent in self.recent_files.iter().rev() {
            // The removal of a feed's last entries leaves a prefix too, and an old copy must not undo it.
            let is_prefix = file.prefix_digests.get(&recent.size) == Some(&recent.digest)
                && !recent.removed_last_entries.iter().any(|hash| difference.restored_last_entries.contains(hash));
            if is_later(recent.modification_time) && !is_prefix {
                return false;
            } else if !is_later(recent.previous_time) {
                return true;
            }
        }
        false
    }
}
