//! Client sessions on a few link threads.

mod filters;
mod multiplexer;

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use blindlist_client::{Checker, ClientConfig, ClientNode, ClientOptions, ClientStatus};
use blindlist_protocol::Generation;
use blindlist_runtime::{Driver, DriverCounters, InlineExecutor, OsRandom, read_clock};

use self::filters::FilterInstaller;
use self::multiplexer::{Multiplexer, Ramp};
use crate::clock::sleep_for;
use crate::error::check_input;
use crate::{LoadError, RunOptions};

/// Up to this many sessions, each has its own socket. It leaves room under the usual limit of 1,024 descriptors.
const MAX_SOCKET_COUNT: usize = 256;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// Each element is set when its session starts.
type Checkers = Arc<[OnceLock<Checker>]>;

/// Running sessions. Dropping the pool stops them.
pub(crate) struct SessionPool {
    checkers: Checkers,
    generation: Generation,
    counters: Vec<Arc<DriverCounters>>,
    stop: Arc<AtomicBool>,
    threads: Vec<JoinHandle<io::Result<()>>>,
}

impl SessionPool {
    /// Starts `session_count` sessions at the admission rate of `options`.
    pub fn start(config: &ClientConfig, session_count: usize, options: &RunOptions) -> Result<Self, LoadError> {
        let client_options = ClientOptions::default();
        // With this check done, the creation of a session fails only if a signature expires during the ramp.
        ClientNode::new(config, client_options.clone(), Arc::new(InlineExecutor), Box::new(OsRandom), read_clock())?;
        let generation = config.trust.generation.get_unverified().clone();
        let filter_source = options.filter_source.clone().filter(|_| generation.prefilter_bits.is_some());
        check_input(
            filter_source.is_some() || generation.prefilter_bits.is_none(),
            "the deployment has a prefilter; give the location of its files with --filter-source",
        )?;
        let checkers = (0..session_count).map(|_| OnceLock::new()).collect();
        let mut pool = Self { checkers, generation, counters: Vec::new(), stop: Arc::default(), threads: Vec::new() };

        let thread_count = options.get_link_thread_count().min(session_count);
        let (start_time, interval) = (read_clock().time, Duration::from_secs(1) / options.admission_rate.get());
        for thread_index in 0..thread_count {
            let ramp = Ramp {
                start_time: start_time + interval * thread_index as u32,
                interval: interval * thread_count as u32,
                session_count: (session_count - thread_index).div_ceil(thread_count),
            };
            pool.start_link_thread(config, &client_options, ramp, thread_index, thread_count)?;
        }
        if let Some(source) = filter_source {
            let (installer, stop) = (FilterInstaller::new(&source, Arc::clone(&pool.checkers)), Arc::clone(&pool.stop));
            pool.spawn_thread("filters".into(), move || {
                installer.run(&stop);
                Ok(())
            })?;
        }
        Ok(pool)
    }

    /// Starts the thread for the sessions whose index is `thread_index` modulo `thread_count`.
    fn start_link_thread(
        &mut self,
        config: &ClientConfig,
        client_options: &ClientOptions,
        ramp: Ramp,
        thread_index: usize,
        thread_count: usize,
    ) -> Result<(), LoadError> {
        let socket_count = if self.checkers.len() <= MAX_SOCKET_COUNT { ramp.session_count } else { 1 };
        let mut driver = Driver::bind(&vec![get_bind_address(config); socket_count]).map_err(LoadError::Sessions)?;
        self.counters.push(driver.get_counters());
        let (config, client_options) = (config.clone(), client_options.clone());
        let (checkers, stop) = (Arc::clone(&self.checkers), Arc::clone(&self.stop));
        self.spawn_thread(format!("link-{thread_index}"), move || {
            let mut multiplexer = Multiplexer::new(ramp, socket_count, driver.get_counters(), |route, now| {
                let options = ClientOptions { route: Some(route), ..client_options.clone() };
                let (node, checker) =
                    ClientNode::new(&config, options, Arc::new(InlineExecutor), Box::new(OsRandom), now)?;
                checkers[route as usize * thread_count + thread_index].get_or_init(|| checker);
                Ok(node)
            });
            driver.run(&mut multiplexer, &stop)
        })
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
        self.checkers.len()
    }

    pub fn generation(&self) -> &Generation {
        &self.generation
    }

    /// Returns the handle of a session. Call it only after [`wait_until_ready`](Self::wait_until_ready).
    pub fn get_checker(&self, session_index: usize) -> &Checker {
        self.checkers[session_index].get().expect("every session has started")
    }

    /// Returns the status of each session that has started.
    pub fn iter_statuses(&self) -> impl Iterator<Item = ClientStatus> {
        let now = read_clock();
        self.checkers.iter().filter_map(OnceLock::get).map(move |checker| checker.get_status(now))
    }

    pub fn iter_counters(&self) -> impl Iterator<Item = &DriverCounters> {
        self.counters.iter().map(|counters| &**counters)
    }

    /// Waits until every session has started, and enough have verified a slot and hold `min_version` or a newer one.
    pub fn wait_until_ready(
        &mut self,
        min_version: u64,
        options: &RunOptions,
        interrupt: &AtomicBool,
    ) -> Result<(), LoadError> {
        let (session_count, start) = (self.len(), read_clock().time);
        let ramp_duration = Duration::from_secs(session_count as u64) / options.admission_rate.get();
        let timeout = options.get_timeout() + ramp_duration + 2 * self.generation.request_interval();
        let needs_filter = self.generation.prefilter_bits.is_some();
        let mut progress_time = start + PROGRESS_INTERVAL;
        loop {
            self.check_threads()?;
            let (mut started_count, mut connected_count, mut ready_count) = (0, 0, 0);
            for status in self.iter_statuses() {
                let has_version =
                    status.version >= Some(min_version) && status.filter_version.is_some() == needs_filter;
                started_count += 1;
                connected_count += usize::from(status.is_connected);
                ready_count += usize::from(has_version && status.slots.on_time + status.slots.late > 0);
            }
            if started_count == session_count && ready_count as f64 >= options.ready_share * session_count as f64 {
                return Ok(());
            }
            let now = read_clock().time;
            if now - start > timeout {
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
        self.stop.store(true, Ordering::Relaxed);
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
