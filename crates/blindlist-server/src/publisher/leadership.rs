//! When a publisher draws an epoch, and when it gives one up.

use blindlist_agreement::{View, get_publisher_index};
use blindlist_runtime::{ExitReason, Now};

use super::{PublishError, Publisher, RequestMode};

impl Publisher {
    /// Returns the epoch of the publisher while it leads or is a candidate.
    pub fn get_epoch(&self) -> Option<u64> {
        self.proposer.as_ref()?.get_epoch()
    }

    pub(super) fn get_leader_epoch(&self) -> Option<u64> {
        self.proposer.as_ref().filter(|proposer| proposer.is_leader)?.get_epoch()
    }

    pub(super) fn is_following(&self) -> bool {
        self.proposer.as_ref().is_some_and(|proposer| proposer.has_leader && proposer.get_epoch().is_none())
    }

    /// Returns whether both operators have saved a version that this publisher lacks.
    pub(super) fn is_lagging(&self, view: &View) -> bool {
        view.has_both_quorums(|store| store.state.saved > self.replica.get_saved_number())
    }

    /// Resigns in favor of a higher epoch, or draws one if the leader is gone or a write waits.
    pub(super) fn update_epoch(&mut self, view: &View, now: Now) {
        // A publisher whose versions prove to conflict with the stores' must not have deposed the leader.
        let is_blocked = self.stall_detector.is_read_stalled;
        let is_eligible =
            !is_blocked && view.has_voter_quorums() && !self.is_lagging(view) && self.replica.get_conflict().is_none();
        self.election_timer.is_impaired = self.stall_detector.is_stalled || self.is_input_stalled;
        let Some(proposer) = &mut self.proposer else { return };
        let expired_epoch = self.replica.peers().find_highest_expired_epoch(now);
        if proposer.follow_epochs(view, expired_epoch, is_blocked || self.election_timer.should_yield(now.time)) {
            let index = get_publisher_index(proposer.known_epoch);
            tracing::info!("resigning: publisher-{index} has signed a higher epoch");
            let has_successor = index != self.secret.get_node().index && proposer.known_epoch > expired_epoch;
            proposer.resign_epoch();
            self.finish_active_publication(Err(PublishError::Interrupted));
            // They would depose the successor in turn.
            if has_successor {
                self.refuse_queued_publications(|| PublishError::Interrupted);
            }
            return;
        }
        let saved_epoch = self.replica.get_saved_manifest().map_or(0, |manifest| manifest.epoch);
        let has_write = self.queue.iter().any(|(_, request)| request.mode == RequestMode::Write);
        if self.election_timer.poll_turn(view, proposer.known_epoch, saved_epoch, has_write, now.time)
            && is_eligible
            && proposer.get_epoch().is_none()
        {
            self.election_timer.start_term(now.time);
            if let Err(time) = proposer.start_epoch(saved_epoch, now, &mut *self.random) {
                self.exit(ExitReason::Permanent(format!(
                    "a higher epoch needs a delegation that is valid after Unix time {time}"
                )));
            }
        }
    }
}
