//! Which reports describe the present. A process that resumes after a pause first reads those that its socket has queued.

use blindlist_agreement::View;
use blindlist_link::Schedule;
use blindlist_protocol::messages::replication::ReplicaReport;
use blindlist_protocol::{NodeId, Role};
use blindlist_runtime::{Now, Time};

use super::{Peers, SILENCE_TICKS};

/// A process whose tick is late by this many ticks has been paused.
const PAUSE_TICKS: u32 = SILENCE_TICKS / 2;
/// The ticks after a pause in which a process reads its socket's queue.
const DRAIN_TICKS: u32 = 2;

#[derive(Default)]
pub(super) struct PauseDetector {
    drain_end_time: Time,
}

impl PauseDetector {
    /// Returns whether a datagram that is read at `now` may have been queued during a pause.
    pub fn poll_pause(&mut self, schedule: &Schedule, now: Time) -> bool {
        if now - schedule.get_next_deadline() >= schedule.get_interval() * PAUSE_TICKS {
            self.drain_end_time = now + schedule.get_interval() * DRAIN_TICKS;
        }
        now < self.drain_end_time
    }
}

impl Peers {
    /// Returns the time `tick_count` ticks before `now`.
    pub fn subtract_ticks(&self, now: Time, tick_count: u32) -> Time {
        Time(now.0.saturating_sub((self.schedule.get_interval() * tick_count).as_nanos() as u64))
    }

    /// Returns whether a report of the peer has arrived after `since` and within the silence timeout, in a tick that ran.
    fn has_recent_report(&self, index: usize, since: Time, now: Now) -> bool {
        let report_time = self.peers[index].process.report_time;
        report_time.is_some_and(|time| time > since && now.time - time < self.get_silence_timeout())
    }

    /// Like [`iter_reports`](Self::iter_reports), for the recent reports that have arrived after `since`.
    pub fn iter_recent_reports(&self, since: Time, now: Now) -> impl Iterator<Item = (NodeId, &ReplicaReport)> {
        let reports = self.iter_reports().filter(move |&(index, ..)| self.has_recent_report(index, since, now));
        reports.map(|(_, node, report)| (node, report))
    }

    /// Returns the recent reports that have arrived after `since`.
    pub fn create_recent_view(&self, since: Time, now: Now) -> View {
        self.create_partial_view(now, |index| self.has_recent_report(index, since, now))
    }

    /// Returns whether every other store has recently reported this node's history.
    pub fn hears_all_stores(&self, now: Now) -> bool {
        let mut stores = self.peers.iter().enumerate().filter(|(_, peer)| peer.node.role == Role::Store);
        stores.all(|(index, peer)| self.is_shared(peer) && self.has_recent_report(index, Time(0), now))
    }
}
