//! The publisher's local API: one request per connection.
//!
//! A request is a [`Command`] line, or a [`RequestHeader`] line and then `change_count` binary changes. The response is a
//! [`Response`] line.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::path::Path;
use std::time::Duration;

use blindlist_sources::{BlockedEntries, EntryCounts, HeldEntry};
use blindlist_table::{Change, Record, ThreatType};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::ClusterError;
use crate::local_socket::{connect_socket, read_message, write_message};

/// The code of a deletion. An upsert has its threat type's code, which is never 0.
const DELETE_CODE: u8 = 0;

/// How to publish a set of changes.
#[derive(Clone, Copy, Debug)]
pub struct PublishOptions {
    /// Makes the changes the whole list instead of applying them to the saved list.
    pub replace: bool,
    /// Reports the effect without writing a version.
    pub dry_run: bool,
    /// The longest wait for the version to be saved.
    pub timeout: Duration,
}

impl Default for PublishOptions {
    fn default() -> Self {
        Self { replace: false, dry_run: false, timeout: Duration::from_secs(1800) }
    }
}

/// The first line of a publication.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RequestHeader {
    /// See [`PublishOptions::replace`].
    pub replace: bool,
    /// See [`PublishOptions::dry_run`].
    pub dry_run: bool,
    /// The changes that follow. A request that ends early is discarded whole.
    pub change_count: u64,
    /// With `replace`, the changes are an earlier version, whose entries return to their feeds.
    #[serde(default)]
    pub rollback: bool,
    /// Leaves out additions that cover the whole of a popular site.
    #[serde(default)]
    pub hold_popular_sites: bool,
}

/// A request that concerns the sources of the list. One that writes a version completes with a [`PublishReport`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "command", rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs, reason = "the fields are the arguments of `blindlist allow` and `blindlist feeds`")]
pub enum Command {
    /// Unlists URLs and adds them to the allowlist.
    Allow { urls: Vec<String>, dry_run: bool },
    /// Lets the feeds list URLs again.
    Disallow { urls: Vec<String>, dry_run: bool },
    /// Accepts the present file of a feed, or its absence.
    AcceptFeed { feed: String, dry_run: bool },
    /// Lists a held entry.
    AcceptEntry { url: String, dry_run: bool },
    /// Ends the effects of rollbacks and replacements, and removes unattributed entries.
    Reset { dry_run: bool },
    /// Completes with the allowlisted expressions.
    GetAllowlist,
    /// Completes with a [`SourcesStatus`].
    GetStatus,
    /// Completes with one [`UrlSources`](blindlist_sources::UrlSources) for each URL.
    FindSources { urls: Vec<String> },
}

/// A whole request.
#[derive(Debug)]
pub enum Request {
    /// Changes to the list.
    Publish(RequestHeader, Vec<Change>),
    /// Any other request.
    Command(Command),
}

/// The name under which [`FeedsReport::feeds`] has the feed directory itself.
pub const FEED_DIRECTORY_NAME: &str = ".";

/// The state of one feed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedReport {
    /// The entries of the last imported file.
    pub entry_count: u64,
    /// Why the list does not follow the feed's file. It starts with `missing`, `refused`, `shrunk` or `outdated`.
    pub fault: Option<String>,
}

/// The part of a publisher's status that concerns its feeds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FeedsReport {
    /// By file name.
    pub feeds: BTreeMap<String, FeedReport>,
    /// The entries that wait for a person.
    pub held_entries: Vec<HeldEntry>,
}

impl FeedsReport {
    /// Returns one sentence for each fault.
    pub fn describe_faults(&self) -> impl Iterator<Item = String> {
        self.feeds.iter().filter_map(|(name, feed)| Some(format!("feed {name} is {}", feed.fault.as_ref()?)))
    }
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
    /// The additions that it left out.
    #[serde(flatten)]
    pub blocked: BlockedEntries,
}

/// The effect of a publication.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishReport {
    /// The saved version; after a dry run, the version that the counts are relative to.
    pub version: u64,
    /// The records with a new hash.
    pub added: u64,
    /// The records with a new threat type or detail.
    pub changed: u64,
    /// The records that are no longer listed.
    pub removed: u64,
    /// The records in the resulting list.
    pub record_count: u64,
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

/// Sends `changes` to the publisher at `socket_path` and waits until the version is saved.
pub fn publish_changes(
    socket_path: &Path,
    changes: &[Change],
    options: PublishOptions,
) -> Result<PublishReport, ClusterError> {
    let PublishOptions { replace, dry_run, timeout } = options;
    let header = RequestHeader { replace, dry_run, ..RequestHeader::default() };
    Ok(send_publication(socket_path, header, changes, timeout)?.report)
}

