//! The node under test, its user, and the list that all answers are compared with.

use std::sync::{Arc, mpsc};

use blindlist_client::{CallerId, CheckEvent, CheckResult, CheckUpdate, Checker, ClientNode, ClientOptions};
use blindlist_protocol::Role;
use blindlist_runtime::simulation::SimulatedDisk;
use blindlist_runtime::{InlineExecutor, Node, Now, Random};
use blindlist_scan::{Backend, Scanner};
use blindlist_server::{Frontend, Publication, Publisher, Resources, Store, Worker, WorkerOptions};
use blindlist_table::{Change, Record, ThreatType};
use blindlist_url::hash_expression;

use super::deployment::{DEPLOYMENT, Subject};

/// A version of the recorded list has the sites from 1 to its number.
fn get_expression(site: u8) -> String {
    format!("site{site}.test/")
}

pub struct ClientProcess {
    node: ClientNode,
    pub checker: Checker,
    events: (mpsc::Sender<CheckEvent>, mpsc::Receiver<CheckEvent>),
    answer_count: usize,
}

pub enum Process {
    Client(Box<ClientProcess>),
    Frontend(Box<Frontend>),
    Worker(Box<Worker>),
    Store(Box<Store>),
    Publisher(Box<Publisher>, Arc<SimulatedDisk>),
}

impl Process {
    pub fn start(subject: Subject, disk: Arc<SimulatedDisk>, random: Box<dyn Random>, now: Now) -> Self {
        let Subject::Server(node) = subject else {
            let options = ClientOptions::default();
            let (node, checker) =
                ClientNode::new(&DEPLOYMENT.get_client_config(), options, Arc::new(InlineExecutor), random, now)
                    .unwrap();
            return Self::Client(Box::new(ClientProcess { node, checker, events: mpsc::channel(), answer_count: 0 }));
        };
        let (config, secret) = (&DEPLOYMENT.get_node_config(node), DEPLOYMENT.secrets[&node].clone());
        let executor = Arc::new(InlineExecutor);
        let resources = Resources { disk, disk_executor: executor.clone(), compute_executor: executor, random };
        match node.role {
            Role::Frontend => Self::Frontend(Box::new(Frontend::new(config, secret, resources, now).unwrap())),
            Role::Store => Self::Store(Box::new(Store::new(config, secret, resources, now).unwrap())),
            Role::Worker => {
                let options = WorkerOptions {
                    backend: Backend::detect(),
                    scanner: Scanner::new(1, || ()),
                    table_executor: Arc::new(InlineExecutor),
                    sleep: |_| (),
                };
                Self::Worker(Box::new(Worker::new(config, secret, resources, options, now).unwrap()))
            }
            Role::Publisher => {
                let filter_disk = Arc::<SimulatedDisk>::default();
                let publisher = Publisher::new(config, secret, resources, now).unwrap();
                Self::Publisher(Box::new(publisher.with_filter_disk(filter_disk.clone())), filter_disk)
            }
        }
    }

    pub fn get_node(&mut self) -> &mut dyn Node {
        match self {
            Self::Client(client) => &mut client.node,
            Self::Frontend(frontend) => &mut **frontend,
            Self::Worker(worker) => &mut **worker,
            Self::Store(store) => &mut **store,
            Self::Publisher(publisher, _) => &mut **publisher,
        }
    }

    /// Makes a client check `site`, or a publisher list it.
    pub fn submit_request(&mut self, now: Now, site: u8) {
        let expression = get_expression(site);
        match self {
            Self::Client(client) => {
                let caller = CallerId((site % 2).into());
                client.checker.submit_check(now, caller, site.into(), expression.as_bytes(), &client.events.0);
            }
            Self::Publisher(publisher, _) => {
                let record = Record::new(hash_expression(&expression), ThreatType::Malware, "").unwrap();
                publisher
                    .submit_publication(Publication { changes: vec![Change::Upsert(record)], ..Default::default() });
            }
            _ => {}
        }
    }

    /// Asserts that a client's new answers are those of the recorded list.
    pub fn check_answers(&mut self) {
        let Self::Client(client) = self else { return };
        for CheckEvent { check_id: site, update, .. } in client.events.1.try_iter() {
            let (version, is_listed) = match update {
                CheckUpdate::Final(CheckResult::Listed { version, .. }) => (version, true),
                CheckUpdate::Final(CheckResult::NotListed { version }) => (version, false),
                _ => continue,
            };
            assert_eq!(is_listed, (1..=version).contains(&site), "site {site} in version {version}");
            client.answer_count += 1;
        }
    }

    pub fn get_newest_version(&self, now: Now) -> Option<u64> {
        match self {
            Self::Client(client) => client.checker.get_status(now).version,
            Self::Frontend(frontend) => frontend.get_status(now).versions.last().map(|version| version.number),
            Self::Worker(worker) => worker.get_status(now).held_versions.last().copied(),
            Self::Store(store) => store.get_status(now).saved_version,
            Self::Publisher(publisher, _) => publisher.get_status(now).saved_version,
        }
    }

    /// Returns whether the process has done the work of its role at least once.
    pub fn has_served(&self, now: Now) -> bool {
        match self {
            Self::Client(client) => client.answer_count > 0,
            Self::Frontend(frontend) => frontend.get_status(now).counters.answered > 0,
            Self::Worker(worker) => worker.get_status(now).keys.evaluated > 0,
            Self::Store(store) => store.get_status(now).receipt_version.is_some(),
            Self::Publisher(publisher, _) => publisher.get_status(now).is_leader,
        }
    }
}
