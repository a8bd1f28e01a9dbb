//! A client on its own threads, with one queue, one prefilter and one store for its whole life.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::thread::JoinHandle;

use blindlist_protocol::{ClientConfig, Trust};
use blindlist_runtime::{
    DriverCounters, OsRandom, PartitionSwitch, create_network_poller, lock, read_clock, select_proxy,
};

use super::file_store::FileStore;
use super::filter_threads::{LoaderTask, WorkerExecutor, spawn_queue_worker, spawn_worker};
use super::link_task::{DaemonState, LinkTask};
use super::snapshot_file::TemporaryStore;
use super::state_directory::StateDirectory;
use super::{StartError, SystemFetcher};
use crate::prefilter::ClientStore;
use crate::queue::CheckMode;
use crate::shared::{ClientState, Notifier};
use crate::{CallerId, CheckResult, Checker, ClientNode, ClientOptions, VerifiedConfig};

/// In a filter source, stands for the number that the deployment was created with.
const GENERATION_PLACEHOLDER: &str = "{generation}";

/// A running client. Dropping it stops its links and refuses its unfinished checks.
pub struct Client {
    checker: Checker,
    config: Mutex<ClientConfig>,
    /// See [`LoaderTask::is_interrupted`].
    is_loader_interrupted: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
    /// It stays locked until the threads have ended.
    _directory: Option<StateDirectory>,
}

impl Client {
    /// Opens the links to both operators, and returns without waiting for them or for the stored prefilter.
    ///
    /// Checks may be submitted at once, and wait up to 3 s for the first version.
    pub fn start(config: &ClientConfig, options: ClientOptions) -> Result<Self, StartError> {
        Self::start_threads(config, options, DaemonState::default())
    }

    /// Like [`start`](Self::start), for a daemon: the link thread asks for real-time priority, adds to `counters`
    /// and follows `partition`.
    pub fn start_in_daemon(
        config: &ClientConfig,
        options: ClientOptions,
        counters: Arc<DriverCounters>,
        partition: PartitionSwitch,
    ) -> Result<Self, StartError> {
        Self::start_threads(config, options, DaemonState { counters, partition, has_realtime_priority: true })
    }

    fn start_threads(config: &ClientConfig, options: ClientOptions, daemon: DaemonState) -> Result<Self, StartError> {
        let trust = config.create_trust()?;
        let sources = expand_sources(&trust, &options.filter_sources)?;
        if options.disable_links && sources.is_empty() {
            return Err(StartError::NoPrefilter);
        }
        let (proxy, bind_address) = (select_proxy(options.proxy.as_deref())?, options.bind_address);
        let fetcher = Arc::new(SystemFetcher::new(options.fetcher.clone(), proxy.clone()));
        let directory = options.state_directory.as_deref().map(StateDirectory::open);
        let file_store = directory.as_ref().map(|directory| Arc::new(directory.open_store(&trust)));
        let store: Arc<dyn ClientStore> = file_store.clone().map_or(Arc::new(TemporaryStore), |store| store);
        let (job_sender, jobs) = mpsc::channel();
        let executor = Arc::new(WorkerExecutor { jobs: job_sender, worker: Notifier::default() });
        let (node, checker) = if options.disable_links {
            let mut shared = ClientState::new(store.load_trust(&trust), store, &options);
            shared.has_links = false;
            (None, Checker::new(shared.into()))
        } else {
            let (node, checker) =
                ClientNode::with_store(config, options, store, executor.clone(), Box::new(OsRandom), read_clock())?;
            (Some(node), checker)
        };
        let (shared, has_loader) = (Arc::clone(checker.get_shared()), !sources.is_empty());
        let (config, is_loader_interrupted) = (config.clone().into(), Arc::default());
        let mut client = Self { checker, config, is_loader_interrupted, threads: Vec::new(), _directory: directory };
        *lock(&shared.filter_sources) = sources;
        shared.is_stored_filter_pending.store(has_loader && file_store.is_some(), Ordering::SeqCst);
        shared.reads.client.get_or_init(|| (Arc::downgrade(&shared), read_clock));
        let Some(node) = node else { return client.start_without_links(file_store, fetcher) };
        let loader_flag = has_loader.then(|| Arc::clone(&client.is_loader_interrupted));
        let link = LinkTask::new(node, bind_address, proxy, daemon, loader_flag)?;
        let worker = client.add_thread(spawn_worker(&shared, jobs)?);
        executor.worker.register_thread(worker);
        client.threads.push(spawn_queue_worker(&shared)?);
        if has_loader {
            client.threads.push(client.create_loader(file_store, fetcher).spawn_thread()?);
        }
        client.threads.push(link.spawn_thread()?);
        Ok(client)
    }

