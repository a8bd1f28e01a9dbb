//! Sends one request to a publisher, and waits for its response.

use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use blindlist_sources::AuditNote;
use blindlist_table::Change;
use serde::de::DeserializeOwned;

use super::encoding::{FirstLine, write_publication};
use super::{
    Command, GuardInput, Publication, PublicationResult, PublishReport, RequestHeader, Response, SizeOverrides,
};
use crate::ApiError;
use crate::local_socket::{connect_socket, write_message};

/// How to publish a set of changes.
#[derive(Clone, Copy, Debug)]
pub struct PublishOptions {
    /// Makes the changes the whole list instead of applying them to the saved list.
    pub replace: bool,
    /// Reports the effect without writing a version.
    pub dry_run: bool,
    /// Accepts a replacement whose size falls or rises by any amount.
    pub accept_size: bool,
    /// Accepts only a fall, or only a rise.
    pub size_overrides: Option<SizeOverrides>,
    /// See [`RequestHeader::hold_popular_sites`].
    pub hold_popular_sites: bool,
    /// The longest wait for the version to be saved.
    pub timeout: Duration,
}

impl Default for PublishOptions {
    fn default() -> Self {
        Self {
            replace: false,
            dry_run: false,
            accept_size: false,
            size_overrides: None,
            hold_popular_sites: true,
            timeout: Duration::from_secs(1800),
        }
    }
}

/// Sends `changes` to the publisher at `socket_path` and waits until the version is saved. It is an error if the
/// publisher omits one of them.
pub fn publish_changes(
    socket_path: &Path,
    changes: &[Change],
    options: PublishOptions,
) -> Result<PublishReport, ApiError> {
    publish_with_expressions(socket_path, changes, &[], options)
}

/// Like [`publish_changes`]. `expressions[i]` is that of `changes[i]`, or empty. An exception needs its expression.
pub fn publish_with_expressions(
    socket_path: &Path,
    changes: &[Change],
    expressions: &[Box<str>],
    options: PublishOptions,
) -> Result<PublishReport, ApiError> {
    let PublishOptions { replace, dry_run, accept_size, size_overrides, hold_popular_sites, timeout } = options;
    let change_count = changes.len() as u64;
    let guard = (accept_size || size_overrides.is_some()).then(|| GuardInput {
        accept_size,
        size_overrides,
        ..GuardInput::default()
    });
    let header = RequestHeader {
        replace,
        dry_run,
        change_count,
        hold_popular_sites,
        guard,
        expressions: !expressions.is_empty(),
        ..RequestHeader::default()
    };
    let publication = Publication { header: &header, audit_note: None, changes, expressions, state: &[] };
    let PublicationResult { report, omissions } = send_publication(socket_path, &publication, timeout)?;
    let allowlisted = omissions.allowlisted.first().map(|expression| format!("{expression} is on the allowlist"));
    let cause = omissions.held.first().map(ToString::to_string).or(allowlisted);
    cause.map_or(Ok(report), |cause| Err(ApiError::InvalidRequest(format!("the publisher omits an entry: {cause}"))))
}

/// Like [`publish_changes`], with all parts of a request. It completes with a [`PublicationResult`] or a [`RollbackResult`](super::RollbackResult).
pub fn send_publication<T: DeserializeOwned>(
    socket_path: &Path,
    publication: &Publication<'_>,
    timeout: Duration,
) -> Result<T, ApiError> {
    send_request(socket_path, timeout, |writer| write_publication(writer, publication))
}

/// Sends `command` to the publisher at `socket_path` and waits for its result.
pub fn send_command<T: DeserializeOwned>(
    socket_path: &Path,
    command: &Command,
    timeout: Duration,
) -> Result<T, ApiError> {
    send_request(socket_path, timeout, |writer| write_message(writer, command))
}

/// Like [`send_command`], and adds `note` to the audit trail.
pub fn send_audited_command<T: DeserializeOwned>(
    socket_path: &Path,
    command: &Command,
    note: &AuditNote,
    timeout: Duration,
) -> Result<T, ApiError> {
    send_request(socket_path, timeout, |writer| {
        write_message(writer, &FirstLine { request: command, audit: Some(note) })
    })
}

fn send_request<T: DeserializeOwned>(
    socket_path: &Path,
    timeout: Duration,
    write_request: impl FnOnce(&mut BufWriter<&UnixStream>) -> io::Result<()>,
) -> Result<T, ApiError> {
    let report_unavailable = |cause| ApiError::Unavailable { service: "publisher", cause };
    let stream = connect_socket(socket_path)
        .map_err(|error| report_unavailable(format!("cannot connect to {}: {error}", socket_path.display())))?;
    let exchange = || {
        stream.set_read_timeout(Some(timeout))?;
        stream.set_write_timeout(Some(timeout))?;
        let mut writer = BufWriter::new(&stream);
        let result = write_request(&mut writer).and_then(|()| writer.flush());
        // A publisher that refuses a request by its header responds and closes without reading the changes.
        result.or_else(|error| if error.kind() == io::ErrorKind::BrokenPipe { Ok(()) } else { Err(error) })?;
        // A response names any number of entries, so it has no size limit.
        let mut line = Vec::new();
        BufReader::new(&stream).read_until(b'\n', &mut line)?;
        io::Result::Ok(serde_json::from_slice(&line)?)
    };
    match exchange() {
        Ok(Response::Completed(report)) => Ok(report),
        Ok(Response::Refused(reason)) => Err(ApiError::Refused(reason)),
        Ok(Response::Unavailable(reason)) => Err(report_unavailable(reason)),
        Err(error) => {
            let cause = match error.kind() {
                io::ErrorKind::WouldBlock => format!("no response within {} s", timeout.as_secs()),
                _ => format!("the connection closed ({error})"),
            };
            Err(report_unavailable(format!("{cause}; the version may still be saved")))
        }
    }
}
