//! The state that is not per entry: the feeds and their settings, the allowlist, the exceptions and the held entries.
//!
//! A new field needs a new reserved key, and a changed one a new [`FORMAT_VERSION`] with a step in `migration`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use blindlist_table::{Metadata, write_metadata_entry};
use serde::{Deserialize, Serialize};

use crate::feed_files::SETTINGS_FILE_NAME;
use crate::feed_history::{decode_feeds, encode_feeds};
use crate::feed_state::{FeedState, ImportStamp, PublishedSettings};
use crate::migration::read_earlier_feeds;
use crate::reserved_keys::{FORMAT_FLAG, ReservedKey, create_reserved_key};
use crate::{Hash, SourceError};

/// The value of [`ReservedKey::Format`] is this number with the high bit set. That is an incomplete integer, which the
/// releases without a version refuse.
const FORMAT_VERSION: u8 = 3;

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
    /// For an allowlisted hash, the expressions of its URLs that no exception cancels, since a path has two readings.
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
    /// No published indicator ends earlier. It is apart from `expiry`, which release 0.3.0 computes without them.
    pub next_indicator_time: Option<u64>,
    /// Whether every edit is refused, so that an export stays complete.
    pub is_frozen: bool,
    /// By feed name, the content digest of the file whose delayed changes a rollback has rejected.
    pub rejected_files: BTreeMap<String, [u8; 32]>,
}

impl Catalog {
    pub fn decode(metadata: &Metadata) -> Result<Self, SourceError> {
        let (feeds, removed_feeds) = match metadata.get_value(&create_reserved_key(ReservedKey::Format as u8)) {
            Some(&[byte]) if byte == FORMAT_FLAG | FORMAT_VERSION => {
                (decode_feeds(metadata)?, ReservedKey::RemovedFeeds.read_value(metadata)?)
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
            next_indicator_time: ReservedKey::NextIndicatorTime.read_value(metadata)?,
            is_frozen: ReservedKey::IsFrozen.read_value(metadata)?,
            rejected_files: ReservedKey::RejectedFiles.read_value(metadata)?,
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
            ReservedKey::NextIndicatorTime.encode_value(&self.next_indicator_time),
            ReservedKey::IsFrozen.encode_value(&self.is_frozen),
            ReservedKey::RejectedFiles.encode_value(&self.rejected_files),
            encode_feeds(&self.feeds),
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

    /// Returns the stamp of the last import of `name`, which is a feed or the settings.
    pub fn get_stamp(&self, name: &str) -> ImportStamp {
        let settings_stamp = (name == SETTINGS_FILE_NAME).then_some(&self.settings.stamp);
        let feed_stamp = self.feeds.get(name).map(|feed| &feed.stamp).or(self.removed_feeds.get(name));
        settings_stamp.or(feed_stamp).copied().unwrap_or_default()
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
