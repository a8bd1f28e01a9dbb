//! The standard sets of parameters.

use std::net::SocketAddr;

use blindlist_table::{CELLS_PER_ROW, MAX_DETAIL_SIZE, MAX_STRIPE_COUNT, NODE_SIZE, RECORD_SIZE, Stripe};
use serde::{Deserialize, Serialize};

use crate::config::get_default_max_version_age_seconds;
use crate::error::check_range;
use crate::{ConfigError, Generation, LinkProfile, OperatorSettings, Replication, STORE_COUNT, STORE_QUORUM, SlotKind};

/// The width of a prefilter's prefixes unless the spec sets another.
pub const DEFAULT_PREFILTER_BITS: u8 = 45;

/// The workers that a pool has besides its spare ones, unless its size is given.
const DEFAULT_REQUIRED_POOL_WORKERS: usize = 2;

/// The workers of a cell. A value that is `None` is the profile's.
#[derive(Clone, Copy, Debug, Default)]
pub struct WorkerLayout {
    /// Selects a pool of this many whole-table workers.
    pub pool_workers: Option<usize>,
    /// Selects an erasure-coded cell with this `k`, unless `pool_workers` is set.
    pub data_shards: Option<usize>,
    /// The spare workers of the pool, or `m`.
    pub parity_shards: Option<usize>,
}

/// A named set of parameters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Profile {
    /// Runs both operators on two cores.
    #[default]
    Small,
    /// A 200 ms tick of 4,096 slots over 32 shards per operator.
    Reference,
    /// A 30 s tick with one located slot per client, a prefilter, and a pool of whole-table workers.
    Fleet,
}

/// The load that a profile is sized for unless another is given.
#[derive(Clone, Copy, Debug)]
pub struct DefaultLoad {
    /// The period in which `slots_per_tick` are sent.
    pub tick_ms: u32,
    /// The number of clients.
    pub client_count: u32,
    /// The slots of all clients together.
    pub slots_per_tick: u32,
}

impl Profile {
    /// Returns the profile's tick in milliseconds, its client count and its total slots per tick.
    pub fn get_default_load(self) -> DefaultLoad {
        match self {
            Self::Small => DefaultLoad { tick_ms: 200, client_count: 4, slots_per_tick: 512 },
            Self::Reference => DefaultLoad { tick_ms: 200, client_count: 16, slots_per_tick: 4096 },
            Self::Fleet => DefaultLoad { tick_ms: 30_000, client_count: 30_000, slots_per_tick: 30_000 },
        }
    }

    /// Returns the stripes of a new deployment. `docs/scaling.md` compares the layouts.
    pub fn get_default_stripe_count(self) -> u8 {
        if self == Self::Fleet { MAX_STRIPE_COUNT } else { 1 }
    }

    /// Returns the total slots per tick that give each of `client_count` clients as many as in the default load.
    pub fn get_default_slot_count(self, client_count: u32) -> u32 {
        let DefaultLoad { client_count: default_client_count, slots_per_tick: default_slot_count, .. } =
            self.get_default_load();
        client_count.saturating_mul(default_slot_count / default_client_count)
    }

    /// Returns the longest tick of the links between frontends and workers.
    fn get_max_batch_ms(self) -> u32 {
        match self {
            Self::Small => 50,
            Self::Reference => 25,
            Self::Fleet => 100,
        }
    }

