//! The lease and the phase that a session's request headers obtain, and their end.

use std::num::NonZeroU64;
use std::ops::Range;

use blindlist_protocol::messages::client::{Intent, RequestHeader};
use blindlist_protocol::messages::is_sequence_after;
use blindlist_runtime::{Now, Time};

use super::ClientSet;
use crate::frontend::leases::{Holder, LeaseRequester};
use crate::frontend::phases::{PhaseRequester, PhaseTable};
use crate::frontend::request_rate::RateClass;
use crate::frontend::requests::ReplyTiming;
use crate::frontend::session::{ClientSession, UnopenedRequest};

/// A session with a phase loses its lease when this many consecutive requests have found no batch within the deadline.
const MAX_MISSED_BATCHES: u8 = 3;
/// A request may follow its batch by up to the reply delay divided by this. The workers need the rest.
const LATENESS_DIVISOR: u64 = 4;

impl ClientSet {
    /// Grants, renews or ends the session's lease. Returns the index of the session that lost its lease to it.
    pub fn handle_header(&mut self, now: Now, session_index: u32, header: &RequestHeader) -> Option<u32> {
        let session = self.sessions[session_index as usize].as_mut()?;
        if session.acknowledged_sequence.is_some_and(|newest| !is_sequence_after(header.sequence, newest)) {
            return None;
        }
        session.acknowledged_sequence = Some(header.sequence);
        self.leases.record_request(now.time);
        if header.intent == Intent::Release {
            self.release_lease(session_index);
            return None;
        }
        let ticket = header.ticket.filter(|ticket| Some(ticket.id) != session.displacing_ticket_id);
        let requester = LeaseRequester { session_index, address: session.address };
        let previous_holder = ticket.and_then(|ticket| self.leases.get_holder(ticket.lease_index));
        let grant = self.leases.grant_lease(now, requester, session.lease_index, ticket);
        if session.lease_index.is_none() && grant.lease_index.is_some() {
            self.unadmitted_sessions.remove_session(session_index);
        }
        session.lease_index = grant.lease_index;
        let holder = grant.lease_index.and_then(|lease_index| self.leases.get_holder(lease_index));
        session.is_lease_confirmed = holder.is_some_and(|holder| holder.has_presented_ticket());
        if let (Some(_), Some(displaced), Some(ticket)) = (grant.displaced_session, previous_holder, ticket) {
            self.displace_holder(displaced, ticket.id);
        }
        if header.intent == Intent::Query && grant.lease_index.is_some() {
            self.begin_request(now.time, session_index, header.sequence);
        } else {
            self.remove_phase(session_index);
        }
        let session = self.get_session(session_index)?;
        if session.missed_batch_count >= session.phase.map_or(1, |_| MAX_MISSED_BATCHES) {
            self.release_lease(session_index);
        }
        let session = self.sessions[session_index as usize].as_mut()?;
        if session.phase.is_none() && !std::mem::replace(&mut session.is_in_status_queue, true) {
            self.status_queue.push(session_index);
        }
        grant.displaced_session
    }

    /// Charges a new request to the session's rate. If it is within that, moves the session to a batch that meets the deadline.
    pub(super) fn begin_request(&mut self, now: Time, session_index: u32, sequence: u32) {
        let Some(session) = self.sessions[session_index as usize].as_mut() else { return };
        let Some(class) = session.limiter.classify_request(now, sequence, self.request_rate) else { return };
        if class == RateClass::OverRate {
            self.over_rate_count += 1;
            return;
        }
        session.unopened_request = Some(UnopenedRequest { sequence, class, due_tick: None });
        let due_tick_count = (now - self.last_tick_time.unwrap_or(now)).div_duration_f64(self.batch_interval) as u64;
        let next_tick = self.next_tick + due_tick_count.saturating_sub(1);
        let is_frontend_late = next_tick > self.next_tick;
        // The request's arrival time is unknown, and the next tick also forwards the skipped batches.
        if is_frontend_late && session.phase.is_some() {
            return;
        }
        let address_group = session.address.group;
        let lease_count = self.leases.address_limit.count_leases(address_group);
        let requester = PhaseRequester { session_index, address_group, lease_count };
        // One late request is no reason to move: the delay of a path or a machine makes many late together.
        let due_tick = find_missed_due_tick(session, &self.phases, self.timing, next_tick);
        let is_first_delay =
            !std::mem::replace(&mut session.was_request_late, due_tick.is_some()) && due_tick.is_some();
        if !is_first_delay && let Some(phase) = self.phases.place_session(requester, session.phase, next_tick) {
            session.missed_batch_count = 0;
            if session.phase.is_none() {
                session.first_slot_time = now;
            }
            if session.phase.replace(phase) != Some(phase) || session.deferred_reply_tick.is_some() {
                self.replies.follow_phase(session, next_tick);
            }
        } else if due_tick.is_some() {
            session.unopened_request = Some(UnopenedRequest { sequence, class, due_tick });
        } else {
            self.unscheduled_count += 1;
            let is_miss = !is_frontend_late && next_tick >= self.recovery_end_tick;
            session.missed_batch_count = session.missed_batch_count.saturating_add(is_miss.into());
        }
    }

