//! The pass over the entries that every operation uses, and the one rule that decides whether an entry is listed.

use std::collections::HashMap;

use blindlist_table::{Change, METADATA_SHARD_COUNT, Record, get_metadata_shard_index, write_metadata_entry};
use blindlist_url::{CanonicalUrl, hash_expression};
use rayon::prelude::*;

use crate::catalog::{Catalog, is_reserved_key};
use crate::entry::{Entry, has_entry_state};
use crate::{Hash, HeldEntry, HoldCause, SourceError, Sources, Update};

/// Returns the expressions that a visit to the allowlisted `expression` looks up.
pub(crate) fn list_expressions(expression: &str) -> Vec<String> {
    CanonicalUrl::parse(format!("http://{expression}").as_bytes()).map(|url| url.get_expressions()).unwrap_or_default()
}

/// The input of an operation for one entry.
pub(crate) trait Item: Sync {
    fn get_hash(&self) -> Hash;
}

impl Item for Hash {
    fn get_hash(&self) -> Hash {
        *self
    }
}

/// The entries that an operation visits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Scope {
    /// Those of its items.
    Items,
    /// Also all that have state.
    AllEntries,
}

/// What an operation has done to one entry.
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
}

/// Decides the record of an entry under one catalog.
pub(crate) struct Resolver<'a> {
    sources: &'a Sources<'a>,
    catalog: &'a Catalog,
    /// The entries that would list an allowlisted URL.
    allowlist_parents: HashMap<Hash, HeldEntry>,
}

impl<'a> Resolver<'a> {
    pub fn new(sources: &'a Sources<'a>, catalog: &'a Catalog) -> Self {
        let mut allowlist_parents = HashMap::new();
        for (hash, allowed) in &catalog.allowlist {
            let requested = catalog.requested_expressions.get(hash).into_iter().flatten().cloned();
            for expression in list_expressions(allowed).into_iter().chain(requested) {
                let cause = HoldCause::CoversAllowlisted(allowed.clone());
                allowlist_parents.insert(hash_expression(&expression), HeldEntry { expression, cause });
            }
        }
        Self { sources, catalog, allowlist_parents }
    }

    /// Returns why `hash` must not become listed. `is_approved` lifts the hold of a popular site, which otherwise
    /// outlasts a change of the popular hosts.
    pub fn find_hold(&self, hash: &Hash, is_approved: bool) -> Option<HeldEntry> {
        let parent = self.allowlist_parents.get(hash);
        if is_approved {
            return parent.cloned();
        }
        let previous = self.catalog.held.get(hash).filter(|held| held.cause == HoldCause::PopularSite);
        parent.or(previous).cloned().or_else(|| {
            let expression = self.sources.popular_hosts.find_expression(hash)?.to_owned();
            Some(HeldEntry { expression, cause: HoldCause::PopularSite })
        })
    }

    /// Returns the new record of `entry`, or why it is held. The allowlist and holds change no source's statement.
    fn resolve_entry(&self, hash: &Hash, entry: &mut Entry<'_>, is_listed: bool) -> Result<Option<Record>, HeldEntry> {
        let is_approved = std::mem::take(&mut entry.statements.is_approved) || is_listed;
        let Some(record) = entry.derive_record(hash) else { return Ok(None) };
        let result = if self.catalog.allowlist.contains_key(hash) {
            Ok(None)
        } else if let Some(held) = (!is_listed).then(|| self.find_hold(hash, is_approved)).flatten() {
            Err(held)
        } else {
            return Ok(Some(record));
        };
        entry.statements.is_approved = is_approved;
        result
    }

    fn rewrite_shard<T: Item>(
        &self,
        index: usize,
        mut items: &'a [T],
        scope: Scope,
        edit: &impl Fn(&Hash, &'a [T], &mut Entry<'a>) -> Effect,
    ) -> Result<ShardUpdate, SourceError> {
        let mut update = ShardUpdate::default();
        let mut stored = self.sources.metadata.iter_shard(index).filter(|(key, _)| !is_reserved_key(key)).peekable();
        while scope == Scope::AllEntries || !items.is_empty() {
            let next_hashes = items.first().map(T::get_hash).into_iter().chain(stored.peek().map(|(key, _)| **key));
            let Some(hash) = next_hashes.min() else { break };
            let old_value = stored.next_if(|(key, _)| **key == hash).map_or(&[][..], |(_, value)| value);
            let entry_items;
            (entry_items, items) = items.split_at(items.iter().take_while(|item| item.get_hash() == hash).count());
            if entry_items.is_empty() && (scope == Scope::Items || !has_entry_state(&(&hash, old_value))) {
                continue;
            }
            let mut entry = self.sources.decode_entry(&hash, old_value)?;
            if let Effect::Unchanged = edit(&hash, entry_items, &mut entry) {
                continue;
            }
            let old_record = self.sources.get_record(&hash);
            let result = self.resolve_entry(&hash, &mut entry, old_record.is_some());
            let (record, held) = result.map_or_else(|held| (None, Some(held)), |record| (record, None));
            let value = entry.encode(self.catalog.get_default_origin(), record.as_ref());
            if record != old_record || record.is_none() {
                update.changes.push(record.map_or(Change::Delete(hash), Change::Upsert));
            }
            if held.as_ref() != self.catalog.held.get(&hash) {
                update.holds.push((hash, held));
            }
            if value != old_value {
                write_metadata_entry(&mut update.metadata_changes, &hash, &value);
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
        scope: Scope,
        edit: impl Fn(&Hash, &'a [T], &mut Entry<'a>) -> Effect + Sync,
    ) -> Result<Update, SourceError> {
        // Earlier releases have listed reserved hashes, which can have no state.
        let (items, reserved_items) = items.split_at(items.partition_point(|item| !is_reserved_key(&item.get_hash())));
        let resolver = Resolver::new(self, catalog);
        let find_start = |index| items.partition_point(|item| get_metadata_shard_index(&item.get_hash()) < index);
        let shards = (0..METADATA_SHARD_COUNT)
            .into_par_iter()
            .map(|index| resolver.rewrite_shard(index, &items[find_start(index)..find_start(index + 1)], scope, &edit))
            .collect::<Result<Vec<_>, _>>()?;

        let (mut update, mut catalog) = (Update::default(), catalog.clone());
        update.changes.reserve_exact(shards.iter().map(|shard| shard.changes.len()).sum());
        for shard in shards {
            update.changes.extend(shard.changes);
            update.metadata_changes.extend(shard.metadata_changes);
            for (hash, held) in shard.holds {
                catalog.held.remove(&hash);
                catalog.held.extend(held.map(|held| (hash, held)));
            }
        }
        update.changes.extend(reserved_items.iter().map(|item| Change::Delete(item.get_hash())));
        catalog.write_changes(&mut update.metadata_changes, &self.catalog);
        Ok(update)
    }
}
