//! The choice of cells, groups and machines.

use anyhow::{Context, Result, ensure};
use blindlist_deploy::{Host, Placement};
use blindlist_protocol::{
    DeploymentSpec, NodeId, Operator, Profile, Role, STORE_COUNT, WorkerLayout, add_spare_leases,
};

use super::traffic::Traffic;
use crate::cost_model::{
    CellLoad, GROUP_SIZE_DEVIATIONS, MACHINES_PER_SPARE, MAX_POOL_SIZE, MAX_THREAD_LOAD, MAX_WORKER_LANE_RATE,
    STORE_SECONDS_PER_BYTE, create_batch_layout,
};

/// The most cells that a topology allows.
const MAX_CELL_COUNT: usize = 1024;

#[derive(Clone, Copy)]
pub struct Hardware {
    pub cpu_count: usize,
    /// Table bytes times slots per second on one CPU.
    pub scan_rate: f64,
    pub utilization: f64,
    /// The bytes per second that one machine may send.
    pub send_rate: f64,
}

/// The workers of a cell, and the machines that it takes.
pub struct CellDesign {
    spec: DeploymentSpec,
    machine_count: usize,
    zone_count: usize,
}

impl CellDesign {
    /// Returns the cells with `workers` that survive the loss of any machine, or of one of several zones, largest first.
    ///
    /// A pool has one worker on each machine, with all its CPUs, since a second one would halve the batches.
    pub fn list_designs(
        mut spec: DeploymentSpec,
        profile: Profile,
        workers: WorkerLayout,
        zone_count: usize,
    ) -> Result<Vec<Self>> {
        ensure!(workers.parity_shards != Some(0), "--parity-shards is 0; a cell must survive the loss of a machine");
        spec.set_worker_layout(profile, workers)?;
        // Fails if an answer does not fit a datagram, which no number of cells changes.
        create_batch_layout(&spec)?;
        let assignment = spec.settings.get_assignment();
        let worker_count = assignment.get_worker_count();
        let count_lost = |set_size: usize| if zone_count > 1 { set_size.div_ceil(zone_count) } else { 1 };
        let mut designs = Vec::new();
        if assignment.is_pool() {
            ensure!(worker_count >= STORE_COUNT, "--pool-workers is {worker_count}; expected at least {STORE_COUNT}");
            let max_size = workers.pool_workers.unwrap_or(MAX_POOL_SIZE.max(worker_count));
            for machine_count in (worker_count..=max_size).rev() {
                let default_count = machine_count.div_ceil(MACHINES_PER_SPARE).max(count_lost(machine_count));
                let (pool_workers, parity_shards) =
                    (Some(machine_count), workers.parity_shards.or(Some(default_count)));
                spec.set_worker_layout(profile, WorkerLayout { pool_workers, parity_shards, ..workers })?;
                designs.push(Self { spec: spec.clone(), machine_count, zone_count });
            }
        } else {
            let set_size = assignment.get_set_size();
            let min_size = set_size.div_ceil(set_size - assignment.get_required_count()).max(STORE_COUNT);
            let sizes = (min_size..=worker_count).rev().filter(|&size| worker_count.is_multiple_of(size));
            designs.extend(sizes.map(|machine_count| Self { spec: spec.clone(), machine_count, zone_count }));
        }
        designs.retain(|Self { spec, machine_count, .. }| {
            machine_count.is_multiple_of(zone_count)
                && spec.settings.parity_shards >= count_lost(spec.settings.get_assignment().get_set_size())
        });
        ensure!(
            !designs.is_empty(),
            "no cell with these workers survives the loss of one of --zones {zone_count}: the zones must divide its \
             workers equally, and --parity-shards must cover one zone's part of a pool or partition"
        );
        Ok(designs)
    }
}

/// Identical cells, each on its own machines. Worker `i` of a cell is on its machine `i % machines_per_cell`.
///
/// Machine `i` is in zone `i % zone_count`, which divides `machines_per_cell`.
pub struct Layout {
    pub spec: DeploymentSpec,
    pub client_count: u32,
    pub hardware: Hardware,
    pub machines_per_cell: usize,
    /// 1 if the plan has no zones.
    pub zone_count: usize,
    pub load: CellLoad,
    pub traffic: Traffic,
}

