//! The server of [`blindlist_api::agent_api`].

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::net::Shutdown;
use std::num::NonZeroUsize;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, Mutex, Weak, mpsc};
use std::time::{Duration, Instant};

use anyhow::Result;
use blindlist_api::agent_api::{Command, Event, ExpressionHash, Request};
use blindlist_api::local_socket::{MAX_LINE_SIZE, write_message};
use blindlist_client::{
    CallerId, CheckEvent, CheckProgress, CheckReport, CheckUpdate, Checker, ClientStatus, EventSink, Protection,
    ProtectionSink, Refusal, Suspicion,
};
use blindlist_runtime::{Time, lock, lower_thread_priority, read_clock};
use serde::Deserialize;

use super::backlog::{Backlog, Reservation};
use blindlist_service::{LocalConnection, RequestGuard, serve_local_api};

const MAX_CONNECTIONS: usize = 256;
/// A line of up to this size is parsed before any limit applies, so that no limit on checks affects a command.
const MAX_SHORT_LINE_SIZE: usize = 4096;
/// How long after a change of version its status event can be sent.
const VERSION_POLL_INTERVAL: Duration = Duration::from_secs(1);

struct PendingCheck<'a> {
    id: u64,
    /// Absent unless the client has the check.
    caller: Option<CallerId>,
    url: String,
    /// The client's last [`CheckProgress::FilterMatches`].
    filter_matches: Vec<ExpressionHash>,
    /// Whether the connection had asked for [`Event::Waiting`] before this request.
    reports_wait: bool,
    /// When the request was read.
    start_time: Time,
    reservation: Reservation<'a>,
    /// Protects the connection from eviction.
    guard: RequestGuard<UnixStream>,
}

impl PendingCheck<'_> {
    /// Returns the event for `progress`, if it has one of its own.
    fn record_progress(&mut self, progress: CheckProgress) -> Option<Event> {
        match progress {
            CheckProgress::FilterMatches(hashes) => {
                self.filter_matches = hashes.into_iter().map(ExpressionHash).collect();
                None
            }
            CheckProgress::Waiting if self.reports_wait => Some(Event::Waiting { id: self.id }),
            _ => None,
        }
    }
}

/// The unanswered checks of a connection, by check ID.
#[derive(Default)]
struct PendingChecks<'a>(Mutex<HashMap<u64, PendingCheck<'a>>>);

enum RequestLine {
    Accepted(Request),
    Command(Command),
    /// The agent had no memory to spare for the rest of the request.
    Discarded(RequestId),
}

impl RequestLine {
    /// The error is that of a check, the usual request.
    fn parse(line: &[u8]) -> serde_json::Result<Self> {
        let parse_command = |error| serde_json::from_slice(line).map(Self::Command).map_err(|_| error);
        serde_json::from_slice(line).map(Self::Accepted).or_else(parse_command)
    }
}

/// What a connection's writer must send.
enum Output {
    Check(CheckEvent),
    /// With the check ID.
    Progress(u64, CheckProgress),
    ProtectionChange(Protection),
    VersionChange,
    /// The response to the command that is pending under this check ID.
    StatusRequest(u64),
}

#[derive(Clone)]
struct OutputSender(Arc<mpsc::Sender<Output>>);

impl EventSink for OutputSender {
    fn send_event(&self, event: CheckEvent) {
        // Ignore `SendError`: the connection has failed.
        let _ = self.0.send(Output::Check(event));
    }

    fn send_progress(&self, check_id: u64, progress: CheckProgress) {
        let _ = self.0.send(Output::Progress(check_id, progress));
    }
}

/// Does not keep the connection's writer running.
struct Subscription(Weak<mpsc::Sender<Output>>);

impl ProtectionSink for Subscription {
    fn send_protection(&self, protection: Protection) -> bool {
        self.0.upgrade().is_some_and(|sender| sender.send(Output::ProtectionChange(protection)).is_ok())
    }

    fn is_closed(&self) -> bool {
        self.0.strong_count() == 0
    }
}

#[derive(Deserialize)]
struct RequestId {
    id: u64,
}

/// Takes checks at the Unix socket `path`.
pub(super) fn serve_checks(path: &Path, checker: Checker) -> Result<()> {
    let total_byte_count = AtomicUsize::new(0);
    serve_local_api(path, MAX_CONNECTIONS, move |connection| {
        serve_connection(connection, &checker, &Backlog::new(&total_byte_count))
    })
}

