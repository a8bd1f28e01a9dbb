//! The publisher's local API: one request per connection.
//!
//! A request is a [`Command`] line, or a [`RequestHeader`] line and then `change_count` binary changes. The response is a
//! [`Response`] line.

use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use blindlist_sources::{AuditNote, EntryCounts, FeedsReport, FileEnding, Omissions, RollbackReport};
pub use blindlist_sources::{PublishReport, SizeOverrides};
use blindlist_table::{Change, Record, RecordKind};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::ApiError;
use crate::local_socket::{MAX_LINE_SIZE, connect_socket, read_message, write_message};

/// The code of a deletion. An upsert has its record's code, which is never 0.
const DELETE_CODE: u8 = 0;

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

/// The first line of a publication.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RequestHeader {
    /// See [`PublishOptions::replace`].
    pub replace: bool,
    /// See [`PublishOptions::dry_run`].
    pub dry_run: bool,
    /// The changes that follow. A request that ends early is discarded whole.
    pub change_count: u64,
    /// With `replace`, the changes are an earlier version, whose entries return to their feeds.
    pub rollback: bool,
    /// The size of the encoded metadata of that version, which follows the changes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub state_size: Option<u64>,
    /// The only feed that the rollback restores.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rollback_feed: Option<String>,
    /// Whether the size of its expression (4 bytes, little-endian) and that expression follow each change.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub expressions: bool,
    /// Leaves out additions that cover the whole of a popular site.
    pub hold_popular_sites: bool,
    /// The seconds after which the changes of an update end.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lifetime_seconds: Option<u64>,
    /// What the guard is told. Without it the guard judges by the size alone.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub guard: Option<GuardInput>,
}

/// What a requester states about the origin of its changes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GuardInput {
    /// See [`PublishOptions::accept_size`].
    pub accept_size: bool,
    /// See [`PublishOptions::size_overrides`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub size_overrides: Option<SizeOverrides>,
    /// Whether the list holds only recent entries, so that its size varies.
    pub rolling_window: bool,
    /// How each file of the changes ends.
    pub files: Vec<FileEnding>,
}

/// A request that concerns the sources of the list. One that writes a version completes with a [`PublishReport`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "command", rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs, reason = "the fields are the arguments of `blindlist allow` and `blindlist feeds`")]
pub enum Command {
    /// Unlists URLs and adds them to the allowlist. Completes with an [`AllowResult`].
    Allow { urls: Vec<String>, dry_run: bool, lifetime_seconds: Option<u64> },
    /// Lets the feeds list URLs again.
    Disallow { urls: Vec<String>, dry_run: bool },
    /// Accepts the present file of a feed, or its absence.
    AcceptFeed { feed: String, dry_run: bool },
    /// Lists a held entry.
    AcceptEntry { url: String, dry_run: bool },
    /// Ends the effects of rollbacks and replacements, and removes unattributed entries.
    Reset {
        dry_run: bool,
        accept_size: Option<bool>,
        #[serde(skip_serializing_if = "Option::is_none")]
        size_overrides: Option<SizeOverrides>,
    },
    /// Starts or ends the refusal of every change to the list.
    Freeze { is_frozen: bool, dry_run: bool },
    /// Saves the same list in a table with the stripes of the link profiles, and for `max_records` if that is given.
    /// Completes with the number of that version.
    Resize { max_records: Option<u64>, dry_run: bool },
    /// Completes with a [`TableSize`].
    GetTableSize,
    /// Completes with the allowlisted expressions.
    GetAllowlist,
    /// Completes with a [`SourcesStatus`].
    GetStatus,
    /// Completes with one [`UrlSources`](blindlist_sources::UrlSources) for each URL.
    FindSources { urls: Vec<String> },
    /// Completes with a [`SearchResult`](blindlist_sources::SearchResult).
    Search { host: String },
    /// Completes with each [`AuditEvent`](blindlist_sources::AuditEvent), oldest first.
    GetAuditTrail,
}

