//! Reports on where entries come from.

use std::collections::{BTreeMap, BTreeSet};

use blindlist_table::{METADATA_SHARD_COUNT, Metadata, Record, ThreatType, get_metadata_shard_index};
use blindlist_url::hash_expression;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::catalog::{Catalog, SourceId};
use crate::entry::{Entry, Header, has_entry_state};
use crate::feed_guard::format_time;
use crate::reserved_keys::is_reserved_key;
use crate::state::is_exception;
use crate::statements::Origin;
use crate::{Hash, HoldCause, Override, SourceError, Sources, parse_argument};

/// The names of the sources that are not feeds.
pub(crate) const PUBLICATION_SOURCE: &str = "publish";
const FIRST_LIST_SOURCE: &str = "first list";
pub(crate) const ROLLBACK_SOURCE: &str = "rollback";
const ALLOWLIST_SOURCE: &str = "allow";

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
    /// Whether the table has an exception for it.
    pub is_exception: bool,
    /// The sources that state an exception for it.
    pub exception_sources: Vec<String>,
    /// When it was first listed, as in RFC 3339.
    pub first_listed: Option<String>,
    /// When the first of its manual decisions ends.
    pub expires: Option<String>,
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
    /// Exception records.
    pub exceptions: u64,
}

/// What the state of a version tells about one of its records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    /// The entry's expression, unless it came as a bare hash.
    pub url: Option<String>,
    /// The names of its feeds, and `publish`, `first list`, `rollback` or `allow`.
    pub sources: Vec<String>,
    /// When it was first listed, as in RFC 3339. An earlier release has not recorded that.
    pub first_listed: Option<String>,
}

/// Finds the values of keys in ascending order, and reads each shard once.
pub(crate) struct ValueCursor<'a> {
    metadata: &'a Metadata,
    shard_index: Option<usize>,
    values: Vec<(&'a Hash, &'a [u8])>,
}

impl<'a> ValueCursor<'a> {
    pub fn new(metadata: &'a Metadata) -> Self {
        Self { metadata, shard_index: None, values: Vec::new() }
    }

    /// The value of an absent or reserved key is empty.
    pub fn find_value(&mut self, hash: &Hash) -> &'a [u8] {
        let shard_index = get_metadata_shard_index(hash);
        if self.shard_index.replace(shard_index) != Some(shard_index) {
            self.values = self.metadata.iter_shard(shard_index).filter(|(key, _)| !is_reserved_key(key)).collect();
        }
        self.values.binary_search_by_key(&hash, |(key, _)| key).map_or(&[], |index| self.values[index].1)
    }
}

impl Catalog {
    fn list_exception_source_names(&self, expression: &str) -> Vec<String> {
        let names = self.list_exception_sources(expression).into_iter().filter_map(|source| match source {
            SourceId::Publication => Some(PUBLICATION_SOURCE),
            SourceId::Feed(id) => self.find_feed_name(id),
        });
        names.map(str::to_owned).collect()
    }

    /// Describes the exception record of `expression`.
    pub(crate) fn describe_exception(&self, expression: &str) -> Provenance {
        let mut sources = self.list_exception_source_names(expression);
        sources.extend(self.allowlist.contains_key(&hash_expression(expression)).then(|| ALLOWLIST_SOURCE.to_owned()));
        sources.extend(self.exception_overrides.contains_key(expression).then(|| ROLLBACK_SOURCE.to_owned()));
        Provenance { url: Some(expression.to_owned()), sources, first_listed: None }
    }

    /// Describes the listed `entry`.
    pub(crate) fn describe_entry(&self, entry: &Entry<'_>) -> Provenance {
        let Entry { header, listings, statements, .. } = entry;
        let mut sources: Vec<_> = listings.iter().filter_map(|listing| self.find_feed_name(listing.feed_id)).collect();
        sources.sort_unstable();
        let name_origin = |origin| if origin == Origin::Unattributed { FIRST_LIST_SOURCE } else { PUBLICATION_SOURCE };
        sources.extend(statements.decision.get_record_origin().map(name_origin));
        sources.extend(statements.decision.temporary.as_ref().map(|_| ROLLBACK_SOURCE));
        Provenance {
            url: (!header.expression.is_empty()).then(|| header.expression.to_owned()),
            sources: sources.into_iter().map(str::to_owned).collect(),
            first_listed: header.first_listed.map(format_time),
        }
    }
}

/// Describes the records of a version without its table. It is fastest for hashes in ascending order.
pub struct ProvenanceReader<'a> {
    catalog: Catalog,
    exceptions: BTreeMap<Hash, String>,
    cursor: ValueCursor<'a>,
}

impl<'a> ProvenanceReader<'a> {
    /// Decodes the feeds in a version's `metadata`.
    pub fn new(metadata: &'a Metadata) -> Result<Self, SourceError> {
        let catalog = Catalog::decode(metadata)?;
        let exceptions =
            catalog.list_exception_candidates().into_iter().map(|(hash, text)| (hash, text.to_owned())).collect();
        Ok(Self { catalog, exceptions, cursor: ValueCursor::new(metadata) })
    }

