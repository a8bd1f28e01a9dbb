//! A cluster directory: its creation, its contents and its publisher.

mod control;
mod machines;
mod resize;
mod restore;
mod seed;

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use blindlist_api::ProcessName;
use blindlist_api::publisher_api::{PublishOptions, PublishReport, publish_changes};
use blindlist_deploy::StoreDirectories;
use blindlist_deploy::config::{create_invalid_file_error, read_toml};
use blindlist_deploy::reports::RoleReport;
use blindlist_protocol::{ClientConfig, DeploymentSpec, NodeId, Operator, Role, Trust};
use blindlist_server::Edit;
use blindlist_service::ProcessState;
use blindlist_table::Change;

pub use self::resize::Resize;
use crate::error::wrap_file_error;
use crate::generate::write_configuration;
use crate::layout::{ClusterFile, ClusterLayout, FORMAT_VERSION, ProcessEntry};
use crate::{ClusterError, ClusterOptions, InitialList};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A cluster directory and those of its processes that run on this machine.
///
/// All state is in the directory, so any number of values, in any process, may refer to one cluster.
#[derive(Debug)]
pub struct LocalCluster {
    layout: ClusterLayout,
    file: ClusterFile,
    selected_host: Option<String>,
    is_owned: bool,
    interrupt_flag: Arc<AtomicBool>,
}

impl LocalCluster {
    /// Writes keys, configuration and the first version to `directory`. Starts nothing.
    ///
    /// `spec` is used as it is; on loopback, set its `datagram_size` to [`crate::LOOPBACK_DATAGRAM_SIZE`].
    pub fn create(directory: &Path, spec: &DeploymentSpec, options: ClusterOptions) -> Result<Self, ClusterError> {
        let layout =
            ClusterLayout { root: std::path::absolute(directory).map_err(wrap_file_error("resolve", directory))? };
        let existed = directory.exists();
        let _lock = layout.begin_creation()?;
        let write = || {
            let cluster = Self::new(layout.clone(), write_configuration(&layout, spec, &options)?);
            if let InitialList::Changes(changes, metadata_changes) = options.initial_list {
                cluster.write_seed_file(Edit { metadata_changes, ..changes.into() }, &layout.get_seed_file())?;
            }
            layout.finish_creation(&cluster.file).map(|()| cluster)
        };
        write().inspect_err(|_| {
            layout.remove_files();
            if !existed {
                let _ = fs::remove_dir(directory);
            }
        })
    }

    fn new(layout: ClusterLayout, file: ClusterFile) -> Self {
        Self { layout, file, selected_host: None, is_owned: false, interrupt_flag: Arc::default() }
    }

    /// Removes the keys, the configuration and the data of a stopped cluster. The logs stay.
    pub fn discard_files(self) {
        self.layout.remove_files();
    }

    /// Returns whether `directory` holds a cluster.
    pub fn is_cluster_directory(directory: &Path) -> bool {
        ClusterLayout { root: directory.to_owned() }.get_cluster_file().exists()
    }

    /// Opens the cluster in `directory`.
    pub fn open(directory: &Path) -> Result<Self, ClusterError> {
        if !Self::is_cluster_directory(directory) {
            return Err(ClusterError::NotACluster(directory.to_owned()));
        }
        let layout = ClusterLayout { root: directory.canonicalize().map_err(wrap_file_error("resolve", directory))? };
        let file: ClusterFile = read_toml(&layout.get_cluster_file())?;
        if file.format_version != FORMAT_VERSION {
            let message = format!("format_version is {}; expected {FORMAT_VERSION}", file.format_version);
            return Err(create_invalid_file_error(&layout.get_cluster_file(), message).into());
        }
        Ok(Self::new(layout, file))
    }

    /// Makes the processes stop when this value is dropped or this process ends in any way. Call it before starting.
    pub fn stop_on_drop(&mut self) {
        self.is_owned = true;
    }

    /// Makes [`wait_until`](Self::wait_until) fail with [`ClusterError::Interrupted`] once `flag` is set.
    pub fn set_interrupt_flag(&mut self, flag: Arc<AtomicBool>) {
        self.interrupt_flag = flag;
    }

    /// Restricts every operation to the processes that the placement puts on `host`.
    pub fn select_host(&mut self, host: &str) -> Result<(), ClusterError> {
        if !self.file.processes.iter().any(|entry| entry.host.as_deref() == Some(host)) {
            return Err(ClusterError::InvalidRequest(format!("the placement has no process on host {host:?}")));
        }
        self.selected_host = Some(host.to_owned());
        Ok(())
    }

    /// Keeps the data directories under `data_root`, through a symbolic link in the cluster directory.
    pub fn set_data_root(&self, data_root: &Path) -> Result<(), ClusterError> {
        let link = self.layout.get_data_root();
        let target = fs::create_dir_all(data_root).and_then(|()| data_root.canonicalize());
        let target = target.map_err(wrap_file_error("create", data_root))?;
        match link.canonicalize() {
            Ok(current) if current == target => Ok(()),
            Ok(current) => Err(ClusterError::InvalidRequest(format!(
                "the data directories are under {}; move them and remove {} first",
                current.display(),
                link.display()
            ))),
            Err(_) => {
                // A link that was copied from another machine may dangle.
                let _ = fs::remove_file(&link);
                std::os::unix::fs::symlink(target, &link).map_err(wrap_file_error("create", &link))
            }
        }
    }

