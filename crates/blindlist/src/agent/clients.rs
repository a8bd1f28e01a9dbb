//! The agent's clients: one that answers, and during a change of the client file a second one beside it.
//!
//! Each has its own thread and socket, so the queue of one cannot delay a send of the other. When a client starts,
//! takes over and stops depends on the clock, on the client file and on received messages, never on a check.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, PoisonError, RwLock};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use blindlist_client::{Checker, ClientNode, ClientOptions, ClientStatus};
use blindlist_cluster::config::{AgentFile, read_toml};
use blindlist_protocol::{ClientConfig, Generation, Trust};
use blindlist_runtime::{
    Driver, DriverCounters, OsRandom, PartitionSwitch, Time, lower_thread_priority, raise_thread_priority, read_clock,
};

use super::filter_loader::{FilterSource, load_filter_files};
use crate::service::spawn_thread;

/// How often the configuration is read without a `SIGHUP`.
const RELOAD_INTERVAL: Duration = Duration::from_secs(5);
/// How often an idle link thread reads its stop flag. Nothing waits for it to end.
const STOP_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// In `filter_source`, stands for the number of the generation.
const GENERATION_PLACEHOLDER: &str = "{generation}";

/// The client that takes new checks, with its generation.
#[derive(Clone)]
pub struct ActiveChecker(Arc<RwLock<(Checker, Generation)>>);

impl ActiveChecker {
    /// Returns the checker for one check. It stays usable for at least its check timeout.
    pub fn get_checker(&self) -> Checker {
        self.0.read().unwrap_or_else(PoisonError::into_inner).0.clone()
    }

    /// Returns the client's state and its generation.
    pub fn get_status(&self) -> (ClientStatus, Generation) {
        let (checker, generation) = self.0.read().unwrap_or_else(PoisonError::into_inner).clone();
        (checker.get_status(read_clock()), generation)
    }
}

/// Everything that determines a client.
#[derive(Clone, PartialEq, Eq)]
pub struct ClientSettings {
    config: ClientConfig,
    filter_source: Option<String>,
}

impl ClientSettings {
    pub fn read(file: &AgentFile) -> Result<Self> {
        Ok(Self { config: read_toml(&file.client_file)?, filter_source: file.filter_source.clone() })
    }

    /// An IPv6 socket reaches both families, but not every machine has IPv6.
    pub fn choose_bind_address(&self) -> SocketAddr {
        let groups = self.config.directories.iter().flat_map(|directory| &directory.get_unverified().groups);
        let has_ipv6 = groups.flat_map(|group| &group.frontends).any(SocketAddr::is_ipv6);
        SocketAddr::new(if has_ipv6 { IpAddr::V6(Ipv6Addr::UNSPECIFIED) } else { Ipv4Addr::UNSPECIFIED.into() }, 0)
    }
}

/// A client whose settings are valid and that has sent nothing yet.
pub struct PreparedClient {
    settings: ClientSettings,
    trust: Trust,
    filter_source: Option<FilterSource>,
    node: ClientNode,
    checker: Checker,
}

impl PreparedClient {
    /// `config_path` is the agent's file, to which `filter_source` is relative.
    pub fn new(settings: ClientSettings, config_path: &Path) -> Result<Self> {
        let trust = Trust::new(&settings.config.trust)?;
        let generation = trust.generation();
        let filter_source = generation.prefilter_bits.map(|_| {
            let text = settings.filter_source.as_ref()?;
            Some(FilterSource::new(&text.replace(GENERATION_PLACEHOLDER, &generation.number.to_string()), config_path))
        });
        let require_source =
            |source: Option<_>| source.context("the generation has a prefilter, so filter_source is required");
        let filter_source = filter_source.map(require_source).transpose()?;
        let (node, checker) =
            ClientNode::new(&settings.config, ClientOptions::default(), Box::new(OsRandom), read_clock())?;
        Ok(Self { settings, trust, filter_source, node, checker })
    }

    /// Returns a handle for which this client is the active one.
    pub fn create_active_checker(&self) -> ActiveChecker {
        ActiveChecker(Arc::new(RwLock::new((self.checker.clone(), self.trust.generation().clone()))))
    }

    fn start(self, mut driver: Driver) -> Result<RunningClient> {
        let Self { settings, trust, filter_source, mut node, checker } = self;
        node.spawn_filter_thread()?;
        let stop_flag = Arc::new(AtomicBool::new(false));
        driver.set_max_wait(STOP_POLL_INTERVAL);
        let link_stop_flag = Arc::clone(&stop_flag);
        let link_thread = std::thread::Builder::new().name("link".into()).spawn(move || {
            raise_thread_priority();
            driver
                .run(&mut node, &link_stop_flag)
                .unwrap_or_else(|error| tracing::error!("the socket driver failed: {error}"));
        })?;
        let client =
            RunningClient { settings, generation: trust.generation().clone(), checker, stop_flag, link_thread };
        if let Some(source) = filter_source {
            let (checker, stop_flag) = (client.checker.clone(), Arc::clone(&client.stop_flag));
            spawn_thread("filter-loader", move || {
                lower_thread_priority();
                load_filter_files(&source, &trust, &checker, &stop_flag);
            })?;
        }
        Ok(client)
    }
}

