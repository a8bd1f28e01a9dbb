//! The state that is not per entry: the feeds, the allowlist and the held entries.
//!
//! The encodings are those of release 0.2.0, so that publishers of both releases can succeed each other. A new field needs
//! a new reserved key.

use std::collections::BTreeMap;
use std::fmt;

use blindlist_table::{Metadata, MetadataKey, write_metadata_entry};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Hash, SourceError};

/// The last byte of a reserved key. The other bytes are 0xff, so these keys follow those of all entries.
#[derive(Clone, Copy)]
enum ReservedKey {
    Feeds,
    Allowlist,
    Held,
    FeedFlags,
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

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FeedFlags {
    /// Whether the last file that could remove entries was provably complete.
    pub is_complete: bool,
    /// Whether the present file had new entries when it was first imported.
    pub adds_entries: bool,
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
    /// Stored under [`ReservedKey::FeedFlags`].
    #[serde(skip)]
    pub flags: FeedFlags,
}

impl FeedState {
    pub fn new(id: u32) -> Self {
        Self { id, ..Self::default() }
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
        let mut feeds: BTreeMap<String, FeedState> = ReservedKey::Feeds.read_value(metadata)?;
        let flags: BTreeMap<String, FeedFlags> = ReservedKey::FeedFlags.read_value(metadata)?;
        feeds.iter_mut().for_each(|(name, feed)| feed.flags = flags.get(name).copied().unwrap_or_default());
        Ok(Self {
            feeds,
            allowlist: ReservedKey::Allowlist.read_value(metadata)?,
            held: ReservedKey::Held.read_value(metadata)?,
        })
    }

    /// Appends the metadata changes that turn `previous` into `self`.
    pub fn write_changes(&self, output: &mut Vec<u8>, previous: &Self) {
        ReservedKey::Feeds.write_change(output, &previous.feeds, &self.feeds);
        ReservedKey::Allowlist.write_change(output, &previous.allowlist, &self.allowlist);
        ReservedKey::Held.write_change(output, &previous.held, &self.held);
        ReservedKey::FeedFlags.write_change(output, &previous.list_flags(), &self.list_flags());
    }

    fn list_flags(&self) -> BTreeMap<&String, FeedFlags> {
        self.feeds.iter().map(|(name, feed)| (name, feed.flags)).collect()
    }
}
