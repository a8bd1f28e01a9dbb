//! What the publisher remembers of a feed's earlier files, and the one rule that recognizes an old copy.

use serde::{Deserialize, Serialize};

use crate::catalog::{FeedState, FileVersion, Truncation};
use crate::feed_guard::FeedDifference;
use crate::guard::FEW_ENTRIES;
use crate::{Hash, ParsedFile};

/// A week of changes at the default `publish_interval_ms`.
const MAX_PAST_DIGESTS: usize = 2016;
/// The size of the sample in [`FeedHistory::held_additions`].
pub(crate) const MAX_HELD_ADDITIONS: usize = 256;

/// A modification time, in Unix seconds and nanoseconds.
pub(crate) type FileTime = (i64, i64);

/// The start of a content digest.
type ShortDigest = [u8; 4];

fn shorten_digest(version: &FileVersion) -> ShortDigest {
    *version.content_digest.first_chunk().expect("a digest has 32 bytes")
}

/// The settings with which a file is imported.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SettingsVersion {
    pub digest: [u8; 32],
    /// That of `feeds.toml`, or 0 without that file.
    pub modification_time: FileTime,
}

/// A file whose removals wait for another file to confirm them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HeldFile {
    pub last_entry: Option<Hash>,
    pub was_last_entry_known: bool,
    pub missing_count: u64,
}

/// The part of a feed's state that outlasts its removal. A file is **accepted** if it could remove entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FeedHistory {
    /// The latest modification time of an accepted file.
    pub accepted_time: FileTime,
    /// The digests of the accepted files, oldest first.
    digests: Vec<ShortDigest>,
    settings: SettingsVersion,
    /// The last entries of the last accepted file.
    pub last_entries: Vec<Hash>,
    /// Whether that file was a JSON document or had a trailer.
    pub has_end_marker: bool,
    /// The entries that other lines of that file cancelled.
    pub cancelled_count: u64,
    /// The entry count of the last accepted file that had any.
    pub last_nonzero_count: u64,
    /// Whether the present file had new entries when it was first imported.
    pub adds_entries: bool,
    /// The moving average of the thousandths of its predecessor's entries that an accepted file has kept.
    pub kept_permille: Option<u64>,
    pub held_file: Option<HeldFile>,
    /// The lowest hashes that held files have added since the last accepted one.
    pub held_additions: Vec<Hash>,
    /// Why the present file, although it is applied, may be damaged or old.
    pub notice: Option<String>,
}

impl FeedHistory {
    /// Returns what the state of an earlier release shows.
    pub fn from_earlier_state(feed: &FeedState) -> Self {
        let lacks_end_marker = |truncation: Truncation| truncation.blocks_removals && truncation.get_line().is_none();
        Self {
            has_end_marker: feed.ending.truncation.is_some_and(lacks_end_marker),
            accepted_time: feed.file.modification_time,
            digests: Vec::from_iter(feed.describe_hold().is_none().then(|| shorten_digest(&feed.file))),
            last_entries: Vec::from_iter(feed.ending.last_entry),
            last_nonzero_count: feed.get_accepted_count(),
            ..Self::default()
        }
    }

    /// Returns whether the last import had other settings than `file`. An earlier release has recorded none.
    pub fn has_other_settings(&self, file: &ParsedFile) -> bool {
        self.settings != SettingsVersion::default() && self.settings.digest != file.settings.digest
    }

    /// Records the settings of an imported `file`.
    pub fn record_settings(&mut self, file: &ParsedFile) {
        let modification_time =
            file.select_latest_time(self.settings.modification_time, file.settings.modification_time);
        self.settings = SettingsVersion { modification_time, ..file.settings };
    }

