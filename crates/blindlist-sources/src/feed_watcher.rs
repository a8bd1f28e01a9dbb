//! Keeps each feed's entries equal to its file in the watched directory, and reports the feeds for which it cannot.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use blindlist_runtime::lock;
use blindlist_url::{CanonicalUrl, hash_expression};
use serde::{Deserialize, Serialize};

use crate::catalog::FeedState;
use crate::feed_files::{FeedFile, may_be_temporary};
use crate::{
    EditContext, Failure, FeedAction, FeedBatch, FeedDigests, FeedDirectory, FeedRefusal, HeldEntry, ListEditor,
    PublishReport, SizeOverrides, parse_argument,
};

/// The name under which [`FeedsReport::feeds`] has the feed directory itself.
pub const FEED_DIRECTORY_NAME: &str = ".";

const MAX_NARROWER_ENTRIES: usize = 20;
/// How often `allow` polls and searches the feeds before it fails for a file that is not imported.
const MAX_SEARCH_ATTEMPTS: usize = 3;
const MISSING_FAULT: &str = "missing: its entries stay until the file returns or `feeds accept` removes them";
const TEMPORARY_FAULT: &str = "refused: its name is like that of a temporary file; if it is a feed, run `feeds accept`";

/// The state of one feed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedReport {
    /// The entries of the last imported file.
    pub entry_count: u64,
    /// Why the list does not follow the feed's file. It starts with the name of the fault and a colon.
    pub fault: Option<String>,
    /// Why the file, although it is applied, may be damaged or old.
    #[serde(default)]
    pub notice: Option<String>,
}

/// The part of a publisher's status that concerns its feeds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FeedsReport {
    /// By file name.
    pub feeds: BTreeMap<String, FeedReport>,
    /// The entries that wait for a person.
    pub held_entries: Vec<HeldEntry>,
}

impl FeedsReport {
    /// Returns one sentence for each fault.
    pub fn describe_faults(&self) -> impl Iterator<Item = String> {
        self.feeds.iter().filter_map(|(name, feed)| Some(format!("feed {name} is {}", feed.fault.as_ref()?)))
    }
}

/// The text of each feed's fault, by name.
type Faults = BTreeMap<String, String>;

/// The result of one search of the feeds' files.
#[derive(Default)]
struct FeedSearch {
    listed: Vec<String>,
    /// A feed whose entries come from another file than the searched one.
    changed_feed: Option<String>,
}

/// What this process has learned from the files.
#[derive(Default)]
struct FileHistory {
    /// The last file of each feed that is not worth parsing again, and its fault.
    rejections: BTreeMap<String, (FeedFile, String)>,
}

/// Publishes the files of a [`FeedDirectory`].
pub struct FeedWatcher {
    directory: FeedDirectory,
    editor: ListEditor,
    /// Locked from reading the state of the feeds until it is changed.
    history: Mutex<FileHistory>,
    /// The faults of the last poll that the saved version does not show.
    file_faults: Mutex<Faults>,
    /// Whether `file_faults` comes from a reading of the directory.
    has_polled: AtomicBool,
    report: Mutex<FeedsReport>,
}

impl FeedWatcher {
    /// Returns a watcher that has not read `directory` yet.
    pub fn new(directory: FeedDirectory, editor: ListEditor) -> Self {
        let feeds = BTreeMap::from([(FEED_DIRECTORY_NAME.to_owned(), FeedReport::default())]);
        let report = Mutex::new(FeedsReport { feeds, held_entries: Vec::new() });
        Self {
            directory,
            editor,
            history: Mutex::default(),
            file_faults: Mutex::default(),
            has_polled: false.into(),
            report,
        }
    }

    /// Publishes the changed files once per `interval`.
    pub fn watch_directory(&self, interval: Duration) {
        loop {
            let start = Instant::now();
            self.poll_directory();
            std::thread::sleep(interval.saturating_sub(start.elapsed()));
        }
    }

    /// Publishes the changed files, and refreshes the report.
    pub fn poll_directory(&self) {
        if let Err(failure) = self.publish_changed_files() {
            lock(&self.file_faults).insert(FEED_DIRECTORY_NAME.into(), format!("refused: {failure}"));
        }
        if let Err(failure) = self.refresh_report() {
            tracing::warn!("cannot read the state of the feeds: {failure}");
        }
    }

    /// Polls the directory, and returns what the feeds list afterwards.
    pub fn poll_feed_digests(&self) -> Result<FeedDigests, Failure> {
        self.poll_directory();
        self.editor.query_list(|sources| sources.compute_feed_digests())
    }

