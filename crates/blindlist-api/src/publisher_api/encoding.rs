//! The bytes of a request.

use std::io::{self, BufRead, Read, Write};

use blindlist_sources::{Annotations, AuditNote, Indicator, IndicatorRecord};
use blindlist_table::{Change, Record, RecordKind};
use serde::Serialize;

use super::{Publication, Request, RequestHeader};
use crate::local_socket::{MAX_LINE_SIZE, read_message, write_message};

/// The code of a deletion. An upsert has its record's code, which is never 0.
const DELETE_CODE: u8 = 0;
/// The first byte of each kind of annotation.
const WITHDRAWAL_TAG: u8 = 0;
const INDICATOR_TAG: u8 = 1;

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

/// Encodes the bytes that follow the changes of an update or a replacement. `docs/publisher.md` has the format.
pub fn encode_annotations(annotations: &Annotations) -> Vec<u8> {
    let mut bytes = Vec::new();
    for hash in &annotations.withdrawn_hashes {
        bytes.push(WITHDRAWAL_TAG);
        bytes.extend(hash);
    }
    for Indicator { id, rank, expiry_time, records, ended_hashes } in &annotations.indicators {
        bytes.push(INDICATOR_TAG);
        bytes.extend(id);
        bytes.extend(
            [*rank, *expiry_time, (records.len() + ended_hashes.len()) as u64].map(u64::to_le_bytes).as_flattened(),
        );
        let upserts = records.iter().map(|record| {
            Change::Upsert(
                Record::new(record.hash, record.threat_type, &record.detail).expect("import checks the detail"),
            )
        });
        for change in upserts.chain(ended_hashes.iter().copied().map(Change::Delete)) {
            write_change(&mut bytes, &change).expect("a Vec has no size limit");
        }
    }
    bytes
}

/// Inverts [`encode_annotations`].
pub fn decode_annotations(mut bytes: &[u8]) -> io::Result<Annotations> {
    let mut annotations = Annotations::default();
    while !bytes.is_empty() {
        match read_array(&mut bytes)? {
            [WITHDRAWAL_TAG] => drop(annotations.withdrawn_hashes.insert(read_array(&mut bytes)?)),
            [INDICATOR_TAG] => annotations.indicators.push(read_indicator(&mut bytes)?),
            [tag] => return Err(io::Error::other(format!("unknown tag {tag}"))),
        }
    }
    Ok(annotations)
}

fn read_indicator(reader: &mut impl Read) -> io::Result<Indicator> {
    let id = read_array(reader)?;
    let [rank, expiry_time, change_count] =
        [read_array(reader)?, read_array(reader)?, read_array(reader)?].map(u64::from_le_bytes);
    let (mut records, mut ended_hashes) = (Vec::new(), Vec::new());
    for _ in 0..change_count {
        match read_change(reader)? {
            Change::Upsert(record) => records.push(IndicatorRecord {
                hash: record.hash(),
                threat_type: record.threat_type().ok_or_else(|| io::Error::other("an indicator has an exception"))?,
                detail: record.detail().into(),
            }),
            Change::Delete(hash) => ended_hashes.push(hash),
        }
    }
    Ok(Indicator { id, rank, expiry_time, records, ended_hashes })
}

fn read_array<const SIZE: usize>(reader: &mut impl Read) -> io::Result<[u8; SIZE]> {
    let mut bytes = [0; SIZE];
    reader.read_exact(&mut bytes)?;
    Ok(bytes)
}

fn read_section(reader: &mut impl Read, size: u64) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(size.min(1 << 16) as usize);
    if reader.take(size).read_to_end(&mut bytes)? as u64 != size {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(bytes)
}

fn read_expression(reader: &mut impl Read) -> io::Result<Box<str>> {
    let size = u32::from_le_bytes(read_array(reader)?).into();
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
    let [hash @ .., code, detail_size] = read_array::<34>(reader)?;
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
    fn annotations_round_trip_and_a_truncated_one_is_an_error() {
        let records = vec![IndicatorRecord { hash: [2; 32], threat_type: ThreatType::Malware, detail: "é".into() }];
        let indicator = Indicator { id: [1; 16], rank: 5, expiry_time: 7, records, ended_hashes: vec![[3; 32]] };
        let annotations = Annotations { indicators: vec![indicator], withdrawn_hashes: [[4; 32]].into() };
        let bytes = encode_annotations(&annotations);
        assert_eq!(decode_annotations(&bytes).unwrap(), annotations);
        let valid_sizes = (0..bytes.len()).filter(|size| decode_annotations(&bytes[..*size]).is_ok());
        assert_eq!(Vec::from_iter(valid_sizes), [0, 33]);
    }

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
