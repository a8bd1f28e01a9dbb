//! The roles of an operator.

use std::num::NonZeroUsize;
use std::sync::Arc;

use anyhow::{Context, Result};
use blindlist_api::management::{Health, NotReadyCause};
use blindlist_deploy::config::NodeFile;
use blindlist_deploy::reports::RoleReport;
use blindlist_protocol::messages::client::ClientLayout;
use blindlist_protocol::{NodeConfig, NodeSecret, Role};
use blindlist_publisher::get_store_health;
use blindlist_runtime::{
    Now, Priority, StreamLimits, StreamNode, ThreadExecutor, count_cpus, lower_thread_priority, pin_thread_to_next_cpu,
    read_clock,
};
use blindlist_scan::Scanner;
use blindlist_server::{Frontend, FrontendReport, KeyStatus, Store, StoreStatus, Worker, WorkerOptions, WorkerReport};

use super::{ManagedNode, NodeArguments, NodeProcess};
use crate::capacity::report_scan_shortfall;
use crate::machine::select_backend;

#[derive(clap::Args)]
pub struct WorkerArguments {
    #[command(flatten)]
    node: NodeArguments,
    /// Use this many scan threads instead of the file's worker.threads
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
}

impl From<NodeArguments> for WorkerArguments {
    fn from(node: NodeArguments) -> Self {
        Self { node, threads: None }
    }
}

pub fn run_worker(arguments: WorkerArguments) -> Result<()> {
    let (mut process, resources) = NodeProcess::open(arguments.node, Role::Worker)?;
    process.service.enable_send_threads();
    let section = process.loaded.file.worker.clone().unwrap_or_default();
    let backend = select_backend(section.backend.as_deref())?;
    let thread_count = arguments.threads.or(section.threads).map_or_else(count_cpus, NonZeroUsize::get);
    tracing::info!("scanning with backend {backend} on {thread_count} threads");
    // Only a pool's worker has a second batch to scan while a thread that cannot move is preempted.
    let is_pool = process.loaded.config.get_topology()?.settings.get_assignment().is_pool();
    let start_pinned_thread = || {
        lower_thread_priority();
        pin_thread_to_next_cpu();
    };
    let on_thread_start =
        if is_pool && thread_count == count_cpus() { start_pinned_thread } else { lower_thread_priority };
    // Otherwise the pool inherits the priority of its first user, and its work on the table can displace the scan.
    let table_pool = rayon::ThreadPoolBuilder::new().thread_name(|index| format!("table-{index}"));
    table_pool.start_handler(|_| lower_thread_priority()).build_global()?;
    let table_executor = Arc::new(ThreadExecutor::new("table", Priority::Background));
    let options = WorkerOptions {
        backend,
        scanner: Scanner::new(thread_count, on_thread_start),
        table_executor,
        sleep: std::thread::sleep,
    };
    let worker = Worker::new(&process.loaded.config, process.loaded.secret.clone(), resources, options, read_clock())?;
    let generation = process.trust.generation().with_link_profile(&process.trust.get_link_profiles().newest);
    let settings = process.loaded.config.get_cell_settings()?;
    let cpu_count = thread_count.min(count_cpus());
    std::thread::spawn(move || report_scan_shortfall(&generation, &settings, backend, cpu_count));
    process.run(worker, |_| {}, RoleReport::Worker)
}

impl ManagedNode for Worker {
    type Status = WorkerReport;

    fn create_snapshot(&self, now: Now) -> WorkerReport {
        self.get_status(now)
    }

    fn get_health(status: &WorkerReport) -> Health {
        let version = status.held_versions.iter().copied().max();
        let requirements = [
            (status.responsive_store_count > 0, NotReadyCause::NoStoreHeard),
            (status.is_caught_up, NotReadyCause::CatchingUp),
            (!status.is_disk_stalled, NotReadyCause::DiskStalled),
        ];
        Health::from_requirements(version, &requirements)
    }

    fn get_key_status(&self) -> KeyStatus {
        Worker::get_key_status(self)
    }

