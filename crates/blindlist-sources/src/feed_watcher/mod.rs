//! Keeps each feed's entries equal to its file in the watched directory.

mod commands;
mod report;
mod takeover;
mod upgrade;

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use blindlist_runtime::lock;

pub use self::report::{FEED_DIRECTORY_NAME, FeedReport, FeedsReport};
use self::takeover::PollRecord;
use crate::catalog::Catalog;
use crate::feed_files::{DirectoryListing, FeedFile, SETTINGS_FILE_NAME, may_be_temporary};
use crate::feed_settings::{WatchedSettings, normalize_settings, parse_settings, redact_invalid_tables};
use crate::feed_state::{ImportStamp, PublishedSettings};
use crate::{EditContext, Failure, FeedAction, FeedBatch, FeedDirectory, FeedRefusal, ListEditor, PublishReport};

/// How often the watcher checks whether its publisher has become the leader, or a standby.
const TERM_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How often it checks whether the directory responds.
const LISTING_INTERVAL: Duration = Duration::from_secs(2);
const MISSING_SETTINGS_FAULT: &str =
    "missing: the published settings apply until the file returns or `feeds accept feeds.toml` removes them";
const MISSING_FAULT: &str = "missing: its entries stay until the file returns or `feeds accept` removes them";
const TEMPORARY_FAULT: &str = "refused: its name is like that of a temporary file; if it is a feed, run `feeds accept`";

/// The text of each feed's fault, by name.
type Faults = BTreeMap<String, String>;

/// What this process has learned from the files in its present term as the leader.
#[derive(Default)]
struct LocalState {
    term_start: Option<Duration>,
    /// The last file of each name that has been seen with a change time before `term_start`.
    initial_files: BTreeMap<String, FeedFile>,
    /// The files of the last poll as a standby. They precede each later term, whatever their file system's clock says.
    standby_files: BTreeMap<String, FeedFile>,
    /// The fingerprint of the last file of each feed that is not worth parsing again, and its fault.
    rejections: BTreeMap<String, (String, String)>,
    /// Since when the claim for each feed's inherited file has been seen to be open.
    claim_times: BTreeMap<String, Instant>,
}

/// The directory and the saved version at one time.
struct Snapshot {
    listing: DirectoryListing,
    listing_time: Instant,
    catalog: Catalog,
    max_records: u64,
    unix_seconds: u64,
}

/// The settings that apply to the files of a [`Snapshot`].
struct SettingsChoice {
    feeds: BTreeMap<String, io::Result<WatchedSettings>>,
    /// Present if they must be published.
    update: Option<PublishedSettings>,
    /// Why they are not those of the directory.
    fault: Option<String>,
}

fn create_directory_failure(error: io::Error) -> Failure {
    Failure::Refused(format!("feed_directory: {error}"))
}

/// Publishes the files of a [`FeedDirectory`].
pub struct FeedWatcher {
    directory: FeedDirectory,
    editor: ListEditor,
    /// Locked from reading the state of the feeds until it is changed.
    local_state: Mutex<LocalState>,
    /// The faults of the last poll that the saved version does not show.
    file_faults: Mutex<Faults>,
    /// Whether `file_faults` comes from a reading of the directory.
    has_polled: AtomicBool,
    /// This process's last whole poll as the leader.
    last_poll: Mutex<PollRecord>,
    /// Whether the last poll has found this publisher to be the importer of a feed with a `url`.
    is_download_importer: AtomicBool,
    /// Whether a download has ended since the last poll started.
    has_new_download: Arc<AtomicBool>,
    report: Mutex<FeedsReport>,
    refresh_lock: Mutex<()>,
}

impl FeedWatcher {
    /// Returns a watcher that has not read `directory` yet.
    pub fn new(directory: FeedDirectory, editor: ListEditor) -> Self {
        let feeds = BTreeMap::from([(FEED_DIRECTORY_NAME.to_owned(), FeedReport::default())]);
        let report = Mutex::new(FeedsReport { feeds, held_entries: Vec::new() });
        Self {
            directory,
            editor,
            local_state: Mutex::default(),
            file_faults: Mutex::default(),
            has_polled: false.into(),
            last_poll: Mutex::default(),
            is_download_importer: false.into(),
            has_new_download: Arc::default(),
            report,
            refresh_lock: Mutex::default(),
        }
    }

    /// Polls once per `interval` and after each download, for ever.
    pub fn watch_directory(&self, interval: Duration) {
        self.repeat_operation(interval, Self::poll_directory, || self.has_new_download.swap(false, Ordering::Relaxed));
    }

