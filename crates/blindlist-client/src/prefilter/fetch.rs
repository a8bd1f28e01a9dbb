//! The interface between the loader and a network stack.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::time::Duration;
use std::{fmt, io};

use blindlist_runtime::{Disk, lock};

use super::{DownloadError, DownloadFault, RateMeter};

/// A response fails if this passes without [`MIN_PROGRESS_BYTES`], so the slowest usable link has 6.6 kbit/s.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_PROGRESS_BYTES: u64 = 8 << 10;
/// How often a reader that waits checks whether its download is cancelled.
const CANCEL_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// [`FetchResponse::copy_body`] reads no further ahead of the loader.
const MAX_BUFFERED_BYTES: usize = 512 << 10;

/// Downloads the static prefilter files with the program's own network stack, proxies, roots and metering rules.
///
/// The library decides what to request and when, verifies every byte, and handles timeouts and retries. Send no cookies
/// or credentials and use no HTTP cache: a mirror could recognise the device by them. Delay no request according to
/// the user's activity. Calls come from the client's download thread.
pub trait Fetcher: Send + Sync {
    /// Starts a GET request and returns. Any thread may then fill `response`. Up to eight requests run at a time.
    fn start_fetch(&self, request: FetchRequest, response: FetchResponse);

    /// Called after a change of network. Close the connections to the mirrors and forget their TLS sessions.
    fn reset_connections(&self) {}
}

impl fmt::Debug for dyn Fetcher {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Fetcher")
    }
}

/// A request for a static prefilter file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FetchRequest {
    /// One of the filter sources, a slash and the file's name.
    pub url: String,
    /// The part of the file to request with a `Range` header, if not all of it.
    pub range: Option<Range<u64>>,
    /// An upper bound of the size of the whole file, for metering rules.
    pub max_size: u64,
}

impl FetchRequest {
    /// Returns the last segment of `url`.
    pub fn get_file_name(&self) -> &str {
        self.url.rsplit('/').next().unwrap_or_default()
    }

    /// Returns the value of the `Range` header, if the request has one.
    pub fn get_range_header(&self) -> Option<String> {
        self.range.as_ref().map(|range| format!("bytes={}-{}", range.start, range.end - 1))
    }
}

#[derive(Default)]
struct PipeState {
    /// The offset of the request's range.
    offset: u64,
    /// The bytes before the range that a server without range support has yet to send.
    skipped_size: u64,
    /// The bytes of the range that have not arrived.
    remaining_size: u64,
    received_size: u64,
    is_whole_file: bool,
    buffer: VecDeque<u8>,
    /// Set once, by either end.
    outcome: Option<Result<(), DownloadError>>,
}

#[derive(Default)]
struct Pipe {
    state: Mutex<PipeState>,
    changed: Condvar,
}

impl Pipe {
    fn close(&self, outcome: Result<(), DownloadError>) {
        lock(&self.state).outcome.get_or_insert(outcome);
        self.changed.notify_all();
    }
}

/// Receives the response to a [`FetchRequest`]. Dropping it ends the body.
pub struct FetchResponse(Arc<Pipe>);

impl FetchResponse {
    /// Reports the HTTP status after all redirects, before the body. `retry_after` is the header of that name.
    pub fn set_status(&self, status: u16, retry_after: Option<Duration>) {
        let fault = match status {
            200 => {
                let mut state = lock(&self.0.state);
                return (state.skipped_size, state.is_whole_file) = (state.offset, true);
            }
            206 => return,
            _ if retry_after.is_some() => DownloadFault::Deferred,
            404 | 410 => DownloadFault::Missing,
            408 | 429 | 500.. => DownloadFault::Unreachable,
            _ => DownloadFault::Rejected,
        };
        self.0.close(Err(DownloadError {
            retry_after,
            ..DownloadError::new(fault, format_args!("HTTP status {status}"))
        }));
    }

    /// Appends to the decompressed body, without blocking. Returns false if the request is no longer needed.
    pub fn write_body(&self, bytes: &[u8]) -> bool {
        let mut state = lock(&self.0.state);
        if state.outcome.is_some() {
            return false;
        }
        let (skipped, rest) = bytes.split_at(state.skipped_size.min(bytes.len() as u64) as usize);
        let (accepted, excess) = rest.split_at(state.remaining_size.min(rest.len() as u64) as usize);
        state.skipped_size -= skipped.len() as u64;
        state.remaining_size -= accepted.len() as u64;
        state.received_size += bytes.len() as u64;
        state.buffer.extend(accepted);
        self.0.changed.notify_all();
        excess.is_empty()
    }

    /// Ends a request that has failed or that the program refuses. `cause` appears in the log.
    pub fn report_failure(&self, fault: DownloadFault, cause: impl fmt::Display) {
        self.0.close(Err(DownloadError::new(fault, cause)));
    }

    /// Writes all of `body`, at the pace at which the loader consumes it.
    pub(crate) fn copy_body(&self, mut body: impl io::Read) -> io::Result<()> {
        let mut buffer = vec![0; 64 << 10];
        while let size @ 1.. = body.read(&mut buffer)?
            && self.write_body(&buffer[..size])
        {
            let is_full = |state: &mut PipeState| state.outcome.is_none() && state.buffer.len() >= MAX_BUFFERED_BYTES;
            drop(self.0.changed.wait_while(lock(&self.0.state), is_full));
        }
        Ok(())
    }
}

