//! One operator's processes, and the public directory of its frontends.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use blindlist_runtime::MAX_DATAGRAM_SIZE;
use blindlist_table::SUBTABLE_COUNT;
use serde::{Deserialize, Serialize};

use crate::error::check_range;
use crate::{
    ConfigError, Digest, Directory, DirectoryGroup, GroupMove, LayoutLimits, LinkProfile, NodeId, Operator, Role,
    STORE_COUNT, WorkerAssignment,
};

/// The settings that all nodes of one operator share. Operators choose them independently.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorSettings {
    /// The whole-table workers of a new cell, or 0 for an erasure-coded cell. See [`WorkerAssignment`].
    #[serde(default)]
    pub pool_workers: usize,
    /// `k`: the workers of a partition whose answers suffice. It is 1 in a pool.
    pub data_shards: usize,
    /// `m`: the workers of a partition, or of the pool, that may be slow or dead.
    pub parity_shards: usize,
    /// The row ranges of each sub-table. A cell has `2 * row_ranges` partitions.
    pub row_ranges: usize,
    /// The frontend groups of a new cell.
    pub groups_per_cell: usize,
    /// The clients that one group admits.
    pub leases_per_group: u32,
    /// What a link to a pool's worker carries, in percent of the mean share of the workers that are not spare.
    /// It must cover the fastest machine's speed relative to the mean.
    #[serde(default = "get_unstated_link_room_percent", skip_serializing_if = "is_unstated_link_room_percent")]
    pub link_room_percent: usize,
    /// The tick of the links between frontends and workers. It divides `request_interval_ms`.
    pub batch_interval_ms: u32,
    /// The least time from forwarding a request to its response.
    pub reply_delay_ms: u32,
    /// A slot that cannot be decoded this long after it was forwarded is refused. A pool needs 7 batch intervals.
    pub reply_timeout_ms: u32,
    /// The tick of the links between stores and the operator's workers and frontends.
    pub control_interval_ms: u32,
    /// The lane room in each tick of a link from a store to a worker.
    pub worker_lane_bytes: usize,
    /// The lane room in each tick of a link from a store to a frontend.
    pub frontend_lane_bytes: usize,
    /// The largest UDP payload on the operator's own links. Keep it within the path MTU.
    pub datagram_size: usize,
    /// The largest `max_records` that the memory of the stores and workers allows. Without it, only the link profile limits a resize.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_records_limit: Option<u64>,
}

/// Returns the room of the links that a topology without `link_room_percent` was planned with.
fn get_unstated_link_room_percent() -> usize {
    160
}

/// A topology that lacked the field is written without it, so that its nodes can be upgraded in any order.
fn is_unstated_link_room_percent(percent: &usize) -> bool {
    *percent == get_unstated_link_room_percent()
}

impl OperatorSettings {
    /// Returns the division of a cell's work among its workers.
    pub fn get_assignment(&self) -> WorkerAssignment {
        let partition_count = SUBTABLE_COUNT * self.row_ranges;
        match self.pool_workers {
            0 => WorkerAssignment::Coded {
                partition_count,
                data_shard_count: self.data_shards,
                parity_shard_count: self.parity_shards,
            },
            worker_count => WorkerAssignment::Pool { partition_count, worker_count, spare_count: self.parity_shards },
        }
    }

    /// Returns the tables that the operator can serve.
    pub fn get_layout_limits(&self, profiles_serial: u32) -> LayoutLimits {
        LayoutLimits {
            min_leaf_count: self.row_ranges as u32,
            max_records_limit: self.max_records_limit,
            profiles_serial,
        }
    }

    /// Returns the workers of one cell.
    pub fn get_worker_count(&self) -> usize {
        self.get_assignment().get_worker_count()
    }

    /// Returns the frontends of one cell.
    pub fn get_frontend_count(&self, link_profile: &LinkProfile) -> usize {
        self.groups_per_cell * usize::from(link_profile.frontends_per_client)
    }

