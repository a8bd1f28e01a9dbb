//! One client's state at a frontend: its lease and its requests in flight.

use std::collections::VecDeque;
use std::num::NonZeroU64;

use blindlist_link::{LaneSender, SessionId};
use blindlist_protocol::messages::batch::SlotAddress;
use blindlist_runtime::Time;

use super::address_limit::ClientAddress;
use super::phases::Phase;
use super::request_rate::{RateClass, RequestLimiter};
use super::workers::{SlotAnswers, SlotKeys, Workers};

/// A member accepts the share of a request that it has not received up to this far past its newest one.
const MAX_ADOPTION_DISTANCE: u32 = 4;

/// A slot that the frontend has received, or that it knows from the workers' answers to the other member.
pub(super) struct Slot {
    pub address: SlotAddress,
    /// Whether answers are expected. They are not if the frontend does not serve the named version.
    pub is_served: bool,
    /// Present until the keys are forwarded.
    pub keys: Option<SlotKeys>,
    pub answers: SlotAnswers,
}

pub(super) struct Request {
    pub sequence: u32,
    /// The batch tick from which the response may leave. It is set when the session's batch comes up.
    pub due_tick: Option<u64>,
    pub is_in_forward_queue: bool,
    /// Whether its slots have the lowest priority, so that they take only capacity that no other client needs.
    pub uses_spare_capacity: bool,
    /// `None` for a slot whose datagram has not arrived, or that has been answered.
    pub slots: Vec<Option<Slot>>,
    /// The slots before this index have been answered.
    pub next_slot_index: usize,
}

/// A slot on its way into a response.
pub(super) struct DueSlot {
    /// `None` for an adopted slot.
    pub due_tick: Option<u64>,
    pub slot: Slot,
}

/// The timing of responses, in batch ticks, and their size.
#[derive(Clone, Copy)]
pub(super) struct ReplyTiming {
    /// From forwarding to the earliest response.
    pub delay: u64,
    /// From the earliest response to the latest.
    pub slack: u64,
    /// Between two responses.
    pub period: u64,
    /// The slots that one response has room for.
    pub slot_count: usize,
}

pub(super) struct Session {
    pub id: SessionId,
    pub address: ClientAddress,
    pub lease_index: Option<u32>,
    /// The ticket that last took this session's lease. Two clients with copies of it would otherwise take turns for ever.
    pub displacing_ticket_id: Option<[u8; 8]>,
    /// Set while the session receives a response in every tick.
    pub phase: Option<Phase>,
    /// The consecutive requests that found no batch with room within the deadline.
    pub missed_batch_count: u8,
    /// The version of the last slot, if it was served.
    pub version_number: Option<NonZeroU64>,
    pub last_heard: Time,
    /// The sequence number of the newest request header.
    pub acknowledged_sequence: Option<u32>,
    /// No response leaves before this tick, however the client moves its phase.
    pub next_reply_tick: u64,
    /// Whether the next response still follows the previous phase.
    pub is_reply_move_deferred: bool,
    pub is_in_status_queue: bool,
    pub lane: LaneSender,
    /// Oldest first.
    pub requests: VecDeque<Request>,
    pub limiter: RequestLimiter,
    /// The sequence number and class of the newest request within the rate, until its first slot arrives.
    pub unopened_request: Option<(u32, RateClass)>,
    /// The slots of requests that have reached only the other member so far, oldest first.
    pub adopted_slots: VecDeque<Slot>,
}

impl Session {
    pub fn new(id: SessionId, address: ClientAddress, now: Time) -> Self {
        Self {
            id,
            address,
            lease_index: None,
            displacing_ticket_id: None,
            phase: None,
            missed_batch_count: 0,
            version_number: None,
            last_heard: now,
            acknowledged_sequence: None,
            next_reply_tick: 0,
            is_reply_move_deferred: false,
            is_in_status_queue: false,
            lane: LaneSender::default(),
            requests: VecDeque::new(),
            limiter: RequestLimiter::default(),
            unopened_request: None,
            adopted_slots: VecDeque::new(),
        }
    }

    pub fn find_request(&mut self, sequence: u32) -> Option<&mut Request> {
        self.requests.iter_mut().find(|request| request.sequence == sequence)
    }

    /// Adds the request `sequence` if it is the `unopened_request`. Beyond `max_requests`, the oldest is dropped.
    pub fn open_request(&mut self, sequence: u32, slot_count: usize, max_requests: usize) -> bool {
        let Some((_, class)) = self.unopened_request.take_if(|unopened| unopened.0 == sequence) else { return false };
        if self.requests.len() >= max_requests {
            self.requests.pop_front();
        }
        let slots = std::iter::repeat_with(|| None).take(slot_count).collect();
        self.requests.push_back(Request {
            sequence,
            due_tick: None,
            is_in_forward_queue: false,
            uses_spare_capacity: class != RateClass::Conforming,
            slots,
            next_slot_index: 0,
        });
        true
    }

