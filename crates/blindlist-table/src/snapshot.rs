//! The encoding of a whole table. It keeps each record's cell, because placement depends on the history of deltas.

use std::ops::Range;

use crate::encoding::{DecodeError, FORMAT_HEADER_SIZE, Format, Reader, write_bytes};
use crate::geometry::{CELLS_PER_ROW, Geometry, LEAF_ROWS, Row, get_candidate_row_ids};
use crate::parallel;
use crate::placement::get_cell_id;
use crate::record::{CompactRecord, MAX_COMPACT_SIZE, RECORD_SIZE};
use crate::table::Table;

const FORMAT: Format = Format { magic: "BLTS", version: 1 };
/// Format header, `max_records` and seed.
const HEADER_SIZE: usize = FORMAT_HEADER_SIZE + 8 + 32;
const CELLS_PER_LEAF: usize = LEAF_ROWS * CELLS_PER_ROW;
const BITMAP_SIZE: usize = CELLS_PER_LEAF / 8;

/// Returns the largest size of a snapshot of a table with `geometry`.
pub fn get_max_snapshot_size(geometry: Geometry) -> usize {
    HEADER_SIZE + count_leaves(geometry) * (4 + BITMAP_SIZE) + geometry.max_records() as usize * MAX_COMPACT_SIZE
}

impl Table {
    /// Returns the canonical encoding of the seed, the records and their cells.
    pub fn encode_snapshot(&self) -> Vec<u8> {
        let is_parallel = parallel::is_large(self.rows.len());
        let leaf_sizes = parallel::map_indices(count_leaves(self.geometry), is_parallel, |leaf| {
            let cells = self.iter_occupied_cells_in(get_leaf_row_ids(leaf));
            match cells.map(|cell| self.get_cell_record(cell).as_bytes().len()).sum() {
                0 => 0,
                records_size => BITMAP_SIZE + records_size,
            }
        });
        let mut header = FORMAT.encode_header();
        header.extend(self.geometry.max_records().to_le_bytes());
        header.extend(self.seed);
        header.extend(leaf_sizes.iter().flat_map(|&size| (size as u32).to_le_bytes()));
        parallel::concatenate_parts(&header, &leaf_sizes, is_parallel, |leaf, output| {
            let Some((bitmap, mut records)) = output.split_at_mut_checked(BITMAP_SIZE) else { return };
            for cell in self.iter_occupied_cells_in(get_leaf_row_ids(leaf)) {
                bitmap[cell as usize % CELLS_PER_LEAF / 8] |= 1 << (cell % 8);
                write_bytes(&mut records, self.get_cell_record(cell).as_bytes());
            }
        })
    }

    /// Decodes the output of [`Table::encode_snapshot`], checks that every record occurs once and in a candidate row,
    /// and recomputes the trees. The caller compares the seed and the roots with the manifest.
    pub fn decode_snapshot(geometry: Geometry, bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = FORMAT.open_reader(bytes)?;
        let max_records = u64::from_le_bytes(*reader.read_array()?);
        if max_records != geometry.max_records() {
            return Err(DecodeError::GeometryMismatch { expected: geometry.max_records(), actual: max_records });
        }
        let seed = *reader.read_array()?;
        let leaf_sizes = (0..count_leaves(geometry)).map(|_| reader.read_u32()).collect::<Result<Vec<_>, _>>()?;
        let leaves = leaf_sizes.iter().map(|&size| reader.read_bytes(size as usize)).collect::<Result<Vec<_>, _>>()?;
        reader.finish()?;

        let mut table = Self::new(geometry, seed);
        let is_parallel = parallel::is_large(table.rows.len());
        let record_counts = parallel::map_chunks(&mut table.rows, LEAF_ROWS, is_parallel, |first_row_id, rows| {
            decode_leaf(leaves[first_row_id / LEAF_ROWS], rows)
        });
        table.record_count = record_counts.into_iter().sum::<Result<_, _>>()?;
        if table.record_count > max_records {
            return Err(DecodeError::Invalid("record count exceeds max_records"));
        }
        table.restore_placement(&leaves)?;
        table.check_unique_hashes()?;
        table.hash_trees(0);
        Ok(table)
    }

