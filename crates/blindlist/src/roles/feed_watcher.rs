//! Keeps each feed's entries equal to its file in the watched directory, and reports the feeds for which it cannot.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use blindlist_cluster::publisher_api::{FEED_DIRECTORY_NAME, FeedReport, FeedsReport, PublishReport};
use blindlist_runtime::read_clock;
use blindlist_sources::{FeedAction, FeedBatch, FeedState};

use super::feed_files::{FeedDirectory, FeedFile};
use super::list_editor::{EditContext, ListEditor};
use super::submitter::Failure;
use crate::import::DEBOUNCE_INTERVAL;
use crate::output::escape_text;

const MISSING_FAULT: &str = "missing: its entries stay until the file returns or `feeds accept` removes them";
const OUTDATED_FAULT: &str = "outdated: the file is older than the published one; update it or run `feeds accept`";

/// The text of each feed's fault, by name.
type Faults = BTreeMap<String, String>;

/// What this process has learned from the files.
#[derive(Default)]
struct FileHistory {
    /// The last file of each feed that is not worth parsing again, and its fault.
    rejections: BTreeMap<String, (FeedFile, String)>,
    /// The feeds whose file has been at least as new as the published one. The others may be a standby's old copies.
    current_feeds: BTreeSet<String>,
}

pub(super) struct FeedWatcher {
    directory: FeedDirectory,
    editor: ListEditor,
    /// Locked from reading the state of the feeds until it is changed.
    history: Mutex<FileHistory>,
    /// The faults of the last poll that the saved version does not show.
    file_faults: Mutex<Faults>,
    report: Mutex<FeedsReport>,
}

fn lock_state<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn describe_truncation(feed: &FeedState) -> Option<String> {
    let truncation = feed.file.ending.truncation?;
    let removals = if truncation.blocks_removals { ", and the feed removes no entry" } else { "" };
    Some(format!(
        "truncated: line {} has no line terminator and may be incomplete, so it is held{removals}; \
         if the file is complete, end it with a newline or run `feeds accept`",
        truncation.line
    ))
}

fn describe_shrinkage(feed: &FeedState) -> Option<String> {
    let (peak_count, entry_count) = (feed.shrinkage?.peak_count, feed.file.entry_count);
    Some(format!(
        "shrunk: {entry_count} entries after {peak_count}; it removes none until it recovers or `feeds accept` is run"
    ))
}

impl FeedWatcher {
    pub fn new(directory: FeedDirectory, editor: ListEditor) -> Self {
        let feeds = BTreeMap::from([(FEED_DIRECTORY_NAME.to_owned(), FeedReport::default())]);
        let report = Mutex::new(FeedsReport { feeds, held_entries: Vec::new() });
        Self { directory, editor, history: Mutex::default(), file_faults: Mutex::default(), report }
    }

    /// Publishes the changed files once per `interval`.
    pub fn watch_directory(&self, interval: Duration) {
        loop {
            let start = Instant::now();
            if let Err(failure) = self.poll_directory() {
                lock_state(&self.file_faults).insert(FEED_DIRECTORY_NAME.into(), format!("refused: {failure}"));
            }
            if let Err(failure) = self.refresh_report() {
                tracing::warn!("cannot read the state of the feeds: {failure}");
            }
            std::thread::sleep(interval.saturating_sub(start.elapsed()));
        }
    }

    fn poll_directory(&self) -> Result<(), Failure> {
        let mut history = lock_state(&self.history);
        let feeds = self.editor.query_list(|sources| Ok(sources.get_feeds().clone()))?;
        let files =
            self.directory.list_files().map_err(|error| Failure::Refused(format!("feed_directory: {error}")))?;
        let debounce_deadline = Instant::now() + DEBOUNCE_INTERVAL;
        let missing_names = feeds.keys().filter(|name| !files.contains_key(*name));
        let mut faults: Faults = missing_names.map(|name| (name.clone(), MISSING_FAULT.to_owned())).collect();
        history.rejections.retain(|name, (rejected, _)| matches!(files.get(name), Some(Ok(file)) if file == rejected));
        let mut batch = FeedBatch::default();
        for (name, file) in files {
            let result = match file {
                Ok(file) => self.add_file(&mut batch, &mut history, &name, &file, feeds.get(&name), debounce_deadline),
                Err(error) => Err(format!("refused: {error}")),
            };
            faults.extend(result.err().map(|fault| (name, fault)));
        }
        if !batch.is_empty() {
            let (_, refusals) = self.publish_batch(batch, EditContext { dry_run: false, is_current: &|| true })?;
            faults.extend(refusals.into_iter().map(|(name, cause)| (name, format!("refused: {cause}"))));
        }
        *lock_state(&self.file_faults) = faults;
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
        debounce_deadline: Instant,
    ) -> Result<(), String> {
        if feed.is_some_and(|feed| feed.file.fingerprint == self.directory.compute_fingerprint(file)) {
            history.current_feeds.insert(name.to_owned());
            return Ok(());
        }
        if let Some((_, fault)) = history.rejections.get(name) {
            return Err(fault.clone());
        }
        let mut reject_file = |fault: String, is_permanent: bool| {
            history.rejections.extend(is_permanent.then(|| (name.to_owned(), (file.clone(), fault.clone()))));
            fault
        };
        std::thread::sleep(debounce_deadline.saturating_duration_since(Instant::now()));
        let is_listed = |hash| {
            self.editor.query_list(move |sources| Ok(sources.is_listed(&hash))).map_err(|error| error.to_string())
        };
        let result = self.directory.import_file(file, feed.map(|feed| &feed.file), is_listed);
        let (version, changes) =
            result.map_err(|refusal| reject_file(format!("refused: {}", refusal.cause), refusal.is_permanent))?;
        match feed.map(|feed| &feed.file) {
            Some(published)
                if published.content_digest == version.content_digest
                    && published.ending.truncation.is_some() == version.ending.truncation.is_some() =>
            {
                batch.add_feed(name.to_owned(), FeedAction::Touch(version), &[]);
            }
            Some(published)
                if version.modification_time < published.modification_time && !history.current_feeds.contains(name) =>
            {
                return Err(reject_file(OUTDATED_FAULT.to_owned(), true));
            }
            None if self.directory.is_published_in_format_1(file) => {
                batch.add_feed(name.to_owned(), FeedAction::Adopt(version), &changes);
            }
            _ => batch.add_feed(name.to_owned(), FeedAction::Import(version), &changes),
        }
        history.current_feeds.insert(name.to_owned());
        Ok(())
    }

