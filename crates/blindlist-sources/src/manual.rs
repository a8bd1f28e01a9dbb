//! Publications by a person or a program, as opposed to those of the feed directory.

use std::collections::HashSet;

use blindlist_table::{Change, METADATA_SHARD_COUNT};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::catalog::{PublishedFile, is_reserved_key};
use crate::entry::{BaseStatement, Entry, Origin, RecordValue, Statements, has_entry_state};
use crate::rewrite::{Effect, Item, Resolver, Scope};
use crate::state::{find_change, get_upsert};
use crate::{Hash, HeldEntry, ManualMode, ManualOptions, RollbackState, SourceError, Sources, Update};

/// The additions that a manual publication leaves out, and the guard's notice.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct BlockedEntries {
    /// The expressions that are on the allowlist.
    pub allowlisted: Vec<String>,
    /// The entries that cover a popular site or an allowlisted URL.
    pub held: Vec<HeldEntry>,
    /// Why the publication, although it is applied, may be damaged.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub notice: Option<String>,
}

impl Item for Change {
    fn get_hash(&self) -> Hash {
        self.hash()
    }
}

impl Entry<'_> {
    /// Applies a change of `publish --update`, which is a delete if `value` is `None`.
    fn apply_update(&mut self, value: Option<RecordValue>, has_feeds: bool) {
        // Without feeds, a list that a program maintains by updates would keep state for every past entry.
        let is_cancelled = |base: &BaseStatement| {
            !has_feeds && value.is_none() && base.origin == Origin::Update && base.value.is_some()
        };
        let is_recorded = !self.statements.base.as_ref().is_some_and(is_cancelled);
        self.statements.base = is_recorded.then_some(BaseStatement { origin: Origin::Update, value });
        (self.statements.temporary, self.statements.is_delete_retained) = (None, false);
    }

    /// Applies a replacement of the whole list, which has `value` for this entry.
    fn apply_replacement(&mut self, value: Option<RecordValue>, is_listed: bool) {
        let statements = &mut self.statements;
        let previous = statements.base.take_if(|base| base.value.is_some());
        if value.is_some() {
            let origin = previous.map(|base| base.origin).filter(|origin| *origin == Origin::Update);
            let origin = origin.or(self.listings.is_empty().then_some(Origin::Replacement));
            (statements.base, statements.temporary) = (origin.map(|origin| BaseStatement { origin, value }), None);
        } else if is_listed || statements.temporary.is_some() {
            statements.temporary = Some(None);
        }
    }

    /// Adopts the statements that `target` has for `hash`, whose record in that version is `value`.
    fn restore_statements(&mut self, target: &RollbackState, hash: &Hash, value: &Option<RecordValue>, origin: Origin) {
        self.statements = Statements {
            is_delete_retained: self.statements.is_delete_retained,
            ..target.statements.get(hash).cloned().unwrap_or_default()
        };
        if target.stateless_hashes.binary_search(hash).is_ok() {
            self.statements.base = Some(BaseStatement { origin, value: value.clone() });
        }
        self.statements.base.take_if(|base| base.origin == Origin::Unattributed && !self.listings.is_empty());
    }
}

