//! The narrow tables that derive from the table of whole records, and the records that a client assembles from them.
//!
//! Each of the four stripes has the rows of the whole table, with 72-byte cells. An empty cell is all zeros.
//!
//! | Offset | Size | Field |
//! |---|---|---|
//! | 0 | 20 | Fingerprint: bytes 12 to 31 of the hash, which no prefilter holds |
//! | 20 | 1 | Threat code |
//! | 21 | 1 | Detail size |
//! | 22 | 50 | Chunk `stripe_index mod k` of the detail, followed by zeros |
//!
//! `k` is 1, 2 or 4 for a detail of up to 50, 100 or 200 bytes, so any `k` consecutive stripes give all of it.

use std::fmt;

use crate::geometry::{CELLS_PER_ROW, Geometry, NODE_SIZE, ROW_SIZE};
use crate::record::{MAX_DETAIL_SIZE, RECORD_HEADER_SIZE, RECORD_SIZE, Record, RecordKind};

/// The stripes of a striped table.
pub const MAX_STRIPE_COUNT: u8 = 4;
/// The `stripe_count` of a table whose slots read the four stripes or whole records, while the link profile changes.
pub const BOTH_STRIPE_COUNTS: u8 = MAX_STRIPE_COUNT + 1;
/// The bytes of a detail that one striped slot holds.
pub const CHUNK_SIZE: usize = MAX_DETAIL_SIZE / MAX_STRIPE_COUNT as usize;
/// The bytes at the start of a hash that a stripe omits.
const OMITTED_SIZE: usize = 12;
/// The fingerprint, the threat code and the detail size.
const HEADER_SIZE: usize = RECORD_HEADER_SIZE - OMITTED_SIZE;
const CELL_SIZE: usize = HEADER_SIZE + CHUNK_SIZE;
pub(crate) const STRIPE_ROW_SIZE: usize = CELLS_PER_ROW * CELL_SIZE;

/// The table that a slot reads: one of the stripes, or the whole records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Stripe(Option<u8>);

impl Stripe {
    /// The only stripe of a table whose `stripe_count` is 1.
    pub const WHOLE: Self = Self(None);

    /// Returns the stripe with `position` modulo `stripe_count`, which is 1 or [`MAX_STRIPE_COUNT`].
    pub fn new(stripe_count: u8, position: u32) -> Self {
        Self((stripe_count > 1).then_some(position as u8 % MAX_STRIPE_COUNT))
    }

    /// Returns the stripes of a table with `stripe_count`. With [`BOTH_STRIPE_COUNTS`], the whole records are last.
    pub fn iter_all(stripe_count: u8) -> impl Iterator<Item = Self> + Clone {
        (0..stripe_count).map(move |index| Self((stripe_count > 1 && index < MAX_STRIPE_COUNT).then_some(index)))
    }

    /// Returns the position among the stripes of its table.
    pub fn index(self) -> usize {
        self.0.unwrap_or(0).into()
    }

    /// Returns 0 for whole records, and otherwise 1 more than the index.
    pub fn code(self) -> u8 {
        self.0.map_or(0, |index| index + 1)
    }

    /// Returns the size of a cell in bytes.
    pub fn cell_size(self) -> usize {
        if self == Self::WHOLE { RECORD_SIZE } else { CELL_SIZE }
    }

    /// Returns the size of a row in bytes.
    pub fn row_size(self) -> usize {
        CELLS_PER_ROW * self.cell_size()
    }

    /// Returns the size in bytes of one row and its authentication path.
    pub fn get_answer_size(self, geometry: Geometry) -> usize {
        self.row_size() + NODE_SIZE * geometry.depth() as usize
    }

    /// Fills the [`Stripe::row_size`] bytes of `output` with this stripe's form of `row`.
    pub fn write_row(self, row: &[u8; ROW_SIZE], output: &mut [u8]) {
        if self == Self::WHOLE {
            return output.copy_from_slice(row);
        }
        for (output, cell) in output.as_chunks_mut::<CELL_SIZE>().0.iter_mut().zip(row.as_chunks::<RECORD_SIZE>().0) {
            self.write_cell(cell, output);
        }
    }

