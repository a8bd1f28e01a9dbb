//! When each session gets its response: once in every client tick, a fixed delay after its batch.
//!
//! A session's batch follows its requests at once. Its responses follow the batch, but stay between half a tick and one
//! and a half ticks apart.
//!
//! A slot's share leaves `reply_delay_ms` after its batch, plus its link's offset. If it cannot be decoded by then
//! although enough workers are responsive, it waits for a later tick of the session, at most until `reply_timeout_ms`.
//! Responses have room for an eighth more slots than requests, which drains the backlog behind it. With a client tick
//! longer than that range, a share leaves at `reply_timeout_ms`. After a move to an earlier batch, a decoded share
//! leaves early if the next response would be past that timeout. The times and sizes of datagrams do not depend on what
//! they hold.

use std::num::NonZeroU64;

use super::requests::ReplyTiming;
use super::session::ClientSession;
use super::session_lists::SessionLists;

pub(super) struct ReplySchedule {
    /// Indexed by the tick of the response, modulo `timing.period`.
    sessions: SessionLists,
    timing: ReplyTiming,
}

impl ReplySchedule {
    pub fn new(timing: ReplyTiming) -> Self {
        Self { sessions: SessionLists::new(timing.period as usize), timing }
    }

    /// Returns the sessions for which [`Self::begin_response`] must be called in `tick`.
    pub fn get_sessions(&self, tick: u64) -> &[u32] {
        self.sessions.get_list((tick % self.timing.period) as usize)
    }

    /// Returns whether the session gets a response in `tick`, and schedules the next one.
    pub fn begin_response(&mut self, session: &mut ClientSession, tick: u64) -> bool {
        let is_due = tick >= session.next_reply_tick;
        if is_due {
            session.next_reply_tick = tick + self.timing.period.div_ceil(2);
            if session.deferred_reply_tick.is_some_and(|deferred| deferred.get() >= session.next_reply_tick) {
                self.follow_phase(session, tick + 1);
            }
        }
        is_due
    }

    /// Moves the responses to the session's phase: from `next_tick` on, or else after the next response or request.
    pub fn follow_phase(&mut self, session: &mut ClientSession, next_tick: u64) {
        let (ReplyTiming { delay, period, .. }, session_index) = (self.timing, session.id.index);
        let Some(phase) = session.phase else { return self.sessions.remove_session(session_index) };
        let list_index = (u64::from(phase.index) + delay) % period;
        let earliest_tick = next_tick.max(session.next_reply_tick);
        let reply_tick = earliest_tick + (list_index + period - earliest_tick % period) % period;
        let has_responses = session.next_reply_tick > 0 && self.sessions.find_list(session_index).is_some();
        let is_too_late = has_responses && reply_tick > session.next_reply_tick + period - period % 2;
        session.deferred_reply_tick = NonZeroU64::new(reply_tick).filter(|_| is_too_late);
        if !is_too_late {
            self.sessions.move_session(session_index, list_index as usize);
        }
    }

    /// Gives the session `new_index` the response times of the session `old_index`.
    pub fn copy_schedule(&mut self, old_index: u32, new_index: u32) {
        if let Some(list_index) = self.sessions.find_list(old_index) {
            self.sessions.move_session(new_index, list_index);
        }
    }
}
