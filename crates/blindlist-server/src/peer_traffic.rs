//! What each server link has delivered.

use blindlist_link::PeerLinks;
use blindlist_protocol::NodeId;
use serde::{Deserialize, Serialize};

/// The datagrams from one peer since the start of the process.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PeerTraffic {
    /// The sender.
    pub peer: NodeId,
    /// Authenticated datagrams.
    pub received_count: u64,
    /// Those, and the gaps between their counters.
    pub expected_count: u64,
}

/// Returns the traffic of each link, in the order of the peer indices.
pub(crate) fn list_peer_traffic(links: &PeerLinks) -> Vec<PeerTraffic> {
    let traffic = links.iter_receive_counts().filter_map(|(id, counts)| {
        let (received_count, expected_count) = (counts.received, counts.expected);
        Some(PeerTraffic { peer: NodeId::from_peer_id(id)?, received_count, expected_count })
    });
    traffic.collect()
}
