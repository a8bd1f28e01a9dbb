//! One client's state at a frontend: its lease and its requests in flight.

use std::collections::VecDeque;

use blindlist_link::{AddressGroup, LaneSender, SessionId};
use blindlist_protocol::VersionKey;
use blindlist_protocol::messages::is_sequence_after;
use blindlist_runtime::Time;

use super::workers::{SliceAnswers, WorkerPool};

/// A slot that the frontend has received.
pub(super) struct Slot {
    pub tag: [u8; 16],
    /// `None` if the frontend does not serve the named version, so the slot is refused.
    pub version: Option<VersionKey>,
    /// Both keys, until they are forwarded.
    pub keys: Option<Box<[u8]>>,
    pub answers: SliceAnswers,
}

pub(super) struct Request {
    pub sequence: u32,
    /// The batch tick from which the response may leave. It is set when the session's batch comes up.
    pub due_tick: Option<u64>,
    pub is_in_forward_queue: bool,
    /// `None` for a slot whose datagram has not arrived, or that has been answered.
    pub slots: Vec<Option<Slot>>,
    /// The slots before this index have been answered.
    pub next_slot_index: usize,
}

/// A slot on its way into a response.
pub(super) struct DueSlot {
    pub sequence: u32,
    pub slot_index: u16,
    pub due_tick: u64,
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
    /// `None` if the session's address is exempt from the limit on leases.
    pub address_group: Option<AddressGroup>,
    pub lease_index: Option<u32>,
    /// The ticket that last took this session's lease. Two clients with copies of it would otherwise take turns for ever.
    pub displacing_ticket_id: Option<[u8; 8]>,
    /// Set while the session receives a response in every tick.
    pub phase: Option<u32>,
    /// The requests under this lease that found no batch with room within the deadline.
    pub missed_batch_count: u8,
    pub last_heard: Time,
    /// The sequence number of the newest request header.
    pub acknowledged_sequence: Option<u32>,
    /// No response leaves before this tick, however the client moves its phase.
    pub next_reply_tick: u64,
    pub is_in_status_queue: bool,
    pub lane: LaneSender,
    /// Oldest first.
    pub requests: VecDeque<Request>,
    newest_request: Option<u32>,
}

impl Session {
    pub fn new(id: SessionId, address_group: Option<AddressGroup>, now: Time) -> Self {
        Self {
            id,
            address_group,
            lease_index: None,
            displacing_ticket_id: None,
            phase: None,
            missed_batch_count: 0,
            last_heard: now,
            acknowledged_sequence: None,
            next_reply_tick: 0,
            is_in_status_queue: false,
            lane: LaneSender::default(),
            requests: VecDeque::new(),
            newest_request: None,
        }
    }

    pub fn find_request(&mut self, sequence: u32) -> Option<&mut Request> {
        self.requests.iter_mut().find(|request| request.sequence == sequence)
    }

    /// Adds a request if `sequence` is newer than all before it. Beyond `max_requests`, the oldest is dropped.
    pub fn open_request(&mut self, sequence: u32, slot_count: usize, max_requests: usize) -> bool {
        if self.newest_request.is_some_and(|newest| !is_sequence_after(sequence, newest)) {
            return false;
        }
        self.newest_request = Some(sequence);
        if self.requests.len() >= max_requests {
            self.requests.pop_front();
        }
        let slots = std::iter::repeat_with(|| None).take(slot_count).collect();
        self.requests.push_back(Request {
            sequence,
            due_tick: None,
            is_in_forward_queue: false,
            slots,
            next_slot_index: 0,
        });
        true
    }

    /// Gives the oldest request that waits for a batch its `due_tick`, and returns its sequence number.
    pub fn schedule_request(&mut self, due_tick: u64) -> Option<u32> {
        let request = self.requests.iter_mut().find(|request| request.due_tick.is_none())?;
        (request.due_tick, request.is_in_forward_queue) = (Some(due_tick), true);
        Some(request.sequence)
    }

    /// Removes and returns the slots that the response of `tick` answers, oldest first.
    ///
    /// A slot that cannot be decoded yet holds up its successors for as long as its timeout allows. The spare room in
    /// later responses drains that backlog, and requests that are past their timeout are dropped to bound it.
    pub fn take_due_slots(&mut self, tick: u64, timing: ReplyTiming, workers: &WorkerPool) -> Vec<DueSlot> {
        let get_lateness = |request: Option<&Request>| tick.checked_sub(request?.due_tick?);
        while get_lateness(self.requests.front()) > Some(timing.slack) && get_lateness(self.requests.get(1)).is_some() {
            self.requests.pop_front();
        }
        let mut due_slots = Vec::new();
        while let Some(lateness) = get_lateness(self.requests.front()) {
            let (request, can_wait) = (&mut self.requests[0], lateness + timing.period <= timing.slack);
            while let Some(entry) = request.slots.get_mut(request.next_slot_index) {
                let is_pending = |slot: &Slot| slot.version.is_some() && workers.is_pending(&slot.answers);
                if due_slots.len() == timing.slot_count || can_wait && entry.as_ref().is_some_and(is_pending) {
                    return due_slots;
                }
                let (sequence, slot_index) = (request.sequence, request.next_slot_index as u16);
                due_slots.extend(entry.take().map(|slot| DueSlot {
                    sequence,
                    slot_index,
                    due_tick: tick - lateness,
                    slot,
                }));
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