    /// Returns `batch_interval_ms` as a duration.
    pub fn batch_interval(&self) -> Duration {
        Duration::from_millis(self.batch_interval_ms.into())
    }

    /// Returns the time over which a frontend or worker spreads its links to the other role.
    ///
    /// An offset delays a slot by up to a tick, and a coded cell exists for the shortest wait.
    pub fn get_pacing_interval(&self) -> Duration {
        if self.get_assignment().is_pool() { self.batch_interval() } else { Duration::ZERO }
    }

    /// Returns `control_interval_ms` as a duration.
    pub fn control_interval(&self) -> Duration {
        Duration::from_millis(self.control_interval_ms.into())
    }

    /// Returns `reply_timeout_ms` as a duration.
    pub fn reply_timeout(&self) -> Duration {
        Duration::from_millis(self.reply_timeout_ms.into())
    }

    /// Returns how long a frontend waits for the last responsive workers before it lists a version that it can decode.
    pub fn get_rollout_timeout(&self, link_profile: &LinkProfile) -> Duration {
        const ROLLOUT_TIMEOUT_TICKS: u32 = 30;
        (ROLLOUT_TIMEOUT_TICKS * self.control_interval()).min(link_profile.freshness() / 4)
    }

    /// Returns the batches in one tick of a client link.
    pub fn get_phase_count(&self, link_profile: &LinkProfile) -> usize {
        (link_profile.request_interval_ms / self.batch_interval_ms) as usize
    }

    /// Returns the clients of one group that share a batch.
    pub fn get_leases_per_batch(&self, link_profile: &LinkProfile) -> usize {
        (self.leases_per_group as usize).div_ceil(self.get_phase_count(link_profile))
    }

    /// Returns the slots that a frontend forwards in each tick, at most.
    ///
    /// It is a quarter more than the leased slots, so that the backlog after a late tick drains. Clients choose their
    /// batch at random, so a small batch has room for 2.5 standard deviations above the mean instead.
    pub fn get_batch_slot_count(&self, link_profile: &LinkProfile) -> usize {
        let (mean_count, slot_count) =
            (self.get_leases_per_batch(link_profile), usize::from(link_profile.slots_per_request));
        let peak_count = (mean_count + (mean_count * 25 / 4).isqrt()).min(self.leases_per_group as usize);
        (mean_count * slot_count * 5).div_ceil(4).max(peak_count * slot_count)
    }

    /// Returns the slots that a link between a frontend and a worker carries in each tick.
    ///
    /// In a pool that is `link_room_percent` of the mean share, at least two slots more for the variance of small
    /// counts, and one for a probe.
    pub fn get_link_slot_count(&self, link_profile: &LinkProfile) -> usize {
        let assignment = self.get_assignment();
        if !assignment.is_pool() {
            return self.get_batch_slot_count(link_profile);
        }
        // A small batch has more than a quarter of spare room, which its links need too.
        let get_share = |percent: usize| {
            (self.get_batch_slot_count(link_profile) * percent).div_ceil(125 * assignment.get_required_count())
        };
        get_share(self.link_room_percent).max(get_share(100) + 2) + 1
    }