    fn start_without_links(
        mut self,
        store: Option<Arc<FileStore>>,
        fetcher: Arc<SystemFetcher>,
    ) -> Result<Self, StartError> {
        let (shared, poller) = (Arc::clone(self.checker.get_shared()), Mutex::new(create_network_poller()));
        shared.set_needs_filter_file(true);
        shared.poll_network.get_or_init(|| Box::new(move || lock(&poller)()));
        let wake_loader = self.add_thread(self.create_loader(store, fetcher).spawn_thread()?);
        // The loader handles `has_network_change` in place of the link thread.
        shared.link_thread.register_thread(wake_loader.clone());
        let is_interrupted = Arc::clone(&self.is_loader_interrupted);
        shared.update_request.register_thread(move || {
            is_interrupted.store(true, Ordering::Relaxed);
            wake_loader();
        });
        // Checks wait for the stored prefilter, whose read may stall.
        self.threads.push(spawn_queue_worker(&shared)?);
        Ok(self)
    }

    fn create_loader(&self, store: Option<Arc<FileStore>>, fetcher: Arc<SystemFetcher>) -> LoaderTask {
        let shared = Arc::clone(self.checker.get_shared());
        shared.fetcher.get_or_init(|| Arc::<SystemFetcher>::downgrade(&fetcher));
        LoaderTask { shared, store, fetcher, is_interrupted: Arc::clone(&self.is_loader_interrupted) }
    }

    /// Returns the function that wakes the thread of `handle`.
    fn add_thread(&mut self, handle: JoinHandle<()>) -> impl Fn() + Clone + use<> {
        let thread = handle.thread().clone();
        self.threads.push(handle);
        move || thread.unpark()
    }

    /// Returns the handle for checks that do not block and for the status.
    pub fn checker(&self) -> &Checker {
        &self.checker
    }

    /// Checks `url` and blocks until the final result.
    pub fn check_url(&self, caller: CallerId, url: impl AsRef<[u8]>) -> CheckResult {
        self.checker.wait_for_result(caller, CheckMode::Internal, url.as_ref())
    }

    /// Adopts the directories and key statements of `config`, and `filter_sources` if given. It does not block.
    ///
    /// Unfinished checks, the prefilter and connected links stay. It fails with [`StartError::NeedsNewClient`], and
    /// changes nothing, if `config` has another deployment or other root keys.
    pub fn update_config(&self, config: &ClientConfig, filter_sources: Option<Vec<String>>) -> Result<(), StartError> {
        let (shared, mut current) = (self.checker.get_shared(), lock(&self.config));
        let verified = VerifiedConfig::new(config)?;
        if config.trust != current.trust || current.create_trust()?.with_key_statements(&config.key_statements).is_err()
        {
            return Err(StartError::NeedsNewClient);
        }
        if let Some(sources) = filter_sources.map(|sources| expand_sources(&shared.trust, &sources)).transpose()?
            && std::mem::replace(&mut *lock(&shared.filter_sources), sources.clone()) != sources
        {
            self.is_loader_interrupted.store(true, Ordering::Relaxed);
            self.checker.update_prefilter();
            shared.filter_loader.notify_thread();
        }
        if std::mem::replace(&mut *current, config.clone()) == *config {
            return Ok(());
        }
        if shared.has_links {
            *lock(&shared.new_config) = Some(verified.into());
            shared.link_thread.notify_thread();
        } else {
            config.key_statements.iter().for_each(|statement| drop(shared.trust.add_key_statement(statement)));
        }
        Ok(())
    }

    /// Returns false if a thread has ended after a panic or an error of the operating system. Every check is then refused.
    pub fn is_running(&self) -> bool {
        !self.checker.get_shared().is_stopped()
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        let shared = self.checker.get_shared();
        shared.stop_threads();
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
        shared.stop_checks(read_clock().time);
    }
}

/// Returns the locations that `sources` stand for, which are none unless the deployment has a prefilter.
fn expand_sources(trust: &Trust, sources: &[String]) -> Result<Vec<String>, StartError> {
    let number = trust.generation().number.to_string();
    match trust.link_profile().prefilter_bits {
        None => Ok(Vec::new()),
        Some(_) if sources.is_empty() => Err(StartError::NoFilterSource),
        Some(_) => Ok(sources.iter().map(|source| source.replace(GENERATION_PLACEHOLDER, &number)).collect()),
    }
}
