//! What the peers' reports, summaries and certificates show about restores and other histories.

use std::time::Duration;

use blindlist_protocol::messages::replication::{Continuity, Recovery, ReplicaReport, ReplicaSummary};
use blindlist_protocol::{CertifiedManifest, MIN_RESTORE_DISTANCE, Operator, Role, STORE_QUORUM, get_restore_prefix};
use blindlist_runtime::{Now, Time};

use super::{Peer, Peers};
use crate::replica::epoch::get_publisher_index;
use crate::replica::jumps::JumpChain;
use crate::replica::lineage::Lineage;

impl Peer {
    /// A store that sends no summary knows nothing of restores.
    fn has_continuity(&self, minimum: Continuity) -> bool {
        self.process.summary.is_none_or(|(_, summary)| summary.continuity >= minimum)
    }

    fn is_leader(&self) -> bool {
        self.node.role == Role::Publisher
            && self.report.as_ref().is_some_and(|report| report.recovery == Recovery::CaughtUp)
    }

    /// Returns whether the peer has sent a certified jump that skips the version `saved`, from a parent that `saved`
    /// follows without a jump.
    fn has_skipped_version(&self, saved: u64) -> bool {
        let pending = self.process.pending_certificates.iter().map(|certified| certified.manifest.get_unverified());
        pending.chain(self.process.jumps.1.iter_manifests()).any(|jump| {
            saved < jump.number && (1..MIN_RESTORE_DISTANCE).contains(&saved.saturating_sub(jump.parent.number))
        })
    }

