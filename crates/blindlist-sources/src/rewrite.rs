//! The pass over the entries that every operation uses, and the one rule that decides whether an entry is listed.

use std::collections::HashMap;

use blindlist_table::{
    Change, METADATA_SHARD_COUNT, Record, get_metadata_shard_index, iter_metadata_entries, write_metadata_entry,
};
use blindlist_url::{CanonicalUrl, hash_expression};
use rayon::prelude::*;

use crate::catalog::Catalog;
use crate::entry::{Entry, Header, has_entry_state};
use crate::reserved_keys::is_reserved_key;
use crate::state::{find_change, get_upsert};
use crate::{Hash, HeldEntry, HoldCause, SourceError, Sources, Update};

/// An operation stops adding expressions to the existing entries of a shard after this many bytes. That is 32 MiB in all.
const MAX_ADDED_EXPRESSION_BYTES: usize = 8 << 10;

/// Returns the expressions that a visit to `expression` looks up: itself, and those that cover it.
pub(crate) fn list_expressions(expression: &str) -> Vec<String> {
    CanonicalUrl::parse(format!("http://{expression}").as_bytes()).map(|url| url.get_expressions()).unwrap_or_default()
}

/// The input of an operation for one entry.
pub(crate) trait Item: Sync {
    fn get_hash(&self) -> Hash;

    /// Empty if it is unknown.
    fn get_expression(&self) -> &str;
}

impl Item for Hash {
    fn get_hash(&self) -> Hash {
        *self
    }

    fn get_expression(&self) -> &str {
        ""
    }
}

/// The entries that an operation visits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Scope<'a> {
    /// Those of its items.
    Items,
    /// Also all that have state.
    AllEntries,
    /// Also those that have a listing of one of these feeds.
    Feeds(&'a [u32]),
}

/// What an operation has done to one entry.
#[derive(PartialEq, Eq)]
pub(crate) enum Effect {
    Unchanged,
    /// The entry's state has changed, and its record follows from it.
    Changed,
}

#[derive(Default)]
struct ShardUpdate {
    changes: Vec<Change>,
    metadata_changes: Vec<u8>,
    holds: Vec<(Hash, Option<HeldEntry>)>,
    added_expression_bytes: usize,
    deferred_expression_count: u64,
}

/// The changes to the entries, without the exceptions that follow from them.
pub(crate) struct Rewrite {
    shards: Vec<ShardUpdate>,
    pub catalog: Catalog,
    /// Whether the changes are those of a rollback, whose restored exceptions they do not end.
    pub is_rollback: bool,
    /// The existing entries whose expression a later operation must add.
    pub deferred_expression_count: u64,
}

impl Rewrite {
    /// Returns the new metadata value of `hash`, if it changes.
    pub fn find_value(&self, hash: &Hash) -> Option<&[u8]> {
        let changes = &self.shards[get_metadata_shard_index(hash)].metadata_changes;
        iter_metadata_entries(changes).find(|(key, _)| *key == hash).map(|(_, value)| value)
    }

    /// Returns the record with which `hash` is listed afterwards.
    pub fn get_record(&self, sources: &Sources<'_>, hash: &Hash) -> Option<Record> {
        let change = find_change(&self.shards[get_metadata_shard_index(hash)].changes, hash);
        change.map_or_else(|| sources.get_record(hash), |change| get_upsert(change).cloned())
    }

    /// Replaces the change of `hash`.
    pub fn set_change(&mut self, hash: &Hash, change: Option<Change>) {
        let changes = &mut self.shards[get_metadata_shard_index(hash)].changes;
        let range = changes
            .binary_search_by_key(hash, Change::hash)
            .map_or_else(|index| index..index, |index| index..index + 1);
        changes.splice(range, change);
    }
}

/// Decides the record of an entry under one catalog.
pub(crate) struct Resolver<'a> {
    sources: &'a Sources<'a>,
    catalog: &'a Catalog,
    /// The entries that would list an allowlisted URL whose path has two readings, so that no exception matches it.
    allowlist_parents: HashMap<Hash, HeldEntry>,
}

