//! The state that is not per entry: the feeds and their settings, the allowlist, the exceptions and the held entries.
//!
//! A new field needs a new reserved key, and a changed one a new [`FORMAT_VERSION`] with a step in `migration`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use blindlist_table::{Metadata, MetadataKey, write_metadata_entry};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::entry::Origin;
use crate::migration::read_earlier_feeds;
use crate::{Hash, SourceError};

/// The value of [`ReservedKey::Format`] is this number with the high bit set. That is an incomplete integer, which the
/// releases without a version refuse.
const FORMAT_VERSION: u8 = 3;
pub(crate) const FORMAT_FLAG: u8 = 0x80;

/// Starts each key that is not an entry's. Those of the audit trail end in a sequence number.
pub(crate) const RESERVED_PREFIX: [u8; 24] = [u8::MAX; 24];

/// The last byte of a key of the catalog. The other bytes are 0xff, so these keys follow all others.
#[derive(Clone, Copy)]
pub(crate) enum ReservedKey {
    Format = 0,
    Allowlist = 1,
    Held = 2,
    RequestedExpressions = 5,
    HasReplacement = 6,
    Feeds = 10,
    RemovedFeeds = 11,
    Settings = 12,
    Exceptions = 13,
    ExceptionOverrides = 14,
    HasDomainList = 15,
    Expiry = 16,
    IsFrozen = 17,
}

/// Returns the reserved key with the last byte `index`.
pub(crate) fn create_reserved_key(index: u8) -> MetadataKey {
    let mut key = [u8::MAX; 32];
    key[31] = index;
    key
}

pub(crate) fn is_reserved_key(key: &MetadataKey) -> bool {
    key.starts_with(&RESERVED_PREFIX)
}

/// Decodes the value of the reserved key `index`, and ignores trailing bytes.
pub(crate) fn read_reserved_value<T: DeserializeOwned + Default>(
    metadata: &Metadata,
    index: u8,
) -> Result<T, SourceError> {
    Ok(metadata.get_value(&create_reserved_key(index)).map(postcard::from_bytes).transpose()?.unwrap_or_default())
}

impl ReservedKey {
    fn read_value<T: DeserializeOwned + Default>(self, metadata: &Metadata) -> Result<T, SourceError> {
        read_reserved_value(metadata, self as u8)
    }

    fn encode_value<T: Serialize + Default + PartialEq>(self, value: &T) -> (u8, Vec<u8>) {
        let bytes = (*value != T::default()).then(|| postcard::to_stdvec(value).expect("a Vec has no size limit"));
        (self as u8, bytes.unwrap_or_default())
    }
}

/// A modification time, in Unix seconds and nanoseconds.
pub(crate) type FileTime = (i64, i64);

/// The start of the BLAKE3 hash of a file's bytes.
pub(crate) type FileDigest = [u8; 16];

/// When and where a watched file was last imported.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ImportStamp {
    /// The latest modification time of an imported file.
    pub modification_time: FileTime,
    /// The publisher that has imported the last one. Earlier releases have not recorded it.
    pub publisher_id: Option<u64>,
    /// That of the last one, unless it was downloaded or an earlier release has imported it.
    pub file_digest: Option<FileDigest>,
}

/// The last file of a feed of which nothing was held.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AppliedFile {
    /// The latest modification time of an applied file that was not truncated.
    pub modification_time: FileTime,
    /// The latest one of an applied file that was declared complete, or from which a later one has removed an entry. A
    /// continuation of the last file must be newer.
    pub superseded_time: FileTime,
    /// The last entry of the last complete file.
    pub last_entry: Option<Hash>,
    pub entry_count: u64,
    /// The last `entry_count` that was not 0.
    pub nonzero_count: u64,
    /// The entries that other lines of the file cancelled.
    pub cancelled_count: u64,
}

/// What the publisher knows of one feed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FeedState {
    /// Names the feed in the state of its entries.
    pub id: u32,
    pub stamp: ImportStamp,
    /// Changes whenever the file or the import options may have changed. It differs between hosts.
    pub fingerprint: String,
    /// That of the last imported file.
    pub content_digest: [u8; 32],
    /// When a file with `content_digest` was first imported, in Unix seconds.
    pub change_time: Option<u64>,
    /// The distinct entries of the last imported file.
    pub entry_count: u64,
    /// The columns that its import has used and ignored.
    pub columns: Option<String>,
    pub applied: AppliedFile,
    /// The fault of a feed whose entries differ from those of the last imported file.
    pub hold: Option<String>,
    /// When the same file must be imported again, in Unix seconds.
    pub next_import_time: Option<u64>,
    /// Whether a rollback of this feed has replaced its contents, so that its files are ignored.
    pub is_rolled_back: bool,
    /// The digest of the URL from which its last file was downloaded.
    pub url_digest: Option<String>,
    pub delayed: DelayedChanges,
}

/// Since when every file of a feed has had each change that waits for `removal_delay`, in Unix seconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DelayedChanges {
    /// The entries and exceptions that the files lack, and those of a new unterminated last line.
    pub start_times: BTreeMap<Hash, u64>,
    /// The fall of [`AppliedFile::cancelled_count`].
    pub cancellation_loss_time: Option<u64>,
}

/// The contents of `feeds.toml` that apply.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PublishedSettings {
    /// TOML without comments.
    pub text: String,
    pub stamp: ImportStamp,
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

/// The source of an exception.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum SourceId {
    /// `publish` or the first list.
    Publication,
    Feed(u32),
}

