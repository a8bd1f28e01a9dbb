//! What every long-running process has: sockets, signal handlers and a management endpoint.

#![forbid(unsafe_code)]

mod connections;
mod http;
mod local_api;
mod long_query;
mod management;
mod metrics;
mod page_guard;
mod process;
pub mod signals;
mod tls;
mod uploads;

use std::io::IsTerminal;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use blindlist_api::ProcessName;
use blindlist_runtime::{
    Driver, DriverCounters, Node, PartitionSwitch, SocketIndex, abort_on_panic, count_cpus, raise_thread_priority,
    restore_thread_priority,
};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::Handle;
use tokio::signal::unix::SignalKind;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::fmt::MakeWriter;

pub use self::connections::RequestGuard;
pub use self::http::{HttpConnection, serve_http};
pub use self::local_api::{LocalConnection, serve_local_api};
pub use self::long_query::LongQuery;
pub use self::management::StatusSource;
pub use self::metrics::{Metric, Metrics};
pub use self::page_guard::check_request_source;
pub use self::process::{OWNER_VARIABLE, ProcessIdentity, ProcessState};
pub use self::tls::TlsAcceptor;
pub use self::uploads::UploadLimit;
use crate::signals::{handle_signal, start_runtime, watch_interrupts_on};

const MAX_QUEUED_LOG_LINES: usize = 1024;
const CPUS_PER_SEND_THREAD: usize = 4;
/// They keep up with a worker's link thread, even without offload (journal/link-throughput.md).
const MAX_SEND_THREADS: usize = 4;
const OWNER_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Linux's `SIGURG`, for which Tokio has no constructor.
#[cfg(feature = "fault-injection")]
const PARTITION_SIGNAL: SignalKind = SignalKind::from_raw(rustix::process::Signal::URG.as_raw());

/// Owns a [`Node`]'s UDP driver, Tokio handle and stop flag.
pub struct Service {
    name: ProcessName,
    driver: Driver,
    runtime: Handle,
    stop_flag: Arc<AtomicBool>,
}

impl Service {
    /// Disables core dumps, installs the signal handlers and binds the UDP sockets.
    pub fn new(name: ProcessName, addresses: &[SocketAddr], partition_file: Option<PathBuf>) -> Result<Self> {
        // A core dump would hold a server's keys or a user's URLs.
        setrlimit(Resource::Core, Rlimit { current: Some(0), ..getrlimit(Resource::Core) })?;
        let runtime = start_runtime()?;
        let stop_flag = watch_interrupts_on(&runtime)?;
        let driver = Driver::bind(addresses)?;
        #[cfg(not(feature = "fault-injection"))]
        if partition_file.is_some() {
            tracing::warn!("ignoring partition_file: this build has no fault injection");
        }
        #[cfg(feature = "fault-injection")]
        if let Some(path) = partition_file {
            let switch = driver.get_partition_switch();
            let update_switch = move || switch.set_partitioned(path.exists());
            handle_signal(&runtime, PARTITION_SIGNAL, update_switch.clone())?;
            // On the handler's thread, so that an older reading cannot overwrite a newer one.
            runtime.block_on(runtime.spawn(async move { update_switch() }))?;
        }
        let service = Self { name, driver, runtime, stop_flag };
        service.watch_owner()?;
        Ok(service)
    }

    /// See [`Driver::add_low_priority_queue`]. Where the system refuses that, all datagrams share one queue.
    pub fn add_low_priority_queue(&mut self, socket: SocketIndex, priority_mask: u8) {
        if let Err(error) = self.driver.add_low_priority_queue(socket, priority_mask) {
            tracing::warn!("cannot queue handshakes separately, so many joining clients may delay others: {error}");
        }
    }

    /// See [`Driver::enable_shedding`].
    pub fn enable_shedding(&mut self, socket: SocketIndex) -> Result<()> {
        self.driver.enable_shedding(socket).context("cannot enable receive timestamps")
    }

    /// See [`Driver::set_max_send_threads`]. A process with few CPUs has too little traffic to gain from them.
    pub fn enable_send_threads(&mut self) {
        self.driver.set_max_send_threads((count_cpus() / CPUS_PER_SEND_THREAD).min(MAX_SEND_THREADS));
    }

    /// Calls `handler`, off the link thread, after each `SIGHUP`.
    pub fn handle_reload(&self, handler: impl FnMut() + Send + 'static) -> Result<()> {
        handle_signal(&self.runtime, SignalKind::hangup(), handler)
    }

    /// Serves the management endpoint at `address`, by default a free loopback port.
    pub fn serve_management(
        &self,
        address: Option<SocketAddr>,
        source: StatusSource<impl serde::Serialize + 'static>,
    ) -> Result<()> {
        let address = address.unwrap_or((Ipv4Addr::LOCALHOST, 0).into());
        let mut router = management::create_router(self.name, &self.driver, source);
        // An agent shares its machine with a browser.
        if self.name == ProcessName::Agent && address.ip().is_loopback() {
            router = router.layer(axum::middleware::map_request(management::reject_web_pages));
        }
        let address = management::serve_router(&self.runtime, address, router)
            .with_context(|| format!("cannot bind management_address {address}"))?;
        let addresses = self.driver.local_addresses();
        let sockets = if addresses.is_empty() { String::new() } else { format!("UDP {addresses:?}, ") };
        tracing::info!("{} started: {sockets}management http://{address}/status", self.name);
        Ok(())
    }

