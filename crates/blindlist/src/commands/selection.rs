//! The choice of nodes and agents on the command line.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use blindlist_api::ProcessName;
use blindlist_deploy::config::AgentFile;
use blindlist_deploy::matches_pattern;
use blindlist_protocol::NodeId;

use crate::launcher::LocalCluster;

#[derive(clap::Args)]
pub struct NodeSelection {
    /// Select the nodes of this host; may be repeated
    #[arg(long, value_name = "NAME")]
    pub host: Vec<String>,
    /// Node names, such as a-worker-3, a-store-* or a-worker-{6..11}
    #[arg(value_name = "NODE")]
    patterns: Vec<String>,
}

impl NodeSelection {
    /// Returns the union of the selections among `nodes`, which come with their hosts, or `None` without a selection.
    pub fn resolve(&self, nodes: &[(NodeId, &str)]) -> Result<Option<BTreeSet<NodeId>>> {
        let mut selected = BTreeSet::new();
        let mut select = |description: String, is_selected: &dyn Fn(NodeId, &str) -> bool| {
            let mut matches = nodes.iter().filter(|&&(node, host)| is_selected(node, host)).peekable();
            ensure!(matches.peek().is_some(), "no node {description}");
            selected.extend(matches.map(|&(node, _)| node));
            Ok(())
        };
        for name in &self.host {
            select(format!("is on host {name:?}"), &|_, host| host == name)?;
        }
        for pattern in &self.patterns {
            select(format!("matches {pattern:?}"), &|node, _| matches_pattern(node.into(), pattern))?;
        }
        Ok(Some(selected).filter(|selected| !selected.is_empty()))
    }
}

#[derive(clap::Args)]
pub struct AgentSelection {
    /// The cluster directory
    #[arg(long, required_unless_present = "config")]
    dir: Option<PathBuf>,
    /// The configuration file of an agent on this machine, instead of --dir
    #[arg(long, value_name = "FILE", conflicts_with = "dir")]
    config: Option<PathBuf>,
}

impl AgentSelection {
    pub fn read_agent_file(self) -> Result<AgentFile> {
        let config_path = match &self.dir {
            Some(directory) => LocalCluster::open(directory)?.get_config_path(ProcessName::Agent),
            None => self.config.context("expected --dir or --config")?,
        };
        AgentFile::read(&config_path).context("no agent is configured")
    }
}
