//! The sessions of a frontend: admission, the slots that they send, and the batch that goes to the workers.

use std::collections::VecDeque;
use std::num::NonZeroU64;
use std::time::Duration;

use blindlist_link::SessionId;
use blindlist_protocol::messages::batch::{KeyHeader, SlotAddress};
use blindlist_protocol::messages::client::{Intent, RequestHeader, SlotHeader};
use blindlist_protocol::messages::is_sequence_after;
use blindlist_protocol::{Generation, OperatorSettings, VersionKey};
use blindlist_runtime::{Now, Time};

use super::address_limit::ClientAddress;
use super::leases::{Holder, LeaseRequester, LeaseTable};
use super::phases::{PhaseRequester, PhaseTable};
use super::reply_schedule::ReplySchedule;
use super::request_rate::{RateClass, RequestRate, compute_priority};
use super::requests::{DueSlot, FreeBuffers, Request, Slot};
use super::session::{ClientSession, ReplyTiming};
use super::session_lists::SessionLists;
use super::tags::SlotTagger;
use super::workers::{SlotAnswers, SlotKeys, Workers};

/// A session without a lease outlives its last datagram by one client tick and this time.
const UNADMITTED_TIMEOUT: Duration = Duration::from_secs(3);
/// A session with a phase loses its lease when this many consecutive requests have found no batch within the deadline.
const MAX_MISSED_BATCHES: u8 = 3;
/// Every session is checked for silence once in this time, or in a tenth of the tick if that is longer.
const MIN_SWEEP_PERIOD_MS: u32 = 1000;

/// The clients that send slots and present the ticket of their lease.
#[derive(Clone, Copy, Default)]
pub(super) struct ConfirmedLeaseSummary {
    pub lease_count: usize,
    /// The lowest served version that the last slot of any of them named.
    pub oldest_version: Option<NonZeroU64>,
}

pub(super) struct ClientSet {
    /// Indexed by the index of the [`SessionId`].
    sessions: Vec<Option<ClientSession>>,
    pub leases: LeaseTable,
    pub phases: PhaseTable,
    pub replies: ReplySchedule,
    pub timing: ReplyTiming,
    buffers: FreeBuffers,
    request_rate: RequestRate,
    /// The requests that were ignored because their session sent too many.
    pub over_rate_count: u64,
    /// The session index and sequence number of each request with keys to forward.
    forward_queue: VecDeque<(u32, u32)>,
    /// The sessions that get a lone status in the next tick.
    pub status_queue: Vec<u32>,
    tagger: SlotTagger,
    timeout_ms: u16,
    slot_count: usize,
    batch_slot_count: usize,
    lease_timeout: Duration,
    unadmitted_timeout: Duration,
    sweep_tick_count: usize,
    sweep_index: usize,
    /// What the current sweep has counted so far.
    partial_summary: ConfirmedLeaseSummary,
    /// The result of the last complete sweep.
    pub confirmed_leases: ConfirmedLeaseSummary,
    /// One list, of the sessions without a lease.
    unadmitted_sessions: SessionLists,
    /// The position in that list of the last eviction.
    eviction_index: usize,
    /// The batch tick after the last one that ran.
    next_tick: u64,
    last_tick_time: Option<Time>,
    batch_interval: Duration,
    /// Until this tick, requests that queued up during skipped ticks may fill the batches.
    recovery_end_tick: u64,
}

