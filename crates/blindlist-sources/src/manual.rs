//! Publications by a person or a program, as opposed to those of the feed directory.

use blindlist_table::Change;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::rewrite::{Effect, Item, Resolver, Scope};
use crate::state::{find_change, get_upsert};
use crate::{Hash, HeldEntry, HoldCause, ManualMode, ManualOptions, Override, SourceError, Sources, Update};

/// The additions that a manual publication leaves out.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct BlockedEntries {
    /// The expressions that are on the allowlist.
    pub allowlisted: Vec<String>,
    /// The entries that cover a popular site or an allowlisted URL.
    pub held: Vec<HeldEntry>,
}

impl Item for Change {
    fn get_hash(&self) -> Hash {
        self.hash()
    }
}

impl Sources<'_> {
    /// Applies `changes`, of which the last for each hash takes effect, so that no feed undoes them.
    pub fn publish_manually(
        &self,
        mut changes: Vec<Change>,
        options: &ManualOptions,
    ) -> Result<(Update, BlockedEntries), SourceError> {
        let blocked = self.remove_blocked_additions(&mut changes, options.hold_popular_sites);
        if !changes.is_sorted_by(|left, right| left.hash() < right.hash()) {
            changes.reverse();
            changes.par_sort_by_cached_key(Change::hash);
            changes.dedup_by_key(|change| change.hash());
        }
        if options.mode != ManualMode::Update {
            // An entry that the new list shares with the saved one keeps its source.
            self.subtract_list(&mut changes);
        }
        self.guard_publication(&changes, options)?;
        if self.catalog.feeds.is_empty() && !options.has_feed_directory {
            self.retain_effective_changes(&mut changes);
            return Ok((Update { changes, ..Update::default() }, blocked));
        }
        let update = self.rewrite_entries(&self.catalog, &changes, Scope::Items, |hash, changes, entry| {
            let record = match changes.last() {
                Some(Change::Upsert(record)) => Some(record.clone()),
                _ if entry.listings.is_empty() && !self.is_listed(hash) => return Effect::Unchanged,
                _ => None,
            };
            let is_permanent = match options.mode {
                ManualMode::Update => true,
                ManualMode::Replace => record.is_some() && record != entry.select_feed_record(hash),
                ManualMode::Rollback => false,
            };
            entry.manual_override = Some(if is_permanent { Override::Manual } else { Override::Temporary });
            Effect::Overwritten(record)
        })?;
        Ok((update, blocked))
    }

    pub(crate) fn has_effect(&self, change: &Change) -> bool {
        self.get_record(&change.hash()).as_ref() != get_upsert(change)
    }

    fn retain_effective_changes(&self, changes: &mut Vec<Change>) {
        let mut effects = changes.par_iter().map(|change| self.has_effect(change)).collect::<Vec<_>>().into_iter();
        changes.retain(|_| effects.next() == Some(true));
    }

    /// Turns the sorted and distinct `changes` of a whole list into its difference from the present one.
    fn subtract_list(&self, changes: &mut Vec<Change>) {
        let hashes = self.list_hashes().into_par_iter();
        let absent_hashes: Vec<_> = hashes.filter(|hash| find_change(changes, hash).is_none()).collect();
        self.retain_effective_changes(changes);
        changes.extend(absent_hashes.into_iter().map(Change::Delete));
        changes.par_sort_unstable_by_key(Change::hash);
    }

    fn remove_blocked_additions(&self, changes: &mut Vec<Change>, hold_popular_sites: bool) -> BlockedEntries {
        let mut blocked = BlockedEntries::default();
        if self.catalog.allowlist.is_empty() && !hold_popular_sites {
            return blocked;
        }
        let resolver = Resolver::new(self, &self.catalog);
        let applies = |held: &HeldEntry| hold_popular_sites || held.cause != HoldCause::PopularSite;
        changes.retain(|change| {
            let Change::Upsert(record) = change else { return true };
            let hash = record.hash();
            if let Some(expression) = self.catalog.allowlist.get(&hash) {
                blocked.allowlisted.push(expression.clone());
            } else if let Some(held) = resolver.find_hold(&hash).filter(|held| applies(held) && !self.is_listed(&hash))
            {
                blocked.held.push(held);
            } else {
                return true;
            }
            false
        });
        blocked
    }
}
