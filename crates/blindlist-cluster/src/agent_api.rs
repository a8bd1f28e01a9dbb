//! The agent's local API: JSON lines on a Unix socket, with any number of checks in flight.

use std::collections::VecDeque;
use std::io::{self, BufReader};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::{Duration, Instant};

use blindlist_client::{CheckReport, CheckStatus};
use blindlist_url::CanonicalUrl;
use serde::{Deserialize, Serialize};

use crate::local_socket::{connect_socket, read_message, write_message};

/// The agent stops reading from a connection that has this many unanswered checks.
pub const MAX_PENDING_CHECKS: usize = 1024;
/// How much longer than its own check timeout the agent may be silent.
const RESPONSE_MARGIN: Duration = Duration::from_secs(10);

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

/// A line from the agent.
#[derive(Clone, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
#[allow(missing_docs, reason = "the variants describe the fields")]
pub enum Event {
    /// The first line: the lookups that one caller may queue, and the longest time until a check's result.
    Hello { queue_capacity: usize, check_timeout_ms: u64 },
    /// The prefilter matched. The result follows.
    Suspected { id: u64 },
    /// The last event of a check.
    Result {
        id: u64,
        #[serde(flatten)]
        report: CheckReport,
    },
    /// A request was malformed. The agent answers the earlier ones and closes the connection.
    Error { message: String },
}

/// Limits the lookups in flight, so that a long input neither overflows the agent's queue nor times out in it.
///
/// The size follows the latency, because other callers take an unknown share of the slots.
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

    fn has_room(&self, lookup_count: usize) -> bool {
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
    url: String,
    lookup_count: usize,
    start: Instant,
    is_suspected: bool,
    report: Option<CheckReport>,
}

/// The results of a stream of URLs, in input order. If the agent is or becomes unreachable, they are refusals.
pub struct CheckStream {
    urls: Receiver<Vec<u8>>,
    /// A URL that waits for room in the window, with its lookup count.
    next_url: Option<(Vec<u8>, usize)>,
    connection: io::Result<BufReader<UnixStream>>,
    window: Window,
    pending: VecDeque<PendingCheck>,
    /// The ID of the first of `pending`.
    first_id: u64,
}

impl CheckStream {
    /// Connects to the agent at `socket_path`. The stream ends after the last sender of `urls` is dropped.
    pub fn new(socket_path: &Path, urls: Receiver<Vec<u8>>) -> Self {
        let mut window = Window::default();
        let connection = connect_socket(socket_path).and_then(|stream| {
            stream.set_read_timeout(Some(RESPONSE_MARGIN))?;
            stream.set_write_timeout(Some(RESPONSE_MARGIN))?;
            let mut reader = BufReader::new(stream);
            let Some(Event::Hello { queue_capacity, check_timeout_ms }) = read_message(&mut reader)? else {
                return Err(io::Error::other("it sent no hello event"));
            };
            let check_timeout = Duration::from_millis(check_timeout_ms);
            window = Window::new(queue_capacity, check_timeout);
            reader.get_ref().set_read_timeout(Some(check_timeout + RESPONSE_MARGIN))?;
            Ok(reader)
        });
        Self { urls, next_url: None, connection, window, pending: VecDeque::new(), first_id: 0 }
    }

    /// Like [`new`](Self::new), for a fixed set of URLs.
    pub fn from_urls(socket_path: &Path, urls: impl IntoIterator<Item = impl Into<Vec<u8>>>) -> Self {
        let (sender, receiver) = std::sync::mpsc::channel();
        urls.into_iter().for_each(|url| sender.send(url.into()).expect("the receiver is in scope"));
        Self::new(socket_path, receiver)
    }

    /// Sends the URLs that have arrived and fit the window. Blocks on the input only while no result is due.
    fn fill_window(&mut self) {
        while self.pending.len() < MAX_PENDING_CHECKS {
            if self.next_url.is_none() {
                let url = match self.urls.try_recv() {
                    Err(TryRecvError::Empty) if self.pending.is_empty() => self.urls.recv().ok(),
                    result => result.ok(),
                };
                self.next_url = url.map(|url| {
                    let lookup_count = CanonicalUrl::parse(&url).map_or(1, |url| url.get_expressions().len());
                    (url, lookup_count)
                });
            }
            let has_room = |next: &mut (Vec<u8>, usize)| self.connection.is_err() || self.window.has_room(next.1);
            let Some((url, lookup_count)) = self.next_url.take_if(has_room) else { return };
            let request =
                Request { id: self.first_id + self.pending.len() as u64, url: url.into(), caller: String::new() };
            if let Ok(connection) = &mut self.connection
                && let Err(error) = write_message(connection.get_mut(), &request)
            {
                self.connection = Err(error);
            }
            self.window.used += lookup_count;
            let (url, start) = (request.url.to_text(), Instant::now());
            self.pending.push_back(PendingCheck { url, lookup_count, start, is_suspected: false, report: None });
        }
    }

    fn handle_event(&mut self, event: Option<Event>) -> io::Result<()> {
        let (id, report) = match event {
            Some(Event::Suspected { id }) => (id, None),
            Some(Event::Result { id, report }) => (id, Some(report)),
            Some(Event::Error { message }) => return Err(io::Error::other(message)),
            Some(Event::Hello { .. }) | None => return Err(io::Error::other("it closed the connection")),
        };
        let check =
            self.pending.get_mut(id.wrapping_sub(self.first_id) as usize).filter(|check| check.report.is_none());
        let check = check.ok_or_else(|| io::Error::other(format!("it answered the unknown check {id}")))?;
        match report {
            Some(_) => self.window.release(check.lookup_count, check.start.elapsed()),
            None => check.is_suspected = true,
        }
        check.report = report;
        Ok(())
    }
}

impl Iterator for CheckStream {
    type Item = CheckReport;

    fn next(&mut self) -> Option<CheckReport> {
        loop {
            self.fill_window();
            let is_answered = self.pending.front()?.report.is_some();
            let (false, Ok(connection)) = (is_answered, &mut self.connection) else { break };
            if let Err(error) = read_message(connection).and_then(|event| self.handle_event(event)) {
                self.connection = Err(error);
            }
        }
        self.first_id += 1;
        let PendingCheck { url, is_suspected, report, .. } = self.pending.pop_front()?;
        report.or_else(|| {
            let cause = match self.connection.as_ref().err()? {
                error if error.kind() == io::ErrorKind::WouldBlock => "it does not respond".to_owned(),
                error => error.to_string(),
            };
            let reason = Some(format!("agent_unavailable: the agent is not running or not reachable: {cause}"));
            let (status, matches) = (CheckStatus::Refused, Vec::new());
            Some(CheckReport { url, status, version: None, matches, reason, suspected: is_suspected })
        })
    }
}
