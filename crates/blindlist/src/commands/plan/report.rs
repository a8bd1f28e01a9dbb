//! The figures that follow from a layout.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::Result;
use blindlist_deploy::Placement;
use blindlist_protocol::{DeploymentSpec, OperatorSettings, WorkerAssignment};
use blindlist_server::list_slice_specs;
use blindlist_table::RECORD_SIZE;
use serde::Serialize;

use super::comparison::{Comparison, LayoutSummary};
use super::layout::Layout;
use super::memory::MemoryBounds;
use super::mirrors::MirrorLoad;
use super::traffic::compute_byte_rate;
use crate::cost_model::{RECOVERY_SOURCE_COUNT, SATURATION_UTILIZATION, get_client_slot_rate};

/// A label and its text.
type Row = (&'static str, String);

/// All figures are per operator. Rates include IPv4 and UDP headers.
#[derive(Serialize)]
pub struct Report {
    #[serde(flatten)]
    pub summary: LayoutSummary,
    /// The limit that an insufficient layout exceeds.
    bottleneck: Option<String>,
    client_count: u32,
    slots_per_second: f64,
    zone_count: usize,
    machine_cpus: usize,
    machines_per_cell: usize,
    spare_machines_per_cell: usize,
    worker_threads: usize,
    scan_terabytes_per_cpu_second: f64,
    /// The busy share of the CPUs when every lease is taken and the spare machines are down.
    peak_utilization: f64,
    /// The share of the CPU time that is not the scan.
    overhead_share: f64,
    max_clients_per_cpu: f64,
    /// The most that all machines carry with 99.9% of the slots on time.
    saturation_slots_per_second: f64,
    link_bytes_per_second: BTreeMap<&'static str, f64>,
    /// The busy share of one CPU in the sending thread of each role.
    thread_loads: BTreeMap<&'static str, f64>,
    /// Of the busiest machine, without its store.
    machine_send_bytes_per_second: f64,
    store_send_bytes_per_second: f64,
    worker_memory_bytes: usize,
    memory_bytes: MemoryBounds,
    worker_recovery_seconds: f64,
    store_recovery_seconds: f64,
    layouts: Comparison,
    mirrors: Option<MirrorLoad>,
    spec: DeploymentSpec,
    pub placement: Placement,
}

impl Report {
    pub fn new(
        layout: &Layout,
        summary: LayoutSummary,
        layouts: Comparison,
        mirrors: Option<MirrorLoad>,
    ) -> Result<Self> {
        let DeploymentSpec { generation, settings, .. } = &layout.spec;
        let (traffic, memory_bytes) = (&layout.traffic, MemoryBounds::new(layout)?);
        let slices = list_slice_specs(generation.get_initial_layout()?, settings, 0)?;
        let slice_size: usize = slices.iter().map(|slice| slice.encoded_size()).sum();
        let worker_lane = compute_byte_rate(settings.worker_lane_bytes, settings.control_interval_ms);
        let cpu_count = (layout.get_machine_count() * layout.hardware.cpu_count) as f64;
        let slots_per_cpu_second = layout.load.slots_per_second / layout.load.get_total_cpus();
        Ok(Self {
            bottleneck: layout.find_bottleneck(),
            client_count: layout.client_count,
            slots_per_second: f64::from(layout.client_count) * get_client_slot_rate(&layout.spec.create_link_profile()),
            zone_count: layout.zone_count,
            machine_cpus: layout.hardware.cpu_count,
            machines_per_cell: layout.machines_per_cell,
            spare_machines_per_cell: layout.get_spare_machines_per_cell(),
            worker_threads: layout.get_worker_threads(),
            scan_terabytes_per_cpu_second: layout.hardware.scan_rate / 1e12,
            peak_utilization: layout.get_peak_utilization(),
            overhead_share: 1.0 - layout.load.scan_cpus / layout.load.get_total_cpus(),
            max_clients_per_cpu: summary.max_slots_per_second
                / get_client_slot_rate(&layout.spec.create_link_profile())
                / cpu_count,
            saturation_slots_per_second: cpu_count * SATURATION_UTILIZATION * slots_per_cpu_second,
            link_bytes_per_second: BTreeMap::from([
                ("client to frontend", traffic.client_to_frontend),
                ("frontend to client", traffic.frontend_to_client),
                ("frontend to worker", traffic.frontend_to_worker),
                ("worker to frontend", traffic.worker_to_frontend),
                ("store to worker", traffic.store_to_worker),
                ("store to frontend", traffic.store_to_frontend),
                ("store to store (lane)", traffic.store_lane),
                ("publisher's lane", traffic.publisher_lane),
            ]),
            thread_loads: layout.list_thread_loads().into(),
            machine_send_bytes_per_second: layout.get_machine_send_rate(),
            store_send_bytes_per_second: traffic.store_total,
            worker_memory_bytes: memory_bytes.worker.resize as usize,
            memory_bytes,
            worker_recovery_seconds: slice_size as f64 / worker_lane / RECOVERY_SOURCE_COUNT,
            store_recovery_seconds: generation.max_records as f64 * RECORD_SIZE as f64
                / traffic.store_lane
                / RECOVERY_SOURCE_COUNT,
            summary,
            layouts,
            mirrors,
            spec: layout.spec.clone(),
            placement: layout.create_placement(),
        })
    }

    fn describe_capacity(&self) -> [Row; 8] {
        let Self { client_count, slots_per_second, machine_cpus, max_clients_per_cpu, .. } = self;
        let LayoutSummary { machine_count, max_slots_per_second, .. } = self.summary;
        let zones = if self.zone_count > 1 { format!(" in {} zones", self.zone_count) } else { String::new() };
        let max_records = self.spec.generation.max_records;
        let verdict = self.bottleneck.as_ref().map_or("sufficient".into(), |cause| format!("NOT sufficient: {cause}"));
        let [record_wait, restarted_wait] = self.summary.full_record_seconds;
        let threads = self.thread_loads.iter().map(|(role, load)| format!("{role} {:.0}%", 100.0 * load));
        let [peak, overhead] = [self.peak_utilization, self.overhead_share].map(|share| 100.0 * share);
        [
            ("load", format!("{client_count} clients, {slots_per_second:.0} slots/s, {max_records} records")),
            ("machines per operator", format!("{machine_count} of {machine_cpus} CPUs{zones}: {verdict}")),
            ("scan rate", format!("{:.2} TB/s per CPU", self.scan_terabytes_per_cpu_second)),
            (
                "CPU use",
                format!("{peak:.0}% with every lease taken and no spare; {overhead:.1}% of it is not the scan"),
            ),
            ("sending threads", format!("{} of a CPU", Vec::from_iter(threads).join(", "))),
            ("capacity", format!("{max_slots_per_second:.0} slots/s, {max_clients_per_cpu:.1} clients per CPU")),
            (
                "longest wait",
                format!(
                    "{:.1} s for a decision, {record_wait:.1} s for a full record, {restarted_wait:.1} s across a new version",
                    self.summary.decision_seconds
                ),
            ),
            ("saturation", format!("{:.0} slots/s on all machines", self.saturation_slots_per_second)),
        ]
    }

    fn describe_topology(&self) -> [Row; 3] {
        let DeploymentSpec { generation, settings, cell_count, .. } = &self.spec;
        let OperatorSettings { groups_per_cell, leases_per_group, .. } = settings;
        let workers = match settings.get_assignment() {
            WorkerAssignment::Coded { partition_count, data_shard_count, parity_shard_count } => {
                format!("{partition_count} x ({data_shard_count} + {parity_shard_count})")
            }
            WorkerAssignment::Pool { worker_count, spare_count, .. } => {
                format!("a pool of {worker_count} with {spare_count} spare")
            }
        };
        let (thread_count, megabytes) = (self.worker_threads, self.worker_memory_bytes as f64 / 1e6);
        let member_count = generation.frontends_per_client;
        [
            ("cells", format!("{cell_count}, each on {} machines", self.machines_per_cell)),
            ("workers per cell", format!("{workers}, {thread_count} threads and at most {megabytes:.0} MB each")),
            (
                "frontends per cell",
                format!("{groups_per_cell} groups of {member_count}, {leases_per_group} leases each"),
            ),
        ]
    }

    fn describe_traffic(&self) -> impl Iterator<Item = Row> {
        let (worker, store) = (self.worker_recovery_seconds, self.store_recovery_seconds);
        let (machine_rate, store_rate) =
            (self.machine_send_bytes_per_second / 1e6, self.store_send_bytes_per_second / 1e6);
        let links = self.link_bytes_per_second.iter();
        links.map(|(&link, rate)| (link, format!("{:.3} kB/s per link", rate / 1e3))).chain([
            ("one machine sends", format!("{machine_rate:.0} MB/s, and {store_rate:.0} MB/s more with a store")),
            ("transfer after a wipe", format!("worker {worker:.0} s, store at most {store:.0} s")),
            (
                "one client",
                format!("{:.1} MB per day, without static downloads", self.summary.client_bytes_per_day / 1e6),
            ),
        ])
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.describe_capacity().into_iter().chain(self.describe_topology());
        let rows = rows.chain(self.memory_bytes.describe_bounds()).chain(self.describe_traffic());
        for (label, text) in rows.chain(self.mirrors.iter().flat_map(MirrorLoad::describe_load)) {
            writeln!(formatter, "{label:<24}{text}")?;
        }
        write!(formatter, "\n{}", self.layouts)?;
        write!(formatter, "\nplacement of operator a; that of b is the same")?;
        let mut hosts = self.placement.hosts.iter().filter(|(name, _)| name.starts_with("a-"));
        hosts.try_for_each(|(name, host)| {
            let words = Vec::from_iter(host.zone.iter().chain(&host.processes).map(String::as_str));
            write!(formatter, "\n{name:<8}{}", words.join(" "))
        })
    }
}
