//! The difference between two lists, and its encoding.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::encoding::{DecodeError, FORMAT_HEADER_SIZE, Format, Reader, get_leading_bits, write_bytes};
use crate::geometry::{CELLS_PER_ROW, Geometry, MAX_RECORDS};
use crate::parallel;
use crate::record::{Change, CompactRecord, MAX_COMPACT_SIZE};
use crate::table::{Table, TableError};

const FORMAT: Format = Format { magic: "BLDL", version: 1 };
const HEADER_SIZE: usize = FORMAT_HEADER_SIZE + 4;
const REMOVE_ENTRY_SIZE: usize = 1 + 32;
/// Number of entries that one parallel task encodes.
const ENTRIES_PER_TASK: usize = 4096;

/// Returns the largest size of an encoded delta between two lists that fit `geometry`.
pub fn get_max_delta_size(geometry: Geometry) -> usize {
    HEADER_SIZE + geometry.max_records() as usize * (REMOVE_ENTRY_SIZE + 1 + MAX_COMPACT_SIZE)
}

/// The number of entries of each kind in a [`Delta`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeCounts {
    /// Records whose hash was absent.
    pub added: u64,
    /// Records that get another threat type or detail.
    pub changed: u64,
    /// Records that are deleted.
    pub removed: u64,
}

/// The effect of an entry. Because additions are distinct from replacements, the prefilter follows from a delta alone.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Operation {
    Add = 1,
    Replace = 2,
    Remove = 3,
}

impl Operation {
    fn from_code(code: u8) -> Option<Self> {
        [Self::Add, Self::Replace, Self::Remove].into_iter().find(|operation| *operation as u8 == code)
    }
}

/// Changes from one list to the next: sorted by hash, one per hash.
#[derive(Clone, PartialEq, Eq)]
pub struct Delta {
    /// The valid encoding. It is several times smaller than the padded records.
    bytes: Vec<u8>,
    entry_offsets: Vec<usize>,
    counts: ChangeCounts,
}

impl Delta {
    /// Returns the number of changes.
    pub fn len(&self) -> usize {
        self.entry_offsets.len()
    }

    /// Returns true if the delta changes nothing.
    pub fn is_empty(&self) -> bool {
        self.entry_offsets.is_empty()
    }

    /// Returns the number of changes of each kind.
    pub fn counts(&self) -> ChangeCounts {
        self.counts
    }

    /// Returns the changes in hash order.
    pub fn iter_changes(&self) -> impl Iterator<Item = Change> + '_ {
        (0..self.len()).map(|index| match self.get_entry(index) {
            (Operation::Remove, hash) => Change::Delete(*hash),
            _ => Change::Upsert(self.get_record(index).to_record()),
        })
    }

    /// Returns the canonical encoding.
    pub fn encode(&self) -> Vec<u8> {
        self.bytes.clone()
    }

    /// Returns the canonical encoding without copying it.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns the canonical encoding without copying it.
    pub fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }

    /// Decodes and validates the output of [`Delta::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        Self::from_bytes(bytes.to_vec())
    }

    /// Like [`Delta::decode`], without copying `bytes`.
    pub fn from_bytes(bytes: Vec<u8>) -> Result<Self, DecodeError> {
        let mut reader = FORMAT.open_reader(&bytes)?;
        let entry_count = reader.read_u32()? as usize;
        if entry_count as u64 > 2 * MAX_RECORDS {
            return Err(DecodeError::Invalid("entry count exceeds twice the largest max_records"));
        }
        let mut entry_offsets = Vec::with_capacity(entry_count.min(bytes.len() / REMOVE_ENTRY_SIZE));
        let mut counts = ChangeCounts::default();
        let mut previous_hash = None;
        for _ in 0..entry_count {
            entry_offsets.push(bytes.len() - reader.0.len());
            let (operation, hash) = read_entry(&mut reader)?;
            if previous_hash.replace(hash) >= Some(hash) {
                return Err(DecodeError::Invalid("entry hashes are not strictly increasing"));
            }
            counts.count_operation(operation);
        }
        reader.finish()?;
        Ok(Self { bytes, entry_offsets, counts })
    }

    pub(crate) fn get_entry(&self, index: usize) -> (Operation, &[u8; 32]) {
        let entry = &self.bytes[self.entry_offsets[index]..];
        Operation::from_code(entry[0]).zip(entry[1..].first_chunk()).expect("constructors validate every entry")
    }

    /// Returns the record of entry `index`, which must not be a removal.
    pub(crate) fn get_record(&self, index: usize) -> CompactRecord<'_> {
        CompactRecord::from_validated(&self.bytes[self.entry_offsets[index] + 1..])
    }

    /// Encodes `entries`, which are sorted by hash. A payload is a compact record, or the hash of a removal.
    fn from_entries(entries: &[(Operation, &[u8])]) -> Self {
        let mut counts = ChangeCounts::default();
        let mut entry_offsets = Vec::with_capacity(entries.len());
        let mut offset = HEADER_SIZE;
        for &(operation, payload) in entries {
            counts.count_operation(operation);
            entry_offsets.push(offset);
            offset += 1 + payload.len();
        }
        let mut header = FORMAT.encode_header();
        header.extend((entries.len() as u32).to_le_bytes());
        let tasks: Vec<_> = entries.chunks(ENTRIES_PER_TASK).collect();
        let sizes: Vec<usize> =
            tasks.iter().map(|task| task.iter().map(|(_, payload)| 1 + payload.len()).sum()).collect();
        let bytes =
            parallel::concatenate_parts(&header, &sizes, parallel::is_large(entries.len()), |task, mut output| {
                for &(operation, payload) in tasks[task] {
                    write_bytes(&mut output, &[operation as u8]);
                    write_bytes(&mut output, payload);
                }
            });
        Self { bytes, entry_offsets, counts }
    }
}

