//! The choice of nodes on the command line.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use blindlist_cluster::matches_pattern;
use blindlist_protocol::NodeId;

#[derive(clap::Args)]
pub struct NodeSelection {
    /// Select the nodes of this host; may be repeated
    #[arg(long, value_name = "NAME")]
    host: Vec<String>,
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
