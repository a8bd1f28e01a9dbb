//! The log of a stored prefilter: a record for each version since its snapshot.

use blindlist_protocol::{Delegated, Digest, Manifest, decode, decode_prefix, encode};
use blindlist_table::PrefilterDelta;
use serde::{Deserialize, Serialize};

use crate::prefilter::VersionedFilter;

const HEADER: &[u8] = b"blindlist filter log 1\n";

#[derive(Serialize, Deserialize)]
struct LogRecord {
    snapshot_id: u64,
    manifest: Delegated<Manifest>,
    /// The encoded changes since the previous record, or since the snapshot.
    changes: Vec<u8>,
}

/// What the intact records at the start of a log describe. Nothing in it has been verified.
pub(super) struct LoggedFilter {
    pub snapshot_id: u64,
    pub manifest: Delegated<Manifest>,
    pub changes: Vec<PrefilterDelta>,
}

/// Returns the bytes that follow the record of `previous`, which has the same snapshot, or else a whole log.
pub(super) fn encode_record(snapshot_id: u64, filter: &VersionedFilter, previous: Option<&VersionedFilter>) -> Vec<u8> {
    let record = encode(&LogRecord {
        snapshot_id,
        manifest: Delegated::clone(&filter.signed_manifest),
        changes: filter.contents.filter.get_changes(previous.map(|previous| &previous.contents.filter)).encode(),
    });
    [if previous.is_none() { HEADER } else { &[] }, &encode(&(Digest::compute(&record), record))].concat()
}

/// Ignores everything from the first damaged record, such as one that a power loss has cut.
pub(super) fn decode_log(bytes: &[u8]) -> Option<LoggedFilter> {
    let (mut remaining, mut changes, mut newest) = (bytes.strip_prefix(HEADER)?, Vec::new(), None);
    while let Ok(((checksum, encoding), rest)) = decode_prefix::<(Digest, Vec<u8>)>(remaining)
        && Digest::compute(&encoding) == checksum
        && let Ok(record) = decode::<LogRecord>(&encoding)
        && let Ok(delta) = PrefilterDelta::decode(&record.changes)
    {
        changes.push(delta);
        (remaining, newest) = (rest, Some(record));
    }
    newest.map(|LogRecord { snapshot_id, manifest, .. }| LoggedFilter { snapshot_id, manifest, changes })
}