    /// Returns the operator settings for `client_count` clients, without the workers and their lane.
    fn create_settings(self, request_interval_ms: u32, client_count: u32) -> OperatorSettings {
        let (reply_delay_ms, reply_timeout_ms) = match self {
            Self::Small => (150, 700),
            Self::Reference => (100, 250),
            Self::Fleet => (2400, 2400),
        };
        let (group_count, leases_per_group) = match self {
            Self::Small => (1, client_count),
            Self::Fleet => (1, add_spare_leases(client_count)),
            Self::Reference => {
                let group_count = find_divisor(client_count, 4, |_| true);
                (group_count, client_count / group_count)
            }
        };
        OperatorSettings {
            pool_workers: 0,
            data_shards: 1,
            parity_shards: 0,
            row_ranges: 1,
            groups_per_cell: group_count as usize,
            leases_per_group,
            link_room_percent: 120,
            batch_interval_ms: find_divisor(request_interval_ms, self.get_max_batch_ms(), |_| true),
            reply_delay_ms,
            reply_timeout_ms,
            control_interval_ms: 100,
            worker_lane_bytes: 0,
            frontend_lane_bytes: if self == Self::Fleet { 8000 } else { 4000 },
            datagram_size: 1400,
            max_records_limit: None,
        }
    }
}

/// The parameters of a whole deployment, without keys and addresses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeploymentSpec {
    /// The initial parameters.
    pub generation: Generation,
    /// The settings of both operators.
    pub settings: OperatorSettings,
    /// The cells of each operator.
    pub cell_count: usize,
    /// The addresses at which a publisher may run.
    pub publisher_count: usize,
    /// See [`Replication::interval_ms`].
    pub replication_interval_ms: u32,
    /// See [`Replication::lane_bytes`].
    pub replication_lane_bytes: usize,
    /// See [`Replication::publisher_lane_bytes`].
    #[serde(default)]
    pub publisher_lane_bytes: usize,
    /// See [`Replication::retention_seconds`].
    pub retention_seconds: u64,
    /// See [`Replication::max_version_age_seconds`].
    #[serde(default = "get_default_max_version_age_seconds")]
    pub max_version_age_seconds: u64,
}

impl DeploymentSpec {
    /// Returns the parameters of `profile` for its default load.
    pub fn new(profile: Profile, max_records: u64) -> Result<Self, ConfigError> {
        let DefaultLoad { tick_ms, client_count, slots_per_tick } = profile.get_default_load();
        Self::with_load(profile, max_records, tick_ms, client_count, slots_per_tick)
    }

    /// Returns the topology of `profile` for `client_count` clients that share `slots_per_tick` slots equally.
    ///
    /// A client with many slots spreads them over several requests per tick.
    pub fn with_load(
        profile: Profile,
        max_records: u64,
        tick_ms: u32,
        client_count: u32,
        slots_per_tick: u32,
    ) -> Result<Self, ConfigError> {
        check_range("tick_ms", tick_ms, 10..=120_000)?;
        check_range("client_count", client_count, 1..=1 << 24)?;
        check_range("slots_per_tick", slots_per_tick, client_count..=client_count.saturating_mul(4096))?;
        let slots_per_client = slots_per_tick / client_count;
        let request_count = find_divisor(tick_ms, tick_ms.div_ceil(profile.get_max_batch_ms()), |count| {
            slots_per_client.is_multiple_of(count)
        });
        let request_interval_ms = tick_ms / request_count;
        let is_fleet = profile == Profile::Fleet;
        let generation = Generation {
            number: 1,
            suite: if is_fleet { Generation::LOCATED_SUITE } else { Generation::PAIRED_SUITE },
            max_records,
            request_interval_ms,
            slots_per_request: (slots_per_client / request_count) as u16,
            deadline_ms: match profile {
                Profile::Small => 1000,
                Profile::Reference => 400,
                Profile::Fleet => 3000,
            },
            frontends_per_client: 2,
            // The lanes then carry a version with 300 additions in four ticks.
            client_lane_bytes: if is_fleet { 224 } else { 2000 },
            prefilter_bits: is_fleet.then_some(DEFAULT_PREFILTER_BITS),
            freshness_ms: 600_000,
            publish_interval_ms: 300_000,
            min_version_interval_ms: if is_fleet { (4 * tick_ms).min(2000) } else { tick_ms.max(500) },
        };
        let mut spec = Self {
            generation,
            settings: profile.create_settings(request_interval_ms, client_count),
            cell_count: 1,
            publisher_count: if is_fleet { 3 } else { 1 },
            replication_interval_ms: 50,
            replication_lane_bytes: 0,
            publisher_lane_bytes: 0,
            retention_seconds: 7 * 24 * 3600,
            max_version_age_seconds: get_default_max_version_age_seconds(),
        };
        spec.set_worker_layout(profile, WorkerLayout::default()).map(|()| spec)
    }