/// The delta that changes nothing.
impl Default for Delta {
    fn default() -> Self {
        Self::from_entries(&[])
    }
}

impl fmt::Debug for Delta {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Delta").field("counts", &self.counts).finish_non_exhaustive()
    }
}

impl ChangeCounts {
    fn count_operation(&mut self, operation: Operation) {
        match operation {
            Operation::Add => self.added += 1,
            Operation::Replace => self.changed += 1,
            Operation::Remove => self.removed += 1,
        }
    }
}

fn read_entry<'a>(reader: &mut Reader<'a>) -> Result<(Operation, &'a [u8; 32]), DecodeError> {
    match Operation::from_code(reader.read_u8()?).ok_or(DecodeError::Invalid("unknown operation code"))? {
        Operation::Remove => Ok((Operation::Remove, reader.read_array()?)),
        operation => Ok((operation, CompactRecord::read(reader)?.hash())),
    }
}

impl Table {
    /// Returns the delta that applies `changes` to this table. The last change of a hash takes effect, and changes
    /// without effect are dropped. With `replace`, every record that `changes` does not mention is deleted too.
    pub fn compute_delta(&self, changes: Vec<Change>, replace: bool) -> Result<(Delta, ChangeCounts), TableError> {
        let mut entries = Vec::new();
        let mut is_mentioned = vec![false; if replace { self.placement.len() * CELLS_PER_ROW } else { 0 }];
        let effects = parallel::map_items(&select_last_changes(&changes), |&change| {
            let cell = self.find_cell(change.as_hash());
            (cell, get_entry(change, cell.map(|cell| self.get_cell_record(cell))))
        });
        for (cell, entry) in effects {
            entries.extend(entry);
            if let Some(cell) = cell.filter(|_| replace) {
                is_mentioned[cell as usize] = true;
            }
        }
        if replace && self.record_count > 0 {
            let absent_cells = self.iter_occupied_cells().filter(|&cell| !is_mentioned[cell as usize]);
            entries.extend(absent_cells.map(|cell| (Operation::Remove, &self.get_cell_record(cell).hash()[..])));
            parallel::sort_by(&mut entries, |left, right| left.1[..32].cmp(&right.1[..32]));
        }
        let count_entries = |operation| entries.iter().filter(|entry| entry.0 == operation).count() as u64;
        self.geometry
            .check_record_count(self.record_count + count_entries(Operation::Add) - count_entries(Operation::Remove))?;
        let delta = Delta::from_entries(&entries);
        let counts = delta.counts;
        Ok((delta, counts))
    }
}

/// Returns the operation and payload that apply `change` to the `current` record of its hash, or `None` for a no-op.
fn get_entry<'a>(change: &'a Change, current: Option<CompactRecord<'_>>) -> Option<(Operation, &'a [u8])> {
    match (change, current) {
        (Change::Delete(hash), current) => current.map(|_| (Operation::Remove, &hash[..])),
        (Change::Upsert(record), None) => Some((Operation::Add, record.to_compact().as_bytes())),
        (Change::Upsert(record), Some(current)) => {
            let payload = record.to_compact().as_bytes();
            (payload != current.as_bytes()).then_some((Operation::Replace, payload))
        }
    }
}

/// Returns the last change of each hash, in hash order.
fn select_last_changes(changes: &[Change]) -> Vec<&Change> {
    let order = sort_by_hash(changes.len(), |index| changes[index].as_hash());
    let last_keys = order.chunk_by(|left, right| {
        left.0 == right.0 && changes[left.1 as usize].as_hash() == changes[right.1 as usize].as_hash()
    });
    last_keys.map(|keys| &changes[keys[keys.len() - 1].1 as usize]).collect()
}

/// Returns (first 8 hash bytes, index) for each index in `0..count`, sorted by hash and then by index. Sorting these
/// keys avoids moving, and nearly always reading, the 256-byte records.
pub(crate) fn sort_by_hash<'a>(count: usize, get_hash: impl Fn(usize) -> &'a [u8; 32] + Sync) -> Vec<(u64, u32)> {
    assert!(u32::try_from(count).is_ok(), "count {count} exceeds u32");
    let mut keys = parallel::map_indices(count, parallel::is_large(count), |index| {
        (get_leading_bits(get_hash(index)), index as u32)
    });
    parallel::sort_by(&mut keys, |left, right| {
        let compare_rest = || (get_hash(left.1 as usize), left.1).cmp(&(get_hash(right.1 as usize), right.1));
        left.0.cmp(&right.0).then_with(compare_rest)
    });
    keys
}
