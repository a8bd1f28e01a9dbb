//! Upper bounds of the memory of each role and machine. `experiments/role_memory.py` compares them with a cluster's peaks.

use anyhow::Result;
use blindlist_protocol::Role;
use blindlist_scan::SliceSpec;
use blindlist_server::{get_copy_size_limit, get_diff_size_limit, get_overlay_size_limit, list_slice_specs};
use serde::Serialize;

use super::layout::Layout;
use crate::cost_model::{
    FEED_STATE_BYTES_PER_RECORD, FRONTEND_BYTES_PER_LEASE, PROCESS_BYTES, WORKER_UPDATE_MEMORY_FACTOR, get_layout_costs,
};

/// The bytes of one process or machine.
#[derive(Clone, Copy, Serialize)]
pub struct MemoryBound {
    /// Through updates of up to 2% of the records, refills and snapshots.
    updates: f64,
    /// While a new table replaces one that is no larger.
    pub resize: f64,
}

impl MemoryBound {
    fn new(updates: f64, table_bytes: f64) -> Self {
        Self { updates, resize: updates + table_bytes }
    }
}

#[derive(Serialize)]
pub struct MemoryBounds {
    pub worker: MemoryBound,
    frontend: f64,
    store: MemoryBound,
    publisher: MemoryBound,
    /// A machine's workers and frontends.
    machine: MemoryBound,
    machine_with_store: MemoryBound,
}

impl MemoryBounds {
    pub fn new(layout: &Layout) -> Result<Self> {
        let (generation, settings) = (&layout.spec.generation, &layout.spec.settings);
        let table_layout = generation.get_initial_layout()?;
        let specs = list_slice_specs(table_layout, settings, 0)?;
        let slice_bytes = specs.iter().map(SliceSpec::encoded_size).sum::<usize>();
        let row_bytes = table_layout.geometry.get_row_bytes() as f64;
        let feed_bytes = FEED_STATE_BYTES_PER_RECORD * generation.max_records as f64;
        let table_bytes = row_bytes * get_layout_costs(generation).table_memory_factor;
        // A snapshot holds the records and the feed state once more, while it is written or sent.
        let list_bytes = PROCESS_BYTES + table_bytes + feed_bytes + (row_bytes + feed_bytes);
        let store = MemoryBound::new(list_bytes + get_diff_size_limit(table_layout.geometry) as f64, table_bytes);
        // One slice is in memory twice while it is downloaded or saved.
        let held_bytes = slice_bytes + get_overlay_size_limit(slice_bytes) + specs[0].encoded_size();
        let worker_bytes = PROCESS_BYTES + held_bytes as f64 + WORKER_UPDATE_MEMORY_FACTOR * slice_bytes as f64;
        let mut worker = MemoryBound::new(worker_bytes, slice_bytes as f64);
        // Copies fill the room beside the overlays, and yield to a second table.
        if settings.get_assignment().is_pool() && generation.get_stripe_count() > 1 {
            worker.updates +=
                get_copy_size_limit(slice_bytes).saturating_sub(get_overlay_size_limit(slice_bytes)) as f64;
        }
        let frontend = PROCESS_BYTES + FRONTEND_BYTES_PER_LEASE * f64::from(settings.leases_per_group);
        let [updates, resize] = [worker.updates, worker.resize].map(|worker| {
            layout.count_machine_nodes(Role::Worker) * worker + layout.count_machine_nodes(Role::Frontend) * frontend
        });
        Ok(Self {
            worker,
            frontend,
            store,
            // A publisher keeps no diffs, but a copy of each file until its disk has it.
            publisher: MemoryBound::new(list_bytes + row_bytes, table_bytes),
            machine: MemoryBound { updates, resize },
            machine_with_store: MemoryBound { updates: updates + store.updates, resize: resize + store.resize },
        })
    }

    pub fn describe_bounds(&self) -> [(&'static str, String); 6] {
        let describe_bound = |MemoryBound { updates, resize }| {
            format!("at most {:.0} MB, and {:.0} MB during a resize to this size", updates / 1e6, resize / 1e6)
        };
        [
            ("memory of a worker", describe_bound(self.worker)),
            ("memory of a frontend", format!("at most {:.0} MB", self.frontend / 1e6)),
            ("memory of a store", describe_bound(self.store)),
            ("memory of a publisher", describe_bound(self.publisher)),
            ("memory of a machine", describe_bound(self.machine)),
            ("the same with a store", describe_bound(self.machine_with_store)),
        ]
    }
}
