//! The files of a watched feed directory.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{fs, io};

use blindlist_feed::{FeedSettings, ImportOptions, RefusalReason, import_files};
use blindlist_table::Change;

use crate::ParsedFile;
use crate::file_access::FileAccess;
use crate::history::{FileTime, SettingsVersion};
use crate::recent_files::compute_prefix_digests;

/// The file of the directory that has the settings of each feed.
const SETTINGS_FILE_NAME: &str = "feeds.toml";
/// The endings that download tools give to incomplete files, and editors and package managers to backups.
const IGNORED_SUFFIXES: &str = ".tmp .temp .part .partial .crdownload .download .filepart .aria2 \
    ~ # .bak .backup .old .orig .rej .save .swp .swo .dpkg-old .dpkg-dist .rpmsave .rpmnew";
/// The longest wait for a directory listing or a file's metadata.
const METADATA_TIMEOUT: Duration = Duration::from_secs(10);
/// The longest time for which an import may read nothing. It sorts its entries after the last read.
const READ_TIMEOUT: Duration = Duration::from_secs(120);
/// Raising it makes publishers parse every file again, after a change to what an import yields.
const IMPORT_REVISION: u32 = 4;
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
    /// The modification time of [`SETTINGS_FILE_NAME`], or 0 without it.
    settings_time: FileTime,
}

impl FeedFile {
    /// Returns `None` if `path` is not a regular file.
    fn inspect(path: PathBuf, settings: FeedSettings, settings_time: FileTime) -> io::Result<Option<Self>> {
        let metadata = path.metadata()?;
        let identity = (metadata.ino(), metadata.len(), (metadata.ctime(), metadata.ctime_nsec()));
        let modification_time = (metadata.mtime(), metadata.mtime_nsec());
        Ok(metadata.is_file().then_some(Self { path, identity, modification_time, settings, settings_time }))
    }
}

fn is_feed_name(name: &str) -> bool {
    let name = name.to_ascii_lowercase();
    !name.starts_with('.') && !IGNORED_SUFFIXES.split_whitespace().any(|suffix| name.ends_with(suffix))
}

