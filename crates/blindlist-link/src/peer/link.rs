//! The sessions and handshakes of one link between servers. The end with the lower peer ID initiates.
//!
//! The initiator sends a hello in every tick while it has no session, a rekey is due, the session has been silent for 4
//! ticks and 250 ms, or a restarted responder has sent an invitation. A link carries frames again within 5 one-way
//! trips of a restart, each rounded up to the next tick.
//!
//! - The responder keeps a new session pending until a datagram arrives under its keys, so a replayed hello replaces
//!   nothing.
//! - While the peer has been heard within one tick, only trailers that a session authenticates are read.
//! - Each link verifies at most 2 handshake messages per tick from each origin: the session, the configured address,
//!   other addresses.
//! - An **incarnation** is a random number for each process start. Confirming a new one erases the older one's
//!   sessions.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindlist_runtime::{Now, Random, SocketIndex, Time, Transmit};

use super::notice::{Notices, has_notice_part};
use crate::channel::{PeerChannel, ReservedTick, write_unsealed};
use crate::counters::{DropCause, ReceiveCounts};
use crate::datagram::{Header, PAYLOAD_SIZE, Trailer, TrailerKind, is_same_address};
use crate::handshake::{
    Ephemeral, ExpectedPeer, Handshake, Payload, Prologue, Response, hash_prologue, is_reply_to, read_array,
};
use crate::identity::PeerCredential;
use crate::{Authorizer, FrameWriter, Identity, LinkCounters, PeerConfig, PeerId, RekeyPolicy};

/// A connection ID is the link's index above this many random bits.
pub(super) const INDEX_SHIFT: u32 = 12;
const ID_SIZE: usize = 8;
const HELLO_SIZE: usize = TrailerKind::PeerHello.get_size();
/// The current session and its predecessors, which open reordered datagrams.
const MAX_SESSION_COUNT: usize = 3;
const MAX_PENDING_PER_ORIGIN: usize = 4;
/// Handshake messages of each origin for which a signature or Diffie-Hellman is computed between two ticks.
const HANDSHAKES_PER_TICK: u8 = 2;
/// The initiator starts a handshake when its current session has been silent for both of these.
const SILENCE_TICKS: u32 = 4;
const MIN_SILENCE: Duration = Duration::from_millis(250);
/// An unanswered hello is replaced after this time, which bounds the age of the pending session that answers it.
const HELLO_LIFETIME: Duration = Duration::from_secs(120);
/// A handshake that lasts this long while the peer's messages arrive is logged.
const STALLED_HANDSHAKE_TIME: Duration = Duration::from_secs(10);

/// What all links of a node share.
pub(super) struct Endpoint {
    pub id: PeerId,
    pub incarnation: u64,
    pub identity: Identity,
    pub prologue: Prologue,
    pub authorizer: Arc<dyn Authorizer>,
    pub random: Box<dyn Random>,
    pub rekey_policy: RekeyPolicy,
    pub counters: LinkCounters,
}

impl Endpoint {
    fn encode_payload(&self, connection_id: u32) -> [u8; PAYLOAD_SIZE] {
        Payload { connection_id, incarnation: self.incarnation, credential: &self.identity.credential }.encode()
    }
}

/// Evidence that a handshake message is the peer's. Each origin has its own budgets, so none starves a higher one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Origin {
    OtherAddress,
    PeerAddress,
    PeerSession,
}

struct PeerSession {
    channel: PeerChannel,
    local_id: u32,
    incarnation: u64,
    peer: PeerCredential,
    /// The time of the last authenticated datagram, or of the handshake.
    activity_time: Time,
}

/// The initiator's handshake that awaits its response.
struct Hello {
    ephemeral: Ephemeral,
    local_id: u32,
    trailer: [u8; HELLO_SIZE],
    creation_time: Time,
}

