//! The sessions of a frontend: their creation, replacement, timeout and eviction.

mod admission;
mod prefetch;
mod slots;

use std::collections::VecDeque;
use std::num::NonZeroU64;
use std::time::Duration;

use blindlist_link::SessionId;
use blindlist_protocol::{LinkProfile, OperatorSettings};
use blindlist_runtime::Time;

pub(super) use self::prefetch::IndexList;
use super::address_limit::ClientAddress;
use super::leases::LeaseTable;
use super::phases::PhaseTable;
use super::reply_schedule::ReplySchedule;
use super::request_rate::RequestRate;
use super::requests::{FreeBuffers, ReplyTiming};
use super::session::ClientSession;
use super::session_lists::SessionLists;
use super::tags::SlotTagger;

/// A session without a lease outlives its last datagram by one client tick and this time.
const UNADMITTED_TIMEOUT: Duration = Duration::from_secs(3);
/// Every session is checked for silence once in this time, or in a tenth of the tick if that is longer.
const MIN_SWEEP_PERIOD_MS: u32 = 1000;

/// The clients that send slots and present the ticket of their lease.
#[derive(Clone, Copy, Default)]
pub(super) struct ConfirmedLeaseSummary {
    /// Those that have sent slots for a deadline, so that none of theirs is in flight at the other member alone.
    pub lease_count: usize,
    /// The lowest served version that the last slot of any of them named.
    pub oldest_version: Option<NonZeroU64>,
}

struct QueuedRequest {
    session_index: u32,
    sequence: u32,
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
    /// The requests that found no batch with room within the deadline.
    pub unscheduled_count: u64,
    /// The requests with keys to forward.
    forward_queue: VecDeque<QueuedRequest>,
    /// The sessions that get a lone status in the next tick.
    pub status_queue: Vec<u32>,
    tagger: SlotTagger,
    timeout_ms: u16,
    slot_count: usize,
    /// The slots of a batch while the group has only its own leases.
    own_batch_slot_count: usize,
    batch_slot_count: usize,
    deadline: Duration,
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
    /// Until this tick, requests may have waited in the socket for longer than the deadline.
    stale_end_tick: u64,
}

impl ClientSet {
    pub fn new(
        link_profile: &LinkProfile,
        settings: &OperatorSettings,
        leases: LeaseTable,
        tagger: SlotTagger,
    ) -> Self {
        let (slot_count, batch_slot_count) =
            (link_profile.slots_per_request.into(), settings.get_batch_slot_count(link_profile));
        let delay = u64::from(settings.reply_delay_ms / settings.batch_interval_ms);
        let slack = u64::from(settings.reply_timeout_ms / settings.batch_interval_ms) - delay;
        let period = settings.get_phase_count(link_profile) as u64;
        // With a tick longer than the slack a response has one chance to leave, so it takes the latest time.
        let (delay, slack) = if period > slack { (delay + slack, 0) } else { (delay, slack) };
        // One batch interval passes before the first batch leaves, and one is left for the network.
        let deadline = link_profile.deadline() - link_profile.get_member_stagger();
        let max_wait_ticks = (deadline.div_duration_f64(settings.batch_interval()) as u64).saturating_sub(delay + 2);
        // A phase may fill its batch, so that a full group still has a near phase for each client. The average over the
        // phases leaves the same room for a backlog.
        let phases = PhaseTable::new(period as usize, batch_slot_count / slot_count, max_wait_ticks as usize);
        let timing = ReplyTiming { delay, slack, period, slot_count: link_profile.get_response_slot_count() };
        Self {
            sessions: Vec::new(),
            leases,
            phases,
            replies: ReplySchedule::new(timing),
            timing,
            buffers: FreeBuffers::default(),
            request_rate: RequestRate::new(link_profile),
            over_rate_count: 0,
            unscheduled_count: 0,
            forward_queue: VecDeque::new(),
            status_queue: Vec::new(),
            tagger,
            timeout_ms: settings.reply_timeout_ms.try_into().unwrap_or(u16::MAX),
            slot_count,
            own_batch_slot_count: batch_slot_count,
            batch_slot_count,
            deadline: link_profile.deadline(),
            lease_timeout: link_profile.get_lease_timeout(),
            unadmitted_timeout: link_profile.request_interval() + UNADMITTED_TIMEOUT,
            sweep_tick_count: MIN_SWEEP_PERIOD_MS
                .max(link_profile.request_interval_ms / 10)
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
            stale_end_tick: 0,
        }
    }

    /// Sets the limit of the leases, and gives the batches room for them.
    pub fn set_lease_limit(&mut self, limit: usize) {
        self.leases.limit = limit;
        self.batch_slot_count =
            (self.own_batch_slot_count * self.leases.get_capacity()).div_ceil(self.leases.own_count);
        self.phases.phase_capacity = self.batch_slot_count / self.slot_count;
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
                *lease_count += usize::from(now - session.first_slot_time >= self.deadline);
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

    /// Removes a session whose client has a new one. Both are one link, so the phase and the response times carry over.
    pub fn replace_session(&mut self, old_index: u32, new_index: u32) {
        if let Ok([Some(old), Some(new)]) = self.sessions.get_disjoint_mut([old_index as usize, new_index as usize]) {
            new.next_reply_tick = new.next_reply_tick.max(old.next_reply_tick);
            if let (None, Some(phase)) = (new.phase, old.phase) {
                (new.phase, new.deferred_reply_tick) = (old.phase, old.deferred_reply_tick);
                new.first_slot_time = old.first_slot_time;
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
