//! Keeps a replica from saving versions that revoked keys have forged.
//!
//! Saved history must verify under keys that were revoked later, so the signatures of a
//! [forgeable](CertifiedManifest::is_forgeable_without) certificate prove nothing. It needs one of these instead:
//!
//! - Parent links to it from a certificate that is not forgeable. The replica downloads them from the peer, backwards.
//! - A store of the operator whose receipts are revoked has reached its number. It has staged the genuine version.

use std::collections::{BTreeMap, BTreeSet};

use blindlist_protocol::messages::replication::{HistoryObject, ReplicaReport};
use blindlist_protocol::{CertifiedManifest, Operator, Trust, VersionId};
use blindlist_runtime::Now;

use super::Replica;

/// The search for parent links to a forgeable version of one peer.
struct LinkSearch {
    target_number: u64,
    /// The operator whose receipts are revoked.
    operator: Operator,
    /// The lowest genuine version that the search has found.
    lowest_number: Option<u64>,
}

#[derive(Default)]
pub(crate) struct ForgeryFilter {
    /// The genuine versions that searches have found, above the replica's saved version.
    genuine_versions: BTreeSet<VersionId>,
    /// The highest version for which a search has failed and been logged.
    logged_number: u64,
    /// By peer index.
    searches: BTreeMap<usize, LinkSearch>,
}

impl ForgeryFilter {
    /// Returns the next certificates of the search at the peer `peer_index`, which has sent `report`, if there is one.
    fn plan_certificates(&self, trust: &Trust, peer_index: usize, report: &ReplicaReport) -> Option<HistoryObject> {
        let search = self.searches.get(&peer_index)?;
        let named_number = trust.get_named_version(search.operator.into()).map(|version| version.number);
        let numbers = search.target_number..=report.saved;
        let last = search.lowest_number.or(named_number).filter(|last| numbers.contains(last)).unwrap_or(report.saved);
        let first = last.saturating_sub(HistoryObject::MAX_VERSION_COUNT - 1).max(search.target_number);
        (first <= last && report.snapshots?.0 <= first).then_some(HistoryObject::Certificates { first, last })
    }

    fn is_genuine(&self, certified: &CertifiedManifest, trust: &Trust) -> bool {
        Operator::BOTH.into_iter().all(|operator| !certified.is_forgeable_without(operator, trust))
            || self.genuine_versions.contains(&certified.manifest.get_unverified().compute_id())
    }

    /// Records the genuine start of `chain`, and keeps `search` if that leads closer to its target without reaching it.
    fn continue_search(&mut self, trust: &Trust, peer_index: usize, search: LinkSearch, chain: &[CertifiedManifest]) {
        let Some(last_index) = chain.iter().rposition(|certified| self.is_genuine(certified, trust)) else {
            if search.target_number > self.logged_number {
                self.logged_number = search.target_number;
                tracing::warn!(
                    "ignored version {}, whose receipts of operator {} have revoked keys; if that operator's stores have lost \
                     it and it is genuine, name it with `init revoke --saved-version`",
                    search.target_number,
                    search.operator
                );
            }
            return;
        };
        let manifests = chain[..=last_index].iter().map(|certified| certified.manifest.get_unverified());
        self.genuine_versions.extend(manifests.flat_map(|manifest| [manifest.parent, manifest.compute_id()]));
        let lowest_number = chain[0].manifest.get_unverified().parent.number;
        if lowest_number > search.target_number {
            self.searches.insert(peer_index, LinkSearch { lowest_number: Some(lowest_number), ..search });
        }
    }
}

impl Replica {
    /// Returns the start of the verified `chain` from the peer `peer_index` that cannot be forged, and searches for links
    /// to the rest. A chain that belongs to a search gives nothing.
    pub(super) fn filter_forgeries(
        &mut self,
        peer_index: usize,
        mut chain: Vec<CertifiedManifest>,
    ) -> Vec<CertifiedManifest> {
        let Some(last) = chain.last() else { return chain };
        let saved = self.pipeline.saved;
        self.forgery_filter.genuine_versions.retain(|version| version.number > saved);
        if let Some(search) = self.forgery_filter.searches.remove(&peer_index) {
            self.forgery_filter.continue_search(self.keys.trust(), peer_index, search, &chain);
            return Vec::new();
        }
        if let Some(operator) = self.find_unconfirming_operator(last) {
            let search =
                LinkSearch { target_number: last.manifest.get_unverified().number, operator, lowest_number: None };
            self.forgery_filter.searches.insert(peer_index, search);
            let last_index = chain.iter().rposition(|certified| self.find_unconfirming_operator(certified).is_none());
            chain.truncate(last_index.map_or(0, |index| index + 1));
        }
        chain
    }

    /// Returns an operator without which `certified` may have been forged, unless the replica needs no proof of it.
    fn find_unconfirming_operator(&self, certified: &CertifiedManifest) -> Option<Operator> {
        let version = certified.manifest.get_unverified().compute_id();
        // A version up to the saved one enters the history only by a parent link.
        let is_known = version.number <= self.pipeline.saved
            || [self.get_staged_id(), self.scope().get_base()].contains(&Some(version))
            || self.forgery_filter.genuine_versions.contains(&version);
        Operator::BOTH.into_iter().filter(|_| !is_known).find(|&operator| {
            certified.is_forgeable_without(operator, self.trust())
                && self.peers.get_highest_saved_number(operator) < version.number
        })
    }

    /// Returns the certificates that searches and unproven conflicts need, with the index of the peer to ask.
    pub(super) fn list_required_certificates(&self, now: Now) -> Vec<(usize, HistoryObject)> {
        let searches = self.peers.iter_responsive(now).filter_map(|(index, report, _)| {
            Some((index, self.forgery_filter.plan_certificates(self.trust(), index, report)?))
        });
        let conflicts = self.peers.list_unproven_conflicts(now).into_iter();
        searches
            .chain(conflicts.map(|(index, last)| (index, HistoryObject::Certificates { first: last, last })))
            .collect()
    }
}
