//! The reports of all nodes of a site or of a local cluster.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use blindlist_deploy::RestartChecker;
use blindlist_deploy::reports::StatusReport;
use blindlist_deploy::site::DeploymentDirectory;
#[cfg(feature = "tools")]
use blindlist_launcher::LocalCluster;
use blindlist_protocol::{DeploymentSpec, NodeId, ProfileListing};

pub const POLL_INTERVAL: Duration = Duration::from_millis(250);

pub struct NodeReport {
    pub node: NodeId,
    pub host: String,
    /// `None` if the node did not respond.
    pub report: Option<StatusReport>,
}

pub struct NodeReports {
    pub spec: DeploymentSpec,
    pub nodes: Vec<NodeReport>,
    /// On a site, what its files say about the link profiles.
    pub profile_listing: Option<ProfileListing>,
    cell_indices: BTreeMap<NodeId, usize>,
    drained_frontends: Vec<NodeId>,
    /// Whether the directory is a cluster without a placement.
    pub is_loopback_cluster: bool,
}

impl NodeReports {
    /// Queries every node of the site or cluster in `directory`.
    pub fn query_nodes(directory: &Path) -> Result<Self> {
        #[cfg(feature = "tools")]
        if LocalCluster::is_cluster_directory(directory) {
            let cluster = LocalCluster::open(directory)?;
            let processes = cluster.get_status().nodes;
            let is_loopback_cluster = processes.iter().all(|process| process.host.is_none());
            let nodes = processes.into_iter().filter_map(|process| {
                let host = process.host.unwrap_or_else(|| "localhost".into());
                Some(NodeReport { node: process.name.get_node()?, host, report: process.report })
            });
            return Ok(Self {
                spec: cluster.read_spec()?,
                nodes: nodes.collect(),
                profile_listing: None,
                cell_indices: cluster.read_cell_indices()?,
                drained_frontends: Vec::new(),
                is_loopback_cluster,
            });
        }
        let site = DeploymentDirectory::new(directory);
        let missing = if cfg!(feature = "tools") { "neither site.toml nor cluster.toml" } else { "no site.toml" };
        ensure!(site.has_site_file(), "{} has {missing}", directory.display());
        let plan = site.read_plan()?;
        let mut reports = site.fetch_reports(&plan);
        let nodes = plan
            .iter_nodes()
            .map(|(node, host)| NodeReport { node, host: host.to_owned(), report: reports.remove(&node) })
            .collect();
        let profile_listing = Some(site.read_link_profiles()?.create_listing(plan.file.group_move));
        Ok(Self {
            cell_indices: plan.list_cell_indices(),
            drained_frontends: plan.list_drained_frontends(),
            spec: plan.spec,
            nodes,
            profile_listing,
            is_loopback_cluster: false,
        })
    }

    pub fn create_checker(&self) -> RestartChecker {
        RestartChecker::new(
            self.spec.clone(),
            self.cell_indices.clone(),
            self.nodes.iter().map(|node| (node.node, node.report.as_ref())),
        )
        .with_drained_frontends(&self.drained_frontends)
    }

    /// Returns each node with its host.
    pub fn list_hosts(&self) -> Vec<(NodeId, &str)> {
        self.nodes.iter().map(|node| (node.node, node.host.as_str())).collect()
    }

    pub fn find_report(&self, node: NodeId) -> Option<&StatusReport> {
        self.nodes.iter().find(|other| other.node == node)?.report.as_ref()
    }
}
