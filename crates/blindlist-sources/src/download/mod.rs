//! Downloads the feeds that have a `url`. Only a response that has arrived without an error replaces a file.

mod connection;

use std::collections::BTreeMap;
use std::error::Error;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use std::{fs, thread};

use blindlist_runtime::{follow_redirects, lock, replace_file_with};
use ureq::http::{HeaderName, HeaderValue, StatusCode, header};
use ureq::tls::{RootCerts, TlsConfig};

use self::connection::ConnectionMonitor;
use crate::feed_files::{FeedFile, FileDigest, Transfer};

/// A TAXII server requires its media type.
const ACCEPTED_TYPES: &str = "*/*, application/taxii+json;version=2.1";
/// A download that outlasts its timeout by this waits for the disk.
const OVERDUE_MARGIN: Duration = Duration::from_secs(30);
/// How often a command checks whether a running request has ended.
const RESERVATION_INTERVAL: Duration = Duration::from_millis(50);

/// How one feed is downloaded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct DownloadSettings {
    /// In the replicated settings, its [`compute_url_digest`].
    pub url: String,
    pub interval: Duration,
    pub timeout: Duration,
    pub max_bytes: u64,
}

/// Names a download. It replaces the URL, which may hold an access token, in the replicated settings.
pub(crate) fn compute_url_digest(name: &str, url: &str) -> String {
    blake3::hash(format!("{name:?} {url:?}").as_bytes()).to_string()
}

/// What this process knows of one download.
#[derive(Clone, Default)]
pub(crate) struct DownloadState {
    /// When the interval has started. `None` makes the next request due at once.
    interval_start: Option<Instant>,
    /// When the running request has started.
    request_start: Option<Instant>,
    /// The publisher's term during which the server has last sent or confirmed the file.
    pub term_start: Option<Duration>,
    /// The headers of a conditional request for the file. Only a whole response sets them.
    conditions: Vec<(HeaderName, HeaderValue)>,
    /// The file of the last response.
    file: Option<FeedFile>,
    /// Its digest, unless it is whole.
    unmarked_digest: Option<FileDigest>,
    /// Why the last request has failed.
    error: Option<String>,
}

impl DownloadState {
    /// Returns what is known of the transfer of `file`, which a later response or an earlier process may have written.
    pub fn get_transfer(&self, file: &FeedFile) -> Transfer {
        let known = self.file.as_ref().filter(|known| known.identity == file.identity);
        known.map_or(Transfer::Unconfirmed, |known| known.transfer)
    }

    /// Returns why the last request has failed, or that the running one has outlasted `timeout`.
    pub fn describe_error(&self, timeout: Duration) -> Option<String> {
        let is_overdue = self.request_start.is_some_and(|start| start.elapsed() > timeout + OVERDUE_MARGIN);
        is_overdue.then(|| "the data directory does not respond".to_owned()).or_else(|| self.error.clone())
    }
}

/// Keeps one file for each URL in a directory of its own.
pub(crate) struct Downloader {
    directory: PathBuf,
    /// By the digest of the URL.
    states: Mutex<BTreeMap<String, DownloadState>>,
}

