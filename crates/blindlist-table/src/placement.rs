//! Deterministic cuckoo placement.
//!
//! Placement works on a 32-byte summary of each row instead of the 1,024-byte row. An edit only notes where each
//! cell's new content comes from; the caller copies the records once every insertion has succeeded.
//!
//! A delta first applies its removals and replacements, and then inserts its additions in hash order:
//!
//! 1. If a candidate row has an empty cell, the record takes the first empty cell of the row that has more of them.
//!    Sub-table 0 wins a tie.
//! 2. Otherwise a breadth-first search starts at both candidate rows, follows the other candidate row of each cell's
//!    record in cell order, and stops at the first row with an empty cell. The records on that path move one step.
//! 3. After 65,536 rows the search fails with `TableError::InsertionFailed`, and the table is unchanged. The publisher
//!    retries with another seed. No record is ever dropped.
//!
//! With a new seed, all records are inserted into an empty table in hash order. With a new geometry and the same seed,
//! each unchanged record first takes an empty cell of its present sub-table if there is one, in hash order, so that the
//! located prefilter hardly changes. Otherwise placement depends on the sequence of deltas, which is why a snapshot
//! stores it.

use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::buffer::Buffer;
use crate::geometry::{CELLS_PER_ROW, Geometry, SUBTABLE_COUNT};

/// Maximum number of rows that one insertion visits. It bounds the time of a failure and is part of the format:
/// every node must fail on the same insertions.
const MAX_SEARCH_ROWS: usize = 1 << 16;

/// `row ID * CELLS_PER_ROW + column`.
pub(crate) type CellId = u32;

/// Where the content of a cell comes from after an edit.
#[derive(Clone, Copy)]
pub(crate) enum Source {
    /// A cell of the table before the edit.
    Cell(CellId),
    /// The record of the delta entry with this index.
    Entry(u32),
}

impl Source {
    const UNCHANGED_CODE: u32 = 0;
    const CLEARED_CODE: u32 = u32::MAX;
    const ENTRY_FLAG: u32 = 1 << 31;

    fn to_code(self) -> u32 {
        match self {
            Self::Cell(cell) => cell + 1,
            Self::Entry(index) => index | Self::ENTRY_FLAG,
        }
    }
}

/// The occupancy of one row.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct RowSummary {
    /// For each cell, 1 + the ID of its record's other candidate row, or 0 if the cell is empty.
    alternates: [u32; CELLS_PER_ROW],
    /// For each cell, the code of its [`Source`]. All are `UNCHANGED_CODE` outside an edit.
    source_codes: [u32; CELLS_PER_ROW],
}

impl RowSummary {
    /// Returns the ID of the other candidate row of the record in `column`, or `None` if the cell is empty.
    pub(crate) fn get_alternate(&self, column: usize) -> Option<u32> {
        self.alternates[column].checked_sub(1)
    }

    pub(crate) fn set_alternate(&mut self, column: usize, row_id: u32) {
        self.alternates[column] = row_id + 1;
    }

    /// Returns the source of the content of `cell`, which is in this row, or `None` if the cell is empty.
    pub(crate) fn get_source(&self, cell: CellId) -> Option<Source> {
        let column = cell as usize % CELLS_PER_ROW;
        self.get_alternate(column)?;
        Some(match self.source_codes[column] {
            Source::UNCHANGED_CODE => Source::Cell(cell),
            code if code & Source::ENTRY_FLAG != 0 => Source::Entry(code ^ Source::ENTRY_FLAG),
            code => Source::Cell(code - 1),
        })
    }

    /// Returns whether the present edit has written the cell in `column`.
    pub(crate) fn is_modified(&self, column: usize) -> bool {
        self.source_codes[column] != Source::UNCHANGED_CODE
    }

    fn count_empty_cells(&self) -> usize {
        self.alternates.iter().filter(|&&alternate| alternate == 0).count()
    }

    fn find_empty_column(&self) -> Option<usize> {
        self.alternates.iter().position(|&alternate| alternate == 0)
    }
}

/// The summaries of all rows, indexed by row ID.
pub(crate) type Placement = Buffer<RowSummary>;

pub(crate) fn create_placement(geometry: Geometry) -> Placement {
    Buffer::new_zeroed(geometry.total_row_count())
}

pub(crate) fn get_cell_id(row_id: u32, column: usize) -> CellId {
    row_id * CELLS_PER_ROW as u32 + column as u32
}

/// Returns the cells whose record has the candidate rows `row_ids`, in ascending order.
pub(crate) fn find_cells(placement: &[RowSummary], row_ids: [u32; SUBTABLE_COUNT]) -> impl Iterator<Item = CellId> {
    [row_ids, [row_ids[1], row_ids[0]]].into_iter().flat_map(move |[row_id, alternate]| {
        let row = &placement[row_id as usize];
        (0..CELLS_PER_ROW)
            .filter(move |&column| row.get_alternate(column) == Some(alternate))
            .map(move |column| get_cell_id(row_id, column))
    })
}

/// The summaries that the rows modified by an edit had before it.
#[derive(Default)]
pub(crate) struct UndoLog(Vec<(u32, [u32; CELLS_PER_ROW])>);

impl UndoLog {
    pub(crate) fn get_sorted_row_ids(&self) -> Vec<u32> {
        let mut row_ids: Vec<u32> = self.0.iter().map(|&(row_id, _)| row_id).collect();
        row_ids.sort_unstable();
        row_ids
    }

