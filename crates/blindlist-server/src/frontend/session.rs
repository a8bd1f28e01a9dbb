//! One client's state at a frontend: its lease and its requests in flight.

use std::num::NonZeroU64;

use blindlist_link::SessionId;
use blindlist_runtime::{Time, pop_and_prefetch, prefetch_value};

use super::address_limit::ClientAddress;
use super::phases::Phase;
use super::request_rate::{RateClass, RequestLimiter};
use super::requests::{FreeBuffers, PendingRequests};

#[derive(Clone, Copy)]
pub(super) struct UnopenedRequest {
    pub sequence: u32,
    pub class: RateClass,
    /// The tick of its response, if it follows a batch that has left.
    pub due_tick: Option<NonZeroU64>,
}

pub(super) struct ClientSession {
    pub id: SessionId,
    pub address: ClientAddress,
    pub lease_index: Option<u32>,
    /// Whether the client has presented the ticket of that lease. This copy spares the sweep a cache miss.
    pub is_lease_confirmed: bool,
    /// The ticket that last took this session's lease, or whose lease was surplus. The session cannot use it, since two
    /// clients with copies of it would take turns for ever.
    pub displacing_ticket_id: Option<[u8; 8]>,
    /// Set while the session receives a response in every tick.
    pub phase: Option<Phase>,
    /// When `phase` was last `None`. Earlier slots of the client have reached only the other member.
    pub first_slot_time: Time,
    /// The consecutive requests that found no batch with room within the deadline.
    pub missed_batch_count: u8,
    /// The version of the last slot, if it was served.
    pub version_number: Option<NonZeroU64>,
    pub last_heard: Time,
    /// The sequence number of the newest request header.
    pub acknowledged_sequence: Option<u32>,
    /// No response leaves before this tick, however the client moves its phase.
    pub next_reply_tick: u64,
    /// While the responses still follow a previous phase, the tick of the first response of `phase`.
    pub deferred_reply_tick: Option<NonZeroU64>,
    pub is_in_status_queue: bool,
    pub limiter: RequestLimiter,
    /// The newest request within the rate, until its first slot arrives.
    pub unopened_request: Option<UnopenedRequest>,
    /// Whether that request arrived shortly after the session's batch.
    pub was_request_late: bool,
    pub pending: Option<Box<PendingRequests>>,
}

impl ClientSession {
    pub fn new(id: SessionId, address: ClientAddress, now: Time) -> Self {
        Self {
            id,
            address,
            lease_index: None,
            is_lease_confirmed: false,
            displacing_ticket_id: None,
            phase: None,
            first_slot_time: now,
            missed_batch_count: 0,
            version_number: None,
            last_heard: now,
            acknowledged_sequence: None,
            next_reply_tick: 0,
            deferred_reply_tick: None,
            is_in_status_queue: false,
            limiter: RequestLimiter::default(),
            unopened_request: None,
            was_request_late: false,
            pending: None,
        }
    }

    /// Returns the pending requests, which are taken from `buffers` if the session has none.
    pub fn get_or_create_pending(&mut self, buffers: &mut FreeBuffers) -> &mut PendingRequests {
        self.pending.get_or_insert_with(|| {
            pop_and_prefetch(&mut buffers.pending_requests, |pending| prefetch_value(&**pending)).unwrap_or_default()
        })
    }
}
