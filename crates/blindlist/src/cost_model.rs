//! What a cell costs in CPU time, and every constant of `plan`. `docs/scaling.md` has the measurements behind them.

use anyhow::Result;
use blindlist_protocol::messages::batch::BatchLayout;
use blindlist_protocol::{DeploymentSpec, Generation, LinkProfile, OperatorSettings};
use blindlist_table::{SUBTABLE_COUNT, Stripe};

/// The costs that depend on the stripe count.
pub struct LayoutCosts {
    /// CPU seconds per slot in one frontend, on a client link with one slot per request.
    /// It includes the send threads. journal/link-throughput.md derives it.
    frontend_seconds_per_slot: f64,
    /// CPU seconds on each end of a link between a frontend and a worker, for the room of one slot, used or not.
    link_seconds_per_slot: f64,
    /// The bytes of keys and answer at which `link_seconds_per_slot` was measured. A larger slot costs in proportion.
    link_slot_size: f64,
    /// The row bytes that a CPU scans in a second, relative to whole records. It converts `--scan-rate` to the other layout.
    pub relative_scan_rate: f64,
    /// The share of its scan rate that a worker keeps at worst through three large updates. journal/full-size-runs.md has the run.
    mixed_version_efficiency: f64,
    /// The memory of a store's table with its placement, trees and prefilter, in units of its rows.
    pub table_memory_factor: f64,
}

const WHOLE_RECORD_COSTS: LayoutCosts = LayoutCosts {
    frontend_seconds_per_slot: 24e-6,
    link_seconds_per_slot: 1.28e-6,
    link_slot_size: 640.0,
    relative_scan_rate: 1.0,
    mixed_version_efficiency: 1.0,
    table_memory_factor: 1.2,
};

const STRIPED_COSTS: LayoutCosts = LayoutCosts {
    frontend_seconds_per_slot: 23e-6,
    link_seconds_per_slot: 1.28e-6,
    link_slot_size: 640.0,
    relative_scan_rate: 0.8,
    mixed_version_efficiency: 0.8,
    table_memory_factor: 1.4,
};

/// Returns the costs of the layout of `generation`.
pub fn get_layout_costs(generation: &Generation) -> &'static LayoutCosts {
    if generation.get_stripe_count() == 1 { &WHOLE_RECORD_COSTS } else { &STRIPED_COSTS }
}

/// CPU seconds in a store for each byte that it sends.
pub const STORE_SECONDS_PER_BYTE: f64 = 2e-9;

/// The default of `--utilization`: the busy share of the CPUs with every lease taken and the spare machines down.
pub const DEFAULT_UTILIZATION: f64 = 0.85;
/// The busy share of the CPUs above which fewer than 99.9% of the slots are on time.
pub const SATURATION_UTILIZATION: f64 = 0.93;
/// The most of one CPU that the sending thread of a process is planned to use.
pub const MAX_THREAD_LOAD: f64 = 0.6;

/// A pool has one spare machine for every so many, rounded up, or those of one zone if that is more.
pub const MACHINES_PER_SPARE: usize = 16;
/// The most machines of a pool.
///
/// Up to this size a larger pool needs a smaller share of spare machines. Beyond it only the costs grow: a frontend
/// hashes every key once for each worker, and each of its links has fixed room whatever its share of the keys.
pub const MAX_POOL_SIZE: usize = 32;
/// The time in which a loaded worker of a pool scans its table once, as a share of `reply_timeout_ms`.
pub const PASS_SHARE_OF_TIMEOUT: f64 = 0.5;
/// Clients choose groups at random, so a group has leases for this many standard deviations above the mean.
pub const GROUP_SIZE_DEVIATIONS: f64 = 4.0;

