//! A publisher whose versions are saved in memory.

use std::collections::BTreeSet;
use std::fs;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use blindlist_feed::{Import, ImportError, ImportMode, ImportOptions, import_readers};
use blindlist_sources::{
    Contents, EditContext, Failure, FeedDirectory, FeedWatcher, FileTiming, IsCurrent, ListEditor, ManualMode,
    ManualOptions, Planner, PopularHosts, PublishReport, Query, RollbackReport, RollbackTarget, SourceError, Sources,
    Update, VersionWriter, create_first_list,
};
use blindlist_table::{Change, Geometry, Metadata, Record, RecordKind, Seed, Table};
use blindlist_url::hash_expression;
use tempfile::TempDir;

const MAX_RECORDS: u64 = 10_000;

#[derive(Clone)]
pub struct Version {
    pub number: u64,
    pub table: Table,
    pub metadata: Metadata,
}

/// Also has the seconds by which its clocks are ahead, the start of its term, the error of its wall clock, and the Unix
/// seconds at which that clock has stopped.
pub struct MemoryWriter(pub Mutex<Version>, AtomicU64, pub Mutex<Option<Duration>>, AtomicI64, OnceLock<u64>);

impl VersionWriter for MemoryWriter {
    fn write_version(&self, planner: Planner, dry_run: bool, _: IsCurrent) -> Result<u64, Failure> {
        let Version { number, table, metadata } = &mut *self.0.lock().unwrap();
        let update = planner(table, metadata).map_err(Failure::Refused)?;
        if !dry_run {
            table.apply_delta(&table.compute_delta(update.changes, false).unwrap().0, &Seed::default()).unwrap();
            *metadata = metadata.apply_changes(&update.metadata_changes).unwrap();
            *number += 1;
        }
        Ok(*number)
    }

    fn submit_query(&self, query: Query) {
        let version = self.0.lock().unwrap();
        query(&version.table, None, &version.metadata);
    }

    fn get_term_start(&self) -> Option<Duration> {
        *self.2.lock().unwrap()
    }

    fn read_unix_seconds(&self) -> u64 {
        let unix_seconds = self.4.get().copied().unwrap_or(UNIX_EPOCH.elapsed().unwrap().as_secs());
        let unix_seconds = unix_seconds + self.1.load(Ordering::Relaxed);
        unix_seconds.saturating_add_signed(self.3.load(Ordering::Relaxed))
    }

    fn read_monotonic_time(&self) -> Instant {
        Instant::now() + Duration::from_secs(self.1.load(Ordering::Relaxed))
    }
}

/// Returns a time after the change time of every existing file, and not after that of any later change.
pub fn advance_file_clock() -> Duration {
    let read_file_clock = || {
        let metadata = tempfile::tempfile().unwrap().metadata().unwrap();
        Duration::new(metadata.ctime() as u64, metadata.ctime_nsec() as u32)
    };
    let start = read_file_clock();
    loop {
        std::thread::sleep(Duration::from_millis(1));
        if let Some(time) = Some(read_file_clock()).filter(|time| *time > start) {
            return time;
        }
    }
}

