//! Client sessions on a few link threads.

mod filters;
mod held_datagrams;
mod link_thread;
mod multiplexer;

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use blindlist_client::{Checker, ClientConfig, ClientNode, ClientOptions, ClientStatus, VerifiedConfig};
use blindlist_protocol::LinkProfile;
use blindlist_runtime::{Driver, DriverCounters, InlineExecutor, Now, OsRandom, Time, lock, read_clock};

use self::filters::FilterInstaller;
use self::link_thread::{LinkThread, ThreadControl};
use crate::clock::sleep_for;
use crate::error::check_input;
use crate::{LoadError, RunOptions};

/// Up to this many sessions, each has its own socket. It leaves room under the usual limit of 1,024 descriptors.
const MAX_SOCKET_COUNT: usize = 256;
/// The batch interval of link threads whose sessions share a socket is the slots' deadline divided by this.
const BATCH_INTERVAL_DIVISOR: u32 = 1000;
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(3);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// What other threads have of a session.
struct SessionHandle {
    checker: Checker,
    /// The status at the link thread's last visit, in a large pool. A pass over these copies reads memory in order.
    status: Mutex<Option<ClientStatus>>,
}

impl SessionHandle {
    fn publish_status(&self, now: Now) {
        let status = self.checker.get_status(now);
        *lock(&self.status) = Some(status);
    }

    fn get_status(&self, now: Now) -> ClientStatus {
        let published = lock(&self.status).clone();
        published.unwrap_or_else(|| self.checker.get_status(now))
    }
}

/// Each element is set when its session starts.
type SessionHandles = Arc<[OnceLock<SessionHandle>]>;

/// Running sessions. Dropping the pool stops them.
pub(crate) struct SessionPool {
    handles: SessionHandles,
    /// For each session, whether it gets checks. It is set when the session is first ready, and stays set.
    active_flags: Vec<AtomicBool>,
    link_profile: LinkProfile,
    counters: Vec<Arc<DriverCounters>>,
    control: Arc<ThreadControl>,
    threads: Vec<JoinHandle<io::Result<()>>>,
}

impl SessionPool {
    /// Starts the threads for up to `session_count` sessions.
    pub fn new(config: &ClientConfig, session_count: usize, options: &RunOptions) -> Result<Self, LoadError> {
        let client_options = ClientOptions::default();
        blindlist_protocol::enable_signature_cache();
        let (mut verified_config, address) = (VerifiedConfig::new(config)?, get_bind_address(config));
        check_input(
            options.groups.is_empty() || verified_config.retain_groups(&options.groups),
            "--groups names no group of an operator's directory",
        )?;
        let link_profile = config.trust.generation.get_unverified().create_link_profile();
        let filter_source = options.filter_source.clone().filter(|_| link_profile.prefilter_bits.is_some());
        check_input(
            filter_source.is_some() || link_profile.prefilter_bits.is_none(),
            "the deployment has a prefilter; give the location of its files with --filter-source",
        )?;
        let handles = (0..session_count).map(|_| OnceLock::new()).collect();
        let active_flags = (0..session_count).map(|_| AtomicBool::new(false)).collect();
        let mut pool = Self {
            handles,
            active_flags,
            link_profile,
            counters: Vec::new(),
            control: Arc::default(),
            threads: Vec::new(),
        };
        for thread_index in 0..options.get_link_thread_count(session_count) {
            pool.start_link_thread(&verified_config, address, &client_options, options, thread_index)?;
        }
        if let Some(source) = filter_source {
            let max_download_time = Duration::from_millis(options.max_download_ms.into());
            let installer = FilterInstaller::new(&source, Arc::clone(&pool.handles), max_download_time);
            let control = Arc::clone(&pool.control);
            pool.spawn_thread("filters".into(), move || {
                installer.run(&control.stop);
                Ok(())
            })?;
        }
        Ok(pool)
    }

    fn start_link_thread(
        &mut self,
        config: &VerifiedConfig,
        address: SocketAddr,
        client_options: &ClientOptions,
        options: &RunOptions,
        index: usize,
    ) -> Result<(), LoadError> {
        let thread_count = options.get_link_thread_count(self.len());
        let (socket_count, batch_interval) = match self.len() {
            count @ ..=MAX_SOCKET_COUNT => ((count - index).div_ceil(thread_count), Duration::ZERO),
            _ => (1, MAX_BATCH_INTERVAL.min(self.link_profile.deadline() / BATCH_INTERVAL_DIVISOR)),
        };
        let driver = Driver::bind(&vec![address; socket_count]).map_err(LoadError::Sessions)?;
        self.counters.push(driver.get_counters());
        let start_interval = Duration::from_secs(1) / options.admission_rate.get();
        let link_thread = LinkThread { driver, index, thread_count, start_interval, batch_interval };
        let (config, client_options) = (config.clone(), client_options.clone());
        let (handles, control) = (Arc::clone(&self.handles), Arc::clone(&self.control));
        self.spawn_thread(format!("link-{index}"), move || {
            let executor = Arc::new(InlineExecutor);
            link_thread.run(&control, |route, now| {
                let options = ClientOptions { route: Some(route), ..client_options.clone() };
                let (node, checker) =
                    ClientNode::from_verified(&config, options, executor.clone(), Box::new(OsRandom), now);
                let handle = &handles[route as usize * thread_count + index];
                (node, handle.get_or_init(|| SessionHandle { checker, status: Mutex::default() }))
            })
        })
    }