    /// Also returns the feeds that exceed a limit of the list, with the cause.
    fn publish_batch(&self, batch: FeedBatch, context: EditContext<'_>) -> Result<(PublishReport, Faults), Failure> {
        let result =
            self.editor.edit_list(context, move |sources| sources.update_feeds(&batch, read_clock().unix_seconds))?;
        if !context.dry_run {
            tracing::info!("published the feed directory: {:?}", result.0);
        }
        Ok(result)
    }

    /// Makes the present file of the feed `name` its contents, or removes the feed if it has no file.
    pub fn accept_feed(&self, name: &str, context: EditContext<'_>) -> Result<PublishReport, Failure> {
        let _history = lock_state(&self.history);
        let refuse = |cause: String| Failure::Refused(format!("feed {name}: {cause}"));
        let feeds = self.editor.query_list(|sources| Ok(sources.get_feeds().clone()))?;
        let file = self.directory.list_files().and_then(|mut files| files.remove(name).transpose());
        let mut batch = FeedBatch::default();
        match file.map_err(|error| refuse(error.to_string()))? {
            Some(file) => {
                std::thread::sleep(DEBOUNCE_INTERVAL);
                let (version, changes) =
                    self.directory.import_file(&file, None, |_| Ok(false)).map_err(|refusal| refuse(refusal.cause))?;
                batch.add_feed(name.to_owned(), FeedAction::Accept(version), &changes);
            }
            None if feeds.contains_key(name) => batch.add_feed(name.to_owned(), FeedAction::Remove, &[]),
            None => return Err(refuse(format!("no such feed; the feeds are {:?}", Vec::from_iter(feeds.keys())))),
        }
        let (report, mut refusals) = self.publish_batch(batch, context)?;
        refusals.remove(name).map_or(Ok(()), |cause| Err(refuse(cause)))?;
        if !context.dry_run {
            lock_state(&self.file_faults).remove(name);
            self.refresh_report()?;
        }
        Ok(report)
    }

    /// Returns the report of the last refresh.
    pub fn get_report(&self) -> FeedsReport {
        lock_state(&self.report).clone()
    }

    /// Follows a manual change, which may have ended a hold. If this fails, the next poll does it.
    pub fn refresh_held_entries(&self) {
        if !lock_state(&self.report).held_entries.is_empty() {
            let _ = self.refresh_report();
        }
    }

    /// Rebuilds the report from the saved version, and logs the new faults and holds.
    pub fn refresh_report(&self) -> Result<(), Failure> {
        let (feeds, held_entries) =
            self.editor.query_list(|sources| Ok((sources.get_feeds().clone(), sources.list_held_entries())))?;
        let create_report = |(name, feed): (String, FeedState)| {
            (
                name,
                FeedReport {
                    entry_count: feed.file.entry_count,
                    fault: describe_truncation(&feed).or_else(|| describe_shrinkage(&feed)),
                },
            )
        };
        let mut report = FeedsReport { feeds: feeds.into_iter().map(create_report).collect(), held_entries };
        report.feeds.entry(FEED_DIRECTORY_NAME.into()).or_default();
        for (name, fault) in lock_state(&self.file_faults).iter() {
            report.feeds.entry(name.clone()).or_default().fault = Some(fault.clone());
        }
        let list_warnings = |report: &FeedsReport| -> BTreeSet<_> {
            report.describe_faults().chain(report.held_entries.iter().map(|held| format!("held: {held}"))).collect()
        };
        let previous = std::mem::replace(&mut *lock_state(&self.report), report.clone());
        for warning in list_warnings(&report).difference(&list_warnings(&previous)) {
            tracing::warn!("{}", escape_text(warning));
        }
        Ok(())
    }
}
