//! The table of one list version and its read operations.

use std::fmt;

use crate::buffer::Buffer;
use crate::geometry::{CELLS_PER_ROW, Geometry, Row, SUBTABLE_COUNT, Seed, get_candidate_row_ids};
use crate::merkle::{Node, Roots, TreeId};
use crate::merkle_tree::MerkleTree;
use crate::placement::{CellId, Placement, create_placement, find_cells};
use crate::record::{Change, CompactRecord, RECORD_SIZE, Record};
use crate::stripe::Stripe;

/// A rejected modification. The table is unchanged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TableError {
    /// The resulting list exceeds the geometry.
    #[error("the list would have {record_count} records, max_records is {max_records}")]
    TooManyRecords {
        /// Number of records after the modification.
        record_count: u64,
        /// The geometry's limit.
        max_records: u64,
    },
    /// A record has no cell under this seed. Another seed almost always succeeds.
    #[error("cuckoo insertion failed; the table needs another seed")]
    InsertionFailed,
    /// The delta adds a record that is present, or replaces or removes one that is absent.
    #[error("delta entry {entry_index} does not apply: the delta was computed from another list")]
    DeltaMismatch {
        /// Index of the first entry that does not apply.
        entry_index: usize,
    },
}

/// Two cuckoo sub-tables and their Merkle trees.
#[derive(Clone)]
pub struct Table {
    pub(crate) geometry: Geometry,
    pub(crate) seed: Seed,
    pub(crate) record_count: u64,
    pub(crate) placement: Placement,
    /// Indexed by row ID: sub-table 0, then sub-table 1.
    pub(crate) rows: Buffer<Row>,
    /// The trees of the whole records and then of each stripe, if there are stripes; sub-table 0 first.
    pub(crate) trees: Vec<MerkleTree>,
    stripe_count: u8,
}

impl Table {
    /// Returns an empty table. It computes no hash, and a large one takes memory only as it fills.
    pub fn new(geometry: Geometry, seed: Seed) -> Self {
        Self {
            geometry,
            seed,
            record_count: 0,
            placement: create_placement(geometry),
            rows: Buffer::new_zeroed(geometry.total_row_count()),
            trees: create_trees(geometry, Stripe::WHOLE).into(),
            stripe_count: 1,
        }
    }

    /// Returns the table that results from applying `records` as one delta to an empty table. Of several records with
    /// one hash the last is kept; otherwise their order has no effect.
    pub fn build(
        geometry: Geometry,
        seed: Seed,
        records: impl IntoIterator<Item = Record>,
    ) -> Result<Self, TableError> {
        let mut table = Self::new(geometry, seed);
        let (delta, _) = table.compute_delta(records.into_iter().map(Change::Upsert).collect(), false)?;
        table.apply_delta(&delta, &seed)?;
        Ok(table)
    }

    /// Returns the table with `stripe_count`, which is 1, 4 or [`BOTH_STRIPE_COUNTS`](crate::BOTH_STRIPE_COUNTS).
    pub fn with_stripes(mut self, stripe_count: u8) -> Self {
        self.stripe_count = stripe_count;
        self.trees.truncate(SUBTABLE_COUNT);
        let stripes = Stripe::iter_all(stripe_count).filter(|&stripe| stripe != Stripe::WHOLE);
        self.trees.extend(stripes.flat_map(|stripe| create_trees(self.geometry, stripe)));
        if self.record_count > 0 {
            self.hash_trees(SUBTABLE_COUNT);
        }
        self
    }

    /// Returns the number of stripes, which is 1 if slots read whole records.
    pub fn stripe_count(&self) -> u8 {
        self.stripe_count
    }

    /// Returns the dimensions.
    pub fn geometry(&self) -> Geometry {
        self.geometry
    }

    /// Returns the seed that selects candidate rows.
    pub fn seed(&self) -> Seed {
        self.seed
    }

    /// Returns the Merkle root of each sub-table of whole records.
    pub fn roots(&self) -> Roots {
        self.get_roots(Stripe::WHOLE)
    }

    /// Returns the Merkle root of each sub-table of `stripe`, which the table must have.
    pub fn get_roots(&self, stripe: Stripe) -> Roots {
        std::array::from_fn(|subtable| self.get_tree(stripe, subtable).root())
    }

    /// Returns the roots of each stripe, or nothing if `stripe_count` is 1.
    pub fn list_stripe_roots(&self) -> Vec<Roots> {
        self.trees.as_chunks().0[1..].iter().map(|trees| trees.each_ref().map(MerkleTree::root)).collect()
    }

    fn get_tree(&self, stripe: Stripe, subtable: usize) -> &MerkleTree {
        &self.trees[usize::from(stripe.code()) * SUBTABLE_COUNT + subtable]
    }

    /// Returns the number of records.
    pub fn record_count(&self) -> u64 {
        self.record_count
    }

    /// Returns the record with `hash`.
    pub fn get_record(&self, hash: &[u8; 32]) -> Option<Record> {
        self.find_cell(hash).map(|cell| self.get_cell_record(cell).to_record())
    }

