//! The files of a watched feed directory.

use std::collections::BTreeMap;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

use blindlist_feed::{FeedSettings, ImportOptions, RefusalReason, import_files};
use blindlist_table::Change;

use crate::ParsedFile;

/// The file of the directory that has the settings of each feed.
const SETTINGS_FILE_NAME: &str = "feeds.toml";
/// The endings that download tools give to incomplete files, and editors and package managers to backups.
const IGNORED_SUFFIXES: &str = ".tmp .temp .part .partial .crdownload .download .filepart .aria2 \
    ~ # .bak .backup .old .orig .rej .save .swp .swo .dpkg-old .dpkg-dist .rpmsave .rpmnew";
const MAX_LOGGED_ENTRIES: usize = 20;
/// The file in which release 0.1.0 names the feed files that it published last.
const FORMAT_1_STATE_FILE_NAME: &str = "published-feeds";

/// A feed file as it was at one time.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct FeedFile {
    path: PathBuf,
    /// The inode, the size and the change time.
    identity: (u64, u64, (i64, i64)),
    modification_time: (i64, i64),
    settings: FeedSettings,
}

impl FeedFile {
    /// Returns `None` if `path` is not a regular file.
    fn inspect(path: PathBuf, settings: FeedSettings) -> io::Result<Option<Self>> {
        let metadata = path.metadata()?;
        let identity = (metadata.ino(), metadata.len(), (metadata.ctime(), metadata.ctime_nsec()));
        let modification_time = (metadata.mtime(), metadata.mtime_nsec());
        Ok(metadata.is_file().then_some(Self { path, identity, modification_time, settings }))
    }
}

fn is_feed_name(name: &str) -> bool {
    let name = name.to_ascii_lowercase();
    !name.starts_with('.') && !IGNORED_SUFFIXES.split_whitespace().any(|suffix| name.ends_with(suffix))
}

/// Why a file is not imported.
pub(crate) struct FileRefusal {
    pub cause: String,
    /// Whether the same file would be refused again.
    pub is_permanent: bool,
}

/// A watched directory, and how its files are imported.
pub struct FeedDirectory {
    path: Option<PathBuf>,
    options: ImportOptions,
    format_1_state: String,
    debounce_interval: Duration,
}

impl FeedDirectory {
    /// A file is used once it has been unchanged for `debounce_interval`. `data_directory` is the publisher's.
    pub fn new(
        path: Option<PathBuf>,
        options: ImportOptions,
        data_directory: &Path,
        debounce_interval: Duration,
    ) -> Self {
        let format_1_state = fs::read_to_string(data_directory.join(FORMAT_1_STATE_FILE_NAME)).unwrap_or_default();
        Self { path, options, format_1_state, debounce_interval }
    }

    fn read_settings(path: &Path) -> io::Result<BTreeMap<String, FeedSettings>> {
        let cause = match fs::read_to_string(path).map(|text| toml::from_str(&text)) {
            Ok(Ok(settings)) => return Ok(settings),
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(BTreeMap::new()),
            Ok(Err(error)) => {
                format!("each feed needs a table with its quoted file name, such as [\"a.csv\"]: {error}")
            }
            Err(error) => error.to_string(),
        };
        Err(io::Error::other(format!("{SETTINGS_FILE_NAME}: {}", Vec::from_iter(cause.split_whitespace()).join(" "))))
    }

    /// Returns each feed file by name, or why it is inaccessible.
    pub(crate) fn list_files(&self) -> io::Result<BTreeMap<String, io::Result<FeedFile>>> {
        let mut files = BTreeMap::new();
        let Some(path) = &self.path else { return Ok(files) };
        let mut settings = Self::read_settings(&path.join(SETTINGS_FILE_NAME))?;
        for entry in fs::read_dir(path)? {
            let entry = entry?;
            let name = entry.file_name();
            let name = name.to_str().map_or_else(|| name.as_bytes().escape_ascii().to_string(), str::to_owned);
            if name != SETTINGS_FILE_NAME && is_feed_name(&name) {
                let file = FeedFile::inspect(entry.path(), settings.remove(&name).unwrap_or_default());
                files.extend(file.transpose().map(|file| (name, file)));
            }
        }
        // A misspelled name would otherwise leave a feed without its settings, unnoticed.
        let create_error =
            || io::Error::new(io::ErrorKind::NotFound, format!("{SETTINGS_FILE_NAME} names it, but it has no file"));
        files.extend(settings.into_keys().map(|name| (name, Err(create_error()))));
        Ok(files)
    }

    /// Returns text that changes whenever an import of `file` may give another result.
    pub(crate) fn compute_fingerprint(&self, file: &FeedFile) -> String {
        let inputs = (env!("CARGO_PKG_VERSION"), self.options.allow_public_suffixes, file.identity, &file.settings);
        blake3::hash(format!("{inputs:?}").as_bytes()).to_string()
    }

    /// Returns whether release 0.1.0 has published exactly this file from this data directory.
    pub(crate) fn is_published_in_format_1(&self, file: &FeedFile) -> bool {
        let (inode, size, change_time) = file.identity;
        self.format_1_state.contains(&format!(", {inode}, {size}, {change_time:?})"))
    }

    /// Waits until the last write to `file`, which was listed at `listing_time`, is `debounce_interval` old.
    pub(crate) fn debounce_file(&self, file: &FeedFile, listing_time: Instant) {
        let age =
            file.path.metadata().and_then(|metadata| metadata.modified()).ok().and_then(|time| time.elapsed().ok());
        std::thread::sleep(self.debounce_interval.saturating_sub(age.unwrap_or_default().max(listing_time.elapsed())));
    }

    /// Parses `file`, unless it has changed since it was listed.
    pub(crate) fn import_file(
        &self,
        file: &FeedFile,
        allow_empty: bool,
    ) -> Result<(ParsedFile, Vec<Change>), FileRefusal> {
        let options = ImportOptions { settings: file.settings.clone(), allow_empty, ..self.options.clone() };
        let result = import_files(std::slice::from_ref(&file.path), &options, &|_| {});
        if FeedFile::inspect(file.path.clone(), options.settings).ok().flatten().as_ref() != Some(file) {
            return Err(FileRefusal { cause: "the file is being written".into(), is_permanent: false });
        }
        let import = result.map_err(|error| FileRefusal {
            cause: match &error.reason {
                reason @ RefusalReason::Empty => format!("{reason}; if the feed is empty, run `feeds accept`"),
                reason @ (RefusalReason::AmbiguousTable { hint: Some(_), .. } | RefusalReason::NoEntryArray { .. }) => {
                    format!("{reason} under [{:?}] in {SETTINGS_FILE_NAME}", file.path.file_name().unwrap_or_default())
                }
                reason => reason.to_string(),
            },
            is_permanent: !matches!(error.reason, RefusalReason::Io(_)),
        })?;
        for entry in import.skipped.iter().take(MAX_LOGGED_ENTRIES) {
            tracing::warn!("skipped {}", entry.to_string().escape_debug());
        }
        tracing::info!("parsed {:?}: {} entries, {} skipped", file.path, import.changes.len(), import.skipped_count);
        let mut parsed = ParsedFile {
            ending: (&import.files[0]).into(),
            last_entry: import.files[0].last_entry.map(|entry| entry.hash),
            is_rolling_window: file.settings.rolling_window,
            ..ParsedFile::new(&import.changes)
        };
        parsed.version.fingerprint = self.compute_fingerprint(file);
        parsed.version.modification_time = file.modification_time;
        Ok((parsed, import.changes))
    }
}
