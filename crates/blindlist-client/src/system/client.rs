//! A client on its own threads: one connection that answers, and during a change of configuration another beside it.
//!
//! Each connection has its own threads and socket, so the queue of one cannot delay a send of the other. When one
//! starts, takes over and stops depends on the clock, on the configuration and on received messages, never on a check.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, RwLock, Weak};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use blindlist_protocol::{ClientConfig, Trust};
use blindlist_runtime::{DriverCounters, PartitionSwitch, Time, lock, read_clock};

use super::StartError;
use super::connection::{Connection, DaemonState};
use super::state_directory::StateDirectory;
use crate::checker::NodeList;
use crate::queue::CheckMode;
use crate::shared::Shared;
use crate::{CallerId, CheckResult, Checker, ClientOptions};

/// A change of configuration advances this often, or eight times in a tick if that is less often.
const MIN_CHANGE_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How often a candidate without links is updated while its prefilter is older than the active one.
const CANDIDATE_UPDATE_INTERVAL: Duration = Duration::from_secs(30);

/// A running client. Dropping it stops its links and refuses its unfinished checks.
pub struct Client {
    checker: Checker,
    /// `None` once the client is dropped.
    connections: Arc<Mutex<Option<Connections>>>,
}

impl Client {
    /// Opens the links to both operators, and returns without waiting for them or for the stored prefilter.
    ///
    /// Checks may be submitted at once, and wait up to 3 s for the first version.
    pub fn start(config: &ClientConfig, options: ClientOptions) -> Result<Self, StartError> {
        Self::start_connection(config, options, DaemonState::default())
    }

    /// Like [`start`](Self::start), for a daemon: the link thread asks for real-time priority, adds to `counters`
    /// and follows `partition`.
    pub fn start_in_daemon(
        config: &ClientConfig,
        options: ClientOptions,
        counters: Arc<DriverCounters>,
        partition: PartitionSwitch,
    ) -> Result<Self, StartError> {
        Self::start_connection(config, options, DaemonState { counters, partition, has_realtime_priority: true })
    }

    fn start_connection(
        config: &ClientConfig,
        options: ClientOptions,
        daemon: DaemonState,
    ) -> Result<Self, StartError> {
        let trust = Trust::new(&config.trust)?;
        let directory = options.state_directory.as_deref().map(StateDirectory::open);
        let store = directory.as_ref().map(|directory| Arc::new(directory.open_first_store(&trust)));
        let active = Connection::start(config, options.clone(), store, daemon.clone())?;
        let checker_target = Arc::new(RwLock::new(Arc::clone(&active.shared)));
        let nodes = Arc::new(Mutex::new(vec![Arc::downgrade(&active.shared)]));
        let checker = Checker::follow_active(Arc::clone(&checker_target), Arc::clone(&nodes));
        let connections = Connections {
            checker_target,
            nodes,
            active,
            candidate: None,
            previous: Vec::new(),
            stopped: Vec::new(),
            newest_version: None,
            candidate_update_time: Time(0),
            change_thread: None,
            options,
            daemon,
            directory,
        };
        Ok(Self { checker, connections: Arc::new(Mutex::new(Some(connections))) })
    }

    /// Returns the handle for checks that do not block and for the status.
    pub fn checker(&self) -> &Checker {
        &self.checker
    }

    /// Checks `url` and blocks until the final result.
    pub fn check_url(&self, caller: CallerId, url: impl AsRef<[u8]>) -> CheckResult {
        self.checker.wait_for_result(caller, CheckMode::Internal, url.as_ref())
    }

