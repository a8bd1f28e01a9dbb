//! Which files a publisher imports after a takeover, and when a standby takes over for one.
//!
//! Neither contents nor times order the files of two hosts: `B` may precede or follow `A` in `A, B, A`. So a publisher
//! imports a file only if it has arrived during its own term, or if the last import of that name is its own too. Any
//! other file is *inherited*, and changes nothing.
//!
//! The last *importer* of a name therefore stays responsible for it as a standby, and takes over when its file changes.
//! A leader relieves it by importing the same entries, or a file of its own term.
//!
//! If the importer's host is lost, nobody takes over. So a successor whose host has had the last imported bytes, and now
//! has new ones, saves a *claim* for those. So does one whose file has the feed's newest entries, when it refuses that
//! file. The importer takes over to answer it. Without an answer the successor imports its file after `claim_timeout`.

use std::sync::Arc;
use std::time::Duration;

use blindlist_runtime::lock;

use super::{FeedWatcher, LocalState, Snapshot};
use crate::catalog::Catalog;
use crate::feed_files::{DirectoryListing, FeedFile, SETTINGS_FILE_NAME, may_be_temporary};
use crate::feed_history::Claim;
use crate::feed_settings::WatchedSettings;
use crate::feed_state::FeedState;
use crate::{EditContext, Failure, FeedBatch, Sources, Update};

/// A leader's poll. Another one with the same values would refuse the same files.
#[derive(Default)]
pub(super) struct PollRecord {
    files: Vec<FeedFile>,
    settings_text: String,
    max_records: u64,
}

impl PollRecord {
    /// A frozen list has refused no file for its contents.
    pub(super) fn new(Snapshot { catalog, listing, max_records, .. }: &Snapshot) -> Self {
        let files = listing.iter_files().filter(|_| !catalog.is_frozen).map(|(_, file)| file.clone()).collect();
        Self { files, settings_text: catalog.settings.text.clone(), max_records: *max_records }
    }

    fn has_file(&self, snapshot: &Snapshot, file: &FeedFile) -> bool {
        self.settings_text == snapshot.catalog.settings.text
            && self.max_records == snapshot.max_records
            && self.files.contains(file)
    }
}

impl LocalState {
    /// Sets the `initial_names` of `listing`. For a standby those are all.
    pub(super) fn mark_initial_files(&mut self, listing: &mut DirectoryListing) {
        let term_start = self.term_start.unwrap_or(Duration::MAX);
        let mark_file = |(name, file): (&str, &FeedFile)| {
            if file.is_older_than(term_start) {
                self.initial_files.insert(name.to_owned(), file.clone());
            }
            self.initial_files.get(name)?.has_same_data(file).then(|| name.to_owned())
        };
        listing.initial_names = listing.iter_files().filter_map(mark_file).collect();
    }
}

impl FeedWatcher {
    /// Returns the publisher of the last import of `name`. Without one it is that of any feed, and preferably another.
    fn find_importer(&self, catalog: &Catalog, name: &str) -> Option<u64> {
        let importers = catalog.feeds.values().filter_map(|feed| feed.stamp.publisher_id);
        catalog.get_stamp(name).publisher_id.or(importers.max_by_key(|id| *id != self.directory.publisher_id))
    }

    /// Returns the importer of `name`, if this publisher has inherited its file.
    pub(super) fn find_predecessor(&self, Snapshot { catalog, listing, .. }: &Snapshot, name: &str) -> Option<u64> {
        self.find_importer(catalog, name)
            .filter(|id| *id != self.directory.publisher_id && listing.initial_names.contains(name))
    }

    /// Returns whether this publisher is the importer of a feed with a `url`.
    pub(super) fn is_download_importer(&self, catalog: &Catalog) -> bool {
        let own_id = Some(self.directory.publisher_id);
        catalog.feeds.values().any(|feed| feed.url_digest.is_some() && feed.stamp.publisher_id == own_id)
    }

    /// Like [`Self::find_predecessor`], but returns `None` once a claim for `file` has succeeded. Adds a new claim to
    /// `batch`.
    pub(super) fn claim_file(
        &self,
        batch: &mut FeedBatch,
        local: &mut LocalState,
        snapshot: &Snapshot,
        (name, file): (&str, &FeedFile),
    ) -> Option<u64> {
        let predecessor_id = self.find_predecessor(snapshot, name)?;
        let Some(feed) =
            snapshot.catalog.feeds.get(name).filter(|feed| feed.url_digest.is_none() && !feed.is_rolled_back)
        else {
            return Some(predecessor_id);
        };
        let (history, seen_digests) = (&feed.history, self.directory.list_seen_digests(name));
        let file_digest = self.directory.read_digest(name, file).ok().filter(|digest| history.is_claimable(*digest));
        let Some(file_digest) = file_digest else { return Some(predecessor_id) };
        let has_succeeded = match history.claims.get(&file_digest) {
            None => {
                if history.file_digest.is_some_and(|digest| seen_digests.contains(&digest)) {
                    batch.claims.push((name.to_owned(), file_digest, Claim::Open));
                }
                false
            }
            Some(Claim::Open) => {
                let now = self.editor.read_monotonic_time();
                let start = local.claim_times.entry(name.to_owned()).or_insert(now);
                // The importer cannot answer while the list is frozen.
                *start = if snapshot.catalog.is_frozen { now } else { *start };
                now.duration_since(*start) >= self.directory.timing.claim_timeout
            }
            Some(answer) => *answer == Claim::Confirmed,
        };
        (!has_succeeded).then_some(predecessor_id)
    }

