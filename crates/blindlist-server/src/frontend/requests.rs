//! A session's requests from their arrival to their response, and the buffers that they reuse.

use std::collections::VecDeque;

use blindlist_link::LaneSender;
use blindlist_protocol::messages::batch::SlotAddress;
use smallvec::SmallVec;

use super::workers::{SlotAnswers, SlotKeys, Workers};

/// A member accepts the share of a request that it has not received up to this far past its newest one.
const MAX_ADOPTION_DISTANCE: u32 = 4;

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
    /// The last batch tick from which a response meets the deadline.
    pub last_batch_tick: u64,
    pub is_in_forward_queue: bool,
    /// Whether its slots have the lowest priority, so that they take only capacity that no other client needs.
    pub uses_spare_capacity: bool,
    /// `None` for a slot whose datagram has not arrived, or that has been answered.
    pub slots: SmallVec<[Option<Slot>; 1]>,
    /// The slots before this index have been answered.
    pub next_slot_index: usize,
}

impl Request {
    pub fn new(sequence: u32, slot_count: usize, last_batch_tick: u64, uses_spare_capacity: bool) -> Self {
        let slots = std::iter::repeat_with(|| None).take(slot_count).collect();
        Self {
            sequence,
            due_tick: None,
            last_batch_tick,
            is_in_forward_queue: false,
            uses_spare_capacity,
            slots,
            next_slot_index: 0,
        }
    }
}

/// A slot on its way into a response.
pub(super) struct DueSlot {
    /// `None` for an adopted slot.
    pub due_tick: Option<u64>,
    pub slot: Slot,
}

/// Buffers that sessions have returned, so that a request allocates nothing once the load is steady.
#[derive(Default)]
pub(super) struct FreeBuffers {
    #[expect(clippy::vec_box, reason = "a session takes over the allocation")]
    pub pending_requests: Vec<Box<PendingRequests>>,
    answers: Vec<SlotAnswers>,
}

impl FreeBuffers {
    pub fn return_answers(&mut self, mut answers: SlotAnswers) {
        answers.clear();
        self.answers.push(answers);
    }

    fn take_answers(&mut self) -> SlotAnswers {
        self.answers.pop().unwrap_or_default()
    }
}

/// What a session has asked for and not yet received. With a long tick, most sessions have none.
///
/// One request with one slot is stored inline, since each pointer on the way to it is a cache miss.
#[derive(Default)]
pub(super) struct PendingRequests {
    pub lane: LaneSender,
    /// Oldest first.
    pub requests: SmallVec<[Request; 1]>,
    /// The slots of requests that have reached only the other member so far, oldest first.
    adopted_slots: VecDeque<Slot>,
}

impl PendingRequests {
    pub fn is_empty(&self) -> bool {
        self.lane.is_idle() && self.requests.is_empty() && self.adopted_slots.is_empty()
    }

    /// Forgets all slots.
    pub fn clear_slots(&mut self) {
        self.requests.clear();
        self.adopted_slots.clear();
    }

    pub fn find_request(&mut self, sequence: u32) -> Option<&mut Request> {
        self.requests.iter_mut().find(|request| request.sequence == sequence)
    }

    /// Adds `request`. Beyond `max_requests`, the oldest is dropped.
    pub fn add_request(&mut self, request: Request, max_requests: usize) {
        if self.requests.len() >= max_requests {
            self.requests.remove(0);
        }
        self.requests.push(request);
    }

