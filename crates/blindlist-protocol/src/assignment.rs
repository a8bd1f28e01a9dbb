//! What each worker of a cell holds, which workers get a key, and how many of them suffice.

use std::ops::Range;

use blindlist_table::SUBTABLE_COUNT;

/// The division of a cell's work among its workers.
///
/// The table is cut into partitions. Workers form sets, whose members can replace each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WorkerAssignment {
    /// Each partition has a set of `k + m` workers with one erasure-coded slice each. Every key goes to every worker.
    Coded {
        /// The partitions of both sub-tables.
        partition_count: usize,
        /// `k`.
        data_shard_count: usize,
        /// `m`.
        parity_shard_count: usize,
    },
    /// One set of workers that each hold every partition whole. Each key goes to one worker.
    Pool {
        /// The partitions of both sub-tables.
        partition_count: usize,
        /// The size of the pool.
        worker_count: usize,
        /// The workers that the pool can lose at its full load.
        spare_count: usize,
    },
}

impl WorkerAssignment {
    /// Returns whether each key goes to one worker.
    pub fn is_pool(self) -> bool {
        matches!(self, Self::Pool { .. })
    }

    /// Returns the workers of one cell.
    pub fn get_worker_count(self) -> usize {
        match self {
            Self::Coded { partition_count, .. } => partition_count * self.get_set_size(),
            Self::Pool { worker_count, .. } => worker_count,
        }
    }

    /// Returns the workers of one set. The worker with node index `i` is in the set `i / set_size`.
    pub fn get_set_size(self) -> usize {
        match self {
            Self::Coded { data_shard_count, parity_shard_count, .. } => data_shard_count + parity_shard_count,
            Self::Pool { worker_count, .. } => worker_count,
        }
    }

    /// Returns the workers of a set that answer every slot of a full load.
    pub fn get_required_count(self) -> usize {
        match self {
            Self::Coded { data_shard_count, .. } => data_shard_count,
            Self::Pool { worker_count, spare_count, .. } => worker_count - spare_count,
        }
    }

    /// Returns whether a set with `usable_count` workers can serve a version that `holder_count` of them hold.
    ///
    /// A pool needs a majority, so that the clients' move to a version does not overload its first holders.
    pub fn can_serve_version(self, holder_count: usize, usable_count: usize) -> bool {
        match self {
            Self::Coded { data_shard_count, .. } => holder_count >= data_shard_count,
            Self::Pool { .. } => holder_count > 0 && 2 * holder_count >= usable_count,
        }
    }

    /// Like [`can_serve_version`](Self::can_serve_version), if all clients move to the version at the full load.
    pub fn can_serve_all_clients(self, holder_count: usize, usable_count: usize) -> bool {
        self.can_serve_version(holder_count, usable_count)
            && holder_count >= self.get_required_count().min(usable_count)
    }

    /// Returns the slices that the worker at `worker_index` within its cell holds, as indices of the cell's coding.
    pub fn get_slice_indices(self, worker_index: usize) -> Range<usize> {
        match self {
            Self::Coded { .. } => worker_index..worker_index + 1,
            Self::Pool { partition_count, .. } => 0..partition_count,
        }
    }

    /// Returns the sub-tables whose rows the worker at `worker_index` within its cell scans.
    pub fn get_subtables(self, worker_index: usize) -> Range<usize> {
        match self {
            Self::Coded { .. } => {
                let subtable = worker_index * SUBTABLE_COUNT / self.get_worker_count();
                subtable..subtable + 1
            }
            Self::Pool { .. } => 0..SUBTABLE_COUNT,
        }
    }

    /// Returns the bytes that all workers of a cell scan for one slot, in units of the table.
    pub fn get_scan_factor(self) -> f64 {
        if self.is_pool() { 1.0 } else { self.get_copy_count() }
    }

    /// Returns the bytes that one worker holds, in units of the table.
    pub fn get_table_share(self) -> f64 {
        self.get_copy_count() / self.get_worker_count() as f64
    }

    /// Returns the bytes that all workers of a cell hold, in units of the table.
    pub fn get_copy_count(self) -> f64 {
        self.get_set_size() as f64 / if self.is_pool() { 1.0 } else { self.get_required_count() as f64 }
    }
}
