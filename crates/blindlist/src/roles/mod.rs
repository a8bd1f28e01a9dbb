//! The server roles as foreground processes.

// The link thread may run at real-time priority, where a channel's spinning starves the thread that it waits for.
#![deny(clippy::disallowed_methods)]

mod health;
mod metrics;
mod operator;
mod publisher;
mod publisher_socket;
mod run_marker;

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use blindlist_api::config::{format_restart_warning, list_changed_keys, read_text};
use blindlist_api::management::Health;
use blindlist_deploy::config::{LoadedNode, NodeFile, get_reload_request_file};
use blindlist_deploy::reports::{RoleReport, ServerReport};
use blindlist_protocol::{Delegation, Digest, NodeConfig, NodeSecret, ProfileListing, Role, Signed, Trust};
use blindlist_runtime::{FileDisk, Node, Now, OsRandom, Priority, ThreadExecutor, read_clock};
use blindlist_server::{KeyStatus, Resources};
use blindlist_service::{Service, StatusSource, spawn_thread};

use self::health::{ProcessMonitor, spawn_health_logger};
pub use self::operator::{WorkerArguments, run_frontend, run_store, run_worker};
pub use self::publisher::run_publisher;
use self::run_marker::RunMarker;

/// The link thread takes status snapshots on a timer, so that management requests do not affect its timing.
const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(100);
const RELOAD_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The keys of a node's file whose paths a reload may change, because it reads the files that they name.
const KEYS_COMPARED_BY_CONTENTS: [&str; 8] = [
    "publisher.popular_sites_file",
    "secret_file",
    "trust_file",
    "replication_file",
    "topology_file",
    "directory_file",
    "peer_directory_file",
    "certificate_file",
];

#[derive(clap::Args)]
pub struct NodeArguments {
    /// The node's TOML configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Use this directory instead of the file's data_directory
    #[arg(long, value_name = "DIR")]
    data_directory: Option<PathBuf>,
}

/// Runs the role that the secret file is delegated to.
pub fn run_node(arguments: NodeArguments) -> Result<()> {
    match NodeFile::load(&arguments.config)?.config.node.role {
        Role::Publisher => run_publisher(arguments),
        Role::Store => run_store(arguments),
        Role::Worker => run_worker(arguments.into()),
        Role::Frontend => run_frontend(arguments),
    }
}

/// A server state machine, as its process manages it.
trait ManagedNode: Node {
    type Status: Clone + Send + Sync + 'static;

    fn create_snapshot(&self, now: Now) -> Self::Status;

    fn get_health(status: &Self::Status) -> Health;

    fn get_key_status(&self) -> KeyStatus;

    fn apply_config(&mut self, config: &NodeConfig, secret: &NodeSecret, now: Now) -> Result<()>;
}

/// What the status shows of the configuration that a node runs.
#[derive(Clone)]
struct AppliedConfig {
    delegation: Signed<Delegation>,
    link_profiles: ProfileListing,
}

impl AppliedConfig {
    fn new(loaded: &LoadedNode) -> Self {
        Self { delegation: loaded.secret.delegation.clone(), link_profiles: loaded.config.get_profile_listing() }
    }
}

/// The configuration that the link thread has yet to apply.
type NewConfig = Arc<Mutex<Option<LoadedNode>>>;

/// Reads the further files of a role during a reload, outside the link thread. An error refuses the reload.
type ReloadHook = Arc<dyn Fn(&NodeFile) -> Result<()> + Send + Sync>;

/// A process between reading its configuration and running its node.
struct NodeProcess {
    loaded: LoadedNode,
    trust: Trust,
    service: Service,
    new_config: NewConfig,
    config_path: PathBuf,
}

impl NodeProcess {
    /// Validates the configuration, and then takes the sockets and the data directory.
    fn open(arguments: NodeArguments, role: Role) -> Result<(Self, Resources)> {
        Self::open_with_reload_hook(arguments, role, Arc::new(|_| Ok(())))
    }

    fn open_with_reload_hook(
        arguments: NodeArguments,
        role: Role,
        reload_hook: ReloadHook,
    ) -> Result<(Self, Resources)> {
        // A frontend reuses large buffers in every tick. The other roles need far larger ones for a large version.
        if role != Role::Frontend {
            blindlist_runtime::fix_mmap_threshold();
        }
        let mut loaded = NodeFile::load(&arguments.config)?;
        let trust = loaded.config.create_trust()?;
        loaded.config.validate(&trust, role, &loaded.secret, read_clock().unix_seconds)?;
        let addresses = loaded.get_bind_addresses()?;
        let initial_file = loaded.file.clone();
        let LoadedNode { file, config, .. } = &mut loaded;
        let service = Service::new(config.node.into(), &addresses, file.partition_file.clone())?;
        if let Some(data_directory) = arguments.data_directory {
            file.data_directory = data_directory;
        }
        let resources = Resources {
            disk: Arc::new(FileDisk::open(&file.data_directory).context("cannot open data_directory")?),
            disk_executor: Arc::new(ThreadExecutor::new("disk", Priority::Background)),
            compute_executor: Arc::new(ThreadExecutor::new("compute", Priority::Background)),
            random: Box::new(OsRandom),
        };
        // Before the node reads its data: without a handler, a `SIGHUP` would end the process.
        let new_config =
            watch_config(&service, arguments.config.clone(), loaded.config.clone(), initial_file, reload_hook)?;
        Ok((Self { loaded, trust, service, new_config, config_path: arguments.config }, resources))
    }

