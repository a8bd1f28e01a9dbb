//! Decides which static prefilter files to fetch, from where, and when.
//!
//! Every decision is a function of time, of the list's history and of the sources' answers, never of a check.

use std::io::{self, Cursor, ErrorKind, Read};
use std::sync::Arc;
use std::time::Duration;

use blindlist_protocol::FilterFile;
use blindlist_runtime::{Disk, Now, Time};

use crate::prefilter::FileHeader;
use crate::{Checker, FilterError, VerifiedFilterFile};

const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// A client takes installed files within this time. Until then its status still asks for them.
const INSTALL_TIME: Duration = Duration::from_millis(1250);
/// How long a delta may be missing before a snapshot replaces a prefilter that is in use. A web server may lag behind
/// the operators, and the snapshot is thousands of times larger.
const MISSING_DELTA_TIMEOUT: Duration = Duration::from_secs(30);
/// One pass fetches no further delta after this many bytes, which bounds the deltas that wait in memory.
const MAX_PASS_BYTES: u64 = 2 << 20;

/// One place that has the static prefilter files.
pub trait FilterSource {
    /// Opens the file `name` at the byte `offset`. Fails with [`ErrorKind::NotFound`] if there is no such file.
    fn open_file(&self, name: &str, offset: u64) -> io::Result<Box<dyn Read>>;

    /// Returns the limit of the backoff after failures.
    fn get_max_retry_interval(&self) -> Duration;
}

impl FilterSource for Arc<dyn Disk> {
    fn open_file(&self, name: &str, offset: u64) -> io::Result<Box<dyn Read>> {
        let mut reader = Cursor::new(self.read_file(name)?);
        reader.set_position(offset);
        Ok(Box::new(reader))
    }

    fn get_max_retry_interval(&self) -> Duration {
        MIN_RETRY_INTERVAL
    }
}

/// Why a pass has fetched nothing.
#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    /// No source has a valid file. This is the error of one of them.
    #[error("cannot load {name}: {cause}")]
    File {
        /// The name of the file.
        name: String,
        /// The failure.
        cause: FilterError,
    },
    /// The sources lag behind the operators.
    #[error("the newest prefilter file is of version {0}, which the client has")]
    NotNewer(u64),
}

impl LoadError {
    /// Returns whether the source has not answered, so that it may well have the file.
    fn is_transient(&self) -> bool {
        matches!(self, Self::File { cause: FilterError::Io(error), .. } if error.kind() != ErrorKind::NotFound)
    }
}

/// Brings a client's prefilter up to date when its lane cannot: by deltas, and by a snapshot only if one is missing.
pub struct FilterLoader<Source> {
    /// The one that last delivered a file is first.
    sources: Vec<Source>,
    /// The client's prefilter version when it began to need a file, and that time.
    need: Option<(Option<u64>, Time)>,
    retry_time: Time,
    retry_interval: Duration,
}

impl<Source: FilterSource> FilterLoader<Source> {
    /// Returns a loader that tries `sources` in order.
    pub fn new(sources: Vec<Source>) -> Self {
        Self { sources, need: None, retry_time: Time(0), retry_interval: MIN_RETRY_INTERVAL }
    }

    /// Returns when to call [`update_filter`](Self::update_filter) again, unless the status changes earlier.
    pub fn get_retry_time(&self) -> Option<Time> {
        self.need.map(|_| self.retry_time)
    }

    /// Ends the backoff, after a change of network.
    pub fn reset_backoff(&mut self) {
        (self.retry_time, self.retry_interval) = (Time(0), MIN_RETRY_INTERVAL);
    }