impl<'a> Resolver<'a> {
    pub fn new(sources: &'a Sources<'a>, catalog: &'a Catalog) -> Self {
        let mut allowlist_parents = HashMap::new();
        for (hash, requested) in &catalog.requested_expressions {
            let Some(allowed) = catalog.allowlist.get(hash) else { continue };
            for expression in list_expressions(allowed).into_iter().chain(requested.iter().cloned()) {
                let cause = HoldCause::CoversAllowlisted(allowed.clone());
                allowlist_parents.insert(hash_expression(&expression), HeldEntry { expression, cause });
            }
        }
        Self { sources, catalog, allowlist_parents }
    }

    /// Returns why `hash` must not become listed. `is_approved` lifts every hold but that of `allowlist_parents`.
    /// Without it, a hold outlasts a change of the popular hosts, and one of an earlier release lasts while its URL is
    /// allowlisted.
    pub fn find_hold(&self, hash: &Hash, is_approved: bool) -> Option<HeldEntry> {
        let parent = self.allowlist_parents.get(hash);
        if is_approved {
            return parent.cloned();
        }
        let previous = self.catalog.held.get(hash).filter(|held| match &held.cause {
            HoldCause::PopularSite => true,
            HoldCause::CoversAllowlisted(allowed) => self.catalog.allowlist.contains_key(&hash_expression(allowed)),
        });
        parent.or(previous).cloned().or_else(|| {
            let expression = self.sources.popular_hosts.find_expression(hash)?.to_owned();
            Some(HeldEntry { expression, cause: HoldCause::PopularSite })
        })
    }

    /// Returns the new record of `entry`, or why it is held. The allowlist and holds change no source's statement.
    fn resolve_entry(&self, hash: &Hash, entry: &mut Entry<'_>, is_listed: bool) -> Result<Option<Record>, HeldEntry> {
        let is_approved = std::mem::take(&mut entry.statements.is_approved) || is_listed;
        let Some(value) = entry.derive_value() else {
            // A delete that expires ends nothing.
            entry.statements.is_approved = is_approved && entry.statements.expiry.is_some();
            return Ok(None);
        };
        let result = if self.catalog.allowlist.contains_key(hash) {
            Ok(None)
        } else if let Some(held) = (!is_listed).then(|| self.find_hold(hash, is_approved)).flatten() {
            Err(held)
        } else {
            return Ok(Some(value.to_record(hash)));
        };
        entry.statements.is_approved = is_approved;
        result
    }

    /// Writes the record and the state of the edited `entry`. `new_expression` is empty if it has one, or gets none.
    fn write_entry(
        &self,
        update: &mut ShardUpdate,
        (hash, old_value): (&Hash, &[u8]),
        mut entry: Entry<'a>,
        effect: Effect,
        new_expression: &'a str,
    ) {
        let old_record = self.sources.get_record(hash);
        let is_existing = old_record.is_some() || !old_value.is_empty();
        if !new_expression.is_empty() {
            if is_existing && update.added_expression_bytes >= MAX_ADDED_EXPRESSION_BYTES {
                update.deferred_expression_count += 1;
            } else {
                update.added_expression_bytes += if is_existing { new_expression.len() } else { 0 };
                entry.header = Header::new(new_expression);
            }
        }
        let mut record = old_record.clone();
        if effect == Effect::Changed {
            let result = self.resolve_entry(hash, &mut entry, old_record.is_some());
            let held;
            (record, held) = result.map_or_else(|held| (None, Some(held)), |record| (record, None));
            if record != old_record || record.is_none() {
                update.changes.push(record.clone().map_or(Change::Delete(*hash), Change::Upsert));
            }
            if held.as_ref() != self.catalog.held.get(hash) {
                update.holds.push((*hash, held));
            }
        }
        if old_record.is_none() && record.is_some() {
            entry.header.first_listed.get_or_insert(self.sources.unix_seconds);
        }
        let value = entry.encode(self.catalog.get_default_origin(), record.as_ref());
        if value != old_value {
            write_metadata_entry(&mut update.metadata_changes, hash, &value);
        }
    }

