//! Applying a delta to a table, and undoing it.

use std::fmt;

use crate::cell_patch::{CellSource, write_entry};
use crate::delta::{Delta, Operation, sort_by_hash};
use crate::encoding::{xor_arrays, xor_into};
use crate::geometry::{CELLS_PER_ROW, Geometry, LEAF_ROWS, ROW_SIZE, Row, SUBTABLE_COUNT, Seed};
use crate::merkle::Roots;
use crate::merkle_tree::{NodeDiff, RowPaths};
use crate::parallel;
use crate::placement::{CellId, PlacementEdit, RowSummary, Source, UndoLog, get_cell_id};
use crate::record::{CompactRecord, RECORD_SIZE, Record, get_cell_hash};
use crate::stripe::{MAX_STRIPE_COUNT, STRIPE_ROW_SIZE, Stripe};
use crate::table::{Table, TableError, get_subtable_rows};

/// A delta with more than one entry per this many rows is written to a new table instead of producing a diff. With
/// cuckoo moves, a diff then stays below about half of the table.
const MIN_ROWS_PER_DIFF_ENTRY: usize = 4;
/// A table with at least this many rows, or about a million records, takes [`BULK_ENTRY_COUNT`] entries as a diff anyway.
/// Workers need much longer for a new table of that size, and have room for only one beside the table in use.
const MIN_BULK_ROW_COUNT: usize = 1 << 18;
const BULK_ENTRY_COUNT: usize = 320_000;

/// The change of one row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowDiff<const SIZE: usize = ROW_SIZE> {
    /// The sub-table, 0 or 1.
    pub subtable: usize,
    /// Index of the row in its sub-table.
    pub index: u32,
    /// Old row XOR new row.
    pub difference: [u8; SIZE],
}

/// The XOR of everything that the scan reads in two consecutive tables.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TableDiff {
    /// Sorted by sub-table and index.
    pub rows: Vec<RowDiff>,
    /// Sorted by sub-table, level and index. It is empty in a table whose slots read only the stripes.
    pub nodes: Vec<NodeDiff>,
    /// The same for each stripe, if the table has stripes.
    pub stripes: Vec<StripeDiff>,
    /// The encoded [`CellPatch`](crate::CellPatch) from the old table to the new one.
    pub cells: Vec<u8>,
}

/// What a [`TableDiff`] holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiffScope {
    /// Only the whole rows, which suffice for the prefilter and for undoing.
    Rows,
    /// Also what the patches of workers need, which is twice as much again with stripes.
    Patches,
}

/// The part of a [`TableDiff`] for one stripe.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StripeDiff {
    rows: Vec<RowDiff<STRIPE_ROW_SIZE>>,
    nodes: Vec<NodeDiff>,
}

impl TableDiff {
    /// Returns the level, index and difference of each changed row and node in `subtable` of `stripe`.
    pub fn iter_changes(&self, stripe: Stripe, subtable: usize) -> impl Iterator<Item = (u32, u32, &[u8])> {
        let (whole_rows, stripe_rows, nodes) = match stripe {
            Stripe::WHOLE => (&self.rows[..], &[][..], &self.nodes),
            _ => (&[][..], &self.stripes[stripe.index()].rows[..], &self.stripes[stripe.index()].nodes),
        };
        let rows = whole_rows.iter().map(RowDiff::describe).chain(stripe_rows.iter().map(RowDiff::describe));
        let changes =
            rows.chain(nodes.iter().map(|node| (node.subtable, (node.level, node.index, &node.difference[..]))));
        changes.filter(move |change| change.0 == subtable).map(|change| change.1)
    }

    /// Returns the bytes that the changed rows, nodes and cells take in memory.
    pub fn get_memory_size(&self) -> usize {
        let stripe_sizes = self.stripes.iter().map(|stripe| size_of_val(&*stripe.rows) + size_of_val(&*stripe.nodes));
        size_of_val(&*self.rows) + size_of_val(&*self.nodes) + stripe_sizes.sum::<usize>() + self.cells.len()
    }
}