    /// Derives the row summaries from the decoded rows of `leaves`.
    fn restore_placement(&mut self, leaves: &[&[u8]]) -> Result<(), DecodeError> {
        let (cells, _) = self.rows.as_flattened().as_chunks::<RECORD_SIZE>();
        let is_parallel = parallel::is_large(self.rows.len());
        let results = parallel::map_chunks(&mut self.placement, LEAF_ROWS, is_parallel, |first_row_id, summaries| {
            for leaf_cell in iter_bitmap(leaves[first_row_id / LEAF_ROWS]) {
                let (leaf_row, column) = (leaf_cell / CELLS_PER_ROW, leaf_cell % CELLS_PER_ROW);
                let row_id = (first_row_id + leaf_row) as u32;
                let record = CompactRecord::from_validated(&cells[get_cell_id(row_id, column) as usize]);
                let alternate = match get_candidate_row_ids(self.geometry, &self.seed, record.hash()) {
                    [candidate, alternate] | [alternate, candidate] if candidate == row_id => alternate,
                    _ => return Err(DecodeError::Invalid("a record is not in one of its candidate rows")),
                };
                summaries[leaf_row].set_alternate(column, alternate);
            }
            Ok(())
        });
        results.into_iter().collect()
    }

    fn check_unique_hashes(&self) -> Result<(), DecodeError> {
        let is_parallel = parallel::is_large(self.rows.len());
        let results = parallel::map_indices(count_leaves(self.geometry), is_parallel, |leaf| {
            self.iter_occupied_cells_in(get_leaf_row_ids(leaf)).all(|cell| {
                let row_id = cell / CELLS_PER_ROW as u32;
                let alternate = self.placement[row_id as usize].get_alternate(cell as usize % CELLS_PER_ROW);
                let alternate = alternate.expect("the cell is occupied");
                let row_ids = [row_id.min(alternate), row_id.max(alternate)];
                self.find_cell_in_rows(self.get_cell_record(cell).hash(), row_ids) == Some(cell)
            })
        });
        if results.contains(&false) { Err(DecodeError::Invalid("two records have the same hash")) } else { Ok(()) }
    }
}

fn count_leaves(geometry: Geometry) -> usize {
    geometry.total_row_count() / LEAF_ROWS
}

fn get_leaf_row_ids(leaf: usize) -> Range<usize> {
    leaf * LEAF_ROWS..(leaf + 1) * LEAF_ROWS
}

/// Returns the indices of the occupied cells of an encoded leaf.
fn iter_bitmap(leaf: &[u8]) -> impl Iterator<Item = usize> {
    (0..8 * leaf.len().min(BITMAP_SIZE)).filter(|cell| (leaf[cell / 8] >> (cell % 8)) & 1 == 1)
}

/// Writes the records of an encoded leaf into its zeroed `rows` and returns their number.
fn decode_leaf(leaf: &[u8], rows: &mut [Row]) -> Result<u64, DecodeError> {
    if leaf.is_empty() {
        return Ok(0);
    }
    let mut reader = Reader(leaf);
    reader.read_bytes(BITMAP_SIZE)?;
    let (cells, _) = rows.as_flattened_mut().as_chunks_mut::<RECORD_SIZE>();
    let mut record_count = 0;
    for cell in iter_bitmap(leaf) {
        CompactRecord::read(&mut reader)?.write_cell(&mut cells[cell]);
        record_count += 1;
    }
    reader.finish()?;
    if record_count == 0 { Err(DecodeError::Invalid("an empty leaf has a bitmap")) } else { Ok(record_count) }
}
