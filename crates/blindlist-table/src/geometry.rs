//! Table dimensions, Merkle tree indexing and the mapping from a hash to its candidate rows.
//!
//! The depth of a sub-table is `10 + ceil(log2(leaf_count))`. The candidate row of a hash in sub-table `s` is `(w[s] *
//! row_count) >> 64`, where `w` is the keyed BLAKE3 of the hash under the seed, read as little-endian `u64` values.

use serde::{Deserialize, Serialize};

use crate::record::RECORD_SIZE;

/// Number of record cells in a row: 2, 4 or 8. All parties need the same value, which the generation's suite checks.
///
/// 2 saves client bytes and costs scan time, so it suits metered clients; 8 does the opposite. See
/// journal/records-per-row.md for the figures. The committed fixtures and the sizes in tests are those of 4.
pub const CELLS_PER_ROW: usize = 4;
/// Size of a row in bytes.
pub const ROW_SIZE: usize = CELLS_PER_ROW * RECORD_SIZE;
/// Size of a Merkle node in bytes.
pub const NODE_SIZE: usize = 32;
/// Number of Merkle levels inside a leaf.
pub const LEAF_LEVELS: u32 = 10;
/// Number of rows that one DPF leaf selects from.
pub const LEAF_ROWS: usize = 1 << LEAF_LEVELS;
/// Number of cuckoo sub-tables.
pub const SUBTABLE_COUNT: usize = 2;
/// Largest supported `max_records`. It keeps every cell index below 2^31.
pub const MAX_RECORDS: u64 = 1 << 28;
/// The depth of a table with [`MAX_RECORDS`].
pub const MAX_DEPTH: u32 = 28 - CELLS_PER_ROW.ilog2();

/// Maximum load factor in thousandths. Insertions start to fail near 897, 980 and 997.
const MAX_LOAD_PER_MILLE: u64 = match CELLS_PER_ROW {
    2 => 870,
    // Gives both 2^17 rows for 1,000,000 records and 2^21 rows for 16,000,000.
    4 => 954,
    8 => 980,
    _ => panic!("CELLS_PER_ROW must be 2, 4 or 8"),
};

/// The key of the hash function that selects candidate rows.
pub type Seed = [u8; 32];

pub(crate) type Row = [u8; ROW_SIZE];

/// An unsupported `max_records`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("max_records is {max_records}, expected 1 to {MAX_RECORDS}")]
pub struct GeometryError {
    /// The rejected value.
    pub max_records: u64,
}

/// The dimensions of a table, all derived from `max_records`. Serialized as `max_records`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "u64", into = "u64")]
pub struct Geometry {
    max_records: u64,
    leaf_count: u32,
}

impl Geometry {
    /// Returns the smallest geometry whose load factor at `max_records` is within the limit, 95.4% for 4 cells per row.
    pub fn new(max_records: u64) -> Result<Self, GeometryError> {
        if !(1..=MAX_RECORDS).contains(&max_records) {
            return Err(GeometryError { max_records });
        }
        let cells_per_leaf_pair = (SUBTABLE_COUNT * LEAF_ROWS * CELLS_PER_ROW) as u64;
        let leaf_count = (max_records * 1000).div_ceil(cells_per_leaf_pair * MAX_LOAD_PER_MILLE) as u32;
        Ok(Self { max_records, leaf_count })
    }

    /// Returns the largest geometry whose depth is at most `depth`, which must be from [`LEAF_LEVELS`] to [`MAX_DEPTH`].
    pub fn with_depth(depth: u32) -> Self {
        let cell_count = ((SUBTABLE_COUNT * CELLS_PER_ROW) as u64) << depth;
        Self::new(MAX_RECORDS.min(cell_count * MAX_LOAD_PER_MILLE / 1000)).expect("max_records is within its range")
    }

    /// Returns the maximum number of records.
    pub fn max_records(self) -> u64 {
        self.max_records
    }

    /// Returns the number of rows in one sub-table, a multiple of [`LEAF_ROWS`].
    pub fn row_count(self) -> u32 {
        self.leaf_count << LEAF_LEVELS
    }