/// The first line of a request.
#[derive(Serialize)]
struct FirstLine<'a, T> {
    #[serde(flatten)]
    request: &'a T,
    #[serde(skip_serializing_if = "Option::is_none")]
    audit: Option<&'a AuditNote>,
}

/// The parts of a publication, in the order in which they are sent.
pub struct Publication<'a> {
    /// The first line.
    pub header: &'a RequestHeader,
    /// The field `audit` of that line.
    pub audit_note: Option<&'a AuditNote>,
    /// As many as its `change_count`.
    pub changes: &'a [Change],
    /// One for each change if its `expressions` is set, and otherwise none.
    pub expressions: &'a [Box<str>],
    /// As many bytes as its `state_size`.
    pub state: &'a [u8],
}

/// The capacity and the use of the publisher's table.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TableSize {
    /// The capacity.
    pub max_records: u64,
    /// The records in the table.
    pub record_count: u64,
    /// 1, 4, or 5 while the workers hold whole records and four stripes.
    pub stripe_count: u8,
}

/// A whole request.
#[derive(Clone, Debug)]
pub enum Request {
    /// Changes to the list, their expressions, and the encoded metadata of a rollback.
    Publish(RequestHeader, Vec<Change>, Vec<Box<str>>, Option<Vec<u8>>),
    /// Any other request.
    Command(Command),
}

/// The result of [`Command::GetStatus`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SourcesStatus {
    /// The feeds and the held entries.
    #[serde(flatten)]
    pub report: FeedsReport,
    /// The entries with other sources.
    pub entry_counts: EntryCounts,
}

/// The result of a publication.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PublicationResult {
    /// Its effect.
    #[serde(flatten)]
    pub report: PublishReport,
    /// What it left out.
    #[serde(flatten)]
    pub omissions: Omissions,
}

/// The result of a rollback.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RollbackResult {
    /// Its effect.
    #[serde(flatten)]
    pub report: PublishReport,
    /// What it has undone and left out.
    #[serde(flatten)]
    pub details: RollbackReport,
}

/// The result of [`Command::Allow`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AllowResult {
    /// Its effect.
    #[serde(flatten)]
    pub report: PublishReport,
    /// The expressions that were not listed before.
    pub not_listed: Vec<String>,
    /// Every entry that still lists a part of an allowed host or directory.
    pub still_listed: Vec<String>,
    /// The listed entries that came as bare hashes, and so may do that too.
    pub unsearchable_count: u64,
    /// Why entries other than `still_listed` may stay listed. The change is saved nevertheless.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub search_error: Option<String>,
}

/// The publisher's answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Response<T> {
    /// The version is saved, or the dry run or query is complete.
    Completed(T),
    /// The list is unchanged, for this reason.
    Refused(String),
    /// The publisher cannot take the request now, for this reason.
    Unavailable(String),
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

/// Like [`publish_changes`], with all parts of a request. It completes with a [`PublicationResult`] or a [`RollbackResult`].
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

/// Reads a request with at most `max_change_count` changes, and its note for the audit trail.
pub fn read_request(reader: &mut impl BufRead, max_change_count: u64) -> io::Result<(Request, Option<AuditNote>)> {
    let mut first_line: serde_json::Value = read_message(reader)?.ok_or(io::ErrorKind::UnexpectedEof)?;
    let note =
        first_line.as_object_mut().and_then(|fields| fields.remove("audit")).map(serde_json::from_value).transpose()?;
    if first_line.get("command").is_some() {
        return Ok((Request::Command(serde_json::from_value(first_line)?), note));
    }
    let header: RequestHeader = serde_json::from_value(first_line)?;
    if header.replace && header.lifetime_seconds.is_some() {
        return Err(io::Error::other("lifetime_seconds applies only to an update"));
    }
    if header.change_count > max_change_count {
        let message =
            format!("change_count is {}; the limit from max_records is {max_change_count}", header.change_count);
        return Err(io::Error::other(message));
    }
    let (mut changes, mut expressions) = (Vec::new(), Vec::new());
    for _ in 0..header.change_count {
        changes.push(read_change(reader)?);
        if header.expressions {
            expressions.push(read_expression(reader)?);
        }
    }
    let state = header.state_size.map(|size| read_section(reader, size)).transpose()?;
    Ok((Request::Publish(header, changes, expressions, state), note))
}