impl Downloader {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory, states: Mutex::default() }
    }

    /// Returns the path of the download `digest`, and its state.
    pub fn find_download(&self, digest: &str) -> (PathBuf, DownloadState) {
        (self.directory.join(digest), lock(&self.states).get(digest).cloned().unwrap_or_default())
    }

    /// Starts a thread for each of `downloads` that is due at `now` and does not run, and deletes all other files. A new
    /// `term_start` makes all due. Each thread sets `has_new_download` when it ends.
    pub fn start_downloads(
        self: &Arc<Self>,
        downloads: BTreeMap<String, DownloadSettings>,
        term_start: Option<Duration>,
        now: Instant,
        has_new_download: &Arc<AtomicBool>,
    ) -> Vec<JoinHandle<()>> {
        lock(&self.states).retain(|digest, state| downloads.contains_key(digest) || state.request_start.is_some());
        for path in fs::read_dir(&self.directory).into_iter().flatten().flatten().map(|entry| entry.path()) {
            // A running download has a temporary file with the same stem.
            if !path.file_stem().and_then(|stem| stem.to_str()).is_some_and(|stem| downloads.contains_key(stem)) {
                let _ = fs::remove_file(path);
            }
        }
        let start_download = |(digest, settings): (String, DownloadSettings)| {
            let is_due = |state: &DownloadState| {
                state.interval_start.is_none_or(|start| now.saturating_duration_since(start) >= settings.interval)
                    || (term_start.is_some() && term_start != state.term_start)
            };
            let state = self.reserve_request(&digest, is_due)?;
            let (downloader, has_new_download) = (Arc::clone(self), Arc::clone(has_new_download));
            Some(thread::spawn(move || {
                downloader.run_request(digest, &settings, state, (term_start, now));
                has_new_download.store(true, Ordering::Relaxed);
            }))
        };
        downloads.into_iter().filter_map(start_download).collect()
    }

    /// Requests the download `digest` now, and returns whether the request has succeeded. A running request ends first,
    /// unless `is_current` becomes false.
    pub fn request_download(
        &self,
        digest: &str,
        settings: &DownloadSettings,
        (term_start, now): (Option<Duration>, Instant),
        is_current: &dyn Fn() -> bool,
    ) -> bool {
        while is_current() {
            if let Some(state) = self.reserve_request(digest, |_| true) {
                return self.run_request(digest.to_owned(), settings, state, (term_start, now));
            }
            thread::sleep(RESERVATION_INTERVAL);
        }
        false
    }

    /// Marks the download `digest` as running and returns its state, if it `is_due` and does not run yet.
    fn reserve_request(&self, digest: &str, is_due: impl Fn(&DownloadState) -> bool) -> Option<DownloadState> {
        let mut states = lock(&self.states);
        let state = states.entry(digest.to_owned()).or_default();
        (state.request_start.is_none() && is_due(state)).then(|| {
            state.request_start = Some(Instant::now());
            state.clone()
        })
    }

    /// Returns whether the request has succeeded.
    fn run_request(
        &self,
        digest: String,
        settings: &DownloadSettings,
        mut state: DownloadState,
        (term_start, now): (Option<Duration>, Instant),
    ) -> bool {
        let result = self.download_file(&self.directory.join(&digest), settings, &mut state);
        (state.error, state.request_start) = (result.err().map(|error| error.to_string()), None);
        let has_succeeded = state.error.is_none();
        if has_succeeded {
            state.term_start = term_start;
        }
        // The next poll repeats a request that has failed, or may have been interrupted.
        let is_confirmed = state.file.as_ref().is_some_and(|file| file.transfer != Transfer::Unconfirmed);
        state.interval_start = (has_succeeded && is_confirmed).then_some(now);
        lock(&self.states).insert(digest, state);
        has_succeeded
    }

    fn download_file(
        &self,
        path: &Path,
        settings: &DownloadSettings,
        state: &mut DownloadState,
    ) -> Result<(), Box<dyn Error>> {
        let (start, mut connection) = (Instant::now(), ConnectionMonitor::default());
        let conditions = if path.exists() { &state.conditions[..] } else { &[] };
        let response = follow_redirects(None, &settings.url, |uri, proxy| {
            let config = ureq::Agent::config_builder()
                .tls_config(TlsConfig::builder().root_certs(RootCerts::PlatformVerifier).build())
                .https_only(!settings.url.starts_with("http://"))
                .max_redirects(0)
                .proxy(proxy)
                .accept(ACCEPTED_TYPES)
                .accept_encoding("identity")
                .timeout_global(Some(settings.timeout.saturating_sub(start.elapsed())));
            connection = ConnectionMonitor::default();
            let request = connection.create_agent(config.build()).get(uri);
            conditions.iter().fold(request, |request, (name, value)| request.header(name, value)).call()
        });
        let (parts, body) = response?.into_parts();
        match parts.status {
            StatusCode::OK => {}
            StatusCode::NOT_MODIFIED if path.exists() => return Ok(()),
            status => return Err(format!("http status: {}", status.as_u16()).into()),
        }
        fs::create_dir_all(&self.directory)?;
        let last_modified = parts.headers.get(header::LAST_MODIFIED);
        replace_file_with(path, |path| {
            let (mut file, max_bytes) = (fs::File::create_new(path)?, settings.max_bytes);
            if io::copy(&mut body.into_reader().take(max_bytes.saturating_add(1)), &mut file)? > max_bytes {
                return Err(io::Error::other(format!("the response exceeds max_download_bytes, which is {max_bytes}")));
            }
            let time = last_modified.and_then(|value| httpdate::parse_http_date(value.to_str().ok()?).ok());
            time.map_or(Ok(()), |time| file.set_modified(time)).map(|()| file)
        })?;
        state.conditions.clear();
        let mut file = FeedFile::from_metadata(path, &path.metadata()?);
        let previous_digest = state.unmarked_digest.take();
        if connection.has_ended() {
            state.unmarked_digest = Some(file.compute_digest(&|_| {})?);
            file.transfer =
                if state.unmarked_digest == previous_digest { Transfer::Unknown } else { Transfer::Unconfirmed };
        } else {
            let conditions =
                [(header::IF_NONE_MATCH, parts.headers.get(header::ETAG)), (header::IF_MODIFIED_SINCE, last_modified)];
            state.conditions.extend(conditions.into_iter().filter_map(|(name, value)| Some((name, value?.clone()))));
            file.transfer = Transfer::Whole;
        }
        state.file = Some(file);
        Ok(())
    }
}
