//! The agent's local API: JSON lines on a Unix socket, with any number of checks in flight.

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, BufReader};
use std::num::NonZeroUsize;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use blindlist_client::{CheckReport, DownloadFault, Protection, RefusalCode, StorageFault, Suspicion, ThreatType};
use blindlist_runtime::{Time, read_clock};
use blindlist_url::CanonicalUrl;
use serde::{Deserialize, Serialize};

use crate::local_socket::{connect_socket, read_message, write_message};

/// The agent stops reading from a connection that has this many unanswered checks.
pub const MAX_PENDING_CHECKS: usize = 1024;
/// The agent also stops reading from a connection whose unanswered requests have this many bytes.
pub const MAX_PENDING_BYTES: usize = 16 << 20;
/// [`CheckStream`] takes no input while it holds this many bytes of URLs. JSON needs up to 6 bytes for each.
const MAX_STREAM_BYTES: usize = MAX_PENDING_BYTES / 8;
/// How much longer than its own check timeout the agent may be silent.
const RESPONSE_MARGIN: Duration = Duration::from_secs(10);

/// A line to the agent other than a [`Request`].
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(tag = "command", rename_all = "snake_case")]
pub enum Command {
    /// Asks for an [`Event::Status`] now, and at each change of the protection, the version or the prefilter.
    WatchStatus {
        /// Also asks for [`Event::Waiting`], from now on.
        #[serde(default)]
        reports_waits: bool,
    },
    /// Withdraws the unsent lookups of a check of this connection. Its result, usually `cancelled`, still follows.
    Cancel {
        /// That of the [`Request`].
        id: u64,
    },
}

/// One check.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Request {
    /// Is repeated in the events of this check.
    pub id: u64,
    /// The URL.
    pub url: UrlBytes,
    /// Separates callers within one connection, such as the sites of a browser. Connections are always separate.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub caller: String,
}

/// A URL as a JSON string or, if it is not UTF-8, as `{"hex":".."}`.
#[derive(Clone, Serialize, Deserialize)]
#[serde(untagged)]
#[allow(missing_docs, reason = "the type describes the variants")]
pub enum UrlBytes {
    Text(String),
    Binary {
        #[serde(with = "hex")]
        hex: Vec<u8>,
    },
}

impl UrlBytes {
    /// Returns the bytes of the URL.
    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Text(text) => text.as_bytes(),
            Self::Binary { hex } => hex,
        }
    }

    /// Returns the URL for display, with U+FFFD for bytes that are not UTF-8.
    pub fn to_text(&self) -> String {
        String::from_utf8_lossy(self.as_bytes()).into_owned()
    }
}

impl From<Vec<u8>> for UrlBytes {
    fn from(bytes: Vec<u8>) -> Self {
        String::from_utf8(bytes).map_or_else(|error| Self::Binary { hex: error.into_bytes() }, Self::Text)
    }
}

/// The SHA-256 of an expression that the prefilter has matched, in hexadecimal.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ExpressionHash(#[serde(with = "hex")] pub [u8; 32]);

/// A line from the agent.
#[derive(Clone, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
#[allow(missing_docs, reason = "the variants describe the fields")]
pub enum Event {
    /// The first line: the lookups that one caller may queue, the timeout of a check, which new versions can double, and
    /// the longest time of one lookup that is neither queued behind another nor repeated.
    Hello {
        queue_capacity: usize,
        check_timeout_ms: u64,
        #[serde(default)]
        lookup_time_ms: u64,
        /// The most slots that a whole record takes, by default 1.
        stripe_count: Option<NonZeroUsize>,
    },
    /// See [`Command::WatchStatus`] and [`ClientStatus`](blindlist_client::ClientStatus).
    Status {
        protection: Protection,
        version: Option<u64>,
        /// The version of the prefilter that checks meet.
        filter_version: Option<u64>,
        list_age_seconds: Option<u64>,
        download_fault: Option<DownloadFault>,
        storage_fault: Option<StorageFault>,
    },
    /// The prefilter matched or, with `version` and `expression`, the URL is verified to be listed. The result follows.
    Suspected {
        id: u64,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        version: Option<u64>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        expression: Option<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        threat_type: Option<ThreatType>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        filter_matches: Vec<ExpressionHash>,
    },
    /// See [`CheckProgress::Waiting`](blindlist_client::CheckProgress::Waiting) and [`Command::WatchStatus`].
    Waiting { id: u64 },
    /// The last event of a check. An answer's version expires `valid_ms` after the agent has read the request.
    Result {
        id: u64,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        valid_ms: Option<u64>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        filter_matches: Vec<ExpressionHash>,
        #[serde(flatten)]
        report: CheckReport,
    },
    /// A request was malformed. The agent answers the earlier ones and closes the connection.
    Error { message: String },
}

