//! Seeded fault schedules. They depend on the servers' state, and never on the clients' load.

use std::collections::BTreeMap;
use std::time::Duration;

use blindlist_protocol::{Operator, Party, Role};
use blindlist_runtime::simulation::{Crash, HostId, NetworkConditions, draw_duration};
use blindlist_runtime::{Random, Time};

use crate::parameters::choose;
use crate::{Attack, Cluster, DiskFault, Fault, FaultId, HostFault, Simulation, Violation};

/// How long a host must have served before its redundancy is counted on again.
const SETTLING_TIME: Duration = Duration::from_secs(5);
/// Two steps in opposite directions stay within the stores' retention.
const MAX_CLOCK_STEP_SECONDS: i64 = 3 * 24 * 3600;

/// A family of fault schedules.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Schedule {
    /// At most `m` workers per partition or pool, one frontend per group and one store per operator are impaired at a
    /// time, beside the publisher. No check may be refused.
    Tolerated,
    /// One worker of each operator at a time is dead, paused, or cut off from the stores. Every slot must be on time.
    SingleWorker,
    /// Rare faults like those of [`Tolerated`](Self::Tolerated), and restarts of two or three stores of an operator.
    Transfers,
    /// Any fault on any host, also on whole roles and operators.
    Unrestricted,
    /// Frequent faults of stores and publishers only, aimed at the steps of a publication.
    Replication,
    /// Like [`Unrestricted`](Self::Unrestricted), with restores. The disks and mirrors from before them return.
    Restores,
    /// One operator attacks its clients while other faults occur.
    Malicious,
}

impl Schedule {
    /// Returns whether redundancy must hide every fault from the clients' users.
    pub(crate) fn is_tolerated(self) -> bool {
        matches!(self, Self::Tolerated | Self::SingleWorker | Self::Transfers)
    }
}

pub(crate) struct Scheduler {
    schedule: Schedule,
    random: Box<dyn Random>,
    malicious_operator: Operator,
    next_fault_time: Time,
    end_times: BTreeMap<FaultId, Time>,
    /// The last time at which each host had a fault or did not serve.
    impaired_times: BTreeMap<HostId, Time>,
}

impl Scheduler {
    pub fn new(schedule: Schedule, mut random: Box<dyn Random>) -> Self {
        let malicious_operator = choose(&mut *random, &Operator::BOTH);
        Self {
            schedule,
            random,
            malicious_operator,
            next_fault_time: Time(0),
            end_times: BTreeMap::new(),
            impaired_times: BTreeMap::new(),
        }
    }

    /// Ends and starts the faults that are due.
    pub fn update_faults(&mut self, simulation: &mut Simulation) {
        let now = simulation.cluster().get_time();
        for (id, _) in self.end_times.extract_if(.., |_, end| *end <= now) {
            simulation.end_fault(id);
        }
        if self.schedule.is_tolerated() {
            self.record_impaired_hosts(simulation);
        }
        if now < self.next_fault_time {
            return;
        }
        let max_gap_ms = match self.schedule {
            Schedule::Tolerated | Schedule::SingleWorker | Schedule::Replication | Schedule::Restores => 1500,
            Schedule::Transfers => 20_000,
            Schedule::Unrestricted | Schedule::Malicious => choose(&mut *self.random, &[500, 8000]),
        };
        let time_scale = simulation.cluster().parameters().get_time_scale();
        self.next_fault_time = now + self.draw_time(max_gap_ms) * time_scale;
        if let Some(fault) = self.draw_fault(simulation).filter(|fault| is_data_safe(simulation, fault)) {
            // Some faults outlast the freshness bound.
            let long_ms = 3 * u64::from(simulation.cluster().link_profile().freshness_ms) / 2;
            let max_ms = match fault {
                Fault::Attack(..) => long_ms,
                Fault::Hosts(ref hosts, _) if self.schedule == Schedule::Transfers && hosts.len() > 1 => 3000,
                _ => choose(&mut *self.random, &[300, 3000, 3000, 8000 * u64::from(time_scale), long_ms]),
            };
            let end = now + self.draw_time(max_ms);
            self.end_times.insert(simulation.start_fault(fault), end);
        }
    }