/// The responder's session that awaits its first datagram, which proves that the hello was no replay.
struct PendingSession {
    session: PeerSession,
    hello: Option<[u8; HELLO_SIZE]>,
    response: Response,
    origin: Origin,
}

/// One tick of a session, which no longer needs its link.
pub(super) struct PeerTick {
    reserved: ReservedTick,
    trailer_kind: TrailerKind,
    trailer_bytes: Vec<u8>,
}

impl PeerTick {
    /// Fills the zeroed `buffer` with the tick's datagrams.
    pub(super) fn write_datagrams(self, buffer: &mut [u8], write: impl FnOnce(&mut FrameWriter)) {
        self.reserved.seal_datagrams(buffer, Trailer { kind: self.trailer_kind, bytes: &self.trailer_bytes }, write);
    }
}

pub(super) struct Link {
    pub config: PeerConfig,
    pub incarnation: Option<u64>,
    pub receive_counts: ReceiveCounts,
    pub notices: Notices,
    index: u32,
    is_initiator: bool,
    prologue: Prologue,
    /// Newest first, all with the same incarnation.
    sessions: VecDeque<PeerSession>,
    /// The authorizer's revision at which the credentials of all sessions were last checked.
    revision: u64,
    receive_time: Option<Time>,
    handshake_budgets: [u8; 3],
    /// When the first handshake message since the last authenticated datagram came from the peer's address.
    handshake_start_time: Option<Time>,
    has_logged_stall: bool,
    hello: Option<Hello>,
    /// Whether a responder other than the current session's has asked for a handshake.
    is_invited: bool,
    /// Whether the current session has presented a previous identity of this endpoint, which may expire sooner.
    has_new_identity: bool,
    /// Oldest first.
    pending: Vec<PendingSession>,
    /// The responder's trailer for the next tick.
    response: Option<(Origin, Response)>,
}

impl Link {
    pub(super) fn new(endpoint: &Endpoint, index: usize, config: PeerConfig) -> Self {
        let [initiator, responder] =
            [endpoint.id.min(config.id), endpoint.id.max(config.id)].map(|id| id.0.to_le_bytes());
        Self {
            config,
            incarnation: None,
            receive_counts: ReceiveCounts::default(),
            notices: Notices::default(),
            index: index as u32,
            is_initiator: endpoint.id < config.id,
            prologue: hash_prologue(&[&endpoint.prologue, &initiator, &responder]),
            sessions: VecDeque::new(),
            revision: 0,
            receive_time: None,
            handshake_budgets: [HANDSHAKES_PER_TICK; 3],
            handshake_start_time: None,
            has_logged_stall: false,
            hello: None,
            is_invited: false,
            has_new_identity: false,
            pending: Vec::new(),
            response: None,
        }
    }

    pub(super) fn get_silence(&self, now: Time) -> Duration {
        self.receive_time.map_or(Duration::MAX, |time| now - time)
    }

    pub(super) fn open_datagram(
        &mut self,
        endpoint: &mut Endpoint,
        now: Time,
        header: &Header,
        datagram: &mut [u8],
    ) -> Result<(), DropCause> {
        let is_addressed = |session: &PeerSession| session.local_id == header.connection_id;
        let mut new_counter_count = 1;
        let index = match self.sessions.iter().position(is_addressed) {
            Some(index) => {
                new_counter_count = self.sessions[index].channel.window.count_new_counters(header.counter);
                self.sessions[index].channel.open_datagram(header, datagram)?;
                index
            }
            None => {
                let index = self.pending.iter().position(|pending| is_addressed(&pending.session));
                let index = index.ok_or(DropCause::UnknownSession)?;
                self.pending[index].session.channel.open_datagram(header, datagram)?;
                let session = self.pending.swap_remove(index).session;
                self.install_session(endpoint, session);
                0
            }
        };
        self.sessions[index].activity_time = now;
        (self.receive_time, self.handshake_start_time, self.has_logged_stall) = (Some(now), None, false);
        self.is_invited &= index != 0;
        self.receive_counts.received += 1;
        // The peer chooses the counters.
        self.receive_counts.expected = self.receive_counts.expected.saturating_add(new_counter_count);
        Ok(())
    }

