//! The workers and frontend groups of a pool that gains or loses a machine.
//!
//! A pool keeps the groups per worker that it was planned with, rounded down, so its leases follow its capacity.

use blindlist_api::ApiError;
use blindlist_protocol::{Cell, CellMembers, Topology};

fn find_pool(topology: &Topology, cell_index: usize) -> Result<&Cell, ApiError> {
    if !topology.settings.get_assignment().is_pool() {
        return Err(ApiError::InvalidRequest(
            "an erasure-coded cell has a fixed size; add or drain a whole cell".into(),
        ));
    }
    topology.find_cell(cell_index).ok_or_else(|| ApiError::InvalidRequest(format!("no cell has index {cell_index}")))
}

fn count_planned_groups(topology: &Topology, worker_count: usize) -> usize {
    (worker_count * topology.settings.groups_per_cell / topology.settings.pool_workers).max(1)
}

/// Returns the worker and the groups that one more machine adds to the pool `cell_index`.
pub fn plan_addition(topology: &Topology, cell_index: usize) -> Result<CellMembers, ApiError> {
    let (cell, cells) = (find_pool(topology, cell_index)?, topology.cells.iter());
    let next_worker = cells.clone().flat_map(|cell| &cell.workers).map(|worker| worker.index + 1).max().unwrap_or(0);
    let next_group = cells.flat_map(|cell| &cell.groups).map(|group| group.index + 1).max().unwrap_or(0);
    let group_count = count_planned_groups(topology, cell.workers.len() + 1).saturating_sub(cell.groups.len());
    Ok(CellMembers {
        cell: cell_index,
        workers: vec![next_worker],
        groups: (next_group..next_group + group_count).collect(),
    })
}

/// Returns the workers `worker_indices` of one pool, and the groups for which the others lack the capacity.
pub fn plan_removal(topology: &Topology, worker_indices: &[usize]) -> Result<CellMembers, ApiError> {
    let has_workers =
        |cell: &&Cell| worker_indices.iter().all(|index| CellMembers::from(*cell).workers.contains(index));
    let cell = topology.cells.iter().find(has_workers).filter(|_| !worker_indices.is_empty());
    let create_error =
        || ApiError::InvalidRequest(format!("the workers are {worker_indices:?}; expected some of one pool"));
    let mut members = CellMembers::from(find_pool(topology, cell.ok_or_else(create_error)?.index)?);
    let (remaining_count, spare_count) =
        (members.workers.len() - worker_indices.len(), topology.settings.parity_shards);
    if remaining_count <= spare_count {
        return Err(ApiError::InvalidRequest(format!(
            "the pool would keep {remaining_count} workers; expected more than its {spare_count} spare ones (parity_shards)"
        )));
    }
    let groups = members.groups.split_off(count_planned_groups(topology, remaining_count).min(members.groups.len()));
    Ok(CellMembers { cell: members.cell, workers: worker_indices.to_vec(), groups })
}
