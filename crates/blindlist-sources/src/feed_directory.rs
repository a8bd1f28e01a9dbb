//! Lists, downloads and parses the files of a watched feed directory.

use std::collections::BTreeMap;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{fs, io};

use blindlist_feed::{ImportOptions, RefusalReason, import_files};
use blindlist_runtime::lock;

use crate::download::{DownloadSettings, Downloader, compute_url_digest};
use crate::feed_files::{DirectoryListing, FeedFile, FileDigest, SETTINGS_FILE_NAME, is_feed_name};
use crate::feed_history::list_cancelled_prefixes;
use crate::feed_settings::{WatchedSettings, create_settings_error, parse_settings};
use crate::feed_state::{FileIdentity, ImportStamp};
use crate::file_access::FileAccess;
use crate::format_1_record::Format1Record;
use crate::{Contents, ParsedFile};

/// Raising it makes publishers parse every file again, after a change to what an import yields.
const IMPORT_REVISION: u32 = 7;
/// In the publisher's data directory.
const DOWNLOAD_DIRECTORY_NAME: &str = "downloads";
const MAX_SEEN_FILE_COUNT: usize = 16;
const MAX_LOGGED_ENTRIES: usize = 20;

/// The files of one name that this process has read.
#[derive(Default)]
struct SeenFiles {
    /// That of the last one.
    identity: FileIdentity,
    /// With the newest last.
    digests: Vec<FileDigest>,
}

/// Why a file is not imported.
pub(crate) struct FileRefusal {
    pub cause: String,
    /// Whether the same file would be refused again.
    pub is_permanent: bool,
}

/// How long a [`FeedDirectory`] waits for its files.
#[derive(Clone, Copy)]
pub struct FileTiming {
    /// A file is used once it has been unchanged for this long.
    pub debounce_interval: Duration,
    /// The longest wait for a directory listing or a file's metadata.
    pub metadata_timeout: Duration,
    /// The longest time for which an import may read nothing. It sorts its entries after the last read.
    pub read_timeout: Duration,
    /// How long a successor waits for the last importer to answer its claim.
    pub claim_timeout: Duration,
}

impl FileTiming {
    /// With these, no result depends on elapsed time below an hour.
    pub const UNTIMED: Self = Self {
        debounce_interval: Duration::ZERO,
        metadata_timeout: Duration::MAX,
        read_timeout: Duration::MAX,
        claim_timeout: Duration::from_hours(1),
    };
}

/// A watched directory, and how its files are imported.
pub struct FeedDirectory {
    path: Option<PathBuf>,
    options: ImportOptions,
    pub(crate) publisher_id: u64,
    pub(crate) format_1_record: Format1Record,
    pub(crate) timing: FileTiming,
    access: FileAccess,
    /// By name.
    seen_files: Mutex<BTreeMap<String, SeenFiles>>,
    pub(crate) downloader: Arc<Downloader>,
}

impl FeedDirectory {
    /// `data_directory` is the publisher's, and `publisher_id` is the same for each process that runs on it.
    pub fn new(
        path: Option<PathBuf>,
        options: ImportOptions,
        data_directory: &Path,
        publisher_id: u64,
        timing: FileTiming,
    ) -> Self {
        let format_1_record = Format1Record::read(data_directory);
        let downloader = Arc::new(Downloader::new(data_directory.join(DOWNLOAD_DIRECTORY_NAME)));
        Self {
            path,
            options,
            publisher_id,
            format_1_record,
            timing,
            access: FileAccess::default(),
            seen_files: Mutex::default(),
            downloader,
        }
    }

    pub(crate) fn has_path(&self) -> bool {
        self.path.is_some()
    }

    /// Returns the stamp of an import of `file` by this publisher.
    pub(crate) fn create_stamp(&self, file: &FeedFile) -> ImportStamp {
        let (modification_time, file_identity) = (file.modification_time, file.identity);
        ImportStamp { modification_time, publisher_id: Some(self.publisher_id), file_identity }
    }

    fn read_settings(path: &Path) -> io::Result<Option<(FeedFile, String)>> {
        match path
            .metadata()
            .and_then(|metadata| Ok((FeedFile::from_metadata(path, &metadata), fs::read_to_string(path)?)))
        {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(Some).map_err(create_settings_error),
        }
    }

