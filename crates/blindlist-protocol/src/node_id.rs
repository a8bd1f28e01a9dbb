//! Names of parties, roles and nodes.

use std::fmt;

use blindlist_link::PeerId;
use serde::{Deserialize, Serialize};

/// The stores of each operator.
pub const STORE_COUNT: usize = 3;
/// The stores of one operator whose receipts confirm a version, and whose grants form a freshness lease.
pub const STORE_QUORUM: usize = 2;

/// One of the two operators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Operator {
    /// Receives the first key of each DPF key pair.
    A,
    /// Receives the second key of each DPF key pair.
    B,
}

impl Operator {
    /// Both operators, in index order.
    pub const BOTH: [Self; 2] = [Self::A, Self::B];

    /// Returns 0 for A and 1 for B.
    pub fn index(self) -> usize {
        self as usize
    }

    /// Returns the other operator.
    pub fn other(self) -> Self {
        Self::BOTH[1 - self.index()]
    }
}

/// The holder of a root key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Party {
    /// Operator A.
    A,
    /// Operator B.
    B,
    /// The list publisher.
    Publisher,
}

impl Party {
    /// All parties, in index order.
    pub const ALL: [Self; 3] = [Self::A, Self::B, Self::Publisher];

    pub(crate) fn from_peer_id(id: PeerId) -> Option<Self> {
        Self::ALL.get((id.0 >> 40) as usize).copied()
    }

    /// Returns the operator, or `None` for the publisher.
    pub fn operator(self) -> Option<Operator> {
        Operator::BOTH.get(self as usize).copied()
    }
}

impl From<Operator> for Party {
    fn from(operator: Operator) -> Self {
        Self::ALL[operator.index()]
    }
}

/// The job of a server process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Writes versions.
    Publisher,
    /// Keeps versions durably and vouches for their freshness.
    Store,
    /// Scans one slice of the table.
    Worker,
    /// Serves client sessions.
    Frontend,
}

/// The name of a server process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeId {
    /// The party whose root key delegates to the node.
    pub party: Party,
    /// The node's job.
    pub role: Role,
    /// Counts the nodes of one party and role from 0.
    pub index: u32,
}

impl NodeId {
    /// Returns the name of a node of `operator`.
    pub fn new(operator: Operator, role: Role, index: usize) -> Self {
        Self { party: operator.into(), role, index: index as u32 }
    }

    /// Returns the name of a publisher process.
    pub fn new_publisher(index: usize) -> Self {
        Self { party: Party::Publisher, role: Role::Publisher, index: index as u32 }
    }

    /// Returns the node whose links have `id`, if there is one.
    pub fn from_peer_id(id: PeerId) -> Option<Self> {
        let mut nodes = Party::ALL.into_iter().flat_map(|party| {
            [Role::Publisher, Role::Store, Role::Worker, Role::Frontend].map(|role| Self {
                party,
                role,
                index: id.0 as u32,
            })
        });
        nodes.find(|&node| PeerId::from(node) == id)
    }
}

impl From<NodeId> for PeerId {
    fn from(node: NodeId) -> Self {
        Self((node.party as u64) << 40 | (node.role as u64) << 32 | u64::from(node.index))
    }
}

impl fmt::Display for Operator {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Party::from(*self).fmt(formatter)
    }
}

impl fmt::Display for Party {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(["a", "b", "publisher"][*self as usize])
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(["publisher", "store", "worker", "frontend"][*self as usize])
    }
}

impl fmt::Display for NodeId {
    /// Writes `a-worker-3` or `publisher-0`.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.party.operator() {
            Some(operator) => write!(formatter, "{operator}-{}-{}", self.role, self.index),
            None => write!(formatter, "{}-{}", self.role, self.index),
        }
    }
}