    /// Returns all records in cell order.
    pub fn iter_records(&self) -> impl Iterator<Item = Record> + '_ {
        self.iter_occupied_cells().map(|cell| self.get_cell_record(cell).to_record())
    }

    /// Returns the `row_count * ROW_SIZE` bytes of `subtable` (0 or 1).
    pub fn get_rows(&self, subtable: usize) -> &[u8] {
        get_subtable_rows(&self.rows, subtable).as_flattened()
    }

    /// Returns the stored value, `left_hash XOR right_hash`, of node `index` at `level` (1 to `depth`). It is zero for
    /// an `index` in the padding beyond [`Geometry::get_node_count`]. `level` 0 gives the hash of row `index`.
    pub fn get_node(&self, stripe: Stripe, subtable: usize, level: u32, index: u32) -> Node {
        self.get_tree(stripe, subtable).get_stored_value(level, index)
    }

    /// Returns what the XOR of both operators' shares equals for `rows`, which must be below `row_count`.
    pub fn read_answer(&self, rows: [u32; SUBTABLE_COUNT]) -> Vec<u8> {
        [0, 1].map(|subtable| self.read_row_answer(subtable, rows[subtable])).concat()
    }

    /// Returns `row` (below `row_count`) of `subtable` (0 or 1), followed by its authentication path.
    pub fn read_row_answer(&self, subtable: usize, row: u32) -> Vec<u8> {
        self.read_stripe_answer(Stripe::WHOLE, subtable, row)
    }

    /// Like [`Table::read_row_answer`], for one of the table's stripes.
    pub fn read_stripe_answer(&self, stripe: Stripe, subtable: usize, row: u32) -> Vec<u8> {
        let mut answer = vec![0; stripe.row_size()];
        stripe.write_row(&get_subtable_rows(&self.rows, subtable)[row as usize], &mut answer);
        for level in 1..=self.geometry.depth() {
            answer.extend(self.get_node(stripe, subtable, level, self.geometry.get_ancestor_index(row, level)));
        }
        answer
    }

    pub(crate) fn get_row_ids(&self, hash: &[u8; 32]) -> [u32; SUBTABLE_COUNT] {
        get_candidate_row_ids(self.geometry, &self.seed, hash)
    }

    pub(crate) fn find_cell(&self, hash: &[u8; 32]) -> Option<CellId> {
        if self.record_count == 0 { None } else { self.find_cell_in_rows(hash, self.get_row_ids(hash)) }
    }

    /// Returns the lowest cell that holds `hash`, whose candidate rows are `row_ids`.
    pub(crate) fn find_cell_in_rows(&self, hash: &[u8; 32], row_ids: [u32; SUBTABLE_COUNT]) -> Option<CellId> {
        find_cells(&self.placement, row_ids).find(|&cell| self.get_cell_record(cell).hash() == hash)
    }

    /// Returns the record in `cell`, which must be occupied.
    pub(crate) fn get_cell_record(&self, cell: CellId) -> CompactRecord<'_> {
        let (cells, _) = self.rows.as_flattened().as_chunks::<RECORD_SIZE>();
        CompactRecord::from_validated(&cells[cell as usize])
    }

    pub(crate) fn iter_occupied_cells(&self) -> impl Iterator<Item = CellId> + '_ {
        self.iter_occupied_cells_in(0..if self.record_count == 0 { 0 } else { self.placement.len() })
    }

    pub(crate) fn iter_occupied_cells_in(&self, row_ids: std::ops::Range<usize>) -> impl Iterator<Item = CellId> + '_ {
        let placement = &self.placement[..];
        (row_ids.start * CELLS_PER_ROW..row_ids.end * CELLS_PER_ROW)
            .filter(move |cell| placement[cell / CELLS_PER_ROW].get_alternate(cell % CELLS_PER_ROW).is_some())
            .map(|cell| cell as CellId)
    }

    /// Computes every hash of the trees from `first_index` on.
    pub(crate) fn hash_trees(&mut self, first_index: usize) {
        for tree in &mut self.trees[first_index..] {
            tree.hash_all_rows(get_subtable_rows(&self.rows, tree.id.subtable));
        }
    }
}

impl Geometry {
    /// Returns the size of the rows of both sub-tables.
    pub fn get_row_bytes(self) -> usize {
        self.total_row_count() * size_of::<Row>()
    }

    /// Fails if `record_count` exceeds `max_records`.
    pub fn check_record_count(self, record_count: u64) -> Result<(), TableError> {
        let max_records = self.max_records();
        if record_count > max_records { Err(TableError::TooManyRecords { record_count, max_records }) } else { Ok(()) }
    }
}

impl fmt::Debug for Table {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("Table");
        fields.field("geometry", &self.geometry).field("record_count", &self.record_count).finish_non_exhaustive()
    }
}

fn create_trees(geometry: Geometry, stripe: Stripe) -> [MerkleTree; SUBTABLE_COUNT] {
    std::array::from_fn(|subtable| MerkleTree::new(geometry, TreeId { stripe, subtable }))
}

pub(crate) fn get_subtable_rows(rows: &[Row], subtable: usize) -> &[Row] {
    let row_count = rows.len() / SUBTABLE_COUNT;
    &rows[subtable * row_count..][..row_count]
}
