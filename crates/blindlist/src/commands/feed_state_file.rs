//! The file of `export --feed-state`: a version's metadata, and what identifies the records that belong to it.
//!
//! It has a header line, the number of records (8 bytes, little-endian), their digest, the metadata's digest and the
//! encoded metadata. Format 1 lacks the two fields about the records.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use blindlist_deploy::durable_file::{PUBLIC_MODE, replace_file};
use blindlist_protocol::{Digest, encode};
use blindlist_table::{Metadata, Record, Table};

const HEADER_PREFIX: &[u8] = b"blindlist feed state ";
const DAMAGE_MESSAGE: &str = "it is truncated or corrupt";

/// The number of records, and the XOR of their digests, which does not depend on their order.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct RecordSummary {
    pub record_count: u64,
    digest: [u8; 32],
}

impl RecordSummary {
    pub fn add_record(&mut self, record: &Record) {
        let digest = Digest::compute(&encode(&(record.hash(), record.kind().code() - 1, record.detail())));
        self.digest.iter_mut().zip(digest.0).for_each(|(byte, other)| *byte ^= other);
        self.record_count += 1;
    }
}

/// Replaces nothing but an earlier feed state file.
pub fn write_feed_state(path: &Path, table: &Table, metadata: &Metadata) -> Result<()> {
    ensure!(
        !path.exists() || path.is_file() && fs::read(path)?.starts_with(HEADER_PREFIX),
        "it exists and is not a feed state file"
    );
    let mut summary = RecordSummary::default();
    table.iter_records().for_each(|record| summary.add_record(&record));
    let (record_count, digest) = (summary.record_count.to_le_bytes(), metadata.compute_digest());
    let bytes = [HEADER_PREFIX, b"2\n", &record_count, &summary.digest, &digest, &metadata.encode()].concat();
    Ok(replace_file(path, &bytes, PUBLIC_MODE)?)
}

/// Returns the encoded metadata in the file `path`, if it was exported together with the records of `actual`.
pub fn read_feed_state(path: &Path, actual: RecordSummary) -> Result<Vec<u8>> {
    let bytes = fs::read(path)?;
    let contents = match bytes.strip_prefix(HEADER_PREFIX).and_then(<[u8]>::split_first_chunk) {
        Some((b"1\n", contents)) => contents,
        Some((b"2\n", contents)) => {
            let (record_count, contents) = contents.split_first_chunk().context(DAMAGE_MESSAGE)?;
            let (&digest, contents) = contents.split_first_chunk().context(DAMAGE_MESSAGE)?;
            let expected = RecordSummary { record_count: u64::from_le_bytes(*record_count), digest };
            ensure!(
                actual == expected,
                "the {} records of --export are not the {} that were exported with it; the export is truncated, \
                 edited or of another version",
                actual.record_count,
                expected.record_count
            );
            contents
        }
        _ => anyhow::bail!("it is not the output of `export --feed-state`"),
    };
    let (digest, encoded) = contents.split_first_chunk().context(DAMAGE_MESSAGE)?;
    ensure!(Metadata::default().apply_changes(encoded)?.compute_digest() == *digest, DAMAGE_MESSAGE);
    Ok(encoded.to_vec())
}