    /// Starts the due downloads once per `interval`, for ever. In a thread of its own, a stalled data directory delays
    /// no other file.
    pub fn watch_downloads(&self, interval: Duration) {
        self.repeat_operation(interval, |watcher| drop(watcher.start_downloads()), || false);
    }

    /// Tells the node whether the directory responds, for ever. It needs a thread of its own, because a poll can wait.
    pub fn watch_stalls(&self) {
        loop {
            // The next poll reports the error.
            let is_stalled = self.directory.list_files().is_err_and(|error| error.kind() == ErrorKind::TimedOut);
            self.editor.set_input_stalled(is_stalled);
            std::thread::sleep(LISTING_INTERVAL);
        }
    }

    /// Runs `operation` once per `interval`, when a term starts or ends, and when `is_requested` returns `true`.
    ///
    /// The end of a term starts the intervals of two publishers at once. The deposed one's first is longer by half, so
    /// that the leader imports a delivery before the last importer would take over for it.
    fn repeat_operation(&self, interval: Duration, operation: fn(&Self), is_requested: impl Fn() -> bool) {
        let mut was_leader = false;
        loop {
            let (start, term_start) = (Instant::now(), self.editor.get_term_start());
            let interval = if was_leader && term_start.is_none() { interval + interval / 2 } else { interval };
            was_leader = term_start.is_some();
            operation(self);
            while start.elapsed() < interval && self.editor.get_term_start() == term_start && !is_requested() {
                std::thread::sleep(interval.saturating_sub(start.elapsed()).min(TERM_POLL_INTERVAL));
            }
        }
    }

    /// Publishes the changed files, ends the expired decisions, and refreshes the report. A standby only does the last,
    /// unless it takes over for a file.
    pub fn poll_directory(&self) {
        if let Err(failure) = self.publish_changed_files() {
            lock(&self.file_faults).insert(FEED_DIRECTORY_NAME.into(), format!("refused: {failure}"));
        }
        if let Err(failure) = self.end_expired_decisions() {
            lock(&self.file_faults).insert(FEED_DIRECTORY_NAME.into(), format!("refused: an expiry fails: {failure}"));
        }
        if let Err(failure) = self.refresh_report() {
            tracing::warn!("cannot read the state of the feeds: {failure}");
        }
    }

    /// Starts the downloads that are due, and returns their threads. The end of each requests a poll.
    pub fn start_downloads(&self) -> Vec<JoinHandle<()>> {
        let (term_start, now) = (self.editor.get_term_start(), self.editor.read_monotonic_time());
        if term_start.is_none() && !self.is_download_importer.load(Ordering::Relaxed) {
            return Vec::new();
        }
        // The poll reports invalid settings.
        let Ok(downloads) = self.directory.list_downloads() else { return Vec::new() };
        self.directory.downloader.start_downloads(downloads, term_start, now, &self.has_new_download)
    }

    fn end_expired_decisions(&self) -> Result<(), Failure> {
        let is_due = self.editor.query_list(|sources| Ok(sources.has_expired_decisions()))?;
        if let term_start @ Some(_) = self.editor.get_term_start().filter(|_| is_due) {
            self.editor.edit_list(self.editor.create_term_context(term_start), |sources| {
                Ok((sources.end_expired_decisions()?, ()))
            })?;
        }
        Ok(())
    }

    fn take_snapshot(&self, local: &mut LocalState) -> Result<Snapshot, Failure> {
        let term_start = self.editor.get_term_start();
        if term_start.is_none() || term_start != local.term_start {
            let standby_files = std::mem::take(&mut local.standby_files);
            *local =
                LocalState { term_start, initial_files: standby_files.clone(), standby_files, ..LocalState::default() };
        }
        let (catalog, max_records, unix_seconds) = self
            .editor
            .query_list(|sources| Ok((sources.catalog.clone(), sources.get_max_records(), sources.unix_seconds)))?;
        let mut listing = self.directory.list_files().map_err(create_directory_failure)?;
        local.mark_initial_files(&mut listing);
        self.directory.retain_seen_files(|name| listing.files.contains_key(name) || catalog.feeds.contains_key(name));
        Ok(Snapshot { listing, listing_time: Instant::now(), catalog, max_records, unix_seconds })
    }

