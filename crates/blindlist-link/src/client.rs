//! The anonymous end of a client link.

use std::net::SocketAddr;
use std::sync::{Arc, Once};
use std::time::Duration;

use blindlist_runtime::{Now, Random, SocketIndex, Transmit};

use crate::channel::{ClientChannel, write_unsealed};
use crate::counters::DropCause;
use crate::datagram::{
    COOKIE_SIZE, ECHO_SIZE, Header, RESPONSE_PART_COUNT, RESPONSE_PART_SIZE, STANDBY_COOKIE, Trailer, TrailerKind,
    is_same_address,
};
use crate::handshake::{Ephemeral, ExpectedPeer, Handshake, Prologue, hash_prologue, is_reply_to};
use crate::identity::PeerCredential;
use crate::{Authorizer, FrameWriter, Frames, LinkCounters, PeerId, RekeyPolicy, Shape};

/// How long the keys before a rekey still open reordered datagrams.
pub(crate) const PREVIOUS_KEY_LIFETIME: Duration = Duration::from_secs(120);
/// Responses for which Diffie-Hellman is computed between two ticks.
const RESPONSES_PER_TICK: u8 = 2;
const HELLO_SIZE: usize = TrailerKind::ClientHello.get_size();

/// The result of [`ClientLink::create_unrelated_hello`]. It fits every [`Shape`].
pub struct UnrelatedHello([u8; HELLO_SIZE]);

impl UnrelatedHello {
    /// Fills `buffer` with the datagrams of one tick, each of `datagram_size` bytes.
    pub fn write_tick(&self, buffer: &mut [u8], datagram_size: usize) {
        buffer.fill(0);
        write_unsealed(buffer, datagram_size, 0, Trailer { kind: TrailerKind::ClientHello, bytes: &self.0 });
    }
}

/// A handshake that awaits its response.
struct Hello {
    ephemeral: Ephemeral,
    trailer: [u8; HELLO_SIZE],
    response_budget: u8,
    /// The parts of a split response that have arrived.
    response_parts: Option<Box<[Option<[u8; RESPONSE_PART_SIZE]>; RESPONSE_PART_COUNT]>>,
}

impl Hello {
    /// Stores the trailer `part`, and returns the response once it is complete.
    fn add_response_part(&mut self, part: &[u8]) -> Option<Vec<u8>> {
        let (&index, bytes) = part.split_first()?;
        let parts = self.response_parts.get_or_insert_default();
        *parts.get_mut(usize::from(index))? = bytes.try_into().ok();
        let mut response = parts.iter().copied().collect::<Option<Vec<_>>>()?.concat();
        response.truncate(TrailerKind::Response.get_size());
        Some(response)
    }
}

struct ReplacementSession {
    channel: ClientChannel,
    incarnation: u64,
    peer: PeerCredential,
}

/// A link from a client to one [`Listener`](crate::Listener).
pub struct ClientLink {
    address: SocketAddr,
    expected: PeerId,
    shape: Shape,
    route: u32,
    prologue: Prologue,
    authorizer: Arc<dyn Authorizer>,
    rekey_policy: RekeyPolicy,
    channel: Option<ClientChannel>,
    /// The server of `channel`.
    peer: PeerCredential,
    previous_channel: Option<Box<ClientChannel>>,
    hello: Option<Box<Hello>>,
    has_new_cookie: bool,
    /// Whether the owner suspects that the server has lost the session.
    is_probing: bool,
    has_standby_probe: bool,
    /// Whether the server has sent a datagram of the session, and so has opened it.
    is_session_confirmed: bool,
    /// Whether a probe has been sent since the session was last heard, so that it may get an unsealed reply.
    is_probe_unanswered: bool,
    /// The session that a probe has started, and its server's incarnation and credential. The next tick moves to it.
    replacement: Option<Box<ReplacementSession>>,
    /// Differs at every start of the server. It is 0 for one that takes every probe as a rekey.
    incarnation: u64,
    counters: LinkCounters,
}

