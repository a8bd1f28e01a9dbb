//! The state that is not per entry: the feeds, the allowlist and the held entries.
//!
//! A new field needs a new reserved key. Earlier publishers would drop the statements that they do not know, so the
//! first change to their state replaces [`ReservedKey::Feeds`] by [`FORMAT_MARKER`], which they refuse.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use blindlist_table::{Metadata, MetadataKey, write_metadata_entry};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::entry::Origin;
use crate::history::FeedHistory;
use crate::recent_files::RecentFile;
use crate::{Hash, SourceError};

/// An incomplete integer, and so no encoding of feeds.
const FORMAT_MARKER: &[u8] = &[0x82];

/// The last byte of a reserved key. The other bytes are 0xff, so these keys follow those of all entries.
#[derive(Clone, Copy)]
enum ReservedKey {
    Feeds,
    Allowlist,
    Held,
    /// The [`EarlierFlags`] of each feed.
    EarlierFlags,
    /// The feeds of a state with [`FORMAT_MARKER`].
    MigratedFeeds,
    RequestedExpressions,
    LastReplacement,
    FeedHistories,
    RecentFiles,
    NextGeneration,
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
pub(crate) struct FileVersion {
    /// Changes whenever the file or the import options may have changed. It differs between hosts.
    pub fingerprint: String,
    /// The modification time, in Unix seconds and nanoseconds.
    pub modification_time: (i64, i64),
    /// A digest of the records, which does not depend on the file's format.
    pub content_digest: [u8; 32],
    /// The distinct entries of the file.
    pub entry_count: u64,
}

/// A file that may end before the feed does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Truncation {
    /// The number of the unterminated last line, or 0.
    line: u64,
    /// Whether the feed's missing entries stay listed.
    pub blocks_removals: bool,
    reserved: i64,
}

impl Truncation {
    pub fn new(line: Option<u64>, blocks_removals: bool) -> Self {
        Self { line: line.unwrap_or(0), blocks_removals, reserved: 0 }
    }

    pub fn get_line(self) -> Option<u64> {
        (self.line > 0).then_some(self.line)
    }
}

/// How the last file that could remove entries ended, and whether the present file is truncated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FeedEnding {
    pub is_terminated: bool,
    pub last_entry: Option<Hash>,
    pub entry_count: u64,
    pub truncation: Option<Truncation>,
}

/// What an earlier release has stored instead of a [`FeedHistory`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EarlierFlags {
    /// Whether the last accepted file was provably complete.
    pub is_complete: bool,
    adds_entries: bool,
}

/// An entry count that a feed had until a file with the modification time `end_time`, in Unix seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PastCount {
    pub entry_count: u64,
    pub end_time: u64,
}

/// What the publisher knows of one feed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FeedState {
    /// Names the feed in the state of its entries.
    pub id: u32,
    /// The last imported file.
    pub file: FileVersion,
    pub ending: FeedEnding,
    /// While the guard holds the file for its size, the entry count that it is compared with.
    pub count_before_hold: Option<u64>,
    /// The accepted counts of the last day that no later one reaches, oldest and highest first.
    pub past_counts: Vec<PastCount>,
    /// Stored under [`ReservedKey::FeedHistories`].
    #[serde(skip)]
    pub history: FeedHistory,
    /// The last imported files, oldest first. Stored under [`ReservedKey::RecentFiles`].
    #[serde(skip)]
    pub recent_files: Vec<RecentFile>,
    /// Stored under [`ReservedKey::EarlierFlags`] until this release imports a file.
    #[serde(skip)]
    pub earlier_flags: Option<EarlierFlags>,
}

impl FeedState {
    pub fn new(id: u32, history: FeedHistory) -> Self {
        Self { id, history, ..Self::default() }
    }
}

/// One file of a replacement of the whole list.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PublishedFile {
    pub last_entries: Vec<Hash>,
    pub entry_count: u64,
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
    /// Whether the state has [`FORMAT_MARKER`].
    is_migrated: bool,
    /// By file name.
    pub feeds: BTreeMap<String, FeedState>,
    pub removed_feeds: BTreeMap<String, FeedHistory>,
    /// The expression of each allowlisted hash.
    pub allowlist: BTreeMap<Hash, String>,
    pub held: BTreeMap<Hash, HeldEntry>,
    /// For an allowlisted hash, the further expressions that its URLs have through their paths before decoding.
    pub requested_expressions: BTreeMap<Hash, BTreeSet<String>>,
    /// The files of the last replacement of the whole list, if there has been one.
    pub last_replacement: Option<Vec<PublishedFile>>,
    /// The generation that the list has been exported to.
    pub next_generation: Option<u32>,
}