    pub(crate) fn list_files(&self) -> io::Result<DirectoryListing> {
        let Some(path) = &self.path else { return Ok(DirectoryListing::default()) };
        let (settings, entries) = self.access.run_operation(path, self.timing.metadata_timeout, |path, _| {
            let settings = Self::read_settings(&path.join(SETTINGS_FILE_NAME))?;
            io::Result::Ok((settings, fs::read_dir(path)?.collect::<io::Result<Vec<_>>>()?))
        })??;
        let mut files = BTreeMap::new();
        for entry in entries {
            let name = entry.file_name();
            let name = name.to_str().map_or_else(|| name.as_bytes().escape_ascii().to_string(), str::to_owned);
            if name != SETTINGS_FILE_NAME && is_feed_name(&name) {
                let file = self
                    .access
                    .run_operation(&entry.path(), self.timing.metadata_timeout, |path, _| FeedFile::inspect(path));
                files.extend(file.flatten().transpose().map(|file| (name, file)));
            }
        }
        Ok(DirectoryListing { files, settings, ..DirectoryListing::default() })
    }

    /// Returns the digest of `file`, unless it has changed since it was listed, and remembers it for the feed `name`.
    pub(crate) fn read_digest(&self, name: &str, file: &FeedFile) -> io::Result<FileDigest> {
        if let Some(seen) = lock(&self.seen_files).get(name).filter(|seen| seen.identity == file.identity) {
            return Ok(*seen.digests.last().expect("each file adds a digest"));
        }
        let digest = self.read_file(file, FeedFile::compute_digest)??;
        let mut seen_files = lock(&self.seen_files);
        let seen = seen_files.entry(name.to_owned()).or_default();
        seen.identity = file.identity;
        seen.digests.retain(|other| *other != digest);
        seen.digests.push(digest);
        seen.digests.drain(..seen.digests.len().saturating_sub(MAX_SEEN_FILE_COUNT));
        Ok(digest)
    }

    /// Returns the digests of the last files of the feed `name` that this process has read.
    pub(crate) fn list_seen_digests(&self, name: &str) -> Vec<FileDigest> {
        lock(&self.seen_files).get(name).map(|seen| seen.digests.clone()).unwrap_or_default()
    }

    pub(crate) fn retain_seen_files(&self, is_retained: impl Fn(&str) -> bool) {
        lock(&self.seen_files).retain(|name, _| is_retained(name));
    }