    /// Sets the stripes of the table, and sizes the lanes for them.
    pub fn set_stripe_count(&mut self, profile: Profile, stripe_count: u8) -> Result<(), ConfigError> {
        LinkProfile { stripe_count, ..self.create_link_profile() }.validate()?;
        if self.generation.get_slot_kind() == SlotKind::Located {
            let is_striped = stripe_count == MAX_STRIPE_COUNT;
            self.generation.suite = if is_striped { Generation::STRIPED_SUITE } else { Generation::LOCATED_SUITE };
            self.size_lanes(profile);
        }
        Ok(())
    }

    /// Sets the workers of a cell, sizes the lanes for them, and checks every value.
    pub fn set_worker_layout(&mut self, profile: Profile, layout: WorkerLayout) -> Result<(), ConfigError> {
        let settings = &mut self.settings;
        if layout.pool_workers.is_some() || (profile == Profile::Fleet && layout.data_shards.is_none()) {
            settings.parity_shards = layout.parity_shards.unwrap_or(usize::from(layout.pool_workers != Some(1)));
            settings.pool_workers =
                layout.pool_workers.unwrap_or(settings.parity_shards.saturating_add(DEFAULT_REQUIRED_POOL_WORKERS));
            // A key joins a worker's scan at the start of any partition, so more partitions shorten its wait.
            (settings.data_shards, settings.row_ranges) = (1, self.generation.validate()?.leaf_count().min(2) as usize);
        } else {
            let (data_shards, parity_shards) = match profile {
                Profile::Small => (2, 1),
                Profile::Reference => (13, 3),
                Profile::Fleet => (8, 2),
            };
            (settings.pool_workers, settings.row_ranges) = (0, 1);
            settings.data_shards = layout.data_shards.unwrap_or(data_shards);
            settings.parity_shards = layout.parity_shards.unwrap_or(parity_shards);
        }
        self.size_lanes(profile);
        self.validate()
    }

    fn size_lanes(&mut self, profile: Profile) {
        match profile {
            Profile::Small => self.set_recovery_targets(30, 120),
            Profile::Reference | Profile::Fleet => {
                // A lane's rate is paid all the time, and a pool covers for a worker that refills. A store's lanes to
                // all workers stay within 18 MB/s, as long as two of the three carry a table before its parent expires.
                let worker_count = self.settings.pool_workers.clamp(10, 1024) as u64;
                let max_time = self.create_link_profile().get_max_table_transfer_time();
                let max_seconds = max_time.as_secs() * STORE_QUORUM as u64 / STORE_COUNT as u64;
                let pool_seconds = (self.generation.max_records.saturating_mul(90 * worker_count) / 16_000_000)
                    .min(max_seconds)
                    .max(10);
                self.set_recovery_targets(if self.settings.pool_workers > 0 { pool_seconds } else { 120 }, 900);
            }
        }
        // An update of up to 300,000 records of the largest size takes 10 s. Outside profile `small`, 1 MB/s carries
        // 10,000 of them in under 3 s, also for a short list.
        let update_rate = self.generation.max_records.min(300_000) * (MAX_DETAIL_SIZE as u64 + 35) / 10;
        let update_rate = if profile == Profile::Small { update_rate } else { update_rate.max(1_000_000) };
        let lane_bytes = compute_lane_bytes(update_rate, self.replication_interval_ms);
        self.publisher_lane_bytes = if lane_bytes > self.replication_lane_bytes { lane_bytes } else { 0 };
    }

