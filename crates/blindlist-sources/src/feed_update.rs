//! New contents of feeds.

use std::collections::BTreeMap;

use blindlist_table::{Change, ThreatType, get_metadata_shard_index};
use rayon::prelude::*;

use crate::catalog::FeedState;
use crate::entry::{Entry, Listing};
use crate::guard::{FeedDifference, Verdict};
use crate::rewrite::{Effect, Item, Scope};
use crate::state::get_upsert;
use crate::{Hash, ParsedFile, SourceError, Sources, Update};

/// What happens to one feed.
#[derive(Clone, Debug)]
pub enum FeedAction {
    /// The file becomes the feed's contents, as far as the guard lets it.
    Import(ParsedFile),
    /// The file becomes the feed's contents.
    Accept(ParsedFile),
    /// As `Accept`, for a file that was published without feed state: an entry that the table lacks was removed since.
    Adopt(ParsedFile),
    /// The file has the entries of the last imported one, of which nothing is held.
    Touch(ParsedFile),
    /// The feed and its entries are removed.
    Remove,
}

/// A record of one feed, in a fifth of the size of a [`Record`](blindlist_table::Record).
struct FeedRecord {
    hash: Hash,
    /// Into [`FeedBatch::feeds`].
    feed_index: u32,
    threat_type: ThreatType,
    detail: Box<str>,
}

impl FeedRecord {
    fn to_listing(&self, feed_id: u32) -> Listing<'_> {
        Listing { feed_id, threat_type: self.threat_type, detail: (&*self.detail).into() }
    }
}

impl Item for FeedRecord {
    fn get_hash(&self) -> Hash {
        self.hash
    }
}

/// The changed feeds of one version.
#[derive(Default)]
pub struct FeedBatch {
    feeds: Vec<(String, FeedAction)>,
    /// Sorted by hash, and then by feed.
    records: Vec<FeedRecord>,
}

impl FeedBatch {
    /// Returns whether no feed has been added.
    pub fn is_empty(&self) -> bool {
        self.feeds.is_empty()
    }

    /// Adds the feed `name` once, with the upserts of its file. They are empty for `Touch` and `Remove`.
    pub fn add_feed(&mut self, name: String, action: FeedAction, changes: &[Change]) {
        let feed_index = self.feeds.len() as u32;
        self.feeds.push((name, action));
        self.records.par_extend(changes.par_iter().filter_map(get_upsert).map(|record| FeedRecord {
            hash: record.hash(),
            feed_index,
            threat_type: record.threat_type(),
            detail: record.detail().into(),
        }));
        // A stable sort merges the two sorted runs in linear time.
        self.records.par_sort_by(|left, right| left.hash.cmp(&right.hash));
    }

    fn find_record(&self, feed_index: u32, hash: Option<Hash>) -> Option<&FeedRecord> {
        let index = self.records.binary_search_by_key(&(hash?, feed_index), |record| (record.hash, record.feed_index));
        index.ok().map(|index| &self.records[index])
    }
}

/// How the records of one feed of a batch apply to the entries.
struct FeedEdit {
    feed_index: u32,
    feed_id: u32,
    verdict: Verdict,
    is_adoption: bool,
}