impl<const SIZE: usize> RowDiff<SIZE> {
    fn describe(&self) -> (usize, (u32, u32, &[u8])) {
        (self.subtable, (0, self.index, &self.difference))
    }
}

/// The result of [`Table::apply_delta`]. Without a diff it holds the whole previous table, so drop it when done.
pub struct Applied {
    pub(crate) old_roots: Roots,
    pub(crate) new_roots: Roots,
    stripe_count: u8,
    undo: Undo,
}

enum Undo {
    Patch { diff: TableDiff, undo_log: UndoLog, record_count: u64 },
    Replace(Box<Table>),
}

impl Applied {
    /// Returns the changed rows and nodes, or `None` after a reseed, a resize or a delta that changes much of the table.
    pub fn diff(&self) -> Option<&TableDiff> {
        match &self.undo {
            Undo::Patch { diff, .. } => Some(diff),
            Undo::Replace(_) => None,
        }
    }

    /// Returns the table before the delta. It exists exactly when there is no diff.
    pub fn previous_table(&self) -> Option<&Table> {
        match &self.undo {
            Undo::Patch { .. } => None,
            Undo::Replace(previous) => Some(previous),
        }
    }

    /// Returns the number of records before the delta.
    pub fn get_previous_record_count(&self) -> u64 {
        match &self.undo {
            Undo::Patch { record_count, .. } => *record_count,
            Undo::Replace(previous) => previous.record_count,
        }
    }

    /// Returns the record that `hash` had before the delta, of which `table` is the result.
    pub fn get_previous_record(&self, table: &Table, hash: &[u8; 32]) -> Option<Record> {
        let Some(diff) = self.diff() else { return self.previous_table()?.get_record(hash) };
        let get_row_id = |row: &RowDiff| row.subtable as u32 * table.geometry.row_count() + row.index;
        table.get_row_ids(hash).into_iter().find_map(|row_id| {
            let mut row = table.rows[row_id as usize];
            if let Ok(index) = diff.rows.binary_search_by_key(&row_id, get_row_id) {
                row = xor_arrays(&row, &diff.rows[index].difference);
            }
            let cell = row.as_chunks().0.iter().find(|cell| get_cell_hash(cell) == Some(hash))?;
            Record::decode_cell(cell).ok()?
        })
    }

    /// Returns what workers need of [`Applied::diff`], which in a table with `stripe_count` 4 is only the stripes.
    pub fn into_diff(self) -> Option<TableDiff> {
        match self.undo {
            Undo::Patch { diff, .. } if self.stripe_count != MAX_STRIPE_COUNT => Some(diff),
            Undo::Patch { diff, .. } => Some(TableDiff { rows: Vec::new(), ..diff }),
            Undo::Replace(_) => None,
        }
    }
}

impl fmt::Debug for Applied {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let diff_row_count = self.diff().map(|diff| diff.rows.len());
        formatter.debug_struct("Applied").field("diff_row_count", &diff_row_count).finish_non_exhaustive()
    }
}

/// A delta entry, located in the table before the delta.
#[derive(Clone, Copy)]
enum Edit {
    Add([u32; SUBTABLE_COUNT]),
    Replace(CellId),
    Remove(CellId),
}

impl Table {
    /// Applies `delta`, and places every record again if `seed` differs from the table's. The result depends only on
    /// the table, `delta` and `seed`. On error the table is unchanged.
    pub fn apply_delta(&mut self, delta: &Delta, seed: &Seed) -> Result<Applied, TableError> {
        self.apply_delta_with_layout(delta, (self.geometry, self.stripe_count()), seed, DiffScope::Patches)
    }

