//! The links to one generation, with their socket and threads.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::thread::{self, JoinHandle};

use blindlist_protocol::ClientConfig;
use blindlist_runtime::{
    DriverCounters, OsRandom, PartitionSwitch, SocketDriver, Wakeup, create_network_poller, lock,
    raise_thread_priority, read_clock,
};

use super::filter_threads::{LoaderTask, WorkerExecutor, spawn_queue_worker, spawn_worker};
use super::generation_store::GenerationStore;
use super::proxy::select_proxy;
use super::snapshot_file::TemporaryStore;
use super::transport::TransportNode;
use super::{StartError, SystemFetcher};
use crate::prefilter::ClientStore;
use crate::shared::{Notifier, Shared};
use crate::{Checker, ClientNode, ClientOptions, ClientStatus, ProtectionCause};

/// In a filter source, stands for the number of the generation.
const GENERATION_PLACEHOLDER: &str = "{generation}";

/// What a daemon shares with every connection of its client.
#[derive(Clone, Default)]
pub(super) struct DaemonState {
    pub counters: Arc<DriverCounters>,
    pub partition: PartitionSwitch,
    pub has_realtime_priority: bool,
}

/// Dropping it stops the links and refuses the unfinished checks.
pub(super) struct Connection {
    pub config: ClientConfig,
    pub filter_sources: Vec<String>,
    pub shared: Arc<Shared>,
    pub store: Option<Arc<GenerationStore>>,
    /// The filter worker, the queue worker, the loader and the link thread.
    threads: Vec<JoinHandle<()>>,
}

impl Connection {
    pub fn start(
        config: &ClientConfig,
        options: ClientOptions,
        store: Option<Arc<GenerationStore>>,
        daemon: DaemonState,
    ) -> Result<Self, StartError> {
        let (bind_address, filter_sources) = (options.bind_address, options.filter_sources.clone());
        let proxy = select_proxy(options.proxy.as_deref())?;
        let fetcher = Arc::new(SystemFetcher::new(options.fetcher.clone(), proxy.clone()));
        let client_store: Arc<dyn ClientStore> = match store.clone() {
            Some(store) => store,
            None => Arc::new(TemporaryStore),
        };
        if options.disable_links {
            let shared = Shared::new(client_store.load_trust(&config.create_trust()?), client_store, &options);
            let shared = Arc::new(Shared { has_links: false, ..shared });
            return Self { config: config.clone(), filter_sources, shared, store, threads: Vec::new() }
                .start_without_links(fetcher);
        }
        let (job_sender, jobs) = mpsc::channel();
        let executor = Arc::new(WorkerExecutor { jobs: job_sender, worker: Notifier::default() });
        let (mut node, _) =
            ClientNode::with_store(config, options, client_store, executor.clone(), Box::new(OsRandom), read_clock())?;
        node.read_clock = Some(read_clock);
        let driver = bind_driver(config, bind_address, &daemon)?;

        let shared = Arc::clone(&node.shared);
        let waker = driver.get_waker();
        shared.link_thread.register_thread(move || waker.wake_driver());
        let threads = vec![spawn_worker(&shared, jobs)?];
        let worker = threads[0].thread().clone();
        executor.worker.register_thread(move || worker.unpark());
        let mut connection = Self { config: config.clone(), filter_sources, shared, store, threads };
        connection.threads.push(spawn_queue_worker(&connection.shared)?);
        let has_new_network = Arc::default();
        let has_loader = connection.start_loader(fetcher, Arc::clone(&has_new_network))?;
        let link = LinkTask {
            transport: TransportNode::new(node, proxy, daemon.partition),
            driver,
            has_loader,
            has_new_network,
        };
        connection.threads.push(thread::Builder::new().name("blindlist-link".into()).spawn(move || {
            if daemon.has_realtime_priority {
                raise_thread_priority();
            }
            link.run().unwrap_or_else(|error| tracing::error!("the socket driver failed: {error}"));
        })?);
        Ok(connection)
    }

    fn start_without_links(mut self, fetcher: Arc<SystemFetcher>) -> Result<Self, StartError> {
        let is_requested = Arc::new(AtomicBool::new(false));
        self.shared.set_needs_filter_file(true);
        let poller = Mutex::new(create_network_poller());
        self.shared.poll_network.get_or_init(|| Box::new(move || lock(&poller)()));
        if !self.start_loader(fetcher, Arc::clone(&is_requested))? {
            return Err(StartError::NoPrefilter);
        }
        // The loader handles `has_network_change` in place of the link thread.
        let loader = self.threads[0].thread().clone();
        self.shared.link_thread.register_thread(move || loader.unpark());
        let loader = self.threads[0].thread().clone();
        self.shared.update_request.register_thread(move || {
            is_requested.store(true, Ordering::Relaxed);
            loader.unpark();
        });
        // Checks wait for the stored prefilter, whose read may stall.
        self.threads.push(spawn_queue_worker(&self.shared)?);
        Ok(self)
    }

