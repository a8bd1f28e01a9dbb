//! Which peers share this node's history.
//!
//! A restore abandons the versions after its backup, and a disk that holds them may return. Its certificates are valid,
//! so only the parent links tell the two histories apart. Nodes of different histories ignore each other's reports, and
//! the one that the other parties contradict leaves its history.

use blindlist_protocol::messages::replication::{Continuity, ReplicaReport};
use blindlist_protocol::{CertifiedManifest, Operator, Role, STORE_COUNT, STORE_QUORUM, is_start_number};
use blindlist_runtime::{Now, Task};

use super::Replica;
use super::abandonment::abandon_history;
use super::history::History;

/// Without the certificates in between, versions this far apart belong to different histories. The numbers that a known
/// jump skips do not count. One history needs ten years for it at a version in five minutes.
const MAX_UNLINKED_DISTANCE: u64 = 1 << 20;

/// How a peer's history relates to this node's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Lineage {
    /// Nothing contradicts a common history.
    #[default]
    Shared,
    /// The peer's versions are older, and no certificate shows whether they are ancestors.
    Unrelated,
    /// The peer holds versions that this node cannot follow without giving up its own.
    Conflicting,
}

fn classify_report(history: &History, report: &ReplicaReport) -> Lineage {
    let receipt = report.receipt.as_ref().map(|receipt| receipt.get_unverified().version);
    let mut versions = receipt.into_iter().chain(report.current.map(|current| current.version));
    let successor = history.iter_entries(report.saved..=u64::MAX).next().filter(|_| report.saved > 0);
    if history.find_covering_entry(report.saved).is_some_and(|entry| entry.id.number != report.saved)
        || versions.any(|version| version.number <= report.saved && history.excludes_version(version))
    {
        Lineage::Conflicting
    } else if successor.is_some_and(|entry| entry.manifest().parent.number > report.saved + MAX_UNLINKED_DISTANCE) {
        Lineage::Unrelated
    } else {
        Lineage::Shared
    }
}

impl Replica {
    /// Adds the downloaded certificates that fit the history, and ignores the peers of other histories from now on.
    pub(super) fn update_lineages(&mut self, now: Now, binding_number: Option<u64>) {
        for peer_index in 0..self.peers.get_count() {
            let certificates = self.peers.replace_pending_certificates(peer_index, Vec::new());
            // A peer that has passed `binding_number` has the jump, or a later one.
            let is_skipped = binding_number.is_some_and(|number| self.peers.get_saved_number(peer_index) < number);
            match self.classify_certificates(peer_index, &certificates, now) {
                Lineage::Shared if is_skipped => {}
                Lineage::Shared => {
                    certificates.into_iter().for_each(|certified| self.archive.history.insert_certificate(certified))
                }
                Lineage::Unrelated => {}
                Lineage::Conflicting => _ = self.peers.replace_pending_certificates(peer_index, certificates),
            }
        }
        if let Some(staged) = self.get_staged_id().filter(|id| is_start_number(id.number) && self.is_staged_excluded())
        {
            // The next jump must exceed it, since its receipts end the validity of every lower number.
            self.peers.highest_conflicting_number = self.peers.highest_conflicting_number.max(staged.number);
        }
        self.peers.classify_peers(|report| classify_report(&self.archive.history, report));
        let saved = self.pipeline.saved;
        let is_intact = match self.config.node.role {
            Role::Store => self.reported_continuity == Continuity::Stored,
            _ => !self.is_seeded && self.loaded_version == Some(saved),
        };
        let is_contradicted = self.peers.has_conflicting_quorums(saved, now)
            || self.reported_continuity != Continuity::Live && self.peers.has_later_history(saved, is_intact, now);
        if self.history().get_newest_number() > saved {
            // Certificates whose versions the node has not saved bind it to nothing.
            if (is_contradicted || self.peers.count_conflicting_own_stores() == STORE_COUNT - 1) && self.is_idle() {
                self.archive.history.remove_after(saved);
            }
        } else if is_contradicted || self.peers.has_vouching_quorums_below(self.loaded_version.unwrap_or(0), now) {
            let (role, version) = (self.config.node.role, self.history().get_id(saved).unwrap_or_default());
            self.abandonment_task
                .get_or_insert_with(|| self.jobs.spawn_disk(move |disk| abandon_history(disk, role, version)));
        }
        if let Some(reason) = Task::take_finished(&mut self.abandonment_task) {
            self.pipeline.exit_reason = Some(reason);
        }
    }

    /// Returns whether the publisher's and an operator's keys in `certified` are revoked, and no store of that operator
    /// has reached its version, although a quorum of them may have kept its data.
    ///
    /// A member of that quorum has staged a genuine version, and saves it first.
    fn may_be_forged(&self, certified: &CertifiedManifest) -> bool {
        let version = certified.manifest.get_unverified().compute_id();
        let is_unconfirmed = |operator: Operator| {
            let mut states = self.peers.list_store_states(operator);
            if self.config.node.party == operator.into() {
                states.push((self.pipeline.saved, self.reported_continuity >= Continuity::Stored));
            }
            certified.certificate[operator.index()].iter().all(|receipt| self.trust().is_revoked(receipt.delegation()))
                && states.iter().all(|&(saved, _)| saved < version.number)
                && states.iter().filter(|&&(saved, is_intact)| saved == 0 || !is_intact).count() < STORE_QUORUM
        };
        self.trust().is_revoked(certified.manifest.delegation())
            && self.get_staged_id() != Some(version)
            && Operator::BOTH.into_iter().any(is_unconfirmed)
    }

    /// Returns how the verified chain `certificates` from the peer `peer_index` relates to this node's history.
    fn classify_certificates(&self, peer_index: usize, certificates: &[CertifiedManifest], now: Now) -> Lineage {
        let history = self.history();
        let mut manifests = certificates.iter().map(|certified| certified.manifest.get_unverified());
        let (Some(first), Some(last)) = (manifests.clone().next(), manifests.clone().next_back()) else {
            return Lineage::Shared;
        };
        let last_id = last.compute_id();
        if history.iter_ancestors(self.pipeline.saved).any(|entry| entry.manifest().parent == last_id) {
            return Lineage::Shared;
        }
        if certificates.last().is_some_and(|certified| self.may_be_forged(certified)) {
            return Lineage::Unrelated;
        }
        if manifests.any(|manifest| history.excludes_manifest(manifest)) {
            return Lineage::Conflicting;
        }
        if history.get_id(first.parent.number) == Some(first.parent) || self.get_staged_id() == Some(first.compute_id())
        {
            return Lineage::Shared;
        }
        if first.number <= self.pipeline.saved {
            return Lineage::Unrelated;
        }
        // The versions in between are past the peer's retention, so only circumstantial evidence remains.
        let is_seed_only = self.pipeline.saved > 0 && history.iter_entries(0..=u64::MAX).nth(1).is_none();
        let distance = self.peers.get_jumps(peer_index).1.compute_distance(history, first.number);
        let is_plausible = history.iter_entries(0..=u64::MAX).next_back().is_none_or(|newest| {
            let is_newer = first.is_newer_than(newest.manifest());
            is_newer == (first.number > newest.id.number)
                && (distance.is_some_and(|distance| distance <= MAX_UNLINKED_DISTANCE) || is_newer && is_seed_only)
        });
        match is_plausible && !self.peers.has_vouching_quorums_below(first.number, now) {
            true => Lineage::Shared,
            false => Lineage::Conflicting,
        }
    }
}
