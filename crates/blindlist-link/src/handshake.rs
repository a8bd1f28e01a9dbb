//! The two Noise messages of a link: IX between servers, NX from an anonymous client.
//!
//! The initiator repeats the handshake after 2 minutes (server links) or 1 hour (client links), or after 2^36 bytes.
//! The old session carries frames until the new one is in use. A session is discarded 10 minutes after its rekey was
//! due, or at 2^39 bytes. A listener stops accepting such a session's datagrams. The expiry of a credential starts a
//! rekey at once, and ends the session 16 ticks and at least 5 s later.
//!
//! Only the first datagram of a tick carries a handshake message, so its loss delays the handshake by a tick.

use std::sync::LazyLock;

use blindlist_runtime::{Now, Random};
use snow::HandshakeState;
use snow::params::NoiseParams;
use zeroize::Zeroizing;

use crate::channel::SessionKeys;
use crate::counters::DropCause;
use crate::datagram::{ECHO_SIZE, KEY_SIZE, PAYLOAD_SIZE, TAG_SIZE, TrailerKind};
use crate::identity::PeerCredential;
use crate::x25519::Resolver;
use crate::zeroization::run_and_erase_stack;
use crate::{Authorizer, Identity, PeerId};

/// A complete `Response` trailer.
pub(crate) type Response = [u8; TrailerKind::Response.get_size()];
/// The digest of everything that both ends must agree on before the handshake.
pub(crate) type Prologue = [u8; 32];
const RESPONSE_PREFIX_SIZE: usize = ECHO_SIZE + 4;

static PEER_PATTERN: LazyLock<NoiseParams> = LazyLock::new(|| parse_pattern("Noise_IX_25519_AESGCM_SHA256"));
static CLIENT_PATTERN: LazyLock<NoiseParams> = LazyLock::new(|| parse_pattern("Noise_NX_25519_AESGCM_SHA256"));

fn parse_pattern(name: &str) -> NoiseParams {
    name.parse().expect("snow supports the pattern")
}

/// Returns the digest of the concatenation of `parts`.
pub(crate) fn hash_prologue(parts: &[&[u8]]) -> Prologue {
    let mut hasher = blake3::Hasher::new_derive_key("blindlist link prologue 1");
    for part in parts {
        hasher.update(part);
    }
    hasher.finalize().into()
}

/// What a server says about itself.
pub(crate) struct Payload<'a> {
    /// The ID that the server expects in the headers of this session.
    pub connection_id: u32,
    pub incarnation: u64,
    pub credential: &'a [u8],
}

impl<'a> Payload<'a> {
    pub(crate) fn encode(&self) -> [u8; PAYLOAD_SIZE] {
        let mut bytes = [0; PAYLOAD_SIZE];
        bytes[..4].copy_from_slice(&self.connection_id.to_le_bytes());
        bytes[4..12].copy_from_slice(&self.incarnation.to_le_bytes());
        bytes[12] = self.credential.len() as u8;
        bytes[13..][..self.credential.len()].copy_from_slice(self.credential);
        bytes
    }

    fn decode(bytes: &'a [u8]) -> Option<Self> {
        let (connection_id, rest) = bytes.split_first_chunk()?;
        let (incarnation, rest) = rest.split_first_chunk()?;
        let (&credential_size, rest) = rest.split_first()?;
        let (credential, padding) = rest.split_at_checked(credential_size.into())?;
        let (connection_id, incarnation) = (u32::from_le_bytes(*connection_id), u64::from_le_bytes(*incarnation));
        padding.iter().all(|&byte| byte == 0).then_some(Self { connection_id, incarnation, credential })
    }
}

/// The server that a handshake must authenticate.
pub(crate) struct ExpectedPeer<'a> {
    pub id: PeerId,
    pub authorizer: &'a dyn Authorizer,
    pub now: Now,
}

impl ExpectedPeer<'_> {
    /// Returns whether the credential of `peer` delegates its public key to this peer.
    pub(crate) fn is_authorized(&self, peer: &PeerCredential) -> bool {
        self.authorizer.authorize_peer(self.now, &peer.public_key, &peer.credential) == Some(self.id)
    }

    /// Returns the decoded `payload` if its credential delegates `public_key` to this peer.
    fn check_payload<'a>(
        &self,
        public_key: &[u8],
        payload: &'a [u8],
    ) -> Result<(Payload<'a>, PeerCredential), DropCause> {
        let public_key = public_key.try_into().map_err(|_| DropCause::InvalidHandshake)?;
        let payload = Payload::decode(payload).ok_or(DropCause::InvalidHandshake)?;
        let peer = PeerCredential::new(public_key, payload.credential, self.authorizer);
        if self.is_authorized(&peer) { Ok((payload, peer)) } else { Err(DropCause::Unauthorized) }
    }

    /// Checks the cleartext static key and payload of an IX message 1, without Diffie-Hellman.
    pub(crate) fn check_hello<'a>(&self, message: &'a [u8]) -> Result<(Payload<'a>, PeerCredential), DropCause> {
        self.check_payload(&message[KEY_SIZE..2 * KEY_SIZE], &message[2 * KEY_SIZE..])
    }
}

/// The result of a handshake at the initiator.
pub(crate) struct Established {
    pub keys: SessionKeys,
    pub remote_id: u32,
    pub incarnation: u64,
    pub peer: PeerCredential,
}