/// What an update of 2% of the records adds to a worker's limit of overlays, in units of its slices: its own overlays,
/// its download, and the patch file of a rebase.
pub const WORKER_UPDATE_MEMORY_FACTOR: f64 = 0.4;
/// The memory of a process beside its tables and sessions.
pub const PROCESS_BYTES: f64 = 200e6;
/// An entry of one feed, with a URL of about 50 bytes.
pub const FEED_STATE_BYTES_PER_RECORD: f64 = 100.0;
/// A session, and its share of the slots in flight.
pub const FRONTEND_BYTES_PER_LEASE: f64 = 1500.0;
/// The most bytes per second in a store's lanes to all workers, which is half of a CPU.
/// With more workers, each takes longer to refill, and a new table delays other versions for longer.
pub const MAX_WORKER_LANE_RATE: f64 = 240e6;
/// A recovering node is planned to pull from three stores.
pub const RECOVERY_SOURCE_COUNT: f64 = 3.0;

/// The CPUs that one cell keeps busy when every lease is taken.
#[derive(Clone, Copy)]
pub struct CellLoad {
    pub slots_per_second: f64,
    /// The scans of all workers, parity included.
    pub scan_cpus: f64,
    /// All frontends, with their ends of the links.
    pub frontend_cpus: f64,
    /// The workers' ends of their links.
    pub worker_link_cpus: f64,
}

impl CellLoad {
    /// `scan_rate` is table bytes times slots per second on one CPU.
    pub fn new(spec: &DeploymentSpec, scan_rate: f64) -> Result<Self> {
        let DeploymentSpec { generation, settings, .. } = spec;
        let slots_per_second = get_cell_slot_rate(&spec.create_link_profile(), settings);
        let link_cpus = get_link_cpus(spec)?;
        let (costs, member_count) = (get_layout_costs(generation), f64::from(generation.frontends_per_client));
        let scan_rate = scan_rate * costs.mixed_version_efficiency;
        Ok(Self {
            slots_per_second,
            scan_cpus: slots_per_second * get_scanned_bytes(generation, settings)? / scan_rate,
            frontend_cpus: slots_per_second * member_count * costs.frontend_seconds_per_slot + link_cpus,
            worker_link_cpus: link_cpus,
        })
    }

    pub fn get_total_cpus(&self) -> f64 {
        self.scan_cpus + self.frontend_cpus + self.worker_link_cpus
    }
}

/// Returns the slots per second of one client.
pub fn get_client_slot_rate(link_profile: &LinkProfile) -> f64 {
    f64::from(link_profile.slots_per_request) / link_profile.request_interval().as_secs_f64()
}

/// Returns the slots per second of one cell when every lease is taken.
pub fn get_cell_slot_rate(link_profile: &LinkProfile, settings: &OperatorSettings) -> f64 {
    settings.groups_per_cell as f64 * f64::from(settings.leases_per_group) * get_client_slot_rate(link_profile)
}

/// Returns the CPUs for one end of all links between the frontends and the workers of a cell.
pub fn get_link_cpus(spec: &DeploymentSpec) -> Result<f64> {
    let (settings, costs) = (&spec.settings, get_layout_costs(&spec.generation));
    let layout = create_batch_layout(spec)?;
    let link_count = settings.get_frontend_count(&spec.create_link_profile()) * settings.get_worker_count();
    let size_factor = ((layout.keys_size + layout.answer_size) as f64 / costs.link_slot_size).max(1.0);
    let slots_per_second = (link_count * layout.slot_count) as f64 / settings.batch_interval().as_secs_f64();
    Ok(slots_per_second * size_factor * costs.link_seconds_per_slot)
}

/// Returns the sizes on a link between a frontend and a worker.
pub fn create_batch_layout(spec: &DeploymentSpec) -> Result<BatchLayout> {
    Ok(blindlist_server::create_batch_layout(&spec.create_link_profile(), &spec.settings)?)
}

/// Returns the row bytes that a cell scans for one slot, parity included.
pub fn get_scanned_bytes(generation: &Generation, settings: &OperatorSettings) -> Result<f64> {
    let row_size = Stripe::new(generation.get_stripe_count(), 0).row_size();
    let table_bytes = f64::from(generation.validate()?.row_count()) * (SUBTABLE_COUNT * row_size) as f64;
    Ok(table_bytes * settings.get_assignment().get_scan_factor())
}
