//! Reports on where entries come from.

use std::collections::{BTreeMap, BTreeSet};

use blindlist_table::{METADATA_SHARD_COUNT, Metadata, ThreatType};
use blindlist_url::hash_expression;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::catalog::Catalog;
use crate::entry::{Entry, Origin, has_entry_state};
use crate::{Hash, HoldCause, Override, SourceError, Sources, parse_argument};

/// By feed name, a digest of the records that the feed has, whether or not they are listed.
pub type FeedDigests = BTreeMap<String, u64>;

/// One feed's record for an entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are those of a record")]
pub struct FeedListing {
    pub feed: String,
    pub threat_type: ThreatType,
    pub detail: String,
}

/// The sources of one entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EntrySources {
    /// The entry's expression.
    pub expression: String,
    /// Whether the table has the entry.
    pub is_listed: bool,
    /// The feeds whose last good contents have it.
    pub feeds: Vec<FeedListing>,
    /// A person's publication or deletion that takes precedence over the feeds.
    #[serde(rename = "override")]
    pub manual_override: Option<Override>,
    /// Whether a person has published a record for it, which the allowlist may override.
    #[serde(default)]
    pub has_manual_record: bool,
    /// Whether it is on the allowlist.
    pub is_allowlisted: bool,
    /// Why it is held.
    pub held: Option<HoldCause>,
}

/// The sources of the entries that match one URL.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UrlSources {
    /// The URL as it was given.
    pub url: String,
    /// Its expressions that are listed or have a source.
    pub entries: Vec<EntrySources>,
}

/// The entries on which the table does not simply follow the feeds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct EntryCounts {
    /// Listed manually.
    pub manual: u64,
    /// Deleted manually.
    pub deleted: u64,
    /// Under an [`Override::Temporary`].
    pub temporary: u64,
    /// Listed without a known source.
    pub unattributed: u64,
    /// On the allowlist.
    pub allowlisted: u64,
}

/// The feeds of each entry of a version, without its table.
pub struct FeedIndex {
    catalog: Catalog,
    metadata: Metadata,
}

impl FeedIndex {
    /// Decodes the feeds in a version's `metadata`.
    pub fn new(metadata: Metadata) -> Result<Self, SourceError> {
        Ok(Self { catalog: Catalog::decode(&metadata)?, metadata })
    }

    /// Returns the names of the feeds that have the entry `hash`.
    pub fn list_feeds(&self, hash: &Hash) -> Result<Vec<&str>, SourceError> {
        let listings = Entry::decode_listings(self.metadata.get_value(hash).unwrap_or_default())?;
        let feeds =
            self.catalog.feeds.iter().filter(|(_, feed)| listings.iter().any(|listing| listing.feed_id == feed.id));
        Ok(feeds.map(|(name, _)| name.as_str()).collect())
    }
}

