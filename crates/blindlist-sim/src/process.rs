//! Starts the process of each host from the deployment's configuration.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use blindlist_client::{Checker, ClientNode, ClientOptions, DiskFetcher, FilterLoader};
use blindlist_protocol::messages::client::{Admission, ResponseStatus};
use blindlist_protocol::{
    ClientConfig, ConfigError, Deployment, LinkProfile, NodeConfig, NodeId, NodeSecret, Role, Trust,
};
use blindlist_runtime::simulation::{HostContext, SimulatedDisk};
use blindlist_runtime::{ExitReason, InlineExecutor, Node, Now, SeededRandom, SocketIndex, Time, Transmit};
use blindlist_server::{Frontend, Publisher, StartError, Store, Worker};

use crate::adversary::{FaultyWorker, Interception, ProxiedFrontend};
use crate::observer::{CleartextHeader, ObservedFrontend, PublicLog, find_message, observe_frames};
use crate::planted::{RepeatingRandom, UnsyncedDisk};
use crate::{Parameters, PlantedBug, ServerSetup};

/// What the hosts' factories share with the simulation.
pub(crate) struct Environment {
    pub parameters: Parameters,
    pub deployment: Rc<RefCell<Deployment>>,
    pub client_config: ClientConfig,
    pub trust: Arc<Trust>,
    pub interception: Rc<RefCell<Interception>>,
    pub public_log: PublicLog,
    /// The workers that return wrong data from their next start.
    pub faulty_workers: RefCell<BTreeSet<NodeId>>,
    /// The web server with the static prefilter files.
    pub filter_disk: Arc<SimulatedDisk>,
}

pub(crate) enum Process {
    Publisher(Box<Publisher>),
    Store(Box<Store>),
    Worker(Box<Worker>),
    FaultyWorker(Box<FaultyWorker>),
    Frontend(Box<ObservedFrontend>),
    ProxiedFrontend(Box<ProxiedFrontend>),
    Client(Box<ClientProcess>),
}

impl Environment {
    pub fn start_server(&self, mut setup: ServerSetup) -> Result<Process, StartError> {
        let (node, now, node_random) = (setup.config.node, setup.now, setup.resources.random.fork());
        let random = std::mem::replace(&mut setup.resources.random, node_random);
        if let Some(bug) = self.parameters.planted_bug.filter(|_| node.role == Role::Store) {
            setup.resources.disk = Arc::new(UnsyncedDisk { disk: setup.resources.disk, bug });
        }
        Ok(match node.role {
            Role::Publisher => {
                Process::Publisher(Box::new(setup.start_publisher()?.with_filter_disk(self.filter_disk.clone())))
            }
            Role::Store => Process::Store(Box::new(setup.start_store()?)),
            Role::Worker if self.faulty_workers.borrow().contains(&node) => {
                Process::FaultyWorker(Box::new(FaultyWorker::new(&setup.config, &setup.secret, random, now)?))
            }
            Role::Worker => Process::Worker(Box::new(setup.start_worker()?)),
            Role::Frontend => {
                let (secret, frontend) = (setup.secret.clone(), setup.start_frontend()?);
                let frontend = ObservedFrontend::new(frontend, node, Rc::clone(&self.public_log), now);
                if !self.parameters.is_intercepted {
                    return Ok(Process::Frontend(Box::new(frontend)));
                }
                let (trust, shared) = (Arc::clone(&self.trust), Rc::clone(&self.interception));
                Process::ProxiedFrontend(Box::new(ProxiedFrontend::new(frontend, &secret, trust, shared, random)))
            }
        })
    }

    pub fn start_client(&self, context: HostContext) -> Result<Process, StartError> {
        let (bug, mut random) = (self.parameters.planted_bug, context.random);
        if bug == Some(PlantedBug::RepeatedSeed) {
            random = Box::new(RepeatingRandom { random, previous: Vec::new() });
        }
        let (node, checker) = ClientNode::new(
            &self.client_config,
            ClientOptions::default(),
            Arc::new(InlineExecutor),
            random,
            context.now,
        )?;
        let filter_loader = RefCell::new(FilterLoader::new(
            vec!["filters".into()],
            Arc::new(DiskFetcher(self.filter_disk.clone())),
            Box::new(SeededRandom::new(0)),
        ));
        let client = ClientProcess {
            link_profile: node.link_profile().clone(),
            node,
            checker,
            filter_loader,
            bug,
            clock_lag: Duration::ZERO,
            last_time: context.now,
            refusal_time: None,
            handshake_reply_time: None,
            move_time: None,
            max_check_timeout: Duration::ZERO,
        };
        Ok(Process::Client(Box::new(client)))
    }
}

impl Process {
    pub fn reload(&mut self, config: &NodeConfig, secret: &NodeSecret, now: Now) -> Result<(), ConfigError> {
        match self {
            Self::Publisher(publisher) => publisher.reload(config, secret, now),
            Self::Store(store) => store.reload(config, secret, now),
            Self::Worker(worker) => worker.reload(config, secret, now),
            Self::Frontend(observed) => observed.frontend.reload(config, secret, now),
            Self::ProxiedFrontend(proxy) => proxy.reload(config, secret, now),
            Self::FaultyWorker(_) | Self::Client(_) => Ok(()),
        }
    }

