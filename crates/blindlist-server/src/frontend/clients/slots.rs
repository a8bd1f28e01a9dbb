//! The sessions' slots, from their arrival through a batch to their response.

use std::num::NonZeroU64;

use blindlist_protocol::VersionKey;
use blindlist_protocol::messages::batch::{KeyHeader, SlotAddress};
use blindlist_protocol::messages::client::SlotHeader;
use blindlist_protocol::messages::is_sequence_after;
use blindlist_runtime::{PREFETCH_COUNT, Time};

use super::prefetch::{IndexList, prefetch_pending_requests};
use super::{ClientSet, QueuedRequest};
use crate::frontend::request_rate::{RateClass, compute_priority};
use crate::frontend::requests::{DueSlot, PendingRequests, Request, Slot};
use crate::frontend::session::{ClientSession, UnopenedRequest};
use crate::frontend::workers::{SlotAnswers, SlotKeys, Workers};

/// The batch ticks in which a frontend reads what its socket has queued during a pause.
const STALE_TICK_COUNT: u64 = 2;

impl ClientSet {
    /// Stores a slot, unless it is stale or repeated, its request is answered or over the rate, or its session has no batch.
    pub fn handle_slot(
        &mut self,
        now: Time,
        session_index: u32,
        header: &SlotHeader,
        version: Option<VersionKey>,
        keys: Vec<u8>,
    ) {
        // Slots that have waited out a pause would displace current ones at the workers, also those of the other member.
        if self.has_paused(now) || self.next_tick < self.stale_end_tick {
            return;
        }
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
        let unopened = session.unopened_request.take_if(|unopened| unopened.sequence == sequence);
        // An overtaken request moves no phase, and waits for the session's next batch.
        let is_reordered = !self.phases.is_tick_past_deadline()
            && session.limiter.accept_reordered_request(now, sequence, self.request_rate);
        let unopened = unopened.or(is_reordered.then_some(UnopenedRequest {
            sequence,
            class: RateClass::Conforming,
            due_tick: None,
        }));
        let pending = session.get_or_create_pending(&mut self.buffers);
        if let Some(UnopenedRequest { class, due_tick, .. }) = unopened {
            if self.phases.is_tick_past_deadline() {
                // A request that missed its batch would take the batch of this one, and so on for ever.
                pending.requests.retain(|request| request.due_tick.is_some());
            }
            let last_batch_tick = self.phases.get_last_timely_tick(self.next_tick);
            let request = Request::new(sequence, self.slot_count, last_batch_tick, class != RateClass::Conforming);
            pending.add_request(Request { due_tick: due_tick.map(u64::from), ..request }, max_requests);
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
        // A request that follows its batch, or the rest of one whose first datagrams left with it.
        if request.due_tick.is_some() && !std::mem::replace(&mut request.is_in_forward_queue, true) {
            self.forward_queue.push_back(QueuedRequest { session_index, sequence });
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
        let is_owner = self.tagger.is_owner(holder.ticket_id, address);
        if let Some(now) = self.last_tick_time.filter(|_| is_owner) {
            session.limiter.charge_answered_request(now, address.sequence.get(), self.request_rate);
        }
        // The session need not have a phase: the answer to its first slot can precede the request that gives it one.
        let acknowledged_sequence =
            session.acknowledged_sequence.filter(|_| is_owner && holder.has_presented_ticket())?;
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
        if self.has_paused(now) {
            self.stale_end_tick = tick + 1 + STALE_TICK_COUNT;
        }
        // After skipped ticks, the requests of their phases still go out if they can be on time.
        let first_tick = self.next_tick.max(tick.saturating_sub(self.timing.delay / 2 + self.timing.slack));
        (self.next_tick, self.last_tick_time) = (tick + 1, Some(now));
        let request_capacity = self.batch_slot_count.div_ceil(self.slot_count);
        for batch_tick in first_tick..=tick {
            self.schedule_requests(batch_tick, true, None, |_| true);
        }
        for batch_tick in first_tick..=tick {
            let max_queue_length = request_capacity * (tick - first_tick + 1) as usize;
            self.schedule_requests(batch_tick, false, Some(max_queue_length), |_| true);
        }
        // A second request of a session, which drains its backlog. Without slack, one response would have to carry both.
        let (has_slack, next_batch_tick) = (self.timing.slack > 0, tick + self.timing.period);
        let is_drained = |pending: &PendingRequests| has_slack || !pending.can_wait_for_batch(next_batch_tick);
        for is_reserved in [true, false] {
            self.schedule_requests(tick, is_reserved, Some(request_capacity), is_drained);
        }
        let mut batch = Vec::with_capacity(self.batch_slot_count.min(self.forward_queue.len() * self.slot_count));
        while let Some(&QueuedRequest { session_index, sequence }) = self.forward_queue.front() {
            if self.forward_queue.len().is_multiple_of(PREFETCH_COUNT) {
                let indices = self.forward_queue.iter().take(PREFETCH_COUNT).map(|queued| queued.session_index);
                prefetch_pending_requests(&self.sessions, &IndexList::from_iter(indices));
            }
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

    /// Returns whether no batch tick has run for longer than the deadline.
    fn has_paused(&self, now: Time) -> bool {
        self.last_tick_time.is_some_and(|time| now - time > self.deadline)
    }

    /// Queues one waiting request of each reserved or unreserved session in the phase of `tick`.
    ///
    /// With a `max_queue_length`, the requests use spare capacity only.
    fn schedule_requests(
        &mut self,
        tick: u64,
        is_reserved: bool,
        max_queue_length: Option<usize>,
        is_selected: impl Fn(&PendingRequests) -> bool,
    ) {
        let session_indices = self.phases.get_sessions(tick, is_reserved);
        for (position, &session_index) in session_indices.iter().enumerate() {
            if max_queue_length.is_some_and(|length| self.forward_queue.len() >= length) {
                break;
            }
            if position.is_multiple_of(PREFETCH_COUNT) {
                let end = session_indices.len().min(position + PREFETCH_COUNT);
                prefetch_pending_requests(&self.sessions, &session_indices[position..end]);
            }
            if let Some(ClientSession { pending: Some(pending), .. }) = &mut self.sessions[session_index as usize]
                && is_selected(pending)
                && let Some(sequence) = pending.schedule_request(tick + self.timing.delay, max_queue_length.is_some())
            {
                self.forward_queue.push_back(QueuedRequest { session_index, sequence });
            }
        }
    }

    /// Moves a request's keys to `batch`. Returns whether all had room, or `None` if the request is gone.
    fn forward_request(&mut self, session_index: u32, sequence: u32, batch: &mut Vec<SlotKeys>) -> Option<bool> {
        let session = self.sessions[session_index as usize].as_mut()?;
        let request = session.pending.as_mut()?.find_request(sequence)?;
        // Without slack, a request that leaves after its batch has so much less time.
        let due_tick = request.due_tick.filter(|_| self.timing.slack == 0);
        let late_tick_count = due_tick.map_or(0, |tick| (self.next_tick - 1 + self.timing.delay).saturating_sub(tick));
        let lateness_ms = u16::try_from(self.batch_interval.as_millis() * u128::from(late_tick_count));
        let timeout_ms = self.timeout_ms.saturating_sub(lateness_ms.unwrap_or(u16::MAX));
        for slot in request.slots.iter_mut().flatten().filter(|slot| slot.keys.is_some()) {
            if batch.len() == self.batch_slot_count {
                return Some(false);
            }
            if let Some(SlotKeys { header, .. }) = &mut slot.keys {
                header.timeout_ms = timeout_ms.into();
                if request.uses_spare_capacity {
                    header.priority = KeyHeader::SPARE_PRIORITY;
                }
            }
            batch.extend(slot.keys.take());
        }
        request.is_in_forward_queue = false;
        Some(true)
    }
}