impl Sources<'_> {
    /// Returns whether the feed `name` has been imported and not removed since.
    pub fn has_feed(&self, name: &str) -> bool {
        self.catalog.feeds.contains_key(name)
    }

    fn list_feed_listings(&self, hash: &Hash) -> Result<Vec<FeedListing>, SourceError> {
        let listings = self.find_entry(hash)?.listings;
        let feeds = self.catalog.feeds.iter().filter_map(|(name, feed)| {
            let listing = listings.iter().find(|listing| listing.feed_id == feed.id)?;
            Some(FeedListing {
                feed: name.clone(),
                threat_type: listing.threat_type,
                detail: listing.detail.to_string(),
            })
        });
        Ok(feeds.collect())
    }

    /// Returns the sources of the entries that match `url`.
    pub fn find_sources(&self, url: &str) -> Result<UrlSources, SourceError> {
        let mut entries = Vec::new();
        let (location, mut seen_expressions) = (parse_argument(url)?, BTreeSet::new());
        let expressions = location.list_urls().flat_map(|url| url.get_expressions());
        for expression in expressions.filter(|expression| seen_expressions.insert(expression.clone())) {
            let hash = hash_expression(&expression);
            let (is_listed, is_allowlisted) = (self.is_listed(&hash), self.catalog.allowlist.contains_key(&hash));
            let (feeds, statements) = (self.list_feed_listings(&hash)?, self.find_entry(&hash)?.statements);
            let (manual_override, has_manual_record) = (statements.get_override(), statements.has_manual_record());
            if is_listed
                || is_allowlisted
                || !feeds.is_empty()
                || manual_override.is_some()
                || statements.base.is_some()
            {
                let held = self.catalog.held.get(&hash).map(|held| held.cause.clone());
                entries.push(EntrySources {
                    expression,
                    is_listed,
                    feeds,
                    manual_override,
                    has_manual_record,
                    is_allowlisted,
                    held,
                });
            }
        }
        Ok(UrlSources { url: url.to_owned(), entries })
    }

    /// Returns the digest of each feed that has an entry. It reads the state of every entry.
    pub(crate) fn compute_feed_digests(&self) -> Result<FeedDigests, SourceError> {
        let digest_shard = |index| {
            let mut digests = BTreeMap::<u32, u64>::new();
            for (hash, value) in self.metadata.iter_shard(index).filter(has_entry_state) {
                for listing in self.decode_entry(hash, value)?.listings {
                    let mut hasher = blake3::Hasher::new();
                    hasher.update(hash).update(&[listing.threat_type as u8]).update(listing.detail.as_bytes());
                    let prefix = *hasher.finalize().as_bytes().first_chunk().expect("a digest has 32 bytes");
                    *digests.entry(listing.feed_id).or_default() ^= u64::from_le_bytes(prefix);
                }
            }
            Ok(digests)
        };
        let shards =
            (0..METADATA_SHARD_COUNT).into_par_iter().map(digest_shard).collect::<Result<Vec<_>, SourceError>>()?;
        let digests = self.catalog.feeds.iter().filter_map(|(name, feed)| {
            let parts = shards.iter().filter_map(|digests| digests.get(&feed.id).copied());
            Some((name.clone(), parts.reduce(|left, right| left ^ right)?))
        });
        Ok(digests.collect())
    }

    /// Counts the entries by source. It reads the state of every entry.
    pub fn count_entries(&self) -> Result<EntryCounts, SourceError> {
        let count_shard = |index| {
            let (mut counts, mut attributed_count) = (EntryCounts::default(), 0);
            for (hash, value) in self.metadata.iter_shard(index).filter(has_entry_state) {
                let statements = self.decode_entry(hash, value)?.statements;
                let manual_override = statements.get_override();
                // Every other entry follows its feeds, which saves a random read of the table for each.
                let is_exception = manual_override.is_some()
                    || self.catalog.allowlist.contains_key(hash)
                    || self.catalog.held.contains_key(hash);
                let is_listed = !is_exception || self.is_listed(hash);
                attributed_count += u64::from(is_listed);
                match manual_override {
                    Some(Override::Manual) if statements.has_manual_record() => counts.manual += 1,
                    Some(Override::Manual) => counts.deleted += 1,
                    Some(Override::Temporary) => counts.temporary += 1,
                    None => {}
                }
            }
            Ok((counts, attributed_count))
        };
        let shards =
            (0..METADATA_SHARD_COUNT).into_par_iter().map(count_shard).collect::<Result<Vec<_>, SourceError>>()?;
        let stateless_count = self.record_count.saturating_sub(shards.iter().map(|(_, count)| count).sum());
        let unattributed = if self.catalog.get_default_origin() == Origin::Unattributed { stateless_count } else { 0 };
        Ok(EntryCounts {
            manual: shards.iter().map(|(counts, _)| counts.manual).sum::<u64>() + stateless_count - unattributed,
            deleted: shards.iter().map(|(counts, _)| counts.deleted).sum(),
            temporary: shards.iter().map(|(counts, _)| counts.temporary).sum(),
            unattributed,
            allowlisted: self.catalog.allowlist.len() as u64,
        })
    }
}
