//! The hosts of a deployment and their state.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;

use blindlist_client::ClientStatus;
use blindlist_link::Shape;
use blindlist_protocol::{LinkProfile, NodeId, Operator, Party, Role, SocketPurpose, Trust};
use blindlist_runtime::simulation::{HostId, HostState, START_UNIX_SECONDS, SentDatagrams, World};
use blindlist_runtime::{Random, Time};
use blindlist_server::{FrontendReport, PublisherStatus, StoreStatus, WorkerReport};

use crate::addresses::{MISBEHAVING_ADDRESS, get_client_address, get_server_address};
use crate::builder::{add_server, generate_deployment};
use crate::membership::Membership;
use crate::observer::CleartextHeader;
use crate::process::{ClientProcess, Environment, Process};
use crate::{MisbehavingSessions, Parameters};

const CREDENTIAL_LIFETIME_SECONDS: u64 = 365 * 24 * 3600;

/// The datagrams that one host sent to one destination at one instant.
pub(crate) struct SendRecord {
    pub host: HostId,
    pub time: Time,
    /// The sender's monotonic clock.
    pub local_time: Time,
    pub source: SocketAddr,
    pub destination: SocketAddr,
    pub shape: Shape,
    pub header: CleartextHeader,
    /// The end of the first datagram, which in a client's hello is its route.
    pub hello_route: u32,
}

/// What the send observer has collected since it was last emptied.
#[derive(Default)]
pub(crate) struct SendLog {
    pub records: Vec<SendRecord>,
    /// While it is `Some`, the first datagram of each record is copied here.
    pub datagrams: Option<Vec<(SocketAddr, SocketAddr, Vec<u8>)>>,
}

impl SendLog {
    fn record_send(&mut self, sent: &SentDatagrams<'_>) {
        let SentDatagrams { host, time, source, destination, datagram_size, .. } = *sent;
        let shape = Shape { datagram_size, datagram_count: sent.bytes.len() / datagram_size };
        let header = CleartextHeader::read(sent.bytes);
        let hello_route = sent.bytes[..datagram_size].last_chunk().copied().map_or(0, u32::from_le_bytes);
        let local_time = sent.now.time;
        self.records.push(SendRecord { host, time, local_time, source, destination, shape, header, hello_route });
        if let Some(datagrams) = &mut self.datagrams {
            datagrams.push((source, destination, sent.bytes[..datagram_size].to_vec()));
        }
    }
}

/// The servers and clients of a simulation, each on its own host. Servers have the lower host IDs.
pub struct Cluster {
    pub(crate) world: World,
    pub(crate) environment: Rc<Environment>,
    pub(crate) send_log: Rc<RefCell<SendLog>>,
    /// The host and purpose of each server socket.
    pub(crate) sockets: BTreeMap<SocketAddr, (HostId, SocketPurpose)>,
    /// Whether clients can download the static prefilter files.
    pub(crate) serves_filter_files: bool,
    pub(crate) membership: Membership,
    /// Of all that have been signed, the profile with the longest tick.
    pub(crate) slowest_profile: LinkProfile,
    /// The paused servers that reload when they resume.
    pub(crate) pending_reloads: BTreeSet<HostId>,
    nodes: Vec<NodeId>,
    /// When each process last started or resumed, if it is running.
    running_since: Vec<Option<Time>>,
}

