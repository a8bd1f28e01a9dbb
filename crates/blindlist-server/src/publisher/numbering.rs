//! When the next version's number jumps above those of versions that may have been lost.

use blindlist_protocol::Generation;
use blindlist_protocol::messages::replication::Continuity;
use blindlist_runtime::Now;

use super::Publisher;
use crate::replica::agreement::SEED_EPOCH;

impl Publisher {
    /// Decides, once the publisher leads and holds a version, whether it may follow a restore.
    ///
    /// Every disk may be an old copy, so only stores that have kept running rule that out, or a generation's first start.
    /// The decision lasts until this process has saved a version of its own, because one that it only completes may
    /// be of the lost history.
    pub(super) fn detect_restore(&mut self, epoch: u64) {
        let Some(saved) = self.replica.get_saved_manifest() else { return };
        let is_first_start = self.has_first_start_marker && saved.epoch == SEED_EPOCH;
        let is_restoring = self
            .is_restoring
            .get_or_insert_with(|| !is_first_start && !self.replica.peers().has_continuous_quorum(Continuity::Live));
        *is_restoring &= saved.epoch != epoch;
    }

    /// Returns whether stores that may have been restored have not had the time to hear their workers and frontends.
    pub(super) fn is_awaiting_evidence(&self, now: Now) -> bool {
        let peers = self.replica.peers();
        let has_vouching_store = peers.iter_reports().any(|(_, _, report)| report.current.is_some());
        self.is_restoring.is_some_and(|is_restoring| is_restoring || !has_vouching_store)
            && !peers.has_settled_quorums(now)
    }

    /// Returns the number of the next version, unless it is that of the parent plus 1.
    pub(super) fn select_restore_number(&self, now: Now) -> Option<u64> {
        let (peers, saved) = (self.replica.peers(), self.replica.get_saved_manifest()?);
        let generation = self.replica.trust().generation();
        let highest_number = self.find_highest_known_number(generation).max(saved.number);
        // A store that sends no summary accepts only consecutive numbers.
        if self.is_restoring != Some(true) && highest_number == saved.number || !peers.has_all_summaries() {
            return None;
        }
        let mut clocks: Vec<_> = peers.iter_clocks(now).chain([now.unix_seconds]).collect();
        clocks.sort_unstable();
        // One operator may have half of the clocks, so the publisher's own decides between the two medians.
        let median = now.unix_seconds.clamp(clocks[(clocks.len() - 1) / 2], clocks[clocks.len() / 2]);
        let unix_seconds = median.min(self.secret.delegation.get_unverified().not_after);
        Some(generation.select_restore_number(highest_number, saved.issue_time, unix_seconds))
    }

    /// Returns the highest number that has reached a frontend, a worker, a returning disk or the prefilter directory.
    ///
    /// The stores' claims are unsigned. The delegation limits them, so that no operator can use up the numbers.
    fn find_highest_known_number(&self, generation: &Generation) -> u64 {
        let max_number = generation.get_clock_number(self.secret.delegation.get_unverified().not_after);
        let claims = self.replica.peers().iter_summaries().map(|summary| summary.highest_number);
        let claims = claims.chain([self.replica.peers().highest_conflicting_number]);
        let directory_number = self.filter_files.as_ref().map_or(0, |files| files.highest_directory_version);
        claims.filter(|&number| number <= max_number).fold(directory_number, u64::max)
    }
}