    /// Ends every fault, and restores a random version that the stores hold, if there is one.
    pub fn restore_version(&mut self, simulation: &mut Simulation) -> Result<(), Violation> {
        simulation.end_all_faults();
        self.end_times.clear();
        let numbers = simulation.list_restorable_numbers();
        if numbers.is_empty() { Ok(()) } else { simulation.restore_version(choose(&mut *self.random, &numbers)) }
    }

    fn draw_time(&mut self, max_ms: u64) -> Duration {
        draw_duration(&mut *self.random, &(Duration::ZERO..=Duration::from_millis(max_ms)))
    }

    fn record_impaired_hosts(&mut self, simulation: &Simulation) {
        let cluster = simulation.cluster();
        let are_clients_connected = cluster.list_clients().into_iter().all(|host| cluster.is_serving(host));
        for host in cluster.find_servers(|node| node.role != Role::Publisher) {
            let is_frontend = cluster.get_node_id(host).is_some_and(|node| node.role == Role::Frontend);
            let has_fault =
                simulation.injector.iter_host_faults(host).any(|fault| !matches!(fault, HostFault::ClockStep(_)));
            let is_partitioned = simulation.injector.iter_active().any(|(_, fault)| match fault {
                Fault::Partition(first, second) | Fault::OneWayPartition(first, second) => {
                    first.contains(&host) || second.contains(&host)
                }
                _ => false,
            });
            if has_fault
                || !cluster.is_serving(host)
                || simulation.injector.is_damaged(host)
                || (is_partitioned && self.schedule == Schedule::SingleWorker)
                || (is_frontend && (is_partitioned || !are_clients_connected))
            {
                self.impaired_times.insert(host, cluster.get_time());
            }
        }
    }

    fn draw_fault(&mut self, simulation: &Simulation) -> Option<Fault> {
        let cluster = simulation.cluster();
        match (self.schedule, self.random.next_below(20)) {
            (Schedule::Malicious, 0..3) if cluster.parameters().profile_change.is_some() => {
                Some(Fault::Attack(self.malicious_operator, Attack::ListFalseProfiles))
            }
            (Schedule::Malicious, 0..10) => {
                Some(Fault::Attack(self.malicious_operator, choose(&mut *self.random, &Attack::ALL)))
            }
            (Schedule::Restores, 13) => Some(Fault::AbandonedMirror)
                .filter(|_| simulation.injector.has_abandoned_disk(cluster.list_role(Role::Store)[0])),
            (Schedule::Restores, 14..) => {
                let mut hosts = self.draw_hosts(cluster);
                hosts.retain(|&host| simulation.injector.has_abandoned_disk(host));
                (!hosts.is_empty()).then_some(Fault::Hosts(hosts, HostFault::Crash(Crash::Kill, DiskFault::Abandoned)))
            }
            (Schedule::SingleWorker, _) => self.draw_worker_fault(cluster),
            (Schedule::Tolerated, 0) => {
                Some(Fault::Hosts(vec![choose(&mut *self.random, &cluster.list_hosts())], self.draw_clock_step()))
            }
            (Schedule::Tolerated, 1) | (Schedule::Unrestricted, 0) => Some(Fault::Flood),
            (Schedule::Transfers, 0..6) => self.draw_store_restart(simulation),
            (Schedule::Tolerated | Schedule::Transfers, _) => self.draw_tolerated_fault(simulation),
            (_, 1) if cluster.parameters().spec.publisher_count > 1 => Some(Fault::Takeover),
            (_, 10) => Some(self.draw_publication_fault(cluster)),
            (_, 2 | 11) => Some(Fault::Network(self.draw_conditions())),
            (_, 3..6 | 12) => {
                let (first, second) = (self.draw_hosts(cluster), self.draw_hosts(cluster));
                Some(choose(&mut *self.random, &[Fault::Partition, Fault::OneWayPartition])(first, second))
            }
            (Schedule::Unrestricted, 6) => Some(Fault::Overload(choose(&mut *self.random, &[2, 10]))),
            _ => {
                let hosts = self.draw_hosts(cluster);
                let roles: Vec<_> = hosts.iter().map(|&host| cluster.get_node_id(host).map(|node| node.role)).collect();
                let fault = match self.random.next_below(8) {
                    0 | 1 if roles == [Some(Role::Worker)] => HostFault::WrongAnswers,
                    0 | 1 if roles == [None] => HostFault::Rebind,
                    2 => self.draw_clock_step(),
                    _ => self.draw_host_fault(),
                };
                Some(Fault::Hosts(hosts, fault))
            }
        }
    }

