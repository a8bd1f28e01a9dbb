//! New contents of feeds.

use std::collections::BTreeMap;

use blindlist_table::{Change, METADATA_SHARD_COUNT, ThreatType, get_metadata_shard_index};
use rayon::prelude::*;

use crate::catalog::FeedState;
use crate::entry::{Entry, Listing, has_entry_state};
use crate::feed_guard::{FeedDifference, Verdict};
use crate::history::MAX_HELD_ADDITIONS;
use crate::rewrite::{Effect, Item, Scope};
use crate::state::get_upsert;
use crate::{Hash, ParsedFile, SizeOverrides, SourceError, Sources, Update};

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

impl FeedAction {
    fn get_file(&self) -> Option<&ParsedFile> {
        match self {
            Self::Import(file) | Self::Accept(file) | Self::Adopt(file) | Self::Touch(file) => Some(file),
            Self::Remove => None,
        }
    }
}

/// Why a feed of a batch is left out. `Display` gives its fault.
#[derive(Debug, thiserror::Error)]
pub enum FeedRefusal {
    /// Its file or its settings are an old copy.
    #[error("outdated: {0}; update it or run `feeds accept`")]
    Outdated(&'static str),
    /// It would exceed a limit of the list.
    #[error("refused: {0}")]
    Limit(SourceError),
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
            threat_type: record.threat_type().expect("sources hold no exceptions"),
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
    /// Applies `batch`. Also returns the feeds that are left out.
    pub fn update_feeds(&self, batch: &FeedBatch) -> Result<(Update, BTreeMap<String, FeedRefusal>), SourceError> {
        let (mut refusals, mut candidates) = (BTreeMap::new(), Vec::new());
        for (feed_index, (name, action)) in (0..).zip(&batch.feeds) {
            let removed = self.catalog.removed_feeds.get(name);
            let new_feed = FeedState::new(u32::MAX, removed.cloned().unwrap_or_default());
            let feed = self.catalog.feeds.get(name).unwrap_or(&new_feed);
            let difference = match action {
                FeedAction::Import(file) => self.compare_file(batch, feed_index, feed, file),
                _ => FeedDifference::default(),
            };
            if let FeedAction::Import(file) | FeedAction::Touch(file) = action
                && let Some(cause) = feed.find_outdated_cause(file, &difference, removed.is_some())
            {
                refusals.insert(name.clone(), FeedRefusal::Outdated(cause));
            } else {
                candidates.push((feed_index, difference));
            }
        }
        let mut candidates = Vec::from_iter(&candidates);
        let update = self.rewrite_feeds(batch, &candidates)?;
        if self.check_limits(&update).is_ok() {
            return Ok((update, refusals));
        }
        // The feeds that add the fewest records go first, so each is left out only if it does not fit itself.
        candidates.sort_by_cached_key(|candidate| {
            let counts = self.count_changes(self.rewrite_feeds(batch, &[candidate]).ok()?.changes.par_iter());
            Some(counts.added as i64 - counts.removed as i64)
        });
        let (mut update, mut admitted) = (Update::default(), Vec::new());
        for candidate in candidates {
            admitted.push(candidate);
            let next_update = self.rewrite_feeds(batch, &admitted)?;
            if let Err(error) = self.check_limits(&next_update) {
                admitted.pop();
                refusals.insert(batch.feeds[candidate.0 as usize].0.clone(), FeedRefusal::Limit(error));
            } else {
                update = next_update;
            }
        }
        Ok((update, refusals))
    }

    /// Returns how many entries of the feed `feed_id` its file has, has with another threat type, and lacks.
    /// Also returns the first [`MAX_HELD_ADDITIONS`] hashes that only the file has.
    fn count_listings(&self, batch: &FeedBatch, feed_index: u32, feed_id: u32) -> ([u64; 3], Vec<Hash>) {
        let count_shard = |index| {
            let start = batch.records.partition_point(|record| get_metadata_shard_index(&record.hash) < index);
            let records =
                batch.records[start..].iter().take_while(|record| get_metadata_shard_index(&record.hash) == index);
            let mut records = records.filter(|record| record.feed_index == feed_index).peekable();
            let [mut shared_count, mut retyped_count, mut missing_count] = [0; 3];
            let mut added_hashes = Vec::new();
            for (hash, value) in self.metadata.iter_shard(index).filter(has_entry_state) {
                let listings = Entry::decode_listings(value).unwrap_or_default();
                let Some(listing) = listings.iter().find(|listing| listing.feed_id == feed_id) else { continue };
                while let Some(record) = records.next_if(|record| record.hash < *hash) {
                    added_hashes.push(record.hash);
                }
                if let Some(record) = records.next_if(|record| record.hash == *hash) {
                    shared_count += 1;
                    retyped_count += u64::from(record.threat_type != listing.threat_type);
                } else {
                    missing_count += 1;
                }
            }
            added_hashes.extend(records.map(|record| record.hash));
            ([shared_count, retyped_count, missing_count], added_hashes)
        };
        (0..METADATA_SHARD_COUNT).into_par_iter().map(count_shard).reduce(Default::default, |left, right| {
            let added_hashes = left.1.into_iter().chain(right.1).take(MAX_HELD_ADDITIONS).collect();
            (std::array::from_fn(|index| left.0[index] + right.0[index]), added_hashes)
        })
    }

    fn compare_file(&self, batch: &FeedBatch, feed_index: u32, feed: &FeedState, file: &ParsedFile) -> FeedDifference {
        let is_new = |record: &FeedRecord| {
            let listed = self.get_record(&record.hash);
            listed.is_none_or(|listed| {
                (listed.threat_type(), listed.detail()) != (Some(record.threat_type), &record.detail)
            }) && !self.find_entry(&record.hash).is_ok_and(|entry| entry.listings.contains(&record.to_listing(feed.id)))
        };
        let line_hash = file.ending.get_exclusive_hash();
        let has_entry = |hash| batch.find_record(feed_index, hash).is_some();
        let is_known = |hash: Hash| {
            self.find_entry(&hash).is_ok_and(|entry| entry.listings.iter().any(|listing| listing.feed_id == feed.id))
        };
        let ([shared_count, retyped_count, missing_count], mut added_hashes) =
            self.count_listings(batch, feed_index, feed.id);
        added_hashes.retain(|hash| Some(*hash) != line_hash);
        let added_count = file.version.entry_count - shared_count;
        FeedDifference {
            adds_entries: added_count > u64::from(has_entry(line_hash) && !line_hash.is_some_and(is_known)),
            shared_count,
            missing_count,
            changed_count: added_count + retyped_count,
            added_hashes,
            lacks_held_addition: !feed.history.held_additions.iter().all(|hash| has_entry(Some(*hash))),
            restored_last_entries: feed
                .recent_files
                .iter()
                .flat_map(|recent| recent.removed_last_entries.iter().copied().filter(|hash| has_entry(Some(*hash))))
                .collect(),
            missing_last_entries: feed
                .history
                .last_entries
                .iter()
                .copied()
                .filter(|hash| !has_entry(Some(*hash)))
                .collect(),
            has_previous_last_entry: has_entry(feed.ending.last_entry),
            has_previous_end: feed.history.last_entries.iter().any(|hash| has_entry(Some(*hash))),
            has_held_last_entry: has_entry(feed.history.held_file.and_then(|held| held.last_entry)),
            is_last_entry_known: file.last_entry.is_some_and(is_known)
                && feed
                    .history
                    .held_file
                    .is_none_or(|held| held.last_entry != file.last_entry || held.was_last_entry_known),
            is_last_line_new: batch.find_record(feed_index, line_hash).is_some_and(is_new),
        }
    }

    /// Applies the feeds of `batch` whose indices are in `selection`.
    fn rewrite_feeds(&self, batch: &FeedBatch, selection: &[&(u32, FeedDifference)]) -> Result<Update, SourceError> {
        let (mut catalog, mut edits, mut removed_names) = (self.catalog.clone(), Vec::new(), Vec::new());
        for &&(feed_index, ref difference) in selection {
            let (name, action) = &batch.feeds[feed_index as usize];
            let next_id = catalog.feeds.values().map(|feed| feed.id + 1).max().unwrap_or(0);
            let history = catalog.removed_feeds.remove(name).unwrap_or_default();
            let feed = catalog.feeds.entry(name.clone()).or_insert_with(|| FeedState::new(next_id, history));
            let has_other_settings = action.get_file().is_some_and(|file| feed.history.has_other_settings(file));
            if let Some(file) = action.get_file() {
                feed.history.record_settings(file);
                feed.convert_earlier_flags(file);
            }
            let mut verdict = Verdict::ACCEPTED;
            match action {
                FeedAction::Import(file) => {
                    verdict = feed.guard_file(file, difference, has_other_settings);
                }
                FeedAction::Accept(file) | FeedAction::Adopt(file) => {
                    feed.recent_files.clear();
                    feed.accept_file(file);
                }
                FeedAction::Remove => removed_names.push(name),
                FeedAction::Touch(file) => {
                    if file.ending.last_line.is_some() {
                        feed.record_recent_file(file, Vec::new());
                    } else if file.version.modification_time != feed.file.modification_time {
                        // A second download with the same entries and a line terminator confirms the feed's end.
                        feed.recent_files.clear();
                    }
                    (feed.file, feed.ending.last_entry) = (file.version.clone(), file.last_entry);
                    let had_end_marker = feed.history.has_end_marker;
                    feed.history.record_accepted_file(file);
                    feed.history.has_end_marker |= had_end_marker;
                    continue;
                }
            }
            let is_adoption = matches!(action, FeedAction::Adopt(_));
            edits.extend(verdict.may_add.then_some(FeedEdit { feed_index, feed_id: feed.id, verdict, is_adoption }));
        }
        // Last, so that no new feed of this batch reuses the ID.
        for name in removed_names {
            catalog.removed_feeds.extend(catalog.feeds.remove_entry(name).map(|(name, feed)| (name, feed.history)));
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

    /// Ends every temporary override. Removes the unattributed records, unless no feed remains to replace them.
    pub fn reset_to_feeds(&self, overrides: SizeOverrides) -> Result<Update, SourceError> {
        if !self.catalog.has_had_feeds() {
            return Err(SourceError::NoFeeds);
        }
        let update = self.rewrite_entries(&self.catalog, &self.list_hashes(), Scope::AllEntries, |_, _, entry| {
            if self.catalog.feeds.is_empty() {
                entry.statements.temporary = None;
            } else {
                entry.statements.retain_manual();
            }
            Effect::Changed
        })?;
        self.guard_size(&update.changes, overrides)?;
        Ok(update)
    }
}
