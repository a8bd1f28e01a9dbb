//! New contents of feeds.

use std::collections::{BTreeMap, BTreeSet};

use blindlist_table::{METADATA_SHARD_COUNT, get_metadata_shard_index};
use blindlist_url::hash_expression;
use rayon::iter::Either;
use rayon::prelude::*;

use crate::catalog::{Catalog, SourceId};
use crate::contents::StatedEntry;
use crate::entry::{Entry, Header, Listing};
use crate::feed_files::FileDigest;
use crate::feed_guard::{FeedDifference, Verdict};
use crate::feed_history::{Claim, HashPrefix};
use crate::feed_indicators::FileIndicators;
use crate::feed_state::{AppliedFile, FeedState, ImportStamp, PublishedSettings};
use crate::guard::{FEW_ENTRIES, SizeChange, list_unterminated_hashes};
use crate::reserved_keys::is_reserved_key;
use crate::rewrite::{Effect, Item, Scope};
use crate::{Contents, Hash, ParsedFile, SizeOverrides, SourceError, Sources, Update};

/// What happens to one feed.
#[derive(Clone, Debug)]
pub enum FeedAction {
    /// The file becomes the feed's contents, as far as the guard lets it.
    Import(ParsedFile),
    /// The file becomes the feed's contents.
    Accept(ParsedFile),
    /// As `Accept`, for a file that was published without feed state: an entry that the table lacks was removed since.
    Adopt(ParsedFile),
    /// The feed and its entries are removed.
    Remove,
}

/// Why a feed of a batch is left out. `Display` gives its fault.
#[derive(Debug, thiserror::Error)]
pub enum FeedRefusal {
    /// Its file is an old copy.
    #[error("outdated: {0}; update it or run `feeds accept`")]
    Outdated(&'static str),
    /// It would exceed a limit of the list.
    #[error("refused: {0}")]
    Limit(SourceError),
}

/// A record of one feed.
struct FeedRecord {
    entry: StatedEntry,
    /// Into [`FeedBatch::feeds`].
    feed_index: u32,
}

impl FeedRecord {
    fn to_listing(&self, feed_id: u32) -> Option<Listing<'_>> {
        let value = self.entry.value.as_ref()?;
        Some(Listing { feed_id, threat_type: value.threat_type, detail: (&*value.detail).into() })
    }
}

impl Item for FeedRecord {
    fn get_hash(&self) -> Hash {
        self.entry.hash
    }

    fn get_expression(&self) -> &str {
        &self.entry.expression
    }
}

struct ChangedFeed {
    name: String,
    action: FeedAction,
    exceptions: BTreeSet<String>,
    indicators: FileIndicators,
}

/// The changed feeds and settings of one version.
#[derive(Default)]
pub struct FeedBatch {
    feeds: Vec<ChangedFeed>,
    /// Sorted by hash, and then by feed.
    records: Vec<FeedRecord>,
    pub(crate) settings: Option<PublishedSettings>,
    /// Becomes the importer of the removed feeds, so that their last importer does not restore them from its copy.
    pub(crate) remover_id: Option<u64>,
    /// The new claims and answers, with the name of their feed. They precede the imports.
    pub(crate) claims: Vec<(String, FileDigest, Claim)>,
}

impl FeedBatch {
    /// Returns whether the batch changes nothing.
    pub fn is_empty(&self) -> bool {
        self.feeds.is_empty() && self.settings.is_none() && self.claims.is_empty()
    }

    /// Adds the feed `name` once. Its `contents` have no deletes, and are empty for `Remove`.
    pub fn add_feed(&mut self, name: String, mut action: FeedAction, contents: Contents) {
        let (feed_index, entry_count) = (self.feeds.len() as u32, contents.entries.len() as u64);
        let indicators = FileIndicators::new(&contents.annotations.indicators);
        if let FeedAction::Import(file) | FeedAction::Accept(file) | FeedAction::Adopt(file) = &mut action {
            file.indicator_digest = indicators.compute_digest();
            (file.content_digest, file.entry_count) = (contents.compute_digest(), entry_count);
        }
        self.feeds.push(ChangedFeed { name, action, exceptions: contents.exceptions, indicators });
        self.records.par_extend(contents.entries.into_par_iter().map(|entry| FeedRecord { entry, feed_index }));
        // A stable sort merges the two sorted runs in linear time.
        self.records.par_sort_by(|left, right| left.entry.hash.cmp(&right.entry.hash));
    }