/// A client with its link thread, its filter thread and its prefilter loader, which stop when it is dropped.
struct RunningClient {
    settings: ClientSettings,
    generation: Generation,
    checker: Checker,
    stop_flag: Arc<AtomicBool>,
    link_thread: JoinHandle<()>,
}

impl RunningClient {
    /// Returns whether the client has a fresh version, a verified slot and, if the generation has one, the prefilter.
    fn can_answer(&self, status: &ClientStatus) -> bool {
        let has_filter = self.generation.prefilter_bits.is_none() || status.filter_version == status.version;
        status.version.is_some() && status.slots.on_time + status.slots.late > 0 && has_filter
    }
}

impl Drop for RunningClient {
    fn drop(&mut self) {
        self.stop_flag.store(true, Ordering::Relaxed);
    }
}

/// Starts, switches and stops the clients.
pub struct ClientSupervisor {
    config_path: PathBuf,
    counters: Arc<DriverCounters>,
    partition: PartitionSwitch,
    handle: ActiveChecker,
    active: RunningClient,
    /// Takes over once it can answer.
    candidate: Option<RunningClient>,
    /// Finishes its checks until the given time.
    previous: Option<(RunningClient, Time)>,
    /// The newest version that `active` has used.
    newest_version: Option<u64>,
    next_reload_time: Time,
    reload_error: Option<String>,
}

impl ClientSupervisor {
    /// Starts `client`, which `handle` refers to, on `driver`. Later clients share its counters and partition switch.
    pub fn start(config_path: PathBuf, client: PreparedClient, handle: ActiveChecker, driver: Driver) -> Result<Self> {
        Ok(Self {
            config_path,
            counters: driver.get_counters(),
            partition: driver.get_partition_switch(),
            handle,
            active: client.start(driver)?,
            candidate: None,
            previous: None,
            newest_version: None,
            next_reload_time: read_clock().time + RELOAD_INTERVAL,
            reload_error: None,
        })
    }

    /// Takes the next step of a change of client. Fails if the active client's link thread has ended.
    pub fn supervise_clients(&mut self, is_reload_requested: bool) -> Result<()> {
        if self.active.link_thread.is_finished() {
            bail!("the link thread has ended");
        }
        let now = read_clock();
        let status = self.active.checker.get_status(now);
        self.newest_version = self.newest_version.max(status.version);
        self.previous.take_if(|(_, stop_time)| now.time >= *stop_time);
        if is_reload_requested || now.time >= self.next_reload_time {
            self.next_reload_time = now.time + RELOAD_INTERVAL;
            let error = self.reload_settings(status.is_connected).err().map(|error| format!("{error:#}"));
            if let Some(error) = error.as_ref().filter(|_| is_reload_requested || error != self.reload_error) {
                tracing::warn!("kept the previous configuration: {error}");
            }
            self.reload_error = error;
        }
        let can_take_over = |candidate: &mut RunningClient| {
            let status = candidate.checker.get_status(now);
            // Version numbers are comparable only within one generation.
            let is_older = candidate.generation == self.active.generation && status.version < self.newest_version;
            self.previous.is_none() && candidate.can_answer(&status) && !is_older
        };
        if let Some(candidate) = self.candidate.take_if(can_take_over) {
            self.activate_client(candidate);
        }
        Ok(())
    }

    fn reload_settings(&mut self, is_connected: bool) -> Result<()> {
        let file = AgentFile::read(&self.config_path)?;
        let settings = ClientSettings::read(&file)?;
        let active = &self.active.settings;
        let is_same_service =
            settings.config.trust == active.config.trust && settings.filter_source == active.filter_source;
        // A connected client gets new directories through its lane, and needs no second lease for them.
        if settings == *active || (is_same_service && is_connected) {
            self.candidate = None;
        } else if self.candidate.as_ref().is_none_or(|candidate| candidate.settings != settings) {
            let ip = file.bind_address.unwrap_or_else(|| settings.choose_bind_address()).ip();
            let mut driver = Driver::bind(&[SocketAddr::new(ip, 0)])?;
            driver.share_state(Arc::clone(&self.counters), self.partition.clone());
            let candidate = PreparedClient::new(settings, &self.config_path)?.start(driver)?;
            tracing::info!("connecting to generation {}", candidate.generation.number);
            self.candidate = Some(candidate);
        }
        Ok(())
    }

    fn activate_client(&mut self, client: RunningClient) {
        tracing::info!("answering from generation {}", client.generation.number);
        *self.handle.0.write().unwrap_or_else(PoisonError::into_inner) =
            (client.checker.clone(), client.generation.clone());
        let previous = std::mem::replace(&mut self.active, client);
        // A fixed time, because stopping after the last check would show when that was.
        let stop_time = read_clock().time + 2 * previous.checker.get_check_timeout();
        (self.previous, self.newest_version) = (Some((previous, stop_time)), None);
    }
}