    fn rewrite_shard<T: Item>(
        &self,
        index: usize,
        mut items: &'a [T],
        scope: Scope<'_>,
        edit: &impl Fn(&Hash, &'a [T], &mut Entry<'a>) -> Effect,
    ) -> Result<ShardUpdate, SourceError> {
        let mut update = ShardUpdate::default();
        let mut stored = self.sources.metadata.iter_shard(index).filter(|(key, _)| !is_reserved_key(key)).peekable();
        while scope != Scope::Items || !items.is_empty() {
            let next_hashes = items.first().map(T::get_hash).into_iter().chain(stored.peek().map(|(key, _)| **key));
            let Some(hash) = next_hashes.min() else { break };
            let old_value = stored.next_if(|(key, _)| **key == hash).map_or(&[][..], |(_, value)| value);
            let entry_items;
            (entry_items, items) = items.split_at(items.iter().take_while(|item| item.get_hash() == hash).count());
            let is_in_scope = !entry_items.is_empty()
                || match scope {
                    Scope::Items => false,
                    Scope::AllEntries => has_entry_state(&(&hash, old_value)),
                    Scope::Feeds(feed_ids) => Entry::has_listing(old_value, feed_ids)?,
                };
            if !is_in_scope {
                continue;
            }
            let mut entry = self.sources.decode_entry(&hash, old_value)?;
            let effect = edit(&hash, entry_items, &mut entry);
            let new_expression =
                entry_items.first().filter(|_| entry.header.expression.is_empty()).map_or("", T::get_expression);
            if effect == Effect::Changed || !new_expression.is_empty() {
                self.write_entry(&mut update, (&hash, old_value), entry, effect, new_expression);
            }
        }
        Ok(update)
    }
}

impl Sources<'_> {
    /// Adopts `catalog`, and calls `edit` once for each entry in `scope` with its `items`, which are sorted by hash.
    pub(crate) fn rewrite_entries<'a, T: Item>(
        &'a self,
        catalog: &'a Catalog,
        items: &'a [T],
        scope: Scope<'_>,
        edit: impl Fn(&Hash, &'a [T], &mut Entry<'a>) -> Effect + Sync,
    ) -> Result<Update, SourceError> {
        self.finish_rewrite(self.start_rewrite(catalog, items, scope, edit)?)
    }

    /// The first part of [`rewrite_entries`](Self::rewrite_entries).
    pub(crate) fn start_rewrite<'a, T: Item>(
        &'a self,
        catalog: &'a Catalog,
        items: &'a [T],
        scope: Scope<'_>,
        edit: impl Fn(&Hash, &'a [T], &mut Entry<'a>) -> Effect + Sync,
    ) -> Result<Rewrite, SourceError> {
        // Earlier releases have listed reserved hashes, which can have no state.
        let (items, reserved_items) = items.split_at(items.partition_point(|item| !is_reserved_key(&item.get_hash())));
        let resolver = Resolver::new(self, catalog);
        let find_start = |index| items.partition_point(|item| get_metadata_shard_index(&item.get_hash()) < index);
        let mut shards = (0..METADATA_SHARD_COUNT)
            .into_par_iter()
            .map(|index| resolver.rewrite_shard(index, &items[find_start(index)..find_start(index + 1)], scope, &edit))
            .collect::<Result<Vec<_>, _>>()?;
        shards[METADATA_SHARD_COUNT - 1]
            .changes
            .extend(reserved_items.iter().map(|item| Change::Delete(item.get_hash())));
        let mut catalog = catalog.clone();
        for (hash, held) in shards.iter_mut().flat_map(|shard| shard.holds.drain(..)) {
            catalog.held.remove(&hash);
            catalog.held.extend(held.map(|held| (hash, held)));
        }
        let deferred_expression_count = shards.iter().map(|shard| shard.deferred_expression_count).sum();
        Ok(Rewrite { shards, catalog, is_rollback: false, deferred_expression_count })
    }

    /// Adds the changes of the exceptions and of the catalog.
    pub(crate) fn finish_rewrite(&self, mut rewrite: Rewrite) -> Result<Update, SourceError> {
        self.rewrite_exceptions(&mut rewrite)?;
        let mut update = Update::default();
        update.changes.reserve_exact(rewrite.shards.iter().map(|shard| shard.changes.len()).sum());
        for shard in rewrite.shards {
            update.changes.extend(shard.changes);
            update.metadata_changes.extend(shard.metadata_changes);
        }
        rewrite.catalog.write_changes(&mut update.metadata_changes, &self.metadata);
        Ok(update)
    }
}