/// Returns whether `name` may be that of a download in progress, also one for any of `other_names`.
pub(crate) fn may_be_temporary<'a>(name: &str, mut other_names: impl Iterator<Item = &'a String>) -> bool {
    let extends_name = |other: &String| match name.strip_prefix(other.as_str()) {
        Some(suffix) if other.contains('.') => suffix.starts_with(|character: char| !character.is_alphabetic()),
        // A counter or a random part, as opposed to the extension of a format.
        Some(suffix) => suffix.strip_prefix('.').is_some_and(|part| part.len() >= 6 || part.parse::<u64>().is_ok()),
        None => false,
    };
    let lowercase = name.to_ascii_lowercase();
    lowercase.starts_with("tmp")
        || lowercase.ends_with(".new")
        || lowercase.split(|character: char| !character.is_alphabetic()).any(|word| word == "tmp" || word == "temp")
        || other_names.any(extends_name)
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
    access: FileAccess,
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
        Self { path, options, format_1_state, debounce_interval, access: FileAccess::default() }
    }

    pub(crate) fn has_path(&self) -> bool {
        self.path.is_some()
    }

    fn create_settings_error(cause: &str) -> io::Error {
        io::Error::other(format!("{SETTINGS_FILE_NAME}: {}", Vec::from_iter(cause.split_whitespace()).join(" ")))
    }

    fn create_syntax_error(error: &toml::de::Error) -> io::Error {
        Self::create_settings_error(&format!(
            "each feed needs a table with its quoted file name, such as [\"a.csv\"]: {error}"
        ))
    }

    /// Returns the table of each feed, and the modification time.
    fn read_settings(path: &Path) -> io::Result<(toml::Table, FileTime)> {
        match path.metadata().and_then(|metadata| Ok((metadata, fs::read_to_string(path)?))) {
            Ok((metadata, text)) => {
                let tables = toml::from_str(&text).map_err(|error| Self::create_syntax_error(&error))?;
                Ok((tables, (metadata.mtime(), metadata.mtime_nsec())))
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Default::default()),
            Err(error) => Err(Self::create_settings_error(&error.to_string())),
        }
    }

    /// Returns each feed file by name, or why it is inaccessible.
    pub(crate) fn list_files(&self) -> io::Result<BTreeMap<String, io::Result<FeedFile>>> {
        let mut files = BTreeMap::new();
        let Some(path) = &self.path else { return Ok(files) };
        let ((mut settings, settings_time), entries) =
            self.access.run_operation(path, METADATA_TIMEOUT, |path, _| {
                let settings = Self::read_settings(&path.join(SETTINGS_FILE_NAME))?;
                io::Result::Ok((settings, fs::read_dir(path)?.collect::<io::Result<Vec<_>>>()?))
            })??;
        let inspect_file = |path: &Path, table: Option<toml::Value>| {
            let settings = table.map_or_else(|| Ok(FeedSettings::default()), toml::Value::try_into);
            let settings = settings.map_err(|error| Self::create_settings_error(&error.to_string()))?;
            self.access.run_operation(path, METADATA_TIMEOUT, move |path, _| {
                FeedFile::inspect(path.into(), settings, settings_time)
            })?
        };
        for entry in entries {
            let name = entry.file_name();
            let name = name.to_str().map_or_else(|| name.as_bytes().escape_ascii().to_string(), str::to_owned);
            if name != SETTINGS_FILE_NAME && is_feed_name(&name) {
                let file = inspect_file(&entry.path(), settings.remove(&name));
                files.extend(file.transpose().map(|file| (name, file)));
            }
        }
        // An invalid table without a file, such as an unquoted [a.csv], may be meant for any feed.
        for table in settings.values() {
            table.clone().try_into::<FeedSettings>().map_err(|error| Self::create_syntax_error(&error))?;
        }
        // A misspelled name would otherwise leave a feed without its settings, unnoticed.
        let create_error =
            || io::Error::new(io::ErrorKind::NotFound, format!("{SETTINGS_FILE_NAME} names it, but it has no file"));
        files.extend(settings.into_iter().map(|(name, _)| (name, Err(create_error()))));
        Ok(files)
    }

    /// Returns text that changes whenever an import of `file` may give another result.
    pub(crate) fn compute_fingerprint(&self, file: &FeedFile) -> String {
        let inputs = (
            env!("CARGO_PKG_VERSION"),
            IMPORT_REVISION,
            self.options.allow_public_suffixes,
            file.identity,
            &file.settings,
        );
        blake3::hash(format!("{inputs:?}").as_bytes()).to_string()
    }

    /// Returns whether release 0.1.0 has published exactly this file from this data directory.
    pub(crate) fn is_published_in_format_1(&self, file: &FeedFile) -> bool {
        let (inode, size, change_time) = file.identity;
        self.format_1_state.contains(&format!(", {inode}, {size}, {change_time:?})"))
    }

    /// Waits until the last write to `file`, which was listed at `listing_time`, is `debounce_interval` old.
    pub(crate) fn debounce_file(&self, file: &FeedFile, listing_time: Instant) {
        let (seconds, nanoseconds) = file.modification_time;
        let age = UNIX_EPOCH
            .elapsed()
            .ok()
            .and_then(|now| now.checked_sub(Duration::new(seconds.max(0) as u64, nanoseconds as u32)));
        std::thread::sleep(self.debounce_interval.saturating_sub(age.unwrap_or_default().max(listing_time.elapsed())));
    }

    /// Returns the expressions in `file` that one of `parents` covers.
    pub(crate) fn search_file(&self, file: &FeedFile, parents: Vec<String>) -> io::Result<Vec<String>> {
        let options = ImportOptions {
            settings: file.settings.clone(),
            allow_empty: true,
            searched_expressions: parents,
            ..self.options.clone()
        };
        let result = self.access.run_operation(&file.path, READ_TIMEOUT, move |path, report_progress| {
            import_files(&[path.into()], &options, report_progress)
        })?;
        result.map(|import| import.covered_expressions).map_err(io::Error::other)
    }

    /// Parses `file`, unless it has changed since it was listed. Also hashes its prefixes of `prefix_sizes` bytes.
    pub(crate) fn import_file(
        &self,
        file: &FeedFile,
        allow_empty: bool,
        prefix_sizes: BTreeSet<u64>,
    ) -> Result<(ParsedFile, Vec<Change>), FileRefusal> {
        let options = ImportOptions { settings: file.settings.clone(), allow_empty, ..self.options.clone() };
        let listed_file = file.clone();
        let result = self.access.run_operation(&file.path, READ_TIMEOUT, move |path, report_progress| {
            let result = import_files(&[path.into()], &options, report_progress);
            let result = match result {
                Ok(import) => Ok((import, compute_prefix_digests(path, &prefix_sizes, report_progress)?)),
                Err(error) => Err(error),
            };
            let file = FeedFile::inspect(path.into(), options.settings, listed_file.settings_time).ok().flatten();
            if file == Some(listed_file) { Ok(result) } else { Err(io::Error::other("the file is being written")) }
        });
        let result = result.flatten().map_err(|error| FileRefusal { cause: error.to_string(), is_permanent: false })?;
        let (import, prefix_digests) = result.map_err(|error| FileRefusal {
            cause: match &error.reason {
                reason @ RefusalReason::Empty => format!(
                    "{reason}; only if the feed is really empty, run `feeds accept` to remove all of its entries"
                ),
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
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        let mut parsed = ParsedFile {
            is_gzip: import.files[0].is_gzip,
            cancelled_count: import.files[0].cancelled_count,
            settings: SettingsVersion {
                digest: blake3::hash(format!("{:?}", file.settings).as_bytes()).into(),
                modification_time: file.settings_time,
            },
            import_time: (now.as_secs() as i64, now.subsec_nanos().into()),
            ending: (&import.files[0]).into(),
            last_entry: import.files[0].last_entry.map(|entry| entry.hash),
            is_rolling_window: file.settings.rolling_window,
            prefix_digests,
            ..ParsedFile::new(&import.changes)
        };
        parsed.version.fingerprint = self.compute_fingerprint(file);
        parsed.version.modification_time = file.modification_time;
        Ok((parsed, import.changes))
    }
}
