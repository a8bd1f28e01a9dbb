//! The publisher's local API: one publication per connection.
//!
//! A request is a [`RequestHeader`] line and then `change_count` binary changes. The response is a [`Response`] line.

use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::path::Path;
use std::time::Duration;

use blindlist_table::{Change, Record, ThreatType};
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

/// The first line of a request.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RequestHeader {
    /// See [`PublishOptions::replace`].
    pub replace: bool,
    /// See [`PublishOptions::dry_run`].
    pub dry_run: bool,
    /// The changes that follow. A request that ends early is discarded whole.
    pub change_count: u64,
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
pub enum Response {
    /// The version is saved, or the dry run is complete.
    Completed(PublishReport),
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
    let report_unavailable = |cause| ClusterError::Unavailable { service: "publisher", cause };
    let stream = connect_socket(socket_path)
        .map_err(|error| report_unavailable(format!("cannot connect to {}: {error}", socket_path.display())))?;
    let exchange = || {
        stream.set_read_timeout(Some(options.timeout))?;
        stream.set_write_timeout(Some(options.timeout))?;
        let mut writer = BufWriter::new(&stream);
        let PublishOptions { replace, dry_run, .. } = options;
        write_message(&mut writer, &RequestHeader { replace, dry_run, change_count: changes.len() as u64 })?;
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
                io::ErrorKind::WouldBlock => format!("no response within {} s", options.timeout.as_secs()),
                _ => format!("the connection closed ({error})"),
            };
            Err(report_unavailable(format!("{cause}; the version may still be saved")))
        }
    }
}

/// Reads a request with at most `max_change_count` changes.
pub fn read_request(reader: &mut impl BufRead, max_change_count: u64) -> io::Result<(RequestHeader, Vec<Change>)> {
    let header: RequestHeader = read_message(reader)?.ok_or(io::ErrorKind::UnexpectedEof)?;
    if header.change_count > max_change_count {
        let message =
            format!("change_count is {}; the limit from max_records is {max_change_count}", header.change_count);
        return Err(io::Error::other(message));
    }
    Ok((header, (0..header.change_count).map(|_| read_change(reader)).collect::<io::Result<_>>()?))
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
        write_message(&mut bytes, &RequestHeader { replace: true, dry_run: false, change_count: 2 }).unwrap();
        changes.iter().for_each(|change| write_change(&mut bytes, change).unwrap());
        assert_eq!(read_request(&mut &bytes[..], 2).unwrap().1, changes);
        assert!(read_request(&mut &bytes[..], 1).is_err());
        for size in 0..bytes.len() {
            assert!(read_request(&mut &bytes[..size], 2).is_err(), "size={size}");
        }
    }
}
