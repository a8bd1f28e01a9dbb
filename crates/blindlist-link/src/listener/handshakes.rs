//! The listener's side of client handshakes: cookies, pending sessions, rekeys, and how each reply travels.
//!
//! The listener answers a hello at its next tick with one datagram that is no larger. The session opens with the
//! client's first sealed datagram, which must come from the same IP address within one client tick plus the **handshake
//! timeout** of 1.25 client ticks and 5 s. A repeated hello gets the cached response.
//!
//! If an earlier session with the same address and route still gets a response in every tick, the reply to a hello is
//! the trailer of its next response, so the link's count and bytes stay the same. Such replies take turns with a rekey
//! response. The new session's first request ends the earlier one.
//!
//! A **probe** is a hello beside the frames of a session. A listener that has restarted, or sees another IP address,
//! takes it as a new handshake, and the client moves to that session at its next tick unless it hears the old one. A
//! listener that has the session takes it as a rekey, or ignores it if all bits of its cookie are set. With a tick
//! above the deadline, every request to a listener whose incarnation is not 0 has such a probe.
//!
//! With a tick of at most 60 s, the response to a rekey is **split**: its five parts take turns until the client uses
//! the new keys. The client accepts it only with its session's connection ID.

use std::net::SocketAddr;

use blindlist_runtime::{Now, Time, Transmit};

use super::admission::HelloDecision;
use super::responder::{FinishedHandshake, HandshakeJob, HandshakeTarget};
use super::session::ListenerSession;
use super::{Listener, SessionId};
use crate::MIN_DATAGRAM_SIZE;
use crate::channel::{ClientChannel, write_unsealed};
use crate::counters::DropCause;
use crate::datagram::{COOKIE_SIZE, DATAGRAM_OVERHEAD, ECHO_SIZE, Header, KEY_SIZE, Trailer, TrailerKind};
use crate::handshake::{Ephemeral, Response, read_array};

const HELLO_DIGEST_DOMAIN: u64 = u64::MAX - 1;

/// A handshake that awaits the client's first datagram.
pub(super) struct PendingSession {
    pub session: ListenerSession,
    response: Response,
    deadline: Time,
    is_reply_queued: bool,
}

pub(super) struct CookieReply {
    destination: SocketAddr,
    route: u32,
    trailer: [u8; TrailerKind::Cookie.get_size()],
}

impl Listener {
    /// Answers the hellos since the last call, each with at most one datagram that is no larger. Call it once per tick.
    pub fn send_handshake_replies(&mut self, now: Now, output: &mut dyn Transmit) {
        for handshake in self.responder.poll_jobs() {
            let finished = self.finish_handshake(now.time, handshake);
            self.counters.record_drop(finished);
        }
        let mut send_reply = |destination, route, trailer: Trailer| {
            // The client was admitted after its hello arrived. A datagram beside its ticks would change the link's count.
            let periodic_id = self.periodic_sessions.get(&(destination, route));
            if periodic_id
                .and_then(|id| self.slots[id.index as usize].session.as_ref())
                .is_some_and(ListenerSession::can_send)
            {
                return;
            }
            let size = DATAGRAM_OVERHEAD + trailer.kind.get_size();
            write_unsealed(output.allocate_datagrams(self.socket, destination, size, 1), size, route, trailer);
        };
        for connection_id in self.queued_responses.drain(..) {
            if let Some(pending) = self.pending.get_mut(&connection_id).filter(|pending| pending.is_reply_queued) {
                pending.is_reply_queued = false;
                let trailer = Trailer { kind: TrailerKind::Response, bytes: &pending.response };
                send_reply(pending.session.address, pending.session.get_route(), trailer);
            }
        }
        for reply in self.cookie_replies.drain(..) {
            send_reply(reply.destination, reply.route, Trailer { kind: TrailerKind::Cookie, bytes: &reply.trailer });
        }
        self.cookie_demand_count = 0;
        while let Some((deadline, connection_id)) = self.pending_deadlines.pop_front_if(|entry| entry.0 <= now.time) {
            if self.pending.get(&connection_id).is_some_and(|pending| pending.deadline == deadline) {
                self.pending.remove(&connection_id);
            }
        }
    }

    pub(super) fn handle_hello(
        &mut self,
        now: Time,
        source: SocketAddr,
        header: &Header,
        datagram: &[u8],
    ) -> Result<(), DropCause> {
        // The response must not be larger than the datagram of an unvalidated address.
        if datagram.len() < MIN_DATAGRAM_SIZE {
            return Err(DropCause::Malformed);
        }
        let (cookie, message) = header.get_trailer(datagram).split_at(COOKIE_SIZE);
        let route = u32::from_le_bytes(read_array(&message[KEY_SIZE..]));
        let (connection_id, hello_digest) = self.assign_connection_id(source, message)?;
        if self.pending.contains_key(&connection_id) {
            self.queue_response(connection_id, source);
            return Ok(());
        }
        if self.responder.is_computing(connection_id) {
            return Ok(());
        }
        match self.admission.admit_hello(now, source.ip(), cookie, message, self.responder.count_unfinished_jobs()) {
            HelloDecision::Admitted => {
                let target = HandshakeTarget::NewSession { source, hello_digest };
                self.start_handshake(now, target, connection_id, route, message)
            }
            HelloDecision::CookieRequired(cookie) => self.queue_cookie_reply(source, route, message, cookie),
            HelloDecision::RateLimited(cookie) => {
                self.queue_cookie_reply(source, route, message, cookie).and(Err(DropCause::RateLimited))
            }
        }
    }

