//! The status of a cluster's processes, and waiting for it.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use blindlist_api::ProcessName;
use blindlist_api::management::fetch_status;
use blindlist_deploy::map_in_parallel;
use blindlist_deploy::reports::StatusReport;
use blindlist_protocol::{Operator, Role};
use blindlist_service::ProcessState;
use serde::{Deserialize, Serialize};

use crate::layout::ProcessEntry;
use crate::{ClusterError, LocalCluster};

/// The output of `cluster status --json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// The newest saved version that a responding publisher or store reports.
    pub saved_version: Option<u64>,
    /// Every process.
    pub nodes: Vec<ProcessStatus>,
}

/// One process in a [`ClusterStatus`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcessStatus {
    /// The process.
    pub name: ProcessName,
    /// `None` for publishers and the agent.
    pub operator: Option<Operator>,
    /// The role's subcommand.
    pub role: String,
    /// The index among the processes of one operator and role.
    pub index: u32,
    /// `None` if the process is stopped.
    pub pid: Option<u32>,
    /// The state on this machine.
    pub state: ProcessState,
    /// The host of the placement, if there is one.
    pub host: Option<String>,
    /// The first of `addresses`.
    pub address: Option<SocketAddr>,
    /// The UDP sockets. A frontend's public socket is first.
    pub addresses: Vec<SocketAddr>,
    /// The management HTTP endpoint.
    pub management_address: SocketAddr,
    /// The data directory.
    pub data_directory: PathBuf,
    /// The response of the management endpoint, if there was one.
    pub report: Option<StatusReport>,
}

impl LocalCluster {
    /// Queries every selected process.
    pub fn get_status(&self) -> ClusterStatus {
        let nodes = map_in_parallel(self.iter_entries(), |entry| self.query_process(entry));
        let replicas =
            nodes.iter().filter(|node| node.name.has_role(Role::Store) || node.name.has_role(Role::Publisher));
        let saved_version = replicas.filter_map(|node| node.report.as_ref()?.health.version).max();
        ClusterStatus { saved_version, nodes }
    }

    /// Queries one process.
    pub fn get_process_status(&self, name: impl Into<ProcessName>) -> Result<ProcessStatus, ClusterError> {
        Ok(self.query_process(self.find_entry(name.into())?))
    }

    /// Waits until every selected process is ready. Fails if one has exited.
    pub fn wait_until_ready(&self, timeout: Duration) -> Result<(), ClusterError> {
        self.wait_for_processes(&self.get_process_names(), timeout)
    }

    /// Waits until each of `names` is ready. Fails if one has exited.
    pub fn wait_for_processes(&self, names: &[ProcessName], timeout: Duration) -> Result<(), ClusterError> {
        self.wait_for_reports(names, timeout, "be ready", |report| report.health.is_ready)
    }

    /// Waits until the agent answers from `version` or a later one. Returns at once if no agent runs.
    pub fn wait_for_agent_version(&self, version: u64, timeout: Duration) -> Result<(), ClusterError> {
        let agent = Some(ProcessName::Agent).filter(|&name| self.get_state(name) == ProcessState::Running);
        let condition = format!("use version {version}");
        self.wait_for_reports(agent.as_slice(), timeout, &condition, |report| report.health.version >= Some(version))
    }

    /// Waits until each of `names` has accepted its configuration and bound its sockets. Fails if one has exited.
    pub fn wait_until_listening(&self, names: &[ProcessName], timeout: Duration) -> Result<(), ClusterError> {
        self.wait_for_reports(names, timeout, "respond", |_| true)
    }

    fn wait_for_reports(
        &self,
        names: &[ProcessName],
        timeout: Duration,
        condition: &str,
        is_met: impl Fn(&StatusReport) -> bool,
    ) -> Result<(), ClusterError> {
        let mut pending = names.iter().peekable();
        self.wait_until(timeout, || {
            names.iter().try_for_each(|&name| self.check_running(name))?;
            // Stopping at the first unmet condition keeps the polling cheap.
            while let Some(&&name) = pending.peek() {
                let status = self.get_process_status(name)?;
                // A paused process cannot make progress, and whoever paused it will resume it.
                if status.state != ProcessState::Paused && !status.report.as_ref().is_some_and(&is_met) {
                    return Ok(Some(format!("{name} to {condition} (log: {})", self.get_log_path(name).display())));
                }
                pending.next();
            }
            Ok(None)
        })
    }

    pub(crate) fn query_process(&self, entry: &ProcessEntry) -> ProcessStatus {
        let (name, node) = (entry.name, entry.name.get_node());
        let state = self.get_state(name);
        let is_remote = state == ProcessState::Stopped && !entry.management_address.ip().is_loopback();
        let report = (state == ProcessState::Running || is_remote).then(|| fetch_status(entry.management_address).ok());
        let pid = self.find_process(name).filter(|_| state != ProcessState::Stopped).map(|process| process.pid);
        // If the port was taken, the response comes from a process of another cluster.
        let report = report.flatten().filter(|report| report.name == name && (is_remote || Some(report.pid) == pid));
        ProcessStatus {
            name,
            operator: node.and_then(|node| node.party.operator()),
            role: name.get_role_name(),
            index: node.map_or(0, |node| node.index),
            pid,
            state,
            host: entry.host.clone(),
            address: entry.addresses.first().copied(),
            addresses: entry.addresses.clone(),
            management_address: entry.management_address,
            data_directory: self.get_data_directory(name),
            report,
        }
    }
}