    /// Checks every value, also against `link_profile`.
    pub fn validate(&self, link_profile: &LinkProfile) -> Result<(), ConfigError> {
        check_range("pool_workers", self.pool_workers, 0..=1024)?;
        if self.pool_workers == 0 {
            check_range("data_shards", self.data_shards, 1..=32)?;
            check_range("parity_shards", self.parity_shards, 0..=16)?;
        } else {
            check_range("data_shards of a pool", self.data_shards, 1..=1)?;
            check_range("parity_shards of a pool", self.parity_shards, 0..=self.pool_workers - 1)?;
            // A worker is silent in its fourth tick without a status, and another needs three to answer its keys.
            let min_timeout_ms = self.batch_interval_ms.saturating_mul(7);
            check_range("reply_timeout_ms of a pool", self.reply_timeout_ms, min_timeout_ms..=u32::MAX)?;
        }
        check_range("link_room_percent", self.link_room_percent, 110..=400)?;
        check_range("row_ranges", self.row_ranges, 1..=64)?;
        check_range("groups_per_cell", self.groups_per_cell, 1..=1024)?;
        check_range("leases_per_group", self.leases_per_group, 1..=1 << 24)?;
        check_range("batch_interval_ms", self.batch_interval_ms, 1..=link_profile.request_interval_ms)?;
        check_range("reply_timeout_ms", self.reply_timeout_ms, 2 * self.batch_interval_ms..=link_profile.deadline_ms)?;
        check_range("reply_delay_ms", self.reply_delay_ms, self.batch_interval_ms..=self.reply_timeout_ms)?;
        check_range("control_interval_ms", self.control_interval_ms, 1..=link_profile.freshness_ms / 4)?;
        check_range("worker_lane_bytes", self.worker_lane_bytes, 256..=1 << 26)?;
        check_range("frontend_lane_bytes", self.frontend_lane_bytes, 256..=1 << 26)?;
        check_range("datagram_size", self.datagram_size, 1200..=MAX_DATAGRAM_SIZE)?;
        if !link_profile.request_interval_ms.is_multiple_of(self.batch_interval_ms) {
            return Err(ConfigError::Invalid(format!(
                "batch_interval_ms {} does not divide request_interval_ms {}",
                self.batch_interval_ms, link_profile.request_interval_ms
            )));
        }
        Ok(())
    }
}

/// The two sockets of a frontend. They are separate so that a client flood cannot displace worker answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FrontendAddresses {
    /// Reached by the operator's workers and stores.
    pub internal: SocketAddr,
    /// Reached by clients.
    pub public: SocketAddr,
}

/// One worker of a [`Cell`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CellWorker {
    /// The node index.
    pub index: usize,
    /// Reached by the operator's frontends and stores.
    pub address: SocketAddr,
}

/// The frontends to which a client sends the same requests.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FrontendGroup {
    /// The group's index in the directory. The node indices of its members derive from it.
    pub index: usize,
    /// One for each of `frontends_per_client`.
    pub members: Vec<FrontendAddresses>,
}

impl FrontendGroup {
    /// Returns the node index and addresses of each member.
    pub fn iter_members(&self) -> impl Iterator<Item = (usize, FrontendAddresses)> + '_ {
        (self.index * self.members.len()..).zip(self.members.iter().copied())
    }
}

/// The workers of one [`WorkerAssignment`], and the frontends that use them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cell {
    /// Stays the same when other cells are added or removed.
    pub index: usize,
    /// In ascending order. In a coded cell that is by partition and then by shard, from `index` times their number.
    pub workers: Vec<CellWorker>,
    /// In ascending order.
    pub groups: Vec<FrontendGroup>,
}

impl Cell {
    /// Returns the node index and address of each worker.
    pub fn iter_workers(&self) -> impl Iterator<Item = (usize, SocketAddr)> + '_ {
        self.workers.iter().map(|worker| (worker.index, worker.address))
    }

    /// Returns the node index and addresses of each frontend.
    pub fn iter_frontends(&self) -> impl Iterator<Item = (usize, FrontendAddresses)> + '_ {
        self.groups.iter().flat_map(FrontendGroup::iter_members)
    }

    /// Returns the position of the node with `role` and `node_index` among the cell's nodes of that role.
    pub fn find_position(&self, role: Role, node_index: usize) -> Option<usize> {
        match role {
            Role::Worker => self.iter_workers().position(|(index, _)| index == node_index),
            Role::Frontend => self.iter_frontends().position(|(index, _)| index == node_index),
            Role::Store | Role::Publisher => None,
        }
    }
}

/// One operator's settings and processes. Only that operator needs it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Topology {
    /// The settings that the nodes share. [`Self::get_cell_settings`] has the present size of a cell.
    pub settings: OperatorSettings,
    /// The stores' sockets for the operator's own workers and frontends.
    pub stores: [SocketAddr; STORE_COUNT],
    /// The cells.
    pub cells: Vec<Cell>,
    /// The groups that have moved to a new link profile.
    pub group_move: GroupMove,
}

