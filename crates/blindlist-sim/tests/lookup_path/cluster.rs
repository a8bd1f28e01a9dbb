//! Simulated frontends, workers and clients around scripted stores.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::mpsc;
use std::time::Duration;

use blindlist_client::*;
use blindlist_protocol::*;
use blindlist_runtime::simulation::{HostId, World};
use blindlist_runtime::*;
use blindlist_server::*;
use blindlist_sim::{ServerSetup, add_server, generate_deployment};
use blindlist_table::{Change, Record};
use blindlist_url::hash_expression;

use crate::mirror::TestMirror;
use crate::store::{History, ScriptedStore};

pub const SLOT_KINDS: [SlotKind; 2] = [SlotKind::Paired, SlotKind::Located];
pub const SECOND: Duration = Duration::from_secs(1);
/// Each version lists this many more hosts.
pub const HOSTS_PER_VERSION: u64 = 20;

pub struct Cluster {
    pub world: World,
    pub deployment: Rc<Deployment>,
    pub history: Rc<RefCell<History>>,
    pub clients: Vec<(HostId, Checker)>,
    hosts: BTreeMap<NodeId, HostId>,
    events: (mpsc::Sender<CheckEvent>, mpsc::Receiver<CheckEvent>),
    /// The host number of each check.
    checked_hosts: Vec<u64>,
}

/// The final results since the last call of [`Cluster::collect_results`]. Every answer has been compared with the list.
#[derive(Debug, Default)]
pub struct Results {
    pub answer_count: usize,
    pub suspected_count: usize,
    pub suspected_refusal_count: usize,
    pub newest_version: u64,
    pub refusals: Vec<Refusal>,
}

pub fn create_spec(profile: Profile, tick_ms: u32, client_count: u32, slots_per_client: u32) -> DeploymentSpec {
    let mut spec =
        DeploymentSpec::with_load(profile, 2000, tick_ms, client_count, client_count * slots_per_client).unwrap();
    (spec.settings.pool_workers, spec.settings.row_ranges, spec.publisher_count) = (0, 1, 1);
    (spec.settings.data_shards, spec.settings.parity_shards, spec.settings.datagram_size) = (2, 2, 30_000);
    spec
}

/// Returns profile `fleet` as generations of suite 1 have it: paired slots, and two groups of one frontend.
pub fn create_paired_fleet_spec(tick_ms: u32, client_count: u32) -> DeploymentSpec {
    let mut spec = create_spec(Profile::Fleet, tick_ms, client_count, 1);
    let DeploymentSpec { generation, settings, .. } = &mut spec;
    (generation.suite, generation.frontends_per_client) = (Generation::PAIRED_SUITE, 1);
    (generation.deadline_ms, generation.client_lane_bytes, generation.prefilter_bits) = (1000, 400, Some(40));
    settings.leases_per_group = client_count;
    (settings.groups_per_cell, settings.reply_delay_ms, settings.reply_timeout_ms) = (2, 700, 700);
    spec
}

/// Located slots need their prefilter.
pub fn remove_optional_prefilter(spec: &mut DeploymentSpec) {
    if spec.generation.suite == Generation::PAIRED_SUITE {
        spec.generation.prefilter_bits = None;
    }
}

/// Returns profile `fleet` with a short deadline, two groups and slots of `kind`. Located slots go to a pool.
pub fn create_fleet_spec(kind: SlotKind, tick_ms: u32, client_count: u32) -> DeploymentSpec {
    let mut spec = create_paired_fleet_spec(tick_ms, client_count);
    if kind == SlotKind::Located {
        // After the stagger, a request has as many batches to choose from as with the profile's own deadline.
        spec.generation =
            Generation { deadline_ms: 1200, ..create_spec(Profile::Fleet, tick_ms, client_count, 1).generation };
        (spec.settings.pool_workers, spec.settings.data_shards, spec.settings.parity_shards) = (3, 1, 1);
    }
    spec
}