fn serve_connection(connection: &Arc<LocalConnection>, checker: &Checker, backlog: &Backlog) -> io::Result<()> {
    let mut stream = &connection.socket;
    lower_thread_priority();
    let queue_capacity = checker.get_status(read_clock()).queue_capacity;
    let check_timeout_ms = checker.get_check_timeout().as_millis() as u64;
    let link_profile = checker.get_link_profile();
    let lookup_time_ms = (link_profile.request_interval() + link_profile.deadline()).as_millis() as u64;
    let stripe_count = NonZeroUsize::new(link_profile.stripe_count.into());
    write_message(&mut stream, &Event::Hello { queue_capacity, check_timeout_ms, lookup_time_ms, stripe_count })?;

    let pending = &PendingChecks::default();
    let (event_sender, events) = mpsc::channel();
    let result = std::thread::scope(|scope| {
        let write = move || {
            write_events(stream, checker, &events, pending).or_else(|_| {
                backlog.close();
                stream.shutdown(Shutdown::Both)
            })
        };
        std::thread::Builder::new().name("api-writer".into()).spawn_scoped(scope, write)?;
        read_requests(connection, checker, OutputSender(Arc::new(event_sender)), backlog, pending)
    });
    result.or_else(|error| write_message(&mut stream, &Event::Error { message: format!("invalid request: {error}") }))
}

fn read_requests<'a>(
    connection: &Arc<LocalConnection>,
    checker: &Checker,
    events: OutputSender,
    backlog: &'a Backlog,
    pending: &PendingChecks<'a>,
) -> io::Result<()> {
    // Its keys are unique to the connection, so no connection can name the caller of another.
    let caller_hasher = RandomState::new();
    let mut reader = BufReader::new(&connection.socket);
    let (mut is_subscribed, mut reports_wait) = (false, false);
    for check_id in 0.. {
        let Some((line, reservation)) = read_request(&mut reader, backlog)? else { break };
        let (guard, start_time) = (connection.begin_request(), read_clock().time);
        reports_wait |= matches!(line, RequestLine::Command(Command::WatchStatus { reports_waits: true }));
        let add_pending = |id, caller, url| {
            let filter_matches = Vec::new();
            let check = PendingCheck { id, caller, url, filter_matches, reports_wait, start_time, reservation, guard };
            lock(&pending.0).insert(check_id, check);
        };
        match line {
            RequestLine::Accepted(Request { id, url, caller }) => {
                let caller = CallerId(caller_hasher.hash_one(&caller));
                add_pending(id, Some(caller), url.to_text());
                checker.submit_check(read_clock(), caller, check_id, url.as_bytes(), &events);
            }
            RequestLine::Command(Command::WatchStatus { .. }) if !is_subscribed => {
                checker.subscribe_to_protection(Subscription(Arc::downgrade(&events.0)));
                is_subscribed = true;
            }
            RequestLine::Command(Command::WatchStatus { .. }) => {
                add_pending(0, None, String::new());
                events.0.send(Output::StatusRequest(check_id)).map_err(io::Error::other)?;
            }
            RequestLine::Command(Command::Cancel { id }) => {
                let check = lock(&pending.0).iter().find_map(|(&check_id, check)| {
                    check.caller.filter(|_| check.id == id).map(|caller| (caller, check_id))
                });
                if let Some((caller, check_id)) = check {
                    checker.cancel_check(read_clock(), caller, check_id);
                }
            }
            RequestLine::Discarded(RequestId { id }) => {
                add_pending(id, None, String::new());
                let update = CheckUpdate::Final(Suspicion::default().into_refusal(Refusal::QueueFull));
                events.send_event(CheckEvent {
                    check_id,
                    time: read_clock().time,
                    valid_until: None,
                    threat_type: None,
                    update,
                });
            }
        }
    }
    Ok(())
}

/// Reads one line, and reserves its bytes as they arrive. Returns `None` at the end of the stream.
fn read_request<'a>(
    reader: &mut impl BufRead,
    backlog: &'a Backlog,
) -> io::Result<Option<(RequestLine, Reservation<'a>)>> {
    let (mut input, mut line) = (LineReader { reader, size: 0, is_complete: false }, Vec::new());
    let mut read_chunk = |line: &mut Vec<u8>| input.by_ref().take(MAX_SHORT_LINE_SIZE as u64 + 1).read_to_end(line);
    let mut size = read_chunk(&mut line)?;
    if size == 0 {
        return Ok(None);
    }
    if size <= MAX_SHORT_LINE_SIZE {
        return Ok(Some(match RequestLine::parse(&line)? {
            RequestLine::Accepted(request) => {
                let mut reservation = backlog.reserve_request()?;
                match reservation.try_hold_short_request(size) {
                    true => (RequestLine::Accepted(request), reservation),
                    false => (RequestLine::Discarded(RequestId { id: request.id }), reservation),
                }
            }
            command => (command, backlog.reserve_command()?),
        }));
    }
    let mut reservation = backlog.reserve_request()?;
    while reservation.try_grow(size) {
        size = read_chunk(&mut line)?;
        if size == 0 {
            return Ok(Some((RequestLine::parse(&line)?, reservation)));
        }
    }
    // The parser skips the other fields without storing them.
    let id = serde_json::from_reader(BufReader::new(line.as_slice().chain(input)))?;
    reservation.release_bytes();
    Ok(Some((RequestLine::Discarded(id), reservation)))
}