/// Limits the lookups in flight, so that a long input neither overflows the agent's queue nor times out in it.
///
/// The size follows latency and overflows, because other callers take an unknown share of the slots and the queue.
#[derive(Default)]
struct Window {
    size: usize,
    max_size: usize,
    target_latency: Duration,
    used: usize,
}

impl Window {
    fn new(queue_capacity: usize, check_timeout: Duration) -> Self {
        Self { size: queue_capacity / 8, max_size: queue_capacity, target_latency: check_timeout * 3 / 5, used: 0 }
    }

    fn has_capacity(&self, lookup_count: usize) -> bool {
        self.used == 0 || self.used + lookup_count <= self.size
    }

    fn release(&mut self, lookup_count: usize, latency: Duration) {
        self.used -= lookup_count;
        let size = if latency < self.target_latency {
            self.size + lookup_count
        } else {
            self.size - self.size.min(lookup_count)
        };
        self.size = size.min(self.max_size);
    }
}

struct PendingCheck {
    request: Request,
    lookup_count: usize,
    start: Time,
    suspicion: Suspicion,
    report: Option<CheckReport>,
    /// The expiry of the answer in `report`.
    valid_until: Option<Time>,
}

/// The results of a stream of URLs, in input order. If the agent is or becomes unreachable, they are refusals.
pub struct CheckStream {
    urls: Receiver<Vec<u8>>,
    socket_path: PathBuf,
    connection: io::Result<BufReader<UnixStream>>,
    /// The earliest time of the next attempt to connect.
    retry_time: Instant,
    window: Window,
    pending: VecDeque<PendingCheck>,
    /// The total size of the URLs of `pending`.
    pending_size: usize,
    /// The ID of the first of `pending`.
    first_id: u64,
    /// The IDs of the pending checks that wait for room in the window.
    unsent_ids: BTreeSet<u64>,
}

impl CheckStream {
    /// Connects to the agent at `socket_path`. The stream ends after the last sender of `urls` is dropped.
    pub fn new(socket_path: &Path, urls: Receiver<Vec<u8>>) -> Self {
        let start = Instant::now();
        let (connection, window) = Self::open_connection(socket_path);
        Self {
            urls,
            socket_path: socket_path.to_owned(),
            connection,
            retry_time: Instant::now() + start.elapsed(),
            window,
            pending: VecDeque::new(),
            pending_size: 0,
            first_id: 0,
            unsent_ids: BTreeSet::new(),
        }
    }

    /// Like [`new`](Self::new), for a fixed set of URLs.
    pub fn from_urls(socket_path: &Path, urls: impl IntoIterator<Item = impl Into<Vec<u8>>>) -> Self {
        let (sender, receiver) = std::sync::mpsc::channel();
        urls.into_iter().for_each(|url| sender.send(url.into()).expect("the receiver is in scope"));
        Self::new(socket_path, receiver)
    }

    fn open_connection(socket_path: &Path) -> (io::Result<BufReader<UnixStream>>, Window) {
        let mut window = Window::default();
        let connection = connect_socket(socket_path).and_then(|stream| {
            stream.set_read_timeout(Some(RESPONSE_MARGIN))?;
            stream.set_write_timeout(Some(RESPONSE_MARGIN))?;
            let mut reader = BufReader::new(stream);
            let Some(Event::Hello { queue_capacity, check_timeout_ms, stripe_count, .. }) = read_message(&mut reader)?
            else {
                return Err(io::Error::other("it sent no hello event"));
            };
            let check_timeout = Duration::from_millis(check_timeout_ms);
            window = Window::new(queue_capacity / stripe_count.unwrap_or(NonZeroUsize::MIN), check_timeout);
            reader.get_ref().set_read_timeout(Some(2 * check_timeout + RESPONSE_MARGIN))?;
            Ok(reader)
        });
        (connection, window)
    }