    /// Fetches and installs files if the client of `checker` needs one and no backoff applies. Blocks meanwhile.
    pub fn update_filter(&mut self, checker: &Checker, read_clock: impl Fn() -> Now) -> Result<(), LoadError> {
        let now = read_clock();
        let status = checker.get_status(now);
        if !status.needs_filter_file {
            self.need = None;
            return Ok(());
        }
        if self.need.is_none_or(|(version, _)| version != status.filter_version) {
            self.need = Some((status.filter_version, now.time));
            self.reset_backoff();
        }
        if now.time < self.retry_time {
            return Ok(());
        }
        let is_in_use = status.version.is_some() && status.version == status.filter_version;
        let allows_snapshot =
            !is_in_use || self.need.is_some_and(|(_, start)| now.time - start >= MISSING_DELTA_TIMEOUT);
        let mut files = Vec::new();
        let result = self.fetch_files(checker, now, status.filter_version, allows_snapshot, &mut files);
        files.into_iter().for_each(|file| checker.install_verified_file(file));
        let max_interval = self.sources.iter().map(Source::get_max_retry_interval).max().unwrap_or_default();
        let interval = if result.is_ok() { self.retry_interval.max(INSTALL_TIME) } else { self.retry_interval };
        (self.retry_time, self.retry_interval) = (read_clock().time + interval, (2 * interval).min(max_interval));
        result
    }

    /// Appends to `files` what leads from the prefilter `version` towards the newest one. Fails if that is nothing.
    pub fn fetch_files(
        &mut self,
        checker: &Checker,
        now: Now,
        version: Option<u64>,
        allows_snapshot: bool,
        files: &mut Vec<VerifiedFilterFile>,
    ) -> Result<(), LoadError> {
        let mut file = match version.map(|parent| self.fetch_delta(checker, now, parent)) {
            Some(Ok(delta)) => delta,
            Some(Err(error)) if error.is_transient() || !allows_snapshot => return Err(error),
            _ => self.try_sources(|source| fetch_snapshot(source, checker, now, version))?,
        };
        let mut byte_count = 0;
        loop {
            let number = file.get_version_number();
            byte_count += file.version.manifest().filter.map_or(0, |digests| digests.delta_size);
            files.push(file);
            match (byte_count < MAX_PASS_BYTES).then(|| self.fetch_delta(checker, now, number)) {
                Some(Ok(delta)) => file = delta,
                _ => return Ok(()),
            }
        }
    }

    fn fetch_delta(&mut self, checker: &Checker, now: Now, parent: u64) -> Result<VerifiedFilterFile, LoadError> {
        let name = FilterFile::get_delta_name(parent);
        self.try_sources(|source| {
            let result = source.open_file(&name, 0).map_err(FilterError::Io);
            let result = result.and_then(|reader| checker.verify_file(now, reader, Some(parent)));
            result.map_err(|cause| LoadError::File { name: name.clone(), cause })
        })
    }

    /// Returns the first file that `fetch` gets. An answer that there is none outranks a source that did not answer.
    fn try_sources(
        &mut self,
        fetch: impl Fn(&Source) -> Result<VerifiedFilterFile, LoadError>,
    ) -> Result<VerifiedFilterFile, LoadError> {
        let mut errors = Vec::new();
        for index in 0..self.sources.len() {
            match fetch(&self.sources[index]) {
                Ok(file) => {
                    self.sources[..=index].rotate_right(1);
                    return Ok(file);
                }
                Err(error) => errors.push(error),
            }
        }
        let no_source =
            || LoadError::File { name: "a file".into(), cause: io::Error::other("there is no source").into() };
        Err(errors.into_iter().min_by_key(LoadError::is_transient).unwrap_or_else(no_source))
    }
}

/// Reads no more than the header of a snapshot that is not newer than `version`.
fn fetch_snapshot(
    source: &impl FilterSource,
    checker: &Checker,
    now: Now,
    version: Option<u64>,
) -> Result<VerifiedFilterFile, LoadError> {
    let (shared, name) = (checker.get_shared(), FilterFile::SNAPSHOT_NAME);
    let add_name = |cause| LoadError::File { name: name.into(), cause };
    let reader = source.open_file(name, 0).map_err(FilterError::Io).map_err(add_name)?;
    let (header, payload) = FileHeader::read(&shared.trust, now, reader, None).map_err(add_name)?;
    let (number, header_size) = (header.version.id().number, header.size);
    if Some(number) <= version {
        return Err(LoadError::NotNewer(number));
    }
    let resume = |offset| source.open_file(name, header_size + offset).map(Some);
    header.read_payload(&shared, payload, resume).map_err(add_name)
}