impl Topology {
    /// The highest index of a cell.
    pub const MAX_CELL_INDEX: usize = 4095;
    /// The highest index of a worker or group.
    pub const MAX_MEMBER_INDEX: usize = (1 << 22) - 1;

    /// Returns the cell with `cell_index`.
    pub fn find_cell(&self, cell_index: usize) -> Option<&Cell> {
        self.cells.iter().find(|cell| cell.index == cell_index)
    }

    /// Returns the index of the cell of each worker and frontend, if this is the topology of `operator`.
    pub fn list_cell_indices(&self, operator: Operator) -> BTreeMap<NodeId, usize> {
        let mut indices = BTreeMap::new();
        for cell in &self.cells {
            let workers = cell.iter_workers().map(|(index, _)| NodeId::new(operator, Role::Worker, index));
            let frontends = cell.iter_frontends().map(|(index, _)| NodeId::new(operator, Role::Frontend, index));
            indices.extend(workers.chain(frontends).map(|node| (node, cell.index)));
        }
        indices
    }

    /// Returns the settings with the `pool_workers` and `groups_per_cell` that `cell` has.
    pub fn get_cell_settings(&self, cell: &Cell) -> OperatorSettings {
        let pool_workers = if self.settings.get_assignment().is_pool() { cell.workers.len() } else { 0 };
        OperatorSettings { pool_workers, groups_per_cell: cell.groups.len(), ..self.settings.clone() }
    }

    /// Returns the directory that lists every group.
    pub fn create_directory(&self, deployment: Digest, serial: u32, not_after: u64) -> Directory {
        let groups = self.cells.iter().flat_map(|cell| &cell.groups).map(|group| DirectoryGroup {
            index: group.index as u32,
            frontends: group.members.iter().map(|member| member.public).collect(),
        });
        Directory { deployment, serial, not_after, groups: groups.collect(), endpoints: None }
    }

    /// Checks the settings, the size of every cell and all indices.
    pub fn validate(&self, link_profile: &LinkProfile) -> Result<(), ConfigError> {
        self.settings.validate(link_profile)?;
        check_range("the number of cells", self.cells.len(), 1..=1024)?;
        let member_count = usize::from(link_profile.frontends_per_client);
        let mut indices = BTreeSet::new();
        for cell in &self.cells {
            check_range("a cell's index", cell.index, 0..=Self::MAX_CELL_INDEX)?;
            self.check_workers(cell)?;
            self.get_cell_settings(cell).validate(link_profile)?;
            for group in &cell.groups {
                check_range("the number of a group's members", group.members.len(), member_count..=member_count)?;
            }
            if !cell.workers.is_sorted_by_key(|worker| worker.index)
                || !cell.groups.is_sorted_by_key(|group| group.index)
            {
                let message = format!("the workers or groups of cell {} are not in ascending order", cell.index);
                return Err(ConfigError::Invalid(message));
            }
            let workers = cell.workers.iter().map(|worker| ("workers", worker.index));
            let groups = cell.groups.iter().map(|group| ("groups", group.index));
            for (name, index) in [("cells", cell.index)].into_iter().chain(workers).chain(groups) {
                check_range("the index of a worker or group", index, 0..=Self::MAX_MEMBER_INDEX)?;
                if !indices.insert((name, index)) {
                    return Err(ConfigError::Invalid(format!("two {name} have index {index}")));
                }
            }
        }
        Ok(())
    }

    fn check_workers(&self, cell: &Cell) -> Result<(), ConfigError> {
        if self.settings.get_assignment().is_pool() {
            return check_range(
                "the number of a pool's workers",
                cell.workers.len(),
                self.settings.parity_shards + 1..=1024,
            );
        }
        let count = self.settings.get_worker_count();
        check_range("the number of a cell's workers", cell.workers.len(), count..=count)?;
        let indices = cell.index * count..=(cell.index + 1) * count - 1;
        cell.workers.iter().try_for_each(|worker| check_range("a coded worker's index", worker.index, indices.clone()))
    }
}
