//! Puts the production nodes of a deployment on simulated hosts. Every simulated cluster is built from these parts.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use blindlist_protocol::{Deployment, DeploymentSpec, NodeConfig, NodeId, NodeSecret};
use blindlist_runtime::simulation::{HostId, World};
use blindlist_runtime::{Executor, Node, Now, Random};
use blindlist_scan::{Backend, Scanner};
use blindlist_server::{Frontend, Publisher, Resources, StartError, Store, Worker, WorkerOptions};

use crate::addresses::get_server_address;

/// The index of a server's disk executor among those of its host.
pub(crate) const DISK_EXECUTOR_INDEX: usize = 0;

/// Returns the keys and the configuration of `spec`, with one IP address for each server.
pub fn generate_deployment(spec: &DeploymentSpec, not_after: u64, random: &mut dyn Random) -> Deployment {
    Deployment::generate(spec, not_after, random, get_server_address).expect("the spec is valid")
}

/// What a server gets at one start of its host.
pub struct ServerSetup {
    /// The server's configuration.
    pub config: NodeConfig,
    /// The server's keys.
    pub secret: NodeSecret,
    /// The host's disk, executors and random generator.
    pub resources: Resources,
    /// The host's third executor, which only a worker uses.
    pub table_executor: Arc<dyn Executor>,
    /// The host's clocks.
    pub now: Now,
}

/// Adds the host of `node`, which is down. At each start, `start_node` gets the present contents of `deployment`.
pub fn add_server<N: Node + 'static>(
    world: &mut World,
    deployment: &Rc<RefCell<Deployment>>,
    node: NodeId,
    mut start_node: impl FnMut(ServerSetup) -> Result<N, StartError> + 'static,
) -> HostId {
    let addresses = deployment.borrow().get_node_config(node).get_addresses().expect("every node has addresses");
    let deployment = Rc::clone(deployment);
    world.add_host(&addresses, move |context| {
        let (disk_executor, compute_executor) = (context.create_executor(), context.create_executor());
        let setup = ServerSetup {
            config: deployment.borrow().get_node_config(node),
            secret: deployment.borrow().secrets[&node].clone(),
            table_executor: context.create_executor(),
            resources: Resources { disk: context.disk, disk_executor, compute_executor, random: context.random },
            now: context.now,
        };
        start_node(setup).map_err(|error| error.to_string())
    })
}

impl ServerSetup {
    /// Starts a publisher.
    pub fn start_publisher(self) -> Result<Publisher, StartError> {
        Publisher::new(&self.config, self.secret, self.resources, self.now)
    }

    /// Starts a store.
    pub fn start_store(self) -> Result<Store, StartError> {
        Store::new(&self.config, self.secret, self.resources, self.now)
    }

    /// Starts a worker that scans on the calling thread.
    pub fn start_worker(self) -> Result<Worker, StartError> {
        let options = WorkerOptions {
            backend: Backend::detect(),
            scanner: Scanner::new(1, || ()),
            table_executor: self.table_executor,
            sleep: |_| (),
        };
        Worker::new(&self.config, self.secret, self.resources, options, self.now)
    }

    /// Starts a frontend.
    pub fn start_frontend(self) -> Result<Frontend, StartError> {
        Frontend::new(&self.config, self.secret, self.resources, self.now)
    }
}