    pub(super) fn handle_trailer(
        &mut self,
        endpoint: &mut Endpoint,
        now: Now,
        source: SocketAddr,
        kind: TrailerKind,
        trailer: &[u8],
        is_authenticated: bool,
    ) -> Result<(), DropCause> {
        let origin = match (is_authenticated, is_same_address(source, self.config.address)) {
            (true, _) => Origin::PeerSession,
            (false, true) => Origin::PeerAddress,
            (false, false) => Origin::OtherAddress,
        };
        // A peer that is sending in a session sends its handshake messages in that session too.
        if !is_authenticated && self.get_silence(now.time) < self.config.interval {
            return Err(DropCause::RateLimited);
        }
        if origin == Origin::PeerAddress {
            self.log_stalled_handshake(now.time);
        }
        match (kind, self.is_initiator) {
            (TrailerKind::PeerHello, false) => self.handle_hello(endpoint, now, origin, read_array(trailer)),
            (TrailerKind::Response, true) => self.handle_response(endpoint, now, origin, trailer),
            (TrailerKind::PeerInvitation, true) => {
                self.is_invited |= self.incarnation != Some(u64::from_le_bytes(read_array(&trailer[ID_SIZE..])));
                Ok(())
            }
            _ => Err(DropCause::Malformed),
        }
    }

    /// Only the initiator can detect a different prologue, so both ends go by the duration of the handshake.
    fn log_stalled_handshake(&mut self, now: Time) {
        let duration = now - *self.handshake_start_time.get_or_insert(now);
        if duration > STALLED_HANDSHAKE_TIME && !std::mem::replace(&mut self.has_logged_stall, true) {
            tracing::error!(
                "the handshake with {} has failed for {STALLED_HANDSHAKE_TIME:?}: that node runs an incompatible release \
                 or generation, a delegation is invalid, or this node's datagrams do not reach it",
                self.config.address
            );
        }
    }

    /// Returns one tick for the caller to write. Without a session it sends the tick to `output` instead.
    pub(super) fn begin_tick(
        &mut self,
        endpoint: &mut Endpoint,
        now: Now,
        socket: SocketIndex,
        output: &mut dyn Transmit,
    ) -> Option<PeerTick> {
        if let Some(notice) = self.notices.take_notice() {
            endpoint.authorizer.handle_notice(&notice);
        }
        self.discard_revoked_sessions(now, &*endpoint.authorizer);
        self.sessions.retain_mut(|session| session.peer.check_expiry(now));
        let now = now.time;
        self.handshake_budgets = [HANDSHAKES_PER_TICK; 3];
        self.discard_expired_sessions(now, &endpoint.rekey_policy);
        self.update_hello(endpoint, now);
        let response = self.response.take();
        let invitation = [endpoint.id.0.to_le_bytes(), endpoint.incarnation.to_le_bytes()];
        let trailer = match (&self.hello, &response) {
            (Some(hello), _) => Trailer { kind: TrailerKind::PeerHello, bytes: &hello.trailer },
            (None, Some((_, response))) => Trailer { kind: TrailerKind::Response, bytes: response },
            _ if self.sessions.is_empty() => {
                Trailer { kind: TrailerKind::PeerInvitation, bytes: invitation.as_flattened() }
            }
            _ => Trailer::NONE,
        };
        let PeerConfig { id, address, shape, .. } = self.config;
        if let Some(session) = self.sessions.front_mut() {
            let reserved = session.channel.reserve_tick(shape);
            return Some(PeerTick { reserved, trailer_kind: trailer.kind, trailer_bytes: trailer.bytes.to_vec() });
        }
        let buffer = output.allocate_datagrams(socket, address, shape.datagram_size, shape.datagram_count);
        write_unsealed(buffer, shape.datagram_size, 0, trailer);
        if has_notice_part(trailer.kind) {
            self.notices.write_part(&endpoint.authorizer.get_notice(id), buffer);
        }
        None
    }