    /// Returns the result of `read`, unless that stalls or `file` has changed since it was listed.
    fn read_file<T: Send + 'static>(
        &self,
        file: &FeedFile,
        read: impl FnOnce(&FeedFile, &(dyn Fn(u64) + Sync)) -> T + Send + 'static,
    ) -> io::Result<T> {
        let listed_file = file.clone();
        self.access.run_operation(&file.path, self.timing.read_timeout, move |_, report_progress| {
            let result = read(&listed_file, report_progress);
            if listed_file.is_unchanged() { Ok(result) } else { Err(io::Error::other("the file is being written")) }
        })?
    }

    /// Returns the downloads of this host's settings, by the digest of their URL.
    pub(crate) fn list_downloads(&self) -> io::Result<BTreeMap<String, DownloadSettings>> {
        let (_, text) = self.list_files()?.settings.ok_or(io::ErrorKind::NotFound)?;
        let get_download = |(name, settings): (String, io::Result<WatchedSettings>)| {
            settings.ok()?.download.map(|download| (compute_url_digest(&name, &download.url), download))
        };
        Ok(parse_settings(&text)?.into_iter().filter_map(get_download).collect())
    }

    /// Adds the file of each of `feeds` that has a URL to `listing`. A file is initial until its server has answered in
    /// the term of `term_start`. Returns the faults of the failed downloads.
    pub(crate) fn add_downloads(
        &self,
        listing: &mut DirectoryListing,
        feeds: &BTreeMap<String, io::Result<WatchedSettings>>,
        term_start: Option<Duration>,
    ) -> BTreeMap<String, String> {
        let mut faults = BTreeMap::new();
        for (name, settings) in feeds.iter().filter_map(|(name, settings)| Some((name, settings.as_ref().ok()?))) {
            let Some(download) = &settings.download else { continue };
            let (path, state) = self.downloader.find_download(&download.url);
            let error = state.describe_error(download.timeout);
            faults.extend(error.map(|error| (name.clone(), format!("unreachable: its download has failed: {error}"))));
            let file = if listing.files.contains_key(name) {
                Err(io::Error::other("it has both a `url` and a file in feed_directory; remove one"))
            } else {
                let result =
                    self.access.run_operation(&path, self.timing.metadata_timeout, |path, _| FeedFile::inspect(path));
                result.and_then(|file| {
                    file.ok().flatten().ok_or(io::Error::other("this publisher has not downloaded it yet"))
                })
            };
            let file = file.map(|file| FeedFile { transfer: state.get_transfer(&file), ..file });
            listing.files.insert(name.clone(), file);
            listing
                .initial_names
                .extend((term_start.is_none() || term_start != state.term_start).then(|| name.clone()));
        }
        faults
    }

    /// Returns text that changes whenever an import of `file` may give another result.
    pub(crate) fn compute_fingerprint(&self, file: &FeedFile, settings: &WatchedSettings) -> String {
        // With `publisher_id`, a successor becomes the importer of a shared directory too.
        let inputs = (
            env!("CARGO_PKG_VERSION"),
            IMPORT_REVISION,
            self.options.allow_public_suffixes,
            self.publisher_id,
            file.identity,
            file.transfer,
            settings,
        );
        blake3::hash(format!("{inputs:?}").as_bytes()).to_string()
    }

    /// Waits until the last write to `file`, which was listed at `listing_time`, is `debounce_interval` old.
    pub(crate) fn debounce_file(&self, file: &FeedFile, listing_time: Instant) {
        let (seconds, nanoseconds) = file.modification_time;
        let age = UNIX_EPOCH
            .elapsed()
            .ok()
            .and_then(|now| now.checked_sub(Duration::new(seconds.max(0) as u64, nanoseconds as u32)));
        std::thread::sleep(
            self.timing.debounce_interval.saturating_sub(age.unwrap_or_default().max(listing_time.elapsed())),
        );
    }

    /// Parses `file` at the time `unix_seconds` for a list with `max_records`, unless it has changed since it was listed.
    pub(crate) fn import_file(
        &self,
        (name, file): (&str, &FeedFile),
        settings: &WatchedSettings,
        allow_empty: bool,
        (max_records, unix_seconds): (u64, u64),
    ) -> Result<(ParsedFile, Contents), FileRefusal> {
        let now = UNIX_EPOCH + Duration::from_secs(unix_seconds);
        let options =
            ImportOptions { settings: settings.import.clone(), allow_empty, max_records, now, ..self.options.clone() };
        let create_refusal = |error: io::Error| FileRefusal { cause: error.to_string(), is_permanent: false };
        let file_digest = self.read_digest(name, file).map_err(create_refusal)?;
        let result = self.read_file(file, move |file, report_progress| {
            import_files(std::slice::from_ref(&file.path), &options, report_progress)
        });
        let result = result.map_err(create_refusal)?;
        let mut import = result.map_err(|error| FileRefusal {
            cause: match &error.reason {
                reason @ RefusalReason::Empty => format!(
                    "{reason}; only if the feed is really empty, run `feeds accept` to remove all of its entries"
                ),
                reason if reason.get_hint().is_some() => {
                    format!("{reason} under [{name:?}] in {SETTINGS_FILE_NAME}")
                }
                reason => reason.to_string(),
            },
            is_permanent: !matches!(error.reason, RefusalReason::Io(_)),
        })?;
        for entry in import.skipped.iter().take(MAX_LOGGED_ENTRIES) {
            tracing::warn!("skipped {}", entry.to_string().escape_debug());
        }
        if let Some(entry) = import.warnings.first() {
            let (count, first) = (import.warning_count, entry.to_string());
            tracing::warn!("{count} lines name more than is listed; the first is {}", first.escape_debug());
        }
        tracing::info!("parsed {name:?}: {} entries, {} skipped", import.changes.len(), import.skipped_count);
        let summary = &import.files[0];
        let next_change_time = import.next_change_time.and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let parsed = ParsedFile {
            fingerprint: self.compute_fingerprint(file, settings),
            stamp: self.create_stamp(file),
            rules: settings.rules,
            file_digest,
            transfer: file.transfer,
            ending: summary.ending.clone(),
            cancelled_count: summary.cancelled_count,
            cancelled_prefixes: list_cancelled_prefixes(&summary.cancelled_hashes),
            columns: summary.columns.as_ref().map(ToString::to_string),
            next_change_time: next_change_time.map(|time| time.as_secs() + 1),
            expired_hashes: std::mem::take(&mut import.expired_hashes),
            url_digest: settings.download.as_ref().map(|download| download.url.clone()),
            ..ParsedFile::default()
        };
        Ok((parsed, import.into()))
    }
}
