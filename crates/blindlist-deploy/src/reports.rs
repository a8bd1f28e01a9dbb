//! The status document of any process.

use blindlist_api::agent_report::AgentReport;
use blindlist_api::management::ProcessReport;
use blindlist_protocol::{Delegation, ProfileListing, Signed};
use blindlist_server::{FrontendReport, PublisherStatus, ReplicaStatus, StoreStatus, WorkerReport};
use blindlist_sources::FeedsReport;
use serde::{Deserialize, Serialize};

/// What a process of any role and release serves at `/status`.
pub type StatusReport = ProcessReport<AnyReport>;

/// The part of a [`StatusReport`] that depends on the kind of process.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum AnyReport {
    /// That of a server.
    Server(Box<ServerReport>),
    /// That of an agent.
    Agent(Box<AgentReport>),
    /// A report of another release, which lacks a required field.
    Unreadable(serde_json::Map<String, serde_json::Value>),
}

impl AnyReport {
    /// Returns the report if it is a server's.
    pub fn as_server(&self) -> Option<&ServerReport> {
        if let Self::Server(report) = self { Some(report) } else { None }
    }
}

/// The status of a server process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerReport {
    /// The number of the configuration generation.
    pub generation: u32,
    /// The last Unix second at which the node's delegation is valid.
    pub delegation_not_after: u64,
    /// The delegation that the node uses.
    pub delegation: Signed<Delegation>,
    /// The serials of the key statements of `a`, `b` and the publisher that the node holds, or 0.
    pub key_statement_serials: [u16; 3],
    /// The link profiles that the node has loaded, and the groups of each at its operator.
    pub link_profiles: ProfileListing,
    /// Whether the previous process of the data directory was killed, panicked or lost power.
    pub follows_crash: bool,
    /// The status of its state machine.
    #[serde(flatten)]
    pub role: RoleReport,
}

/// The status of a server's state machine. Each role has required fields that no other has.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged)]
#[allow(missing_docs, reason = "the names are the roles")]
pub enum RoleReport {
    Frontend(FrontendReport),
    Worker(WorkerReport),
    Store(StoreStatus),
    Publisher {
        #[serde(flatten)]
        status: PublisherStatus,
        sources: FeedsReport,
    },
}

impl RoleReport {
    /// Returns the part that stores and publishers share.
    pub fn get_replica(&self) -> Option<&ReplicaStatus> {
        match self {
            Self::Store(status) => Some(&status.replica),
            Self::Publisher { status, .. } => Some(&status.replica),
            Self::Frontend(_) | Self::Worker(_) => None,
        }
    }

    /// Returns the Unix time at which the node's newest version was issued. A worker does not know it.
    pub fn get_issue_time(&self) -> Option<u64> {
        if let Self::Frontend(report) = self { report.issue_time } else { self.get_replica()?.issue_time }
    }

    /// Returns the bytes that the node's downloads still lack.
    pub fn get_lane_backlog_bytes(&self) -> u64 {
        match self {
            Self::Frontend(report) => report.lane_backlog_bytes,
            Self::Worker(report) => report.lane_backlog_bytes,
            Self::Store(status) => status.replica.lane_backlog_bytes,
            Self::Publisher { status, .. } => status.replica.lane_backlog_bytes,
        }
    }
}