    /// Ends the edit and keeps its result.
    pub(crate) fn commit(&self, placement: &mut [RowSummary]) {
        for &(row_id, _) in &self.0 {
            placement[row_id as usize].source_codes = [Source::UNCHANGED_CODE; CELLS_PER_ROW];
        }
    }

    /// Restores the state before the edit, whether or not it was committed.
    pub(crate) fn roll_back(&self, placement: &mut [RowSummary]) {
        for &(row_id, alternates) in &self.0 {
            placement[row_id as usize] =
                RowSummary { alternates, source_codes: [Source::UNCHANGED_CODE; CELLS_PER_ROW] };
        }
    }
}

/// A sequence of modifications of a placement.
pub(crate) struct PlacementEdit<'a> {
    placement: &'a mut [RowSummary],
    undo_log: UndoLog,
    /// Row IDs in breadth-first order. Every expanded row is full, so the position of a row determines its parent.
    search_queue: Vec<u32>,
}

impl<'a> PlacementEdit<'a> {
    pub(crate) fn new(placement: &'a mut [RowSummary]) -> Self {
        Self { placement, undo_log: UndoLog::default(), search_queue: Vec::new() }
    }

    pub(crate) fn clear_cell(&mut self, cell: CellId) {
        let (row, column) = self.modify_cell(cell);
        row.alternates[column] = 0;
        row.source_codes[column] = Source::CLEARED_CODE;
    }

    /// Replaces the record in `cell` by one with the same hash.
    pub(crate) fn replace_cell(&mut self, cell: CellId, source: Source) {
        let (row, column) = self.modify_cell(cell);
        row.source_codes[column] = source.to_code();
    }

    /// Puts a record into its candidate row of `subtable`. Returns false, and modifies nothing, if that row is full.
    pub(crate) fn try_subtable(&mut self, row_ids: [u32; SUBTABLE_COUNT], subtable: usize, source: Source) -> bool {
        let column = self.placement[row_ids[subtable] as usize].find_empty_column();
        column
            .map(|column| self.set_cell(get_cell_id(row_ids[subtable], column), row_ids[1 - subtable], source))
            .is_some()
    }

    /// Inserts records, given as candidate row IDs and source, in order. If one fails, rolls back the whole edit.
    pub(crate) fn insert_records(
        mut self,
        insertions: impl IntoIterator<Item = ([u32; SUBTABLE_COUNT], Source)>,
    ) -> Option<UndoLog> {
        if insertions.into_iter().all(|(row_ids, source)| self.insert_record(row_ids, source)) {
            return Some(self.undo_log);
        }
        self.undo_log.roll_back(self.placement);
        None
    }

    /// Inserts a record with the candidate rows `row_ids` along a shortest path of moves. Returns false, and modifies
    /// nothing, if no path lies within [`MAX_SEARCH_ROWS`].
    fn insert_record(&mut self, row_ids: [u32; SUBTABLE_COUNT], source: Source) -> bool {
        let [first_count, second_count] = row_ids.map(|row_id| self.placement[row_id as usize].count_empty_cells());
        let preferred = usize::from(second_count > first_count);
        let (position, column) = match self.placement[row_ids[preferred] as usize].find_empty_column() {
            Some(column) => (preferred, column),
            None => match self.search_empty_cell(row_ids) {
                Some((position, column)) => self.move_records(position, column),
                None => return false,
            },
        };
        self.set_cell(get_cell_id(row_ids[position], column), row_ids[1 - position], source);
        true
    }

    /// Returns the position in `search_queue` of the nearest row that has an empty cell, and that cell's column.
    fn search_empty_cell(&mut self, full_row_ids: [u32; SUBTABLE_COUNT]) -> Option<(usize, usize)> {
        self.search_queue.clear();
        self.search_queue.extend(full_row_ids);
        for parent_position in 0..MAX_SEARCH_ROWS / CELLS_PER_ROW {
            let alternates = self.placement[self.search_queue[parent_position] as usize].alternates;
            for row_id in alternates.map(|alternate| alternate - 1) {
                self.search_queue.push(row_id);
                if let Some(column) = self.placement[row_id as usize].find_empty_column() {
                    return Some((self.search_queue.len() - 1, column));
                }
            }
        }
        None
    }

    /// Moves each record on the search path one step towards the empty cell at (`position`, `column`), and returns
    /// the vacated cell of a candidate row. A shortest path has no repeated row, so the moves are independent.
    fn move_records(&mut self, mut position: usize, mut column: usize) -> (usize, usize) {
        while let Some(child_number) = position.checked_sub(SUBTABLE_COUNT) {
            let destination = get_cell_id(self.search_queue[position], column);
            (position, column) = (child_number / CELLS_PER_ROW, child_number % CELLS_PER_ROW);
            let row_id = self.search_queue[position];
            let source = self.placement[row_id as usize].get_source(get_cell_id(row_id, column));
            self.set_cell(destination, row_id, source.expect("rows on a search path are full"));
        }
        (position, column)
    }

    fn set_cell(&mut self, cell: CellId, alternate: u32, source: Source) {
        let (row, column) = self.modify_cell(cell);
        row.set_alternate(column, alternate);
        row.source_codes[column] = source.to_code();
    }

    /// Logs the row of `cell` at its first modification. The caller must then set the cell's source code.
    fn modify_cell(&mut self, cell: CellId) -> (&mut RowSummary, usize) {
        let row_id = cell / CELLS_PER_ROW as u32;
        let row = &mut self.placement[row_id as usize];
        if row.source_codes == [Source::UNCHANGED_CODE; CELLS_PER_ROW] {
            self.undo_log.0.push((row_id, row.alternates));
        }
        (row, cell as usize % CELLS_PER_ROW)
    }
}