    /// Returns a fault of the leader, or a cut between the operators, none of which stops versions beside a standby.
    fn draw_publication_fault(&mut self, cluster: &Cluster) -> Fault {
        let mut leaders = cluster.list_role(Role::Publisher);
        leaders.retain(|&host| cluster.is_serving(host));
        let [a, b] = Operator::BOTH.map(|operator| cluster.list_nodes(operator, Role::Store));
        match self.random.next_below(4) {
            0 => Fault::Hosts(leaders, HostFault::StalledDisk),
            1 => Fault::Hosts(leaders, self.draw_host_fault()),
            2 => Fault::Partition(leaders, a),
            _ => Fault::Partition(a, b),
        }
    }

    fn is_impaired(&self, cluster: &Cluster, host: HostId) -> bool {
        // With a long tick, a client may not have noticed yet that its frontend has restarted.
        let is_frontend = cluster.get_node_id(host).is_some_and(|node| node.role == Role::Frontend);
        let settling_time = SETTLING_TIME.max(cluster.link_profile().request_interval() * 2 * is_frontend.into());
        self.impaired_times.get(&host).is_some_and(|&time| cluster.get_time() < time + settling_time)
    }

    /// Returns a crash of several stores of one operator, while no other fault is active and every host serves.
    fn draw_store_restart(&mut self, simulation: &Simulation) -> Option<Fault> {
        let cluster = simulation.cluster();
        let mut stores = cluster.list_nodes(choose(&mut *self.random, &Operator::BOTH), Role::Store);
        let is_healthy = self.end_times.is_empty() && !stores.iter().any(|&host| self.is_impaired(cluster, host));
        stores.truncate(choose(&mut *self.random, &[2, 3]));
        is_healthy.then_some(Fault::Hosts(stores, HostFault::Crash(Crash::Kill, DiskFault::Current)))
    }

    fn draw_worker_fault(&mut self, cluster: &Cluster) -> Option<Fault> {
        let operator = choose(&mut *self.random, &Operator::BOTH);
        let workers = cluster.list_nodes(operator, Role::Worker);
        if cluster.parameters().spec.settings.parity_shards == 0
            || workers.iter().any(|&host| self.is_impaired(cluster, host))
        {
            return None;
        }
        let hosts = vec![choose(&mut *self.random, &workers)];
        Some(match self.random.next_below(6) {
            0 | 1 => Fault::Partition(hosts, cluster.list_nodes(operator, Role::Store)),
            2 | 3 => Fault::Hosts(hosts, HostFault::Crash(Crash::Kill, DiskFault::Current)),
            4 => Fault::Hosts(hosts, HostFault::Pause),
            _ => Fault::Hosts(hosts, HostFault::Crash(Crash::PowerLoss, DiskFault::Empty)),
        })
    }

    fn draw_tolerated_fault(&mut self, simulation: &Simulation) -> Option<Fault> {
        let cluster = simulation.cluster();
        let spec = &cluster.parameters().spec;
        let role = choose(
            &mut *self.random,
            &[Role::Publisher, Role::Store, Role::Store, Role::Worker, Role::Worker, Role::Frontend],
        );
        let host = choose(&mut *self.random, &cluster.list_role(role));
        let node = cluster.get_node_id(host)?;
        let (set_size, spare_count) = match role {
            Role::Publisher => (usize::MAX, usize::MAX),
            Role::Store => (usize::MAX, 1),
            Role::Worker => (spec.settings.get_assignment().get_set_size(), spec.settings.parity_shards),
            Role::Frontend => {
                (spec.generation.frontends_per_client.into(), usize::from(spec.generation.frontends_per_client) - 1)
            }
        };
        let peers = cluster.find_servers(|peer| {
            (peer.party, peer.role) == (node.party, role)
                && peer.index as usize / set_size == node.index as usize / set_size
        });
        let impaired_count = peers.into_iter().filter(|&peer| peer == host || self.is_impaired(cluster, peer)).count();
        if impaired_count > spare_count {
            return None;
        }
        if role != Role::Frontend || self.random.next_below(3) != 0 {
            return Some(Fault::Hosts(vec![host], self.draw_host_fault()));
        }
        let mut workers = cluster.find_servers(|peer| (peer.party, peer.role) == (node.party, Role::Worker));
        if self.random.next_below(2) == 0 {
            workers.retain(|_| self.random.next_below(2) == 0);
        }
        Some(match self.random.next_below(3) {
            0 => Fault::Partition(vec![host], workers),
            1 => Fault::OneWayPartition(vec![host], workers),
            _ => Fault::OneWayPartition(workers, vec![host]),
        })
    }