    /// Returns the answers of the slot at `address`, which belongs to this session's client.
    ///
    /// A slot of a request that has not arrived is adopted, so that a lost request costs no fragment. That renews no
    /// lease and acknowledges nothing.
    pub fn find_or_adopt_slot(
        &mut self,
        address: &SlotAddress,
        acknowledged_sequence: u32,
        slot_count: usize,
        buffers: &mut FreeBuffers,
    ) -> Option<&mut SlotAnswers> {
        let (sequence, slot_index) = (address.sequence.get(), usize::from(address.slot_index.get()));
        let distance = sequence.wrapping_sub(acknowledged_sequence);
        if !(1..=MAX_ADOPTION_DISTANCE).contains(&distance) || slot_index >= slot_count {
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
                answers: buffers.take_answers(),
            });
            self.adopted_slots.len() - 1
        });
        let slot = &mut self.adopted_slots[index];
        (slot.address == *address).then_some(&mut slot.answers)
    }

    /// Removes and returns the answers that arrived for the slot at `address` before its request did, if any.
    pub fn take_adopted_answers(&mut self, address: &SlotAddress, buffers: &mut FreeBuffers) -> SlotAnswers {
        let index = self.adopted_slots.iter().position(|slot| slot.address == *address);
        index
            .and_then(|index| self.adopted_slots.remove(index))
            .map_or_else(|| buffers.take_answers(), |slot| slot.answers)
    }

    /// Returns the received slot at `address`, if this session sent exactly that slot.
    pub fn find_slot(&mut self, address: &SlotAddress) -> Option<&mut Slot> {
        let slots = &mut self.find_request(address.sequence.get())?.slots;
        slots.get_mut(usize::from(address.slot_index.get()))?.as_mut().filter(|slot| slot.address == *address)
    }

    /// Returns whether the oldest request that waits for a batch would be on time in that of `tick`.
    pub fn can_wait_for_batch(&self, tick: u64) -> bool {
        self.requests
            .iter()
            .find(|request| request.due_tick.is_none())
            .is_some_and(|request| tick <= request.last_batch_tick)
    }

    /// Gives the oldest request that waits for a batch its `due_tick`, and returns its sequence number.
    pub fn schedule_request(&mut self, due_tick: u64, uses_spare_capacity: bool) -> Option<u32> {
        let request = self.requests.iter_mut().find(|request| request.due_tick.is_none())?;
        (request.due_tick, request.is_in_forward_queue) = (Some(due_tick), true);
        request.uses_spare_capacity |= uses_spare_capacity;
        Some(request.sequence)
    }

    /// Moves the slots that the response of `tick` answers to the empty `due_slots`. Adopted ones take the room that is left.
    pub fn take_due_slots(&mut self, tick: u64, timing: ReplyTiming, workers: &Workers, due_slots: &mut Vec<DueSlot>) {
        self.take_received_slots(tick, timing, workers, due_slots);
        for _ in 0..self.adopted_slots.len() {
            let Some(slot) = self.adopted_slots.pop_front() else { break };
            if due_slots.len() < timing.slot_count && workers.is_complete(&slot.answers) {
                due_slots.push(DueSlot { due_tick: None, slot });
            } else if timing.period <= timing.delay + timing.slack {
                // With a longer tick, the client has given the slot up before the next response.
                self.adopted_slots.push_back(slot);
            }
        }
    }

    /// Moves the received slots that are due in `tick` to `due_slots`, oldest first.
    ///
    /// A slot that cannot be decoded yet holds up its successors for as long as its timeout allows. The spare room in
    /// later responses drains that backlog, and requests that are past their timeout are dropped to bound it.
    fn take_received_slots(&mut self, tick: u64, timing: ReplyTiming, workers: &Workers, due_slots: &mut Vec<DueSlot>) {
        let get_lateness = |request: Option<&Request>| tick.checked_sub(request?.due_tick?);
        while get_lateness(self.requests.first()) > Some(timing.slack) && get_lateness(self.requests.get(1)).is_some() {
            self.requests.remove(0);
        }
        while let Some(request @ &mut Request { due_tick: Some(due_tick), .. }) = self.requests.first_mut() {
            let can_wait = tick + timing.period <= due_tick + timing.slack;
            // After a move to an earlier phase, the last response before a request's timeout precedes its `due_tick`.
            let is_complete = |slot: &Slot| !slot.is_served || workers.is_complete(&slot.answers);
            if tick < due_tick && (can_wait || !request.slots.iter().flatten().all(is_complete)) {
                break;
            }
            while let Some(entry) = request.slots.get_mut(request.next_slot_index) {
                let is_pending = |slot: &Slot| slot.is_served && workers.is_pending(&slot.answers);
                if due_slots.len() == timing.slot_count || can_wait && entry.as_ref().is_some_and(is_pending) {
                    return;
                }
                due_slots.extend(entry.take().map(|slot| DueSlot { due_tick: Some(due_tick), slot }));
                request.next_slot_index += 1;
            }
            self.requests.remove(0);
        }
    }
}
