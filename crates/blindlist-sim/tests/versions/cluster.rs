//! Six stores and the publishers in a simulated world, and the checks that every test shares.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use blindlist_protocol::*;
use blindlist_runtime::simulation::{Crash, HostId, SimulatedDisk, World};
use blindlist_runtime::*;
use blindlist_server::*;
use blindlist_sim::{ServerSetup, add_server, generate_deployment};
use blindlist_table::{Change, PopularSites, Record, ThreatType, get_candidate_rows};

pub const SECOND: Duration = Duration::from_secs(1);
pub const TIMEOUT: Duration = Duration::from_secs(30);
pub const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The hosts of operator A's stores, of operator B's stores, and of the first publisher.
pub const A: [HostId; 3] = [0, 1, 2];
pub const B: [HostId; 3] = [3, 4, 5];
pub const STORES: [HostId; 6] = [0, 1, 2, 3, 4, 5];
pub const PUBLISHER: HostId = 6;

pub type Records = BTreeMap<[u8; 32], Record>;

pub fn create_spec() -> DeploymentSpec {
    let mut spec = DeploymentSpec::new(Profile::Small, 2000).unwrap();
    spec.generation.min_version_interval_ms = 0;
    (spec.settings.datagram_size, spec.replication_lane_bytes, spec.settings.worker_lane_bytes) = (60_000, 4000, 256);
    spec
}

pub fn compute_hash(index: u64) -> [u8; 32] {
    Digest::compute(&index.to_le_bytes()).0
}

pub fn create_upserts(indices: Range<u64>, detail: &str) -> Vec<Change> {
    let create_record = |index| Record::new(compute_hash(index), ThreatType::Malware, detail).unwrap();
    indices.map(create_record).map(Change::Upsert).collect()
}

pub struct Cluster {
    pub world: World,
    /// Read at every start of a node.
    pub deployment: Rc<RefCell<Deployment>>,
    pub popular_sites: Rc<RefCell<Option<PopularSites>>>,
    pub filter_executor: Rc<RefCell<Option<Arc<dyn blindlist_runtime::Executor>>>>,
    pub filter_disk: Arc<SimulatedDisk>,
    pub trust: Trust,
    /// The list after every publication that has been confirmed.
    pub records: Records,
    /// The list of each version that a publication has confirmed.
    pub confirmed: BTreeMap<u64, Records>,
    /// The name of every certificate file that any node has written, by version number.
    certificate_names: BTreeMap<u64, String>,
    /// When the first certificate file of each version number was seen.
    pub save_times: BTreeMap<u64, blindlist_runtime::Time>,
    /// Whether the test has made a second history with the same numbers.
    pub allows_repeated_numbers: bool,
    /// The serial of the last declared restore, or 0.
    pub history_serial: u16,
    replica_count: usize,
}

impl Cluster {
    /// Returns a cluster whose hosts are all down.
    pub fn new(spec: &DeploymentSpec, seed: u64) -> Self {
        Self::with_expiry(spec, seed, u64::MAX)
    }

    pub fn with_expiry(spec: &DeploymentSpec, seed: u64, not_after: u64) -> Self {
        let deployment = generate_deployment(spec, not_after, &mut SeededRandom::new(seed));
        let is_replica = |node: &NodeId| matches!(node.role, Role::Store | Role::Publisher);
        let nodes: Vec<_> = deployment.secrets.keys().copied().filter(is_replica).collect();
        let mut cluster = Self {
            world: World::new(seed),
            trust: Trust::new(&deployment.trust).unwrap(),
            deployment: Rc::new(RefCell::new(deployment)),
            popular_sites: Rc::default(),
            filter_disk: Arc::default(),
            records: Records::new(),
            confirmed: BTreeMap::new(),
            certificate_names: BTreeMap::new(),
            save_times: BTreeMap::new(),
            allows_repeated_numbers: false,
            history_serial: 0,
            filter_executor: Rc::default(),
            replica_count: nodes.len(),
        };
        nodes.into_iter().for_each(|node| cluster.add_replica(node));
        cluster
    }

    /// Returns a running cluster in which every store has saved a first version of 100 records.
    pub fn start(spec: &DeploymentSpec, seed: u64) -> Self {
        Self::new(spec, seed).publish_first_version()
    }

    pub fn publish_first_version(mut self) -> Self {
        (0..=PUBLISHER).for_each(|host| self.world.start_host(host));
        self.publish(create_upserts(0..100, "first"));
        self.wait_for_stores(&STORES, 1);
        self
    }

    fn add_replica(&mut self, node: NodeId) {
        if node.role == Role::Store {
            add_server(&mut self.world, &self.deployment, node, ServerSetup::start_store);
            return;
        }
        let (filter_disk, popular_sites) = (Arc::clone(&self.filter_disk), Rc::clone(&self.popular_sites));
        let executor = Rc::clone(&self.filter_executor);
        add_server(&mut self.world, &self.deployment, node, move |setup| {
            let publisher = setup.start_publisher()?.with_filter_disk(filter_disk.clone());
            let publisher = executor.borrow().iter().cloned().fold(publisher, Publisher::with_filter_executor);
            Ok(popular_sites.borrow().iter().cloned().fold(publisher, Publisher::with_popular_sites))
        });
    }

