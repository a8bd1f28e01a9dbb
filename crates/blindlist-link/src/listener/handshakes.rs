//! The listener's side of client handshakes: cookies, pending sessions, rekeys, and how each reply travels.

use std::net::SocketAddr;
use std::time::Duration;

use blindlist_runtime::{Now, Time, Transmit};

use super::admission::{AddressGroup, CookieCheck};
use super::session::Session;
use super::{Listener, SessionId};
use crate::MIN_DATAGRAM_SIZE;
use crate::channel::{ClientChannel, SessionKeys, write_unsealed};
use crate::counters::DropCause;
use crate::datagram::{COOKIE_SIZE, DATAGRAM_OVERHEAD, ECHO_SIZE, Header, KEY_SIZE, Trailer, TrailerKind};
use crate::handshake::{Ephemeral, Handshake, Payload, Response, read_array};

/// How long a handshake awaits its first datagram: two 30 s client ticks and some slack.
const PENDING_TIMEOUT: Duration = Duration::from_secs(75);
/// Cookie replies per tick. Beyond it, each hello has the same chance of a reply.
const MAX_COOKIE_REPLIES: usize = 1 << 14;
const HELLO_DIGEST_DOMAIN: u64 = u64::MAX - 1;

/// A handshake that awaits the client's first datagram.
pub(super) struct PendingSession {
    pub session: Session,
    response: Response,
    group: Option<AddressGroup>,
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
        let mut send_reply = |destination, route, trailer: Trailer| {
            // The client was admitted after its hello arrived. A datagram beside its ticks would change the link's count.
            let periodic_id = self.periodic_sessions.get(&(destination, route));
            if periodic_id.and_then(|id| self.slots[id.index as usize].session.as_ref()).is_some_and(Session::can_send)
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
                self.remove_pending(connection_id);
            }
        }
    }

    pub(super) fn remove_pending(&mut self, connection_id: u32) -> Option<Session> {
        let pending = self.pending.remove(&connection_id)?;
        self.admission.remove_pending(pending.group);
        Some(pending.session)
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
        if !self.pending.contains_key(&connection_id) {
            let group = match self.admission.check_cookie(now, source.ip(), cookie, message) {
                CookieCheck::Passed(group) => group,
                CookieCheck::Required(cookie) => {
                    let mut trailer = [0; ECHO_SIZE + COOKIE_SIZE];
                    trailer[..ECHO_SIZE].copy_from_slice(&message[..ECHO_SIZE]);
                    trailer[ECHO_SIZE..].copy_from_slice(&cookie);
                    if self.attach_reply((source, route), Trailer { kind: TrailerKind::Cookie, bytes: &trailer }) {
                        return Ok(());
                    }
                    return self.queue_cookie_reply(CookieReply { destination: source, route, trailer });
                }
            };
            self.admission.check_pending_room(group)?;
            let (response, keys) = self.answer_hello(now, group, connection_id, route, message)?;
            let session = Session::new(ClientChannel::new(keys, route, now), source, connection_id, hello_digest);
            let deadline = now + PENDING_TIMEOUT;
            let pending = PendingSession { session, response, group, deadline, is_reply_queued: false };
            self.pending.insert(connection_id, Box::new(pending));
            self.pending_deadlines.push_back((deadline, connection_id));
            self.admission.add_pending(group);
        }
        let response = self.pending[&connection_id].response;
        let is_attached = self.attach_reply((source, route), Trailer { kind: TrailerKind::Response, bytes: &response });
        if let Some(pending) = self.pending.get_mut(&connection_id).filter(|pending| !pending.is_reply_queued) {
            (pending.session.address, pending.is_reply_queued) = (source, !is_attached);
            self.queued_responses.extend((!is_attached).then_some(connection_id));
        }
        Ok(())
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
    fn queue_cookie_reply(&mut self, reply: CookieReply) -> Result<(), DropCause> {
        self.cookie_demand_count += 1;
        if self.cookie_replies.len() < MAX_COOKIE_REPLIES {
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
        let group = Some(self.admission.get_group(session.address.ip()));
        let (response, keys) = self.answer_hello(now, group, session.connection_id, session.get_route(), message)?;
        self.get_session_mut(id).ok_or(DropCause::UnknownSession)?.start_rekey(now, response, keys);
        Ok(())
    }

    fn answer_hello(
        &mut self,
        now: Time,
        group: Option<AddressGroup>,
        connection_id: u32,
        route: u32,
        message: &[u8],
    ) -> Result<(Response, SessionKeys), DropCause> {
        self.admission.admit_handshake(now, group)?;
        self.counters.handshakes_computed += 1;
        let ephemeral = &Ephemeral::generate(&mut *self.random);
        let payload = &Payload { connection_id, incarnation: 0, credential: &self.identity.credential }.encode();
        Handshake { prologue: &self.prologue, identity: Some(&self.identity), ephemeral, payload }.answer_hello(
            TrailerKind::ClientHello,
            message,
            route,
        )
    }
}