    pub fn get_status(&self) -> ClientStatus {
        Checker::new(Arc::clone(&self.shared)).get_status(read_clock())
    }

    /// Returns whether `status` has a fresh version, a verified slot and, if the generation has one, the prefilter.
    pub fn can_answer(&self, status: &ClientStatus) -> bool {
        if !self.shared.has_links {
            return !status.needs_filter_file;
        }
        let has_filter =
            self.shared.trust.link_profile().prefilter_bits.is_none() || status.filter_version == status.version;
        // The slots of a reused connection may have been verified long ago.
        let is_failing = matches!(
            status.protection.get_cause(),
            Some(ProtectionCause::OperatorUnreachable | ProtectionCause::ServiceFull | ProtectionCause::LookupsFailing)
        );
        status.version.is_some() && status.slots.on_time + status.slots.late > 0 && has_filter && !is_failing
    }

    /// Returns whether the generation has a prefilter to load.
    fn start_loader(
        &mut self,
        fetcher: Arc<SystemFetcher>,
        has_new_network: Arc<AtomicBool>,
    ) -> Result<bool, StartError> {
        let generation = self.shared.trust.generation();
        if generation.prefilter_bits.is_none() {
            return Ok(false);
        }
        if self.filter_sources.is_empty() {
            return Err(StartError::NoFilterSource);
        }
        let expand_source = |source: &String| source.replace(GENERATION_PLACEHOLDER, &generation.number.to_string());
        let (shared, store) = (Arc::clone(&self.shared), self.store.clone());
        let sources: Vec<_> = self.filter_sources.iter().map(expand_source).collect();
        shared.filter_sources.get_or_init(|| (sources.clone(), Arc::<SystemFetcher>::downgrade(&fetcher)));
        self.threads.push(LoaderTask { shared, store, sources, fetcher, has_new_network }.spawn_thread()?);
        Ok(true)
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.shared.stop_threads();
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
        self.shared.stop_checks(read_clock().time);
    }
}

/// What the link thread owns.
struct LinkTask {
    transport: TransportNode,
    driver: SocketDriver,
    has_loader: bool,
    has_new_network: Arc<AtomicBool>,
}

impl LinkTask {
    fn run(mut self) -> io::Result<()> {
        let shared = Arc::clone(&self.transport.node.shared);
        self.expect_filter();
        while !shared.is_stopped() {
            self.transport.update_paths(&self.driver);
            let was_unstarted = self.transport.node.is_unstarted();
            let wakeup = self.driver.run_once(&mut self.transport)?;
            let has_change =
                shared.has_network_change.swap(false, Ordering::Relaxed) || wakeup == Wakeup::NetworkChanged;
            if has_change {
                self.transport.node.handle_network_change(read_clock().time);
            } else {
                self.transport.receive_datagrams();
            }
            if wakeup == Wakeup::Requested {
                self.transport.node.request_exchange(read_clock().time);
            }
            if self.transport.node.is_unstarted() && (has_change || !was_unstarted) {
                self.transport.reset_paths();
                // Links on the previous port are better than none.
                self.driver.change_port().unwrap_or_else(|error| tracing::warn!("cannot change the port: {error}"));
                self.expect_filter();
                self.has_new_network.store(true, Ordering::Relaxed);
                shared.filter_loader.notify_thread();
            }
        }
        Ok(())
    }

    fn expect_filter(&mut self) {
        if self.has_loader {
            self.transport.node.expect_filter(read_clock().time);
        }
    }
}

/// Binds `address`, or else a free port: of both address families if `config` may need IPv6 and the device has it.
fn bind_driver(config: &ClientConfig, address: Option<SocketAddr>, daemon: &DaemonState) -> io::Result<SocketDriver> {
    let directories = config.directories.each_ref().map(|directory| directory.get_unverified());
    let peer = directories[0].groups[0].frontends[0];
    let bind = |address| SocketDriver::bind(address, peer, Arc::clone(&daemon.counters), daemon.partition.clone());
    let bind_ipv4 = || bind((Ipv4Addr::UNSPECIFIED, 0).into());
    let may_need_ipv6 = directories.iter().any(|directory| {
        directory.endpoints.is_some()
            || directory.groups.iter().flat_map(|group| &group.frontends).any(SocketAddr::is_ipv6)
    });
    match address {
        Some(address) => bind(address),
        None if may_need_ipv6 => bind((Ipv6Addr::UNSPECIFIED, 0).into()).or_else(|_| bind_ipv4()),
        None => bind_ipv4(),
    }
}