pub fn create_record(host: u64) -> Record {
    Record::new(hash_expression(&format!("host{host}.test/")), ThreatType::Malware, &host.to_string()).unwrap()
}

impl Cluster {
    pub fn start(spec: &DeploymentSpec, seed: u64) -> Self {
        let mut cluster = Self {
            world: World::new(seed),
            deployment: Rc::new(generate_deployment(spec, u64::MAX, &mut SeededRandom::new(seed))),
            history: Rc::default(),
            clients: Vec::new(),
            hosts: BTreeMap::new(),
            events: mpsc::channel(),
            checked_hosts: Vec::new(),
        };
        cluster.publish_version();
        for node in
            cluster.deployment.secrets.keys().copied().filter(|node| node.role != Role::Publisher).collect::<Vec<_>>()
        {
            cluster.add_server(node);
        }
        cluster.world.run_for(3 * SECOND);
        cluster
    }

    fn add_server(&mut self, node: NodeId) {
        let (deployment, history) = (Rc::clone(&self.deployment), Rc::clone(&self.history));
        let (world, shared) = (&mut self.world, &Rc::new(RefCell::new((*deployment).clone())));
        let host = match node.role {
            Role::Worker => add_server(world, shared, node, ServerSetup::start_worker),
            Role::Frontend => add_server(world, shared, node, ServerSetup::start_frontend),
            _ => add_server(world, shared, node, move |setup| {
                Ok(ScriptedStore::new(&deployment, node, Rc::clone(&history), setup.resources.random, setup.now))
            }),
        };
        self.world.start_host(host);
        self.hosts.insert(node, host);
    }

    pub fn add_clients(&mut self, count: usize) {
        self.add_clients_at(count, |index| ((0x0a01_0000 + index as u32).to_be_bytes(), 1).into());
    }

    /// `get_address` takes a client's index.
    pub fn add_clients_at(&mut self, count: usize, get_address: impl Fn(usize) -> SocketAddr) {
        for _ in 0..count {
            let (config, (sender, receiver)) = (self.deployment.get_client_config(), mpsc::channel());
            let address = get_address(self.clients.len());
            let host = self.world.add_host(&[address], move |context| {
                let options = ClientOptions { cache_capacity: 0, ..ClientOptions::default() };
                let (node, checker) =
                    ClientNode::new(&config, options, Arc::new(InlineExecutor), context.random, context.now).unwrap();
                sender.send(checker).unwrap();
                Ok(node)
            });
            self.world.start_host(host);
            self.clients.push((host, receiver.recv().unwrap()));
        }
    }

    pub fn get_host(&self, operator: Operator, role: Role, index: usize) -> HostId {
        self.hosts[&NodeId::new(operator, role, index)]
    }

    pub fn list_hosts(&self, operator: Operator, role: Role) -> Vec<HostId> {
        (0..).map_while(|index| self.hosts.get(&NodeId::new(operator, role, index)).copied()).collect()
    }

    pub fn get_frontend_report(&mut self, operator: Operator, index: usize) -> FrontendReport {
        let host = self.get_host(operator, Role::Frontend, index);
        self.world.with_node(host, |frontend: &mut Frontend, now| frontend.get_status(now)).unwrap()
    }

    /// Gives the frontends of `operator` the `directory` of A.
    pub fn reload_frontends(&mut self, operator: Operator, directory: Signed<Directory>) {
        let mut deployment = (*self.deployment).clone();
        deployment.directories[0] = directory;
        for (index, host) in self.list_hosts(operator, Role::Frontend).into_iter().enumerate() {
            let config = deployment.get_node_config(NodeId::new(operator, Role::Frontend, index));
            self.world.with_node(host, |frontend: &mut Frontend, now| {
                frontend.reload(&config, &deployment.secrets[&config.node], now).unwrap()
            });
        }
    }

    pub fn get_client_status(&self, client_index: usize) -> ClientStatus {
        let (host, checker) = &self.clients[client_index];
        checker.get_status(self.world.read_clock(*host))
    }