    fn apply_config(&mut self, config: &NodeConfig, secret: &NodeSecret, now: Now) -> Result<()> {
        Ok(self.reload(config, secret, now)?)
    }
}

pub fn run_frontend(arguments: NodeArguments) -> Result<()> {
    let (mut process, resources) = NodeProcess::open(arguments, Role::Frontend)?;
    process.service.add_low_priority_queue(Frontend::PUBLIC_SOCKET, blindlist_link::FLAG_SEALED);
    process.service.enable_shedding(Frontend::PUBLIC_SOCKET)?;
    process.service.enable_send_threads();
    let frontend = Frontend::new(&process.loaded.config, process.loaded.secret.clone(), resources, read_clock())?;
    let (link_profile, settings) = (process.trust.link_profile(), &process.loaded.config.get_topology()?.settings);
    let requests_per_second = 1000_usize.div_ceil(link_profile.request_interval_ms as usize);
    let limits = StreamLimits {
        // A few percent of networks block UDP.
        max_connections: 4096 + settings.leases_per_group as usize / 8,
        // A client joins at four requests per second, and TCP may deliver those of several seconds at once.
        bytes_per_second: 8 * requests_per_second * ClientLayout::new(link_profile)?.request_shape.get_total_size(),
        idle_timeout: link_profile.get_lease_timeout(),
    };
    let socket = (Frontend::PUBLIC_SOCKET, process.loaded.get_bind_addresses()?[Frontend::PUBLIC_SOCKET]);
    let (certificate, (_, partition)) = (load_certificate(&process.loaded.file)?, process.service.get_driver_state());
    let node = StreamNode::start(frontend, socket, certificate.as_bytes(), limits, partition)?;
    process.run(node, |_| {}, RoleReport::Frontend)
}

/// The default is self-signed. Clients accept any certificate, but a proxy that inspects TLS may not.
fn load_certificate(file: &NodeFile) -> Result<String> {
    if let Some(path) = &file.certificate_file {
        return std::fs::read_to_string(path)
            .with_context(|| format!("cannot read certificate_file {}", path.display()));
    }
    let generated = rcgen::generate_simple_self_signed(["blindlist.invalid".to_owned()])?;
    Ok(generated.cert.pem() + &generated.signing_key.serialize_pem())
}

impl ManagedNode for StreamNode<Frontend> {
    type Status = FrontendReport;

    fn create_snapshot(&self, now: Now) -> FrontendReport {
        FrontendReport { stream_count: self.count_connections(), ..self.node.get_status(now) }
    }

    fn get_health(status: &FrontendReport) -> Health {
        let version = status.versions.iter().map(|version| version.number).max();
        let requirements = [
            (status.spare_shard_count >= 0, NotReadyCause::TooFewWorkers),
            (version.is_some(), NotReadyCause::NoFreshVersion),
            (status.has_answering_workers, NotReadyCause::WorkersNotAnswering),
        ];
        Health::from_requirements(version, &requirements)
    }

    fn get_key_status(&self) -> KeyStatus {
        self.node.get_key_status()
    }

    fn apply_config(&mut self, config: &NodeConfig, secret: &NodeSecret, now: Now) -> Result<()> {
        Ok(self.node.reload(config, secret, now)?)
    }
}

pub fn run_store(arguments: NodeArguments) -> Result<()> {
    let (process, resources) = NodeProcess::open(arguments, Role::Store)?;
    let store = Store::new(&process.loaded.config, process.loaded.secret.clone(), resources, read_clock())?;
    process.run(store, |_| {}, RoleReport::Store)
}

impl ManagedNode for Store {
    type Status = StoreStatus;

    fn create_snapshot(&self, now: Now) -> StoreStatus {
        self.get_status(now)
    }

    fn get_health(status: &StoreStatus) -> Health {
        get_store_health(status)
    }

    fn get_key_status(&self) -> KeyStatus {
        Store::get_key_status(self)
    }

    fn apply_config(&mut self, config: &NodeConfig, secret: &NodeSecret, now: Now) -> Result<()> {
        Ok(self.reload(config, secret, now)?)
    }
}