    /// Returns a function that starts the given number of further sessions at the admission rate.
    pub fn create_session_starter(&self) -> impl Fn(usize) + use<> {
        let control = Arc::clone(&self.control);
        move |count| _ = control.session_count.fetch_add(count, Ordering::Relaxed)
    }

    fn spawn_thread(
        &mut self,
        name: String,
        run: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> Result<(), LoadError> {
        self.threads.push(thread::Builder::new().name(name).spawn(run).map_err(LoadError::Sessions)?);
        Ok(())
    }

    pub fn len(&self) -> usize {
        self.handles.len()
    }

    pub fn link_profile(&self) -> &LinkProfile {
        &self.link_profile
    }

    /// Returns the handle of a session that gets checks.
    pub fn get_active_checker(&self, session_index: usize) -> Option<&Checker> {
        let handle = self.handles[session_index].get()?;
        self.active_flags[session_index].load(Ordering::Relaxed).then_some(&handle.checker)
    }

    pub fn count_active_sessions(&self) -> usize {
        self.active_flags.iter().filter(|flag| flag.load(Ordering::Relaxed)).count()
    }

    /// Returns the status of each session that has started, and activates those that are ready.
    pub fn poll_statuses(&self) -> impl Iterator<Item = ClientStatus> {
        let now = read_clock();
        self.handles.iter().zip(&self.active_flags).filter_map(move |(handle, is_active)| {
            let status = handle.get()?.get_status(now);
            if self.is_ready(&status) {
                is_active.store(true, Ordering::Relaxed);
            }
            Some(status)
        })
    }

    fn is_ready(&self, status: &ClientStatus) -> bool {
        status.version.is_some()
            && status.filter_version.is_some() == self.link_profile.prefilter_bits.is_some()
            && status.slots.on_time + status.slots.late > 0
    }

    pub fn iter_counters(&self) -> impl Iterator<Item = &DriverCounters> {
        self.counters.iter().map(|counters| &**counters)
    }

    /// Waits until every session has started, and enough have verified a slot and hold `min_version` or a newer one.
    /// All of them get checks from then on.
    ///
    /// With `end_time` it has no timeout, and returns at that time at the latest.
    pub fn wait_until_ready(
        &mut self,
        min_version: u64,
        end_time: Option<Time>,
        options: &RunOptions,
        interrupt: &AtomicBool,
    ) -> Result<(), LoadError> {
        let (session_count, start) = (self.control.session_count.load(Ordering::Relaxed), read_clock().time);
        let ramp_duration = Duration::from_secs(session_count as u64) / options.admission_rate.get();
        let timeout = options.get_timeout() + ramp_duration + 2 * self.link_profile.request_interval();
        let mut progress_time = start + PROGRESS_INTERVAL;
        loop {
            self.check_threads()?;
            let (mut started_count, mut connected_count, mut ready_count) = (0, 0, 0);
            for status in self.poll_statuses() {
                started_count += 1;
                connected_count += usize::from(status.is_connected);
                ready_count += usize::from(self.is_ready(&status) && status.version >= Some(min_version));
            }
            if started_count == session_count && ready_count as f64 >= options.ready_share * session_count as f64 {
                self.active_flags[..session_count].iter().for_each(|flag| flag.store(true, Ordering::Relaxed));
                return Ok(());
            }
            let now = read_clock().time;
            if end_time.is_some_and(|time| now + 2 * get_poll_interval(session_count) >= time) {
                tracing::warn!("{ready_count} of {session_count} clients are ready at time 0; the others join late");
                return Ok(());
            }
            if end_time.is_none() && now - start > timeout {
                return Err(LoadError::NotReady { seconds: timeout.as_secs(), ready_count, session_count });
            }
            if now >= progress_time {
                progress_time = now + PROGRESS_INTERVAL;
                tracing::info!(session_count, started_count, connected_count, ready_count, "waiting for the clients");
            }
            if !sleep_for(get_poll_interval(session_count), interrupt) {
                return Err(LoadError::Interrupted);
            }
        }
    }

    /// Fails if a thread has ended.
    pub fn check_threads(&mut self) -> Result<(), LoadError> {
        let Some(index) = self.threads.iter().position(JoinHandle::is_finished) else { return Ok(()) };
        let result =
            self.threads.swap_remove(index).join().unwrap_or_else(|_| Err(io::Error::other("a thread panicked")));
        result.map_err(LoadError::Sessions)
    }
}

impl Drop for SessionPool {
    fn drop(&mut self) {
        self.control.stop.store(true, Ordering::Relaxed);
        // `check_threads` has reported the failures that affected the run.
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

/// Returns the time between two passes over all sessions that keeps the passes to a fraction of one core.
fn get_poll_interval(session_count: usize) -> Duration {
    Duration::from_millis(100).max(Duration::from_micros(3 * session_count as u64))
}

/// Returns a free port on loopback if every frontend is there, and otherwise on the wildcard address.
fn get_bind_address(config: &ClientConfig) -> SocketAddr {
    let groups = config.directories.iter().flat_map(|directory| &directory.get_unverified().groups);
    let addresses: Vec<_> = groups.flat_map(|group| &group.frontends).map(SocketAddr::ip).collect();
    let address: IpAddr = match (addresses.iter().all(IpAddr::is_ipv4), addresses.iter().all(IpAddr::is_loopback)) {
        (true, true) => Ipv4Addr::LOCALHOST.into(),
        (true, false) => Ipv4Addr::UNSPECIFIED.into(),
        (false, _) => Ipv6Addr::UNSPECIFIED.into(),
    };
    SocketAddr::new(address, 0)
}
