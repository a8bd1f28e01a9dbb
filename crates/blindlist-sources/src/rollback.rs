//! A return to the contents of an earlier version, for the whole list or for one feed.

use std::collections::{BTreeMap, BTreeSet};

use blindlist_table::{Change, METADATA_SHARD_COUNT, Metadata, Record};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::catalog::{Catalog, SourceId};
use crate::contents::{StatedEntry, find_stated_entry};
use crate::entry::{Entry, Header, Origin, RecordValue, Statements, has_entry_state};
use crate::manual::add_deletes;
use crate::provenance::{PUBLICATION_SOURCE, ROLLBACK_SOURCE, ValueCursor};
use crate::rewrite::{Effect, Item, Resolver, Scope};
use crate::state::{get_upsert, is_exception};
use crate::{Contents, FeedAction, FeedBatch, FeedRefusal, Hash, Omissions, SourceError, Sources, Update};

/// The most entries that [`UndoneChanges`] names.
const MAX_NAMED_ENTRIES: usize = 1000;

/// The version that a rollback returns to.
pub struct RollbackTarget {
    /// Its threat records, in ascending hash order.
    entries: Vec<StatedEntry>,
    exception_hashes: BTreeSet<Hash>,
    /// `None` if only its records are known.
    state: Option<(Metadata, Catalog)>,
}

/// What a rollback does to a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the variants are the counts of a report")]
pub enum EntryChange {
    Added,
    Changed,
    Removed,
}

/// One record that a rollback changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UndoneEntry {
    /// Its expression.
    pub url: String,
    /// What the rollback does to it.
    pub change: EntryChange,
    /// Whether it is an exception.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub exception: bool,
}

/// The records that a rollback changes against the later statements of one source.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the counts are those of a report")]
pub struct UndoneChanges {
    pub added: u64,
    pub changed: u64,
    pub removed: u64,
    /// The first 1,000 whose expression is known.
    pub entries: Vec<UndoneEntry>,
}

/// What a rollback undoes and leaves out.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RollbackReport {
    /// By the name of the source.
    pub undone: BTreeMap<String, UndoneChanges>,
    /// The records of the earlier version that stay unlisted.
    #[serde(flatten)]
    pub omissions: Omissions,
}

/// The state of one hash in the target.
struct TargetItem<'a> {
    stated: &'a StatedEntry,
    value: &'a [u8],
}

impl Item for TargetItem<'_> {
    fn get_hash(&self) -> Hash {
        self.stated.hash
    }

    fn get_expression(&self) -> &str {
        Header::split_value(self.value).map_or("", |(header, _)| header.expression)
    }
}

impl RollbackTarget {
    /// Takes the upserts of the version's records, and its `metadata`. Without that, each changed record gets a temporary
    /// override.
    pub fn new(records: &[Change], metadata: Option<Metadata>) -> Result<Self, SourceError> {
        let records = || records.par_iter().filter_map(get_upsert);
        let convert_record = |record: &Record| {
            Some(StatedEntry {
                value: Some(RecordValue::from_record(record)?),
                ..StatedEntry::new_delete(record.hash())
            })
        };
        let mut entries: Vec<_> = records().filter_map(convert_record).collect();
        entries.par_sort_by_key(|entry| entry.hash);
        entries.dedup_by_key(|entry| entry.hash);
        Ok(Self {
            entries,
            exception_hashes: records().filter(|record| is_exception(record)).map(Record::hash).collect(),
            state: metadata
                .map(|metadata| Catalog::decode(&metadata).map(|catalog| (metadata, catalog)))
                .transpose()?,
        })
    }

    fn decode_entry<'a>(&self, hash: &Hash, value: &'a [u8]) -> Result<Entry<'a>, SourceError> {
        let origin = self.state.as_ref().map_or(Origin::Unattributed, |(_, catalog)| catalog.get_default_origin());
        Entry::decode(value, origin, || find_stated_entry(&self.entries, hash)?.to_record())
    }

    /// Returns the entries that have more state than a header, in ascending hash order.
    fn iter_stored_entries(&self) -> impl ParallelIterator<Item = Result<(&Hash, Entry<'_>), SourceError>> {
        let iter_shard = |index| self.state.iter().flat_map(move |(metadata, _)| metadata.iter_shard(index));
        let values = (0..METADATA_SHARD_COUNT).into_par_iter().flat_map_iter(iter_shard).filter(has_entry_state);
        values.map(|(hash, value)| Ok((hash, self.decode_entry(hash, value)?)))
    }

    /// Returns what the feed `name` has stated, if it has existed.
    fn extract_feed(&self, name: &str) -> Result<Option<Contents>, SourceError> {
        let Some((catalog, feed)) =
            self.state.as_ref().and_then(|(_, catalog)| Some((catalog, catalog.feeds.get(name)?)))
        else {
            return Ok(None);
        };
        let extract_listing = |(hash, entry): (&Hash, Entry<'_>)| {
            let listing = entry.listings.iter().find(|listing| listing.feed_id == feed.id)?;
            let value = RecordValue { threat_type: listing.threat_type, detail: (*listing.detail).into() };
            Some(StatedEntry { hash: *hash, value: Some(value), expression: entry.header.expression.into() })
        };
        let entries = self.iter_stored_entries().filter_map(|entry| entry.map(extract_listing).transpose());
        let exceptions = catalog.exceptions.get(&SourceId::Feed(feed.id)).cloned().unwrap_or_default();
        Ok(Some(Contents { entries: entries.collect::<Result<_, _>>()?, exceptions }))
    }
}