    /// Runs `node` on this thread until a signal stops it. `between_steps` must be quick and independent of demand.
    pub fn run_node<N: Node>(mut self, node: &mut N, between_steps: impl FnMut(&mut N)) -> Result<()> {
        // Last, because threads that this one starts would inherit the priority.
        let is_real_time = raise_thread_priority();
        if !is_real_time {
            tracing::info!("real-time scheduling is not permitted; sends may be late while all CPUs are busy");
        }
        let result = self.run_steps(node, between_steps);
        // The flush of the log spins until the log's thread has run, which a real-time thread prevents on its CPU.
        if is_real_time {
            restore_thread_priority();
        }
        result.inspect(|()| tracing::info!("{} stopped", self.name))
    }

    fn run_steps<N: Node>(&mut self, node: &mut N, mut between_steps: impl FnMut(&mut N)) -> Result<()> {
        while !self.stop_flag.load(Ordering::Relaxed) {
            self.driver.run_once(node).context("the socket driver failed")?;
            if let Some(reason) = node.get_exit_reason() {
                bail!(reason);
            }
            between_steps(node);
        }
        Ok(())
    }

    /// Returns what the management endpoint reports and the partition signal sets, for a node with its own driver.
    pub fn get_driver_state(&self) -> (Arc<DriverCounters>, PartitionSwitch) {
        (self.driver.get_counters(), self.driver.get_partition_switch())
    }

    /// Returns the flag that a signal sets. The thread that created the service is unparked then.
    pub fn into_stop_flag(self) -> Arc<AtomicBool> {
        self.stop_flag
    }

    fn watch_owner(&self) -> Result<()> {
        let Ok(pid) = std::env::var(OWNER_VARIABLE) else { return Ok(()) };
        let owner = pid.parse().ok().and_then(ProcessIdentity::find);
        let owner =
            owner.with_context(|| format!("{OWNER_VARIABLE} is {pid:?}; expected the pid of a running process"))?;
        let (stop_flag, thread) = (Arc::clone(&self.stop_flag), std::thread::current());
        self.runtime.spawn(async move {
            while owner.get_state() != ProcessState::Stopped {
                tokio::time::sleep(OWNER_POLL_INTERVAL).await;
            }
            stop_flag.store(true, Ordering::Relaxed);
            thread.unpark();
        });
        Ok(())
    }
}

/// Runs `body` on a new thread called `name`. Its panic aborts the process.
pub fn spawn_thread(name: &str, body: impl FnOnce() + Send + 'static) -> Result<()> {
    std::thread::Builder::new()
        .name(name.into())
        .spawn(|| abort_on_panic(body))
        .with_context(|| format!("cannot start thread {name}"))?;
    Ok(())
}

/// Sends log lines to standard error, from the level in `BLINDLIST_LOG`.
pub fn start_logging() {
    install_subscriber(std::io::stderr);
}

/// Like [`start_logging`], for a process with links: a thread writes the lines, and a full queue drops them.
///
/// Dropping the result writes the queued lines.
pub fn start_queued_logging() -> WorkerGuard {
    let (writer, guard) =
        NonBlockingBuilder::default().buffered_lines_limit(MAX_QUEUED_LOG_LINES).finish(std::io::stderr());
    install_subscriber(writer);
    guard
}

fn install_subscriber(writer: impl for<'a> MakeWriter<'a> + Send + Sync + 'static) {
    let level = std::env::var("BLINDLIST_LOG").ok().and_then(|level| level.parse().ok());
    tracing_subscriber::fmt()
        .with_writer(writer)
        .with_ansi(std::io::stderr().is_terminal())
        .with_max_level(level.unwrap_or(tracing::Level::INFO))
        .with_target(false)
        .log_internal_errors(false)
        .init();
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use blindlist_runtime::{ExitReason, Now, Time, Transmit};

    use super::*;

    #[test]
    fn thread_has_its_normal_policy_once_its_node_has_ended() {
        struct ExitingNode;
        impl Node for ExitingNode {
            fn handle_datagram(&mut self, _: Now, _: SocketIndex, _: SocketAddr, _: &mut [u8]) {}
            fn handle_timeout(&mut self, _: Now, _: &mut dyn Transmit) {}
            fn get_next_deadline(&self) -> Time {
                Time(0)
            }
            fn get_exit_reason(&self) -> Option<ExitReason> {
                Some(ExitReason::Permanent("planted".into()))
            }
        }
        let service = Service {
            name: ProcessName::Agent,
            driver: Driver::bind(&[(Ipv4Addr::LOCALHOST, 0).into()]).unwrap(),
            runtime: start_runtime().unwrap(),
            stop_flag: Arc::default(),
        };
        assert_eq!(service.run_node(&mut ExitingNode, |_| ()).unwrap_err().to_string(), "planted");
        // proc_pid_stat(5) numbers the fields after the name from 3. Field 40 is the real-time priority.
        let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        assert_eq!(stat.rsplit_once(')').unwrap().1.split_whitespace().nth(40 - 3), Some("0"));
    }

    #[test]
    fn panic_of_a_service_thread_aborts_the_process() {
        const CHILD_VARIABLE: &str = "BLINDLIST_TEST_PANIC";
        if std::env::var_os(CHILD_VARIABLE).is_some() {
            setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
            spawn_thread("failing", || panic!("planted")).unwrap();
            return std::thread::sleep(Duration::from_secs(30));
        }
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        let status = command.arg("panic_of_a_service_thread").env(CHILD_VARIABLE, "1").output().unwrap().status;
        assert_eq!(status.signal(), Some(rustix::process::Signal::ABORT.as_raw()));
    }
}