    /// Adds to `batch` the answer to each open claim for a feed that this publisher has imported last.
    pub(super) fn answer_claims(&self, batch: &mut FeedBatch, Snapshot { catalog, listing, .. }: &Snapshot) {
        for name in self.list_claimed_feeds(catalog) {
            let file = listing.files.get(name).and_then(|file| file.as_ref().ok());
            let own_digest = file.and_then(|file| self.directory.read_digest(name, file).ok());
            for (digest, _) in catalog.feeds[name].history.claims.iter().filter(|(_, claim)| **claim == Claim::Open) {
                let answer = if Some(*digest) == own_digest { Claim::Confirmed } else { Claim::Rejected };
                batch.claims.push((name.clone(), *digest, answer));
            }
        }
    }

    /// Returns the feeds with a claim that this publisher must answer.
    fn list_claimed_feeds<'a>(&self, catalog: &'a Catalog) -> impl Iterator<Item = &'a String> {
        let own_id = Some(self.directory.publisher_id);
        let feeds = catalog.feeds.iter();
        feeds
            .filter(move |(_, feed)| feed.stamp.publisher_id == own_id && feed.history.has_open_claim())
            .map(|(name, _)| name)
    }

    /// Returns whether this host has not had the last imported file of the feed `name`, and its own `file` is an earlier
    /// one or has never arrived.
    pub(super) fn has_missed_delivery(&self, catalog: &Catalog, name: &str, file: Option<&FeedFile>) -> bool {
        let is_foreign = |feed: &&FeedState| feed.stamp.publisher_id != Some(self.directory.publisher_id);
        let Some(feed) = catalog.feeds.get(name).filter(is_foreign) else { return false };
        let Some(file) = file else {
            return feed.url_digest.is_none() && self.directory.list_seen_digests(name).is_empty();
        };
        let (Some(last_digest), Ok(digest)) = (feed.history.file_digest, self.directory.read_digest(name, file)) else {
            return false;
        };
        !self.directory.list_seen_digests(name).contains(&last_digest)
            && (file.modification_time < feed.stamp.modification_time
                || feed.history.count_later_files(digest).is_some())
    }

    /// Makes a standby the leader, if it is the importer of a file that has changed or is claimed. A file that it has
    /// polled as the leader does not count, so one that is refused moves the leadership only once.
    pub(super) fn take_over_changed_files(&self, local: &mut LocalState, snapshot: &Snapshot) -> Result<(), Failure> {
        let Snapshot { catalog, listing, .. } = snapshot;
        let is_changed = |(name, file): &(&str, &FeedFile)| {
            self.find_importer(catalog, name) == Some(self.directory.publisher_id)
                && catalog.get_stamp(name).file_identity != file.identity
                && !catalog.feeds.get(*name).is_some_and(|feed| feed.is_rolled_back)
                && !lock(&self.last_poll).has_file(snapshot, file)
        };
        let files = Vec::from_iter(listing.iter_files().filter(is_changed));
        let names = files.iter().map(|(name, _)| *name).chain(self.list_claimed_feeds(catalog).map(String::as_str));
        let stamps = Vec::from_iter(names.map(|name| (name.to_owned(), catalog.get_stamp(name))));
        let Some((name, _)) = stamps.first().filter(|_| !catalog.is_frozen) else { return Ok(()) };
        tracing::info!("taking over: {name:?} has changed, and the leader has not imported it");
        // A command at another publisher may end the term after its first version, so that version has the import.
        let (batch, settings) = (self.plan_takeover(local, snapshot, &files), catalog.settings.clone());
        let import_files = move |sources: &Sources<'_>| {
            // The leader may have imported a newer file meanwhile.
            let is_importer = sources.catalog.settings == settings
                && stamps.iter().all(|(name, stamp)| sources.catalog.get_stamp(name) == *stamp);
            Ok((if is_importer { sources.update_feeds(&batch)?.0 } else { Update::default() }, ()))
        };
        let (report, ()) = self.editor.edit_list(EditContext::default(), import_files)?;
        tracing::info!("published the feed directory: {report:?}");
        Ok(())
    }

    /// Returns the answers to the claims, with new settings or else with `files`. The poll that follows the takeover
    /// reports their faults.
    fn plan_takeover(&self, local: &mut LocalState, snapshot: &Snapshot, files: &[(&str, &FeedFile)]) -> FeedBatch {
        let (mut batch, Snapshot { catalog, listing, .. }) = (FeedBatch::default(), snapshot);
        self.answer_claims(&mut batch, snapshot);
        let Ok(mut choice) = self.choose_settings(snapshot, false) else { return batch };
        batch.settings = choice.update;
        // The downloads of `listing` are those of the published settings.
        if batch.settings.as_ref().is_some_and(|settings| settings.text != catalog.settings.text) {
            return batch;
        }
        for &(name, file) in files.iter().filter(|(name, _)| *name != SETTINGS_FILE_NAME) {
            let is_feed = catalog.feeds.contains_key(name)
                || !may_be_temporary(name, listing.files.keys().chain(catalog.feeds.keys()));
            if let (true, Ok(settings)) = (is_feed, choice.feeds.remove(name).unwrap_or(Ok(WatchedSettings::default())))
            {
                let _ = self.add_file(&mut batch, local, snapshot, (name, file), &settings, None);
            }
        }
        batch
    }

    /// Any write makes a standby the leader. This one lapses with the request of `context`.
    pub(super) fn take_over(&self, context: &EditContext) -> Result<(), Failure> {
        let context = EditContext { is_current: Arc::clone(&context.is_current), ..EditContext::default() };
        self.editor.edit_list(context, |_| Ok((Update::default(), ()))).map(drop)
    }
}
