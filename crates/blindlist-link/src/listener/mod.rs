//! The frontend's end of client links.

mod admission;
mod handshakes;
mod limits;
mod responder;
mod session;
mod token_bucket;

use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use blindlist_runtime::{Executor, Now, Random, SocketIndex, Time, Transmit, prefetch_value};

pub use self::admission::AddressGroup;
use self::admission::Admission;
use self::handshakes::{CookieReply, PendingSession};
pub use self::limits::ListenerLimits;
use self::responder::Responder;
use self::session::ListenerSession;
use crate::channel::REKEY_GRACE_PERIOD;
use crate::counters::DropCause;
use crate::datagram::{COOKIE_SIZE, Header, RESPONSE_PART_COUNT, STANDBY_COOKIE, TrailerKind};
use crate::handshake::hash_prologue;
use crate::{FrameWriter, Frames, Identity, LinkCounters, Shape, UniformKeyMap};

const MAX_PREALLOCATED_SESSIONS: usize = 1 << 22;

/// Keyed by connection IDs, which the listener derives from its secret.
type ConnectionMap<T> = UniformKeyMap<u32, T>;

/// Names a session until it is closed. It survives rekeys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionId {
    /// A dense index, which is reused after [`Listener::close_session`].
    pub index: u32,
    /// Distinguishes the sessions that have used `index`.
    pub generation: u32,
}

struct Slot {
    generation: u32,
    session: Option<ListenerSession>,
}

/// Accepts [`ClientLink`](crate::ClientLink)s on one socket. The owner closes the sessions that it no longer serves.
pub struct Listener {
    responder: Responder,
    random: Box<dyn Random>,
    socket: SocketIndex,
    limits: ListenerLimits,
    admission: Admission,
    slots: Vec<Slot>,
    free_indices: Vec<u32>,
    session_indices: ConnectionMap<u32>,
    /// The sessions that get a tick in every interval, by their client's address and route. It is never iterated.
    periodic_sessions: HashMap<(SocketAddr, u32), SessionId>,
    pending: ConnectionMap<Box<PendingSession>>,
    /// Deadlines and connection IDs of pending sessions, oldest first. The handshake rate bounds its length.
    pending_deadlines: VecDeque<(Time, u32)>,
    queued_responses: Vec<u32>,
    cookie_replies: Vec<CookieReply>,
    cookie_demand_count: u64,
    splits_rekey_responses: bool,
    counters: LinkCounters,
}

impl Listener {
    /// Returns a listener without sessions. Clients need the same `prologue`.
    pub fn new(
        identity: Identity,
        prologue: impl AsRef<[u8]>,
        mut random: Box<dyn Random>,
        socket: SocketIndex,
        limits: ListenerLimits,
    ) -> Self {
        // Growing a table of a million entries would delay a tick. The map's slack keeps tombstones rare.
        let slot_capacity = limits.max_sessions.min(MAX_PREALLOCATED_SESSIONS);
        let map_capacity = slot_capacity * 3 / 2;
        let admission = Admission::new(limits, &mut *random);
        Self {
            responder: Responder::new(identity, hash_prologue(&[prologue.as_ref()]), admission.derive_incarnation()),
            admission,
            random,
            socket,
            limits,
            slots: Vec::with_capacity(slot_capacity),
            free_indices: Vec::new(),
            session_indices: ConnectionMap::with_capacity_and_hasher(map_capacity, Default::default()),
            periodic_sessions: HashMap::with_capacity(slot_capacity),
            pending: ConnectionMap::with_capacity_and_hasher(map_capacity, Default::default()),
            pending_deadlines: VecDeque::new(),
            queued_responses: Vec::new(),
            cookie_replies: Vec::new(),
            cookie_demand_count: 0,
            splits_rekey_responses: false,
            counters: LinkCounters::default(),
        }
    }

    /// Presents `identity` in the following handshakes. The sessions and the incarnation continue.
    pub fn set_identity(&mut self, identity: Identity) {
        self.responder.set_identity(identity);
    }

    /// Computes the handshakes beyond 2,000 per second on `executor`, so that they delay no tick.
    pub fn set_executor(&mut self, executor: Arc<dyn Executor>) {
        self.responder.executor = Some(executor);
    }

