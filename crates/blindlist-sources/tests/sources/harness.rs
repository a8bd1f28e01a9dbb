//! A publisher whose versions are saved in memory.

use std::collections::BTreeSet;
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use blindlist_feed::{Import, ImportError, ImportMode, ImportOptions, import_readers};
use blindlist_sources::{
    EditContext, Failure, FeedDirectory, FeedWatcher, ListEditor, ManualMode, ManualOptions, ParentIndex, Planner,
    PopularHosts, PublishReport, Query, VersionWriter,
};
use blindlist_table::{Change, Geometry, Metadata, Record, Seed, Table};
use blindlist_url::hash_expression;
use tempfile::TempDir;

const MAX_RECORDS: u64 = 10_000;

#[derive(Clone)]
pub struct Version {
    pub number: u64,
    pub table: Table,
    pub metadata: Metadata,
}

pub struct MemoryWriter(pub Mutex<Version>);

impl VersionWriter for MemoryWriter {
    fn write_version(&self, planner: Planner, dry_run: bool) -> Result<u64, Failure> {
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
}

pub fn format_hosts(prefix: &str, indices: Range<usize>) -> String {
    indices.map(|index| format!("{prefix}-{index}.example\n")).collect()
}

pub fn import_text(contents: &[u8], mode: ImportMode) -> Result<Import, ImportError> {
    let options = ImportOptions { collects_parent_tags: true, ..ImportOptions::new(mode, u32::MAX.into()) };
    import_readers([("list.txt", contents)], &options, &|_| {})
}

pub fn parse_records(contents: &[u8]) -> BTreeSet<Record> {
    let changes = import_text(contents, ImportMode::Replace).unwrap().changes.into_iter();
    changes.filter_map(|change| if let Change::Upsert(record) = change { Some(record) } else { None }).collect()
}

pub fn create_options(mode: ManualMode) -> ManualOptions {
    ManualOptions {
        mode,
        rollback_state: None,
        parent_index: Default::default(),
        hold_popular_sites: true,
        has_feed_directory: true,
        size_overrides: Default::default(),
        is_rolling_window: false,
        is_forwarded: false,
        has_different_feeds: false,
        restored_hashes: Default::default(),
        files: Vec::new(),
    }
}

pub struct Publisher {
    pub writer: Arc<MemoryWriter>,
    pub editor: ListEditor,
    pub watcher: FeedWatcher,
    directory: TempDir,
    link_directory: TempDir,
}

impl Publisher {
    pub fn new() -> Self {
        Self::with_capacity(MAX_RECORDS)
    }

    pub fn with_capacity(max_records: u64) -> Self {
        let table = Table::new(Geometry::new(max_records).unwrap(), Seed::default());
        let writer = Arc::new(MemoryWriter(Mutex::new(Version { number: 0, table, metadata: Metadata::default() })));
        let (editor, write_versions) = ListEditor::new(writer.clone(), PopularHosts::default());
        std::thread::spawn(write_versions);
        let (directory, options) = (tempfile::tempdir().unwrap(), ImportOptions::new(ImportMode::Replace, max_records));
        let feeds = FeedDirectory::new(Some(directory.path().into()), options, directory.path(), Duration::ZERO);
        Self {
            writer,
            watcher: FeedWatcher::new(feeds, editor.clone()),
            editor,
            directory,
            link_directory: tempfile::tempdir().unwrap(),
        }
    }

    /// Replaces the watcher by one that has only the saved version, as after a restart or a failover.
    pub fn restart_watcher(&mut self) {
        let options = ImportOptions::new(ImportMode::Replace, self.get_version().table.geometry().max_records());
        let feeds =
            FeedDirectory::new(Some(self.get_directory().into()), options, self.get_directory(), Duration::ZERO);
        self.watcher = FeedWatcher::new(feeds, self.editor.clone());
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
        self.watcher.accept_feed(name, None, EditContext::default()).unwrap()
    }

    /// Publishes `contents` as `publish` does, and expects a dry run to have the same result.
    pub fn publish_text(&self, contents: impl AsRef<[u8]>, options: ManualOptions) -> Result<PublishReport, String> {
        let mode = if options.mode == ManualMode::Update { ImportMode::Update } else { ImportMode::Replace };
        let import = import_text(contents.as_ref(), mode).map_err(|error| error.to_string())?;
        let (files, parent_index) =
            (import.files.iter().map(Into::into).collect(), ParentIndex::new(import.parent_tags));
        let options = ManualOptions { files, parent_index, ..options };
        let [dry_result, result] = [true, false].map(|dry_run| {
            let (changes, options) = (import.changes.clone(), options.clone());
            let context = EditContext { dry_run, ..EditContext::default() };
            let result = self.editor.edit_list(context, move |sources| sources.publish_manually(changes, &options));
            result.map(|(report, _)| PublishReport { version: 0, ..report }).map_err(|failure| failure.to_string())
        });
        assert_eq!(dry_result, result);
        result
    }

    /// Returns the expressions that were not listed.
    pub fn allow_urls(&self, urls: &[&str]) -> Result<Vec<String>, String> {
        let urls: Vec<_> = urls.iter().map(|&url| url.to_owned()).collect();
        let result = self.editor.edit_list(EditContext::default(), move |sources| sources.allow_urls(&urls));
        result.map(|(_, not_listed)| not_listed).map_err(|failure| failure.to_string())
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

    pub fn is_listed(&self, expression: &str) -> bool {
        self.writer.0.lock().unwrap().table.get_record(&hash_expression(expression)).is_some()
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

/// Returns whether the first `offset` bytes of `text` could also be a complete file that lacks at most five entries.
pub fn is_plausible_edit(text: &str, offset: usize) -> bool {
    let (prefix, rest) = text.split_at(offset);
    let has_end_marker = text.contains("END") || text.starts_with('[');
    !has_end_marker && prefix.ends_with(['\r', '\n']) && rest.trim().lines().count() <= 5
}
