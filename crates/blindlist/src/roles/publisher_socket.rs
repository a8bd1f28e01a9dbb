//! The connections of the publisher's local API.

use std::io::{self, BufReader};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use blindlist_api::local_socket::write_message;
use blindlist_api::publisher_api::{Response, read_request};
use blindlist_protocol::Trust;
use blindlist_publisher::RequestHandler;
use blindlist_runtime::lower_thread_priority;
use blindlist_service::{LocalConnection, UploadLimit, serve_local_api};
use blindlist_sources::EditContext;
use rustix::event::{PollFd, PollFlags, Timespec};

const MAX_CONNECTIONS: usize = 64;
/// Each large request may hold a whole list in memory.
const MAX_UPLOADS: usize = 4;
const READ_TIMEOUT: Duration = Duration::from_secs(60);

/// Passes the requests on the socket `path` to `handler`. The link profiles of `trust` limit their size.
pub(super) fn serve_requests(path: &Path, handler: RequestHandler, trust: Trust) -> Result<()> {
    let uploads = UploadLimit::new(MAX_UPLOADS);
    serve_local_api(path, MAX_CONNECTIONS, move |connection| serve_connection(connection, &handler, &uploads, &trust))?;
    Ok(())
}

fn serve_connection(
    connection: &Arc<LocalConnection>,
    handler: &RequestHandler,
    uploads: &UploadLimit,
    trust: &Trust,
) -> io::Result<()> {
    let mut stream = &connection.socket;
    lower_thread_priority();
    stream.set_read_timeout(Some(READ_TIMEOUT))?;
    let requester = Arc::downgrade(connection);
    let is_current = Arc::new(move || requester.upgrade().is_some_and(|connection| !is_closed(&connection.socket)));
    // An update may delete every record of the largest table, and add as many.
    let max_change_count = 2 * trust.get_link_profiles().newest.get_max_geometry().max_records();
    let request = read_request(&mut BufReader::new(uploads.create_reader(connection)), max_change_count);
    let _guard = connection.begin_request();
    let response = match request {
        Ok((request, audit_note)) => {
            handler.handle_request(request, EditContext { dry_run: false, is_current, audit_note })
        }
        Err(error) => Response::Refused(format!("invalid request: {error}")),
    };
    write_message(&mut stream, &response)
}

fn is_closed(stream: &UnixStream) -> bool {
    let mut descriptors = [PollFd::new(stream, PollFlags::empty())];
    rustix::event::poll(&mut descriptors, Some(&Timespec::default())).is_ok()
        && descriptors[0].revents().contains(PollFlags::HUP)
}