/// Ends after the first line of `reader`.
struct LineReader<R> {
    reader: R,
    size: u64,
    is_complete: bool,
}

impl<R: BufRead> Read for LineReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.is_complete {
            return Ok(0);
        }
        let available = self.reader.fill_buf()?;
        let chunk = available[..available.len().min(buffer.len())].split_inclusive(|&byte| byte == b'\n').next();
        let size = chunk.unwrap_or_default().read(buffer)?;
        self.reader.consume(size);
        self.is_complete = buffer[..size].ends_with(b"\n");
        self.size += size as u64;
        if self.size >= MAX_LINE_SIZE {
            return Err(io::Error::new(io::ErrorKind::InvalidData, format!("a line exceeds {MAX_LINE_SIZE} bytes")));
        }
        Ok(size)
    }
}

/// Finds the changes of the version and of the prefilter on a connection that has had a status event.
#[derive(Default)]
struct StatusWatch {
    reported_version: Option<u64>,
    reported_filter_version: Option<u64>,
    poll_time: Option<Instant>,
}

impl StatusWatch {
    fn create_event(&mut self, status: ClientStatus, checker: &Checker) -> Event {
        let ClientStatus { protection, version, list_age_seconds, download_fault, storage_fault, .. } = status;
        let (filter_version, poll_time) = (checker.get_filter_number(), Some(Instant::now() + VERSION_POLL_INTERVAL));
        *self = Self { reported_version: version, reported_filter_version: filter_version, poll_time };
        Event::Status { protection, version, filter_version, list_age_seconds, download_fault, storage_fault }
    }

    /// Returns `None` once `events` has no sender.
    fn receive_output(&mut self, events: &mpsc::Receiver<Output>, checker: &Checker) -> Option<Output> {
        while let Some(poll_time) = self.poll_time {
            match poll_time.checked_duration_since(Instant::now()).map(|timeout| events.recv_timeout(timeout)) {
                None | Some(Err(mpsc::RecvTimeoutError::Timeout)) => {}
                Some(result) => return result.ok(),
            }
            self.poll_time = Some(Instant::now() + VERSION_POLL_INTERVAL);
            // The loss of a version is a change of the protection.
            let version = checker.get_status(read_clock()).version;
            if version.is_some() && version != self.reported_version
                || checker.get_filter_number() != self.reported_filter_version
            {
                return Some(Output::VersionChange);
            }
        }
        events.recv().ok()
    }
}

/// Returns after the reader has ended and every check has its result.
fn write_events(
    stream: &UnixStream,
    checker: &Checker,
    events: &mpsc::Receiver<Output>,
    pending: &PendingChecks,
) -> io::Result<()> {
    let mut writer = BufWriter::new(stream);
    // Unlike `write_message`, this makes no copy of a long URL.
    let mut write_event = |event: Event| {
        serde_json::to_writer(&mut writer, &event)?;
        writer.write_all(b"\n").and_then(|()| writer.flush())
    };
    let mut watch = StatusWatch::default();
    while let Some(output) = watch.receive_output(events, checker) {
        let CheckEvent { check_id, update, valid_until, threat_type, .. } = match output {
            Output::Check(event) => event,
            Output::Progress(check_id, progress) => {
                let event = lock(&pending.0).get_mut(&check_id).and_then(|check| check.record_progress(progress));
                event.map_or(Ok(()), &mut write_event)?;
                continue;
            }
            Output::ProtectionChange(protection) => {
                write_event(
                    watch.create_event(ClientStatus { protection, ..checker.get_status(read_clock()) }, checker),
                )?;
                continue;
            }
            Output::VersionChange => {
                write_event(watch.create_event(checker.get_status(read_clock()), checker))?;
                continue;
            }
            Output::StatusRequest(check_id) => {
                write_event(watch.create_event(checker.get_status(read_clock()), checker))?;
                lock(&pending.0).remove(&check_id);
                continue;
            }
        };
        let check = lock(&pending.0).get(&check_id).map(|check| (check.id, check.filter_matches.clone()));
        let Some((id, filter_matches)) = check else { continue };
        match update {
            CheckUpdate::Suspected => {
                write_event(Event::Suspected { id, version: None, expression: None, threat_type, filter_matches })?
            }
            CheckUpdate::FirstMatch { version, found } => write_event(Event::Suspected {
                id,
                version: Some(version),
                expression: Some(found.expression),
                threat_type,
                filter_matches,
            })?,
            CheckUpdate::Final(result) => {
                let Some(PendingCheck { url, start_time, reservation, guard, .. }) = lock(&pending.0).remove(&check_id)
                else {
                    continue;
                };
                let valid_ms = valid_until.map(|time| (time.max(start_time) - start_time).as_millis() as u64);
                write_event(Event::Result { id, valid_ms, filter_matches, report: CheckReport::new(url, &result) })?;
                drop((reservation, guard));
            }
        }
    }
    Ok(())
}
