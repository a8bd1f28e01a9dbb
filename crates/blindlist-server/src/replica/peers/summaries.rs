//! What the peers' reports and summaries show beside their part in the agreement.

use std::time::Duration;

use blindlist_protocol::messages::replication::{ReplicaReport, ReplicaSummary};
use blindlist_protocol::{CertifiedManifest, HistoryScope, NodeId, Operator, Role, STORE_QUORUM};
use blindlist_runtime::Now;

use super::{Peer, PeerProcess, Peers};
use crate::replica::HistoryConflict;
use crate::store_clocks::compute_clock_offset;

impl Peers {
    pub fn get_count(&self) -> usize {
        self.peers.len()
    }

    pub fn replace_pending_certificates(
        &mut self,
        index: usize,
        certificates: Vec<CertifiedManifest>,
    ) -> Vec<CertifiedManifest> {
        std::mem::replace(&mut self.peers[index].process.pending_certificates, certificates)
    }

    /// Marks the peers of this history that have pending certificates, or whose report satisfies `is_conflicting`.
    pub fn classify_peers(&mut self, is_conflicting: impl Fn(&ReplicaReport) -> bool) {
        for Peer { report, process, .. } in &mut self.peers {
            process.is_conflicting = report.as_ref().is_some_and(|report| {
                report.history_id == self.scope.id()
                    && (!process.pending_certificates.is_empty() || is_conflicting(report))
            });
        }
    }

    /// Returns the index and the saved number of each responsive peer that contradicts the history without a certificate.
    pub fn list_unproven_conflicts(&self, now: Now) -> Vec<(usize, u64)> {
        let is_unproven = |process: &PeerProcess| process.is_conflicting && process.pending_certificates.is_empty();
        let peers = self.peers.iter().enumerate();
        let peers = peers.filter(|&(index, peer)| is_unproven(&peer.process) && self.is_responsive(index, now));
        peers.filter_map(|(index, peer)| Some((index, peer.report.as_ref()?.saved))).collect()
    }

    /// Returns a version that contradicts this node's history, and whose certificate a responsive peer has sent.
    pub fn find_conflict(&self, now: Now) -> Option<HistoryConflict> {
        self.iter_responsive_peers(now).filter(|peer| peer.process.is_conflicting).find_map(|peer| {
            let number = peer.process.pending_certificates.last()?.manifest.get_unverified().number;
            Some(HistoryConflict { witness: Some(peer.node), number })
        })
    }

    /// Returns a conflict that a quorum of one operator's stores reports, which then saves no version.
    pub fn find_reported_conflict(&self, now: Now) -> Option<HistoryConflict> {
        let get_number = |peer: &Peer| peer.process.summary.map_or(0, |(_, summary)| summary.lost_number);
        let mut reporters = self.iter_responsive_peers(now).filter(|peer| self.is_shared(peer) && get_number(peer) > 0);
        let peer = (count_quorums(reporters.clone().map(|peer| peer.node)) > 0).then(|| reporters.next())??;
        Some(HistoryConflict { witness: Some(peer.node), number: get_number(peer) })
    }

    /// Returns the latest history that a peer has shown a certificate of, if it follows this node's.
    ///
    /// A signature of a retired root counts only if the node has no version to lose (`is_empty`), or if it would be in a
    /// quorum of each operator's stores that have followed that certificate.
    pub fn find_later_scope(&self, is_empty: bool) -> Option<&HistoryScope> {
        let offers = self.peers.iter().filter_map(|peer| Some((peer.node, peer.process.offered_scope.as_ref()?)));
        let has_quorums = |scope: &HistoryScope| {
            let followers = offers.clone().filter(|(_, (offered, _))| offered.id() == scope.id());
            count_quorums(followers.map(|(node, _)| node).chain([self.node])) == Operator::BOTH.len()
        };
        let trusted =
            offers.clone().filter(|(_, (scope, has_retired_root))| is_empty || !has_retired_root || has_quorums(scope));
        let scopes = trusted.map(|(_, (scope, _))| scope);
        scopes.filter(|scope| self.scope.precedes(scope)).max_by_key(|scope| scope.get_serial())
    }

    fn iter_responsive_peers(&self, now: Now) -> impl Iterator<Item = &Peer> + Clone {
        self.peers.iter().enumerate().filter(move |&(index, _)| self.is_responsive(index, now)).map(|(_, peer)| peer)
    }

    fn has_responsive_quorums(&self, now: Now, condition: impl Fn(&Peer) -> bool) -> bool {
        count_quorums(self.iter_responsive_peers(now).filter(|peer| condition(peer)).map(|peer| peer.node))
            == Operator::BOTH.len()
    }

    /// Returns whether every other store has been given a seed file, or has been silent for `timeout`.
    pub fn has_only_seeded_stores(&self, timeout: Duration, now: Now) -> bool {
        let mut stores = self.peers.iter().enumerate().filter(|(_, peer)| peer.node.role == Role::Store);
        stores.all(|(index, peer)| {
            let is_seeded = peer.process.summary.is_some_and(|(_, summary)| summary.is_seeded);
            is_seeded && self.is_shared(peer) && self.is_responsive(index, now)
                || self.links.get_silence(index, now) >= timeout
        })
    }

    /// Returns the highest saved number that another store of `operator` has reported, or 0.
    pub fn get_highest_saved_number(&self, operator: Operator) -> u64 {
        let reports = self.iter_reports().filter(|(_, node, _)| node.party == operator.into());
        reports.map(|(_, _, report)| report.saved).max().unwrap_or(0)
    }

    /// Returns whether a quorum of each operator vouches that its history has not reached `number`.
    pub fn has_granting_quorums_below(&self, number: u64, now: Now) -> bool {
        self.has_responsive_quorums(now, |peer| {
            let report = peer.report.as_ref().filter(|report| report.history_id == self.scope.id());
            report.and_then(|report| report.current).is_some_and(|current| current.version.number < number)
        })
    }

    pub fn iter_summaries(&self) -> impl Iterator<Item = ReplicaSummary> {
        self.peers.iter().filter_map(|peer| Some(peer.process.summary?.1))
    }

    /// Returns by how many seconds the wall clock of each peer is ahead of this node's monotonic clock.
    pub fn list_clock_offsets(&self) -> Vec<i128> {
        let summaries = self.peers.iter().filter_map(|peer| peer.process.summary);
        summaries
            .map(|(time, summary)| compute_clock_offset(Now { time, unix_seconds: summary.unix_seconds }))
            .collect()
    }

    /// Returns the highest number that another store of this operator has held for the whole retention, or 0.
    pub fn find_aged_number(&self) -> u64 {
        let own_stores = self.iter_reports().filter(|(_, node, _)| node.party == self.node.party);
        own_stores.filter_map(|(index, ..)| Some(self.peers[index].process.summary?.1.aged_number)).max().unwrap_or(0)
    }
}

/// Returns how many operators have a quorum among `nodes`.
fn count_quorums(nodes: impl Iterator<Item = NodeId>) -> usize {
    let mut counts = [0; 2];
    nodes.filter_map(|node| node.party.operator()).for_each(|operator| counts[operator.index()] += 1);
    counts.into_iter().filter(|&count| count >= STORE_QUORUM).count()
}
