//! The status fields that stores and publishers share.

use blindlist_link::LinkCounters;
use blindlist_protocol::NodeId;
use serde::{Deserialize, Serialize};

use super::{HistoryConflict, Staleness};
use crate::PeerTraffic;

/// A store or publisher at the other end of a replication link.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerStatus {
    /// The peer.
    pub node: NodeId,
    /// The time since its last datagram, or `None` if this process has received none.
    pub silence_ms: Option<u64>,
    /// Whether it is responsive and reports that it has caught up or, as a publisher, that it leads.
    pub is_caught_up: bool,
    /// The newest saved version that it reports, if it is responsive.
    pub saved_version: Option<u64>,
    /// Whether it is responsive, and ignored because its history is another one, or contradicts this node's.
    pub has_other_history: bool,
}

/// The state of a node's copy of the version history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// The newest saved version that the data directory held at the start, or 0; `None` until it is loaded.
    pub loaded_version: Option<u64>,
    /// The serial of the last restore that the node has followed, or 0.
    pub history_serial: u16,
    /// Why the node helps to save no version, although no restore is declared.
    pub history_conflict: Option<HistoryConflict>,
    /// Why the node is not current. A lag shows only after a start, or once it has lasted for 30 s.
    #[serde(default)]
    pub staleness: Option<Staleness>,
    /// The version that the node holds durably and that is not saved yet.
    pub staged_version: Option<u64>,
    /// The oldest version from which the node can rebuild every version up to the newest.
    pub oldest_version: Option<u64>,
    /// Whether the node holds every version that is within its retention.
    pub is_history_complete: bool,
    /// Whether a peer has reported retained versions that the node lacks.
    pub is_backfilling: bool,
    /// The records of the newest saved version.
    pub record_count: u64,
    /// The capacity of its table.
    pub max_records: u64,
    /// The Unix time at which the newest saved version was issued.
    pub issue_time: Option<u64>,
    /// The time since the newest saved version was issued, by the wall clocks.
    pub list_age_seconds: Option<u64>,
    /// The saved versions that the node knows of and has yet to apply.
    pub versions_behind: u64,
    /// The objects that the node is downloading.
    pub download_count: usize,
    /// The bytes that those downloads still lack.
    pub lane_backlog_bytes: u64,
    /// The size of the objects that other stores and publishers are downloading from the node.
    pub served_object_bytes: u64,
    /// Ticks of the replication links that were not sent because the process was late.
    pub skipped_tick_count: u64,
    /// The other ends of the replication links.
    pub peers: Vec<PeerStatus>,
    /// Failed writes and removals.
    pub disk_error_count: u64,
    /// Files that were missing, unreadable or corrupt.
    pub damaged_file_count: u64,
    /// How often the list in memory was corrupt, so that the node loaded it again.
    pub table_mismatch_count: u64,
    /// Authenticated reports and downloaded objects that were malformed or wrongly signed.
    pub rejected_message_count: u64,
    /// Dropped datagrams and handshakes on the replication links.
    pub links: LinkCounters,
    /// What each of those links has delivered.
    pub peer_traffic: Vec<PeerTraffic>,
}