    /// Describes a `record` of that version.
    pub fn describe_record(&mut self, record: &Record) -> Result<Provenance, SourceError> {
        let hash = record.hash();
        if let Some(expression) = self.exceptions.get(&hash).filter(|_| is_exception(record)) {
            return Ok(self.catalog.describe_exception(expression));
        }
        let entry =
            Entry::decode(self.cursor.find_value(&hash), self.catalog.get_default_origin(), || Some(record.clone()))?;
        Ok(self.catalog.describe_entry(&entry))
    }

    /// Returns whether `source`, one of [`Provenance::sources`], is a feed.
    pub fn is_feed(&self, source: &str) -> bool {
        self.catalog.feeds.contains_key(source)
    }
}

impl Sources<'_> {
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
            let (feeds, Entry { header, statements, .. }) = (self.list_feed_listings(&hash)?, self.find_entry(&hash)?);
            let (is_exception, exception_sources) =
                (self.has_exception(&hash), self.catalog.list_exception_source_names(&expression));
            let (manual_override, has_manual_record) = (statements.get_override(), statements.has_manual_record());
            if is_listed
                || is_allowlisted
                || is_exception
                || !exception_sources.is_empty()
                || !feeds.is_empty()
                || manual_override.is_some()
                || statements.decision.base.is_some()
            {
                let held = self.catalog.held.get(&hash).map(|held| held.cause.clone());
                let expiry = &self.catalog.expiry;
                let expiry_times = expiry.allowlist.get(&hash).into_iter().chain(expiry.exceptions.get(&expression));
                let expiry_time =
                    expiry_times.copied().chain(header.expiry_time.or(statements.get_indicator_expiry_time())).min();
                entries.push(EntrySources {
                    expression,
                    is_listed,
                    feeds,
                    manual_override,
                    has_manual_record,
                    is_allowlisted,
                    held,
                    is_exception,
                    exception_sources,
                    expires: expiry_time.map(format_time),
                    first_listed: header.first_listed.map(format_time),
                });
            }
        }
        Ok(UrlSources { url: url.to_owned(), entries })
    }

    /// Returns, by feed name, how many of its entries and exceptions a rollback or replacement overrides. `None` has
    /// those without a feed. It reads the header of every entry.
    pub(crate) fn count_overrides(&self) -> Result<BTreeMap<Option<String>, u64>, SourceError> {
        let count_shard = |index| {
            let mut counts = BTreeMap::<Option<u32>, u64>::new();
            for (hash, value) in self.metadata.iter_shard(index).filter(|(key, _)| !is_reserved_key(key)) {
                if !Header::split_value(value)?.0.may_have_temporary() || self.catalog.allowlist.contains_key(hash) {
                    continue;
                }
                let entry = self.decode_entry(hash, value)?;
                if entry.statements.decision.temporary.is_some() {
                    let feed_ids = entry.listings.iter().map(|listing| Some(listing.feed_id));
                    feed_ids
                        .chain(entry.listings.is_empty().then_some(None))
                        .for_each(|id| *counts.entry(id).or_default() += 1);
                }
            }
            Ok(counts)
        };
        let shards =
            (0..METADATA_SHARD_COUNT).into_par_iter().map(count_shard).collect::<Result<Vec<_>, SourceError>>()?;
        let exception_counts = self.catalog.exception_overrides.keys().map(|expression| {
            let feed_id = match self.catalog.list_exception_sources(expression).last() {
                Some(SourceId::Feed(id)) => Some(*id),
                _ => None,
            };
            (feed_id, 1)
        });
        let mut counts = BTreeMap::new();
        for (feed_id, count) in shards.into_iter().flatten().chain(exception_counts) {
            *counts.entry(feed_id.and_then(|id| self.catalog.find_feed_name(id)).map(str::to_owned)).or_default() +=
                count;
        }
        Ok(counts)
    }

    /// Counts the entries by source. It reads the state of every entry.
    pub fn count_entries(&self) -> Result<EntryCounts, SourceError> {
        let count_shard = |index| {
            let (mut counts, mut attributed_count) = (EntryCounts::default(), 0);
            for (hash, value) in self.metadata.iter_shard(index).filter(has_entry_state) {
                let statements = self.decode_entry(hash, value)?.statements;
                let manual_override = statements.get_override();
                // Every other entry follows its feeds, which saves a random read of the table for each.
                let is_overridden = manual_override.is_some() || self.catalog.hides_entry(hash);
                let is_listed = !is_overridden || self.is_listed(hash);
                let is_unattributed = manual_override.is_none() && statements.decision.base.is_some();
                attributed_count += u64::from(is_listed && !is_unattributed);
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
        let exceptions = self.count_exceptions();
        let stateless_count =
            (self.record_count - exceptions).saturating_sub(shards.iter().map(|(_, count)| count).sum());
        let unattributed = if self.catalog.get_default_origin() == Origin::Unattributed { stateless_count } else { 0 };
        Ok(EntryCounts {
            manual: shards.iter().map(|(counts, _)| counts.manual).sum::<u64>() + stateless_count - unattributed,
            deleted: shards.iter().map(|(counts, _)| counts.deleted).sum(),
            temporary: shards.iter().map(|(counts, _)| counts.temporary).sum(),
            unattributed,
            allowlisted: self.catalog.allowlist.len() as u64,
            exceptions,
        })
    }
}