    /// Returns the answers of the slot at `address`, which belongs to this session's client.
    ///
    /// A slot of a request that has not arrived is adopted, so that a lost request costs no fragment. That renews no
    /// lease and acknowledges nothing.
    pub fn find_or_adopt_slot(&mut self, address: &SlotAddress, slot_count: usize) -> Option<&mut SlotAnswers> {
        let (sequence, slot_index) = (address.sequence.get(), usize::from(address.slot_index.get()));
        let distance = sequence.wrapping_sub(self.acknowledged_sequence?);
        if !(1..=MAX_ADOPTION_DISTANCE).contains(&distance) || slot_index >= slot_count || self.phase.is_none() {
            return None;
        }
        // Answers to different keys must not mix, since the decoder would blame a worker.
        let is_same_slot =
            |slot: &Slot| (slot.address.sequence, slot.address.slot_index) == (address.sequence, address.slot_index);
        let index = self.adopted_slots.iter().rposition(is_same_slot).unwrap_or_else(|| {
            self.adopted_slots.drain(..(self.adopted_slots.len() + 1).saturating_sub(2 * slot_count));
            self.adopted_slots.push_back(Slot {
                address: *address,
                is_served: true,
                keys: None,
                answers: SlotAnswers::default(),
            });
            self.adopted_slots.len() - 1
        });
        let slot = &mut self.adopted_slots[index];
        (slot.address == *address).then_some(&mut slot.answers)
    }

    /// Removes and returns the answers that arrived for the slot at `address` before its request did.
    pub fn take_adopted_answers(&mut self, address: &SlotAddress) -> SlotAnswers {
        let index = self.adopted_slots.iter().position(|slot| slot.address == *address);
        index.and_then(|index| self.adopted_slots.remove(index)).map(|slot| slot.answers).unwrap_or_default()
    }

    /// Returns the received slot at `address`, if this session sent exactly that slot.
    pub fn find_slot(&mut self, address: &SlotAddress) -> Option<&mut Slot> {
        let slots = &mut self.find_request(address.sequence.get())?.slots;
        slots.get_mut(usize::from(address.slot_index.get()))?.as_mut().filter(|slot| slot.address == *address)
    }

    /// Gives the oldest request that waits for a batch its `due_tick`, and returns its sequence number.
    pub fn schedule_request(&mut self, due_tick: u64, uses_spare_capacity: bool) -> Option<u32> {
        let request = self.requests.iter_mut().find(|request| request.due_tick.is_none())?;
        (request.due_tick, request.is_in_forward_queue) = (Some(due_tick), true);
        request.uses_spare_capacity |= uses_spare_capacity;
        Some(request.sequence)
    }

    /// Removes and returns the slots that the response of `tick` answers. Adopted ones take the room that is left.
    pub fn take_due_slots(&mut self, tick: u64, timing: ReplyTiming, workers: &Workers) -> Vec<DueSlot> {
        let mut due_slots = self.take_received_slots(tick, timing, workers);
        for slot in std::mem::take(&mut self.adopted_slots) {
            if due_slots.len() < timing.slot_count && workers.is_complete(&slot.answers) {
                due_slots.push(DueSlot { due_tick: None, slot });
            } else if timing.period <= timing.delay + timing.slack {
                // With a longer tick, the client has given the slot up before the next response.
                self.adopted_slots.push_back(slot);
            }
        }
        due_slots
    }

    /// Removes and returns the received slots that are due in `tick`, oldest first.
    ///
    /// A slot that cannot be decoded yet holds up its successors for as long as its timeout allows. The spare room in
    /// later responses drains that backlog, and requests that are past their timeout are dropped to bound it.
    fn take_received_slots(&mut self, tick: u64, timing: ReplyTiming, workers: &Workers) -> Vec<DueSlot> {
        let get_lateness = |request: Option<&Request>| tick.checked_sub(request?.due_tick?);
        while get_lateness(self.requests.front()) > Some(timing.slack) && get_lateness(self.requests.get(1)).is_some() {
            self.requests.pop_front();
        }
        let mut due_slots = Vec::new();
        while let Some(request @ &mut Request { due_tick: Some(due_tick), .. }) = self.requests.front_mut() {
            let can_wait = tick + timing.period <= due_tick + timing.slack;
            // After a move to an earlier phase, the last response before a request's timeout precedes its `due_tick`.
            let is_complete = |slot: &Slot| !slot.is_served || workers.is_complete(&slot.answers);
            if tick < due_tick && (can_wait || !request.slots.iter().flatten().all(is_complete)) {
                break;
            }
            while let Some(entry) = request.slots.get_mut(request.next_slot_index) {
                let is_pending = |slot: &Slot| slot.is_served && workers.is_pending(&slot.answers);
                if due_slots.len() == timing.slot_count || can_wait && entry.as_ref().is_some_and(is_pending) {
                    return due_slots;
                }
                due_slots.extend(entry.take().map(|slot| DueSlot { due_tick: Some(due_tick), slot }));
                request.next_slot_index += 1;
            }
            self.requests.pop_front();
        }
        if self.requests.is_empty() {
            // A frontend holds very many sessions that are idle for most of a long tick.
            self.requests = VecDeque::new();
        }
        due_slots
    }
}