    /// Stops repeating the handshake messages of the endpoint's previous identity.
    pub(super) fn discard_handshake_messages(&mut self) {
        (self.hello, self.has_new_identity) = (None, true);
        // The sessions stay, since the initiator may have accepted one. A repeated hello gets a new response.
        self.pending.iter_mut().for_each(|pending| pending.hello = None);
    }

    fn discard_revoked_sessions(&mut self, now: Now, authorizer: &dyn Authorizer) {
        let revision = authorizer.get_revision(self.config.id);
        if std::mem::replace(&mut self.revision, revision) != revision {
            let (expected, had_session) =
                (ExpectedPeer { id: self.config.id, authorizer, now }, !self.sessions.is_empty());
            self.sessions.retain(|session| expected.is_authorized(&session.peer));
            self.pending.retain(|pending| expected.is_authorized(&pending.session.peer));
            self.incarnation.take_if(|_| had_session && self.sessions.is_empty());
        }
    }

    fn discard_expired_sessions(&mut self, now: Time, policy: &RekeyPolicy) {
        if let Some(index) = self.sessions.iter().position(|session| session.channel.is_expired(now, policy)) {
            self.sessions.truncate(index);
        }
        self.pending.retain(|pending| !pending.session.channel.is_expired(now, policy));
    }

    fn install_session(&mut self, endpoint: &mut Endpoint, session: PeerSession) {
        if self.incarnation.replace(session.incarnation) != Some(session.incarnation) {
            self.sessions.clear();
        }
        self.sessions.truncate(MAX_SESSION_COUNT - 1);
        self.sessions.push_front(session);
        self.has_new_identity = false;
        // Only a live process can complete a handshake that starts after this point, so incarnations never go back.
        self.pending.clear();
        (self.hello, self.response, self.is_invited) = (None, None, false);
        endpoint.counters.handshakes_completed += 1;
    }

    fn needs_handshake(&self, now: Time, policy: &RekeyPolicy) -> bool {
        let max_silence = self.config.interval.saturating_mul(SILENCE_TICKS).max(MIN_SILENCE);
        self.sessions.front().is_none_or(|session| {
            self.is_invited
                || now - session.activity_time > max_silence
                || self.has_new_identity
                || session.peer.is_expired()
                || session.channel.needs_rekey(now, policy)
        })
    }

    fn update_hello(&mut self, endpoint: &mut Endpoint, now: Time) {
        if !self.is_initiator || !self.needs_handshake(now, &endpoint.rekey_policy) {
            self.hello = None;
        } else if self.hello.as_ref().is_none_or(|hello| now - hello.creation_time > HELLO_LIFETIME) {
            let ephemeral = Ephemeral::generate(&mut *endpoint.random);
            let local_id = self.choose_connection_id(&mut *endpoint.random);
            let mut trailer = [0; HELLO_SIZE];
            trailer[..ID_SIZE].copy_from_slice(&endpoint.id.0.to_le_bytes());
            self.prepare_handshake(&endpoint.identity, &ephemeral, &endpoint.encode_payload(local_id))
                .write_hello(&mut trailer[ID_SIZE..]);
            self.hello = Some(Hello { ephemeral, local_id, trailer, creation_time: now });
        }
    }

