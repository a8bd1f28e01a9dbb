//! The server of [`blindlist_cluster::agent_api`].

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, BufReader};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};

use anyhow::Result;
use blindlist_client::{CallerId, CheckEvent, CheckReport, CheckUpdate};
use blindlist_cluster::agent_api::{Event, MAX_PENDING_CHECKS, Request};
use blindlist_cluster::local_socket::{read_message, write_message};
use blindlist_runtime::{lower_thread_priority, read_clock};

use super::clients::ActiveChecker;
use crate::service::{LocalConnection, RequestGuard, serve_local_api};

const MAX_CONNECTIONS: usize = 256;

/// The request ID and the URL of each unanswered check of a connection, by check ID.
#[derive(Default)]
struct PendingChecks(Mutex<HashMap<u64, (u64, String)>>);

impl PendingChecks {
    fn lock(&self) -> MutexGuard<'_, HashMap<u64, (u64, String)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Takes checks at the Unix socket `path`.
pub(super) fn serve_checks(path: &Path, checker: ActiveChecker) -> Result<()> {
    serve_local_api(path, MAX_CONNECTIONS, move |connection| serve_connection(connection, &checker))
}

fn serve_connection(connection: &Arc<LocalConnection>, checker: &ActiveChecker) -> io::Result<()> {
    let mut stream = &connection.socket;
    lower_thread_priority();
    let queue_capacity = checker.get_status().0.queue_capacity;
    let check_timeout_ms = checker.get_checker().get_check_timeout().as_millis() as u64;
    write_message(&mut stream, &Event::Hello { queue_capacity, check_timeout_ms })?;

    let pending = &PendingChecks::default();
    let (event_sender, events) = mpsc::channel();
    // Each unanswered check occupies one element, so a peer that does not read its results is not read either.
    let (permit_sender, permits) = mpsc::sync_channel(MAX_PENDING_CHECKS);
    let result = std::thread::scope(|scope| {
        let write =
            move || write_events(stream, &events, &permits, pending).or_else(|_| stream.shutdown(Shutdown::Both));
        std::thread::Builder::new().name("api-writer".into()).spawn_scoped(scope, write)?;
        read_requests(connection, checker, event_sender, permit_sender, pending)
    });
    result.or_else(|error| write_message(&mut stream, &Event::Error { message: format!("invalid request: {error}") }))
}

fn read_requests(
    connection: &Arc<LocalConnection>,
    checker: &ActiveChecker,
    events: mpsc::Sender<CheckEvent>,
    permits: mpsc::SyncSender<RequestGuard<UnixStream>>,
    pending: &PendingChecks,
) -> io::Result<()> {
    // Its keys are unique to the connection, so no connection can name the caller of another.
    let caller_hasher = RandomState::new();
    let mut reader = BufReader::new(&connection.socket);
    for check_id in 0.. {
        let Some(request) = read_message::<Request>(&mut reader)? else { break };
        permits.send(connection.begin_request()).map_err(io::Error::other)?;
        pending.lock().insert(check_id, (request.id, request.url.to_text()));
        let caller = CallerId(caller_hasher.hash_one(&request.caller));
        checker.get_checker().submit_check(read_clock(), caller, check_id, request.url.as_bytes(), &events);
    }
    Ok(())
}

/// Returns after the reader has ended and every check has its result.
fn write_events(
    mut stream: &UnixStream,
    events: &mpsc::Receiver<CheckEvent>,
    permits: &mpsc::Receiver<RequestGuard<UnixStream>>,
    pending: &PendingChecks,
) -> io::Result<()> {
    for CheckEvent { check_id, update, .. } in events {
        let create_suspected_event =
            |version, matches| pending.lock().get(&check_id).map(|&(id, _)| Event::Suspected { id, version, matches });
        let event = match update {
            CheckUpdate::Suspected => create_suspected_event(None, Vec::new()),
            CheckUpdate::FirstMatch { version, found } => create_suspected_event(Some(version), vec![found]),
            CheckUpdate::Final(result) => {
                permits.recv().map_err(io::Error::other)?;
                pending
                    .lock()
                    .remove(&check_id)
                    .map(|(id, url)| Event::Result { id, report: CheckReport::new(url, &result) })
            }
        };
        event.map_or(Ok(()), |event| write_message(&mut stream, &event))?;
    }
    Ok(())
}