    /// Spreads the response to each rekey over several ticks of `tick_interval`, so that it displaces no frame of a
    /// [`Shape::fit_displaceable_frames`]. It has no effect if the session would expire before each part was sent twice.
    pub fn split_rekey_responses(&mut self, tick_interval: Duration) {
        self.splits_rekey_responses = 2 * RESPONSE_PART_COUNT as u32 * tick_interval <= REKEY_GRACE_PERIOD;
    }

    /// Decrypts `datagram` in place and returns its session and its frames if it is authentic and new.
    ///
    /// A session appears with its first such datagram, which proves that the client receives at its IP address.
    pub fn handle_datagram<'a>(
        &mut self,
        now: Now,
        source: SocketAddr,
        datagram: &'a mut [u8],
    ) -> Option<(SessionId, Frames<'a>)> {
        let header = self.counters.record_drop(Header::parse(datagram).ok_or(DropCause::Malformed))?;
        let has_hello = matches!(header.trailer_kind, TrailerKind::ClientHello | TrailerKind::ClientProbe);
        if !header.is_sealed {
            if has_hello {
                let handled = self.handle_hello(now.time, source, &header, datagram);
                self.counters.record_drop(handled);
            }
            return None;
        }
        let opened = self.open_datagram(now.time, source, &header, datagram);
        // The client probes a session that ended with a restart, or with a change of its address.
        let has_ended = match opened {
            Err(DropCause::UnknownSession) => !self.session_indices.contains_key(&header.connection_id),
            ref opened => matches!(opened, Err(DropCause::WrongAddress)),
        };
        if header.trailer_kind == TrailerKind::ClientProbe && has_ended {
            let handled = self.handle_hello(now.time, source, &header, datagram);
            self.counters.record_drop(handled);
        }
        let id = self.counters.record_drop(opened)?;
        if has_hello && !header.get_trailer(datagram).starts_with(&STANDBY_COOKIE) {
            let handled = self.handle_rekey(now.time, id, &header, &header.get_trailer(datagram)[COOKIE_SIZE..]);
            self.counters.record_drop(handled);
        }
        Some((id, Frames::new(&datagram[header.get_frame_range(datagram.len())])))
    }

    /// Returns the index of the open session that `datagram` names. It is not authenticated, and serves to prefetch.
    #[inline]
    pub fn find_session_index(&self, datagram: &[u8]) -> Option<u32> {
        self.session_indices.get(&Header::parse(datagram)?.connection_id).copied()
    }

    /// Starts to load the sessions at `indices` into the cache.
    pub fn prefetch_sessions(&self, indices: &[u32]) {
        indices.iter().filter_map(|&index| self.slots.get(index as usize)).for_each(prefetch_value);
    }

    /// Sends exactly `shape` and returns true, unless the session is closed or its client has left the validated IP
    /// address. In those cases `write` is not called.
    pub fn send_tick(
        &mut self,
        now: Now,
        session: SessionId,
        shape: Shape,
        output: &mut dyn Transmit,
        write: impl FnOnce(&mut FrameWriter),
    ) -> bool {
        shape.assert_valid();
        let (socket, splits_response) = (self.socket, self.splits_rekey_responses);
        let Some(session) = self.get_session_mut(session).filter(|session| session.can_send()) else {
            return false;
        };
        let buffer = output.allocate_datagrams(socket, session.address, shape.datagram_size, shape.datagram_count);
        session.write_tick(now.time, buffer, shape, splits_response, write);
        true
    }

    /// Records whether the owner sends to `session` in every tick. If so, those ticks carry the replies to a client that
    /// has abandoned the session for a new handshake.
    pub fn set_periodic(&mut self, id: SessionId, is_periodic: bool) {
        let Some(session) = self.get_session_mut(id).filter(|session| session.is_periodic != is_periodic) else {
            return;
        };
        session.is_periodic = is_periodic;
        let endpoint = session.get_endpoint();
        if !is_periodic {
            self.periodic_sessions.remove(&endpoint);
        } else if let Some(replaced) =
            self.periodic_sessions.insert(endpoint, id).and_then(|id| self.get_session_mut(id))
        {
            replaced.is_periodic = false;
        }
    }

    /// Returns the other, periodic session of the client of `session`. The owner must close one of the two.
    pub fn find_periodic_session(&self, session: SessionId) -> Option<SessionId> {
        let endpoint = self.get_session(session).filter(|session| !session.is_periodic)?.get_endpoint();
        self.periodic_sessions.get(&endpoint).copied()
    }

    /// Returns whether the client of `session` has abandoned it for a periodic one. Its datagrams are then delayed ones.
    pub fn is_abandoned(&self, session: SessionId) -> bool {
        let get_start_time = |id| self.get_session(id).map(|session| session.start_time);
        self.find_periodic_session(session).is_some_and(|other| get_start_time(other) > get_start_time(session))
    }

    /// Erases a session. A stale ID has no effect.
    pub fn close_session(&mut self, session: SessionId) {
        self.set_periodic(session, false);
        if let Some(connection_id) = self.get_session(session).map(|session| session.connection_id) {
            self.session_indices.remove(&connection_id);
            self.slots[session.index as usize] = Slot { generation: session.generation.wrapping_add(1), session: None };
            self.free_indices.push(session.index);
        }
    }

    /// Returns the validated address of an open session.
    pub fn get_address(&self, session: SessionId) -> Option<SocketAddr> {
        self.get_session(session).map(|session| session.address)
    }

    /// Returns the group of `address`, by which the listener shares out its resources.
    pub fn get_address_group(&self, address: IpAddr) -> AddressGroup {
        self.admission.get_group(address)
    }

    /// Returns the time since a session's last delivered datagram, or `Duration::MAX` if it is closed.
    pub fn get_silence(&self, session: SessionId, now: Now) -> Duration {
        self.get_session(session).map_or(Duration::MAX, |session| now.time - session.receive_time)
    }

    /// Returns the number of open sessions.
    pub fn get_session_count(&self) -> usize {
        self.session_indices.len()
    }

    /// Returns the drop and handshake counts.
    pub fn get_counters(&self) -> &LinkCounters {
        &self.counters
    }

    fn get_session(&self, id: SessionId) -> Option<&ListenerSession> {
        self.slots.get(id.index as usize).filter(|slot| slot.generation == id.generation)?.session.as_ref()
    }

    fn get_session_mut(&mut self, id: SessionId) -> Option<&mut ListenerSession> {
        self.slots.get_mut(id.index as usize).filter(|slot| slot.generation == id.generation)?.session.as_mut()
    }

    fn open_datagram(
        &mut self,
        now: Time,
        source: SocketAddr,
        header: &Header,
        datagram: &mut [u8],
    ) -> Result<SessionId, DropCause> {
        if let Some(&index) = self.session_indices.get(&header.connection_id) {
            let slot = &mut self.slots[index as usize];
            let session = slot.session.as_mut().ok_or(DropCause::UnknownSession)?;
            let (id, previous_endpoint) = (SessionId { index, generation: slot.generation }, session.get_endpoint());
            self.counters.handshakes_completed += u64::from(session.open_datagram(now, source, header, datagram)?);
            if session.get_endpoint() != previous_endpoint && std::mem::take(&mut session.is_periodic) {
                self.periodic_sessions.remove(&previous_endpoint);
                self.set_periodic(id, true);
            }
            return Ok(id);
        }
        let is_full = self.get_session_count() >= self.limits.max_sessions;
        let pending = self.pending.get_mut(&header.connection_id).ok_or(DropCause::UnknownSession)?;
        if is_full {
            return Err(DropCause::CapacityExceeded);
        }
        pending.session.open_datagram(now, source, header, datagram)?;
        let session = self.pending.remove(&header.connection_id).map(|pending| pending.session);
        let index = self.free_indices.pop().unwrap_or_else(|| {
            self.slots.push(Slot { generation: 0, session: None });
            self.slots.len() as u32 - 1
        });
        self.session_indices.insert(header.connection_id, index);
        self.counters.handshakes_completed += 1;
        let slot = &mut self.slots[index as usize];
        slot.session = session;
        Ok(SessionId { index, generation: slot.generation })
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn idle_session_takes_under_400_bytes() {
        // The index map has at most 3.5 buckets of 9 bytes per session.
        assert!(size_of::<super::Slot>() + 32 < 400);
    }
}