impl Cluster {
    /// Returns the cluster with every host down.
    pub(crate) fn new(parameters: Parameters, random: &mut dyn Random) -> Self {
        let deployment =
            generate_deployment(&parameters.spec, START_UNIX_SECONDS + CREDENTIAL_LIFETIME_SECONDS, random);
        let nodes: Vec<_> = deployment.secrets.keys().copied().collect();
        let host_count = nodes.len() + parameters.client_count;
        let environment = Rc::new(Environment {
            parameters,
            trust: Arc::new(Trust::new(&deployment.trust).expect("the generated anchors are valid")),
            client_config: deployment.get_client_config(),
            deployment: Rc::new(RefCell::new(deployment)),
            interception: Rc::default(),
            public_log: Rc::default(),
            faulty_workers: RefCell::default(),
            filter_disk: Arc::default(),
        });
        let mut world = World::new(random.next_u64());
        let mut sockets = BTreeMap::new();
        for &node in &nodes {
            let shared = Rc::clone(&environment);
            let host = add_server(&mut world, &environment.deployment, node, move |setup| shared.start_server(setup));
            let addresses = environment.deployment.borrow().get_node_config(node).get_addresses().unwrap_or_default();
            let candidates = [SocketPurpose::Internal, SocketPurpose::Replication, SocketPurpose::Public]
                .map(|purpose| (get_server_address(node, purpose), (host, purpose)));
            sockets.extend(candidates.into_iter().filter(|(address, _)| addresses.contains(address)));
        }
        for host in nodes.len()..host_count {
            let shared = Rc::clone(&environment);
            let address = if environment.parameters.has_shared_client_address {
                get_client_address(0, 1024 + host as u16)
            } else {
                get_client_address(host, 1024)
            };
            world.add_host(&[address], move |context| shared.start_client(context).map_err(|error| error.to_string()));
        }
        // No fault and no checker applies to this host.
        if let Some((misbehavior, session_count)) = environment.parameters.misbehaving_sessions {
            let trust = Arc::clone(&environment.trust);
            let members = (0..trust.link_profile().frontends_per_client.into())
                .map(|index| NodeId::new(Operator::A, Role::Frontend, index));
            let addresses = Vec::from_iter(members.map(|node| get_server_address(node, SocketPurpose::Public)));
            let host = world.add_host(&[MISBEHAVING_ADDRESS], move |context| {
                Ok(MisbehavingSessions::new(
                    &trust,
                    Operator::A,
                    &addresses,
                    misbehavior,
                    session_count,
                    context.random,
                ))
            });
            world.start_host(host);
        }
        let send_log = Rc::<RefCell<SendLog>>::default();
        let log = Rc::clone(&send_log);
        world.set_send_observer(move |sent| {
            if ![sent.source, sent.destination].contains(&MISBEHAVING_ADDRESS) {
                log.borrow_mut().record_send(sent);
            }
        });
        Self {
            pending_reloads: BTreeSet::new(),
            slowest_profile: environment.trust.link_profile().clone(),
            world,
            environment,
            send_log,
            sockets,
            serves_filter_files: true,
            membership: Membership::default(),
            nodes,
            running_since: vec![None; host_count],
        }
    }

    /// Returns the parameters.
    pub fn parameters(&self) -> &Parameters {
        &self.environment.parameters
    }

    /// Returns the deployment's verified anchors.
    pub fn trust(&self) -> &Trust {
        &self.environment.trust
    }

    /// Returns the sizes and times of client links. After a change of them, it is the profile with the longest tick.
    pub fn link_profile(&self) -> &LinkProfile {
        &self.slowest_profile
    }

    /// Returns the profile that the files give the group of the frontend on `host`.
    pub(crate) fn get_group_profile(&self, host: HostId) -> LinkProfile {
        let (node, profiles) = (self.nodes[host], self.trust().get_link_profiles());
        let group_move = self.environment.deployment.borrow().topologies[node.party as usize].group_move;
        profiles.get_group_profile(group_move, node.index / u32::from(profiles.newest.frontends_per_client)).clone()
    }

    /// Returns the simulated time.
    pub fn get_time(&self) -> Time {
        self.world.get_time()
    }

    /// Returns every host.
    pub fn list_hosts(&self) -> Vec<HostId> {
        (0..self.running_since.len()).collect()
    }

    /// Returns the hosts of the clients.
    pub fn list_clients(&self) -> Vec<HostId> {
        (self.nodes.len()..self.running_since.len()).collect()
    }

    /// Returns the hosts of the servers that satisfy `condition`, ordered by party, role and index.
    pub fn find_servers(&self, condition: impl Fn(NodeId) -> bool) -> Vec<HostId> {
        (0..self.nodes.len()).filter(|&host| condition(self.nodes[host])).collect()
    }

    /// Returns the hosts of both operators' nodes of `role`, or those of the publishers.
    pub fn list_role(&self, role: Role) -> Vec<HostId> {
        self.find_servers(|node| node.role == role)
    }

    /// Returns the hosts of the nodes of `role` at `operator`, by node index.
    pub fn list_nodes(&self, operator: Operator, role: Role) -> Vec<HostId> {
        self.find_servers(|node| node.party == Party::from(operator) && node.role == role)
    }

    /// Returns the name of the server on `host`, or `None` for a client.
    pub(crate) fn get_node_id(&self, host: HostId) -> Option<NodeId> {
        self.nodes.get(host).copied()
    }

    /// Returns `a-worker-3` or `client-0`.
    pub(crate) fn get_name(&self, host: HostId) -> String {
        self.get_node_id(host).map_or_else(|| format!("client-{}", host - self.nodes.len()), |node| node.to_string())
    }