    fn publish_changed_files(&self) -> Result<(), Failure> {
        let mut history = lock(&self.history);
        let feeds = self.editor.query_list(|sources| Ok(sources.catalog.feeds.clone()))?;
        let files =
            self.directory.list_files().map_err(|error| Failure::Refused(format!("feed_directory: {error}")))?;
        let listing_time = Instant::now();
        let missing_names = feeds.keys().filter(|name| !files.contains_key(*name));
        let mut faults: Faults = missing_names.map(|name| (name.clone(), MISSING_FAULT.to_owned())).collect();
        history.rejections.retain(|name, (rejected, _)| matches!(files.get(name), Some(Ok(file)) if file == rejected));
        let mut batch = FeedBatch::default();
        for (name, file) in &files {
            let result = match file {
                Ok(_) if !feeds.contains_key(name) && may_be_temporary(name, files.keys().chain(feeds.keys())) => {
                    Err(TEMPORARY_FAULT.into())
                }
                Ok(file) => self.add_file(&mut batch, &mut history, name, file, feeds.get(name), listing_time),
                Err(error) if error.kind() == ErrorKind::NotFound && feeds.contains_key(name) => {
                    Err(MISSING_FAULT.into())
                }
                Err(error) => Err(format!("refused: {error}")),
            };
            faults.extend(result.err().map(|fault| (name.clone(), fault)));
        }
        if !batch.is_empty() {
            let (_, refusals) = self.publish_batch(batch, EditContext::default())?;
            for (name, refusal) in refusals {
                if let (FeedRefusal::Outdated(_), Ok(file)) = (&refusal, &files[&name]) {
                    history.rejections.insert(name.clone(), (file.clone(), refusal.to_string()));
                }
                faults.insert(name, refusal.to_string());
            }
        }
        *lock(&self.file_faults) = faults;
        self.has_polled.store(true, Ordering::Release);
        Ok(())
    }

    /// Adds `file` to `batch` if it differs from that of the published `feed`, or returns its fault.
    fn add_file(
        &self,
        batch: &mut FeedBatch,
        history: &mut FileHistory,
        name: &str,
        file: &FeedFile,
        feed: Option<&FeedState>,
        listing_time: Instant,
    ) -> Result<(), String> {
        if feed.is_some_and(|feed| feed.file.fingerprint == self.directory.compute_fingerprint(file)) {
            return Ok(());
        }
        if let Some((_, fault)) = history.rejections.get(name) {
            return Err(fault.clone());
        }
        let mut reject_file = |fault: String, is_permanent: bool| {
            history.rejections.extend(is_permanent.then(|| (name.to_owned(), (file.clone(), fault.clone()))));
            fault
        };
        self.directory.debounce_file(file, listing_time);
        let prefix_sizes = feed.iter().flat_map(|feed| &feed.recent_files).map(|recent| recent.size).collect();
        let allow_empty = feed.is_some_and(|feed| feed.get_accepted_count() == 0);
        let result = self.directory.import_file(file, allow_empty, prefix_sizes);
        let (parsed, changes) =
            result.map_err(|refusal| reject_file(format!("refused: {}", refusal.cause), refusal.is_permanent))?;
        let is_same_content = feed.is_some_and(|feed| feed.file.content_digest == parsed.version.content_digest);
        if is_same_content && feed.and_then(FeedState::describe_hold).is_none() {
            batch.add_feed(name.to_owned(), FeedAction::Touch(parsed), &[]);
        } else if feed.is_none() && self.directory.is_published_in_format_1(file) {
            batch.add_feed(name.to_owned(), FeedAction::Adopt(parsed), &changes);
        } else {
            batch.add_feed(name.to_owned(), FeedAction::Import(parsed), &changes);
        }
        Ok(())
    }

    /// Also returns the feeds that are left out.
    fn publish_batch(
        &self,
        batch: FeedBatch,
        context: EditContext,
    ) -> Result<(PublishReport, BTreeMap<String, FeedRefusal>), Failure> {
        let dry_run = context.dry_run;
        let result = self.editor.edit_list(context, move |sources| sources.update_feeds(&batch))?;
        if !dry_run {
            tracing::info!("published the feed directory: {:?}", result.0);
        }
        Ok(result)
    }

