//! Names of a cluster's processes.

use std::fmt;
use std::str::FromStr;

use blindlist_protocol::{NodeId, Operator, Role};
use serde::{Deserialize, Serialize};

use crate::ApiError;

/// A process of a cluster. Its text form is `a-worker-3`, `publisher-0` or `agent`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum ProcessName {
    /// A server process.
    Node(NodeId),
    /// The client process.
    Agent,
}

impl ProcessName {
    /// Returns the node, or `None` for the agent.
    pub fn get_node(self) -> Option<NodeId> {
        match self {
            Self::Node(node) => Some(node),
            Self::Agent => None,
        }
    }

    /// Returns whether the process is a server with `role`.
    pub fn has_role(self, role: Role) -> bool {
        self.get_node().is_some_and(|node| node.role == role)
    }

    /// Returns the subcommand that runs the process.
    pub fn get_role_name(self) -> String {
        self.get_node().map_or_else(|| self.to_string(), |node| node.role.to_string())
    }
}

impl From<NodeId> for ProcessName {
    fn from(node: NodeId) -> Self {
        Self::Node(node)
    }
}

impl fmt::Display for ProcessName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.get_node().map_or_else(|| "agent".to_owned(), |node| node.to_string()))
    }
}

impl FromStr for ProcessName {
    type Err = ApiError;

    fn from_str(text: &str) -> Result<Self, ApiError> {
        let parse_node = || {
            let index = text.rsplit_once('-')?.1.parse::<u32>().ok()? as usize;
            let roles = [Role::Store, Role::Worker, Role::Frontend];
            let nodes = Operator::BOTH.into_iter().flat_map(|side| roles.map(|role| NodeId::new(side, role, index)));
            nodes.chain([NodeId::new_publisher(index)]).find(|node| node.to_string() == text)
        };
        (text == "agent").then_some(Self::Agent).or_else(|| parse_node().map(Self::Node)).ok_or_else(|| {
            ApiError::InvalidRequest(format!(
                "{text:?} is not a process name; expected a name such as a-worker-0, publisher-0 or agent"
            ))
        })
    }
}

impl TryFrom<String> for ProcessName {
    type Error = ApiError;

    fn try_from(text: String) -> Result<Self, ApiError> {
        text.parse()
    }
}

impl From<ProcessName> for String {
    fn from(name: ProcessName) -> Self {
        name.to_string()
    }
}