    /// Returns when the process of `host` last started or resumed, if it is running.
    pub(crate) fn get_running_since(&self, host: HostId) -> Option<Time> {
        self.running_since[host].filter(|_| self.world.get_state(host) == HostState::Running)
    }

    /// Returns how often the process of `host` has been started.
    pub(crate) fn get_start_count(&self, host: HostId) -> u64 {
        self.world.get_start_count(host)
    }

    /// Returns why the last process of `host` failed to start or exited by itself.
    pub fn get_exit_reason(&self, host: HostId) -> Option<&str> {
        self.world.get_exit_reason(host)
    }

    /// Returns the names of the files on the disk of `host`.
    pub(crate) fn list_files(&self, host: HostId) -> Vec<String> {
        self.world.get_disk(host).get_image().into_keys().collect()
    }

    /// Returns the status of the publisher on `host`, unless it is down.
    pub(crate) fn get_publisher_status(&self, host: HostId) -> Option<PublisherStatus> {
        let Process::Publisher(publisher) = self.world.get_node(host)? else { return None };
        Some(publisher.get_status(self.world.read_clock(host)))
    }

    /// Returns the status of the store on `host`, unless it is down.
    pub fn get_store_status(&self, host: HostId) -> Option<StoreStatus> {
        let Process::Store(store) = self.world.get_node(host)? else { return None };
        Some(store.get_status(self.world.read_clock(host)))
    }

    /// Returns the status of the worker on `host`, unless it is down or answers with random bytes.
    pub fn get_worker_status(&self, host: HostId) -> Option<WorkerReport> {
        let Process::Worker(worker) = self.world.get_node(host)? else { return None };
        Some(worker.get_status(self.world.read_clock(host)))
    }

    /// Returns the status of the frontend on `host`, unless it is down.
    pub fn get_frontend_status(&self, host: HostId) -> Option<FrontendReport> {
        Some(self.world.get_node::<Process>(host)?.as_frontend()?.get_status(self.world.read_clock(host)))
    }

    /// Returns the status of the client on `host`, unless it is down.
    pub fn get_client_status(&self, host: HostId) -> Option<ClientStatus> {
        let client = self.get_client(host)?;
        Some(client.checker.get_status(client.read_clock(self.world.read_clock(host))))
    }

    /// Returns whether the process of `host` runs and reports that it can do its job.
    pub fn is_serving(&self, host: HostId) -> bool {
        let is_serving = || match self.get_node_id(host).map(|node| node.role) {
            Some(Role::Publisher) => Some(self.get_publisher_status(host)?.is_leader),
            Some(Role::Store) => Some(self.get_store_status(host)?.is_vouching),
            Some(Role::Worker) => Some(self.get_worker_status(host)?.is_caught_up),
            Some(Role::Frontend) => self
                .get_frontend_status(host)
                .map(|status| !status.versions.is_empty() && status.spare_shard_count >= 0),
            None => self.get_client_status(host).map(|status| status.is_connected && status.version.is_some()),
        };
        self.get_running_since(host).is_some() && is_serving() == Some(true)
    }

    pub(crate) fn log_statuses(&self) {
        for host in self.list_hosts() {
            let status: &dyn Debug = match self.get_node_id(host).map(|node| node.role) {
                Some(Role::Publisher) => &(self.get_publisher_status(host), self.list_files(host)),
                Some(Role::Store) => &(self.get_store_status(host), self.list_files(host)),
                Some(Role::Worker) => &self.get_worker_status(host),
                Some(Role::Frontend) => &self.get_frontend_status(host),
                None => &self.get_client_status(host),
            };
            tracing::debug!("host {host}, {}: {status:?}; exit: {:?}", self.get_name(host), self.get_exit_reason(host));
        }
    }

    pub(crate) fn get_client(&self, host: HostId) -> Option<&ClientProcess> {
        let Process::Client(client) = self.world.get_node(host)? else { return None };
        Some(client)
    }

    /// Starts the process of `host` if it is down, or resumes it.
    pub(crate) fn run_host(&mut self, host: HostId) {
        let state = self.world.get_state(host);
        match state {
            HostState::Running => return,
            HostState::Down => {
                self.membership.record_load(host, self.world.get_time());
                self.world.start_host(host);
            }
            HostState::Paused | HostState::Suspended => self.world.resume_host(host),
        }
        self.running_since[host] = Some(self.get_time());
        if self.pending_reloads.remove(&host) {
            self.reload_topology(host);
        }
        self.world.with_node(host, |process, now| {
            if let (HostState::Suspended, Process::Client(client)) = (state, process) {
                client.handle_wake(now);
            }
        });
    }
}