    fn has_prefix(&self, feed_index: u32, prefix: &HashPrefix) -> bool {
        let records = self.records[self.records.partition_point(|record| record.entry.hash[..] < prefix[..])..].iter();
        records.take_while(|record| record.entry.hash.starts_with(prefix)).any(|record| record.feed_index == feed_index)
    }

    fn find_record(&self, feed_index: u32, hash: Hash) -> Option<&FeedRecord> {
        let index =
            self.records.binary_search_by_key(&(hash, feed_index), |record| (record.entry.hash, record.feed_index));
        index.ok().map(|index| &self.records[index])
    }
}

/// A feed of a batch that is not outdated.
struct Candidate {
    feed_index: u32,
    difference: FeedDifference,
    /// Whether the feed has exactly the entries of its file already.
    is_unchanged: bool,
}

/// How the records of one feed of a batch apply to the entries.
struct FeedEdit<'a> {
    feed_index: u32,
    feed_id: u32,
    verdict: Verdict,
    /// The hashes of an unterminated last line.
    unterminated_hashes: &'a [Hash],
    is_adoption: bool,
}

impl FeedEdit<'_> {
    /// Returns whether the feed follows its file for `hash`. `is_stated` tells whether the file has it.
    fn applies_to(&self, hash: &Hash, is_stated: bool) -> bool {
        let Verdict::AddLines { due_hashes } = &self.verdict else { return self.verdict == Verdict::Apply };
        (is_stated && !self.unterminated_hashes.contains(hash)) || due_hashes.contains(hash)
    }
}

impl Catalog {
    /// Returns the state of the feed `name` if it were added now.
    pub(crate) fn create_feed(&self, name: &str) -> FeedState {
        let stamp = self.removed_feeds.get(name).copied().unwrap_or_default();
        FeedState {
            id: self.feeds.values().map(|feed| feed.id + 1).max().unwrap_or(0),
            stamp,
            applied: AppliedFile {
                modification_time: stamp.modification_time,
                superseded_time: stamp.modification_time,
                ..AppliedFile::default()
            },
            ..FeedState::default()
        }
    }

    /// Records the action of `changed`, and returns its effect on the entries.
    fn update_feed<'a>(
        &mut self,
        changed: &'a ChangedFeed,
        candidate: &Candidate,
        unix_seconds: u64,
    ) -> Option<FeedEdit<'a>> {
        let new_feed = self.create_feed(&changed.name);
        self.removed_feeds.remove(&changed.name);
        let rejected_digest = self.rejected_files.remove(&changed.name);
        let (feed, mut unterminated_hashes) = (self.feeds.entry(changed.name.clone()).or_insert(new_feed), &[][..]);
        let mut verdict = Verdict::Apply;
        match &changed.action {
            FeedAction::Import(_) if feed.is_rolled_back => verdict = Verdict::Ignore,
            FeedAction::Import(file) => {
                verdict = feed.guard_file(file, &candidate.difference, unix_seconds);
                if rejected_digest == Some(file.content_digest) && feed.reject_delayed_changes() {
                    self.rejected_files.insert(changed.name.clone(), file.content_digest);
                }
                unterminated_hashes = list_unterminated_hashes(&file.ending);
            }
            FeedAction::Accept(file) | FeedAction::Adopt(file) => feed.accept_file(file, unix_seconds),
            FeedAction::Remove => {}
        }
        if verdict == Verdict::Ignore || candidate.is_unchanged {
            return None;
        }
        let (feed_id, is_adoption) = (feed.id, matches!(changed.action, FeedAction::Adopt(_)));
        let edit = FeedEdit { feed_index: candidate.feed_index, feed_id, verdict, unterminated_hashes, is_adoption };
        self.edit_exceptions(SourceId::Feed(feed_id), |exceptions| {
            exceptions.retain(|expression| !edit.applies_to(&hash_expression(expression), false));
            let is_applied = |expression: &&String| edit.applies_to(&hash_expression(expression), true);
            exceptions.extend(changed.exceptions.iter().filter(is_applied).cloned());
        });
        Some(edit)
    }
}