    pub fn sum_slot_counters(&self, select: fn(SlotCounters) -> u64) -> u64 {
        (0..self.clients.len()).map(|index| select(self.get_client_status(index).slots)).sum()
    }

    pub fn count_ready_clients(&self) -> usize {
        let statuses = (0..self.clients.len()).map(|index| self.get_client_status(index));
        statuses.filter(|status| status.is_connected && status.version.is_some()).count()
    }

    pub fn wait_until_ready(&mut self, client_count: usize, timeout: Duration) {
        let end = self.world.get_time() + timeout;
        while self.count_ready_clients() != client_count {
            assert!(self.world.get_time() < end, "{} of {client_count} clients are ready", self.count_ready_clients());
            self.world.run_for(SECOND / 10);
        }
    }

    pub fn publish_version(&mut self) {
        let mut history = self.history.borrow_mut();
        let first_host = history.versions.len() as u64 * HOSTS_PER_VERSION;
        let records = (first_host..first_host + HOSTS_PER_VERSION).map(create_record);
        history.publish(&self.deployment, records.map(Change::Upsert).collect());
    }

    /// Gives a client the prefilter of the newest version, whatever the operators serve.
    pub fn install_snapshot(&self, client_index: usize) {
        let (mirror, config) = (Arc::<TestMirror>::default(), self.deployment.get_client_config());
        mirror.copy_files(self, self.history.borrow().versions.len());
        let (executor, random) = (Arc::new(InlineExecutor), Box::new(SeededRandom::new(0)));
        let (_node, unconnected) =
            ClientNode::new(&config, ClientOptions::default(), executor, random, Now::default()).unwrap();
        let file = mirror.create_loader(&["a"], 0).fetch_filter(&unconnected, Now::default()).unwrap();
        self.clients[client_index].1.install_verified_file(file);
    }

    pub fn submit_check(&mut self, client_index: usize, host_number: u64) {
        self.submit_check_as(CallerId(0), client_index, host_number);
    }

    pub fn submit_check_as(&mut self, caller: CallerId, client_index: usize, host_number: u64) {
        let (host, checker) = &self.clients[client_index];
        let (check_id, url) = (self.checked_hosts.len() as u64, format!("http://host{host_number}.test/"));
        checker.submit_check(self.world.read_clock(*host), caller, check_id, url.as_bytes(), &self.events.0);
        self.checked_hosts.push(host_number);
    }

    /// Lets every client check one URL in each `interval`, `count` times.
    pub fn run_checks(&mut self, count: usize, interval: Duration) {
        for _ in 0..count {
            for client_index in 0..self.clients.len() {
                self.submit_check(client_index, self.checked_hosts.len() as u64 * 37 % 101);
            }
            self.world.run_for(interval);
        }
    }

    pub fn collect_results(&mut self, wait: Duration) -> Results {
        self.world.run_for(wait);
        let mut results = Results::default();
        for event in self.events.1.try_iter() {
            let (version, details) = match event.update {
                CheckUpdate::Final(CheckResult::Listed { version, matches }) => {
                    (version, matches.into_iter().map(|found| found.detail).collect())
                }
                CheckUpdate::Final(CheckResult::NotListed { version }) => (version, Vec::new()),
                CheckUpdate::Final(CheckResult::Refused { reason, suspected, .. }) => {
                    results.refusals.push(reason);
                    results.suspected_refusal_count += usize::from(suspected);
                    continue;
                }
                CheckUpdate::Suspected | CheckUpdate::FirstMatch { .. } => {
                    results.suspected_count += 1;
                    continue;
                }
            };
            let host = self.checked_hosts[event.check_id as usize];
            assert_eq!(
                details,
                Vec::from_iter((host < version * HOSTS_PER_VERSION).then(|| host.to_string())),
                "version {version}"
            );
            results.answer_count += 1;
            results.newest_version = results.newest_version.max(version);
        }
        results
    }
}
