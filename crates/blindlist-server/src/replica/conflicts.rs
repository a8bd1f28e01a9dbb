//! Which downloaded certificates enter a node's history, and the evidence that the history has lost saved versions.
//!
//! Versions of one history contradict each other only after a rollback of every disk that nobody has declared. Nothing
//! shows which side should continue, so no node gives way: publication stops until a restore is declared.

use blindlist_protocol::messages::replication::ReplicaReport;
use blindlist_protocol::{CertifiedManifest, NodeId};
use blindlist_runtime::Now;
use serde::{Deserialize, Serialize};

use super::Replica;
use super::history::History;

/// Evidence that some saved version is missing from a node's history. No version is saved while it lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "{source_name} knows of a saved version {number} that this history lacks, or claims so; if its owner confirms that \
     disks were rolled back, declare a restore, or erase the node whose data is outdated",
    source_name = witness.map_or("filter_directory".to_owned(), |node| node.to_string())
)]
pub struct HistoryConflict {
    /// The node that has reported the version. It is `None` for the publisher's prefilter directory.
    pub witness: Option<NodeId>,
    /// The number of the version.
    pub number: u64,
}

/// What becomes of a downloaded chain of certificates.
enum ChainVerdict {
    Accepted,
    /// Nothing shows yet whether it belongs to the history.
    Ignored,
    Conflicting,
}

/// Returns whether a certificate in `history` shows that the sender's saved version is not in it.
fn is_conflicting_report(history: &History, report: &ReplicaReport) -> bool {
    report.saved > 0 && history.excludes_key(report.saved, report.saved_key)
}

impl Replica {
    /// Adds the downloaded certificates that fit the history, and ignores the peers that contradict it.
    pub(super) fn update_conflicts(&mut self, now: Now) {
        for peer_index in 0..self.peers.get_count() {
            let certificates = self.peers.replace_pending_certificates(peer_index, Vec::new());
            let certificates = self.filter_forgeries(peer_index, certificates);
            match self.classify_certificates(&certificates, now) {
                ChainVerdict::Accepted => {
                    certificates.into_iter().for_each(|certified| self.archive.history.insert_certificate(certified))
                }
                ChainVerdict::Ignored => {}
                ChainVerdict::Conflicting => _ = self.peers.replace_pending_certificates(peer_index, certificates),
            }
        }
        self.peers.classify_peers(|report| is_conflicting_report(&self.archive.history, report));
        let (saved, loaded) = (self.pipeline.saved, self.loaded_version.unwrap_or(0));
        let is_disk_ahead = self.peers.has_granting_quorums_below(loaded, now);
        let conflict = (self.peers.find_conflict(now).or(self.local_conflict))
            .or(is_disk_ahead.then_some(HistoryConflict { witness: Some(self.config.node), number: loaded }));
        if let Some(conflict) = conflict.filter(|_| self.conflict.is_none()) {
            tracing::error!("publication has stopped: {conflict}");
        }
        self.conflict = conflict;
        if conflict.is_some() && self.is_idle() {
            // Certificates whose versions the node has not saved may be those of the side that is erased.
            self.archive.history.remove_after(saved);
        }
    }

    fn classify_certificates(&self, certificates: &[CertifiedManifest], now: Now) -> ChainVerdict {
        let history = self.history();
        let mut manifests = certificates.iter().map(|certified| certified.manifest.get_unverified());
        let (Some(first), Some(last)) = (manifests.clone().next(), manifests.clone().next_back()) else {
            return ChainVerdict::Accepted;
        };
        if !manifests.clone().all(|manifest| self.scope().contains(manifest)) {
            return ChainVerdict::Ignored;
        }
        let last_id = last.compute_id();
        if history.iter_ancestors(self.pipeline.saved).any(|entry| entry.manifest().parent == last_id) {
            return ChainVerdict::Accepted;
        }
        if manifests.any(|manifest| history.excludes_manifest(manifest)) {
            return ChainVerdict::Conflicting;
        }
        if history.get_id(first.parent.number) == Some(first.parent) || self.get_staged_id() == Some(first.compute_id())
        {
            return ChainVerdict::Accepted;
        }
        if first.number <= self.pipeline.saved {
            return ChainVerdict::Ignored;
        }
        // The versions in between are past the peer's retention.
        let may_descend = self.get_saved_manifest().is_none_or(|saved| first.may_descend_from(saved));
        match may_descend && !self.peers.has_granting_quorums_below(first.number, now) {
            true => ChainVerdict::Accepted,
            false => ChainVerdict::Conflicting,
        }
    }
}
