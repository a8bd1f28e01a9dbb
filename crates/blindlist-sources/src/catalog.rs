//! The state that is not per entry: the feeds, the allowlist and the held entries.

use std::collections::BTreeMap;
use std::fmt;

use blindlist_table::{Metadata, MetadataKey, write_metadata_entry};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{FeedEnding, Hash, SourceError};

const PEAK_WINDOW_SECONDS: u64 = 24 * 3600;

/// The last byte of a reserved key. The other bytes are 0xff, so these keys follow those of all entries.
#[derive(Clone, Copy)]
enum ReservedKey {
    Feeds,
    Allowlist,
    Held,
}

impl ReservedKey {
    fn to_bytes(self) -> MetadataKey {
        let mut key = [u8::MAX; 32];
        key[31] = self as u8;
        key
    }

    fn read_value<T: DeserializeOwned + Default>(self, metadata: &Metadata) -> Result<T, SourceError> {
        Ok(metadata.get_value(&self.to_bytes()).map(postcard::from_bytes).transpose()?.unwrap_or_default())
    }

    fn write_change<T: Serialize + Default + PartialEq>(self, output: &mut Vec<u8>, old: &T, new: &T) {
        if old != new {
            let value = (*new != T::default()).then(|| postcard::to_stdvec(new).expect("a Vec has no size limit"));
            write_metadata_entry(output, &self.to_bytes(), &value.unwrap_or_default());
        }
    }
}

pub(crate) fn is_reserved_key(key: &MetadataKey) -> bool {
    *key >= ReservedKey::Feeds.to_bytes()
}

/// Identifies the file that a feed was last imported from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileVersion {
    /// Changes whenever the file or the import options may have changed. It differs between hosts.
    pub fingerprint: String,
    /// The modification time, in Unix seconds and nanoseconds.
    pub modification_time: (i64, i64),
    /// See [`compute_content_digest`](crate::compute_content_digest).
    pub content_digest: [u8; 32],
    /// The distinct entries of the file.
    pub entry_count: u64,
    /// If it has a truncation, the digest and the count are without the last line.
    pub ending: FeedEnding,
}

/// A feed's fall in size, which keeps it from removing entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shrinkage {
    /// The highest count of the day before the fall. It does not expire.
    pub peak_count: u64,
}

/// An entry count that a feed had until `end_time`, in Unix seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct PastCount {
    entry_count: u64,
    end_time: u64,
}

/// What the publisher knows of one feed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedState {
    /// Names the feed in the state of its entries.
    pub(crate) id: u32,
    /// The last imported file.
    pub file: FileVersion,
    /// Present while the feed removes nothing.
    pub shrinkage: Option<Shrinkage>,
    /// The counts of the last day that no later count reaches, oldest and highest first.
    past_counts: Vec<PastCount>,
}

impl FeedState {
    pub(crate) fn new(id: u32, file: FileVersion) -> Self {
        Self { id, file, ..Self::default() }
    }

    pub(crate) fn may_remove_entries(&self) -> bool {
        self.shrinkage.is_none() && !self.file.ending.truncation.is_some_and(|truncation| truncation.blocks_removals)
    }

    /// Replaces the file at the Unix time `now`, and decides whether the feed has shrunk.
    pub(crate) fn replace_file(&mut self, file: FileVersion, now: u64) {
        let previous_count = self.shrinkage.map_or(self.file.entry_count, |shrinkage| shrinkage.peak_count);
        self.past_counts.retain(|past| {
            past.entry_count > previous_count && now.saturating_sub(past.end_time) < PEAK_WINDOW_SECONDS
        });
        self.past_counts.push(PastCount { entry_count: previous_count, end_time: now });
        let peak_count = self.past_counts[0].entry_count;
        let lost_count = peak_count.saturating_sub(file.entry_count);
        self.shrinkage = (lost_count > peak_count / 5).then_some(Shrinkage { peak_count });
        self.file = file;
    }
}

/// Why an entry is not listed without a person's action.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HoldCause {
    /// The entry covers the whole of a popular site.
    PopularSite,
    /// The entry covers this expression of the allowlist.
    CoversAllowlisted(String),
}

/// An entry that a source lists and the table does not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldEntry {
    /// The entry's expression.
    pub expression: String,
    /// Why it is held.
    pub cause: HoldCause,
}

impl fmt::Display for HeldEntry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.cause {
            HoldCause::PopularSite => write!(formatter, "{} covers a popular site", self.expression),
            HoldCause::CoversAllowlisted(allowed) => {
                write!(formatter, "{} covers the allowlisted {allowed}", self.expression)
            }
        }
    }
}

/// Each field is one metadata value, so a change to a feed does not replicate the allowlist again.
#[derive(Clone)]
pub(crate) struct Catalog {
    /// By file name.
    pub feeds: BTreeMap<String, FeedState>,
    /// The expression of each allowlisted hash.
    pub allowlist: BTreeMap<Hash, String>,
    pub held: BTreeMap<Hash, HeldEntry>,
}

impl Catalog {
    pub fn decode(metadata: &Metadata) -> Result<Self, SourceError> {
        Ok(Self {
            feeds: ReservedKey::Feeds.read_value(metadata)?,
            allowlist: ReservedKey::Allowlist.read_value(metadata)?,
            held: ReservedKey::Held.read_value(metadata)?,
        })
    }

    /// Appends the metadata changes that turn `previous` into `self`.
    pub fn write_changes(&self, output: &mut Vec<u8>, previous: &Self) {
        ReservedKey::Feeds.write_change(output, &previous.feeds, &self.feeds);
        ReservedKey::Allowlist.write_change(output, &previous.allowlist, &self.allowlist);
        ReservedKey::Held.write_change(output, &previous.held, &self.held);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether the feed has shrunk after each `(hour, entry_count)`.
    fn detect_shrinkage(first_count: u64, steps: &[(u64, u64)]) -> Vec<bool> {
        let create_file = |entry_count| FileVersion { entry_count, ..FileVersion::default() };
        let mut feed = FeedState::new(0, create_file(first_count));
        let apply_step = |&(hour, entry_count): &(u64, u64)| {
            feed.replace_file(create_file(entry_count), hour * 3600);
            feed.shrinkage.is_some()
        };
        steps.iter().map(apply_step).collect()
    }

    #[test]
    fn fall_is_measured_from_the_peak_of_the_last_day() {
        assert_eq!(detect_shrinkage(100, &[(1, 80), (2, 79), (3, 80)]), [false, true, false]);
        assert_eq!(detect_shrinkage(100, &[(1, 90), (2, 81), (24, 73)]), [false, false, true]);
        assert_eq!(detect_shrinkage(100, &[(1, 90), (2, 81), (25, 73)]), [false; 3]);
        assert_eq!(detect_shrinkage(100, &[(1000, 60)]), [true], "the count lasted until the fall");
        assert_eq!(detect_shrinkage(100, &[(1, 60), (100, 61), (200, 79)]), [true; 3], "time accepts no fall");
        assert_eq!(detect_shrinkage(5, &[(1, 4), (2, 3)]), [false, true]);
        assert_eq!(detect_shrinkage(2, &[(1, 2), (2, 1), (3, 2)]), [false, true, false]);
    }
}
