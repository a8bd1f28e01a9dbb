//! A return of the whole list to the contents of an earlier version.

use std::collections::BTreeSet;

use blindlist_table::{Change, METADATA_SHARD_COUNT, Metadata, Record};
use rayon::prelude::*;

use crate::catalog::{Catalog, SourceId};
use crate::contents::{StatedEntry, find_stated_entry};
use crate::entry::{Entry, Header, RecordValue, has_entry_state};
use crate::feed_state::{DelayedChanges, FeedState};
use crate::manual::add_deletes;
use crate::provenance::ValueCursor;
use crate::rewrite::{Effect, Item, Resolver, Scope};
use crate::rollback_report::DecisionLog;
use crate::state::{find_change, get_upsert, is_exception};
use crate::statements::{Decision, Origin, Statements};
use crate::{Hash, RollbackReport, SourceError, Sources, Update};

const REJECTED_FILE_FAULT: &str = "incomplete: a rollback has rejected the delayed changes of its file, so they wait for \
    another file or `feeds accept`";

/// The version that a rollback returns to.
pub struct RollbackTarget {
    /// Its threat records, in ascending hash order.
    pub(crate) entries: Vec<StatedEntry>,
    exception_hashes: BTreeSet<Hash>,
    /// `None` if only its records are known.
    pub(crate) state: Option<(Metadata, Catalog)>,
}

/// The state of one hash in the target.
pub(crate) struct TargetItem<'a> {
    pub stated: &'a StatedEntry,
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

    pub(crate) fn decode_entry<'a>(&self, hash: &Hash, value: &'a [u8]) -> Result<Entry<'a>, SourceError> {
        let origin = self.state.as_ref().map_or(Origin::Unattributed, |(_, catalog)| catalog.get_default_origin());
        Entry::decode(value, origin, || find_stated_entry(&self.entries, hash)?.to_record())
    }

    /// Returns the entries that have more state than a header, in ascending hash order.
    pub(crate) fn iter_stored_entries(&self) -> impl ParallelIterator<Item = Result<(&Hash, Entry<'_>), SourceError>> {
        let iter_shard = |index| self.state.iter().flat_map(move |(metadata, _)| metadata.iter_shard(index));
        let values = (0..METADATA_SHARD_COUNT).into_par_iter().flat_map_iter(iter_shard).filter(has_entry_state);
        values.map(|(hash, value)| Ok((hash, self.decode_entry(hash, value)?)))
    }

    /// Returns the state of each of the sorted `entries`.
    pub(crate) fn list_items<'a>(&'a self, entries: &'a [StatedEntry]) -> Vec<TargetItem<'a>> {
        let mut cursor = self.state.as_ref().map(|(metadata, _)| ValueCursor::new(metadata));
        let mut find_value = |hash| cursor.as_mut().map_or(&[][..], |cursor| cursor.find_value(hash));
        entries.iter().map(|stated| TargetItem { stated, value: find_value(&stated.hash) }).collect()
    }

    /// Returns the entry of `hash`, which has no state without an item. Call it after `iter_stored_entries`.
    pub(crate) fn decode_item<'a>(&self, hash: &Hash, item: Option<&TargetItem<'a>>) -> Entry<'a> {
        self.decode_entry(hash, item.map_or(&[], |item| item.value)).expect("iter_stored_entries has decoded the value")
    }
}

impl FeedState {
    /// Discards the timers of the changes that wait for `removal_delay`, so that the next import starts new ones.
    /// Returns whether the feed has such changes.
    pub(crate) fn reject_delayed_changes(&mut self) -> bool {
        let has_delayed_changes = self.delayed != DelayedChanges::default();
        if has_delayed_changes {
            (self.change_time, self.delayed, self.hold) = (None, Default::default(), Some(REJECTED_FILE_FAULT.into()));
        }
        has_delayed_changes
    }
}

impl Entry<'_> {
    /// Gives the entry the decisions of `restored`, and overrides that make it follow the listings of that version,
    /// before and after any expiry. `is_removed` overrides its records too.
    fn restore_decisions(&mut self, mut restored: Entry<'_>, is_removed: bool) {
        for decision in restored.statements.iter_decisions_mut() {
            decision.temporary = Some(decision.derive_value(&restored.listings).filter(|_| !is_removed));
        }
        self.restore_statements(restored.statements);
    }

    fn restore_statements(&mut self, restored: Statements) {
        self.statements = Statements { is_delete_retained: self.statements.is_delete_retained, ..restored };
        if !self.listings.is_empty() {
            // The override of the first list's indicators outlasts them, as that of its other records does.
            let temporary = self.statements.get_permanent().temporary.clone();
            self.statements.end_unattributed();
            let permanent = self.statements.get_permanent_mut();
            permanent.temporary = temporary.or(permanent.temporary.take());
        }
    }
}