    /// Makes the present file of the feed `name` its contents, or removes the feed if it has no file. Fails if
    /// `is_removal` states the other effect, or is `None` in a publisher without a directory.
    pub fn accept_feed(
        &self,
        name: &str,
        is_removal: Option<bool>,
        context: EditContext,
    ) -> Result<PublishReport, Failure> {
        let _history = lock(&self.history);
        let refuse = |cause: String| Failure::Refused(format!("feed {name}: {cause}"));
        let feeds = self.editor.query_list(|sources| Ok(sources.catalog.feeds.clone()))?;
        let file = self.directory.list_files().map_err(|error| refuse(error.to_string()))?.remove(name);
        let file =
            file.filter(|file| !file.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotFound)).transpose();
        let mut batch = FeedBatch::default();
        match file.map_err(|error| refuse(error.to_string()))? {
            Some(_) if is_removal == Some(true) => return Err(refuse("its file is still in feed_directory".into())),
            None if is_removal != Some(true) && !self.directory.has_path() && feeds.contains_key(name) => {
                return Err(refuse(
                    "this publisher runs without feed_directory; set it, and restart the publisher".into(),
                ));
            }
            None if is_removal == Some(false) => return Err(refuse("its file is not in feed_directory".into())),
            Some(file) => {
                self.directory.debounce_file(&file, Instant::now());
                let (version, changes) = self
                    .directory
                    .import_file(&file, true, BTreeSet::new())
                    .map_err(|refusal| refuse(refusal.cause))?;
                batch.add_feed(name.to_owned(), FeedAction::Accept(version), &changes);
            }
            None if feeds.contains_key(name) => batch.add_feed(name.to_owned(), FeedAction::Remove, &[]),
            None => {
                let names = Vec::from_iter(feeds.keys());
                return Err(Failure::NothingToChange(format!("feed {name}: no such feed; the feeds are {names:?}")));
            }
        }
        let (report, mut refusals) = self.publish_batch(batch, context.clone())?;
        refusals.remove(name).map_or(Ok(()), |cause| Err(refuse(cause.to_string())))?;
        if !context.dry_run {
            lock(&self.file_faults).remove(name);
            self.refresh_report()?;
        }
        Ok(report)
    }

    /// Runs [`reset_to_feeds`](crate::Sources::reset_to_feeds), unless a feed has a fault: the unattributed entries may
    /// be those of a file that has never been imported.
    pub fn reset_list(&self, context: EditContext, overrides: SizeOverrides) -> Result<PublishReport, Failure> {
        if !context.dry_run {
            self.publish_changed_files()?;
        }
        if let Some(fault) = self.read_report()?.describe_faults().next() {
            return Err(Failure::Refused(format!("{fault}; resolve that first")));
        }
        let (report, ()) =
            self.editor.edit_list(context, move |sources| Ok((sources.reset_to_feeds(overrides)?, ())))?;
        self.refresh_held_entries();
        Ok(report)
    }

    /// Returns listed entries of the feeds' files that are below the hosts and directories among `urls`. Without any, it
    /// fails if another source lists such an entry, or if a feed may list entries that its file lacks. It imports the
    /// changed files, unless `dry_run` is set.
    pub fn find_narrower_entries(&self, urls: &[String], dry_run: bool) -> Result<Vec<String>, Failure> {
        let locations: Vec<_> = urls.iter().flat_map(|url| parse_argument(url)).collect();
        let urls: Vec<_> = locations.iter().flat_map(|location| location.list_urls()).collect();
        let parents: Vec<_> =
            urls.iter().filter(|url| url.covers_subpaths()).map(|url| url.get_entry_expression()).collect();
        if parents.is_empty() {
            return Ok(Vec::new());
        }
        let listed = if dry_run {
            self.search_feeds(&urls, &parents)?.listed
        } else {
            self.poll_and_search_feeds(&urls, &parents)?
        };
        if !listed.is_empty() {
            return Ok(listed);
        }
        let hashes: Vec<_> = locations.iter().flat_map(|location| location.list_hashes()).collect();
        let cause = self.editor.query_list(move |sources| sources.describe_unnamed_entries(&parents, &hashes))?;
        cause.map_or(Ok(listed), |cause| Err(Failure::Unavailable(cause)))
    }

    /// Repeats a poll and [`search_feeds`](Self::search_feeds) until that finds entries, or has read the imported
    /// files, or the files before and after a successful poll.
    fn poll_and_search_feeds(&self, urls: &[&CanonicalUrl], parents: &[String]) -> Result<Vec<String>, Failure> {
        let mut name = String::new();
        for attempt_index in 0..MAX_SEARCH_ATTEMPTS {
            self.poll_directory();
            // Such a poll imports no file that is older than those of the previous search, which has found nothing.
            let has_imported_searched_files =
                attempt_index > 0 && !lock(&self.file_faults).contains_key(FEED_DIRECTORY_NAME);
            let FeedSearch { listed, changed_feed } = self.search_feeds(urls, parents)?;
            let changed_feed = changed_feed.filter(|_| listed.is_empty() && !has_imported_searched_files);
            let Some(changed_feed) = changed_feed else { return Ok(listed) };
            name = changed_feed;
        }
        Err(Failure::Unavailable(format!(
            "the feed {name:?} cannot be searched: its present file is not imported; see `feeds status`"
        )))
    }

    fn compute_fingerprints(&self, files: &BTreeMap<String, io::Result<FeedFile>>) -> BTreeMap<String, String> {
        let files = files.iter().filter_map(|(name, file)| Some((name, file.as_ref().ok()?)));
        files.map(|(name, file)| (name.clone(), self.directory.compute_fingerprint(file))).collect()
    }

    /// Finds listed entries of the feeds' files, other than `urls`, that are below the expressions `parents`.
    fn search_feeds(&self, urls: &[&CanonicalUrl], parents: &[String]) -> Result<FeedSearch, Failure> {
        let (mut expressions, mut errors) = (BTreeSet::new(), Vec::new());
        let files = match self.directory.list_files() {
            Ok(files) => files,
            Err(_) if self.editor.query_list(|sources| Ok(sources.catalog.feeds.is_empty()))? => {
                return Ok(FeedSearch::default());
            }
            Err(error) => return Err(Failure::Unavailable(format!("feed_directory cannot be searched: {error}"))),
        };
        let earlier_fingerprints = self.compute_fingerprints(&files);
        for (name, file) in files {
            match file.and_then(|file| self.directory.search_file(&file, parents.to_vec())) {
                Ok(found) => expressions.extend(found),
                Err(error) => errors.push((name, error.to_string())),
            }
        }
        let fingerprints =
            [earlier_fingerprints, self.compute_fingerprints(&self.directory.list_files().unwrap_or_default())];
        errors.extend(lock(&self.file_faults).clone());
        expressions.retain(|expression| urls.iter().all(|url| url.as_entry_expression() != expression));
        let (search, error) = self.editor.query_list(move |sources| {
            let listed = expressions.into_iter().filter(|expression| sources.is_listed(&hash_expression(expression)));
            let held_feeds = sources.catalog.feeds.iter().filter(|(_, feed)| feed.has_held_removals());
            let holds = held_feeds.filter_map(|(name, feed)| Some((name.clone(), feed.describe_hold()?)));
            let error = errors.into_iter().chain(holds).find(|(name, _)| sources.has_feed(name));
            let changed_feed = sources.catalog.feeds.iter().find(|(name, feed)| {
                fingerprints.iter().any(|listing| listing.get(*name) != Some(&feed.file.fingerprint))
            });
            let listed = listed.take(MAX_NARROWER_ENTRIES).collect();
            Ok((FeedSearch { listed, changed_feed: changed_feed.map(|(name, _)| name.clone()) }, error))
        })?;
        match error.filter(|_| search.listed.is_empty()) {
            Some((name, error)) => Err(Failure::Unavailable(format!("the feed {name:?} cannot be searched: {error}"))),
            None => Ok(search),
        }
    }

    /// Returns the report for the saved version. Just after a start it waits for the first poll.
    pub fn read_report(&self) -> Result<FeedsReport, Failure> {
        if !self.has_polled.load(Ordering::Acquire) {
            self.poll_directory();
        }
        self.refresh_report()?;
        Ok(self.get_report())
    }

    /// Returns the report of the last refresh.
    pub fn get_report(&self) -> FeedsReport {
        lock(&self.report).clone()
    }

    /// Follows a manual change, which may have ended a hold. If this fails, the next poll does it.
    pub fn refresh_held_entries(&self) {
        if !lock(&self.report).held_entries.is_empty() {
            let _ = self.refresh_report();
        }
    }

    /// Rebuilds the report from the saved version, and logs the new faults and holds.
    pub fn refresh_report(&self) -> Result<(), Failure> {
        let (feeds, held_entries) =
            self.editor.query_list(|sources| Ok((sources.catalog.feeds.clone(), sources.list_held_entries())))?;
        let create_report = |(name, feed): (String, FeedState)| {
            (
                name,
                FeedReport {
                    entry_count: feed.file.entry_count,
                    fault: feed.describe_hold(),
                    notice: feed.history.notice,
                },
            )
        };
        let mut report = FeedsReport { feeds: feeds.into_iter().map(create_report).collect(), held_entries };
        report.feeds.entry(FEED_DIRECTORY_NAME.into()).or_default();
        for (name, fault) in lock(&self.file_faults).iter() {
            report.feeds.entry(name.clone()).or_default().fault = Some(fault.clone());
        }
        let list_warnings = |report: &FeedsReport| -> BTreeSet<_> {
            let notices =
                report.feeds.iter().filter_map(|(name, feed)| Some(format!("feed {name} {}", feed.notice.as_ref()?)));
            report
                .describe_faults()
                .chain(notices)
                .chain(report.held_entries.iter().map(|held| format!("held: {held}")))
                .collect()
        };
        let previous = std::mem::replace(&mut *lock(&self.report), report.clone());
        for warning in list_warnings(&report).difference(&list_warnings(&previous)) {
            tracing::warn!("{}", warning.escape_debug());
        }
        Ok(())
    }
}
