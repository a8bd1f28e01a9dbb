//! The bytes of a request.

use std::io::{self, BufRead, Read, Write};

use blindlist_sources::AuditNote;
use blindlist_table::{Change, Record, RecordKind};
use serde::Serialize;

use super::{Publication, Request, RequestHeader};
use crate::local_socket::{MAX_LINE_SIZE, read_message, write_message};

/// The code of a deletion. An upsert has its record's code, which is never 0.
const DELETE_CODE: u8 = 0;

/// The first line of a request.
#[derive(Serialize)]
pub(super) struct FirstLine<'a, T> {
    #[serde(flatten)]
    pub request: &'a T,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub audit: Option<&'a AuditNote>,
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

/// Encodes when records end: the hash of each, and then its time in Unix seconds (8 bytes, little-endian).
pub fn encode_expiry_times(expiry_times: &[([u8; 32], u64)]) -> Vec<u8> {
    expiry_times.iter().flat_map(|(hash, time)| hash.iter().copied().chain(time.to_le_bytes())).collect()
}

/// Inverts [`encode_expiry_times`].
pub fn decode_expiry_times(mut bytes: &[u8]) -> io::Result<Vec<([u8; 32], u64)>> {
    let mut expiry_times = Vec::new();
    while !bytes.is_empty() {
        let (mut hash, mut time) = ([0; 32], [0; 8]);
        bytes.read_exact(&mut hash)?;
        bytes.read_exact(&mut time)?;
        expiry_times.push((hash, u64::from_le_bytes(time)));
    }
    Ok(expiry_times)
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

pub(super) fn write_publication(writer: &mut impl Write, publication: &Publication<'_>) -> io::Result<()> {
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
