//! A return of one feed to its contents in an earlier version.

use blindlist_table::METADATA_SHARD_COUNT;
use rayon::prelude::*;

use crate::catalog::{Catalog, SourceId};
use crate::contents::{StatedEntry, find_stated_entry};
use crate::entry::{Entry, Listing, has_entry_state};
use crate::manual::add_deletes;
use crate::rewrite::{Effect, Scope};
use crate::rollback_report::DecisionLog;
use crate::statements::Origin;
use crate::{Hash, RollbackReport, RollbackTarget, SourceError, Sources, Update};

const ROLLBACK_FAULT: &str =
    "rolled back: it has the entries of an earlier version, and its files are ignored until `feeds accept` is run";

/// Gives the `listings` of an entry of `source` the IDs that their feeds have in `catalog`. A removed feed has none.
fn convert_listings(listings: &mut [Listing<'_>], source: &Catalog, catalog: &Catalog) {
    for listing in &mut *listings {
        let feed = source.find_feed_name(listing.feed_id).and_then(|name| catalog.feeds.get(name));
        listing.feed_id = feed.map_or(u32::MAX, |feed| feed.id);
    }
    listings.sort_by_key(|listing| listing.feed_id);
}

impl<'a> Entry<'a> {
    /// Gives the feed `feed_id` its listing in `restored`, and returns whether that is a change. The override and the
    /// statement of the first list that the feed has ended return, unless another source would have ended them too.
    fn restore_listing(&mut self, feed_id: u32, mut restored: Entry<'a>, has_replacement: bool) -> bool {
        if !self.apply_listing(feed_id, restored.find_listing(feed_id).cloned()) {
            return false;
        }
        for other_id in Vec::from_iter(self.listings.iter().chain(&restored.listings).map(|listing| listing.feed_id)) {
            restored.apply_listing(other_id, self.find_listing(other_id).cloned());
        }
        let (decision, previous) = (self.statements.get_final_mut(), restored.statements.get_final_mut());
        let is_replaced = has_replacement && previous.get_record_origin() == Some(Origin::Unattributed);
        if decision.get_manual_base() == previous.get_manual_base() && decision.temporary.is_none() && !is_replaced {
            decision.clone_from(previous);
            restored.statements.end_indicators(|listing| has_replacement || listing.origin != Origin::Unattributed);
            if self.statements.indicators.is_none() && restored.statements.indicators.is_some() {
                self.statements.get_permanent_mut().clone_from(restored.statements.get_permanent());
                self.statements.indicators = restored.statements.indicators;
            }
        }
        true
    }
}

impl Sources<'_> {
    /// Gives the feed `name` the contents that it has in `target`, and ignores its files until one is accepted.
    pub fn restore_feed(&self, target: &RollbackTarget, name: &str) -> Result<(Update, RollbackReport), SourceError> {
        let empty_catalog = Catalog::default();
        let target_catalog = target.state.as_ref().map_or(&empty_catalog, |(_, catalog)| catalog);
        let target_id = target_catalog.feeds.get(name).map(|feed| feed.id);
        if target_id.is_none() && !self.catalog.feeds.contains_key(name) {
            return Err(SourceError::UnknownFeed { name: name.to_owned() });
        }
        let select_entry = |(hash, entry): (&Hash, Entry<'_>)| {
            entry.find_listing(target_id?)?;
            Some(find_stated_entry(&target.entries, hash).cloned().unwrap_or(StatedEntry::new_delete(*hash)))
        };
        let entries = target.iter_stored_entries().filter_map(|entry| entry.map(select_entry).transpose());
        let mut entries: Vec<_> = entries.collect::<Result<_, _>>()?;
        let (omissions, _) = self.find_blocked_additions(&entries, false);

        let mut catalog = self.catalog.clone();
        catalog.removed_feeds.remove(name);
        catalog.rejected_files.remove(name);
        catalog.schedule_indicator_expiry(target_catalog.next_indicator_time);
        let feed = catalog.feeds.entry(name.to_owned()).or_insert_with(|| self.catalog.create_feed(name));
        (feed.is_rolled_back, feed.hold, feed.entry_count) =
            (true, Some(ROLLBACK_FAULT.to_owned()), entries.len() as u64);
        let feed_id = feed.id;
        let exceptions = target_id.and_then(|id| target_catalog.exceptions.get(&SourceId::Feed(id)));
        let mut changed_exceptions = exceptions.cloned().unwrap_or_default();
        catalog.edit_exceptions(SourceId::Feed(feed_id), |stated| {
            let previous = std::mem::replace(stated, changed_exceptions.clone());
            changed_exceptions = &changed_exceptions ^ &previous;
        });
        for (expression, is_present) in &target_catalog.exception_overrides {
            if changed_exceptions.contains(expression) {
                catalog.exception_overrides.entry(expression.clone()).or_insert(*is_present);
            }
        }

        add_deletes(&mut entries, self.list_feed_hashes(feed_id)?);
        let (items, log) = (target.list_items(&entries), DecisionLog::default());
        let update = self.rewrite_entries(&catalog, &items, Scope::Items, |hash, items, entry| {
            let (mut restored, previous) = (target.decode_item(hash, items.first()), entry.statements.clone());
            convert_listings(&mut restored.listings, target_catalog, &catalog);
            // A person has accepted a popular entry that the target lists.
            let is_approved = restored.statements.is_approved || find_stated_entry(&target.entries, hash).is_some();
            let previous_value = entry.derive_value();
            if !entry.restore_listing(feed_id, restored, catalog.has_replacement) {
                return Effect::Unchanged;
            }
            entry.statements.is_approved |= is_approved;
            if entry.derive_value() == previous_value || catalog.hides_entry(hash) {
                log.record_entry(hash, items, &previous, entry);
            }
            Effect::Changed
        })?;
        let undone = self.describe_changes(target, &update.changes, Some(name))?;
        Ok((update, RollbackReport { undone, decisions: log.into_decisions(), rejected_feeds: Vec::new(), omissions }))
    }

    /// Returns the hashes that the feed `feed_id` lists.
    fn list_feed_hashes(&self, feed_id: u32) -> Result<Vec<Hash>, SourceError> {
        let values = (0..METADATA_SHARD_COUNT).into_par_iter().flat_map_iter(|index| self.metadata.iter_shard(index));
        let select_hash = |(hash, value): (&Hash, &[u8])| Ok(Entry::has_listing(value, &[feed_id])?.then_some(*hash));
        values.filter(has_entry_state).filter_map(|entry| select_hash(entry).transpose()).collect()
    }
}