impl Layout {
    /// Returns the layout with the fewest machines that serves `client_count`, or the best one on `machine_count`.
    ///
    /// Among equals it has the largest cells: they hold the fewest copies of the table, or need the fewest spares.
    pub fn choose(
        designs: &[CellDesign],
        client_count: u32,
        hardware: Hardware,
        machine_count: Option<usize>,
    ) -> Result<Self> {
        let Some(machine_count) = machine_count else {
            let find_sufficient = |design| {
                let layouts = (1..=MAX_CELL_COUNT).map(|count| Self::new(design, count, client_count, hardware));
                // An error means that so few cells cannot have the frontends that the clients need.
                layouts.flatten().find(Self::is_sufficient)
            };
            return (designs.iter().filter_map(find_sufficient).min_by_key(Self::get_machine_count)).with_context(
                || format!("{MAX_CELL_COUNT} cells of such machines cannot serve {client_count} clients"),
            );
        };
        let design = designs.iter().find(|design| machine_count.is_multiple_of(design.machine_count));
        let design = design.with_context(|| {
            let sizes: Vec<_> = designs.iter().map(|design| design.machine_count).collect();
            format!("--machines {machine_count} is not a multiple of a cell that survives the loss of a machine or zone: {sizes:?} machines")
        })?;
        Self::new(design, machine_count / design.machine_count, client_count, hardware)
    }

    /// Gives every machine the same number of frontends: the fewest that keeps each below `MAX_THREAD_LOAD`.
    fn new(design: &CellDesign, cell_count: usize, client_count: u32, hardware: Hardware) -> Result<Self> {
        let mut spec = DeploymentSpec { cell_count, ..design.spec.clone() };
        let lane_rate = MAX_WORKER_LANE_RATE / (cell_count * spec.settings.get_worker_count()) as f64;
        let max_lane_bytes = (lane_rate * spec.settings.control_interval().as_secs_f64()) as usize;
        spec.settings.worker_lane_bytes = spec.settings.worker_lane_bytes.min(max_lane_bytes);
        let member_count = usize::from(spec.generation.frontends_per_client);
        // More groups do not divide the load of a single client.
        let max_group_count = (client_count as usize).div_ceil(cell_count);
        let mut min_frontend_count = 1usize;
        loop {
            let group_count =
                min_frontend_count.next_multiple_of(design.machine_count).div_ceil(member_count).min(max_group_count);
            spec.settings.groups_per_cell = group_count;
            spec.settings.leases_per_group = count_group_leases(&spec, client_count);
            spec.validate()?;
            let load = CellLoad::new(&spec, hardware.scan_rate)?;
            min_frontend_count = (load.frontend_cpus / MAX_THREAD_LOAD).ceil() as usize;
            if min_frontend_count <= group_count * member_count || group_count == max_group_count {
                let (traffic, machines_per_cell, zone_count) =
                    (Traffic::new(&spec)?, design.machine_count, design.zone_count);
                return Ok(Self { spec, client_count, hardware, machines_per_cell, zone_count, load, traffic });
            }
        }
    }

    /// Returns the machines of a cell whose CPUs the full load does not need. The parity of a coded cell is always busy.
    pub fn get_spare_machines_per_cell(&self) -> usize {
        let assignment = self.spec.settings.get_assignment();
        if assignment.is_pool() { self.machines_per_cell - assignment.get_required_count() } else { 0 }
    }

    pub fn get_machine_count(&self) -> usize {
        self.machines_per_cell * self.spec.cell_count
    }

    pub fn get_worker_threads(&self) -> usize {
        (self.hardware.cpu_count * self.machines_per_cell).div_ceil(self.spec.settings.get_worker_count())
    }

    pub fn get_frontends_per_cell(&self) -> usize {
        self.spec.settings.get_frontend_count(&self.spec.create_link_profile())
    }