    /// Returns the settings of the directory, unless the rules for files keep the published ones. `is_accepted` lifts
    /// those rules.
    fn choose_settings(&self, snapshot: &Snapshot, is_accepted: bool) -> io::Result<SettingsChoice> {
        let (published, unix_seconds) = (&snapshot.catalog.settings, snapshot.unix_seconds);
        // Earlier releases have replicated invalid tables.
        let mut settings = PublishedSettings { text: redact_invalid_tables(&published.text)?, ..*published };
        let (mut fault, mut local_errors) = (None, BTreeMap::new());
        if is_accepted {
            let stamp = ImportStamp { publisher_id: Some(self.directory.publisher_id), ..ImportStamp::default() };
            settings = PublishedSettings { text: String::new(), stamp };
        }
        if let Some((file, local_text)) = &snapshot.listing.settings {
            let text = normalize_settings(local_text, |name| snapshot.listing.files.contains_key(name))?;
            let predecessor_id = self.find_predecessor(snapshot, SETTINGS_FILE_NAME);
            let stamp = self.directory.create_stamp(file);
            match settings.stamp.find_outdated_cause(stamp, predecessor_id.is_some(), unix_seconds) {
                Some(cause) if text != settings.text && !is_accepted => {
                    fault = Some(FeedRefusal::Outdated(cause).to_string());
                    settings.stamp.publisher_id = settings.stamp.publisher_id.or(predecessor_id);
                }
                _ => {
                    settings = PublishedSettings { text, stamp: settings.stamp.advance_to(stamp, unix_seconds) };
                    local_errors = parse_settings(local_text)?;
                    local_errors.retain(|_, settings| settings.is_err());
                }
            }
        } else if !settings.text.is_empty() && self.directory.has_path() {
            fault = Some(MISSING_SETTINGS_FAULT.to_owned());
        }
        Ok(SettingsChoice {
            feeds: parse_settings(&settings.text)?.into_iter().chain(local_errors).collect(),
            update: (settings != *published).then_some(settings),
            fault,
        })
    }

    fn publish_changed_files(&self) -> Result<(), Failure> {
        let mut local = lock(&self.local_state);
        let was_leader = local.term_start.is_some();
        let mut snapshot = self.take_snapshot(&mut local)?;
        if local.term_start != self.editor.get_term_start() {
            // A starting publisher has become the leader while the query waited.
            snapshot = self.take_snapshot(&mut local)?;
        }
        self.is_download_importer.store(self.is_download_importer(&snapshot.catalog), Ordering::Relaxed);
        if local.term_start.is_none() {
            lock(&self.file_faults).clear();
            self.has_polled.store(false, Ordering::Release);
            if self.editor.get_term_start().is_none() {
                local.standby_files = local.initial_files.clone();
            }
            // As a successor it will need to know which files this host has had.
            for (name, file) in snapshot.listing.iter_files() {
                let _ = self.directory.read_digest(name, file);
            }
            let feeds = parse_settings(&snapshot.catalog.settings.text).map_err(create_directory_failure)?;
            self.directory.add_downloads(&mut snapshot.listing, &feeds, None);
            // The successor gets one interval for its imports. Two importers would otherwise depose each other.
            return if was_leader { Ok(()) } else { self.take_over_changed_files(&mut local, &snapshot) };
        }
        let result = self.publish_snapshot(&mut local, &mut snapshot);
        if local.term_start == self.editor.get_term_start() {
            *lock(&self.last_poll) = PollRecord::new(&snapshot);
        }
        result
    }