impl ClientLink {
    /// Returns a link to the server `expected` at `address`, which sends `shape` in every tick.
    ///
    /// [`get_route`](crate::get_route) returns `route` for every datagram addressed to this link.
    pub fn new(
        address: SocketAddr,
        expected: PeerId,
        shape: Shape,
        route: u32,
        prologue: impl AsRef<[u8]>,
        authorizer: Arc<dyn Authorizer>,
    ) -> Self {
        shape.assert_valid();
        Self {
            address,
            expected,
            shape,
            route,
            prologue: hash_prologue(&[prologue.as_ref()]),
            authorizer,
            rekey_policy: RekeyPolicy::CLIENT,
            channel: None,
            peer: PeerCredential::default(),
            previous_channel: None,
            hello: None,
            has_new_cookie: false,
            is_probing: false,
            has_standby_probe: false,
            is_session_confirmed: false,
            is_probe_unanswered: false,
            replacement: None,
            incarnation: 0,
            counters: LinkCounters::default(),
        }
    }

    /// Sends `shape` in the following ticks. The session continues.
    pub fn set_shape(&mut self, shape: Shape) {
        shape.assert_valid();
        self.shape = shape;
    }

    /// Replaces [`RekeyPolicy::CLIENT`].
    pub fn set_rekey_policy(&mut self, policy: RekeyPolicy) {
        self.rekey_policy = policy;
    }

    /// Returns whether the link has a session whose server `authorizer` accepts at `now`.
    pub fn is_authorized_by(&self, now: Now, authorizer: &dyn Authorizer) -> bool {
        self.is_connected() && ExpectedPeer { id: self.expected, authorizer, now }.is_authorized(&self.peer)
    }

    /// Replaces the authorizer, and drops every session that `authorizer` does not accept at `now`.
    pub fn set_authorizer(&mut self, now: Now, authorizer: Arc<dyn Authorizer>) {
        let expected = ExpectedPeer { id: self.expected, authorizer: &*authorizer, now };
        self.previous_channel = None;
        self.replacement.take_if(|replacement| !expected.is_authorized(&replacement.peer));
        if self.is_connected() && !expected.is_authorized(&self.peer) {
            self.reconnect();
        }
        self.authorizer = authorizer;
    }

    /// Returns whether the link has a session, so that the next tick carries frames.
    pub fn is_connected(&self) -> bool {
        self.channel.is_some()
    }

    /// Drops the session and starts a new handshake in the next tick.
    pub fn reconnect(&mut self) {
        (self.channel, self.previous_channel, self.hello, self.is_probing) = (None, None, None, false);
        (self.replacement, self.is_probe_unanswered, self.is_session_confirmed) = (None, false, false);
    }

    /// Adds a hello to the following ticks, whose frames still use the session, until the server is heard again.
    ///
    /// A server that has the session takes the hello as a rekey, and one that has restarted as a new handshake. So
    /// mere packet loss costs no further tick.
    pub fn start_probing(&mut self) {
        self.is_probing = self.channel.is_some();
    }

    /// Adds a probe to every tick, which a server that has the session ignores. So the first tick that reaches a
    /// restarted server starts a new session.
    pub fn enable_standby_probe(&mut self) {
        self.has_standby_probe = true;
    }

    /// Returns whether the last probe has started a new session although the server has not restarted.
    pub fn is_replaced_without_restart(&self) -> bool {
        self.is_session_confirmed
            && self.incarnation != 0
            && self.replacement.as_ref().is_some_and(|replacement| replacement.incarnation == self.incarnation)
    }

    /// Returns whether the server has answered a hello with a cookie since the last call.
    pub fn take_cookie_event(&mut self) -> bool {
        std::mem::take(&mut self.has_new_cookie)
    }

    /// Returns the server's address.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Returns the drop and handshake counts.
    pub fn get_counters(&self) -> &LinkCounters {
        &self.counters
    }