    /// Runs until `condition` holds, and returns whether it did within `timeout`. Checks agreement all the while.
    pub fn run_until(&mut self, timeout: Duration, mut condition: impl FnMut(&mut Self) -> bool) -> bool {
        let end = self.world.get_time() + timeout;
        while !condition(self) {
            if self.world.get_time() >= end {
                return false;
            }
            self.world.run_for(POLL_INTERVAL);
            self.check_agreement();
        }
        true
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    #[track_caller]
    pub fn wait_until(&mut self, description: &str, condition: impl FnMut(&mut Self) -> bool) {
        if !self.run_until(TIMEOUT, condition) {
            let describe_store = |host| {
                let status = self.get_status(host);
                status.map(|status| (status.is_caught_up, status.saved_version, status.replica.staged_version))
            };
            panic!("timeout before {description}; (caught up, saved, staged): {:?}", STORES.map(describe_store));
        }
    }

    fn check_agreement(&mut self) {
        let names = (0..self.replica_count).flat_map(|host| self.world.get_disk(host).list_files().unwrap_or_default());
        for name in names.filter(|name| name.ends_with(".certificate")) {
            let number = name.split_once('-').unwrap().0.parse().unwrap();
            self.save_times.entry(number).or_insert(self.world.get_time());
            let expected = self.certificate_names.entry(number).or_insert_with(|| name.clone());
            assert!(
                name == *expected || self.allows_repeated_numbers,
                "two saved versions have one number: {name}, {expected}"
            );
        }
    }

    /// Returns the highest version number for which any node has ever held a certificate.
    pub fn get_newest_number(&self) -> u64 {
        self.certificate_names.keys().next_back().copied().unwrap_or(0)
    }

    pub fn get_status(&self, host: HostId) -> Option<StoreStatus> {
        Some(self.world.get_node::<Store>(host)?.get_status(self.world.read_clock(host)))
    }

    pub fn get_publisher_status(&self, host: HostId) -> Option<PublisherStatus> {
        Some(self.world.get_node::<Publisher>(host)?.get_status(self.world.read_clock(host)))
    }

    pub fn list_leaders(&self) -> Vec<HostId> {
        let is_leader = |&host: &HostId| self.get_publisher_status(host).is_some_and(|status| status.is_leader);
        (PUBLISHER..self.replica_count).filter(is_leader).collect()
    }

    pub fn is_caught_up(&self, host: HostId) -> bool {
        self.get_status(host).is_some_and(|status| status.is_caught_up)
    }

    #[track_caller]
    pub fn wait_for_stores(&mut self, hosts: &[HostId], number: u64) {
        self.wait_until(&format!("stores {hosts:?} hold version {number}"), |cluster| {
            let is_current = |status: StoreStatus| status.is_caught_up && status.saved_version >= Some(number);
            hosts.iter().all(|&host| cluster.get_status(host).is_some_and(is_current))
        });
    }

    pub fn submit(&mut self, host: HostId, publication: Publication) -> PublicationId {
        self.world.with_node(host, |publisher: &mut Publisher, _| publisher.submit_publication(publication)).unwrap()
    }

    pub fn submit_changes(&mut self, host: HostId, changes: Vec<Change>) -> PublicationId {
        self.submit(host, Publication { changes, ..Publication::default() })
    }

    pub fn poll_outcome(&mut self, host: HostId) -> Option<Result<Outcome, PublishError>> {
        self.world.with_node(host, |publisher: &mut Publisher, _| publisher.poll_outcome())?.map(|(_, result)| result)
    }

    #[track_caller]
    pub fn wait_for_outcome(&mut self, host: HostId) -> Result<Outcome, PublishError> {
        let mut result = None;
        self.wait_until("the publication has an outcome", |cluster| {
            result = cluster.poll_outcome(host);
            result.is_some()
        });
        result.unwrap()
    }

    #[track_caller]
    pub fn publish(&mut self, changes: Vec<Change>) -> Outcome {
        self.publish_from(PUBLISHER, changes)
    }

    #[track_caller]
    pub fn publish_from(&mut self, host: HostId, changes: Vec<Change>) -> Outcome {
        self.submit_changes(host, changes.clone());
        let outcome = self.wait_for_outcome(host).unwrap();
        self.record_confirmation(outcome.version, changes);
        outcome
    }

    /// Publishes `count` versions that each add one record and change another.
    #[track_caller]
    pub fn publish_versions(&mut self, count: u64) -> u64 {
        for _ in 0..count {
            let index = 1000 + self.get_newest_number();
            self.publish(create_upserts(index..index + 2, &format!("detail {index}")));
        }
        self.get_newest_number()
    }

    pub fn record_confirmation(&mut self, number: u64, changes: Vec<Change>) {
        for change in changes {
            match change {
                Change::Upsert(record) => self.records.insert(record.hash(), record),
                Change::Delete(hash) => self.records.remove(&hash),
            };
        }
        self.confirmed.insert(number, self.records.clone());
    }

    /// Returns a copy of the disk of `host` as it would be after a power loss.
    pub fn copy_durable_disk(&self, host: HostId) -> SimulatedDisk {
        let disk = SimulatedDisk::default();
        disk.restore_image(&self.world.get_disk(host).get_durable_image());
        disk
    }

    pub fn export_records(&self, host: HostId, number: u64) -> Result<Records, HistoryError> {
        let (version, table) = read_saved_version(&self.copy_durable_disk(host), &self.trust, Some(number))?;
        assert_eq!(version.id().number, number);
        Ok(table.iter_records().map(|record| (record.hash(), record)).collect())
    }

    pub fn get_manifest(&self, host: HostId, number: u64) -> Manifest {
        let versions = list_saved_versions(&self.copy_durable_disk(host), &self.trust).unwrap();
        versions.iter().find(|version| version.id().number == number).unwrap().manifest().clone()
    }

    /// Returns the parent's number of the saved version `number`.
    pub fn get_parent_number(&self, number: u64) -> u64 {
        let host = STORES.into_iter().find(|&host| self.list_numbers(host).contains(&number));
        self.get_manifest(host.unwrap(), number).parent.number
    }

    pub fn list_file_names(&self, host: HostId, suffix: &str) -> Vec<String> {
        self.world.get_disk(host).list_files().unwrap().into_iter().filter(|name| name.ends_with(suffix)).collect()
    }

    /// Makes every running store and publisher adopt the present deployment.
    pub fn reload_nodes(&mut self) {
        let deployment = self.deployment.borrow().clone();
        let nodes = deployment.secrets.keys().filter(|node| matches!(node.role, Role::Store | Role::Publisher));
        for (host, &node) in nodes.enumerate() {
            let (config, secret) = (deployment.get_node_config(node), &deployment.secrets[&node]);
            let result = match node.role {
                Role::Store => self.world.with_node(host, |store: &mut Store, now| store.reload(&config, secret, now)),
                _ => {
                    self.world.with_node(host, |publisher: &mut Publisher, now| publisher.reload(&config, secret, now))
                }
            };
            result.transpose().unwrap();
        }
    }

    pub fn list_numbers(&self, host: HostId) -> Vec<u64> {
        let versions = list_saved_versions(&self.copy_durable_disk(host), &self.trust).unwrap();
        versions.iter().map(|version| version.id().number).collect()
    }

    /// Waits until `hosts` hold the whole history, and compares every confirmed version with their exports.
    #[track_caller]
    pub fn check_history(&mut self, hosts: &[HostId]) {
        self.wait_for_stores(hosts, self.get_newest_number());
        self.wait_until("the history is complete", |cluster| {
            hosts.iter().all(|&host| cluster.get_status(host).unwrap().replica.is_history_complete)
        });
        for (&host, (&number, expected)) in
            hosts.iter().flat_map(|host| self.confirmed.iter().map(move |item| (host, item)))
        {
            assert!(
                self.export_records(host, number).unwrap() == *expected,
                "store {host} has another version {number}"
            );
        }
    }

    pub fn crash_hosts(&mut self, hosts: &[HostId]) {
        hosts.iter().for_each(|&host| self.world.crash_host(host, Crash::PowerLoss));
    }

    pub fn start_hosts(&mut self, hosts: &[HostId]) {
        hosts.iter().for_each(|&host| self.world.start_host(host));
    }

    pub fn restart_hosts(&mut self, hosts: &[HostId]) {
        self.crash_hosts(hosts);
        self.start_hosts(hosts);
    }

    /// Restarts `hosts` with empty disks.
    pub fn wipe_hosts(&mut self, hosts: &[HostId]) {
        self.crash_hosts(hosts);
        hosts.iter().for_each(|&host| self.world.get_disk(host).wipe());
        self.start_hosts(hosts);
    }
}

/// Returns nine records that have the same two candidate rows, one more than fit, under the seed of `manifest`.
pub fn create_colliding_upserts(trust: &Trust, manifest: &Manifest) -> Vec<Change> {
    let mut buckets: HashMap<[u32; 2], Vec<u64>> = HashMap::new();
    let collision = (1 << 32..).find_map(|index| {
        let rows = get_candidate_rows(trust.initial_geometry(), &manifest.seed.0, &compute_hash(index));
        // A sixteenth of the first rows keeps the map small.
        let bucket = rows[0].is_multiple_of(16).then(|| buckets.entry(rows).or_default())?;
        bucket.push(index);
        (bucket.len() == 9).then(|| bucket.clone())
    });
    collision.unwrap().into_iter().flat_map(|index| create_upserts(index..index + 1, "collision")).collect()
}