    pub fn record_accepted_file(&mut self, file: &ParsedFile) {
        let digest = shorten_digest(&file.version);
        self.digests.retain(|past| *past != digest);
        self.digests.push(digest);
        self.digests.drain(..self.digests.len().saturating_sub(MAX_PAST_DIGESTS));
        self.accepted_time = file.select_latest_time(self.accepted_time, file.version.modification_time);
        self.held_additions.clear();
        self.last_entries.clone_from(&file.ending.last_entries);
        (self.has_end_marker, self.cancelled_count, self.held_file) =
            (file.ending.is_complete, file.cancelled_count, None);
        if file.version.entry_count > 0 {
            self.last_nonzero_count = file.version.entry_count;
        }
    }

    /// Returns how many files have been accepted since one with the entries of `file`.
    pub fn count_later_files(&self, file: &ParsedFile) -> Option<usize> {
        self.digests.iter().rev().position(|digest| *digest == shorten_digest(&file.version))
    }
}

impl ParsedFile {
    /// Returns the later time. One in the future shows a wrong clock, and no order.
    pub(crate) fn select_latest_time(&self, stored: FileTime, own: FileTime) -> FileTime {
        [stored, own].into_iter().filter(|time| *time <= self.import_time).max().unwrap_or_default()
    }

    pub(crate) fn is_earlier(&self, own: FileTime, stored: FileTime) -> bool {
        own < stored && stored <= self.import_time
    }
}

impl FeedState {
    /// Moves `earlier_flags` into the history. They count any gzip file as complete, so the next `file` must show
    /// whether the feed is compressed.
    pub(crate) fn convert_earlier_flags(&mut self, file: &ParsedFile) {
        self.history.has_end_marker |=
            self.earlier_flags.take().is_some_and(|flags| flags.is_complete && !file.is_gzip);
    }

    /// Returns why `file` is an old copy. The result depends only on the saved version, so every publisher agrees.
    pub(crate) fn find_outdated_cause(
        &self,
        file: &ParsedFile,
        difference: &FeedDifference,
        is_removed: bool,
    ) -> Option<&'static str> {
        let (history, settings) = (&self.history, file.settings);
        let is_older_than = |time| file.is_earlier(file.version.modification_time, time);
        let later_count = history.count_later_files(file);
        // The last accepted contents are superseded only by a newer file that is held.
        let is_superseded = later_count.is_some_and(|count| count > 0 || is_older_than(self.file.modification_time));
        // An interrupted download has the time of its last write, which is later than that of the complete file.
        let is_older_than_held_file = difference.lacks_held_addition && is_older_than(self.file.modification_time);
        let is_completion = later_count.map_or_else(|| !self.has_recent_file(file), |count| count == 0)
            && self.is_completed_by(file, difference);
        if settings.digest != history.settings.digest
            && file.is_earlier(settings.modification_time, history.settings.modification_time)
        {
            Some("feeds.toml is missing or older than the published settings of this feed")
        } else if is_removed && later_count.is_some() {
            Some("the file is a copy of a removed feed")
        } else if file.version.content_digest == self.file.content_digest || is_completion {
            None
        } else if later_count != Some(0) && (is_older_than(history.accepted_time) || is_older_than_held_file) {
            Some("the file is older than the published one")
        } else if is_superseded && difference.changed_count + difference.missing_count > FEW_ENTRIES {
            Some("the file has exactly the entries of an earlier one, as a restored backup has")
        } else {
            None
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_that_an_earlier_release_holds_for_its_trailer_stays_held() {
        let mut file = ParsedFile { last_entry: Some([1; 32]), ..ParsedFile::default() };
        file.version.entry_count = 195;
        let mut feed = FeedState { file: file.version.clone(), ..FeedState::default() };
        (feed.ending.entry_count, feed.ending.truncation) = (200, Some(Truncation::new(None, true)));
        feed.history = FeedHistory::from_earlier_state(&feed);
        let difference = FeedDifference { shared_count: 195, missing_count: 5, ..FeedDifference::default() };
        assert!(!feed.guard_file(&file, &difference, false).may_remove);
    }
}