    /// Returns the epoch that the peer has promised, and for how long the publisher of that epoch has run at `now`.
    fn get_publisher_uptime_ms(&self, now: Now) -> Option<(u64, u64)> {
        let (epoch, (time, summary)) =
            (self.report.as_ref()?.promise.as_ref()?.get_unverified().epoch, self.process.summary?);
        Some((epoch, summary.publisher_uptime_ms?.saturating_add((now.time - time).as_millis() as u64)))
    }
}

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

    /// Returns the saved number that the peer `index` has reported, or 0.
    pub fn get_saved_number(&self, index: usize) -> u64 {
        self.peers[index].report.as_ref().map_or(0, |report| report.saved)
    }

    /// Returns a version number of the peer `index`, or 0, and the jumps that lead to it.
    pub fn get_jumps(&self, index: usize) -> &(u64, JumpChain) {
        &self.peers[index].process.jumps
    }

    pub fn set_jumps(&mut self, index: usize, last_number: u64, chain: JumpChain) {
        self.peers[index].process.jumps = (last_number, chain);
    }

    /// Sets the lineage of each peer. One with pending certificates is conflicting.
    pub fn classify_peers(&mut self, classify_report: impl Fn(&ReplicaReport) -> Lineage) {
        for Peer { node, report, process, .. } in &mut self.peers {
            let Some(report) = report else { continue };
            let pending =
                process.pending_certificates.last().map(|certified| certified.manifest.get_unverified().number);
            self.highest_conflicting_number = self.highest_conflicting_number.max(pending.unwrap_or(0));
            let lineage = if pending.is_some() { Lineage::Conflicting } else { classify_report(report) };
            if std::mem::replace(&mut process.lineage, lineage) != lineage && lineage == Lineage::Conflicting {
                tracing::warn!("{node} is ignored: its version {} belongs to another history", report.saved);
            }
        }
    }

    fn iter_responsive_peers(&self, now: Now) -> impl Iterator<Item = &Peer> + Clone {
        self.peers.iter().enumerate().filter(move |&(index, _)| self.is_responsive(index, now)).map(|(_, peer)| peer)
    }

    fn has_responsive_quorums(&self, now: Now, condition: impl Fn(&Peer) -> bool) -> bool {
        count_quorums(self.iter_responsive_peers(now).filter(|peer| condition(peer))) == Operator::BOTH.len()
    }

    /// Returns whether a quorum of each operator has saved versions of another history.
    ///
    /// A leading publisher stands for one of them, since it has led both. Peers from before the restore that led to the
    /// version `saved` do not count: if theirs is the live history, it first jumps above that number.
    pub fn has_conflicting_quorums(&self, saved: u64, now: Now) -> bool {
        let conflicting = self.iter_conflicting_peers(get_restore_prefix(saved), now);
        let has_leader = conflicting.clone().any(Peer::is_leader);
        count_quorums(conflicting.filter(|peer| peer.has_continuity(Continuity::Stored))) + usize::from(has_leader)
            >= Operator::BOTH.len()
    }

    /// Returns whether peers of two parties have a history that was restored after the version `saved`, while no peer
    /// that shares this one is live.
    ///
    /// Wrong clocks may have given them their numbers. So they must include the leader, or a quorum if this node has
    /// lost data. No clock takes part if only their history has jumped since the two parted, because every restore
    /// jumps. That counts if this node has lost no data (`is_intact`), since otherwise its own restore may be about to jump.
    pub fn has_later_history(&self, saved: u64, is_intact: bool, now: Now) -> bool {
        let later = self.iter_conflicting_peers(get_restore_prefix(saved) + 1, now);
        // A certificate counts even from a store that has restarted before it could mark its disk as complete.
        let has_proof = |peer: &Peer| is_intact && peer.has_skipped_version(saved);
        let later = later.filter(|peer| {
            peer.node.role == Role::Publisher || peer.has_continuity(Continuity::Stored) || has_proof(peer)
        });
        let mut shared = self.iter_responsive_peers(now).filter(|peer| peer.process.lineage == Lineage::Shared);
        let is_blocking = !is_intact && count_quorums(later.clone()) > 0 || later.clone().any(Peer::is_leader);
        has_two_parties(later.filter(|peer| is_blocking || has_proof(peer)))
            && !shared.any(|peer| peer.has_continuity(Continuity::Live))
    }

    /// Returns the responsive peers of other histories whose numbers have at least the restore prefix `min_prefix`.
    fn iter_conflicting_peers(&self, min_prefix: u64, now: Now) -> impl Iterator<Item = &Peer> + Clone {
        self.iter_responsive_peers(now).filter(move |peer| {
            peer.process.lineage == Lineage::Conflicting
                && peer.report.as_ref().is_some_and(|report| get_restore_prefix(report.saved) >= min_prefix)
        })
    }

    /// Returns whether every other store has been given a seed file, or has been silent for `timeout`.
    pub fn has_only_seeded_stores(&self, timeout: Duration, now: Now) -> bool {
        let mut stores = self.peers.iter().enumerate().filter(|(_, peer)| peer.node.role == Role::Store);
        stores.all(|(index, peer)| {
            let is_seeded = peer.process.summary.is_some_and(|(_, summary)| summary.continuity == Continuity::Seeded);
            is_seeded && peer.process.lineage == Lineage::Shared && self.is_responsive(index, now)
                || self.links.get_silence(index, now) >= timeout
        })
    }

    /// Returns the saved number that each other store of `operator` has reported, and whether it has lost no data.
    pub fn list_store_states(&self, operator: Operator) -> Vec<(u64, bool)> {
        let reports = self.iter_reports().filter(|(_, node, _)| node.party == operator.into());
        reports.map(|(index, _, report)| (report.saved, self.peers[index].has_continuity(Continuity::Stored))).collect()
    }

    pub fn count_conflicting_own_stores(&self) -> usize {
        let own_stores = self.peers.iter().filter(|peer| peer.node.party == self.node.party);
        own_stores.filter(|peer| peer.process.lineage == Lineage::Conflicting).count()
    }

    /// Returns whether a quorum of each operator vouches that its history has not reached `number`.
    pub fn has_vouching_quorums_below(&self, number: u64, now: Now) -> bool {
        self.has_responsive_quorums(now, |peer| {
            peer.report
                .as_ref()
                .and_then(|report| report.current)
                .is_some_and(|current| current.version.number < number)
        })
    }

    /// Returns whether a quorum of one operator holds this history with the continuity `minimum`, or a stronger one.
    pub fn has_continuous_quorum(&self, minimum: Continuity) -> bool {
        let holders = self.iter_reports().filter(|(_, _, report)| report.saved > 0 || report.staged.is_some());
        count_quorums(holders.map(|(index, ..)| &self.peers[index]).filter(|peer| peer.has_continuity(minimum))) > 0
    }

    /// Returns whether a quorum of each operator has run for the silence timeout.
    pub fn has_settled_quorums(&self, now: Now) -> bool {
        let is_settled = |time: Time| now.time - time >= self.get_silence_timeout();
        self.has_responsive_quorums(now, |peer| peer.process.first_summary_time.is_none_or(is_settled))
    }

    pub fn has_all_summaries(&self) -> bool {
        self.iter_reports().all(|(index, ..)| self.peers[index].process.summary.is_some())
    }

    pub fn iter_summaries(&self) -> impl Iterator<Item = ReplicaSummary> {
        self.peers.iter().filter_map(|peer| Some(peer.process.summary?.1))
    }

    /// Returns the wall clocks of the responsive peers.
    pub fn iter_clocks(&self, now: Now) -> impl Iterator<Item = u64> {
        self.iter_responsive_peers(now).filter_map(|peer| Some(peer.process.summary?.1.unix_seconds))
    }

    /// Returns the highest number that another store of this operator has held for the whole retention, or 0.
    pub fn find_aged_number(&self) -> u64 {
        let own_stores = self.iter_reports().filter(|(_, node, _)| node.party == self.node.party);
        own_stores.filter_map(|(index, ..)| Some(self.peers[index].process.summary?.1.aged_number)).max().unwrap_or(0)
    }

    /// Returns for how long the publisher of `epoch` has run, if it is responsive.
    pub fn find_publisher_uptime_ms(&self, epoch: u64, now: Now) -> Option<u64> {
        let publishers = self.iter_responsive_peers(now).filter(|peer| peer.node.role == Role::Publisher);
        let mut uptimes = publishers.filter_map(|peer| peer.get_publisher_uptime_ms(now));
        uptimes.find(|&(other, _)| other == epoch).map(|(_, uptime_ms)| uptime_ms)
    }

    /// Returns the highest promised epoch whose publisher has run for more than `uptime_ms`, or 0.
    pub fn find_earlier_publisher_epoch(&self, uptime_ms: u64, now: Now) -> u64 {
        let uptimes = self
            .iter_responsive_peers(now)
            .filter(|peer| peer.process.lineage == Lineage::Shared)
            .filter_map(|peer| peer.get_publisher_uptime_ms(now));
        uptimes.filter(|&(_, other_ms)| other_ms > uptime_ms).map(|(epoch, _)| epoch).max().unwrap_or(0)
    }

    /// Returns the index of another publisher that both operators follow, and that has run for less than `uptime_ms`.
    pub fn find_later_publisher(&self, uptime_ms: u64, now: Now) -> Option<u32> {
        let find_index = |peer: &Peer| {
            let (epoch, other_uptime_ms) = peer.get_publisher_uptime_ms(now)?;
            Some(get_publisher_index(epoch)).filter(|&index| index != self.node.index && other_uptime_ms < uptime_ms)
        };
        let index = self.iter_responsive_peers(now).find_map(find_index)?;
        self.has_responsive_quorums(now, |peer| find_index(peer) == Some(index)).then_some(index)
    }
}

fn has_two_parties<'a>(mut peers: impl Iterator<Item = &'a Peer>) -> bool {
    peers.next().is_some_and(|first| peers.any(|other| other.node.party != first.node.party))
}

/// Returns how many operators have a quorum among `peers`.
fn count_quorums<'a>(peers: impl Iterator<Item = &'a Peer>) -> usize {
    let mut counts = [0; 2];
    peers.filter_map(|peer| peer.node.party.operator()).for_each(|operator| counts[operator.index()] += 1);
    counts.into_iter().filter(|&count| count >= STORE_QUORUM).count()
}