pub fn read_fixture(name: &str) -> Vec<u8> {
    fs::read(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/sources/fixtures").join(name)).unwrap()
}

pub fn format_hosts(prefix: &str, indices: Range<usize>) -> String {
    indices.map(|index| format!("{prefix}-{index}.example\n")).collect()
}

pub fn import_text(contents: &[u8], mode: ImportMode) -> Result<Import, ImportError> {
    let options = ImportOptions::new(mode, u32::MAX.into());
    import_readers([("list.txt", contents)], &options, &|_| {})
}

pub fn parse_records(contents: &[u8]) -> BTreeSet<Record> {
    let changes = import_text(contents, ImportMode::Replace).unwrap().changes.into_iter();
    changes.filter_map(|change| if let Change::Upsert(record) = change { Some(record) } else { None }).collect()
}

/// Returns `changes` as bare hashes.
pub fn create_contents(changes: Vec<Change>) -> Contents {
    Contents::new(changes, Vec::new()).unwrap()
}

/// Returns a version that has only the records of `contents`, and no state.
pub fn create_bare_target(contents: &str) -> RollbackTarget {
    RollbackTarget::new(&Vec::from_iter(parse_records(contents.as_bytes()).into_iter().map(Change::Upsert)), None)
        .unwrap()
}

impl Version {
    pub fn to_target(&self) -> RollbackTarget {
        let records: Vec<_> = self.table.iter_records().map(Change::Upsert).collect();
        RollbackTarget::new(&records, Some(self.metadata.clone())).unwrap()
    }
}

pub fn create_options(mode: ManualMode) -> ManualOptions {
    ManualOptions {
        mode,
        hold_popular_sites: true,
        has_feed_directory: true,
        size_overrides: Default::default(),
        is_rolling_window: false,
        lifetime_seconds: None,
        files: Vec::new(),
    }
}

pub struct Publisher {
    pub writer: Arc<MemoryWriter>,
    pub editor: ListEditor,
    pub watcher: FeedWatcher,
    /// That of the later watchers.
    pub timing: FileTiming,
    publisher_id: u64,
    standby_id: u64,
    directory: TempDir,
    /// Has the data directory of each publisher.
    data_directory: TempDir,
    link_directory: TempDir,
}

pub fn create_watcher(path: &Path, data_directory: &Path, publisher_id: u64, editor: &ListEditor) -> FeedWatcher {
    create_timed_watcher(path, data_directory, publisher_id, editor, FileTiming::UNTIMED)
}

fn create_timed_watcher(
    path: &Path,
    data_directory: &Path,
    publisher_id: u64,
    editor: &ListEditor,
    timing: FileTiming,
) -> FeedWatcher {
    let data_directory = data_directory.join(publisher_id.to_string());
    let options = ImportOptions::new(ImportMode::Replace, 1);
    FeedWatcher::new(
        FeedDirectory::new(Some(path.into()), options, &data_directory, publisher_id, timing),
        editor.clone(),
    )
}

impl Publisher {
    pub fn new() -> Self {
        Self::with_capacity(MAX_RECORDS)
    }

    pub fn with_capacity(max_records: u64) -> Self {
        let table = Table::new(Geometry::new(max_records).unwrap(), Seed::default());
        let version = Version { number: 0, table, metadata: Metadata::default() };
        let writer = Arc::new(MemoryWriter(
            Mutex::new(version),
            AtomicU64::default(),
            Some(Duration::ZERO).into(),
            0.into(),
            OnceLock::new(),
        ));
        let (editor, write_versions) = ListEditor::new(writer.clone(), PopularHosts::default());
        std::thread::spawn(write_versions);
        let [directory, data_directory, link_directory] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let watcher = create_watcher(directory.path(), data_directory.path(), 0, &editor);
        Self {
            writer,
            editor,
            watcher,
            timing: FileTiming::UNTIMED,
            publisher_id: 0,
            standby_id: 1,
            directory,
            data_directory,
            link_directory,
        }
    }

    /// Starts from a first list with `contents`.
    pub fn with_first_list(contents: &str) -> Self {
        let publisher = Self::new();
        publisher.write_first_list(contents);
        publisher
    }

    pub fn write_first_list(&self, contents: &str) {
        self.write_first_files(&[contents]);
    }

    pub fn write_first_files(&self, files: &[impl AsRef<[u8]>]) {
        let import = self.import_files(files, ImportMode::Replace).unwrap();
        self.edit_list(|_| Ok(create_first_list(import.into(), |_| true, 1_700_000_000))).unwrap();
    }

    /// Imports `files` at the time of the publisher's clock.
    pub fn import_files(&self, files: &[impl AsRef<[u8]>], mode: ImportMode) -> Result<Import, ImportError> {
        let now = UNIX_EPOCH + Duration::from_secs(self.writer.read_unix_seconds());
        let options = ImportOptions { now, ..ImportOptions::new(mode, u32::MAX.into()) };
        import_readers(files.iter().map(|file| ("list.txt", file.as_ref())), &options, &|_| {})
    }

    /// Makes the wall clock advance only on request, and returns its time. That is ahead of the files of the next hour.
    pub fn stop_clock(&self) -> SystemTime {
        let time = SystemTime::now() + Duration::from_hours(1);
        UNIX_EPOCH
            + Duration::from_secs(*self.writer.4.get_or_init(|| time.duration_since(UNIX_EPOCH).unwrap().as_secs()))
    }

    /// Replaces the watcher by one that has only the saved version and its data directory.
    pub fn restart_watcher(&mut self) {
        *self.writer.2.lock().unwrap() = Some(advance_file_clock());
        self.watcher = create_timed_watcher(
            self.get_directory(),
            self.data_directory.path(),
            self.publisher_id,
            &self.editor,
            self.timing,
        );
    }

    /// Replaces the watcher by that of a new publisher, which has the same files, and polls.
    pub fn fail_over(&mut self) {
        self.publisher_id = self.publisher_id.max(self.standby_id) + 1;
        self.restart_watcher();
        self.watcher.poll_directory();
    }

    /// Exchanges the leader and the standby, and polls.
    pub fn elect_standby(&mut self) {
        std::mem::swap(&mut self.publisher_id, &mut self.standby_id);
        self.restart_watcher();
        self.watcher.poll_directory();
    }

    /// Advances the clock, and polls.
    pub fn advance_clock(&self, duration: Duration) {
        self.shift_clocks(duration);
        self.watcher.poll_directory();
    }

    pub fn shift_clocks(&self, duration: Duration) {
        self.writer.1.fetch_add(duration.as_secs(), Ordering::Relaxed);
    }

    /// Moves only the wall clock, and does not poll.
    pub fn shift_wall_clock(&self, seconds: i64) {
        self.writer.3.fetch_add(seconds, Ordering::Relaxed);
    }

    /// Returns the data directory of the present publisher.
    pub fn get_data_directory(&self) -> PathBuf {
        self.data_directory.path().join(self.publisher_id.to_string())
    }

    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    /// Replaces a file by one with another inode, so that the change shows within the resolution of file times.
    pub fn write_file(&self, name: &str, contents: impl AsRef<[u8]>) {
        let temporary_path = self.get_directory().join("download.part");
        fs::write(&temporary_path, contents).unwrap();
        // The link keeps the file system from reusing the inode.
        let link = tempfile::Builder::new().make_in(&self.link_directory, |path| fs::hard_link(&temporary_path, path));
        link.unwrap().keep().unwrap();
        fs::rename(temporary_path, self.get_directory().join(name)).unwrap();
    }

    pub fn write_dated_file(&self, name: &str, contents: impl AsRef<[u8]>, day: u64) {
        self.write_file(name, contents);
        let time = UNIX_EPOCH + Duration::from_hours(24 * day);
        fs::File::open(self.get_directory().join(name)).unwrap().set_modified(time).unwrap();
    }

    pub fn edit_list(
        &self,
        edit: impl FnOnce(&Sources<'_>) -> Result<Update, SourceError> + Send + 'static,
    ) -> Result<PublishReport, Failure> {
        self.editor.edit_list(EditContext::default(), |sources| Ok((edit(sources)?, ()))).map(|(report, ())| report)
    }

    pub fn restore_version(&self, target: RollbackTarget, feed: Option<&'static str>) -> RollbackReport {
        let restore = move |sources: &Sources<'_>| match feed {
            Some(name) => sources.restore_feed(&target, name),
            None => sources.restore_version(&target, true),
        };
        let (_, report) = self.editor.edit_list(EditContext::default(), restore).unwrap();
        self.watcher.refresh_decisions(true);
        report
    }

    pub fn disallow_url(&self, url: &str) -> Result<PublishReport, Failure> {
        let urls = [url.to_owned()];
        self.edit_list(move |sources| sources.disallow_urls(&urls))
    }

    /// Returns the entries that `allow` names for `urls`, and the count of those that it cannot search.
    pub fn find_narrower_entries(&self, urls: &[&str]) -> (String, u64) {
        let urls: Vec<_> = urls.iter().map(|&url| url.to_owned()).collect();
        let result = self.editor.query_list(move |sources| sources.find_narrower_entries(&urls)).unwrap();
        let urls: Vec<_> = result.entries.into_iter().map(|entry| entry.provenance.url.unwrap()).collect();
        (urls.join(" "), result.unsearchable_count)
    }

    /// Replaces the feed `name`, and returns the name of its fault after the next poll, or `ok`.
    pub fn update_feed(&self, name: &str, contents: impl AsRef<[u8]>) -> String {
        self.write_file(name, contents);
        self.watcher.poll_directory();
        self.get_fault(name).split(':').next().unwrap().to_owned()
    }

    pub fn get_fault(&self, name: &str) -> String {
        self.watcher.get_report().feeds[name].fault.clone().unwrap_or("ok".into())
    }

    pub fn accept_feed(&self, name: &str) -> PublishReport {
        self.watcher.accept_feed(name, EditContext::default()).unwrap()
    }

    /// Publishes `contents` as `publish` does, and expects a dry run to have the same result.
    pub fn publish_text(&self, contents: impl AsRef<[u8]>, options: ManualOptions) -> Result<PublishReport, String> {
        let mode = if options.mode == ManualMode::Update { ImportMode::Update } else { ImportMode::Replace };
        let import = self.import_files(&[contents], mode).map_err(|error| error.to_string())?;
        let options = ManualOptions { files: import.files.iter().map(Into::into).collect(), ..options };
        let contents = Contents::from(import);
        let [dry_result, result] = [true, false].map(|dry_run| {
            let (contents, options) = (contents.clone(), options.clone());
            let context = EditContext { dry_run, ..EditContext::default() };
            let result = self.editor.edit_list(context, move |sources| sources.publish_manually(contents, &options));
            result.map(|(report, _)| PublishReport { version: 0, ..report }).map_err(|failure| failure.to_string())
        });
        assert_eq!(dry_result, result);
        result
    }

    /// Returns the expressions that were not listed.
    pub fn allow_urls(&self, urls: &[&str]) -> Result<Vec<String>, String> {
        let urls: Vec<_> = urls.iter().map(|&url| url.to_owned()).collect();
        let result = self.editor.edit_list(EditContext::default(), move |sources| sources.allow_urls(&urls, None));
        result.map(|(_, report)| report.not_listed).map_err(|failure| failure.to_string())
    }

    pub fn get_version(&self) -> Version {
        self.writer.0.lock().unwrap().clone()
    }

    pub fn set_version(&self, version: Version) {
        *self.writer.0.lock().unwrap() = version;
    }

    pub fn list_records(&self) -> BTreeSet<Record> {
        self.writer.0.lock().unwrap().table.iter_records().collect()
    }

    fn get_kind(&self, expression: &str) -> Option<RecordKind> {
        self.writer.0.lock().unwrap().table.get_record(&hash_expression(expression)).map(|record| record.kind())
    }

    pub fn is_listed(&self, expression: &str) -> bool {
        matches!(self.get_kind(expression), Some(RecordKind::Threat(_)))
    }

    pub fn has_exception(&self, expression: &str) -> bool {
        self.get_kind(expression) == Some(RecordKind::Exception)
    }

    #[track_caller]
    pub fn expect_list(&self, contents: impl AsRef<[u8]>) {
        let (actual, expected) = (self.list_records(), parse_records(contents.as_ref()));
        let (extra_count, missing_count) = (actual.difference(&expected).count(), expected.difference(&actual).count());
        assert!(actual == expected, "{extra_count} extra and {missing_count} missing records");
    }
}

/// Returns one file per format, with 16 entries each. Their lines have prefixes that are valid entries: other ones,
/// the same ones, and one that the file lists too.
pub fn create_samples() -> Vec<String> {
    let hosts = (0..14).map(|index| format!("{index}.ex")).chain(["a.co".to_owned(), "a.com".to_owned()]);
    let format_lines = |header: &str, start: &str, end: &str, trailer: &str| {
        let lines: String = hosts.clone().map(|host| format!("{start}{host}{end}\n")).collect();
        format!("{header}{lines}{trailer}")
    };
    vec![
        format_lines("", "", "", ""),
        format_lines("", "", "/\r", ""),
        format_lines("", "s.ex/f/", "", ""),
        format_lines("# hosts\n", "::1 ", "", ""),
        format_lines("", "||", "^", ""),
        format_lines("url,detail\n", "", ",kit", ""),
        format_lines("", "{\"url\":\"", "\"}", ""),
        format_lines("# title\n", "", "", "# END 16 entries\n"),
        format_lines("[\n", "\"", "\",", "\"0.ex\"]\n"),
    ]
}