impl ClientSet {
    pub fn new(generation: &Generation, settings: &OperatorSettings, leases: LeaseTable, tagger: SlotTagger) -> Self {
        let (slot_count, batch_slot_count) =
            (generation.slots_per_request.into(), settings.get_batch_slot_count(generation));
        let delay = u64::from(settings.reply_delay_ms / settings.batch_interval_ms);
        let slack = u64::from(settings.reply_timeout_ms / settings.batch_interval_ms) - delay;
        let period = settings.get_phase_count(generation) as u64;
        // With a tick longer than the slack a response has one chance to leave, so it takes the latest time.
        let (delay, slack) = if period > slack { (delay + slack, 0) } else { (delay, slack) };
        // One batch interval passes before the first batch leaves, and one is left for the network.
        let deadline = generation.deadline() - generation.get_member_stagger();
        let max_wait_ticks = (deadline.div_duration_f64(settings.batch_interval()) as u64).saturating_sub(delay + 2);
        // A phase may fill its batch, so that a full group still has a near phase for each client. The average over the
        // phases leaves the same room for a backlog.
        let phases = PhaseTable::new(period as usize, batch_slot_count / slot_count, max_wait_ticks as usize);
        let timing = ReplyTiming { delay, slack, period, slot_count: generation.get_response_slot_count() };
        Self {
            sessions: Vec::new(),
            leases,
            phases,
            replies: ReplySchedule::new(timing),
            timing,
            buffers: FreeBuffers::default(),
            request_rate: RequestRate::new(generation),
            over_rate_count: 0,
            forward_queue: VecDeque::new(),
            status_queue: Vec::new(),
            tagger,
            timeout_ms: settings.reply_timeout_ms.try_into().unwrap_or(u16::MAX),
            slot_count,
            batch_slot_count,
            lease_timeout: generation.get_lease_timeout(),
            unadmitted_timeout: generation.request_interval() + UNADMITTED_TIMEOUT,
            sweep_tick_count: MIN_SWEEP_PERIOD_MS
                .max(generation.request_interval_ms / 10)
                .div_ceil(settings.batch_interval_ms) as usize,
            sweep_index: 0,
            partial_summary: ConfirmedLeaseSummary::default(),
            confirmed_leases: ConfirmedLeaseSummary::default(),
            unadmitted_sessions: SessionLists::new(1),
            eviction_index: 0,
            next_tick: 0,
            last_tick_time: None,
            batch_interval: settings.batch_interval(),
            recovery_end_tick: 0,
        }
    }

    pub fn get_next_tick(&self) -> u64 {
        self.next_tick
    }

    pub fn get_session(&mut self, session_index: u32) -> Option<&mut ClientSession> {
        self.sessions.get_mut(session_index as usize)?.as_mut()
    }

    /// Records an authenticated datagram of the session `id`, which is created if it is new.
    pub fn touch_session(&mut self, now: Time, id: SessionId, get_address: impl FnOnce() -> ClientAddress) {
        if self.get_session(id.index).is_some_and(|session| session.id != id) {
            self.remove_session(id.index);
        }
        if self.sessions.len() <= id.index as usize {
            self.sessions.resize_with(id.index as usize + 1, || None);
        }
        let create_session = || {
            self.unadmitted_sessions.move_session(id.index, 0);
            ClientSession::new(id, get_address(), now)
        };
        self.sessions[id.index as usize].get_or_insert_with(create_session).last_heard = now;
    }