    fn handle_response(
        &mut self,
        endpoint: &mut Endpoint,
        now: Now,
        origin: Origin,
        response: &[u8],
    ) -> Result<(), DropCause> {
        // Responses to the repetitions of a hello keep arriving for one round trip after the first.
        let Some(hello) = self.hello.as_ref().filter(|hello| is_reply_to(response, &hello.trailer[ID_SIZE..])) else {
            return Ok(());
        };
        spend_budget(&mut self.handshake_budgets, origin)?;
        endpoint.counters.handshakes_computed += 1;
        let expected = ExpectedPeer { id: self.config.id, authorizer: &*endpoint.authorizer, now };
        let established = self
            .prepare_handshake(&endpoint.identity, &hello.ephemeral, &endpoint.encode_payload(hello.local_id))
            .read_response::<{ HELLO_SIZE - ID_SIZE }>(response, &expected)?;
        let channel = PeerChannel::new(established.keys, established.remote_id, now.time).expand_keys();
        let session = PeerSession {
            channel,
            local_id: hello.local_id,
            incarnation: established.incarnation,
            peer: established.peer,
            activity_time: now.time,
        };
        self.install_session(endpoint, session);
        Ok(())
    }

    fn handle_hello(
        &mut self,
        endpoint: &mut Endpoint,
        now: Now,
        origin: Origin,
        hello: [u8; HELLO_SIZE],
    ) -> Result<(), DropCause> {
        let mut pending = match self.pending.iter().position(|pending| pending.hello == Some(hello)) {
            Some(index) => self.pending.remove(index),
            None => self.answer_hello(endpoint, now, origin, hello)?,
        };
        pending.origin = pending.origin.max(origin);
        if self.response.is_none_or(|(queued_origin, _)| queued_origin <= origin) {
            self.response = Some((origin, pending.response));
        }
        let mut same_origin = (0..self.pending.len()).filter(|&index| self.pending[index].origin == pending.origin);
        if let (Some(oldest), MAX_PENDING_PER_ORIGIN..) = (same_origin.next(), same_origin.count() + 1) {
            self.pending.remove(oldest);
        }
        self.pending.push(pending);
        Ok(())
    }

    fn answer_hello(
        &mut self,
        endpoint: &mut Endpoint,
        now: Now,
        origin: Origin,
        hello: [u8; HELLO_SIZE],
    ) -> Result<PendingSession, DropCause> {
        spend_budget(&mut self.handshake_budgets, origin)?;
        let message = &hello[ID_SIZE..];
        let (remote, peer) =
            ExpectedPeer { id: self.config.id, authorizer: &*endpoint.authorizer, now }.check_hello(message)?;
        endpoint.counters.handshakes_computed += 1;
        let ephemeral = Ephemeral::generate(&mut *endpoint.random);
        let local_id = self.choose_connection_id(&mut *endpoint.random);
        let (response, keys) = self
            .prepare_handshake(&endpoint.identity, &ephemeral, &endpoint.encode_payload(local_id))
            .answer_hello(TrailerKind::PeerHello, message, remote.connection_id)?;
        let channel = PeerChannel::new(keys, remote.connection_id, now.time).expand_keys();
        let session = PeerSession { channel, local_id, incarnation: remote.incarnation, peer, activity_time: now.time };
        Ok(PendingSession { session, hello: Some(hello), response, origin })
    }

    fn prepare_handshake<'a>(
        &'a self,
        identity: &'a Identity,
        ephemeral: &'a Ephemeral,
        payload: &'a [u8],
    ) -> Handshake<'a> {
        Handshake { prologue: &self.prologue, identity: Some(identity), ephemeral, payload }
    }

    fn choose_connection_id(&self, random: &mut dyn Random) -> u32 {
        loop {
            let id = self.index << INDEX_SHIFT | random.next_below(1 << INDEX_SHIFT) as u32;
            let mut sessions = self.sessions.iter().chain(self.pending.iter().map(|pending| &pending.session));
            if sessions.all(|session| session.local_id != id) {
                return id;
            }
        }
    }
}

fn spend_budget(budgets: &mut [u8; 3], origin: Origin) -> Result<(), DropCause> {
    let budget = &mut budgets[origin as usize];
    *budget = budget.checked_sub(1).ok_or(DropCause::RateLimited)?;
    Ok(())
}
