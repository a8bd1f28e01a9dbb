//! `cluster`: all roles as background processes.

mod creation;
mod status;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use blindlist_api::ProcessName;
use blindlist_deploy::config::{AgentFile, read_toml};
use blindlist_launcher::{ClusterError, LocalCluster};
use blindlist_protocol::Operator;
use blindlist_runtime::count_cpus;
use blindlist_service::ProcessState;
use clap::Subcommand;

use self::creation::CreationArguments;
use super::export::OperatorArgument;
use super::init::describe_restore;
use crate::capacity::check_link_cpus;
use crate::output::{print_line, print_progress};
use blindlist_agent::FIND_PATH;
use blindlist_service::signals::watch_interrupts;

#[derive(Subcommand)]
pub enum Command {
    /// Start every role and one agent on loopback, creating DIR if needed, and wait until a check can be answered
    Up {
        /// The cluster directory
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        wait: WaitArguments,
        #[command(flatten)]
        creation: Box<CreationArguments>,
    },
    /// Write keys and configuration without starting anything, for loopback or for separate machines
    Generate {
        /// The cluster directory to create
        #[arg(long)]
        dir: PathBuf,
        /// A TOML file that assigns every process to a host
        #[arg(long, value_name = "FILE", requires = "base_port")]
        placement: Option<PathBuf>,
        #[command(flatten)]
        creation: Box<CreationArguments>,
    },
    /// Show every process and the saved version
    Status {
        #[command(flatten)]
        target: TargetArguments,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Start the processes that are not running
    Start {
        #[command(flatten)]
        target: TargetArguments,
        /// Keep the data directories under this directory
        #[arg(long, value_name = "PATH")]
        data_root: Option<PathBuf>,
        /// Wait until the processes are ready; the default unless --host or NAME is given or a process is paused
        #[arg(long)]
        wait: bool,
        /// Return once the processes have started
        #[arg(long, conflicts_with = "wait")]
        no_wait: bool,
        #[command(flatten)]
        timeout: WaitArguments,
        /// Start only these processes, such as a-worker-0
        #[arg(value_name = "NAME")]
        names: Vec<ProcessName>,
    },
    /// Declare a restore while the stores and publishers are stopped; their next start begins the new history
    Restore {
        /// The cluster directory
        #[arg(long)]
        dir: PathBuf,
        /// The backup, from `export --seed-file` [default: the newest version in the stores' directories]
        #[arg(long, value_name = "FILE")]
        seed: Option<PathBuf>,
        /// Restore it although a store or publisher has a later version
        #[arg(long)]
        discard_later_versions: bool,
    },
    /// Add a worker to each operator's running pool, with its share of frontends; prints the new processes
    AddMachine {
        #[command(flatten)]
        pool: PoolArguments,
        /// The index of the pool's cell
        #[arg(long, value_name = "INDEX", default_value_t = 0)]
        cell: usize,
    },
    /// Remove a worker from each operator's running pool, with its share of frontends; prints the removed processes
    RemoveMachine {
        #[command(flatten)]
        pool: PoolArguments,
        /// The index of the worker [default: the highest]
        #[arg(long, value_name = "INDEX")]
        worker: Option<usize>,
    },
    /// Stop the processes; the data stays
    Down {
        #[command(flatten)]
        target: TargetArguments,
        /// Stop only these processes
        #[arg(value_name = "NAME")]
        names: Vec<ProcessName>,
    },
}

#[derive(clap::Args)]
pub struct TargetArguments {
    /// The cluster directory
    #[arg(long)]
    dir: PathBuf,
    /// Only the processes that the placement puts on this host
    #[arg(long, value_name = "NAME")]
    host: Option<String>,
}

#[derive(clap::Args)]
pub struct WaitArguments {
    /// The longest wait for the processes to be ready
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    timeout: u32,
}

#[derive(clap::Args)]
pub struct PoolArguments {
    /// The cluster directory
    #[arg(long)]
    dir: PathBuf,
    /// Change only this operator's pool
    #[arg(long, value_enum)]
    operator: Option<OperatorArgument>,
    #[command(flatten)]
    wait: WaitArguments,
}

impl PoolArguments {
    /// Prints the names that `change_pool` returns for each selected operator.
    fn change_pools(
        &self,
        change_pool: impl Fn(&mut LocalCluster, Operator, Duration) -> Result<Vec<ProcessName>, ClusterError>,
    ) -> Result<()> {
        let mut cluster = LocalCluster::open(&self.dir)?;
        cluster.set_interrupt_flag(watch_interrupts()?);
        let selected = self.operator.map(|argument| Operator::BOTH[argument as usize]);
        for operator in Operator::BOTH.into_iter().filter(|&operator| selected.is_none_or(|other| other == operator)) {
            change_pool(&mut cluster, operator, self.wait.get_timeout())?.into_iter().try_for_each(print_line)?;
        }
        Ok(())
    }
}

impl TargetArguments {
    fn open_cluster(&self) -> Result<LocalCluster> {
        let mut cluster = LocalCluster::open(&self.dir)?;
        self.host.as_deref().map_or(Ok(()), |host| cluster.select_host(host))?;
        Ok(cluster)
    }
}

impl WaitArguments {
    fn get_timeout(&self) -> Duration {
        Duration::from_secs(self.timeout.into())
    }
}

pub fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Up { dir, wait, creation } => start_cluster(dir, &creation, wait.get_timeout())?,
        Command::Generate { dir, placement, creation } => {
            let cluster =
                creation.create_cluster(&dir, placement.as_deref().map(read_toml).transpose()?, |_| Ok(()))?;
            print_line(format_args!("generated {} processes in {}", cluster.get_process_names().len(), dir.display()))?;
        }
        Command::Status { target, json } => status::print_status(&target.open_cluster()?.get_status(), json)?,
        Command::Start { target, data_root, wait, no_wait, timeout, names } => {
            let cluster = target.open_cluster()?;
            data_root.map_or(Ok(()), |path| cluster.set_data_root(&path))?;
            let started = if names.is_empty() { cluster.start_all()? } else { cluster.start_processes(&names)? };
            print_progress(format_args!("started {} processes", started.len()));
            // Readiness may depend on processes that this command does not start or resume.
            let has_paused_process =
                cluster.get_process_names().into_iter().any(|name| cluster.get_state(name) == ProcessState::Paused);
            let is_whole_cluster = target.host.is_none() && names.is_empty() && !has_paused_process;
            if wait || (is_whole_cluster && !no_wait) {
                let names = if names.is_empty() { cluster.get_process_names() } else { names };
                cluster.wait_for_processes(&names, timeout.get_timeout())?;
            } else {
                cluster.wait_until_listening(&started, timeout.get_timeout())?;
            }
        }
        Command::Restore { dir, seed, discard_later_versions } => {
            let cluster = LocalCluster::open(&dir)?;
            let seed_file = match seed {
                Some(path) => std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?,
                None => cluster.get_store_directories(None)?.read_seed_file(None)?,
            };
            let declaration = cluster.restore_version(&seed_file, discard_later_versions)?;
            print_line(format_args!("declared {}", describe_restore(&declaration)))?;
        }
        Command::AddMachine { pool, cell } => {
            pool.change_pools(|cluster, operator, timeout| cluster.add_machine(operator, cell, timeout))?;
        }
        Command::RemoveMachine { pool, worker } => {
            pool.change_pools(|cluster, operator, timeout| cluster.remove_machine(operator, worker, timeout))?;
        }
        Command::Down { target, names } => {
            let cluster = target.open_cluster()?;
            cluster.stop_processes(&if names.is_empty() { cluster.get_process_names() } else { names })?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn start_cluster(directory: PathBuf, creation: &CreationArguments, timeout: Duration) -> Result<()> {
    let is_new = !LocalCluster::is_cluster_directory(&directory);
    let mut cluster = if is_new {
        creation.create_cluster(&directory, None, |spec| check_link_cpus(spec, count_cpus()))?
    } else {
        LocalCluster::open(&directory)?
    };
    if !is_new {
        print_progress(
            "using the stored data; the options for a new cluster have no effect, and `publish` changes the list",
        );
    }
    cluster.set_interrupt_flag(watch_interrupts()?);
    let mut started = Vec::new();
    let result = cluster.start_all().and_then(|names| {
        print_progress(format_args!("started {} processes; waiting until they are ready", names.len()));
        started = names;
        cluster.wait_until_ready(timeout)
    });
    if let Err(error) = result {
        cluster.stop_processes(&started)?;
        if is_new {
            // Otherwise a second attempt would ignore its corrected options.
            cluster.discard_files();
        }
        return Err(error.into());
    }
    let agent_file = AgentFile::read(&cluster.get_config_path(ProcessName::Agent)).ok();
    if let Some(address) = agent_file.and_then(|file| file.safe_browsing_address) {
        print_progress(format_args!("Safe Browsing API: http://{address}{FIND_PATH}"));
    }
    let version = cluster.get_status().saved_version.unwrap_or_default();
    print_progress(format_args!("ready at version {version}; try: blindlist check --dir {} URL", directory.display()));
    Ok(())
}
