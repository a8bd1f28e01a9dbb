//! The change of a table as the new contents of its cells, from which a holder of the old rows derives the XOR of all
//! rows and Merkle nodes.
//!
//! The encoding has one entry for each changed cell, in ascending order: the cell's ID (u32), and a source (u32).
//!
//! | Source | The cell gets |
//! |---|---|
//! | `2^32 - 1` | Nothing: it becomes empty |
//! | `2^32 - 2` | The compact record that follows |
//! | Any other | The contents that the cell with this ID had before the change |
//!
//! A cell's ID is `(subtable * row_count + row) * 4 + column`. No stripe's form of a record depends on its position.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use crate::encoding::{DecodeError, Reader, xor_arrays};
use crate::geometry::{CELLS_PER_ROW, Geometry, LEAF_LEVELS, LEAF_ROWS};
use crate::merkle::{Node, TreeId};
use crate::merkle_tree::PathHashes;
use crate::placement::CellId;
use crate::record::CompactRecord;
use crate::stripe::Stripe;

const EMPTY_CODE: u32 = u32::MAX;
const RECORD_CODE: u32 = u32::MAX - 1;
/// Leaves are rehashed together until they have this many changed rows, which fills the vectors at their upper levels.
const BATCH_ROW_COUNT: usize = 512;

/// The new contents of a cell.
#[derive(Clone, Copy)]
pub(crate) enum CellSource<'a> {
    Empty,
    Record(CompactRecord<'a>),
    Cell(CellId),
}

/// The rows and stored Merkle values of one stripe of a table.
pub trait StripeReader {
    /// Fills `values` with the rows (`level` 0) or nodes of `subtable` that have the ascending `indices`.
    fn gather_values(&mut self, subtable: usize, level: u32, indices: &[u32], values: &mut [u8]);

    /// Fills `cell` with the one in `column` of the row `index` of `subtable`.
    fn read_cell(&self, subtable: usize, index: u32, column: usize, cell: &mut [u8]);
}

/// Appends the entry of `cell` to an encoded [`CellPatch`].
pub(crate) fn write_entry(bytes: &mut Vec<u8>, cell: CellId, source: CellSource<'_>) {
    let (code, record) = match source {
        CellSource::Empty => (EMPTY_CODE, &[][..]),
        CellSource::Record(record) => (RECORD_CODE, record.as_bytes()),
        CellSource::Cell(source) => (source, &[][..]),
    };
    bytes.extend([cell, code].map(u32::to_le_bytes).as_flattened());
    bytes.extend_from_slice(record);
}

/// The changed cells of a table, in ascending order.
pub struct CellPatch<'a> {
    geometry: Geometry,
    entries: Vec<(CellId, CellSource<'a>)>,
}

impl<'a> CellPatch<'a> {
    /// Decodes and validates [`TableDiff::cells`](crate::TableDiff::cells) of a table with `geometry`.
    pub fn decode(geometry: Geometry, bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let (mut reader, mut entries) = (Reader(bytes), Vec::new());
        let cell_count = (geometry.total_row_count() * CELLS_PER_ROW) as CellId;
        let mut allowed_cells = 0..cell_count;
        while !reader.0.is_empty() {
            let cell = reader.read_u32()?;
            if !allowed_cells.contains(&cell) {
                return Err(DecodeError::Invalid("cell IDs are unordered or exceed the table"));
            }
            allowed_cells.start = cell + 1;
            let source = match reader.read_u32()? {
                EMPTY_CODE => CellSource::Empty,
                RECORD_CODE => CellSource::Record(CompactRecord::read(&mut reader)?),
                source if source < cell_count => CellSource::Cell(source),
                _ => return Err(DecodeError::Invalid("a source cell exceeds the table")),
            };
            entries.push((cell, source));
        }
        Ok(Self { geometry, entries })
    }