    /// Moves to `config`, such as that of a new generation, without a gap in the answers. It does not block.
    ///
    /// New links start beside the current ones, and take over once they have verified a slot and hold the prefilter.
    /// Passing the current configuration cancels the move. `filter_sources`, if given, replaces those of the options.
    pub fn update_config(&self, config: &ClientConfig, filter_sources: Option<Vec<String>>) -> Result<(), StartError> {
        let mut guard = lock(&self.connections);
        let connections = guard.as_mut().expect("only `drop` takes the connections");
        connections.set_candidate(config, filter_sources)?;
        if connections.is_changing() && connections.change_thread.is_none() {
            let handle = Arc::downgrade(&self.connections);
            let builder = thread::Builder::new().name("blindlist-change".into());
            connections.change_thread = Some(builder.spawn(move || complete_change(&handle))?);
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
        let mut connections = lock(&self.connections).take();
        if let Some(thread) = connections.as_mut().and_then(|connections| connections.change_thread.take()) {
            thread.thread().unpark();
            let _ = thread.join();
        }
    }
}

struct Connections {
    checker_target: Arc<RwLock<Arc<Shared>>>,
    nodes: NodeList,
    active: Connection,
    /// Takes over once it can answer.
    candidate: Option<Connection>,
    /// Each answers nothing, and stays until the given time in case the move is reversed.
    previous: Vec<(Connection, Time)>,
    /// The change thread joins their threads, which may wait for the program's fetcher.
    stopped: Vec<Connection>,
    /// The newest version that `active` has used during a change, and when it last did.
    newest_version: Option<(u64, Time)>,
    /// See [`CANDIDATE_UPDATE_INTERVAL`].
    candidate_update_time: Time,
    change_thread: Option<JoinHandle<()>>,
    options: ClientOptions,
    daemon: DaemonState,
    /// Last, so that it stays locked until the connections have stopped.
    directory: Option<StateDirectory>,
}

impl Connections {
    fn iter_all(&self) -> impl Iterator<Item = &Connection> {
        [&self.active]
            .into_iter()
            .chain(&self.candidate)
            .chain(self.previous.iter().map(|(previous, _)| previous))
            .chain(&self.stopped)
    }

    fn set_candidate(&mut self, config: &ClientConfig, filter_sources: Option<Vec<String>>) -> Result<(), StartError> {
        let filter_sources = filter_sources.unwrap_or_else(|| self.options.filter_sources.clone());
        let has_sources = |connection: &Connection| connection.filter_sources == filter_sources;
        let is_same = |connection: &Connection| connection.config == *config && has_sources(connection);
        let is_same_service = self.active.config.trust == config.trust && has_sources(&self.active);
        let status = self.active.get_status();
        self.record_active_version(read_clock().time);
        // A connected client needs no second lease for new directories.
        if is_same(&self.active) || is_same_service && status.is_connected {
            *lock(&self.active.shared.new_config) = Some(crate::VerifiedConfig::new(config)?.into());
            self.active.config = config.clone();
            self.replace_candidate(None);
        } else if let Some(index) = self.previous.iter().position(|(previous, _)| is_same(previous)) {
            // A reversed move keeps its links and its prefilter. Without links that has missed the updates.
            let (previous, _) = self.previous.remove(index);
            Checker::new(Arc::clone(&previous.shared)).update_prefilter();
            self.replace_candidate(Some(previous));
        } else if !self.candidate.as_ref().is_some_and(is_same) {
            let trust = Trust::new(&config.trust)?;
            let is_same_generation = |other: &&Connection| other.shared.trust.deployment_id() == trust.deployment_id();
            let store = match self.iter_all().find(is_same_generation) {
                Some(other) => other.store.clone(),
                None => self.directory.as_ref().map(|directory| Arc::new(directory.open_store(&trust))),
            };
            let bind_address = self.options.bind_address.map(|address| SocketAddr::new(address.ip(), 0));
            let options = ClientOptions { filter_sources, bind_address, ..self.options.clone() };
            self.replace_candidate(Some(Connection::start(config, options, store, self.daemon.clone())?));
            *lock(&self.nodes) = self.iter_all().map(|connection| Arc::downgrade(&connection.shared)).collect();
            tracing::info!("connecting to generation {}", trust.generation().number);
        }
        Ok(())
    }