impl Catalog {
    pub fn decode(metadata: &Metadata) -> Result<Self, SourceError> {
        let is_migrated = metadata.get_value(&ReservedKey::Feeds.to_bytes()) == Some(FORMAT_MARKER);
        let feeds_key = if is_migrated { ReservedKey::MigratedFeeds } else { ReservedKey::Feeds };
        let mut feeds: BTreeMap<String, FeedState> = feeds_key.read_value(metadata)?;
        let mut histories: BTreeMap<String, FeedHistory> = ReservedKey::FeedHistories.read_value(metadata)?;
        let mut recent_files: BTreeMap<String, Vec<RecentFile>> = ReservedKey::RecentFiles.read_value(metadata)?;
        let earlier_flags: BTreeMap<String, EarlierFlags> = ReservedKey::EarlierFlags.read_value(metadata)?;
        for (name, feed) in &mut feeds {
            feed.earlier_flags = earlier_flags.get(name).copied();
            feed.recent_files = recent_files.remove(name).unwrap_or_default();
            feed.history = histories.remove(name).unwrap_or_else(|| FeedHistory::from_earlier_state(feed));
        }
        Ok(Self {
            is_migrated,
            feeds,
            removed_feeds: histories,
            allowlist: ReservedKey::Allowlist.read_value(metadata)?,
            held: ReservedKey::Held.read_value(metadata)?,
            requested_expressions: ReservedKey::RequestedExpressions.read_value(metadata)?,
            last_replacement: ReservedKey::LastReplacement.read_value(metadata)?,
            next_generation: ReservedKey::NextGeneration.read_value(metadata)?,
        })
    }

    /// Returns whether a feed has been imported, even if it has been removed since.
    pub fn has_had_feeds(&self) -> bool {
        !self.feeds.is_empty() || !self.removed_feeds.is_empty()
    }

    /// Returns the origin of the records without state. A replacement names or removes every unattributed record.
    pub fn get_default_origin(&self) -> Origin {
        if self.last_replacement.is_some() { Origin::Replacement } else { Origin::Unattributed }
    }

    /// Appends the metadata changes that turn `previous` into `self`.
    pub fn write_changes(&self, output: &mut Vec<u8>, previous: &Self) {
        if !previous.is_migrated {
            write_metadata_entry(output, &ReservedKey::Feeds.to_bytes(), FORMAT_MARKER);
        }
        ReservedKey::Allowlist.write_change(output, &previous.allowlist, &self.allowlist);
        ReservedKey::Held.write_change(output, &previous.held, &self.held);
        ReservedKey::EarlierFlags.write_change(output, &previous.list_earlier_flags(), &self.list_earlier_flags());
        let stored_feeds = if previous.is_migrated { &previous.feeds } else { &BTreeMap::new() };
        ReservedKey::MigratedFeeds.write_change(output, stored_feeds, &self.feeds);
        ReservedKey::RequestedExpressions.write_change(
            output,
            &previous.requested_expressions,
            &self.requested_expressions,
        );
        ReservedKey::LastReplacement.write_change(output, &previous.last_replacement, &self.last_replacement);
        ReservedKey::FeedHistories.write_change(output, &previous.list_histories(), &self.list_histories());
        ReservedKey::RecentFiles.write_change(output, &previous.list_recent_files(), &self.list_recent_files());
        ReservedKey::NextGeneration.write_change(output, &previous.next_generation, &self.next_generation);
    }

    fn list_earlier_flags(&self) -> BTreeMap<&String, EarlierFlags> {
        self.feeds.iter().filter_map(|(name, feed)| Some((name, feed.earlier_flags?))).collect()
    }

    fn list_recent_files(&self) -> BTreeMap<&String, &Vec<RecentFile>> {
        self.feeds.iter().map(|(name, feed)| (name, &feed.recent_files)).collect()
    }

    fn list_histories(&self) -> BTreeMap<&String, &FeedHistory> {
        self.feeds.iter().map(|(name, feed)| (name, &feed.history)).chain(&self.removed_feeds).collect()
    }
}