impl Drop for FetchResponse {
    fn drop(&mut self) {
        self.0.close(Ok(()));
    }
}

/// The loader's end of a [`FetchResponse`]. Dropping it cancels the request.
pub(crate) struct ResponseReader {
    pipe: Arc<Pipe>,
    url: String,
}

impl ResponseReader {
    pub fn start(fetcher: &dyn Fetcher, request: FetchRequest) -> Self {
        let range = request.range.clone().unwrap_or(0..request.max_size);
        let state = PipeState { offset: range.start, remaining_size: range.end - range.start, ..PipeState::default() };
        let reader = Self { pipe: Arc::new(Pipe { state: state.into(), ..Pipe::default() }), url: request.url.clone() };
        fetcher.start_fetch(request, FetchResponse(Arc::clone(&reader.pipe)));
        reader
    }

    /// Returns the next `size` bytes of the requested range, or fewer if the body ends first.
    pub fn read_bytes(&self, size: u64, is_cancelled: &dyn Fn() -> bool) -> Result<Vec<u8>, DownloadError> {
        self.read_metered_bytes(size, is_cancelled, &RateMeter::default())
    }

    /// Like [`read_bytes`](Self::read_bytes), and fails if `meter` finds the source too slow.
    pub fn read_metered_bytes(
        &self,
        size: u64,
        is_cancelled: &dyn Fn() -> bool,
        meter: &RateMeter,
    ) -> Result<Vec<u8>, DownloadError> {
        let (mut bytes, mut idle_time) = (Vec::with_capacity(size as usize), Duration::ZERO);
        let mut progress_size = 0;
        loop {
            if is_cancelled() {
                return Err(self.create_error(DownloadFault::Unreachable, "the download was cancelled"));
            }
            let (state, missing_size) = (lock(&self.pipe.state), size as usize - bytes.len());
            let is_idle = |state: &mut PipeState| {
                state.outcome.is_none() && state.buffer.len() < missing_size && state.received_size < progress_size
            };
            let result = self.pipe.changed.wait_timeout_while(state, CANCEL_POLL_INTERVAL, is_idle);
            let (mut state, wait) = result.unwrap_or_else(PoisonError::into_inner);
            if wait.timed_out() {
                idle_time += CANCEL_POLL_INTERVAL;
                if idle_time >= STALL_TIMEOUT {
                    let cause = format!("fewer than {MIN_PROGRESS_BYTES} bytes have arrived in {STALL_TIMEOUT:?}");
                    return Err(self.create_error(DownloadFault::Stalled, cause));
                }
                if let Some(byte_rate) = meter.record_wait(CANCEL_POLL_INTERVAL) {
                    let cause = format!("only {byte_rate} bytes arrive in a second");
                    return Err(self.create_error(DownloadFault::Stalled, cause));
                }
                continue;
            }
            (idle_time, progress_size) = (Duration::ZERO, state.received_size + MIN_PROGRESS_BYTES);
            let taken_size = missing_size.min(state.buffer.len());
            bytes.extend_from_slice(&state.buffer.make_contiguous()[..taken_size]);
            state.buffer.drain(..taken_size);
            meter.record_bytes(taken_size as u64);
            self.pipe.changed.notify_all();
            match &state.outcome {
                _ if taken_size == missing_size => return Ok(bytes),
                Some(Ok(())) => return Ok(bytes),
                Some(Err(error)) => {
                    return Err(DownloadError {
                        retry_after: error.retry_after,
                        ..self.create_error(error.fault, error)
                    });
                }
                None => {}
            }
        }
    }

    pub fn create_error(&self, fault: DownloadFault, cause: impl fmt::Display) -> DownloadError {
        DownloadError::new(fault, format_args!("{}: {cause}", self.url))
    }

    /// Returns the size of the body so far, read or not.
    pub fn get_received_size(&self) -> u64 {
        lock(&self.pipe.state).received_size
    }

    pub fn has_ended(&self) -> bool {
        lock(&self.pipe.state).outcome.is_some()
    }

    /// Returns whether the server has answered with status 200, whatever range was requested.
    pub fn is_whole_file(&self) -> bool {
        lock(&self.pipe.state).is_whole_file
    }
}

impl Drop for ResponseReader {
    fn drop(&mut self) {
        self.pipe.close(Ok(()));
    }
}

/// Answers each request from a [`Disk`] before it returns, as a simulator needs.
pub struct DiskFetcher(pub Arc<dyn Disk>);

impl Fetcher for DiskFetcher {
    fn start_fetch(&self, request: FetchRequest, response: FetchResponse) {
        let offset = request.range.as_ref().map_or(0, |range| range.start as usize);
        match self.0.read_file(request.get_file_name()) {
            Ok(contents) => _ = response.write_body(contents.get(offset..).unwrap_or_default()),
            Err(error) => response.report_failure(DownloadFault::from(&error), error),
        }
    }
}