fn read_section(reader: &mut impl Read, size: u64) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(size.min(1 << 16) as usize);
    if reader.take(size).read_to_end(&mut bytes)? as u64 != size {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(bytes)
}

fn read_expression(reader: &mut impl Read) -> io::Result<Box<str>> {
    let mut size = [0; 4];
    reader.read_exact(&mut size)?;
    let size = u32::from_le_bytes(size).into();
    if size > MAX_LINE_SIZE {
        return Err(io::Error::other(format!("an expression has {size} bytes; the limit is {MAX_LINE_SIZE}")));
    }
    String::from_utf8(read_section(reader, size)?).map(Into::into).map_err(io::Error::other)
}

fn write_publication(writer: &mut impl Write, publication: &Publication<'_>) -> io::Result<()> {
    write_message(writer, &FirstLine { request: publication.header, audit: publication.audit_note })?;
    for (index, change) in publication.changes.iter().enumerate() {
        write_change(writer, change)?;
        if let Some(expression) = publication.expressions.get(index) {
            writer.write_all(&(expression.len() as u32).to_le_bytes())?;
            writer.write_all(expression.as_bytes())?;
        }
    }
    writer.write_all(publication.state)
}

/// Writes the hash, the code, the size of the detail and the detail.
fn write_change(writer: &mut impl Write, change: &Change) -> io::Result<()> {
    let (code, detail) = match change {
        Change::Upsert(record) => (record.kind().code(), record.detail()),
        Change::Delete(_) => (DELETE_CODE, ""),
    };
    [&change.hash()[..], &[code, detail.len() as u8], detail.as_bytes()]
        .iter()
        .try_for_each(|part| writer.write_all(part))
}

fn read_change(reader: &mut impl Read) -> io::Result<Change> {
    let mut prefix = [0; 34];
    reader.read_exact(&mut prefix)?;
    let [hash @ .., code, detail_size] = prefix;
    let detail = &mut [0; u8::MAX as usize][..detail_size.into()];
    reader.read_exact(detail)?;
    match RecordKind::from_code(code) {
        Some(kind) => {
            let detail = str::from_utf8(detail).map_err(io::Error::other)?;
            Record::new(hash, kind, detail).map(Change::Upsert).map_err(io::Error::other)
        }
        None if code == DELETE_CODE => Ok(Change::Delete(hash)),
        None => Err(io::Error::other(format!("unknown change code {code}"))),
    }
}

#[cfg(test)]
mod tests {
    use blindlist_table::ThreatType;

    use super::*;

    #[test]
    fn request_round_trips_and_every_truncation_is_an_error() {
        let changes = [Change::Delete([1; 32]), Change::Upsert(Record::new([2; 32], ThreatType::Other, "é").unwrap())];
        let minimal_header =
            r#"{"replace":true,"dry_run":false,"change_count":2,"rollback":false,"hold_popular_sites":true}"#;
        for expressions in [vec![], vec!["".into(), "a.example/".into()]] {
            let header =
                RequestHeader { expressions: !expressions.is_empty(), ..serde_json::from_str(minimal_header).unwrap() };
            let mut bytes = Vec::new();
            write_publication(
                &mut bytes,
                &Publication {
                    header: &header,
                    audit_note: None,
                    changes: &changes,
                    expressions: &expressions,
                    state: &[],
                },
            )
            .unwrap();
            let Ok((Request::Publish(_, actual_changes, actual_expressions, None), None)) =
                read_request(&mut &bytes[..], 2)
            else {
                panic!("expected a publication");
            };
            assert_eq!((&actual_changes[..], actual_expressions), (&changes[..], expressions));
            assert!(read_request(&mut &bytes[..], 1).is_err());
            for size in 0..bytes.len() {
                assert!(read_request(&mut &bytes[..size], 2).is_err(), "size={size}");
            }
        }
    }
}