    /// Like [`Table::apply_delta`], and also places every record again if `geometry` differs from the table's.
    ///
    /// Another `stripe_count` replaces the table too, and keeps the placement.
    pub fn apply_delta_with_layout(
        &mut self,
        delta: &Delta,
        (geometry, stripe_count): (Geometry, u8),
        seed: &Seed,
        scope: DiffScope,
    ) -> Result<Applied, TableError> {
        let edits = self.locate_entries(delta)?;
        let record_count = self.record_count + delta.counts().added - delta.counts().removed;
        geometry.check_record_count(record_count)?;
        let old_roots = self.roots();
        let bulk_count =
            if self.rows.len() >= MIN_BULK_ROW_COUNT && self.record_count > 0 { BULK_ENTRY_COUNT } else { 0 };
        let undo = if (geometry, stripe_count, *seed) == (self.geometry, self.stripe_count(), self.seed)
            && delta.len() <= bulk_count.max(self.rows.len() / MIN_ROWS_PER_DIFF_ENTRY)
        {
            self.patch_in_place(delta, &edits, scope)?
        } else {
            let successor = self.build_successor(delta, &edits, (geometry, stripe_count), seed)?;
            Undo::Replace(Box::new(std::mem::replace(self, successor)))
        };
        self.record_count = record_count;
        Ok(Applied { old_roots, new_roots: self.roots(), stripe_count, undo })
    }

    /// Restores the table to its state before the [`Table::apply_delta`] that returned `applied`.
    ///
    /// # Panics
    /// If the table is not in the state that that call left. Undo several deltas in reverse order.
    pub fn undo(&mut self, applied: Applied) {
        assert!(self.roots() == applied.new_roots, "applied is not the last delta of this table");
        match applied.undo {
            Undo::Replace(previous) => *self = *previous,
            Undo::Patch { diff, undo_log, record_count } => {
                undo_log.roll_back(&mut self.placement);
                self.xor_rows(&diff.rows, |_| false);
                self.record_count = record_count;
            }
        }
    }

    fn locate_entries(&self, delta: &Delta) -> Result<Vec<Edit>, TableError> {
        let edits = parallel::map_indices(delta.len(), parallel::is_large(delta.len()), |index| {
            let (operation, hash) = delta.get_entry(index);
            let row_ids = self.get_row_ids(hash);
            match (operation, if self.record_count == 0 { None } else { self.find_cell_in_rows(hash, row_ids) }) {
                (Operation::Add, None) => Some(Edit::Add(row_ids)),
                (Operation::Replace, Some(cell)) => Some(Edit::Replace(cell)),
                (Operation::Remove, Some(cell)) => Some(Edit::Remove(cell)),
                _ => None,
            }
        });
        let edits = edits.into_iter().enumerate();
        edits.map(|(entry_index, edit)| edit.ok_or(TableError::DeltaMismatch { entry_index })).collect()
    }

    fn patch_in_place(&mut self, delta: &Delta, edits: &[Edit], scope: DiffScope) -> Result<Undo, TableError> {
        let undo_log = place_edits(&mut self.placement, edits)?;
        let (row_count, stripe_count) = (self.geometry.row_count(), self.stripe_count());
        let (row_ids, has_patches) = (undo_log.get_sorted_row_ids(), scope == DiffScope::Patches);
        let cells = if has_patches { self.encode_cell_patch(delta, &row_ids) } else { Vec::new() };
        let mut rows = parallel::map_items(&row_ids, |&row_id| {
            let mut row = [0; ROW_SIZE];
            self.write_row(delta, row_id, &self.placement[row_id as usize], &mut row);
            let difference = xor_arrays(&row, &self.rows[row_id as usize]);
            RowDiff { subtable: (row_id / row_count) as usize, index: row_id % row_count, difference }
        });
        rows.retain(|row| row.difference != [0; ROW_SIZE]);
        let stripes = Stripe::iter_all(stripe_count).filter(|&stripe| stripe != Stripe::WHOLE && has_patches);
        let stripe_rows: Vec<_> = stripes.map(|stripe| self.derive_row_diffs(stripe, &rows)).collect();
        undo_log.commit(&mut self.placement);
        let is_served = |stripe| has_patches && Stripe::iter_all(stripe_count).any(|served| served == stripe);
        let mut node_diffs = self.xor_rows(&rows, is_served).into_iter();
        let nodes = node_diffs.next().expect("every table has the trees of its whole records");
        let stripes = stripe_rows.into_iter().zip(node_diffs).map(|(rows, nodes)| StripeDiff { rows, nodes }).collect();
        Ok(Undo::Patch { diff: TableDiff { rows, nodes, stripes, cells }, undo_log, record_count: self.record_count })
    }

