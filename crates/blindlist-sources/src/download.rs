//! Downloads the feeds that have a `url`. Only a response that has arrived without an error replaces a file.

use std::collections::BTreeMap;
use std::error::Error;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;
use std::{fs, thread};

use blindlist_runtime::{lock, replace_file_with};
use ureq::http::{HeaderName, HeaderValue, StatusCode, Version, header};
use ureq::tls::{RootCerts, TlsConfig};

use crate::feed_files::FeedFile;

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
    /// When the next request is due, in Unix seconds.
    due_time: u64,
    /// The publisher's term during which the server has last sent or confirmed the file.
    pub term_start: Option<Duration>,
    /// The headers of a conditional request for the file.
    conditions: Vec<(HeaderName, HeaderValue)>,
    /// The file, if its response has marked its end. One that only closes its connection may be truncated.
    pub whole_file: Option<FeedFile>,
    /// Why the last request has failed.
    pub error: Option<String>,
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

    /// Requests each of `downloads` that is due, concurrently, and deletes all other files. Returns whether any was due.
    /// A new `term_start` makes all due.
    pub fn run_downloads(
        &self,
        downloads: &BTreeMap<String, DownloadSettings>,
        term_start: Option<Duration>,
        unix_seconds: u64,
    ) -> bool {
        lock(&self.states).retain(|digest, _| downloads.contains_key(digest));
        for entry in fs::read_dir(&self.directory).into_iter().flatten().flatten() {
            if !entry.file_name().to_str().is_some_and(|name| downloads.contains_key(name)) {
                let _ = fs::remove_file(entry.path());
            }
        }
        let is_due = |(digest, _): &(&String, _)| {
            let state = self.find_download(digest).1;
            state.due_time <= unix_seconds || (term_start.is_some() && term_start != state.term_start)
        };
        let due_downloads: Vec<_> = downloads.iter().filter(is_due).collect();
        thread::scope(|scope| {
            for &(digest, settings) in &due_downloads {
                scope.spawn(move || {
                    let (path, mut state) = self.find_download(digest);
                    state.error = self.download_file(&path, settings, &mut state).err().map(|error| error.to_string());
                    // The next poll repeats a failed request.
                    if state.error.is_none() {
                        state.due_time = unix_seconds.saturating_add(settings.interval.as_secs());
                        state.term_start = term_start;
                    }
                    lock(&self.states).insert(digest.clone(), state);
                });
            }
        });
        !due_downloads.is_empty()
    }

    fn download_file(
        &self,
        path: &Path,
        settings: &DownloadSettings,
        state: &mut DownloadState,
    ) -> Result<(), Box<dyn Error>> {
        let config = ureq::Agent::config_builder()
            .tls_config(TlsConfig::builder().root_certs(RootCerts::PlatformVerifier).build())
            .https_only(!settings.url.starts_with("http://"))
            .accept_encoding("identity")
            .timeout_global(Some(settings.timeout));
        let mut request = config.build().new_agent().get(&settings.url);
        for (name, value) in state.conditions.iter().filter(|_| path.exists()) {
            request = request.header(name, value);
        }
        let (parts, body) = request.call()?.into_parts();
        match parts.status {
            StatusCode::OK => {}
            StatusCode::NOT_MODIFIED if path.exists() => return Ok(()),
            status => return Err(format!("http status: {}", status.as_u16()).into()),
        }
        // HTTP/1.0 has no chunks, so that header does not delimit its body.
        let coding = parts.headers.get(header::TRANSFER_ENCODING).filter(|_| parts.version >= Version::HTTP_11);
        let is_chunked = coding.is_some_and(|value| value.as_bytes().eq_ignore_ascii_case(b"chunked"));
        let is_whole = is_chunked || body.content_length().is_some();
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
        let conditions =
            [(header::IF_NONE_MATCH, parts.headers.get(header::ETAG)), (header::IF_MODIFIED_SINCE, last_modified)];
        state.conditions = conditions.into_iter().filter_map(|(name, value)| Some((name, value?.clone()))).collect();
        state.whole_file = FeedFile::inspect(path)?.filter(|_| is_whole);
        Ok(())
    }
}