/// Like [`publish_changes`], with all fields of the `header`. Its `change_count` is replaced.
pub fn send_publication(
    socket_path: &Path,
    header: RequestHeader,
    changes: &[Change],
    timeout: Duration,
) -> Result<PublicationResult, ClusterError> {
    send_request(socket_path, &RequestHeader { change_count: changes.len() as u64, ..header }, changes, timeout)
}

/// Sends `command` to the publisher at `socket_path` and waits for its result.
pub fn send_command<T: DeserializeOwned>(
    socket_path: &Path,
    command: &Command,
    timeout: Duration,
) -> Result<T, ClusterError> {
    send_request(socket_path, command, &[], timeout)
}

fn send_request<T: DeserializeOwned>(
    socket_path: &Path,
    first_line: &impl Serialize,
    changes: &[Change],
    timeout: Duration,
) -> Result<T, ClusterError> {
    let report_unavailable = |cause| ClusterError::Unavailable { service: "publisher", cause };
    let stream = connect_socket(socket_path)
        .map_err(|error| report_unavailable(format!("cannot connect to {}: {error}", socket_path.display())))?;
    let exchange = || {
        stream.set_read_timeout(Some(timeout))?;
        stream.set_write_timeout(Some(timeout))?;
        let mut writer = BufWriter::new(&stream);
        write_message(&mut writer, first_line)?;
        let result =
            changes.iter().try_for_each(|change| write_change(&mut writer, change)).and_then(|()| writer.flush());
        // A publisher that refuses a request by its header responds and closes without reading the changes.
        result.or_else(|error| if error.kind() == io::ErrorKind::BrokenPipe { Ok(()) } else { Err(error) })?;
        read_message(&mut BufReader::new(&stream))?.ok_or(io::Error::from(io::ErrorKind::UnexpectedEof))
    };
    match exchange() {
        Ok(Response::Completed(report)) => Ok(report),
        Ok(Response::Refused(reason)) => Err(ClusterError::Refused(reason)),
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

/// Reads a request with at most `max_change_count` changes.
pub fn read_request(reader: &mut impl BufRead, max_change_count: u64) -> io::Result<Request> {
    let first_line: serde_json::Value = read_message(reader)?.ok_or(io::ErrorKind::UnexpectedEof)?;
    if first_line.get("command").is_some() {
        return Ok(Request::Command(serde_json::from_value(first_line)?));
    }
    let header: RequestHeader = serde_json::from_value(first_line)?;
    if header.change_count > max_change_count {
        let message =
            format!("change_count is {}; the limit from max_records is {max_change_count}", header.change_count);
        return Err(io::Error::other(message));
    }
    Ok(Request::Publish(header, (0..header.change_count).map(|_| read_change(reader)).collect::<io::Result<_>>()?))
}

/// Writes the hash, the code, the size of the detail and the detail.
fn write_change(writer: &mut impl Write, change: &Change) -> io::Result<()> {
    let (code, detail) = match change {
        Change::Upsert(record) => (record.threat_type() as u8, record.detail()),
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
    match ThreatType::ALL.into_iter().find(|&threat_type| threat_type as u8 == code) {
        Some(threat_type) => {
            let detail = str::from_utf8(detail).map_err(io::Error::other)?;
            Record::new(hash, threat_type, detail).map(Change::Upsert).map_err(io::Error::other)
        }
        None if code == DELETE_CODE => Ok(Change::Delete(hash)),
        None => Err(io::Error::other(format!("unknown change code {code}"))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_round_trips_and_every_truncation_is_an_error() {
        let changes = [Change::Delete([1; 32]), Change::Upsert(Record::new([2; 32], ThreatType::Other, "é").unwrap())];
        let mut bytes = Vec::new();
        write_message(&mut bytes, &serde_json::json!({ "replace": true, "dry_run": false, "change_count": 2 }))
            .unwrap();
        changes.iter().for_each(|change| write_change(&mut bytes, change).unwrap());
        assert!(matches!(read_request(&mut &bytes[..], 2), Ok(Request::Publish(_, actual)) if actual == changes));
        assert!(read_request(&mut &bytes[..], 1).is_err());
        for size in 0..bytes.len() {
            assert!(read_request(&mut &bytes[..size], 2).is_err(), "size={size}");
        }
    }
}