    /// Grants, renews or ends the session's lease. Returns the index of the session that lost its lease to it.
    pub fn handle_header(&mut self, now: Now, session_index: u32, header: &RequestHeader) -> Option<u32> {
        let session = self.sessions[session_index as usize].as_mut()?;
        if session.acknowledged_sequence.is_some_and(|newest| !is_sequence_after(header.sequence, newest)) {
            return None;
        }
        session.acknowledged_sequence = Some(header.sequence);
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

    /// Stores a slot, unless it is repeated, its request is answered or over the rate, or its session has no batch.
    pub fn handle_slot(
        &mut self,
        now: Time,
        session_index: u32,
        header: &SlotHeader,
        version: Option<VersionKey>,
        keys: Vec<u8>,
    ) {
        // The datagram with the request's header may be lost or late.
        let sequence = header.sequence.get();
        let is_querying = |session: &&mut ClientSession| {
            session.phase.is_some()
                || session.acknowledged_sequence.is_some_and(|newest| is_sequence_after(sequence, newest))
        };
        let lease_index = self.get_session(session_index).filter(is_querying).and_then(|session| session.lease_index);
        let holder = lease_index.and_then(|lease_index| self.leases.get_holder(lease_index));
        let (Some(holder), Some(lease_index)) = (holder, lease_index) else { return };
        self.begin_request(now, session_index, sequence);
        let Some(session) = self.sessions[session_index as usize].as_mut().filter(|session| session.phase.is_some())
        else {
            return;
        };
        session.version_number = version.and(NonZeroU64::new(header.version.get()));
        let max_requests = ((self.timing.delay + self.timing.slack) / self.timing.period) as usize + 4;
        let unopened = session.unopened_request.take_if(|unopened| unopened.0 == sequence);
        let pending = session.get_or_create_pending(&mut self.buffers);
        if let Some((_, class)) = unopened {
            if self.phases.is_tick_past_deadline() {
                // A request that missed its batch would take the batch of this one, and so on for ever.
                pending.requests.retain(|request| request.due_tick.is_some());
            }
            let request = Request::new(sequence, self.slot_count, class != RateClass::Conforming);
            pending.add_request(request, max_requests);
        }
        if pending.find_request(sequence).is_none() {
            return;
        }
        let address = self.tagger.create_address(holder.ticket_id, lease_index, header, &keys);
        let answers = pending.take_adopted_answers(&address, &mut self.buffers);
        let Some(request) = pending.find_request(sequence) else { return };
        let slot_index = usize::from(header.slot_index.get());
        let entry = request.slots.get_mut(slot_index).filter(|_| slot_index >= request.next_slot_index);
        let Some(slot @ None) = entry else { return };
        let keys = version.map(|version| SlotKeys {
            header: KeyHeader {
                address,
                version,
                timeout_ms: self.timeout_ms.into(),
                priority: compute_priority(header),
            },
            keys,
        });
        *slot = Some(Slot { address, is_served: version.is_some(), keys, answers });
        // The rest of a request whose first datagrams left with the previous batch.
        if request.due_tick.is_some() && !std::mem::replace(&mut request.is_in_forward_queue, true) {
            self.forward_queue.push_back((session_index, sequence));
        }
    }

    /// Returns where the answers for `address` go, if the slot is that of the session that holds its lease.
    ///
    /// A lease index alone could name another client by now, which may be the other operator. So the address must be
    /// that of a received slot, or carry the MAC of a ticket that the session has presented.
    pub fn find_answers(&mut self, address: &SlotAddress) -> Option<&mut SlotAnswers> {
        let holder = self.leases.get_holder(address.lease_index.get())?;
        let session = self.sessions.get_mut(holder.requester.session_index as usize)?.as_mut()?;
        if session.pending.as_mut().is_some_and(|pending| pending.find_slot(address).is_some()) {
            return session.pending.as_mut()?.find_slot(address).map(|slot| &mut slot.answers);
        }
        let is_owner = holder.has_presented_ticket() && self.tagger.is_owner(holder.ticket_id, address);
        let acknowledged_sequence = session.acknowledged_sequence.filter(|_| is_owner && session.phase.is_some())?;
        let pending = session.get_or_create_pending(&mut self.buffers);
        pending.find_or_adopt_slot(address, acknowledged_sequence, self.slot_count, &mut self.buffers)
    }

    /// Queues the ranges in the `body` of a lane request for the session's next response or status.
    pub fn handle_lane_request(&mut self, session_index: u32, body: &[u8]) {
        if let Some(session) = &mut self.sessions[session_index as usize] {
            session.get_or_create_pending(&mut self.buffers).lane.handle_request(body);
        }
    }

    /// Returns whether a session waits for the answer to its slot at `address`.
    pub fn is_answer_awaited(&mut self, address: &SlotAddress) -> bool {
        let holder = self.leases.get_holder(address.lease_index.get());
        let slot = holder
            .and_then(|holder| self.get_session(holder.requester.session_index)?.pending.as_mut()?.find_slot(address));
        slot.is_some_and(|slot| slot.answers.decodable_time.is_none())
    }

    /// Returns the slots to forward in `tick`, at most `batch_slot_count`.
    pub fn take_batch(&mut self, now: Time, tick: u64) -> Vec<SlotKeys> {
        if tick > self.next_tick {
            self.recovery_end_tick = tick + self.timing.delay;
        }
        // After skipped ticks, the requests of their phases still go out if they can be on time.
        let first_tick = self.next_tick.max(tick.saturating_sub(self.timing.delay / 2 + self.timing.slack));
        (self.next_tick, self.last_tick_time) = (tick + 1, Some(now));
        let request_capacity = self.batch_slot_count.div_ceil(self.slot_count);
        for batch_tick in first_tick..=tick {
            self.schedule_requests(batch_tick, true, None);
        }
        for batch_tick in first_tick..=tick {
            self.schedule_requests(batch_tick, false, Some(request_capacity * (tick - first_tick + 1) as usize));
        }
        // A second request of a session, which drains its backlog.
        for is_reserved in [true, false] {
            self.schedule_requests(tick, is_reserved, Some(request_capacity));
        }
        let mut batch = Vec::with_capacity(self.batch_slot_count.min(self.forward_queue.len() * self.slot_count));
        while let Some(&(session_index, sequence)) = self.forward_queue.front() {
            if self.forward_request(session_index, sequence, &mut batch) == Some(false) {
                break;
            }
            self.forward_queue.pop_front();
        }
        batch
    }

    /// Returns whether the session gets a response in `tick`, and moves that response's slots to the empty `due_slots`.
    pub fn begin_response(
        &mut self,
        session_index: u32,
        tick: u64,
        workers: &Workers,
        due_slots: &mut Vec<DueSlot>,
    ) -> bool {
        let Some(session) = &mut self.sessions[session_index as usize] else { return false };
        let is_due = self.replies.begin_response(session, tick);
        if let Some(pending) = session.pending.as_mut().filter(|_| is_due) {
            pending.take_due_slots(tick, self.timing, workers, due_slots);
        }
        is_due
    }

    /// Empties `due_slots` after a response or a status, and keeps the buffers that the session no longer needs.
    pub fn finish_response(&mut self, session_index: u32, due_slots: &mut Vec<DueSlot>) {
        due_slots.drain(..).for_each(|due| self.buffers.return_answers(due.slot.answers));
        if let Some(session) = &mut self.sessions[session_index as usize] {
            self.buffers.pending_requests.extend(session.pending.take_if(|pending| pending.is_empty()));
        }
    }

    /// Checks the next part of the sessions for silence, and removes and returns those that have timed out.
    pub fn remove_silent_sessions(&mut self, now: Time) -> Vec<SessionId> {
        let mut removed = Vec::new();
        for _ in 0..self.sessions.len().div_ceil(self.sweep_tick_count) {
            self.sweep_index = (self.sweep_index + 1) % self.sessions.len();
            if self.sweep_index == 0 {
                self.confirmed_leases = std::mem::take(&mut self.partial_summary);
            }
            let Some(session) = &self.sessions[self.sweep_index] else { continue };
            if session.phase.is_some() && session.is_lease_confirmed {
                let ConfirmedLeaseSummary { lease_count, oldest_version } = &mut self.partial_summary;
                *lease_count += 1;
                *oldest_version = oldest_version.iter().copied().chain(session.version_number).min();
            }
            let timeout = if session.lease_index.is_some() { self.lease_timeout } else { self.unadmitted_timeout };
            if now - session.last_heard > timeout {
                removed.push(session.id);
                self.remove_session(session.id.index);
            }
        }
        removed
    }

    /// Removes and returns the next session without a lease, in cyclic order, other than the one at `kept_index`.
    pub fn evict_unadmitted_session(&mut self, kept_index: u32) -> Option<SessionId> {
        let candidates = self.unadmitted_sessions.get_list(0);
        let session_index = (0..candidates.len()).find_map(|_| {
            self.eviction_index = (self.eviction_index + 1) % candidates.len();
            Some(candidates[self.eviction_index]).filter(|&index| index != kept_index)
        })?;
        let id = self.get_session(session_index)?.id;
        self.remove_session(id.index);
        Some(id)
    }

    /// Queues one waiting request of each reserved or unreserved session in the phase of `tick`.
    ///
    /// With a `max_queue_length`, the requests use spare capacity only.
    fn schedule_requests(&mut self, tick: u64, is_reserved: bool, max_queue_length: Option<usize>) {
        for &session_index in self.phases.get_sessions(tick, is_reserved) {
            if max_queue_length.is_some_and(|length| self.forward_queue.len() >= length) {
                break;
            }
            if let Some(ClientSession { pending: Some(pending), .. }) = &mut self.sessions[session_index as usize]
                && let Some(sequence) = pending.schedule_request(tick + self.timing.delay, max_queue_length.is_some())
            {
                self.forward_queue.push_back((session_index, sequence));
            }
        }
    }

    /// Moves a request's keys to `batch`. Returns whether all had room, or `None` if the request is gone.
    fn forward_request(&mut self, session_index: u32, sequence: u32, batch: &mut Vec<SlotKeys>) -> Option<bool> {
        let session = self.sessions[session_index as usize].as_mut()?;
        let request = session.pending.as_mut()?.find_request(sequence)?;
        for slot in request.slots.iter_mut().flatten().filter(|slot| slot.keys.is_some()) {
            if batch.len() == self.batch_slot_count {
                return Some(false);
            }
            if let Some(keys) = slot.keys.as_mut().filter(|_| request.uses_spare_capacity) {
                keys.header.priority = KeyHeader::SPARE_PRIORITY;
            }
            batch.extend(slot.keys.take());
        }
        request.is_in_forward_queue = false;
        Some(true)
    }

    /// Charges a new request to the session's rate. If it is within that, moves the session to a batch that meets the deadline.
    fn begin_request(&mut self, now: Time, session_index: u32, sequence: u32) {
        let Some(session) = self.sessions[session_index as usize].as_mut() else { return };
        let Some(class) = session.limiter.classify_request(now, sequence, self.request_rate) else { return };
        if class == RateClass::OverRate {
            self.over_rate_count += 1;
            return;
        }
        session.unopened_request = Some((sequence, class));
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
        if let Some(phase) = self.phases.place_session(requester, session.phase, next_tick) {
            session.missed_batch_count = 0;
            if session.phase.replace(phase) != Some(phase) || session.deferred_reply_tick.is_some() {
                self.replies.follow_phase(session, next_tick);
            }
        } else if !is_frontend_late && next_tick >= self.recovery_end_tick {
            session.missed_batch_count = session.missed_batch_count.saturating_add(1);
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

    /// Stops the session's responses.
    fn remove_phase(&mut self, session_index: u32) {
        if let Some(session) = self.sessions[session_index as usize].as_mut() {
            self.phases.remove_session(session_index, session.address.group, session.phase.take());
            self.replies.follow_phase(session, self.next_tick);
        }
    }

    fn release_lease(&mut self, session_index: u32) {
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

    /// Removes a session whose client has a new one. Both are one link, so the phase and the response times carry over.
    pub fn replace_session(&mut self, old_index: u32, new_index: u32) {
        if let Ok([Some(old), Some(new)]) = self.sessions.get_disjoint_mut([old_index as usize, new_index as usize]) {
            new.next_reply_tick = new.next_reply_tick.max(old.next_reply_tick);
            if let (None, Some(phase)) = (new.phase, old.phase) {
                (new.phase, new.deferred_reply_tick) = (old.phase, old.deferred_reply_tick);
                self.phases.insert_session(new_index, new.address.group, phase);
                self.replies.copy_schedule(old_index, new_index);
            }
        }
        self.remove_session(old_index);
    }

    /// Ends the session's lease and forgets it.
    pub fn remove_session(&mut self, session_index: u32) {
        self.release_lease(session_index);
        self.unadmitted_sessions.remove_session(session_index);
        self.sessions[session_index as usize] = None;
    }
}