    /// Returns one host, one role of one operator, one role, one party, or a random subset.
    fn draw_hosts(&mut self, cluster: &Cluster) -> Vec<HostId> {
        let random = &mut *self.random;
        let is_replication = self.schedule == Schedule::Replication;
        let role = match is_replication {
            true => choose(random, &[Some(Role::Publisher), Some(Role::Store), Some(Role::Store)]),
            false => choose(
                random,
                &[None, Some(Role::Publisher), Some(Role::Store), Some(Role::Worker), Some(Role::Frontend)],
            ),
        };
        let members = role.map_or_else(|| cluster.list_clients(), |role| cluster.list_role(role));
        let host = choose(random, &members);
        let get_party = |host| cluster.get_node_id(host).map(|node| node.party);
        let select_party =
            |hosts: Vec<HostId>| hosts.into_iter().filter(|&other| get_party(other) == get_party(host)).collect();
        match random.next_below(10) {
            0 | 1 => select_party(members),
            2 => members,
            3 if !is_replication => select_party(cluster.list_hosts()),
            3 | 4 => members.into_iter().filter(|&other| other == host || random.next_below(2) == 0).collect(),
            _ => vec![host],
        }
    }

    fn draw_host_fault(&mut self) -> HostFault {
        let crash = choose(&mut *self.random, &[Crash::Kill, Crash::PowerLoss]);
        match self.random.next_below(17) {
            0..3 => HostFault::Crash(crash, DiskFault::Current),
            3..6 => HostFault::Crash(
                crash,
                choose(&mut *self.random, &[DiskFault::Empty, DiskFault::Old, DiskFault::Corrupt]),
            ),
            6..8 => HostFault::CrashInJob(crash, self.random.next_below(14)),
            8..10 => HostFault::Pause,
            10 => HostFault::Suspend,
            11 => HostFault::FullDisk(choose(&mut *self.random, &[0, 100, 3000])),
            12 => HostFault::SlowJobs(self.draw_time(3000)),
            13 => HostFault::CorruptFile,
            _ => choose(&mut *self.random, &[HostFault::DropIncoming, HostFault::DropOutgoing, HostFault::Isolate]),
        }
    }

    fn draw_clock_step(&mut self) -> HostFault {
        HostFault::ClockStep(self.random.next_below(2 * MAX_CLOCK_STEP_SECONDS as u64) as i64 - MAX_CLOCK_STEP_SECONDS)
    }

    fn draw_conditions(&mut self) -> NetworkConditions {
        let mut draw_probability = || choose(&mut *self.random, &[0.0, 0.01, 0.1, 0.4]);
        NetworkConditions {
            loss_probability: draw_probability(),
            duplication_probability: draw_probability(),
            reordering_probability: draw_probability(),
            delay: Duration::ZERO..=self.draw_time(300),
            reordering_delay: Duration::ZERO..=self.draw_time(5000),
        }
    }
}

/// Returns whether the stores that have lost data would be those of one operator, or one of each.
fn is_data_safe(simulation: &Simulation, fault: &Fault) -> bool {
    let hosts = match fault {
        Fault::Hosts(_, HostFault::Crash(_, DiskFault::Current)) => return true,
        Fault::Hosts(hosts, HostFault::Crash(..) | HostFault::CorruptFile) => hosts,
        _ => return true,
    };
    let [first, second] = Operator::BOTH.map(|operator| {
        let stores =
            simulation.cluster().find_servers(|node| node.role == Role::Store && node.party == Party::from(operator));
        let is_missing_data = |host| simulation.injector.is_missing_data(simulation.cluster(), host);
        stores.into_iter().filter(|&host| hosts.contains(&host) || is_missing_data(host)).count()
    });
    first.min(second) == 0 || first.max(second) == 1
}