    /// Decrypts `datagram` in place and returns its frames if it is authentic and new.
    pub fn handle_datagram<'a>(&mut self, now: Now, source: SocketAddr, datagram: &'a mut [u8]) -> Option<Frames<'a>> {
        let header = self.open_datagram(source, datagram);
        let header = self.counters.record_drop(header)?;
        let handled = self.handle_trailer(now, &header, header.get_trailer(datagram));
        self.counters.record_drop(handled);
        header.is_sealed.then(|| Frames::new(&datagram[header.get_frame_range(datagram.len())]))
    }

    /// Sends exactly the link's shape. `write` is not called without a session.
    pub fn send_tick(
        &mut self,
        now: Now,
        random: &mut dyn Random,
        socket: SocketIndex,
        output: &mut dyn Transmit,
        write: impl FnOnce(&mut FrameWriter),
    ) {
        if let Some(ReplacementSession { channel, incarnation, peer }) =
            self.replacement.take().map(|replacement| *replacement)
        {
            self.reconnect();
            (self.channel, self.incarnation, self.peer) = (Some(channel), incarnation, peer);
        }
        if let Some(channel) = &self.channel {
            if channel.is_expired(now.time, &self.rekey_policy) || !self.peer.check_expiry(now) {
                self.reconnect();
            } else if now.time - channel.creation_time >= PREVIOUS_KEY_LIFETIME {
                self.previous_channel = None;
            }
        }
        let needs_handshake = self.is_probing
            || self.peer.is_expired()
            || self.channel.as_ref().is_none_or(|channel| channel.needs_rekey(now.time, &self.rekey_policy));
        self.is_probe_unanswered =
            self.is_probing || self.has_standby_probe && self.channel.is_some() && self.incarnation != 0;
        if (needs_handshake || self.is_probe_unanswered) && self.hello.is_none() {
            self.hello = Some(self.create_hello(self.route, random));
        }
        let hello = self.hello.as_mut().map(|hello| {
            hello.response_budget = RESPONSES_PER_TICK;
            let mut bytes = hello.trailer;
            if !needs_handshake && bytes.starts_with(&[0; COOKIE_SIZE]) {
                bytes[..COOKIE_SIZE].copy_from_slice(&STANDBY_COOKIE);
            }
            bytes
        });
        let kind = if self.is_probe_unanswered { TrailerKind::ClientProbe } else { TrailerKind::ClientHello };
        let trailer = hello.as_ref().map_or(Trailer::NONE, |bytes| Trailer { kind, bytes });
        let buffer =
            output.allocate_datagrams(socket, self.address, self.shape.datagram_size, self.shape.datagram_count);
        match &mut self.channel {
            Some(channel) => channel.seal_tick(buffer, self.shape, trailer, write),
            None => write_unsealed(buffer, self.shape.datagram_size, 0, trailer),
        }
    }

    /// Returns a hello with a random route. Any server answers it, and no link takes the reply.
    pub fn create_unrelated_hello(&self, random: &mut dyn Random) -> UnrelatedHello {
        UnrelatedHello(self.create_hello(random.next_u64() as u32, random).trailer)
    }

    fn create_hello(&self, route: u32, random: &mut dyn Random) -> Box<Hello> {
        let ephemeral = Ephemeral::generate(random);
        let mut trailer = [0; HELLO_SIZE];
        Handshake { prologue: &self.prologue, identity: None, ephemeral: &ephemeral, payload: &route.to_le_bytes() }
            .write_hello(&mut trailer[COOKIE_SIZE..]);
        Box::new(Hello { ephemeral, trailer, response_budget: 0, response_parts: Default::default() })
    }

    fn open_datagram(&mut self, source: SocketAddr, datagram: &mut [u8]) -> Result<Header, DropCause> {
        let mut header = Header::parse(datagram).ok_or(DropCause::Malformed)?;
        // A response of the abandoned session can no longer be opened, but its trailer may answer the new hello.
        header.is_sealed &= self.channel.is_some() || header.trailer_kind == TrailerKind::None;
        if header.connection_id != self.route {
            return Err(DropCause::UnknownSession);
        }
        if !is_same_address(source, self.address) {
            return Err(DropCause::WrongAddress);
        }
        if header.is_sealed {
            let mut channels = self.channel.iter_mut().chain(self.previous_channel.as_deref_mut());
            let channel = channels.find(|channel| channel.key_phase == header.key_phase);
            channel.ok_or(DropCause::UnknownSession)?.open_datagram(&header, datagram)?;
            // Whoever copies a probe to another address gets a response, which must not end a working session.
            (self.is_probing, self.is_probe_unanswered, self.replacement) = (false, false, None);
            self.is_session_confirmed = true;
        }
        Ok(header)
    }

    fn handle_trailer(&mut self, now: Now, header: &Header, trailer: &[u8]) -> Result<(), DropCause> {
        match header.trailer_kind {
            TrailerKind::None if header.is_sealed => Ok(()),
            TrailerKind::Response | TrailerKind::Cookie => self.handle_reply(now, header, trailer),
            TrailerKind::ResponsePart if header.is_sealed => {
                let response = self.hello.as_mut().and_then(|hello| hello.add_response_part(trailer));
                response.map_or(Ok(()), |response| self.handle_reply(now, header, &response))
            }
            _ => Err(DropCause::Malformed),
        }
    }

    /// Handles a cookie or a whole response.
    fn handle_reply(&mut self, now: Now, header: &Header, trailer: &[u8]) -> Result<(), DropCause> {
        // A rekey is answered inside the session, so nobody else can replace a working session.
        let is_new_session = self.channel.is_none() || self.is_probe_unanswered;
        let is_expected = |hello: &&mut Box<Hello>| {
            header.is_sealed != is_new_session && is_reply_to(trailer, &hello.trailer[COOKIE_SIZE..])
        };
        let Some(hello) = self.hello.as_mut().filter(is_expected) else {
            return if header.is_sealed { Ok(()) } else { Err(DropCause::UnknownSession) };
        };
        if header.trailer_kind == TrailerKind::Cookie {
            hello.trailer[..COOKIE_SIZE].copy_from_slice(&trailer[ECHO_SIZE..]);
            self.has_new_cookie = true;
            return Ok(());
        }
        hello.response_budget = hello.response_budget.checked_sub(1).ok_or(DropCause::RateLimited)?;
        self.counters.handshakes_computed += 1;
        let payload = &self.route.to_le_bytes();
        let expected = ExpectedPeer { id: self.expected, authorizer: &*self.authorizer, now };
        let established = Handshake { prologue: &self.prologue, identity: None, ephemeral: &hello.ephemeral, payload }
            .read_response::<{ HELLO_SIZE - COOKIE_SIZE }>(trailer, &expected)
            .inspect_err(|&cause| {
                log_failed_handshake(cause, self.address);
                // The listener repeats its response to this hello, even after it has renewed its credential.
                self.hello.take_if(|_| header.is_sealed && matches!(cause, DropCause::Unauthorized));
            })?;
        let channel = match self.channel.as_ref().filter(|_| !is_new_session) {
            // An altered copy of the hello starts another session, whose response also travels inside this one.
            Some(channel) if channel.remote_id != established.remote_id => return Err(DropCause::UnknownSession),
            Some(channel) => channel.create_successor(established.keys, now.time),
            None => ClientChannel::new(established.keys, established.remote_id, now.time),
        };
        // A client with one slot per tick saves the memory; one with many saves a key expansion per datagram.
        let channel = if self.shape.datagram_count > 1 { channel.expand_keys() } else { channel };
        if self.is_probe_unanswered {
            self.replacement = Some(Box::new(ReplacementSession {
                channel,
                incarnation: established.incarnation,
                peer: established.peer,
            }));
        } else {
            self.previous_channel = self.channel.replace(channel).map(Box::new);
            (self.incarnation, self.peer) = (established.incarnation, established.peer);
        }
        self.hello = None;
        self.counters.handshakes_completed += 1;
        Ok(())
    }
}

/// Logs the first response that Noise rejects. A load generator has very many links, so later ones are only counted.
fn log_failed_handshake(cause: DropCause, address: SocketAddr) {
    static LOG_ONCE: Once = Once::new();
    if matches!(cause, DropCause::InvalidHandshake) {
        LOG_ONCE.call_once(|| {
            tracing::error!(
                "the handshake with {address} failed: that frontend runs an incompatible release or generation"
            );
        });
    }
}
