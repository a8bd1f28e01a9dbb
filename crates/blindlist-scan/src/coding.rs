//! The division of a table among workers: partitions of rows, and shards of columns.

use std::ops::Range;

use blindlist_table::{Geometry, LEAF_ROWS, NODE_SIZE, SUBTABLE_COUNT, Stripe};

/// The bytes before the levels of an encoded slice or patch.
pub(crate) const HEADER_SIZE: usize = 20;

/// Largest number of data and parity shards in a partition, so that a set of shards fits a `u64`.
pub const MAX_SHARD_COUNT: usize = 64;

/// Unsupported parameters of [`Coding::new`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CodingError {
    /// There is no data shard, or there are more than [`MAX_SHARD_COUNT`] shards.
    #[error(
        "{data} data and {parity} parity shards, expected at least 1 data shard and at most {MAX_SHARD_COUNT} in total"
    )]
    ShardCount {
        /// The rejected `data_shard_count`.
        data: usize,
        /// The rejected `parity_shard_count`.
        parity: usize,
    },
    /// There is no range, or a range would be empty.
    #[error("range_count is {range_count}, expected 1 to {leaf_count} (the number of leaves in a sub-table)")]
    RangeCount {
        /// The rejected value.
        range_count: usize,
        /// The largest accepted value.
        leaf_count: u32,
    },
}

/// How the workers of one cell share a table.
///
/// Each sub-table is cut into `range_count` ranges of whole leaves, called partitions. Each row and Merkle node of a
/// partition is cut into `k` data shards, to which `m` Reed-Solomon parity shards are added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Coding {
    geometry: Geometry,
    stripe: Stripe,
    data_shard_count: usize,
    parity_shard_count: usize,
    range_count: usize,
}

impl Coding {
    /// Validates the parameters. One data shard means replication; `parity_shard_count` may be 0.
    pub fn new(
        geometry: Geometry,
        data_shard_count: usize,
        parity_shard_count: usize,
        range_count: usize,
    ) -> Result<Self, CodingError> {
        if data_shard_count == 0 || data_shard_count.saturating_add(parity_shard_count) > MAX_SHARD_COUNT {
            return Err(CodingError::ShardCount { data: data_shard_count, parity: parity_shard_count });
        }
        let leaf_count = geometry.leaf_count();
        if !(1..=leaf_count as usize).contains(&range_count) {
            return Err(CodingError::RangeCount { range_count, leaf_count });
        }
        Ok(Self { geometry, stripe: Stripe::WHOLE, data_shard_count, parity_shard_count, range_count })
    }

    /// Returns the same division of the rows of `stripe`.
    pub fn with_stripe(self, stripe: Stripe) -> Self {
        Self { stripe, ..self }
    }

    /// Returns the stripe that is divided.
    pub fn stripe(&self) -> Stripe {
        self.stripe
    }

    /// Returns the size in bytes of one row and its authentication path.
    pub fn row_answer_size(&self) -> usize {
        self.stripe.get_answer_size(self.geometry)
    }

    /// Returns the table's dimensions.
    pub fn geometry(&self) -> Geometry {
        self.geometry
    }

    /// Returns `k`, the number of shard answers that decoding needs.
    pub fn data_shard_count(&self) -> usize {
        self.data_shard_count
    }

    /// Returns `m`, the number of shards that a partition can lose.
    pub fn parity_shard_count(&self) -> usize {
        self.parity_shard_count
    }

    /// Returns the number of partitions in one sub-table.
    pub fn range_count(&self) -> usize {
        self.range_count
    }

    /// Returns the number of partitions in both sub-tables. Partition `p` is in sub-table `p / range_count`.
    pub fn partition_count(&self) -> usize {
        SUBTABLE_COUNT * self.range_count
    }

    /// Returns `k + m`, the number of workers of one partition.
    pub fn shard_count(&self) -> usize {
        self.data_shard_count + self.parity_shard_count
    }

    /// Returns the number of workers in a cell.
    pub fn worker_count(&self) -> usize {
        self.partition_count() * self.shard_count()
    }

    /// Returns the size in bytes of one worker's answer to one key.
    pub fn slice_answer_size(&self) -> usize {
        self.get_answer_offset(self.geometry.depth() + 1)
    }

    /// Returns the slice of the worker with `worker_index = partition * shard_count + shard`.
    ///
    /// # Panics
    /// If `worker_index` is not below [`Coding::worker_count`].
    pub fn get_slice_spec(&self, worker_index: usize) -> SliceSpec {
        assert!(worker_index < self.worker_count(), "worker_index={worker_index} is out of range for {self:?}");
        SliceSpec { coding: *self, worker_index }
    }

    /// Returns the bytes that one shard holds of a row (level 0) or of a Merkle node.
    pub fn get_width(&self, level: u32) -> usize {
        if level == 0 { self.stripe.row_size() } else { NODE_SIZE }.div_ceil(self.data_shard_count)
    }

    /// Returns the offset of `level` in a slice answer.
    pub(crate) fn get_answer_offset(&self, level: u32) -> usize {
        level.checked_sub(1).map_or(0, |node_count| self.get_width(0) + node_count as usize * self.get_width(1))
    }
}

/// The part of a table that one worker holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SliceSpec {
    coding: Coding,
    worker_index: usize,
}

impl SliceSpec {
    /// Returns the coding that this slice belongs to.
    pub fn coding(&self) -> Coding {
        self.coding
    }

    /// Returns the argument of [`Coding::get_slice_spec`].
    pub fn worker_index(&self) -> usize {
        self.worker_index
    }

    /// Returns the sub-table whose keys this slice answers.
    pub fn subtable(&self) -> usize {
        self.partition() / self.coding.range_count
    }

    /// Returns the partition index.
    pub fn partition(&self) -> usize {
        self.worker_index / self.coding.shard_count()
    }

    /// Returns the shard index within the partition. Data shards come first.
    pub fn shard(&self) -> usize {
        self.worker_index % self.coding.shard_count()
    }

    /// Returns the exact length of the result of [`encode_slice`](crate::encode_slice).
    pub fn encoded_size(&self) -> usize {
        HEADER_SIZE + self.levels().map(|level| self.get_level_size(level)).sum::<usize>()
    }

    /// Returns the largest length of a result of [`encode_slice_patch`](crate::encode_slice_patch).
    pub fn max_patch_size(&self) -> usize {
        let integer_count: usize = self.levels().map(|level| 1 + self.get_index_range(level).len()).sum();
        self.encoded_size() + integer_count * size_of::<u32>()
    }

    /// Returns the leaves of the sub-table that the partition covers.
    pub fn leaves(&self) -> Range<usize> {
        let Coding { geometry, range_count, .. } = self.coding;
        let get_start = |range: usize| range * geometry.leaf_count() as usize / range_count;
        let range = self.partition() % range_count;
        get_start(range)..get_start(range + 1)
    }

    /// Returns level 0, which holds the rows, and every Merkle level.
    pub fn levels(&self) -> Range<u32> {
        0..self.coding.geometry.depth() + 1
    }

    /// Returns the indices of the rows or nodes at `level` that depend on the partition's rows.
    pub fn get_index_range(&self, level: u32) -> Range<usize> {
        let leaves = self.leaves();
        (leaves.start * LEAF_ROWS) >> level..(leaves.end * LEAF_ROWS).div_ceil(1 << level)
    }

    /// Returns the bytes of `level` in an encoded slice.
    pub(crate) fn get_level_size(&self, level: u32) -> usize {
        self.get_index_range(level).len() * self.coding.get_width(level)
    }
}