    /// Returns the share of the CPUs that is busy when every lease is taken and the spare machines are down.
    ///
    /// The other workers take over the scans of those machines. Their frontends' partners already serve the same clients.
    pub fn get_peak_utilization(&self) -> f64 {
        let machine_count = self.machines_per_cell - self.get_spare_machines_per_cell();
        let link_cpus = (self.load.get_total_cpus() - self.load.scan_cpus) / self.machines_per_cell as f64;
        (self.load.scan_cpus / machine_count as f64 + link_cpus) / self.hardware.cpu_count as f64
    }

    /// Returns the slots per second that the machines carry at the planned utilization, without the spare ones.
    pub fn get_max_slot_rate(&self) -> f64 {
        self.spec.cell_count as f64 * self.load.slots_per_second * self.hardware.utilization
            / self.get_peak_utilization()
    }

    pub fn is_sufficient(&self) -> bool {
        self.find_bottleneck().is_none()
    }

    /// Returns the busy share of one CPU in the thread that serves all links of a process, for each role.
    pub fn list_thread_loads(&self) -> [(&'static str, f64); 3] {
        [
            ("frontend", self.load.frontend_cpus / self.get_frontends_per_cell() as f64),
            ("worker", self.load.worker_link_cpus / self.spec.settings.get_worker_count() as f64),
            ("store", self.traffic.store_total * STORE_SECONDS_PER_BYTE),
        ]
    }

    /// Returns the workers, or else the frontends, of the machine that has the most.
    pub fn count_machine_nodes(&self, role: Role) -> f64 {
        let count =
            if role == Role::Worker { self.spec.settings.get_worker_count() } else { self.get_frontends_per_cell() };
        count.div_ceil(self.machines_per_cell) as f64
    }

    /// Returns the bytes per second that the workers and frontends of the busiest machine send.
    pub fn get_machine_send_rate(&self) -> f64 {
        self.count_machine_nodes(Role::Frontend) * self.traffic.frontend_total
            + self.count_machine_nodes(Role::Worker) * self.traffic.worker_total
    }

    /// Describes the first limit that the full load exceeds: the CPUs, a single thread or a machine's network.
    pub fn find_bottleneck(&self) -> Option<String> {
        let (utilization, send_rate) =
            (self.get_peak_utilization(), self.get_machine_send_rate() + self.traffic.store_total);
        if utilization > self.hardware.utilization {
            return Some(format!("CPU use {utilization:.2} exceeds --utilization {}", self.hardware.utilization));
        }
        if let Some((role, load)) = self.list_thread_loads().into_iter().find(|&(_, load)| load > MAX_THREAD_LOAD) {
            return Some(format!(
                "the sending thread of a {role} needs {load:.2} CPUs; the limit is {MAX_THREAD_LOAD}"
            ));
        }
        (send_rate > self.hardware.send_rate).then(|| {
            format!("a machine sends {:.0} MB/s, over --send-rate {}", send_rate / 1e6, self.hardware.send_rate / 1e6)
        })
    }

    /// Returns the hosts `a-0`, `b-0` and so on, and `publisher`, `publisher-1` and so on.
    ///
    /// The members of a group have consecutive indices, and so are on different machines and in different zones.
    pub fn create_placement(&self) -> Placement {
        let mut placement = Placement::default();
        let mut assign_host = |host_name: String, machine_index: usize, node: NodeId| {
            let host: &mut Host = placement.hosts.entry(host_name).or_default();
            host.zone = (self.zone_count > 1).then(|| format!("zone-{}", machine_index % self.zone_count));
            host.processes.push(node.to_string());
            if node.role == Role::Worker {
                host.worker_threads = self.get_worker_threads().try_into().ok();
            }
        };
        let digit_count = (self.get_machine_count() - 1).to_string().len();
        for operator in Operator::BOTH {
            let mut assign_machine = |machine_index: usize, role, index| {
                assign_host(
                    format!("{operator}-{machine_index:0digit_count$}"),
                    machine_index,
                    NodeId::new(operator, role, index),
                );
            };
            let roles = [
                (Role::Worker, self.spec.settings.get_worker_count()),
                (Role::Frontend, self.get_frontends_per_cell()),
            ];
            for (role, count) in roles {
                for index in 0..count * self.spec.cell_count {
                    assign_machine(
                        index / count * self.machines_per_cell + index % count % self.machines_per_cell,
                        role,
                        index,
                    );
                }
            }
            // Counted from the end, since the first machines of a cell get its frontends first.
            let spacing = if self.zone_count > 1 { 1 } else { self.get_machine_count() / STORE_COUNT };
            for index in 0..STORE_COUNT {
                assign_machine(self.get_machine_count() - 1 - index * spacing, Role::Store, index);
            }
        }
        for index in 0..self.spec.publisher_count {
            let name = if index == 0 { "publisher".into() } else { format!("publisher-{index}") };
            assign_host(name, index, NodeId::new_publisher(index));
        }
        placement
    }
}

/// Returns the leases of each group. Clients with one slot per tick are many, and fill the groups unevenly.
fn count_group_leases(spec: &DeploymentSpec, client_count: u32) -> u32 {
    let mean_count = client_count.div_ceil((spec.cell_count * spec.settings.groups_per_cell) as u32);
    if spec.generation.slots_per_request > 1 {
        return mean_count;
    }
    add_spare_leases(mean_count).saturating_add((GROUP_SIZE_DEVIATIONS * f64::from(mean_count).sqrt()) as u32)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use blindlist_api::ProcessName;
    use blindlist_deploy::site::{SiteFile, SitePlan};
    use blindlist_protocol::Party;
    use blindlist_runtime::{Random, SeededRandom};

    use super::*;

    fn list_designs(profile: Profile, max_records: u64, workers: WorkerLayout) -> Vec<CellDesign> {
        let mut spec = DeploymentSpec::new(profile, max_records).unwrap();
        spec.settings.datagram_size = 9000;
        CellDesign::list_designs(spec, profile, workers, 1).unwrap()
    }

    #[test]
    fn every_chosen_layout_serves_its_clients_after_the_loss_of_any_machine() {
        let mut random = SeededRandom::new(1);
        for _ in 0..300 {
            let coded = WorkerLayout {
                pool_workers: None,
                data_shards: Some(1 + random.next_below(14) as usize),
                parity_shards: Some(1 + random.next_below(3) as usize),
            };
            let (profile, workers, max_clients) = [
                (Profile::Fleet, WorkerLayout::default(), 20_000_000),
                (Profile::Fleet, coded, 5_000_000),
                (Profile::Reference, coded, 100),
            ][random.next_below(3) as usize];
            let designs = list_designs(profile, 1_000_000 + random.next_below(16_000_000), workers);
            let hardware =
                Hardware { cpu_count: 8 << random.next_below(4), scan_rate: 1.5e12, utilization: 0.85, send_rate: 1e9 };
            let client_count = 1 + random.next_below(max_clients) as u32;
            let layout = Layout::choose(&designs, client_count, hardware, None).unwrap();
            assert!(layout.get_peak_utilization() <= 0.85);
            let settings = &layout.spec.settings;
            let group_count = settings.groups_per_cell * layout.spec.cell_count;
            assert!(group_count as u64 * u64::from(settings.leases_per_group) >= client_count.into());
            let placement = layout.create_placement();
            assert_eq!(placement.hosts.len(), 2 * layout.get_machine_count() + layout.spec.publisher_count);
            for host in placement.hosts.values() {
                let mut counts = BTreeMap::<_, usize>::new();
                for node in host.processes.iter().map(|name| name.parse::<ProcessName>().unwrap().get_node().unwrap()) {
                    let set_size = match node.role {
                        Role::Worker => settings.get_assignment().get_set_size(),
                        Role::Frontend => 2,
                        Role::Store | Role::Publisher => STORE_COUNT,
                    };
                    *counts.entry((node.role, node.index as usize / set_size)).or_default() += 1;
                }
                for (&(role, _), &count) in &counts {
                    assert!(count <= if role == Role::Worker { settings.parity_shards } else { 1 }, "{host:?}");
                }
            }
        }
    }

    #[test]
    fn every_layout_with_zones_passes_the_checks_of_init_and_serves_its_clients_without_any_zone() {
        let mut random = SeededRandom::new(2);
        for _ in 0..40 {
            let (zone_count, client_count) =
                (3 + random.next_below(3) as usize, 1 + random.next_below(40_000_000) as u32);
            let spec =
                DeploymentSpec { publisher_count: 3, ..DeploymentSpec::new(Profile::Fleet, 16_000_000).unwrap() };
            let designs = CellDesign::list_designs(spec, Profile::Fleet, WorkerLayout::default(), zone_count).unwrap();
            let hardware = Hardware { cpu_count: 64, scan_rate: 2e12, utilization: 0.85, send_rate: 1e9 };
            let layout = Layout::choose(&designs, client_count, hardware, None).unwrap();
            let mut placement = layout.create_placement();
            for (index, host) in placement.hosts.values_mut().enumerate() {
                host.address = Some((0x0a00_0001 + index as u32).to_be_bytes().into());
            }
            for party in Party::ALL {
                let file = SiteFile::new(party, 1024, &layout.spec, placement.select_party(Some(party)).unwrap());
                SitePlan::new(file, layout.spec.clone()).unwrap().check_placement().unwrap();
            }
            let hosts = placement.select_party(Some(Party::ALL[1])).unwrap().hosts;
            let remaining_count = hosts.values().filter(|host| host.zone.as_deref() != Some("zone-0")).count();
            let scan_cpus = layout.load.scan_cpus * layout.spec.cell_count as f64;
            assert!(remaining_count < hosts.len() && scan_cpus <= 0.85 * 64.0 * remaining_count as f64);
        }
    }

    #[test]
    fn too_few_machines_are_insufficient_and_a_count_without_equal_cells_is_refused() {
        let hardware = Hardware { cpu_count: 32, scan_rate: 2e12, utilization: 0.85, send_rate: 1e9 };
        let coded = WorkerLayout { data_shards: Some(8), ..WorkerLayout::default() };
        for (workers, refused_count) in [(WorkerLayout::default(), 37), (coded, 31)] {
            let designs = list_designs(Profile::Fleet, 16_000_000, workers);
            let choose_layout = |count| Layout::choose(&designs, 10_000_000, hardware, Some(count));
            assert!(!choose_layout(10).unwrap().is_sufficient());
            assert!(choose_layout(40).unwrap().is_sufficient());
            assert!(choose_layout(refused_count).is_err());
        }
    }

    #[test]
    fn short_list_gets_the_machines_that_its_threads_and_bytes_need() {
        let designs = list_designs(Profile::Fleet, 100_000, WorkerLayout::default());
        let hardware = Hardware { cpu_count: 64, scan_rate: 2e12, utilization: 0.85, send_rate: 1e9 };
        let choose_layout = |hardware, count| Layout::choose(&designs, 10_000_000, hardware, count).unwrap();
        assert!(choose_layout(hardware, Some(3)).find_bottleneck().unwrap().contains("thread of a worker"));
        assert!(choose_layout(hardware, None).traffic.worker_total < 300e6);
        let slow_network = Hardware { send_rate: 200e6, ..hardware };
        assert!(choose_layout(slow_network, Some(15)).find_bottleneck().unwrap().contains("--send-rate 200"));
        assert!(choose_layout(slow_network, None).get_machine_send_rate() < 200e6);
    }

    #[test]
    fn thirty_machines_are_one_pool_with_two_spares_and_all_cpus_for_each_worker() {
        let designs = list_designs(Profile::Fleet, 16_000_000, WorkerLayout::default());
        let hardware = Hardware { cpu_count: 64, scan_rate: 2e12, utilization: 0.85, send_rate: 1e9 };
        let layout = Layout::choose(&designs, 10_000_000, hardware, Some(30)).unwrap();
        assert_eq!((layout.spec.cell_count, layout.spec.settings.pool_workers), (1, 30));
        assert_eq!((layout.get_spare_machines_per_cell(), layout.get_worker_threads()), (2, 64));
    }
}