    /// Handles the session that has lost its lease to the ticket `ticket_id`. Another client gets another lease.
    fn displace_holder(&mut self, displaced: Holder, ticket_id: [u8; 8]) {
        let session_index = displaced.requester.session_index;
        let Some(session) = self.sessions[session_index as usize].as_mut() else { return };
        (session.displacing_ticket_id, session.is_lease_confirmed) = (Some(ticket_id), false);
        let is_other_client = displaced.ticket_id != ticket_id;
        session.lease_index = is_other_client.then(|| self.leases.allocate_lease(displaced.requester)).flatten();
        if session.lease_index.is_none() {
            self.revoke_lease(session_index);
        }
    }

    /// Ends the highest of `lease_indices` while more than `limit` leases are taken, and returns their sessions' indices.
    pub fn end_surplus_leases(&mut self, lease_indices: Range<usize>, limit: usize) -> Vec<u32> {
        let holders = lease_indices.rev().filter_map(|lease_index| self.leases.get_holder(lease_index as u32));
        let surplus = Vec::from_iter(holders.take(self.leases.count_leases().saturating_sub(limit)));
        for Holder { ticket_id, requester, .. } in &surplus {
            self.release_lease(requester.session_index);
            if let Some(session) = self.get_session(requester.session_index) {
                (session.displacing_ticket_id, session.is_lease_confirmed) = (Some(*ticket_id), false);
            }
        }
        surplus.iter().map(|holder| holder.requester.session_index).collect()
    }

    /// Stops the session's responses.
    fn remove_phase(&mut self, session_index: u32) {
        if let Some(session) = self.sessions[session_index as usize].as_mut() {
            self.phases.remove_session(session_index, session.address.group, session.phase.take());
            self.replies.follow_phase(session, self.next_tick);
        }
    }

    pub(super) fn release_lease(&mut self, session_index: u32) {
        if let Some(lease_index) = self.revoke_lease(session_index) {
            self.leases.release_lease(lease_index);
        }
    }

    /// Stops the session's responses and returns the lease that it held.
    fn revoke_lease(&mut self, session_index: u32) -> Option<u32> {
        self.remove_phase(session_index);
        let session = self.sessions[session_index as usize].as_mut()?;
        session.pending.iter_mut().for_each(|pending| pending.clear_slots());
        session.missed_batch_count = 0;
        self.unadmitted_sessions.move_session(session_index, 0);
        session.lease_index.take()
    }
}

/// Returns the tick of the session's next response, if a request has missed the reserved batch but can still meet that.
fn find_missed_due_tick(
    session: &ClientSession,
    phases: &PhaseTable,
    timing: ReplyTiming,
    next_tick: u64,
) -> Option<NonZeroU64> {
    let phase = session.phase.filter(|phase| phase.is_reserved && session.deferred_reply_tick.is_none())?;
    let batch_tick = phases.find_previous_tick(phase, next_tick)?;
    let has_free_response = timing.period > timing.delay + timing.slack
        && session.pending.as_ref().is_none_or(|pending| pending.requests.is_empty());
    let is_timely = next_tick - batch_tick <= timing.delay / LATENESS_DIVISOR;
    NonZeroU64::new(batch_tick + timing.delay).filter(|_| has_free_response && is_timely)
}