impl Sources<'_> {
    /// Applies `changes`, of which the last for each hash takes effect, so that no feed undoes them.
    pub fn publish_manually(
        &self,
        mut changes: Vec<Change>,
        options: &ManualOptions,
    ) -> Result<(Update, BlockedEntries), SourceError> {
        normalize_changes(&mut changes, options.mode)?;
        let (resolver, mut catalog) = (Resolver::new(self, &self.catalog), self.catalog.clone());
        let (mut blocked, blocked_hashes) =
            self.find_blocked_additions(&resolver, &changes, options.hold_popular_sites);
        let target = options.rollback_state.as_deref().filter(|_| options.mode == ManualMode::Rollback);
        let scope = if options.mode == ManualMode::Update { Scope::Items } else { Scope::AllEntries };
        let overridden_hashes: Option<HashSet<_>> = options
            .is_forwarded
            .then(|| changes.iter().filter(|change| get_upsert(change).is_none()).map(Change::hash).collect());
        if scope == Scope::AllEntries {
            add_deletes(&mut changes, self.list_hashes());
        }
        if let Some(target) = target {
            add_deletes(&mut changes, target.statements.keys().copied().collect());
            catalog.last_replacement.clone_from(&target.last_replacement);
        } else if options.mode == ManualMode::Replace {
            let files = options.files.iter().filter(|file| !file.last_entries.is_empty());
            let files = files.map(|file| PublishedFile {
                last_entries: file.last_entries.clone(),
                entry_count: file.entry_count.unwrap_or(0),
            });
            catalog.last_replacement = Some(files.collect());
        }
        blocked.notice = self.guard_publication(&changes, &blocked_hashes, options)?;
        let has_feeds = options.has_feed_directory || !catalog.feeds.is_empty();
        let update = self.rewrite_entries(&catalog, &changes, scope, |hash, changes, entry| {
            // A held addition is left out, whereas an allowlisted one takes effect after `allow --remove`.
            let has_record = entry.statements.base.as_ref().is_some_and(|base| base.value.is_some());
            if blocked_hashes.contains(hash) && !catalog.allowlist.contains_key(hash) && !has_record {
                return Effect::Unchanged;
            }
            if let Some(tags) = options.parent_index.find_tags(hash) {
                entry.parent_tags.clone_from(tags);
            }
            let record = changes.last().and_then(get_upsert);
            let value = record.map(RecordValue::from);
            // The earlier override, which stays if this publication states nothing about the entry.
            let is_record_kept = || options.has_different_feeds && !options.restored_hashes.contains(hash);
            let mut previous = entry.statements.temporary.clone().filter(|value| value.is_none() || is_record_kept());
            match options.mode {
                ManualMode::Update => entry.apply_update(value, has_feeds),
                ManualMode::Replace => entry.apply_replacement(value, self.is_listed(hash)),
                ManualMode::Rollback => {
                    if let Some(target) = target {
                        entry.restore_statements(target, hash, &value, catalog.get_default_origin());
                        previous.take_if(|_| entry.statements.has_record());
                    } else if self.get_record(hash).as_ref() != record {
                        entry.statements.base = None;
                    }
                    // A new override of an entry that is blocked anyway would outlast its cause.
                    let is_blocked =
                        || !self.is_listed(hash) && resolver.find_hold(hash, entry.statements.is_approved).is_some();
                    if value.is_some() || !is_blocked() {
                        entry.statements.temporary = Some(value);
                    } else if previous == Some(None) {
                        entry.statements.temporary = Some(None);
                    }
                }
            }
            if record.is_none() && overridden_hashes.as_ref().is_some_and(|hashes| !hashes.contains(hash)) {
                let temporary = entry.statements.temporary.take().filter(Option::is_some);
                entry.statements.temporary = previous.or(temporary);
            }
            entry.statements.is_approved |= record.is_some() && !options.hold_popular_sites;
            Effect::Changed
        })?;
        Ok((update, blocked))
    }

    /// Returns the generation that the list has been exported to, and that must get every manual change too.
    pub fn get_next_generation(&self) -> Option<u32> {
        self.catalog.next_generation
    }

    /// Changes the result of [`get_next_generation`](Self::get_next_generation), and no entry.
    pub fn set_next_generation(&self, next_generation: Option<u32>) -> Result<Update, SourceError> {
        let mut catalog = self.catalog.clone();
        catalog.next_generation = next_generation;
        self.rewrite_entries::<Hash>(&catalog, &[], Scope::Items, |_, _, _| Effect::Unchanged)
    }

    /// Returns a delete for each entry that a rollback or replacement keeps unlisted. It reads the state of every entry.
    pub fn list_temporary_deletes(&self) -> Result<Vec<Change>, SourceError> {
        self.list_temporary_overrides(Option::is_none)
    }

    /// Returns a delete for each record that a rollback has restored. It reads the state of every entry.
    pub fn list_temporary_records(&self) -> Result<Vec<Change>, SourceError> {
        self.list_temporary_overrides(Option::is_some)
    }

    fn list_temporary_overrides(
        &self,
        is_selected: fn(&Option<RecordValue>) -> bool,
    ) -> Result<Vec<Change>, SourceError> {
        let values = (0..METADATA_SHARD_COUNT).into_par_iter().flat_map_iter(|index| self.metadata.iter_shard(index));
        let deletes = values.filter(has_entry_state).map(|(hash, value)| {
            let temporary = self.decode_entry(hash, value)?.statements.temporary;
            Ok(temporary.filter(is_selected).map(|_| Change::Delete(*hash)))
        });
        deletes.filter_map(Result::transpose).collect()
    }

    pub(crate) fn has_effect(&self, change: &Change) -> bool {
        self.get_record(&change.hash()).as_ref() != get_upsert(change)
    }

    /// Returns the upserts among `changes` that will not be listed, and their hashes.
    fn find_blocked_additions(
        &self,
        resolver: &Resolver<'_>,
        changes: &[Change],
        hold_popular_sites: bool,
    ) -> (BlockedEntries, HashSet<Hash>) {
        let (mut blocked, mut hashes) = (BlockedEntries::default(), HashSet::new());
        for hash in changes.iter().filter_map(get_upsert).map(|record| record.hash()) {
            if let Some(expression) = self.catalog.allowlist.get(&hash) {
                blocked.allowlisted.push(expression.clone());
            } else if let Some(held) = resolver.find_hold(&hash, !hold_popular_sites).filter(|_| !self.is_listed(&hash))
            {
                blocked.held.push(held);
            } else {
                continue;
            }
            hashes.insert(hash);
        }
        (blocked, hashes)
    }
}

/// Sorts `changes`, keeps the last for each hash, and refuses a new record with a reserved hash.
fn normalize_changes(changes: &mut Vec<Change>, mode: ManualMode) -> Result<(), SourceError> {
    if !changes.is_sorted_by(|left, right| left.hash() < right.hash()) {
        changes.reverse();
        changes.par_sort_by_cached_key(Change::hash);
        changes.dedup_by_key(|change| change.hash());
    }
    let mut reserved_changes = changes.iter().rev().take_while(|change| is_reserved_key(&change.hash()));
    if mode != ManualMode::Rollback && reserved_changes.any(|change| get_upsert(change).is_some()) {
        return Err(SourceError::ReservedHash);
    }
    Ok(())
}

/// Adds a delete for each of the distinct `hashes` that the sorted `changes` lack, and keeps them sorted.
fn add_deletes(changes: &mut Vec<Change>, hashes: Vec<Hash>) {
    let absent_hashes: Vec<_> = hashes.into_par_iter().filter(|hash| find_change(changes, hash).is_none()).collect();
    changes.extend(absent_hashes.into_iter().map(Change::Delete));
    changes.par_sort_unstable_by_key(Change::hash);
}
