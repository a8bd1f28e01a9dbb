//! The roles of an operator.

use std::num::NonZeroUsize;

use anyhow::Result;
use blindlist_cluster::management::Health;
use blindlist_protocol::{NodeConfig, Role};
use blindlist_runtime::{Now, count_cpus, lower_thread_priority, pin_thread_to_next_cpu, read_clock};
use blindlist_scan::Scanner;
use blindlist_server::{Frontend, FrontendReport, Store, StoreStatus, Worker, WorkerOptions, WorkerReport};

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
    let (process, resources) = NodeProcess::open(arguments.node, Role::Worker)?;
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
    let options = WorkerOptions { backend, scanner: Scanner::new(thread_count, on_thread_start) };
    let worker = Worker::new(&process.loaded.config, process.loaded.secret.clone(), resources, options, read_clock())?;
    let config = &process.loaded.config;
    let (generation, settings) =
        (config.trust.generation.get_unverified().clone(), config.get_topology()?.settings.clone());
    let cpu_count = thread_count.min(count_cpus());
    std::thread::spawn(move || report_scan_shortfall(&generation, &settings, backend, cpu_count));
    process.run(worker)
}

impl ManagedNode for Worker {
    type Status = WorkerReport;

    fn create_snapshot(&self, now: Now) -> WorkerReport {
        self.get_status(now)
    }

    fn get_health(status: &WorkerReport) -> Health {
        Health { is_ready: status.is_caught_up, version: status.held_versions.iter().copied().max() }
    }

    fn apply_config(&mut self, config: &NodeConfig, _now: Now) -> Result<()> {
        Ok(self.reload(config)?)
    }
}

pub fn run_frontend(arguments: NodeArguments) -> Result<()> {
    let (process, resources) = NodeProcess::open(arguments, Role::Frontend)?;
    let frontend = Frontend::new(&process.loaded.config, process.loaded.secret.clone(), resources, read_clock())?;
    process.run(frontend)
}

impl ManagedNode for Frontend {
    type Status = FrontendReport;

    fn create_snapshot(&self, now: Now) -> FrontendReport {
        self.get_status(now)
    }

    fn get_health(status: &FrontendReport) -> Health {
        let version = status.versions.iter().map(|version| version.number).max();
        Health { is_ready: version.is_some() && status.spare_shard_count >= 0, version }
    }

    fn apply_config(&mut self, config: &NodeConfig, now: Now) -> Result<()> {
        Ok(self.reload(config, now)?)
    }
}

pub fn run_store(arguments: NodeArguments) -> Result<()> {
    let (process, resources) = NodeProcess::open(arguments, Role::Store)?;
    let store = Store::new(&process.loaded.config, process.loaded.secret.clone(), resources, read_clock())?;
    process.run(store)
}

impl ManagedNode for Store {
    type Status = StoreStatus;

    fn create_snapshot(&self, now: Now) -> StoreStatus {
        self.get_status(now)
    }

    fn get_health(status: &StoreStatus) -> Health {
        let is_ready = status.is_caught_up && (status.is_vouching || status.saved_version.is_none());
        Health { is_ready, version: status.saved_version }
    }

    fn apply_config(&mut self, config: &NodeConfig, now: Now) -> Result<()> {
        Ok(self.reload(config, now)?)
    }
}