    /// Encodes the cells that the uncommitted edit of `delta` has written in the rows with the ascending `row_ids`.
    fn encode_cell_patch(&self, delta: &Delta, row_ids: &[u32]) -> Vec<u8> {
        let mut bytes = Vec::new();
        for &row_id in row_ids {
            let summary = &self.placement[row_id as usize];
            for column in (0..CELLS_PER_ROW).filter(|&column| summary.is_modified(column)) {
                let cell = get_cell_id(row_id, column);
                let source = match summary.get_source(cell) {
                    None => CellSource::Empty,
                    Some(Source::Cell(source)) => CellSource::Cell(source),
                    Some(Source::Entry(index)) => CellSource::Record(delta.get_record(index as usize)),
                };
                write_entry(&mut bytes, cell, source);
            }
        }
        bytes.shrink_to_fit();
        bytes
    }

    /// Returns the change of `stripe` for each of `row_diffs`, which are neither applied nor committed yet.
    fn derive_row_diffs(&self, stripe: Stripe, row_diffs: &[RowDiff]) -> Vec<RowDiff<STRIPE_ROW_SIZE>> {
        parallel::map_items(row_diffs, |row_diff| {
            let (subtable, index, size) = (row_diff.subtable, row_diff.index, stripe.cell_size());
            let row_id = subtable * self.geometry.row_count() as usize + index as usize;
            let mut rows = [[0; STRIPE_ROW_SIZE]; 2];
            for column in (0..CELLS_PER_ROW).filter(|&column| self.placement[row_id].is_modified(column)) {
                // The position of a chunk depends on the detail's size, so a stripe is not linear in the row.
                let old_cell = &self.rows[row_id].as_chunks().0[column];
                let new_cell = xor_arrays(old_cell, &row_diff.difference.as_chunks().0[column]);
                stripe.write_cell(old_cell, &mut rows[0][column * size..][..size]);
                stripe.write_cell(&new_cell, &mut rows[1][column * size..][..size]);
            }
            RowDiff { subtable, index, difference: xor_arrays(&rows[0], &rows[1]) }
        })
    }

    /// XORs `row_diffs` into the rows, and returns the changed nodes of the whole records and of each stripe. They are
    /// empty unless `needs_nodes` accepts the stripe.
    fn xor_rows(&mut self, row_diffs: &[RowDiff], needs_nodes: impl Fn(Stripe) -> bool + Sync) -> Vec<Vec<NodeDiff>> {
        let (geometry, is_parallel) = (self.geometry, parallel::is_large(row_diffs.len()));
        let row_count = geometry.row_count() as usize;
        let paths = parallel::map_chunks(&mut self.rows, row_count, is_parallel, |first_row_id, rows| {
            let own_diffs = row_diffs.iter().filter(|diff| diff.subtable == first_row_id / row_count);
            let apply_diff = |diff: &RowDiff| {
                xor_into(&mut rows[diff.index as usize], &diff.difference);
                diff.index
            };
            RowPaths::new(geometry, own_diffs.map(apply_diff).collect())
        });
        parallel::map_chunks(&mut self.trees, SUBTABLE_COUNT, is_parallel, |_, trees| {
            let node_count = paths.iter().map(RowPaths::count_ancestors).sum();
            let mut node_diffs = needs_nodes(trees[0].id.stripe).then(|| Vec::with_capacity(node_count));
            for (tree, paths) in trees.iter_mut().zip(&paths) {
                tree.rehash_paths(get_subtable_rows(&self.rows, tree.id.subtable), paths, node_diffs.as_mut());
            }
            node_diffs.unwrap_or_default()
        })
    }