    fn replace_candidate(&mut self, candidate: Option<Connection>) {
        let replaced = std::mem::replace(&mut self.candidate, candidate);
        self.stopped.extend(replaced.inspect(|connection| connection.shared.stop_threads()));
    }

    fn is_changing(&self) -> bool {
        self.iter_all().count() > 1
    }

    /// Forgets a version once no ancestor of it can be valid, so that a restore with lower numbers takes over too.
    fn record_active_version(&mut self, now: Time) {
        self.newest_version.take_if(|(_, time)| now - *time > self.active.shared.trust.link_profile().freshness());
        let number = self.active.get_status().version.map(|_| lock(&self.active.shared.view).get_newest_number());
        self.newest_version = self.newest_version.max(number.zip(Some(now)));
    }

    /// Updates a candidate without links whose prefilter is older than the active one, and returns whether it is.
    ///
    /// The program's requests for updates reach only the active connection.
    fn update_older_candidate(&mut self, now: Time) -> bool {
        let Some(candidate) = self.candidate.as_ref().filter(|candidate| !candidate.shared.has_links) else {
            return false;
        };
        let get_version =
            |connection: &Connection| Some(Arc::clone(&lock(&connection.shared.view).get_filter()?.version));
        let is_older = get_version(&self.active).zip(get_version(candidate)).is_some_and(|(active, candidate)| {
            let (active, candidate) = (active.manifest(), candidate.manifest());
            active.deployment == candidate.deployment && active.is_newer_than(candidate)
        });
        if is_older && now >= self.candidate_update_time {
            self.candidate_update_time = now + CANDIDATE_UPDATE_INTERVAL;
            Checker::new(Arc::clone(&candidate.shared)).update_prefilter();
        }
        is_older
    }

    /// Takes the next step of a change, and returns whether the change is unfinished.
    fn advance_change(&mut self, now: Time) -> bool {
        self.record_active_version(now);
        let expired = self.previous.extract_if(.., |(_, stop_time)| now >= *stop_time);
        self.stopped.extend(expired.map(|(previous, _)| previous));
        let has_older_filter = self.update_older_candidate(now);
        let can_take_over = |candidate: &mut Connection| {
            let status = candidate.get_status();
            // Version numbers are comparable only within one generation.
            let is_older = candidate.shared.trust.generation() == self.active.shared.trust.generation()
                && status.version < self.newest_version.map(|(number, _)| number);
            candidate.can_answer(&status) && !is_older && !has_older_filter
        };
        if let Some(candidate) = self.candidate.take_if(can_take_over) {
            tracing::info!("answering from generation {}", candidate.shared.trust.generation().number);
            Checker::set_active(read_clock(), &self.checker_target, &candidate.shared);
            self.options.filter_sources.clone_from(&candidate.filter_sources);
            let previous = std::mem::replace(&mut self.active, candidate);
            let stop_time = now + 2 * previous.shared.timeout;
            self.previous.push((previous, stop_time));
            self.newest_version = None;
        }
        if !self.is_changing() {
            self.change_thread = None;
            self.remove_other_generations();
        }
        self.is_changing()
    }

    fn remove_other_generations(&self) {
        let stores: Vec<_> = self.iter_all().filter_map(|connection| connection.store.as_deref()).collect();
        self.directory.as_ref().inspect(|directory| directory.remove_other_generations(&stores));
    }
}

/// Advances the change until it is complete or the client is dropped.
fn complete_change(handle: &Weak<Mutex<Option<Connections>>>) {
    let advance = |connections: &mut Connections| {
        let interval = connections.active.shared.trust.link_profile().request_interval() / 8;
        let is_unfinished = connections.advance_change(read_clock().time);
        is_unfinished.then(|| (interval.max(MIN_CHANGE_POLL_INTERVAL), std::mem::take(&mut connections.stopped)))
    };
    while let Some((interval, stopped)) =
        handle.upgrade().and_then(|connections| lock(&connections).as_mut().and_then(advance))
    {
        drop(stopped);
        thread::park_timeout(interval);
    }
}