impl Sources<'_> {
    /// Applies `batch`. Also returns the feeds that are left out.
    pub fn update_feeds(&self, batch: &FeedBatch) -> Result<(Update, BTreeMap<String, FeedRefusal>), SourceError> {
        let (mut refusals, mut candidates) = (BTreeMap::new(), Vec::new());
        let mut catalog = self.catalog.clone();
        catalog.settings = batch.settings.as_ref().unwrap_or(&self.catalog.settings).clone();
        for (name, file_digest, claim) in &batch.claims {
            catalog.feeds.get_mut(name).map(|feed| feed.history.claims.insert(*file_digest, *claim));
        }
        for (feed_index, ChangedFeed { name, action, .. }) in (0..).zip(&batch.feeds) {
            let mut candidate = Candidate { feed_index, difference: FeedDifference::default(), is_unchanged: false };
            if let FeedAction::Import(file) = action {
                let mut feed = self.catalog.feeds.get(name).cloned().unwrap_or_else(|| self.catalog.create_feed(name));
                feed.select_source(file);
                candidate.is_unchanged = feed.content_digest == file.content_digest
                    && feed.history.indicator_digest == file.indicator_digest
                    && feed.hold.is_none()
                    && feed.next_import_time.is_none();
                candidate.difference = if candidate.is_unchanged {
                    FeedDifference { shared_count: file.entry_count, ..FeedDifference::default() }
                } else {
                    self.compare_file(batch, feed_index, &feed, file)?
                };
                if let Some(cause) = feed.find_outdated_cause(file, &candidate.difference, self.unix_seconds) {
                    refusals.insert(name.clone(), FeedRefusal::Outdated(cause));
                    // The refusal outlasts the time in which other feeds name that publisher.
                    let stamp = match catalog.feeds.get_mut(name) {
                        Some(feed) => &mut feed.stamp,
                        None => catalog.removed_feeds.entry(name.clone()).or_default(),
                    };
                    stamp.publisher_id = stamp.publisher_id.or(file.predecessor_id);
                    if let Some(stored) = catalog.feeds.get_mut(name)
                        && self.may_claim_file(batch, &candidate, &feed, file)?
                    {
                        stored.history.claims.entry(file.file_digest).or_insert(Claim::Open);
                    }
                    continue;
                }
            }
            candidates.push(candidate);
        }
        let mut candidates = Vec::from_iter(&candidates);
        let update = self.rewrite_feeds(catalog.clone(), batch, &candidates)?;
        if self.check_limits(&update).is_ok() {
            return Ok((update, refusals));
        }
        // The feeds that add the fewest records go first, so each is left out only if it does not fit itself.
        candidates.sort_by_cached_key(|&candidate| {
            let counts = self.count_changes(&self.rewrite_feeds(catalog.clone(), batch, &[candidate]).ok()?.changes);
            Some(counts.added as i64 - counts.removed as i64)
        });
        let (mut update, mut admitted) = (self.rewrite_feeds(catalog.clone(), batch, &[])?, Vec::new());
        for candidate in candidates {
            admitted.push(candidate);
            let next_update = self.rewrite_feeds(catalog.clone(), batch, &admitted)?;
            if let Err(error) = self.check_limits(&next_update) {
                admitted.pop();
                refusals.insert(batch.feeds[candidate.feed_index as usize].name.clone(), FeedRefusal::Limit(error));
            } else {
                update = next_update;
            }
        }
        Ok((update, refusals))
    }

    /// Returns whether `file` is outdated only because it is inherited, and its entries show that it follows the last import.
    ///
    /// An old copy lacks the newest entries of `feed`, except for a few that have left and returned since.
    fn may_claim_file(
        &self,
        batch: &FeedBatch,
        Candidate { feed_index, difference, .. }: &Candidate,
        feed: &FeedState,
        file: &ParsedFile,
    ) -> Result<bool, SourceError> {
        let own_file = ParsedFile { predecessor_id: None, ..file.clone() };
        if !feed.history.is_claimable(file.file_digest)
            || feed.url_digest.is_some()
            || feed.is_rolled_back
            || difference.lacks_exception
            || feed.find_outdated_cause(&own_file, difference, self.unix_seconds).is_some()
        {
            return Ok(false);
        }
        let values = (0..METADATA_SHARD_COUNT).into_par_iter().flat_map_iter(|index| self.metadata.iter_shard(index));
        let read_time = |(hash, value): (&Hash, &[u8])| {
            if !Entry::has_listing(value, &[feed.id])? || file.expired_hashes.binary_search(hash).is_ok() {
                return Ok(None);
            }
            Ok(Some((batch.find_record(*feed_index, *hash).is_some(), Header::split_value(value)?.0.first_listed)))
        };
        let times = values.filter(|(key, _)| !is_reserved_key(key)).filter_map(|entry| read_time(entry).transpose());
        let times = times.collect::<Result<Vec<_>, SourceError>>()?;
        // An entry without a time may be the newest.
        let missing_times = times.iter().filter(|(is_shared, _)| !is_shared).map(|(_, time)| time.unwrap_or(u64::MAX));
        let count_newer_entries = |newest| times.iter().filter(|(_, time)| *time > Some(newest)).count() as u64;
        Ok(missing_times.max().is_none_or(|newest| count_newer_entries(newest) > FEW_ENTRIES))
    }

    /// Returns how many entries of the feed `feed_id` its `file` has, and those that it lacks, with whether it ends them.
    fn compare_listings(
        &self,
        batch: &FeedBatch,
        feed_index: u32,
        feed_id: u32,
        file: &ParsedFile,
    ) -> Result<(u64, Vec<(Hash, bool)>), SourceError> {
        let is_ended = |hash: &Hash, value: &[u8]| -> Result<bool, SourceError> {
            let indicators = &batch.feeds[feed_index as usize].indicators;
            Ok(file.expired_hashes.binary_search(hash).is_ok()
                && (file.is_declared_complete()
                    || indicators
                        .iter_remaining_tags(hash, &self.decode_entry(hash, value)?, feed_id)
                        .next()
                        .is_none()))
        };
        let compare_shard = |index| {
            let start = batch.records.partition_point(|record| get_metadata_shard_index(&record.entry.hash) < index);
            let (mut records, mut shared_count, mut missing_hashes) =
                (batch.records[start..].iter().peekable(), 0, Vec::new());
            for (hash, value) in self.metadata.iter_shard(index).filter(|(key, _)| !is_reserved_key(key)) {
                if Entry::has_listing(value, &[feed_id])? {
                    let get_key = |record: &FeedRecord| (record.entry.hash, record.feed_index);
                    while records.next_if(|record| get_key(record) < (*hash, feed_index)).is_some() {}
                    let is_shared = records.next_if(|record| get_key(record) == (*hash, feed_index)).is_some();
                    if is_shared { shared_count += 1 } else { missing_hashes.push((*hash, is_ended(hash, value)?)) }
                }
            }
            Ok((shared_count, missing_hashes))
        };
        let shards = (0..METADATA_SHARD_COUNT).into_par_iter().map(compare_shard);
        let (counts, hashes): (Vec<u64>, Vec<Vec<_>>) = shards.collect::<Result<_, SourceError>>()?;
        Ok((counts.iter().sum(), hashes.concat()))
    }

    fn compare_file(
        &self,
        batch: &FeedBatch,
        feed_index: u32,
        feed: &FeedState,
        file: &ParsedFile,
    ) -> Result<FeedDifference, SourceError> {
        let known_exceptions = || self.catalog.exceptions.get(&SourceId::Feed(feed.id)).into_iter().flatten();
        let is_known =
            |hash: &Hash| match batch.find_record(feed_index, *hash).and_then(|record| record.to_listing(feed.id)) {
                Some(listing) => self.find_entry(hash).is_ok_and(|entry| entry.listings.contains(&listing)),
                None => known_exceptions().any(|expression| hash_expression(expression) == *hash),
            };
        let exceptions = &batch.feeds[feed_index as usize].exceptions;
        let (shared_count, absent_hashes) = self.compare_listings(batch, feed_index, feed.id, file)?;
        let (expired_hashes, mut missing_hashes): (Vec<_>, Vec<_>) = absent_hashes
            .into_par_iter()
            .partition_map(|(hash, is_ended)| if is_ended { Either::Left(hash) } else { Either::Right(hash) });
        let missing_exceptions = known_exceptions().filter(|known| !exceptions.contains(*known));
        let missing_entry_count = missing_hashes.len();
        missing_hashes.extend(missing_exceptions.map(|expression| hash_expression(expression)));
        Ok(FeedDifference {
            shared_count,
            lacks_exception: missing_hashes.len() > missing_entry_count,
            missing_hashes,
            expired_hashes,
            has_last_entry: feed.applied.last_entry.is_some_and(|hash| batch.find_record(feed_index, hash).is_some()),
            may_list_cancelled_entry: (feed.history.cancelled_prefixes.as_ref())
                .is_none_or(|prefixes| prefixes.iter().any(|prefix| batch.has_prefix(feed_index, prefix))),
            new_last_line_hashes: list_unterminated_hashes(&file.ending)
                .iter()
                .copied()
                .filter(|hash| !is_known(hash))
                .collect(),
        })
    }

    /// Applies the feeds of `batch` that are in `selection` to `catalog` and the entries.
    fn rewrite_feeds(
        &self,
        mut catalog: Catalog,
        batch: &FeedBatch,
        selection: &[&Candidate],
    ) -> Result<Update, SourceError> {
        let get_feed = |candidate: &&Candidate| &batch.feeds[candidate.feed_index as usize];
        let edits = selection
            .iter()
            .filter_map(|candidate| catalog.update_feed(get_feed(candidate), candidate, self.unix_seconds));
        let edits: Vec<_> = edits.collect();
        // Last, so that no new feed of this batch reuses the ID.
        for changed in selection.iter().map(get_feed).filter(|changed| matches!(changed.action, FeedAction::Remove)) {
            if let Some((name, feed)) = catalog.feeds.remove_entry(&changed.name) {
                catalog.removed_feeds.insert(name, ImportStamp { publisher_id: batch.remover_id, ..feed.stamp });
            }
        }
        let feed_ids: Vec<_> = edits.iter().map(|edit| edit.feed_id).collect();
        let (records, scope) =
            if edits.is_empty() { (&[][..], Scope::Items) } else { (&batch.records[..], Scope::Feeds(&feed_ids)) };
        let find_feed_id =
            |record: &FeedRecord| Some(edits.iter().find(|edit| edit.feed_index == record.feed_index)?.feed_id);
        let stated = records.par_iter().filter_map(|record| Some((find_feed_id(record)?, &record.entry)));
        let inherited_decisions = self.inherit_fragment_decisions(stated, &mut catalog)?;
        let mut rewrite = self.start_rewrite(&catalog, records, scope, |hash, records, entry| {
            let (mut is_changed, mut has_new_tags) = (false, false);
            for edit in &edits {
                let record = records.iter().find(|record| record.feed_index == edit.feed_index);
                let listing_count = entry.listings.len();
                is_changed |= edit.applies_to(hash, record.is_some())
                    && entry.apply_listing(edit.feed_id, record.and_then(|record| record.to_listing(edit.feed_id)));
                let indicators = &batch.feeds[edit.feed_index as usize].indicators;
                has_new_tags |= indicators.update_tags(hash, entry, edit.feed_id, edit.verdict == Verdict::Apply);
                if edit.is_adoption && entry.listings.len() > listing_count && !self.is_listed(hash) {
                    entry.statements.get_permanent_mut().temporary = Some(None);
                }
            }
            if let Some(decision) = inherited_decisions.get(hash).filter(|_| is_changed) {
                entry.statements.replace_decision(decision.clone(), None);
            }
            if is_changed || has_new_tags { Effect::Changed } else { Effect::Unchanged }
        })?;
        if rewrite.deferred_expression_count > 0 {
            let edited_feeds =
                rewrite.catalog.feeds.values_mut().filter(|feed| edits.iter().any(|edit| edit.feed_id == feed.id));
            edited_feeds.for_each(|feed| feed.next_import_time = Some(0));
        }
        self.finish_rewrite(rewrite)
    }

    /// Ends every temporary override. Removes the unattributed records, unless no feed remains to replace them.
    pub fn reset_to_feeds(&self, overrides: SizeOverrides) -> Result<Update, SourceError> {
        let catalog = Catalog { exception_overrides: BTreeMap::new(), ..self.catalog.clone() };
        let update = self.rewrite_entries(&catalog, &self.list_hashes(), Scope::AllEntries, |_, _, entry| {
            entry.statements.apply_reset(!self.catalog.feeds.is_empty());
            Effect::Changed
        })?;
        let (counts, previous_count) = (self.count_changes(&update.changes), self.record_count);
        SizeChange {
            previous_count,
            entry_count: previous_count + counts.added - counts.removed,
            ..SizeChange::default()
        }
        .check_replacement(overrides)?;
        Ok(update)
    }
}
