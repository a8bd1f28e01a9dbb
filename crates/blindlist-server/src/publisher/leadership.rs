//! When a publisher draws an epoch, and when it gives one up.

use std::time::Duration;

use blindlist_agreement::{Proposer, Turn, View, get_publisher_index};
use blindlist_runtime::{ExitReason, Now, Time};

use super::{PublishError, Publisher, RequestMode};

/// For how long the writes at a standby wait for stores that restart, before they are left to the working leader.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(10);

/// Records in `start_time` since when `condition` has held, and returns that.
fn track_condition(start_time: &mut Option<Time>, condition: bool, now: Time) -> Option<Time> {
    *start_time = condition.then(|| start_time.unwrap_or(now));
    *start_time
}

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
    fn is_lagging(&self, view: &View) -> bool {
        view.has_both_quorums(|store| store.state.saved > self.replica.get_saved_number())
    }

    /// If the stores that it still hears have no leader, no other publisher could serve a command either.
    pub(super) fn update_isolation(&mut self, view: &View) {
        self.is_isolated = self.proposer.as_ref().is_some_and(Proposer::is_synchronized)
            && !view.has_both_quorums(|_| true)
            && view.stores.iter().flatten().flatten().all(|store| store.has_leader);
    }

    /// Resigns in favor of a higher epoch, or draws one if the leader is gone or a write waits.
    pub(super) fn update_epoch(&mut self, view: &View, now: Now) {
        // A publisher whose versions prove to conflict with the stores' must not have deposed the leader.
        let is_blocked = self.stall_detector.is_read_stalled;
        let is_eligible = !is_blocked && !self.is_lagging(view) && self.replica.get_conflict().is_none();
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
        let (known_epoch, saved) = (proposer.known_epoch, self.replica.get_saved_number());
        let turn = self.election_timer.poll_turn(view, known_epoch, saved_epoch, has_write, now.time);
        let turn = turn.filter(|_| proposer.get_epoch().is_none());
        let is_winnable = |view: &View| turn.is_some_and(|turn| turn.is_winnable(view, known_epoch, saved));
        let is_prevented = turn == Some(Turn::Write) && proposer.has_leader && !is_winnable(view);
        let prevention_time = track_condition(&mut self.prevention_time, is_prevented, now.time);
        // `view` still has the stores that have just stopped, so later reports must confirm it.
        let turn_time = track_condition(&mut self.turn_time, is_eligible && is_winnable(view), now.time);
        if turn_time.is_some_and(|time| is_winnable(&self.replica.peers().create_recent_view(time, now))) {
            self.election_timer.start_term(now.time);
            if let Err(time) = proposer.start_epoch(saved_epoch, now, &mut *self.random) {
                self.exit(ExitReason::Permanent(format!(
                    "a higher epoch needs a delegation that is valid after Unix time {time}"
                )));
            }
        } else if prevention_time.is_some_and(|time| now.time - time >= TAKEOVER_TIMEOUT) {
            let leader_index = get_publisher_index(known_epoch);
            self.refuse_requests(|_, request| {
                (request.mode == RequestMode::Write).then_some(PublishError::NotLeader { leader_index })
            });
        }
    }
}
