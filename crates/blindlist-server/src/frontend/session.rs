//! One client's state at a frontend: its lease and its requests in flight.

use std::collections::VecDeque;

use blindlist_link::{LaneSender, SessionId};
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
    /// `None` for a slot whose datagram has not arrived.
    pub slots: Vec<Option<Slot>>,
}

impl Request {
    /// Returns the sequence number, index and state of each slot that has arrived.
    pub fn iter_slots(&self) -> impl Iterator<Item = (u32, u16, &Slot)> {
        (0..).zip(&self.slots).filter_map(|(slot_index, slot)| Some((self.sequence, slot_index, slot.as_ref()?)))
    }

    fn is_settled(&self, workers: &WorkerPool) -> bool {
        self.slots.iter().flatten().all(|slot| slot.version.is_none() || workers.is_settled(&slot.answers))
    }
}

/// The timing of responses, in batch ticks.
#[derive(Clone, Copy)]
pub(super) struct ReplyTiming {
    /// From forwarding to the earliest response.
    pub delay: u64,
    /// From the earliest response to the latest.
    pub slack: u64,
    /// Between two responses.
    pub period: u64,
}

pub(super) struct Session {
    pub id: SessionId,
    pub lease_index: Option<u32>,
    /// Set while the session receives a response in every tick.
    pub phase: Option<u32>,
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
    pub fn new(id: SessionId, now: Time) -> Self {
        Self {
            id,
            lease_index: None,
            phase: None,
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
        self.requests.push_back(Request { sequence, due_tick: None, is_in_forward_queue: false, slots });
        true
    }

    /// Gives the oldest request that waits for a batch its `due_tick`, and returns its sequence number.
    pub fn schedule_request(&mut self, due_tick: u64) -> Option<u32> {
        let request = self.requests.iter_mut().find(|request| request.due_tick.is_none())?;
        (request.due_tick, request.is_in_forward_queue) = (Some(due_tick), true);
        Some(request.sequence)
    }

    /// Removes and returns the request that the response of `tick` answers, if there is one.
    ///
    /// A response carries one request, so a late request delays its successors. That backlog is bounded by dropping.
    pub fn take_due_request(&mut self, tick: u64, timing: ReplyTiming, workers: &WorkerPool) -> Option<Request> {
        let get_lateness = |request: &Request| tick.checked_sub(request.due_tick?);
        while get_lateness(self.requests.front()?)? > timing.slack
            && self.requests.get(1).and_then(get_lateness).is_some()
        {
            self.requests.pop_front();
        }
        let request = self.requests.front()?;
        if get_lateness(request)? + timing.period <= timing.slack && !request.is_settled(workers) {
            return None;
        }
        let request = self.requests.pop_front();
        if self.requests.is_empty() {
            // A frontend holds very many sessions that are idle for most of a long tick.
            self.requests = VecDeque::new();
        }
        request
    }
}
