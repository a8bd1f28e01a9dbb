//! Requests from the master copy of a site to its hosts, through `remote_command`.
//!
//! The command runs `blindlist init receive` on the host. Its standard input is a [`HostRequest`] line and then the seed
//! file, and its standard output is one line of JSON. No name or path is part of a shell command.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::net::UdpSocket;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use blindlist_api::ApiError;
use blindlist_api::error::wrap_file_error;
use blindlist_api::local_socket::{read_message, write_message};
use blindlist_api::management::{NotReadyCause, fetch_status};
use blindlist_protocol::{NodeId, PublicKey, Role, ShortVersionId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::node_keys::KeyRequest;
use super::remote_command::run_remote_command;
use super::{DeploymentDirectory, KeyMode, SeedOutcome, SitePlan, get_site_name};
use crate::config::{read_text, read_toml, replace_toml};
use crate::map_in_parallel;
use crate::reports::StatusReport;

/// A host that makes no progress for this long has failed. Its disk may have stalled although SSH answers.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
/// The same for a request that uses no data directory.
const REPORT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum HostRequest {
    /// The response has a [`NodeKeyState`] for each node.
    Update(HostUpdate),
    /// The response has the report, or `null`, of the management endpoint at each of these loopback ports.
    GetReports(Vec<u16>),
    /// The response has the [`StoredHistory`](crate::StoredHistory) of each of these stores or publishers.
    GetHistories { site_name: PathBuf, nodes: Vec<NodeId> },
}

#[derive(Serialize, Deserialize)]
pub(super) struct HostUpdate {
    /// The site directory, relative to the working directory of the command.
    pub site_name: PathBuf,
    /// The text of each file, by its path within the site.
    pub files: BTreeMap<PathBuf, String>,
    pub nodes: Vec<NodeId>,
    pub key_mode: KeyMode,
    /// The size and the version of the seed file that follows.
    pub seed: Option<(u64, ShortVersionId)>,
    /// Whether the seed file starts no history, even if the site has the certificate of its restore.
    #[serde(default)]
    pub ignores_restore: bool,
    /// The serial of the history that has saved the seed file's version.
    #[serde(default)]
    pub seed_history_serial: u32,
}

/// The seed file of a push.
#[derive(Clone, Copy)]
pub struct PushedSeed<'a> {
    /// The file.
    pub path: &'a Path,
    /// The version in it.
    pub version: ShortVersionId,
    /// Whether the stores and publishers abandon their versions for the signed restore of `version`.
    pub starts_restore: bool,
    /// The serial of the history that has saved `version`.
    pub history_serial: u32,
}

/// The newest keys of a node, as its host reports them.
#[derive(Serialize, Deserialize)]
pub struct NodeKeyState {
    pub(super) request: KeyRequest,
    /// The expiry of their installed delegation, or `None` while they await one.
    pub not_after: Option<u64>,
    /// For a store or publisher, what became of the seed file.
    pub seed_outcome: Option<SeedOutcome>,
}

impl NodeKeyState {
    /// Returns the Ed25519 key.
    pub fn get_verifying_key(&self) -> PublicKey {
        self.request.verifying_key
    }
}

impl DeploymentDirectory {
    /// Sends `host` the files of its `nodes`, and stores the key request of each.
    ///
    /// The host creates missing keys, installs the delegations of its keys, and gives the file `seed` to nodes without data.
    pub fn push_to_host(
        &self,
        plan: &SitePlan,
        (host, nodes): (&str, &[NodeId]),
        key_mode: KeyMode,
        seed: Option<PushedSeed<'_>>,
    ) -> Result<Vec<NodeKeyState>, ApiError> {
        let mut files = BTreeMap::new();
        for path in self.list_host_files(host, nodes)?.into_iter().filter(|path| path.exists()) {
            let relative_path = path.strip_prefix(&self.directory).expect("the site created the path");
            files.insert(relative_path.to_owned(), read_text(&path)?.to_string());
        }
        let open_seed = |path| {
            File::open(path).and_then(|file| Ok((file.metadata()?.len(), file))).map_err(wrap_file_error("read", path))
        };
        let (seed_size, seed_file) = seed.map(|seed| open_seed(seed.path)).transpose()?.unzip();
        let site_name = get_site_name(&plan.spec).into();
        let request = HostRequest::Update(HostUpdate {
            site_name,
            files,
            nodes: nodes.to_vec(),
            key_mode,
            seed: seed_size.zip(seed.map(|seed| seed.version)),
            ignores_restore: !seed.is_some_and(|seed| seed.starts_restore),
            seed_history_serial: seed.map_or(0, |seed| seed.history_serial),
        });
        let states: Vec<NodeKeyState> = plan.send_request(host, &request, seed_file, nodes.len())?;
        for (&node, state) in nodes.iter().zip(&states) {
            replace_toml(&self.get_request_file(node), &state.request)?;
        }
        Ok(states)
    }