    /// Sizes the lanes so that an empty worker and an empty store recover in the given times.
    ///
    /// The times hold for `max_records` records of the largest size. Shorter details take less, in proportion.
    pub fn set_recovery_targets(&mut self, worker_seconds: u64, store_seconds: u64) {
        let (max_records, assignment) = (self.generation.max_records, self.settings.get_assignment());
        // A record's share of the nodes of one tree is in the margins below. Each further tree adds as much.
        let stripe_count = self.generation.get_stripe_count();
        let cell_bytes = usize::from(stripe_count) * Stripe::new(stripe_count, 0).cell_size();
        let node_bytes = usize::from(stripe_count - 1) * NODE_SIZE / CELLS_PER_ROW;
        let table_bytes = max_records.saturating_mul((cell_bytes + node_bytes) as u64);
        // Three links carry a whole table in 90% of the time. The rest is for building, verifying and loading it.
        let get_table_rate = |bytes: u64, seconds: u64| bytes / 27 * 10 / seconds.max(1);
        // Two links carry a coded slice in 60% of the time. Parity, nodes and rounded columns add about an eighth.
        let slice_rate = table_bytes as f64 * assignment.get_table_share() * 1.125 / 1.2 / worker_seconds.max(1) as f64;
        let worker_rate =
            if assignment.is_pool() { get_table_rate(table_bytes, worker_seconds) } else { slice_rate as u64 };
        self.settings.worker_lane_bytes = compute_lane_bytes(worker_rate, self.settings.control_interval_ms);
        self.replication_lane_bytes = compute_lane_bytes(
            get_table_rate(max_records.saturating_mul(RECORD_SIZE as u64), store_seconds),
            self.replication_interval_ms,
        );
    }

    /// Returns the replication settings of this spec, with the given sockets.
    pub fn create_replication(
        &self,
        publishers: Vec<SocketAddr>,
        stores: [[SocketAddr; STORE_COUNT]; 2],
    ) -> Replication {
        Replication {
            interval_ms: self.replication_interval_ms,
            lane_bytes: self.replication_lane_bytes,
            publisher_lane_bytes: self.publisher_lane_bytes,
            datagram_size: self.settings.datagram_size,
            retention_seconds: self.retention_seconds,
            max_version_age_seconds: self.max_version_age_seconds,
            publishers,
            stores,
        }
    }

    /// Returns the first link profile.
    pub fn create_link_profile(&self) -> LinkProfile {
        self.generation.create_link_profile()
    }

    /// Checks every value.
    pub fn validate(&self) -> Result<(), ConfigError> {
        self.generation.validate()?;
        check_range("cell_count", self.cell_count, 1..=1024)?;
        check_range("publisher_count", self.publisher_count, 1..=4)?;
        self.settings.validate(&self.create_link_profile())
    }
}

/// Returns the leases that admit `client_count` clients.
///
/// A client that restarts keeps its old lease for four ticks, and the members of a nearly full group offer the same
/// leases to different clients.
pub fn add_spare_leases(client_count: u32) -> u32 {
    client_count.saturating_add(client_count / 50 + 2)
}

/// Returns the largest divisor of `value` up to `limit` that `is_suitable` accepts, or 1.
fn find_divisor(value: u32, limit: u32, is_suitable: impl Fn(u32) -> bool) -> u32 {
    (1..=limit).rev().find(|&divisor| value.is_multiple_of(divisor) && is_suitable(divisor)).unwrap_or(1)
}

/// Returns the lane room per tick for `bytes_per_second`. The floor keeps ordinary updates quick.
fn compute_lane_bytes(bytes_per_second: u64, interval_ms: u32) -> usize {
    const MIN_BYTES_PER_SECOND: u64 = 256 << 10;
    (bytes_per_second.max(MIN_BYTES_PER_SECOND).saturating_mul(interval_ms.into()) / 1000) as usize
}