    pub fn as_frontend(&self) -> Option<&Frontend> {
        match self {
            Self::Frontend(observed) => Some(&observed.frontend),
            Self::ProxiedFrontend(proxy) => Some(&proxy.frontend.frontend),
            _ => None,
        }
    }
}

/// Evaluates `$call` with `$node` bound to the state machine in `$process`.
macro_rules! dispatch {
    ($process:expr, $node:ident => $call:expr) => {
        match $process {
            Process::Publisher($node) => $call,
            Process::Store($node) => $call,
            Process::Worker($node) => $call,
            Process::FaultyWorker($node) => $call,
            Process::Frontend($node) => $call,
            Process::ProxiedFrontend($node) => $call,
            Process::Client($node) => $call,
        }
    };
}

impl Node for Process {
    fn handle_datagram(&mut self, now: Now, socket: SocketIndex, source: SocketAddr, datagram: &mut [u8]) {
        dispatch!(self, node => node.handle_datagram(now, socket, source, datagram));
    }

    fn handle_timeout(&mut self, now: Now, output: &mut dyn Transmit) {
        dispatch!(self, node => node.handle_timeout(now, output));
    }

    fn get_next_deadline(&self) -> Time {
        dispatch!(self, node => node.get_next_deadline())
    }

    fn get_exit_reason(&self) -> Option<ExitReason> {
        dispatch!(self, node => node.get_exit_reason())
    }
}

/// A production client, which behaves as it is unless `bug` concerns clients.
pub(crate) struct ClientProcess {
    pub node: ClientNode,
    pub checker: Checker,
    pub filter_loader: RefCell<FilterLoader>,
    bug: Option<PlantedBug>,
    /// The suspended time that a faulty clock has not counted.
    clock_lag: Duration,
    last_time: Now,
    /// When a frontend last told the client that it is full, on the host's clock.
    pub refusal_time: Option<Time>,
    /// When a frontend last answered a hello outside a session, on the same clock.
    pub handshake_reply_time: Option<Time>,
    /// When the client last changed its link profile, or lacked a group that serves it, on the same clock.
    pub move_time: Option<Time>,
    link_profile: LinkProfile,
    /// The longest timeout that its checks have had.
    pub max_check_timeout: Duration,
}

impl ClientProcess {
    /// Returns the clock reading that the client sees at the true reading `now`.
    pub fn read_clock(&self, now: Now) -> Now {
        Now { time: Time(now.time.0 - self.clock_lag.as_nanos() as u64), ..now }
    }

    pub fn handle_wake(&mut self, now: Now) {
        if self.bug == Some(PlantedBug::ClockStopsInSuspend) {
            self.clock_lag += now.time - self.last_time.time;
        }
    }

    /// Returns whether the client reports that both of its groups serve its link profile.
    pub fn is_profile_served(&self) -> bool {
        self.node.is_profile_served()
            && self.bug != Some(PlantedBug::MoveWithoutChange)
            && (self.bug != Some(PlantedBug::EndlessMove) || self.move_time.is_none())
    }

    fn has_demand_bug(&self, bug: PlantedBug) -> bool {
        self.bug == Some(bug) && self.checker.get_status(self.last_time).queued_lookups > 0
    }
}

impl Node for ClientProcess {
    fn handle_datagram(&mut self, now: Now, socket: SocketIndex, source: SocketAddr, datagram: &mut [u8]) {
        let client_now = self.read_clock(now);
        if !CleartextHeader::read(datagram).is_sealed() {
            self.handshake_reply_time = Some(now.time);
        }
        let frames =
            observe_frames(datagram, |datagram| self.node.handle_datagram(client_now, socket, source, datagram));
        if frames
            .and_then(find_message)
            .is_some_and(|status: ResponseStatus| matches!(status.admission, Admission::Full(_)))
        {
            self.refusal_time = Some(now.time);
        }
    }

    fn handle_timeout(&mut self, now: Now, output: &mut dyn Transmit) {
        self.last_time = now;
        if self.has_demand_bug(PlantedBug::DemandDependentSend) {
            self.node.handle_timeout(now, &mut PaddedOutput(output));
        } else {
            self.node.handle_timeout(self.read_clock(now), output);
        }
        if self.link_profile != *self.node.link_profile() || !self.is_profile_served() {
            (self.link_profile, self.move_time) = (self.node.link_profile().clone(), Some(now.time));
        }
        self.max_check_timeout = self.max_check_timeout.max(self.checker.get_check_timeout());
    }

    fn get_next_deadline(&self) -> Time {
        let delay = Duration::from_micros(20) * self.has_demand_bug(PlantedBug::DemandDependentTiming).into();
        self.node.get_next_deadline() + self.clock_lag + delay
    }
}

/// Adds one datagram of zeros to each tick.
struct PaddedOutput<'a>(&'a mut dyn Transmit);

impl Transmit for PaddedOutput<'_> {
    fn allocate_datagrams(
        &mut self,
        socket: SocketIndex,
        destination: SocketAddr,
        size: usize,
        count: usize,
    ) -> &mut [u8] {
        &mut self.0.allocate_datagrams(socket, destination, size, count + 1)[..size * count]
    }
}