/// When manual decisions end, in Unix seconds.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ExpiryTimes {
    pub allowlist: BTreeMap<Hash, u64>,
    /// When the addition or the removal of a published exception is undone, by expression.
    pub exceptions: BTreeMap<String, u64>,
    /// No time in the state of an entry is earlier.
    pub next_entry_time: Option<u64>,
}

/// Each field is one metadata value, so a change to a feed does not replicate the allowlist again.
#[derive(Clone, Default)]
pub(crate) struct Catalog {
    /// By file name.
    pub feeds: BTreeMap<String, FeedState>,
    /// Also the new names whose file a publisher has inherited.
    pub removed_feeds: BTreeMap<String, ImportStamp>,
    pub settings: PublishedSettings,
    /// The expression of each allowlisted hash.
    pub allowlist: BTreeMap<Hash, String>,
    pub held: BTreeMap<Hash, HeldEntry>,
    /// For an allowlisted hash, the further expressions that its URLs have through their paths before decoding.
    pub requested_expressions: BTreeMap<Hash, BTreeSet<String>>,
    /// Whether a publication has replaced the whole list.
    pub has_replacement: bool,
    /// Whether the first list is declared to have only whole domains of two labels, which lie below no other entry.
    pub has_domain_list: bool,
    /// The expressions of the exceptions that each source states. No set is empty.
    pub exceptions: BTreeMap<SourceId, BTreeSet<String>>,
    /// Whether a rollback has restored or removed the exception of each expression, against its sources.
    pub exception_overrides: BTreeMap<String, bool>,
    pub expiry: ExpiryTimes,
    /// Whether every edit is refused, so that an export stays complete.
    pub is_frozen: bool,
}

impl Catalog {
    pub fn decode(metadata: &Metadata) -> Result<Self, SourceError> {
        let (feeds, removed_feeds) = match metadata.get_value(&create_reserved_key(ReservedKey::Format as u8)) {
            Some(&[byte]) if byte == FORMAT_FLAG | FORMAT_VERSION => {
                (ReservedKey::Feeds.read_value(metadata)?, ReservedKey::RemovedFeeds.read_value(metadata)?)
            }
            Some(&[byte]) if byte > FORMAT_FLAG | FORMAT_VERSION => {
                return Err(SourceError::FormatVersion { actual: byte & !FORMAT_FLAG, max: FORMAT_VERSION });
            }
            _ => read_earlier_feeds(metadata)?,
        };
        Ok(Self {
            feeds,
            removed_feeds,
            settings: ReservedKey::Settings.read_value(metadata)?,
            allowlist: ReservedKey::Allowlist.read_value(metadata)?,
            held: ReservedKey::Held.read_value(metadata)?,
            requested_expressions: ReservedKey::RequestedExpressions.read_value(metadata)?,
            // Format 2 has an optional list, whose first byte is the same.
            has_replacement: ReservedKey::HasReplacement.read_value(metadata)?,
            has_domain_list: ReservedKey::HasDomainList.read_value(metadata)?,
            expiry: ReservedKey::Expiry.read_value(metadata)?,
            is_frozen: ReservedKey::IsFrozen.read_value(metadata)?,
            exceptions: ReservedKey::Exceptions.read_value(metadata)?,
            exception_overrides: ReservedKey::ExceptionOverrides.read_value(metadata)?,
        })
    }

    /// Appends the changes that make `self` the catalog of `previous`. They remove the keys of earlier formats.
    pub fn write_changes(&self, output: &mut Vec<u8>, previous: &Metadata) {
        let values = BTreeMap::from([
            (ReservedKey::Format as u8, vec![FORMAT_FLAG | FORMAT_VERSION]),
            ReservedKey::Allowlist.encode_value(&self.allowlist),
            ReservedKey::Held.encode_value(&self.held),
            ReservedKey::RequestedExpressions.encode_value(&self.requested_expressions),
            ReservedKey::HasReplacement.encode_value(&self.has_replacement),
            ReservedKey::HasDomainList.encode_value(&self.has_domain_list),
            ReservedKey::Expiry.encode_value(&self.expiry),
            ReservedKey::IsFrozen.encode_value(&self.is_frozen),
            ReservedKey::Feeds.encode_value(&self.feeds),
            ReservedKey::RemovedFeeds.encode_value(&self.removed_feeds),
            ReservedKey::Settings.encode_value(&self.settings),
            ReservedKey::Exceptions.encode_value(&self.exceptions),
            ReservedKey::ExceptionOverrides.encode_value(&self.exception_overrides),
        ]);
        for index in 0..=*values.keys().next_back().expect("the array is not empty") {
            let (key, value) = (create_reserved_key(index), values.get(&index).map_or(&[][..], Vec::as_slice));
            if previous.get_value(&key).unwrap_or_default() != value {
                write_metadata_entry(output, &key, value);
            }
        }
    }

    /// Returns the origin of the records without state. A replacement names or removes every unattributed record.
    pub fn get_default_origin(&self) -> Origin {
        if self.has_replacement { Origin::Replacement } else { Origin::Unattributed }
    }

    pub fn find_feed_name(&self, feed_id: u32) -> Option<&str> {
        self.feeds.iter().find(|(_, feed)| feed.id == feed_id).map(|(name, _)| name.as_str())
    }

    /// Calls `edit` with the exceptions that `source` states.
    pub fn edit_exceptions(&mut self, source: SourceId, edit: impl FnOnce(&mut BTreeSet<String>)) {
        edit(self.exceptions.entry(source).or_default());
        self.exceptions.retain(|_, expressions| !expressions.is_empty());
    }
}