    /// Returns the report of each node that responds. A node whose key the site has revoked is not ready.
    ///
    /// It may not have received the statement yet, and then reports itself as ready.
    pub fn fetch_reports(&self, plan: &SitePlan) -> BTreeMap<NodeId, StatusReport> {
        let (mut reports, trust) = (plan.fetch_reports(|_| true), self.read_trust().ok());
        for (&node, report) in &mut reports {
            // The node may still use an earlier delegation than the site's, which it gets at its reload.
            let delegation = match report.health.cause {
                Some(NotReadyCause::ReloadRequired) => read_toml(&self.get_delegation_file(node)).ok(),
                _ => report.details.process.as_server().map(|server| server.delegation.clone()),
            };
            if trust.as_ref().zip(delegation).is_some_and(|((_, trust), delegation)| trust.is_revoked(&delegation)) {
                (report.health.is_ready, report.health.cause) = (false, Some(NotReadyCause::KeyRevoked));
            }
        }
        reports
    }

    fn list_host_files(&self, host: &str, nodes: &[NodeId]) -> Result<Vec<PathBuf>, ApiError> {
        let directory = self.directory.join("public");
        let entries = fs::read_dir(&directory).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        let mut paths: Vec<_> =
            entries.map_err(wrap_file_error("list", &directory))?.iter().map(fs::DirEntry::path).collect();
        paths.retain(|path| path.extension() == Some("toml".as_ref()));
        paths.extend(["site", "topology", "replication"].map(|stem| self.get_file(stem)));
        paths.extend([self.get_targets_file(host), self.get_firewall_file()]);
        for &node in nodes {
            paths.extend([self.get_config_path(node), self.get_delegation_file(node)]);
            paths.extend((node.role == Role::Frontend).then(|| self.get_ticket_key_file()));
        }
        Ok(paths)
    }
}

impl SitePlan {
    /// Returns the report of each selected node that responds. Loopback endpoints of other machines need `remote_command`.
    pub(super) fn fetch_reports(&self, is_selected: impl Fn(NodeId) -> bool) -> BTreeMap<NodeId, StatusReport> {
        let fetch_host_reports = |(host, nodes): (&str, Vec<NodeId>)| {
            let addresses = nodes.iter().map(|&node| self.get_management_address(node));
            let is_local = || UdpSocket::bind((self.get_host_ip(nodes[0]), 0)).is_ok();
            let reports = if self.file.expose_management || self.file.remote_command.is_none() || is_local() {
                map_in_parallel(addresses, |address| fetch_status(address).ok())
            } else {
                let request = HostRequest::GetReports(addresses.map(|address| address.port()).collect());
                self.query_host(host, &request, nodes.len()).unwrap_or_default()
            };
            nodes.into_iter().zip(reports)
        };
        let reports = map_in_parallel(self.group_by_host(is_selected), fetch_host_reports).into_iter().flatten();
        // A node of another generation may hold the port.
        let is_own = |node: NodeId, report: &StatusReport| {
            let server = report.details.process.as_server();
            report.name == node.into() && server.is_none_or(|server| server.generation == self.spec.generation.number)
        };
        reports.filter_map(|(node, report)| Some((node, report.filter(|report| is_own(node, report))?))).collect()
    }

    /// Like [`send_request`](Self::send_request), but logs a failure, since the caller continues without the host.
    pub(super) fn query_host<T: DeserializeOwned>(
        &self,
        host: &str,
        request: &HostRequest,
        expected_count: usize,
    ) -> Option<Vec<T>> {
        self.send_request(host, request, None, expected_count).inspect_err(|error| eprintln!("{host}: {error}")).ok()
    }

    fn send_request<T: DeserializeOwned>(
        &self,
        host: &str,
        request: &HostRequest,
        seed: Option<File>,
        expected_count: usize,
    ) -> Result<Vec<T>, ApiError> {
        let exchange = || {
            let prefix = self.file.remote_command.as_ref().ok_or(io::Error::other("site.toml does not set it"))?;
            let mut command = Command::new("sh");
            command.arg("-c").arg(format!("{prefix} blindlist init receive")).env("BLINDLIST_HOST", host);
            let timeout = if matches!(request, HostRequest::GetReports(_)) { REPORT_TIMEOUT } else { REQUEST_TIMEOUT };
            let mut line = Vec::new();
            write_message(&mut line, request)?;
            read_response(&run_remote_command(command, line, seed, timeout)?[..], expected_count)
        };
        exchange().map_err(|error| ApiError::InvalidRequest(format!("remote_command failed: {error}")))
    }
}

fn read_response<T: DeserializeOwned>(output: impl Read, expected_count: usize) -> io::Result<Vec<T>> {
    let items: Vec<T> = read_message(&mut BufReader::new(output))?.unwrap_or_default();
    if items.len() != expected_count {
        return Err(io::Error::other(format!("its response has {} nodes; expected {expected_count}", items.len())));
    }
    Ok(items)
}