    /// Returns a new table with the result of `delta`, except for its `record_count`.
    fn build_successor(
        &self,
        delta: &Delta,
        edits: &[Edit],
        (geometry, stripe_count): (Geometry, u8),
        seed: &Seed,
    ) -> Result<Self, TableError> {
        let mut successor = Self::new(geometry, *seed).with_stripes(stripe_count);
        let undo_log = if (geometry, *seed) == (self.geometry, self.seed) {
            successor.placement = self.placement.clone();
            place_edits(&mut successor.placement, edits)?
        } else {
            let sources = self.list_final_sources(edits);
            let get_hash = |index: usize| self.get_source_record(delta, sources[index]).hash();
            let mut insertions = parallel::map_items(&sort_by_hash(sources.len(), get_hash), |&(_, index)| {
                (successor.get_row_ids(get_hash(index as usize)), sources[index as usize])
            });
            let mut placement_edit = PlacementEdit::new(&mut successor.placement);
            if *seed == self.seed {
                let subtable_cell_count = self.geometry.row_count() as usize * CELLS_PER_ROW;
                insertions.retain(|&(row_ids, source)| match source {
                    Source::Cell(cell) => {
                        !placement_edit.try_subtable(row_ids, cell as usize / subtable_cell_count, source)
                    }
                    Source::Entry(_) => true,
                });
            }
            placement_edit.insert_records(insertions).ok_or(TableError::InsertionFailed)?
        };
        let placement = &successor.placement[..];
        parallel::map_chunks(&mut successor.rows, 2 * LEAF_ROWS, parallel::is_large(placement.len()), |first, rows| {
            for (row_id, row) in (first..).zip(rows) {
                self.write_row(delta, row_id as u32, &placement[row_id], row);
            }
        });
        undo_log.commit(&mut successor.placement);
        successor.hash_trees(0);
        Ok(successor)
    }

    /// Returns the source of every record that the table holds after `edits`.
    fn list_final_sources(&self, edits: &[Edit]) -> Vec<Source> {
        let mut sources = Vec::new();
        let mut is_obsolete = vec![false; self.rows.len() * CELLS_PER_ROW];
        for (index, edit) in (0..).zip(edits) {
            if let Edit::Replace(cell) | Edit::Remove(cell) = *edit {
                is_obsolete[cell as usize] = true;
            }
            if let Edit::Add(_) | Edit::Replace(_) = edit {
                sources.push(Source::Entry(index));
            }
        }
        sources.extend(self.iter_occupied_cells().filter(|&cell| !is_obsolete[cell as usize]).map(Source::Cell));
        sources
    }

    fn get_source_record<'a>(&'a self, delta: &'a Delta, source: Source) -> CompactRecord<'a> {
        match source {
            Source::Cell(cell) => self.get_cell_record(cell),
            Source::Entry(index) => delta.get_record(index as usize),
        }
    }

    /// Writes the records that `summary` assigns to row `row_id` into `row`, which must be zero.
    fn write_row(&self, delta: &Delta, row_id: u32, summary: &RowSummary, row: &mut Row) {
        for (column, cell) in row.as_chunks_mut::<RECORD_SIZE>().0.iter_mut().enumerate() {
            if let Some(source) = summary.get_source(get_cell_id(row_id, column)) {
                self.get_source_record(delta, source).write_cell(cell);
            }
        }
    }
}

/// Applies removals and replacements, and then additions in hash order. On error `placement` is unchanged.
fn place_edits(placement: &mut [RowSummary], edits: &[Edit]) -> Result<UndoLog, TableError> {
    let mut placement_edit = PlacementEdit::new(placement);
    for (index, edit) in (0..).zip(edits) {
        match *edit {
            Edit::Add(_) => {}
            Edit::Replace(cell) => placement_edit.replace_cell(cell, Source::Entry(index)),
            Edit::Remove(cell) => placement_edit.clear_cell(cell),
        }
    }
    let insertions = (0..).zip(edits).filter_map(|(index, edit)| match *edit {
        Edit::Add(row_ids) => Some((row_ids, Source::Entry(index))),
        _ => None,
    });
    placement_edit.insert_records(insertions).ok_or(TableError::InsertionFailed)
}