    /// Returns the number of leaves in one sub-table.
    pub fn leaf_count(self) -> u32 {
        self.leaf_count
    }

    /// Returns the level of the Merkle root, which is also the number of bits in a row index.
    pub fn depth(self) -> u32 {
        LEAF_LEVELS + self.leaf_count.next_power_of_two().ilog2()
    }

    /// Returns the size in bytes of one row and its authentication path.
    pub fn subtable_answer_size(self) -> usize {
        ROW_SIZE + NODE_SIZE * self.depth() as usize
    }

    /// Returns the size in bytes of the answer for both sub-tables.
    pub fn answer_size(self) -> usize {
        SUBTABLE_COUNT * self.subtable_answer_size()
    }

    /// Returns the number of Merkle nodes at `level` (0 to `depth`) of one sub-table.
    pub fn get_node_count(self, level: u32) -> u32 {
        self.row_count().div_ceil(1 << level)
    }

    /// Returns the index of the ancestor of `row` at `level` (0 to `depth`).
    pub fn get_ancestor_index(self, row: u32, level: u32) -> u32 {
        if level >= LEAF_LEVELS {
            return row >> level;
        }
        let nodes_per_leaf = 1 << (LEAF_LEVELS - level);
        (row >> LEAF_LEVELS) * nodes_per_leaf + (row & (nodes_per_leaf - 1))
    }

    /// Returns the number of rows in both sub-tables together.
    pub(crate) fn total_row_count(self) -> usize {
        SUBTABLE_COUNT * self.row_count() as usize
    }
}

impl TryFrom<u64> for Geometry {
    type Error = GeometryError;

    fn try_from(max_records: u64) -> Result<Self, GeometryError> {
        Self::new(max_records)
    }
}

impl From<Geometry> for u64 {
    fn from(geometry: Geometry) -> Self {
        geometry.max_records
    }
}

/// Returns the changed rows from which a change of `leaf_count` leaves is large: about 0.4% of the records.
///
/// A store ends a patch there, and a worker derives it in spare CPU time and follows its clients across it closely.
pub fn get_large_row_count(leaf_count: usize) -> usize {
    const LARGE_ROWS_PER_LEAF: usize = 32;
    LARGE_ROWS_PER_LEAF * leaf_count
}

/// Returns, for each sub-table, the only row that can hold the record with `hash`.
pub fn get_candidate_rows(geometry: Geometry, seed: &Seed, hash: &[u8; 32]) -> [u32; SUBTABLE_COUNT] {
    let digest = blake3::keyed_hash(seed, hash);
    let (words, _) = digest.as_bytes().as_chunks::<8>();
    std::array::from_fn(|subtable| {
        ((u128::from(u64::from_le_bytes(words[subtable])) * u128::from(geometry.row_count())) >> 64) as u32
    })
}

/// Returns the candidate rows of `hash` as row IDs, which number the rows of both sub-tables consecutively.
pub(crate) fn get_candidate_row_ids(geometry: Geometry, seed: &Seed, hash: &[u8; 32]) -> [u32; SUBTABLE_COUNT] {
    let [first, second] = get_candidate_rows(geometry, seed, hash);
    [first, geometry.row_count() + second]
}

/// Returns the indices at `level - 1` of the left and right child of node `index` at `level` (at least 1).
pub(crate) fn get_child_indices(level: u32, index: u32) -> [u32; 2] {
    // Inside a leaf the children lie half a level apart, so that the scan folds selection bits as whole vectors.
    let stride = 1 << LEAF_LEVELS.saturating_sub(level);
    let left = 2 * index - (index & (stride - 1));
    [left, left + stride]
}

/// Returns the index at `level` (at least 1) of the parent of node `child_index`, and whether that is its right child.
pub(crate) fn get_parent_index(level: u32, child_index: u32) -> (u32, bool) {
    let side_bit = LEAF_LEVELS.saturating_sub(level);
    let index = (child_index >> (side_bit + 1) << side_bit) | (child_index & ((1 << side_bit) - 1));
    (index, (child_index >> side_bit) & 1 == 1)
}