    /// Runs `node` until a signal stops it. The link thread calls `between_steps`, and each status request
    /// `create_role_report`.
    fn run<N: ManagedNode>(
        self,
        mut node: N,
        mut between_steps: impl FnMut(&mut N),
        create_role_report: impl Fn(N::Status) -> RoleReport + Send + Sync + 'static,
    ) -> Result<()> {
        let create_snapshot = |node: &N, applied: &AppliedConfig, now: Now| {
            Arc::new((now.time, node.create_snapshot(now), node.get_key_status(), applied.clone()))
        };
        let mut applied = AppliedConfig::new(&self.loaded);
        let snapshot = Arc::new(Mutex::new(create_snapshot(&node, &applied, read_clock())));
        let shared_snapshot = Arc::clone(&snapshot);
        let generation = self.trust.generation().clone();
        let monitor = ProcessMonitor { config_path: self.config_path };
        let marker = RunMarker::create(&self.loaded.file.data_directory);
        let follows_crash = marker.follows_crash;
        let read_state = Arc::new(move || {
            let snapshot =
                Arc::clone(&shared_snapshot.lock().expect("the snapshot lock is held only to copy a pointer"));
            let (time, status, keys, _) = &*snapshot;
            (monitor.check_health(N::get_health(status), keys, *time), snapshot)
        });
        let read_logged_state = Arc::clone(&read_state);
        spawn_health_logger(move || read_logged_state().0);
        let create_report = Box::new(move || {
            let (health, snapshot) = read_state();
            let role = create_role_report(snapshot.1.clone());
            let generation = generation.number;
            let KeyStatus { delegation_not_after, statement_serials: key_statement_serials, .. } = snapshot.2;
            (
                health,
                ServerReport {
                    generation,
                    delegation_not_after,
                    delegation: snapshot.3.delegation.clone(),
                    link_profiles: snapshot.3.link_profiles,
                    key_statement_serials,
                    follows_crash,
                    role,
                },
            )
        });
        let source = StatusSource { create_report, add_metrics: metrics::add_server_metrics };
        self.service.serve_management(self.loaded.file.management_address, source)?;
        let mut next_snapshot_time = read_clock().time;
        self.service.run_node(&mut node, |node| {
            between_steps(node);
            let now = read_clock();
            if now.time < next_snapshot_time {
                return;
            }
            next_snapshot_time = now.time + SNAPSHOT_INTERVAL;
            if let Some(loaded) = self.new_config.try_lock().ok().and_then(|mut config| config.take()) {
                let result = node.apply_config(&loaded.config, &loaded.secret, now);
                log_reload_result(result.map(|()| applied = AppliedConfig::new(&loaded)));
            }
            if let Ok(mut snapshot) = snapshot.try_lock() {
                *snapshot = create_snapshot(node, &applied, now);
            }
        })
    }
}

/// Reads the configuration at `path` and its secret after each `SIGHUP` or reload request. The node validates them.
fn watch_config(
    service: &Service,
    path: PathBuf,
    initial: NodeConfig,
    initial_file: NodeFile,
    reload_hook: ReloadHook,
) -> Result<NewConfig> {
    let new_config = NewConfig::default();
    let output = Arc::clone(&new_config);
    let request_path = get_reload_request_file(&path);
    let initial_certificate = hash_certificate(&initial_file);
    let load_config = move || -> Result<()> {
        let loaded = NodeFile::load(&path)?;
        initial.check_reload(&loaded.config)?;
        reload_hook(&loaded.file)?;
        let mut changed_keys = list_changed_keys(&initial_file, &loaded.file, &KEYS_COMPARED_BY_CONTENTS);
        changed_keys.extend((hash_certificate(&loaded.file) != initial_certificate).then(|| "certificate_file".into()));
        // The rest is still adopted, since it may renew or revoke a key.
        format_restart_warning(&changed_keys).inspect(|warning| tracing::warn!("{warning}"));
        *output.lock().expect("the lock is held only to move a configuration") = Some(loaded);
        Ok(())
    };
    let reload_config = move || load_config().unwrap_or_else(|error| log_reload_result(Err(error)));
    service.handle_reload(reload_config.clone())?;
    // A request that exists at the start may be newer than the configuration that has been read.
    let mut handled_request = None;
    spawn_thread("reload", move || {
        loop {
            let request = std::fs::read(&request_path).ok();
            if request.is_some() && request != handled_request {
                reload_config();
                handled_request = request;
            }
            std::thread::sleep(RELOAD_POLL_INTERVAL);
        }
    })?;
    Ok(new_config)
}

fn hash_certificate(file: &NodeFile) -> Option<Digest> {
    Some(Digest::compute(read_text(file.certificate_file.as_ref()?).unwrap_or_default().as_bytes()))
}

fn log_reload_result(result: Result<()>) {
    match result {
        Ok(()) => tracing::info!("reloaded the configuration"),
        Err(error) => tracing::warn!("kept the previous configuration: {error:#}"),
    }
}