    /// Returns the cluster directory.
    pub fn directory(&self) -> &Path {
        &self.layout.root
    }

    /// Returns the selected processes.
    pub fn get_process_names(&self) -> Vec<ProcessName> {
        self.iter_entries().map(|entry| entry.name).collect()
    }

    /// Returns the parameters that the cluster was created with.
    pub fn read_spec(&self) -> Result<DeploymentSpec, ClusterError> {
        Ok(read_toml(&self.layout.get_public_file("spec"))?)
    }

    /// Returns the clients' configuration.
    pub fn read_client_config(&self) -> Result<ClientConfig, ClusterError> {
        Ok(read_toml(&self.layout.get_public_file("client"))?)
    }

    /// Returns the directory in which the publisher keeps the static prefilter files.
    pub fn get_filter_directory(&self) -> PathBuf {
        self.layout.get_filter_directory()
    }

    /// Returns the UDP sockets of a process. A frontend's public socket is first.
    pub fn get_addresses(&self, name: impl Into<ProcessName>) -> Result<&[SocketAddr], ClusterError> {
        Ok(&self.find_entry(name.into())?.addresses)
    }

    /// Returns the configuration file of a process.
    pub fn get_config_path(&self, name: impl Into<ProcessName>) -> PathBuf {
        self.layout.get_config_file(name.into())
    }

    /// Returns the data directory of a process.
    pub fn get_data_directory(&self, name: impl Into<ProcessName>) -> PathBuf {
        self.layout.get_data_directory(name.into())
    }

    /// Returns the log file of a process.
    pub fn get_log_path(&self, name: impl Into<ProcessName>) -> PathBuf {
        self.layout.get_log_file(name.into())
    }

    /// Returns the API socket of a publisher or of the agent.
    pub fn get_api_socket(&self, name: impl Into<ProcessName>) -> PathBuf {
        self.layout.get_run_file(name.into(), "sock")
    }

    /// Returns the directories of the stores of `operator`, by default of both operators.
    pub fn get_store_directories(&self, operator: Option<Operator>) -> Result<StoreDirectories, ClusterError> {
        let nodes = self.iter_entries().filter_map(|entry| entry.name.get_node());
        let stores =
            nodes.filter(|node| node.role == Role::Store && operator.is_none_or(|side| node.party == side.into()));
        let paths = stores.map(|node| self.get_data_directory(node)).collect();
        Ok(StoreDirectories { paths, trust: Trust::new(&self.read_client_config()?.trust)? })
    }

    /// Returns the leader. Without one it returns the first publisher that runs, which takes over for a write.
    pub fn find_publisher(&self) -> ProcessName {
        let is_running =
            |name: ProcessName| name.has_role(Role::Publisher) && self.get_state(name) == ProcessState::Running;
        let running: Vec<_> = self.iter_entries().filter(|entry| is_running(entry.name)).collect();
        // A deposed leader that has not heard of its successor has the lower epoch.
        let get_rank =
            |entry: &&&ProcessEntry| match self.query_process(entry).report?.details.process.as_server()?.role {
                RoleReport::Publisher { ref status, .. } => Some((status.epoch, status.is_following)),
                _ => None,
            };
        let entry = if running.len() > 1 { running.iter().rev().max_by_key(get_rank) } else { running.first() };
        entry.map_or(NodeId::new_publisher(0).into(), |entry| entry.name)
    }

    /// Publishes `changes` and waits until the version is saved.
    pub fn publish(&self, changes: &[Change], options: PublishOptions) -> Result<PublishReport, ClusterError> {
        Ok(publish_changes(&self.get_api_socket(self.find_publisher()), changes, options)?)
    }

    /// Polls `get_unmet_condition`, which describes what is still awaited, until it returns `None`.
    pub fn wait_until(
        &self,
        timeout: Duration,
        mut get_unmet_condition: impl FnMut() -> Result<Option<String>, ClusterError>,
    ) -> Result<(), ClusterError> {
        poll_condition(timeout, || match self.interrupt_flag.load(Ordering::Relaxed) {
            true => Err(ClusterError::Interrupted),
            false => get_unmet_condition(),
        })
    }

    pub(crate) fn iter_entries(&self) -> impl Iterator<Item = &ProcessEntry> {
        self.file.processes.iter().filter(|entry| self.selected_host.is_none() || entry.host == self.selected_host)
    }

    pub(crate) fn find_entry(&self, name: ProcessName) -> Result<&ProcessEntry, ClusterError> {
        let entry = self.iter_entries().find(|entry| entry.name == name);
        entry.ok_or_else(|| ClusterError::InvalidRequest(format!("the cluster has no process {name}")))
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        if self.is_owned {
            // A process that cannot be signalled still exits with its owner.
            let _ = self.stop_all();
        }
    }
}

fn poll_condition(
    timeout: Duration,
    mut get_unmet_condition: impl FnMut() -> Result<Option<String>, ClusterError>,
) -> Result<(), ClusterError> {
    let start = Instant::now();
    while let Some(condition) = get_unmet_condition()? {
        if start.elapsed() >= timeout {
            return Err(ClusterError::Timeout { seconds: timeout.as_secs(), condition });
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}