    /// Fills the [`Stripe::cell_size`] bytes of `output` with this stripe's form of `cell`.
    #[inline]
    pub(crate) fn write_cell(self, cell: &[u8; RECORD_SIZE], output: &mut [u8]) {
        if self == Self::WHOLE {
            return output.copy_from_slice(cell);
        }
        let chunk_index = self.get_chunk_index(cell[RECORD_HEADER_SIZE - 1]);
        output[..HEADER_SIZE].copy_from_slice(&cell[OMITTED_SIZE..RECORD_HEADER_SIZE]);
        output[HEADER_SIZE..].copy_from_slice(&cell[RECORD_HEADER_SIZE + chunk_index * CHUNK_SIZE..][..CHUNK_SIZE]);
    }

    fn get_chunk_index(self, detail_size: u8) -> usize {
        let chunk_count = usize::from(detail_size).div_ceil(CHUNK_SIZE).next_power_of_two();
        self.index() & (chunk_count - 1)
    }

    /// Returns what the verified `row` holds of the record with `hash`.
    pub(crate) fn find_record(self, row: &[u8], hash: &[u8; 32]) -> Option<PartialRecord> {
        // Stores recompute the roots from validated records, so a verified cell is empty or well-formed.
        let omitted_size = if self == Self::WHOLE { 0 } else { OMITTED_SIZE };
        row.chunks(self.cell_size()).find_map(|cell| {
            let (&[code, detail_size], chunk) = cell.strip_prefix(&hash[omitted_size..])?.split_first_chunk()?;
            let mut record = PartialRecord::new(RecordKind::from_code(code)?, detail_size)?;
            record.missing_chunks &= !record.get_chunk_mask(self);
            let size = chunk.len().min(MAX_DETAIL_SIZE);
            record.detail[self.get_chunk_index(detail_size) * CHUNK_SIZE..][..size].copy_from_slice(&chunk[..size]);
            Some(record)
        })
    }
}

/// The kind of a record, and the chunks of its detail that some stripes of one version have given.
#[derive(Clone, PartialEq, Eq)]
pub struct PartialRecord {
    kind: RecordKind,
    detail_size: u8,
    /// A bit for each chunk that is not in `detail` yet.
    missing_chunks: u8,
    detail: [u8; MAX_DETAIL_SIZE],
}

impl PartialRecord {
    fn new(kind: RecordKind, detail_size: u8) -> Option<Self> {
        let chunk_count = usize::from(detail_size).div_ceil(CHUNK_SIZE);
        let detail = [0; MAX_DETAIL_SIZE];
        (chunk_count <= MAX_STRIPE_COUNT.into()).then(|| Self {
            kind,
            detail_size,
            missing_chunks: (1 << chunk_count) - 1,
            detail,
        })
    }

    /// Returns whether the record is a threat or an exception.
    pub fn kind(&self) -> RecordKind {
        self.kind
    }

    /// Returns the detail once it is whole.
    pub fn get_detail(&self) -> Option<&str> {
        str::from_utf8(&self.detail[..self.detail_size.into()]).ok().filter(|_| self.missing_chunks == 0)
    }

    /// Returns a bit for each chunk that is missing.
    pub fn missing_chunks(&self) -> u8 {
        self.missing_chunks
    }

    /// Returns a bit for each chunk of this record that `stripe` holds.
    pub fn get_chunk_mask(&self, stripe: Stripe) -> u8 {
        if stripe == Stripe::WHOLE { u8::MAX } else { 1 << stripe.get_chunk_index(self.detail_size) }
    }

    /// Adds the chunks of `other`, which must be the same record in the same version.
    pub fn add_chunks(&mut self, other: &Self) {
        self.detail.iter_mut().zip(other.detail).for_each(|(byte, other)| *byte |= other);
        self.missing_chunks &= other.missing_chunks;
    }
}

impl From<&Record> for PartialRecord {
    fn from(record: &Record) -> Self {
        Stripe::WHOLE.find_record(record.as_bytes(), &record.hash()).expect("a record is a valid cell")
    }
}

/// Omits the detail, which on a client identifies the site that was checked.
impl fmt::Debug for PartialRecord {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("PartialRecord").field("kind", &self.kind).finish_non_exhaustive()
    }
}
