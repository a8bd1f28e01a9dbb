//! New contents of feeds.

use std::collections::BTreeMap;

use blindlist_table::{Change, Record, ThreatType, get_max_metadata_size};
use rayon::prelude::*;

use crate::entry::Listing;
use crate::rewrite::{Effect, Item, Scope};
use crate::{FeedState, FileVersion, Hash, Override, SourceError, Sources, Update};

/// What happens to one feed.
#[derive(Clone, Debug)]
pub enum FeedAction {
    /// The file becomes the feed's contents. If the feed has shrunk or is truncated, the previous contents stay as well.
    Import(FileVersion),
    /// The file becomes the feed's contents, and its size the feed's only known size.
    Accept(FileVersion),
    /// As `Accept`, for a file that was published without feed state: an entry that the table lacks was removed since.
    Adopt(FileVersion),
    /// The file has the entries of the last imported one.
    Touch(FileVersion),
    /// The feed and its entries are removed.
    Remove,
}

/// A record of one feed, in a fifth of the size of a [`Record`].
struct FeedRecord {
    hash: Hash,
    /// Into [`FeedBatch::feeds`].
    feed_index: u32,
    threat_type: ThreatType,
    detail: Box<str>,
}

impl Item for FeedRecord {
    fn get_hash(&self) -> Hash {
        self.hash
    }
}

fn get_upsert(change: &Change) -> Option<&Record> {
    match change {
        Change::Upsert(record) => Some(record),
        Change::Delete(_) => None,
    }
}

/// Returns a digest of the records of an import, which does not depend on the format of its file.
pub fn compute_content_digest(changes: &[Change]) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new();
    for record in changes.iter().filter_map(get_upsert) {
        let detail = record.detail().as_bytes();
        hasher.update(&record.hash()).update(&[record.threat_type() as u8, detail.len() as u8]).update(detail);
    }
    hasher.finalize().into()
}

/// The changed feeds of one version.
#[derive(Default)]
pub struct FeedBatch {
    feeds: Vec<(String, FeedAction)>,
    /// Sorted by hash.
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
}

/// How the records of one feed of a batch apply to the entries.
struct FeedEdit {
    feed_index: u32,
    feed_id: u32,
    may_remove: bool,
    is_adoption: bool,
}

impl Sources<'_> {
    /// Returns the state of each feed, by name.
    pub fn get_feeds(&self) -> &BTreeMap<String, FeedState> {
        &self.catalog.feeds
    }

    /// Applies `batch` at the Unix time `now`. Also returns the feeds that are left out, with the limit that they exceed.
    pub fn update_feeds(&self, batch: &FeedBatch, now: u64) -> Result<(Update, BTreeMap<String, String>), SourceError> {
        let mut refusals = BTreeMap::new();
        loop {
            let update = self.rewrite_feeds(batch, &refusals, now)?;
            let get_growth = |(name, action): &&(String, FeedAction)| match action {
                FeedAction::Import(file) | FeedAction::Accept(file) | FeedAction::Adopt(file) => {
                    let previous_count = self.catalog.feeds.get(name).map_or(0, |feed| feed.file.entry_count);
                    Some(file.entry_count as i64 - previous_count as i64)
                }
                FeedAction::Touch(_) | FeedAction::Remove => None,
            };
            let largest = batch.feeds.iter().filter(|(name, _)| !refusals.contains_key(name)).max_by_key(get_growth);
            match self.find_exceeded_limit(&update).zip(largest) {
                Some((cause, (name, _))) => refusals.insert(name.clone(), cause),
                None => return Ok((update, refusals)),
            };
        }
    }

    fn find_exceeded_limit(&self, update: &Update) -> Option<String> {
        let count_growth =
            |change: &Change| i64::from(get_upsert(change).is_some()) - i64::from(self.is_listed(&change.hash()));
        let record_count = self.table.record_count() as i64 + update.changes.par_iter().map(count_growth).sum::<i64>();
        let max_records = self.table.geometry().max_records();
        if record_count > max_records as i64 {
            return Some(format!("the list would have {record_count} records, max_records is {max_records}"));
        }
        let (change_size, max_size) = (update.metadata_changes.len(), get_max_metadata_size(self.table.geometry()));
        if self.metadata.get_encoded_size() + change_size <= max_size {
            return None;
        }
        let size = self.metadata.apply_changes(&update.metadata_changes).ok()?.get_encoded_size().max(change_size);
        (size > max_size).then(|| format!("the feed state would take {size} bytes; the limit is {max_size}"))
    }

    fn rewrite_feeds(
        &self,
        batch: &FeedBatch,
        refusals: &BTreeMap<String, String>,
        now: u64,
    ) -> Result<Update, SourceError> {
        let (mut catalog, mut edits) = (self.catalog.clone(), Vec::new());
        let feeds = (0..).zip(&batch.feeds).filter(|(_, (name, _))| !refusals.contains_key(name));
        for (feed_index, (name, action)) in feeds.clone() {
            let next_id = catalog.feeds.values().map(|feed| feed.id + 1).max().unwrap_or(0);
            let feed =
                catalog.feeds.entry(name.clone()).or_insert_with(|| FeedState::new(next_id, FileVersion::default()));
            match action {
                FeedAction::Import(file) => feed.replace_file(file.clone(), now),
                FeedAction::Accept(file) | FeedAction::Adopt(file) => *feed = FeedState::new(feed.id, file.clone()),
                FeedAction::Remove => *feed = FeedState::new(feed.id, FileVersion::default()),
                FeedAction::Touch(file) => {
                    feed.file = file.clone();
                    continue;
                }
            }
            let is_adoption = matches!(action, FeedAction::Adopt(_));
            edits.push(FeedEdit { feed_index, feed_id: feed.id, may_remove: feed.may_remove_entries(), is_adoption });
        }
        // Last, so that no new feed of this batch reuses the ID.
        for (_, (name, _)) in feeds.filter(|(_, (_, action))| matches!(action, FeedAction::Remove)) {
            catalog.feeds.remove(name);
        }
        let scope = if edits.is_empty() { Scope::Items } else { Scope::AllEntries };
        self.rewrite_entries(&catalog, &batch.records, scope, |hash, records, entry| {
            let mut is_changed = false;
            for edit in &edits {
                let listing = records.iter().find(|record| record.feed_index == edit.feed_index).map(|record| {
                    Listing { feed_id: edit.feed_id, threat_type: record.threat_type, detail: &record.detail }
                });
                if listing.is_some() && edit.is_adoption && !self.is_listed(hash) {
                    entry.manual_override.get_or_insert(Override::Temporary);
                }
                is_changed |= (listing.is_some() || edit.may_remove) && entry.set_listing(edit.feed_id, listing);
            }
            if is_changed { Effect::Changed } else { Effect::Unchanged }
        })
    }

    /// Ends every temporary override, and removes the unattributed records.
    pub fn reset_to_feeds(&self) -> Result<Update, SourceError> {
        if self.catalog.feeds.is_empty() {
            return Err(SourceError::NoFeeds);
        }
        let mut hashes: Vec<_> = self.table.iter_records().map(|record| record.hash()).collect();
        hashes.par_sort_unstable();
        self.rewrite_entries(&self.catalog, &hashes, Scope::AllEntries, |_, _, entry| {
            entry.manual_override.take_if(|kind| *kind == Override::Temporary);
            Effect::Changed
        })
    }
}