    fn publish_snapshot(&self, local: &mut LocalState, snapshot: &mut Snapshot) -> Result<(), Failure> {
        let mut settings = self.choose_settings(snapshot, false).map_err(create_directory_failure)?;
        let download_faults = self.directory.add_downloads(&mut snapshot.listing, &settings.feeds, local.term_start);
        let (files, feeds) = (&snapshot.listing.files, &snapshot.catalog.feeds);
        // A misspelled name would otherwise leave a feed without its settings, unnoticed.
        let unknown_fault = format!("refused: {SETTINGS_FILE_NAME} names it, but it has no file");
        let mut faults: Faults = settings.feeds.keys().map(|name| (name.clone(), unknown_fault.clone())).collect();
        faults.extend(feeds.keys().map(|name| (name.clone(), MISSING_FAULT.to_owned())));
        faults.retain(|name, _| !files.contains_key(name));
        for (name, error) in settings.feeds.iter().filter_map(|(name, settings)| Some((name, settings.as_ref().err()?)))
        {
            faults.insert(name.clone(), format!("refused: {error}"));
        }
        faults.extend(settings.fault.map(|fault| (SETTINGS_FILE_NAME.to_owned(), fault)));
        local.rejections.retain(|name, _| files.contains_key(name));
        let (mut batch, mut fingerprints) = (FeedBatch::default(), BTreeMap::new());
        batch.settings = settings.update;
        self.answer_claims(&mut batch, snapshot);
        for (name, file) in files {
            let result = match (file, &settings.feeds.remove(name).unwrap_or_else(|| Ok(WatchedSettings::default()))) {
                (Ok(_), Ok(WatchedSettings { download: None, .. }))
                    if !feeds.contains_key(name) && may_be_temporary(name, files.keys().chain(feeds.keys())) =>
                {
                    Err(TEMPORARY_FAULT.into())
                }
                (Ok(file), Ok(settings)) => {
                    let predecessor_id = self.claim_file(&mut batch, local, snapshot, (name, file));
                    fingerprints.insert(name, self.compute_rejection_key(snapshot, file, settings, predecessor_id));
                    self.add_file(&mut batch, local, snapshot, (name, file), settings, predecessor_id)
                }
                (Err(error), _) if error.kind() == ErrorKind::NotFound && feeds.contains_key(name) => {
                    Err(MISSING_FAULT.into())
                }
                (Err(error), _) | (_, Err(error)) => Err(format!("refused: {error}")),
            };
            faults.extend(result.err().map(|fault| (name.clone(), fault)));
        }
        let context = self.editor.create_term_context(local.term_start);
        // The write would make a publisher that has been deposed meanwhile take over again.
        if !batch.is_empty() && (context.is_current)() {
            for (name, refusal) in self.publish_batch(batch, context)?.1 {
                if let FeedRefusal::Outdated(_) = refusal {
                    local.rejections.insert(name.clone(), (fingerprints[&name].clone(), refusal.to_string()));
                }
                faults.insert(name, refusal.to_string());
            }
        }
        faults.extend(download_faults);
        if faults.is_empty() {
            self.finish_format_1_import(snapshot, self.editor.create_term_context(local.term_start));
        }
        *lock(&self.file_faults) = faults;
        self.has_polled.store(true, Ordering::Release);
        Ok(())
    }

    /// Returns text that changes whenever a refusal of `file` may end.
    fn compute_rejection_key(
        &self,
        snapshot: &Snapshot,
        file: &FeedFile,
        settings: &WatchedSettings,
        predecessor_id: Option<u64>,
    ) -> String {
        let fingerprint = self.directory.compute_fingerprint(file, settings);
        format!("{fingerprint} {} {predecessor_id:?}", snapshot.max_records)
    }

    /// Adds `file` to `batch` if it differs from that of the published feed `name` or is due, or returns its fault.
    fn add_file(
        &self,
        batch: &mut FeedBatch,
        local: &mut LocalState,
        snapshot: &Snapshot,
        (name, file): (&str, &FeedFile),
        settings: &WatchedSettings,
        predecessor_id: Option<u64>,
    ) -> Result<(), String> {
        let feed = snapshot.catalog.feeds.get(name);
        if let Some(feed) = feed {
            let is_due = feed.is_import_due(snapshot.unix_seconds);
            if feed.is_rolled_back
                || (!is_due && feed.fingerprint == self.directory.compute_fingerprint(file, settings))
            {
                return Ok(());
            }
        }
        let key = self.compute_rejection_key(snapshot, file, settings, predecessor_id);
        if let Some((_, fault)) = local.rejections.get(name).filter(|(rejected_key, _)| *rejected_key == key) {
            return Err(fault.clone());
        }
        // A download appears atomically.
        if settings.download.is_none() {
            self.directory.debounce_file(file, snapshot.listing_time);
        }
        let allow_empty = feed.is_some_and(|feed| feed.applied.entry_count == 0);
        let result = self.directory.import_file(
            (name, file),
            settings,
            allow_empty,
            (snapshot.max_records, snapshot.unix_seconds),
        );
        let (mut parsed, contents) = result.map_err(|refusal| {
            let fault = format!("refused: {}", refusal.cause);
            local.rejections.extend(refusal.is_permanent.then(|| (name.to_owned(), (key, fault.clone()))));
            fault
        })?;
        parsed.predecessor_id = predecessor_id;
        let is_adopted = feed.is_none() && self.directory.format_1_record.has_file(file);
        batch.add_feed(
            name.to_owned(),
            if is_adopted { FeedAction::Adopt(parsed) } else { FeedAction::Import(parsed) },
            contents,
        );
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
}