    /// Waits until `connection` has input. The agent's check timeout grows with its tick, so a read timeout is final only
    /// if a new `hello` allows no longer one.
    fn wait_for_event(connection: &mut BufReader<UnixStream>, socket_path: &Path) -> io::Result<()> {
        loop {
            let error = match io::BufRead::fill_buf(connection) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => error,
                result => return result.map(drop),
            };
            let timeout = Self::open_connection(socket_path).0?.get_ref().read_timeout()?;
            if timeout <= connection.get_ref().read_timeout()? {
                return Err(error);
            }
            connection.get_ref().set_read_timeout(timeout)?;
        }
    }

    /// Replaces a connection that has failed, or that the agent has closed. No check may be pending.
    fn restore_connection(&mut self) {
        // An empty write fails if the peer has closed the socket.
        let is_open =
            self.connection.as_mut().is_ok_and(|connection| io::Write::write(connection.get_mut(), &[]).is_ok());
        let start = Instant::now();
        if !is_open && start >= self.retry_time {
            (self.connection, self.window) = Self::open_connection(&self.socket_path);
            // A stopped agent must not cost one timeout for each URL.
            self.retry_time = Instant::now() + start.elapsed();
        }
    }

    /// Moves the next URL to `pending` and returns its ID. Blocks on the input only while no result is due.
    fn accept_url(&mut self) -> Option<u64> {
        let url = match self.pending.len() {
            0 => self.urls.recv().ok().inspect(|_| self.restore_connection())?,
            _ if self.connection.is_err() => return None,
            MAX_PENDING_CHECKS.. => return None,
            _ if self.pending_size >= MAX_STREAM_BYTES => return None,
            _ => self.urls.try_recv().ok()?,
        };
        self.pending_size += url.len();
        let lookup_count = CanonicalUrl::parse(&url).map_or(1, |url| url.count_expressions());
        let id = self.first_id + self.pending.len() as u64;
        let request = Request { id, url: url.into(), caller: String::new() };
        self.pending.push_back(PendingCheck {
            request,
            lookup_count,
            start: Time(0),
            suspicion: Suspicion::default(),
            report: None,
            valid_until: None,
        });
        Some(id)
    }

    /// Queues every check with an expired answer again, and returns `true`, if the first is one of them.
    fn discard_expired_answers(&mut self) -> bool {
        let now = read_clock().time;
        let is_expired = |check: &PendingCheck| check.valid_until.is_some_and(|time| now >= time);
        if !self.pending.front().is_some_and(is_expired) {
            return false;
        }
        for (id, check) in (self.first_id..).zip(&mut self.pending).filter(|(_, check)| is_expired(check)) {
            check.suspicion =
                check.report.take().map_or(check.suspicion, |report| check.suspicion.merge(report.get_suspicion()));
            check.valid_until = None;
            self.unsent_ids.insert(id);
        }
        true
    }

    /// Sends the checks that fit the window, oldest first.
    fn fill_window(&mut self) {
        while let Some(id) = self.unsent_ids.pop_first().or_else(|| self.accept_url()) {
            let Ok(connection) = &mut self.connection else { continue };
            let check = &mut self.pending[(id - self.first_id) as usize];
            if !self.window.has_capacity(check.lookup_count) {
                self.unsent_ids.insert(id);
                return;
            }
            self.window.used += check.lookup_count;
            check.start = read_clock().time;
            if let Err(error) = write_message(connection.get_mut(), &check.request) {
                self.connection = Err(error);
            }
        }
    }

    fn handle_event(&mut self, event: Option<Event>) -> io::Result<()> {
        let (id, outcome) = match event {
            Some(Event::Suspected { id, version: Some(_), threat_type: Some(threat_type), .. }) => {
                (id, Err(Suspicion::new_verified(threat_type)))
            }
            Some(Event::Suspected { id, threat_type, .. }) => (id, Err(Suspicion::new(threat_type))),
            Some(Event::Result { id, report, valid_ms, .. }) => (id, Ok((report, valid_ms))),
            Some(Event::Error { message }) => return Err(io::Error::other(message)),
            Some(Event::Hello { .. } | Event::Status { .. } | Event::Waiting { .. }) | None => {
                return Err(io::Error::other("it closed the connection"));
            }
        };
        let check = self
            .pending
            .get_mut(id.wrapping_sub(self.first_id) as usize)
            .filter(|check| check.report.is_none() && !self.unsent_ids.contains(&id));
        let check = check.ok_or_else(|| io::Error::other(format!("it answered the unknown check {id}")))?;
        let (report, valid_ms) = match outcome {
            Ok(result) => result,
            Err(suspicion) => {
                check.suspicion = check.suspicion.merge(suspicion);
                return Ok(());
            }
        };
        self.window.release(check.lookup_count, read_clock().time - check.start);
        // A caller's share of the queue shrinks when another caller arrives. Room returns as this one's checks finish.
        if self.window.used > 0 && report.code == Some(RefusalCode::QueueFull) {
            self.window.size = self.window.used / 2;
            self.unsent_ids.insert(id);
        } else {
            // The agent omits a URL that it had no memory for.
            check.report = Some(CheckReport { url: check.request.url.to_text(), ..report });
            check.valid_until = valid_ms.map(|valid_ms| check.start + Duration::from_millis(valid_ms));
        }
        Ok(())
    }
}