    /// Returns the encoding of the patch that has the effect of the encoded `patches` in their order.
    pub fn concatenate(geometry: Geometry, patches: &[&'a [u8]]) -> Result<Cow<'a, [u8]>, DecodeError> {
        if let [patch] = patches {
            return Ok(Cow::Borrowed(patch));
        }
        let mut sources = BTreeMap::new();
        for patch in patches {
            let mut entries = Self::decode(geometry, patch)?.entries;
            for (_, source) in &mut entries {
                if let CellSource::Cell(cell) = *source {
                    *source = sources.get(&cell).copied().unwrap_or(*source);
                }
            }
            sources.extend(entries);
        }
        let mut bytes = Vec::new();
        sources.into_iter().for_each(|(cell, source)| write_entry(&mut bytes, cell, source));
        Ok(Cow::Owned(bytes))
    }

    /// Derives the change of `subtable` of `stripe` from the `old` table, and returns the new root.
    ///
    /// `add_difference` gets the level, index and XOR of each row and node that may change, in each level's order.
    /// The result is `None` if a stored value of `old` contradicts its rows.
    pub fn expand_subtable(
        &self,
        stripe: Stripe,
        subtable: usize,
        old: &mut impl StripeReader,
        mut add_difference: impl FnMut(u32, u32, &[u8]),
    ) -> Option<Node> {
        let (id, row_size) = (TreeId { stripe, subtable }, stripe.row_size());
        let find_start = |subtable| self.entries.partition_point(|entry| self.locate_cell(entry.0).0 < subtable);
        let entries = &self.entries[find_start(subtable)..find_start(subtable + 1)];
        // One row is always hashed, so that the root is derived even if nothing changes.
        let first_cell = (subtable * self.geometry.row_count() as usize * CELLS_PER_ROW) as CellId;
        let unchanged = [(first_cell, CellSource::Cell(first_cell))];
        let entries = if entries.is_empty() { &unchanged } else { entries };
        let has_same_group = |left: CellId, right: CellId, size: usize| left as usize / size == right as usize / size;
        let mut leaves =
            entries.chunk_by(|left, right| has_same_group(left.0, right.0, CELLS_PER_ROW * LEAF_ROWS)).peekable();
        // The entries of each changed row of a batch, and the old and the new rows.
        let (mut batch, mut rows, mut difference) = (Vec::new(), [Vec::new(), Vec::new()], vec![0; row_size]);
        let mut leaf_paths = PathHashes::from_rows(id, Vec::new(), |_, _| &[]);
        while let Some(leaf) = leaves.next() {
            batch.extend(leaf.chunk_by(|left, right| has_same_group(left.0, right.0, CELLS_PER_ROW)));
            if batch.len() < BATCH_ROW_COUNT && leaves.peek().is_some() {
                continue;
            }
            let indices = Vec::from_iter(batch.iter().map(|changes| self.locate_cell(changes[0].0).1));
            let [old_rows, new_rows] = &mut rows;
            old_rows.resize(indices.len() * row_size, 0);
            old.gather_values(subtable, 0, &indices, old_rows);
            new_rows.clone_from(old_rows);
            let row_pairs = old_rows.chunks(row_size).zip(new_rows.chunks_mut(row_size));
            for ((changes, &index), (old_row, new_row)) in batch.drain(..).zip(&indices).zip(row_pairs) {
                changes.iter().for_each(|&(cell, source)| self.write_cell(stripe, old, cell, source, new_row));
                difference
                    .iter_mut()
                    .zip(old_row.iter().zip(new_row))
                    .for_each(|(byte, (old, new))| *byte = old ^ *new);
                add_difference(0, index, &difference);
            }
            let get_row = |position: usize, version: usize| &rows[version][position * row_size..][..row_size];
            let mut paths = PathHashes::from_rows(id, indices, get_row);
            ascend_levels(&mut paths, subtable, 1..=LEAF_LEVELS, old, &mut add_difference)?;
            leaf_paths.append_nodes(paths);
        }
        ascend_levels(&mut leaf_paths, subtable, LEAF_LEVELS + 1..=self.geometry.depth(), old, &mut add_difference)?;
        leaf_paths.get_first_hashes().map(|[_, root]| root)
    }

    /// Returns the sub-table, the row and the column of `cell`.
    fn locate_cell(&self, cell: CellId) -> (usize, u32, usize) {
        let (row_id, row_count) = (cell / CELLS_PER_ROW as u32, self.geometry.row_count());
        ((row_id / row_count) as usize, row_id % row_count, cell as usize % CELLS_PER_ROW)
    }

    /// Overwrites `cell` in its `row` of `stripe` with the contents of `source`.
    fn write_cell(
        &self,
        stripe: Stripe,
        old: &impl StripeReader,
        cell: CellId,
        source: CellSource<'_>,
        row: &mut [u8],
    ) {
        let size = stripe.cell_size();
        let output = &mut row[cell as usize % CELLS_PER_ROW * size..][..size];
        match source {
            CellSource::Empty => output.fill(0),
            CellSource::Record(record) => stripe.write_cell(record.to_record().as_bytes(), output),
            CellSource::Cell(source) => {
                let (subtable, index, column) = self.locate_cell(source);
                old.read_cell(subtable, index, column, output);
            }
        }
    }
}

/// Hashes the ancestors of `paths` at `levels` in the `old` and the new version, and reports how their values differ.
fn ascend_levels(
    paths: &mut PathHashes<2>,
    subtable: usize,
    mut levels: RangeInclusive<u32>,
    old: &mut impl StripeReader,
    add_difference: &mut impl FnMut(u32, u32, &[u8]),
) -> Option<()> {
    levels.try_for_each(|level| {
        let read_values = |indices: &[u32], values: &mut [Node]| {
            old.gather_values(subtable, level, indices, values.as_flattened_mut())
        };
        paths.ascend_level(level, read_values, |index, [old, new]| {
            add_difference(level, index, &xor_arrays(&xor_arrays(&old[0], &old[1]), &xor_arrays(&new[0], &new[1])));
        })
    })
}