/// Returns the names of the sources whose statements differ between two states of an entry.
fn list_changed_sources<'a>(old: (&'a Catalog, &Entry<'_>), new: (&'a Catalog, &Entry<'_>)) -> BTreeSet<&'a str> {
    let [old_listings, new_listings] = [old, new].map(|(catalog, entry)| -> BTreeSet<_> {
        let listings = entry.listings.iter();
        listings
            .filter_map(|listing| {
                Some((catalog.find_feed_name(listing.feed_id)?, listing.threat_type, listing.detail.to_string()))
            })
            .collect()
    });
    let mut names: BTreeSet<_> = old_listings.symmetric_difference(&new_listings).map(|listing| listing.0).collect();
    let [old_base, new_base] = [old.1, new.1].map(|entry| entry.statements.base.as_ref());
    // A feed's report ends the statement of the first list.
    let is_adopted =
        old_base.is_some_and(|base| base.origin == Origin::Unattributed) && !names.is_empty() && new_base.is_none();
    if old_base.map(|base| &base.value) != new_base.map(|base| &base.value) && !is_adopted {
        names.insert(PUBLICATION_SOURCE);
    }
    names
}

impl Sources<'_> {
    /// Makes the list equal to `target`, apart from the allowlist and held entries.
    pub fn restore_version(
        &self,
        target: &RollbackTarget,
        hold_popular_sites: bool,
    ) -> Result<(Update, RollbackReport), SourceError> {
        let (omissions, blocked_hashes) = self.find_blocked_additions(&target.entries, hold_popular_sites);
        let (resolver, catalog) = (Resolver::new(self, &self.catalog), self.restore_catalog(target));
        let mut entries = target.entries.clone();
        add_deletes(&mut entries, self.list_hashes());
        let select_hash =
            |(hash, entry): (&Hash, Entry<'_>)| (entry.statements != Statements::default()).then_some(*hash);
        let hashes = target.iter_stored_entries().filter_map(|entry| entry.map(select_hash).transpose());
        add_deletes(&mut entries, hashes.collect::<Result<_, _>>()?);
        let mut cursor = target.state.as_ref().map(|(metadata, _)| ValueCursor::new(metadata));
        let mut find_value = |hash| cursor.as_mut().map_or(&[][..], |cursor| cursor.find_value(hash));
        let items: Vec<_> =
            entries.iter().map(|stated| TargetItem { stated, value: find_value(&stated.hash) }).collect();

        let mut rewrite = self.start_rewrite(&catalog, &items, Scope::AllEntries, |hash, items, entry| {
            if self.is_held_addition(hash, entry, &blocked_hashes) {
                return Effect::Unchanged;
            }
            let stated = items.first().map(|item| item.stated);
            let (value, mut had_removal) =
                (stated.and_then(|stated| stated.value.clone()), entry.statements.temporary == Some(None));
            if target.state.is_some() {
                let restored = target.decode_entry(hash, items.first().map_or(&[], |item| item.value));
                let restored = restored.expect("iter_stored_entries has decoded every value").statements;
                entry.statements = Statements { is_delete_retained: entry.statements.is_delete_retained, ..restored };
                if !entry.listings.is_empty() {
                    entry.statements.end_unattributed();
                }
                had_removal &= !entry.statements.has_record();
            } else if self.get_record(hash) != stated.and_then(StatedEntry::to_record) {
                entry.statements.base = None;
            }
            // A new override of an entry that is blocked anyway would outlast its cause.
            let is_blocked = || {
                !self.is_listed(hash)
                    && (catalog.allowlist.contains_key(hash)
                        || resolver.find_hold(hash, entry.statements.is_approved).is_some())
            };
            if value.is_some() || had_removal || !is_blocked() {
                entry.statements.is_approved |= value.is_some() && !hold_popular_sites;
                entry.statements.temporary = Some(value);
            }
            Effect::Changed
        })?;
        rewrite.is_rollback = true;
        let update = self.finish_rewrite(rewrite)?;
        let undone = self.describe_changes(target, &update.changes, None)?;
        Ok((update, RollbackReport { undone, omissions }))
    }

    /// Returns the catalog with the published exceptions of `target`, and with an override for every exception.
    fn restore_catalog(&self, target: &RollbackTarget) -> Catalog {
        let mut catalog = self.catalog.clone();
        let target_catalog = target.state.as_ref().map(|(_, catalog)| catalog);
        if let Some(target_catalog) = target_catalog {
            catalog.has_replacement = target_catalog.has_replacement;
            catalog.expiry.exceptions.clone_from(&target_catalog.expiry.exceptions);
            catalog.schedule_expiry(target_catalog.expiry.next_entry_time);
            let published = target_catalog.exceptions.get(&SourceId::Publication).cloned().unwrap_or_default();
            catalog.edit_exceptions(SourceId::Publication, |exceptions| *exceptions = published);
        }
        let candidates = target_catalog.into_iter().chain([&self.catalog]).flat_map(Catalog::list_exception_candidates);
        catalog.exception_overrides = candidates
            .map(|(hash, expression)| (expression.to_owned(), target.exception_hashes.contains(&hash)))
            .collect();
        catalog
    }

    /// Gives the feed `name` the contents that it has in `target`, and ignores its files until one is accepted.
    pub fn restore_feed(&self, target: &RollbackTarget, name: &str) -> Result<(Update, RollbackReport), SourceError> {
        let contents = target.extract_feed(name)?.or_else(|| self.catalog.feeds.get(name).map(|_| Contents::default()));
        let mut batch = FeedBatch::default();
        batch.add_feed(
            name.to_owned(),
            FeedAction::Restore,
            contents.ok_or_else(|| SourceError::UnknownFeed { name: name.to_owned() })?,
        );
        let (update, mut refusals) = self.update_feeds(&batch)?;
        if let Some(FeedRefusal::Limit(error)) = refusals.remove(name) {
            return Err(error);
        }
        let undone = self.describe_changes(target, &update.changes, Some(name))?;
        Ok((update, RollbackReport { undone, ..RollbackReport::default() }))
    }

    /// Attributes each of the sorted `changes` to `feed_name`, or to the sources that have changed since `target`.
    fn describe_changes(
        &self,
        target: &RollbackTarget,
        changes: &[Change],
        feed_name: Option<&str>,
    ) -> Result<BTreeMap<String, UndoneChanges>, SourceError> {
        let empty_state = Default::default();
        let (target_metadata, target_catalog) = target.state.as_ref().unwrap_or(&empty_state);
        let (mut cursor, mut target_cursor) = (ValueCursor::new(&self.metadata), ValueCursor::new(target_metadata));
        let mut exceptions = self.catalog.list_exception_candidates();
        exceptions.extend(target_catalog.list_exception_candidates());
        let mut undone = BTreeMap::<String, UndoneChanges>::new();
        for change in changes {
            let (hash, record) = (change.hash(), get_upsert(change));
            let had_exception = self.has_exception(&hash);
            let change = match (had_exception || self.is_listed(&hash), record) {
                (false, None) => continue,
                (false, Some(_)) => EntryChange::Added,
                (true, Some(_)) => EntryChange::Changed,
                (true, None) => EntryChange::Removed,
            };
            let entry = self.decode_entry(&hash, cursor.find_value(&hash))?;
            let target_entry = target.decode_entry(&hash, target_cursor.find_value(&hash))?;
            let mut names: Vec<_> = list_changed_sources((target_catalog, &target_entry), (&self.catalog, &entry))
                .into_iter()
                .map(str::to_owned)
                .collect();
            let exception = record.map_or(had_exception, is_exception);
            if exception && self.catalog.allowlist.contains_key(&hash) {
                // The URL stays allowlisted, and its exception only follows the covering entries.
                continue;
            }
            let exception_url = exceptions.get(&hash).copied();
            if let Some(url) = exception_url.filter(|_| exception && names.is_empty()) {
                names = if had_exception { &self.catalog } else { target_catalog }.describe_exception(url).sources;
            }
            if feed_name.is_some() || names.is_empty() {
                // Without another cause, the rollback ends the override of a publication or of an earlier rollback.
                let is_removed_by_publication =
                    entry.statements.temporary == Some(None) && self.catalog.has_replacement;
                names = vec![
                    feed_name
                        .unwrap_or(if is_removed_by_publication { PUBLICATION_SOURCE } else { ROLLBACK_SOURCE })
                        .to_owned(),
                ];
            }
            let url = [entry.header.expression, target_entry.header.expression]
                .into_iter()
                .find(|url| !url.is_empty())
                .or(exception_url);
            for name in names {
                let UndoneChanges { added, changed, removed, entries } = undone.entry(name).or_default();
                *[added, changed, removed][change as usize] += 1;
                let url = url.filter(|_| entries.len() < MAX_NAMED_ENTRIES);
                entries.extend(url.map(|url| UndoneEntry { url: url.to_owned(), change, exception }));
            }
        }
        undone.values_mut().for_each(|changes| changes.entries.sort_by(|left, right| left.url.cmp(&right.url)));
        Ok(undone)
    }
}