impl Sources<'_> {
    /// Applies `batch`. Also returns the feeds that are left out, with the limit that they exceed.
    pub fn update_feeds(&self, batch: &FeedBatch) -> Result<(Update, BTreeMap<String, String>), SourceError> {
        let mut refusals = BTreeMap::new();
        loop {
            let update = self.rewrite_feeds(batch, &refusals)?;
            let get_growth = |(name, action): &&(String, FeedAction)| match action {
                FeedAction::Import(file) | FeedAction::Accept(file) | FeedAction::Adopt(file) => {
                    let previous_count = self.catalog.feeds.get(name).map_or(0, |feed| feed.ending.entry_count);
                    Some(file.version.entry_count as i64 - previous_count as i64)
                }
                FeedAction::Touch(_) | FeedAction::Remove => None,
            };
            let largest = batch.feeds.iter().filter(|(name, _)| !refusals.contains_key(name)).max_by_key(get_growth);
            match self.check_limits(&update).err().zip(largest) {
                Some((error, (name, _))) => refusals.insert(name.clone(), error.to_string()),
                None => return Ok((update, refusals)),
            };
        }
    }

    fn compare_file(&self, batch: &FeedBatch, feed_index: u32, feed: &FeedState, file: &ParsedFile) -> FeedDifference {
        let is_new = |record: &FeedRecord| {
            let listed = self.get_record(&record.hash);
            listed.is_none_or(|listed| (listed.threat_type(), listed.detail()) != (record.threat_type, &record.detail))
                && !self
                    .find_entry(&record.hash)
                    .is_ok_and(|entry| entry.listings.contains(&record.to_listing(feed.id)))
        };
        let line_hash = file.ending.get_exclusive_hash();
        let get_shard_index = |record: &FeedRecord| get_metadata_shard_index(&record.hash);
        let has_addition = |shard: &[FeedRecord]| {
            let mut stored = self.metadata.iter_shard(get_shard_index(&shard[0]));
            shard.iter().filter(|record| record.feed_index == feed_index && Some(record.hash) != line_hash).any(
                |record| {
                    let value = stored.find(|(key, _)| **key == record.hash).map_or(&[][..], |(_, value)| value);
                    let listings = Entry::decode_listings(value).unwrap_or_default();
                    listings.iter().all(|listing| listing.feed_id != feed.id)
                },
            )
        };
        let shards = batch.records.par_chunk_by(|left, right| get_shard_index(left) == get_shard_index(right));
        // The search reads the state of every entry, and the guard uses it only in these cases.
        let needs_additions = file.ending.last_line.is_some() || file.version.entry_count < feed.get_accepted_count();
        FeedDifference {
            adds_entries: needs_additions && shards.any(has_addition),
            has_previous_last_entry: batch.find_record(feed_index, feed.ending.last_entry).is_some(),
            is_last_line_new: batch.find_record(feed_index, line_hash).is_some_and(is_new),
        }
    }

    fn rewrite_feeds(&self, batch: &FeedBatch, refusals: &BTreeMap<String, String>) -> Result<Update, SourceError> {
        let (mut catalog, mut edits) = (self.catalog.clone(), Vec::new());
        let feeds = (0..).zip(&batch.feeds).filter(|(_, (name, _))| !refusals.contains_key(name));
        for (feed_index, (name, action)) in feeds.clone() {
            let next_id = catalog.feeds.values().map(|feed| feed.id + 1).max().unwrap_or(0);
            let feed = catalog.feeds.entry(name.clone()).or_insert_with(|| FeedState::new(next_id));
            let mut verdict = Verdict::ACCEPTED;
            match action {
                FeedAction::Import(file) => {
                    verdict = feed.guard_file(file, &self.compare_file(batch, feed_index, feed, file));
                }
                FeedAction::Accept(file) | FeedAction::Adopt(file) => feed.accept_file(file),
                FeedAction::Remove => {}
                FeedAction::Touch(file) => {
                    (feed.file, feed.ending.last_entry) = (file.version.clone(), file.last_entry);
                    feed.flags.is_complete |= file.ending.is_complete;
                    continue;
                }
            }
            let is_adoption = matches!(action, FeedAction::Adopt(_));
            edits.extend(verdict.may_add.then_some(FeedEdit { feed_index, feed_id: feed.id, verdict, is_adoption }));
        }
        // Last, so that no new feed of this batch reuses the ID.
        for (_, (name, _)) in feeds.filter(|(_, (_, action))| matches!(action, FeedAction::Remove)) {
            catalog.feeds.remove(name);
        }
        let scope = if edits.is_empty() { Scope::Items } else { Scope::AllEntries };
        self.rewrite_entries(&catalog, &batch.records, scope, |hash, records, entry| {
            let mut is_changed = false;
            for edit in edits.iter().filter(|edit| edit.verdict.held_hash != Some(*hash)) {
                let record = records.iter().find(|record| record.feed_index == edit.feed_index);
                let listing_count = entry.listings.len();
                is_changed |= (record.is_some() || edit.verdict.may_remove)
                    && entry.set_listing(edit.feed_id, record.map(|record| record.to_listing(edit.feed_id)));
                let is_new_report = entry.listings.len() > listing_count;
                if is_new_report && edit.is_adoption && !self.is_listed(hash) {
                    entry.statements.temporary = Some(None);
                } else if is_new_report {
                    // A rollback or replacement rejects only the reports that existed at its time.
                    entry.statements.retain_manual();
                }
            }
            // A restored record yields to every later statement of a feed, also to a withdrawal.
            entry.statements.temporary.take_if(|value| is_changed && value.is_some());
            if is_changed { Effect::Changed } else { Effect::Unchanged }
        })
    }

    /// Ends every temporary override, and removes the unattributed records. `accept_size` overrides the guard.
    pub fn reset_to_feeds(&self, accept_size: bool) -> Result<Update, SourceError> {
        if self.catalog.feeds.is_empty() {
            return Err(SourceError::NoFeeds);
        }
        let update = self.rewrite_entries(&self.catalog, &self.list_hashes(), Scope::AllEntries, |_, _, entry| {
            entry.statements.retain_manual();
            Effect::Changed
        })?;
        if !accept_size {
            self.guard_size(&update.changes)?;
        }
        Ok(update)
    }
}