impl Sources<'_> {
    /// Makes the list equal to `target`, apart from the allowlist and held entries. It stays so until a source changes,
    /// or a decision of `target` expires.
    pub fn restore_version(
        &self,
        target: &RollbackTarget,
        hold_popular_sites: bool,
    ) -> Result<(Update, RollbackReport), SourceError> {
        let (omissions, blocked_hashes) = self.find_blocked_additions(&target.entries, hold_popular_sites);
        let (resolver, mut catalog) = (Resolver::new(self, &self.catalog), self.restore_catalog(target));
        let rejected_feeds = reject_newer_files(&mut catalog, target);
        let mut entries = target.entries.clone();
        add_deletes(&mut entries, self.list_hashes());
        let is_hidden = |hash: &Hash| target.state.iter().any(|(_, catalog)| catalog.hides_entry(hash));
        let select_hash = |(hash, entry): (&Hash, Entry<'_>)| {
            (entry.statements != Statements::default() || is_hidden(hash)).then_some(*hash)
        };
        let hashes = target.iter_stored_entries().filter_map(|entry| entry.map(select_hash).transpose());
        add_deletes(&mut entries, hashes.collect::<Result<_, _>>()?);
        let (items, log) = (target.list_items(&entries), DecisionLog::default());

        let mut rewrite = self.start_rewrite(&catalog, &items, Scope::AllEntries, |hash, items, entry| {
            if self.is_held_addition(hash, entry, &blocked_hashes) {
                return Effect::Unchanged;
            }
            let (stated, previous) = (items.first().map(|item| item.stated), entry.statements.clone());
            let value = stated.and_then(|stated| stated.value.clone());
            let keeps_record = self.get_record(hash) == stated.and_then(StatedEntry::to_record);
            let mut restored = target.decode_item(hash, items.first());
            // If the allowlist or a hold hides the entry in both versions, an override would outlast its cause.
            let stays_hidden = value.is_none()
                && keeps_record
                && (target.state.is_none() || (is_hidden(hash) && restored.derive_value().is_some()))
                && (catalog.allowlist.contains_key(hash)
                    || resolver.find_hold(hash, restored.statements.is_approved).is_some())
                && (previous.decision.temporary != Some(None) || restored.statements.decision.has_record());
            match (target.state.is_some(), stays_hidden) {
                (true, true) => entry.restore_statements(restored.statements),
                (true, false) => {
                    let is_removed = value.is_none() && restored.derive_value().is_some();
                    entry.restore_decisions(restored, is_removed);
                }
                (false, false) if !keeps_record => entry.statements.replace_decision(Decision::default(), None),
                (false, _) => {}
            }
            if !stays_hidden {
                entry.statements.is_approved |= value.is_some() && !hold_popular_sites;
                entry.statements.decision.temporary = Some(value);
            }
            if keeps_record {
                entry.derive_value();
                log.record_entry(hash, items, &previous, entry);
            }
            Effect::Changed
        })?;
        rewrite.is_rollback = true;
        let update = self.finish_rewrite(rewrite)?;
        log.record_exceptions(&self.catalog, &catalog, |hash| {
            find_change(&update.changes, hash)
                .is_some_and(|change| get_upsert(change).is_some() || self.has_exception(hash))
        });
        let undone = self.describe_changes(target, &update.changes, None)?;
        Ok((update, RollbackReport { undone, decisions: log.into_decisions(), rejected_feeds, omissions }))
    }

    /// Returns the catalog with the published exceptions of `target`, and with an override for every exception.
    fn restore_catalog(&self, target: &RollbackTarget) -> Catalog {
        let mut catalog = self.catalog.clone();
        let target_catalog = target.state.as_ref().map(|(_, catalog)| catalog);
        if let Some(target_catalog) = target_catalog {
            catalog.has_replacement = target_catalog.has_replacement;
            catalog.expiry.exceptions.clone_from(&target_catalog.expiry.exceptions);
            catalog.schedule_expiry(target_catalog.expiry.next_entry_time);
            catalog.schedule_indicator_expiry(target_catalog.next_indicator_time);
            let published = target_catalog.exceptions.get(&SourceId::Publication).cloned().unwrap_or_default();
            catalog.edit_exceptions(SourceId::Publication, |exceptions| *exceptions = published);
        }
        let candidates = target_catalog.into_iter().chain([&self.catalog]).flat_map(Catalog::list_exception_candidates);
        catalog.exception_overrides = candidates
            .map(|(hash, expression)| (expression.to_owned(), target.exception_hashes.contains(&hash)))
            .collect();
        catalog
    }
}

/// Rejects the delayed changes of each feed whose file `target` has not had, and returns the names of those feeds.
fn reject_newer_files(catalog: &mut Catalog, target: &RollbackTarget) -> Vec<String> {
    let mut names = Vec::new();
    for (name, feed) in &mut catalog.feeds {
        let target_feed = target.state.as_ref().and_then(|(_, catalog)| catalog.feeds.get(name));
        let is_newer = target_feed.is_none_or(|target_feed| target_feed.content_digest != feed.content_digest);
        if is_newer && !feed.is_rolled_back && feed.reject_delayed_changes() {
            catalog.rejected_files.insert(name.clone(), feed.content_digest);
            names.push(name.clone());
        }
    }
    names
}