    /// Sends the response of the pending session `connection_id` to `destination` in the next tick.
    fn queue_response(&mut self, connection_id: u32, destination: SocketAddr) {
        let PendingSession { response, ref session, .. } = *self.pending[&connection_id];
        let endpoint = (destination, session.get_route());
        let is_attached = self.attach_reply(endpoint, Trailer { kind: TrailerKind::Response, bytes: &response });
        if let Some(pending) = self.pending.get_mut(&connection_id).filter(|pending| !pending.is_reply_queued) {
            (pending.session.address, pending.is_reply_queued) = (destination, !is_attached);
            self.queued_responses.extend((!is_attached).then_some(connection_id));
        }
    }

    /// Puts `reply` into the next tick of the session that the client at `endpoint` has abandoned, and returns whether it did.
    ///
    /// While that session still gets its ticks, a datagram beside them would change the link's count and bytes.
    fn attach_reply(&mut self, endpoint: (SocketAddr, u32), reply: Trailer) -> bool {
        let id = self.periodic_sessions.get(&endpoint).copied();
        let abandoned = id.and_then(|id| self.get_session_mut(id)).filter(|session| session.can_send());
        abandoned.map(|session| session.successor_reply = Some(Box::new((reply.kind, reply.bytes.to_vec())))).is_some()
    }

    /// Returns the connection ID and the digest of a hello. A repeated hello finds its pending session by this ID.
    fn assign_connection_id(&self, source: SocketAddr, message: &[u8]) -> Result<(u32, u64), DropCause> {
        let hash = self.admission.hash_hello(HELLO_DIGEST_DOMAIN, source.ip(), message);
        let hello_digest = u64::from_le_bytes(read_array(&hash));
        for &candidate in hash[8..].as_chunks().0 {
            let connection_id = u32::from_le_bytes(candidate);
            if let Some(&index) = self.session_indices.get(&connection_id) {
                let session = self.slots[index as usize].session.as_ref();
                if session.is_some_and(|session| session.hello_digest == hello_digest) {
                    return Err(DropCause::Replayed);
                }
            } else if self
                .pending
                .get(&connection_id)
                .is_none_or(|pending| pending.session.hello_digest == hello_digest)
            {
                return Ok((connection_id, hello_digest));
            }
        }
        Err(DropCause::CapacityExceeded)
    }

    /// Keeps a uniform sample of this tick's replies, so that a flood at the start of a tick displaces no later client.
    fn queue_cookie_reply(
        &mut self,
        destination: SocketAddr,
        route: u32,
        message: &[u8],
        cookie: [u8; COOKIE_SIZE],
    ) -> Result<(), DropCause> {
        let mut trailer = [0; ECHO_SIZE + COOKIE_SIZE];
        trailer[..ECHO_SIZE].copy_from_slice(&message[..ECHO_SIZE]);
        trailer[ECHO_SIZE..].copy_from_slice(&cookie);
        if self.attach_reply((destination, route), Trailer { kind: TrailerKind::Cookie, bytes: &trailer }) {
            return Ok(());
        }
        let reply = CookieReply { destination, route, trailer };
        self.cookie_demand_count += 1;
        if self.cookie_replies.len() < self.limits.get_max_cookie_replies() {
            self.cookie_replies.push(reply);
            return Ok(());
        }
        if let Some(queued) = self.cookie_replies.get_mut(self.random.next_below(self.cookie_demand_count) as usize) {
            *queued = reply;
        }
        Err(DropCause::CapacityExceeded)
    }

    pub(super) fn handle_rekey(
        &mut self,
        now: Time,
        id: SessionId,
        header: &Header,
        message: &[u8],
    ) -> Result<(), DropCause> {
        let Some(session) = self.get_session(id).filter(|session| session.accepts_rekey(now, header, message)) else {
            return Ok(());
        };
        let (address, connection_id, route) = (session.address.ip(), session.connection_id, session.get_route());
        if self.responder.is_computing(connection_id) {
            return Ok(());
        }
        self.admission.admit_validated_handshake(now, address, self.responder.count_unfinished_jobs())?;
        self.start_handshake(now, HandshakeTarget::Rekey(id), connection_id, route, message)
    }

    fn start_handshake(
        &mut self,
        now: Time,
        target: HandshakeTarget,
        connection_id: u32,
        route: u32,
        message: &[u8],
    ) -> Result<(), DropCause> {
        self.counters.handshakes_computed += 1;
        let ephemeral = Ephemeral::generate(&mut *self.random);
        let job = HandshakeJob { target, connection_id, route, message: read_array(message), ephemeral };
        self.responder.submit_job(now, job).map_or(Ok(()), |handshake| self.finish_handshake(now, handshake))
    }

    fn finish_handshake(&mut self, now: Time, handshake: FinishedHandshake) -> Result<(), DropCause> {
        let HandshakeJob { target, connection_id, route, .. } = handshake.job;
        let (response, keys) = handshake.result?;
        match target {
            HandshakeTarget::Rekey(id) => {
                self.get_session_mut(id).ok_or(DropCause::UnknownSession)?.start_rekey(now, response, keys);
            }
            HandshakeTarget::NewSession { source, hello_digest } => {
                let session =
                    ListenerSession::new(ClientChannel::new(keys, route, now), source, connection_id, hello_digest);
                let deadline = now + self.limits.get_pending_timeout();
                let pending = PendingSession { session, response, deadline, is_reply_queued: false };
                self.pending.insert(connection_id, Box::new(pending));
                self.pending_deadlines.push_back((deadline, connection_id));
                self.queue_response(connection_id, source);
            }
        }
        Ok(())
    }
}
