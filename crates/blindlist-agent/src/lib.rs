//! The agent: one client that holds its links from boot to shutdown and answers local programs.

mod api;
mod backlog;
mod canary;
mod native_messaging;
mod safe_browsing;
mod status;

use std::num::NonZeroU32;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use blindlist_api::ProcessName;
use blindlist_api::config::{AgentFile, format_restart_warning, list_changed_keys, read_toml};
use blindlist_client::{Client, ClientConfig, ClientOptions, StartError, read_clock};

use self::canary::Canary;
pub use self::native_messaging::relay_messages;
pub use self::safe_browsing::FIND_PATH;
use self::safe_browsing::{InheritedSocket, Listener};
use blindlist_service::{Service, StatusSource};

/// Without a `SIGHUP`, the configuration is read this often, or once in a tick if that is longer.
const MIN_RELOAD_INTERVAL: Duration = Duration::from_secs(5);
const DEFAULT_UPDATE_INTERVAL_MS: u32 = 30 * 60_000;

/// The command line of an agent.
#[derive(clap::Args)]
pub struct Arguments {
    /// The agent's TOML configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

/// Runs the agent until a signal stops it.
pub fn run_agent(arguments: Arguments) -> Result<()> {
    blindlist_runtime::fix_mmap_threshold();
    let file = AgentFile::read(&arguments.config)?;
    let (config, initial_file) = (read_client_config(&file)?, file.clone());
    let mut listener = Listener::open(&file)?;
    let inherited_socket = listener.as_mut().and_then(Listener::take_inherited_socket);
    let service = Service::new(ProcessName::Agent, &[], file.partition_file.clone())?;
    let reload_flag = Arc::new(AtomicBool::new(false));
    let (handler_flag, main_thread) = (Arc::clone(&reload_flag), std::thread::current());
    service.handle_reload(move || {
        handler_flag.store(true, Ordering::Relaxed);
        main_thread.unpark();
    })?;
    let options = create_client_options(&file);
    let start_client = |options| {
        let (counters, partition) = service.get_driver_state();
        Client::start_in_daemon(&config, options, counters, partition)
    };
    let canary_options = file.canary.is_some().then(|| canary::create_client_options(&options));
    let client = start_client(options)?;
    let canary_client = canary_options.map(start_client).transpose()?;
    let clients = Vec::from_iter([&client].into_iter().chain(&canary_client));
    let checker = client.checker();
    api::serve_checks(&file.api_socket, checker.clone())?;
    if let Some(listener) = listener {
        let timeout = file.safe_browsing_timeout_ms.map(|timeout_ms| Duration::from_millis(timeout_ms.into()));
        safe_browsing::serve_safe_browsing(listener, timeout, checker.clone())?;
    }
    let canary = file.canary.zip(canary_client.as_ref());
    let canary = canary.map(|(section, client)| Canary::start(section, client.checker().clone())).transpose()?;
    let status_checker = checker.clone();
    let create_report = Box::new(move || status::create_report(&status_checker, canary.as_ref()));
    let source = StatusSource { create_report, add_metrics: status::add_agent_metrics };
    service.serve_management(file.management_address, source)?;
    let (stop_flag, mut reload_error) = (service.into_stop_flag(), None);
    let update_interval_ms = file.filter_update_interval_ms.map_or(DEFAULT_UPDATE_INTERVAL_MS, NonZeroU32::get);
    let update_interval = Duration::from_millis(update_interval_ms.into());
    let mut update_time = read_clock().time + update_interval;
    loop {
        let reload_interval = MIN_RELOAD_INTERVAL.max(checker.get_link_profile().request_interval());
        std::thread::park_timeout(reload_interval.min(update_time - read_clock().time));
        if read_clock().time >= update_time {
            clients.iter().for_each(|client| client.checker().update_prefilter());
            update_time = read_clock().time + update_interval;
        }
        if stop_flag.load(Ordering::Relaxed) {
            tracing::info!("agent stopped");
            return Ok(());
        }
        ensure!(clients.iter().all(|client| client.is_running()), "a thread of the client has ended");
        let is_requested = reload_flag.swap(false, Ordering::Relaxed);
        let error = match reload_config(&clients, &arguments.config, &initial_file) {
            Ok(keys) => format_restart_warning(&keys),
            Err(error) if matches!(error.downcast_ref(), Some(StartError::NeedsNewClient)) => {
                tracing::info!("restarting: {error}");
                drop((client, canary_client));
                return restart_process(inherited_socket);
            }
            Err(error) => Some(format!("kept the previous configuration: {error:#}")),
        };
        if let Some(error) = error.as_ref().filter(|_| is_requested || error != reload_error) {
            tracing::warn!("{error}");
        }
        reload_error = error;
    }
}

fn create_client_options(file: &AgentFile) -> ClientOptions {
    let default_directory = || std::env::var_os("STATE_DIRECTORY").map(PathBuf::from);
    ClientOptions {
        state_directory: file.state_directory.clone().or_else(default_directory),
        filter_sources: file.filter_source.iter().chain(&file.filter_mirrors).cloned().collect(),
        bind_address: file.bind_address,
        disable_links: file.disable_links,
        proxy: file.proxy.clone(),
        ..ClientOptions::default()
    }
}

/// Starts the same command line in this process, since the APIs and their limits follow from the client's deployment.
fn restart_process(socket: Option<InheritedSocket>) -> Result<()> {
    let mut arguments = std::env::args_os();
    let mut command = Command::new(arguments.next().context("the command line has no program")?);
    socket.iter().try_for_each(|socket| socket.pass_to_command(&mut command))?;
    Err(command.args(arguments).exec()).context("cannot restart the agent")
}

fn read_client_config(file: &AgentFile) -> Result<ClientConfig> {
    let config: ClientConfig = read_toml(&file.client_file)?;
    let has_prefilter = config.trust.generation.get_unverified().prefilter_bits.is_some();
    ensure!(
        !has_prefilter || file.filter_source.is_some(),
        "the deployment has a prefilter, so filter_source is required"
    );
    Ok(config)
}

/// Returns the keys that differ from `initial_file` and need a restart.
fn reload_config(clients: &[&Client], config_path: &Path, initial_file: &AgentFile) -> Result<Vec<String>> {
    let file = AgentFile::read(config_path)?;
    let config = read_client_config(&file)?;
    let changed_keys = list_changed_keys(initial_file, &file, &["client_file", "filter_source", "filter_mirrors"]);
    let sources = create_client_options(&file).filter_sources;
    clients.iter().try_for_each(|client| client.update_config(&config, Some(sources.clone())))?;
    Ok(changed_keys)
}