/// The secret of an initiator's ephemeral key.
///
/// The Noise state is rebuilt from it for each response, so a forged response leaves no trace and a waiting link is
/// small.
pub(crate) struct Ephemeral(Zeroizing<[u8; KEY_SIZE]>);

impl Ephemeral {
    pub(crate) fn generate(random: &mut dyn Random) -> Self {
        let mut secret = Zeroizing::new([0; KEY_SIZE]);
        random.fill_bytes(&mut *secret);
        Self(secret)
    }
}

/// The inputs of one end of a handshake.
pub(crate) struct Handshake<'a> {
    pub prologue: &'a Prologue,
    /// `None` for a client.
    pub identity: Option<&'a Identity>,
    pub ephemeral: &'a Ephemeral,
    pub payload: &'a [u8],
}

impl Handshake<'_> {
    /// Writes message 1, which fills `message` exactly.
    pub(crate) fn write_hello(&self, message: &mut [u8]) {
        run_and_erase_stack(|| drop(self.start_initiator(message)));
    }

    /// Like [`write_hello`](Self::write_hello), and returns the state that awaits message 2.
    fn start_initiator(&self, message: &mut [u8]) -> HandshakeState {
        let pattern = if self.identity.is_some() { &PEER_PATTERN } else { &CLIENT_PATTERN };
        let mut state = self.build_state(pattern, true);
        // snow demands room for a tag even in a cleartext message.
        let mut buffer = [0; 2 * KEY_SIZE + PAYLOAD_SIZE + 2 * TAG_SIZE];
        let size = state.write_message(self.payload, &mut buffer).expect("the buffer holds message 1");
        message.copy_from_slice(&buffer[..size]);
        state
    }

    /// Completes the handshake that `write_hello` started with the same inputs.
    pub(crate) fn read_response<const HELLO_SIZE: usize>(
        &self,
        response: &[u8],
        expected: &ExpectedPeer,
    ) -> Result<Established, DropCause> {
        run_and_erase_stack(|| {
            let mut state = self.start_initiator(&mut [0; HELLO_SIZE]);
            let mut payload = [0; PAYLOAD_SIZE];
            state
                .read_message(&response[RESPONSE_PREFIX_SIZE..], &mut payload)
                .map_err(|_| DropCause::InvalidHandshake)?;
            let (payload, peer) = expected.check_payload(state.get_remote_static().unwrap_or_default(), &payload)?;
            let (send, receive) = state.dangerously_get_raw_split();
            let keys = SessionKeys { send: send.into(), receive: receive.into() };
            Ok(Established { keys, remote_id: payload.connection_id, incarnation: payload.incarnation, peer })
        })
    }

    /// Answers the message 1 in a trailer of `kind`. `initiator_id` is the connection ID that the message names.
    pub(crate) fn answer_hello(
        &self,
        kind: TrailerKind,
        message: &[u8],
        initiator_id: u32,
    ) -> Result<(Response, SessionKeys), DropCause> {
        let pattern = if kind == TrailerKind::PeerHello { &PEER_PATTERN } else { &CLIENT_PATTERN };
        run_and_erase_stack(|| {
            let mut state = self.build_state(pattern, false);
            let mut response: Response = [0; _];
            response[..ECHO_SIZE].copy_from_slice(&message[..ECHO_SIZE]);
            response[ECHO_SIZE..RESPONSE_PREFIX_SIZE].copy_from_slice(&initiator_id.to_le_bytes());
            state
                .read_message(message, &mut [0; PAYLOAD_SIZE])
                .and_then(|_| state.write_message(self.payload, &mut response[RESPONSE_PREFIX_SIZE..]))
                .map_err(|_| DropCause::InvalidHandshake)?;
            let (receive, send) = state.dangerously_get_raw_split();
            Ok((response, SessionKeys { send: send.into(), receive: receive.into() }))
        })
    }

    fn build_state(&self, pattern: &NoiseParams, is_initiator: bool) -> HandshakeState {
        let static_key = self.identity.map(|identity| &identity.key_pair);
        let resolver = Resolver { static_key: static_key.cloned(), ephemeral_secret: self.ephemeral.0.clone() };
        snow::Builder::with_resolver(pattern.clone(), Box::new(resolver))
            .prologue(self.prologue)
            .and_then(|builder| match static_key {
                Some(key_pair) => builder.local_private_key(&*key_pair.secret),
                None => Ok(builder),
            })
            .and_then(|builder| if is_initiator { builder.build_initiator() } else { builder.build_responder() })
            .expect("the resolver and the keys match the pattern")
    }
}

/// Returns whether the `Response` or `Cookie` trailer `reply` answers the Noise message `hello`.
pub(crate) fn is_reply_to(reply: &[u8], hello: &[u8]) -> bool {
    reply[..ECHO_SIZE] == hello[..ECHO_SIZE]
}

/// Returns the connection ID that the initiator chose for the handshake of `response`.
pub(crate) fn get_initiator_id(response: &[u8]) -> u32 {
    u32::from_le_bytes(read_array(&response[ECHO_SIZE..]))
}

/// Returns the first `SIZE` bytes of `bytes`, whose size the trailer kind guarantees.
pub(crate) fn read_array<const SIZE: usize>(bytes: &[u8]) -> [u8; SIZE] {
    *bytes.first_chunk().expect("a trailer has the size of its kind")
}