impl Iterator for CheckStream {
    type Item = CheckReport;

    fn next(&mut self) -> Option<CheckReport> {
        let mut is_repeated = false;
        loop {
            // The second answer waits for nothing.
            is_repeated = is_repeated || self.discard_expired_answers();
            self.fill_window();
            let is_answered = self.pending.front()?.report.is_some();
            let (false, Ok(connection)) = (is_answered, &mut self.connection) else { break };
            let event = Self::wait_for_event(connection, &self.socket_path).and_then(|()| read_message(connection));
            if let Err(error) = event.and_then(|event| self.handle_event(event)) {
                self.connection = Err(error);
            }
        }
        self.first_id += 1;
        let PendingCheck { request, suspicion, report, .. } = self.pending.pop_front()?;
        self.pending_size -= request.url.as_bytes().len();
        report.or_else(|| {
            let cause = match self.connection.as_ref().err()? {
                error if error.kind() == io::ErrorKind::WouldBlock => "the socket timed out".to_owned(),
                error => error.to_string(),
            };
            let reason = format!("agent_unavailable: the agent is not running or not reachable: {cause}");
            Some(CheckReport::from_refusal(request.url.to_text(), RefusalCode::AgentUnavailable, reason, suspicion))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixListener;

    use serde_json::json;

    use super::*;

    #[test]
    fn read_timeout_follows_the_check_timeout_of_the_agent() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("agent.sock");
        let listener = UnixListener::bind(&path).unwrap();
        std::thread::spawn(move || {
            let [mut first, _second] = [0, 300_000].map(|check_timeout_ms| {
                let mut stream = listener.accept().unwrap().0;
                let hello = Event::Hello { queue_capacity: 1, check_timeout_ms, lookup_time_ms: 0, stripe_count: None };
                write_message(&mut stream, &hello).unwrap();
                stream
            });
            let result = json!({"event": "result", "id": 0, "url": "", "status": "not_listed", "version": 1});
            write_message(&mut first, &result).unwrap();
        });
        assert_eq!(CheckStream::from_urls(&path, ["a.test"]).next().unwrap().version, Some(1));
    }

    #[test]
    fn expired_answers_are_repeated_together() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("agent.sock");
        let listener = UnixListener::bind(&path).unwrap();
        let agent = std::thread::spawn(move || {
            let mut reader = BufReader::new(listener.accept().unwrap().0);
            let hello =
                Event::Hello { queue_capacity: 1000, check_timeout_ms: 0, lookup_time_ms: 0, stripe_count: None };
            write_message(reader.get_mut(), &hello).unwrap();
            for (version, valid_ms) in [(1, 0), (2, 600_000)] {
                let requests = [(); 3].map(|()| read_message::<Request>(&mut reader).unwrap().unwrap());
                for Request { id, .. } in requests.into_iter().rev() {
                    let result = json!({
                        "event": "result", "id": id, "valid_ms": valid_ms, "url": "", "status": "not_listed",
                        "version": version,
                    });
                    write_message(reader.get_mut(), &result).unwrap();
                }
            }
        });
        let reports = CheckStream::from_urls(&path, ["a.test", "b.test", "c.test"]);
        assert_eq!(Vec::from_iter(reports.map(|report| report.version)), [Some(2); 3]);
        agent.join().unwrap();
    }
}
