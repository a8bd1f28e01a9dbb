//! The layout of a datagram: header, encrypted frames, tag, and an optional handshake trailer.
//!
//! Integers are little-endian, except in the AEAD nonce.
//!
//! | Bytes | Field |
//! |---|---|
//! | 1 | Flags. Bit 0: sealed. Bit 1: key phase. Bits 2-4: trailer kind. Bits 5-7: format version, 2 |
//! | 4 | The receiver's connection ID. Towards a client it is always the client's `route` |
//! | 4 | Counter. A session ends at its volume limit before the counter wraps |
//! | rest | Frames and zero padding, encrypted |
//! | 16 | AES-256-GCM tag |
//! | by kind | Handshake trailer, in the first datagram of a tick only |
//!
//! The keys are Noise's split keys. The nonce is eight zero bytes and the big-endian counter. The associated data is the
//! header followed by the trailer. A link without a session sends unsealed datagrams, with zeros in place of the
//! counter, frames and tag, except for a notice between servers (`peer/notice.rs`).
//! Datagrams have 346 to 65,507 bytes; only a cookie reply is shorter.
//!
//! | Kind | Trailer | Bytes | Contents |
//! |---|---|---|---|
//! | 1 | Peer hello | 285 | Sender's peer ID (8), `Noise_IX_25519_AESGCM_SHA256` message 1 with a server payload |
//! | 2 | Invitation | 16 | Sender's peer ID (8) and incarnation (8) |
//! | 3 | Client hello | 52 | Cookie or zeros (16), `Noise_NX_25519_AESGCM_SHA256` message 1 with the route (4) as payload |
//! | 4 | Response | 321 | First 8 bytes of the hello's ephemeral key, initiator's connection ID (4), Noise message 2 with a server payload |
//! | 5 | Cookie | 24 | First 8 bytes of the hello's ephemeral key, cookie (16) |
//! | 6 | Client probe | 52 | A client hello, in a sealed datagram |
//! | 7 | Response part | 66 | Index (1), a fifth of the response to a rekey |
//!
//! A server payload is a connection ID (4), an incarnation (8), a credential length (1) and the credential, padded to
//! 200 bytes. The Noise prologue is BLAKE3 `derive_key("blindlist link prologue 1", prologue)`. A server link applies
//! the same function again to that digest followed by the initiator's and the responder's peer IDs.

use std::net::SocketAddr;
use std::ops::Range;

/// Flags (1), the receiver's connection ID (4) and the counter (4).
pub(crate) const HEADER_SIZE: usize = 9;
pub(crate) const TAG_SIZE: usize = 16;
pub(crate) const DATAGRAM_OVERHEAD: usize = HEADER_SIZE + TAG_SIZE;
pub(crate) const MAX_TRAILER_SIZE: usize = TrailerKind::Response.get_size();

/// The size of the largest credential in an [`Identity`](crate::Identity).
pub const MAX_CREDENTIAL_SIZE: usize = 200;
/// Connection ID (4), incarnation (8), credential length (1) and the padded credential.
pub(crate) const PAYLOAD_SIZE: usize = 13 + MAX_CREDENTIAL_SIZE;
pub(crate) const KEY_SIZE: usize = 32;
/// The prefix of the initiator's ephemeral key that a reply repeats, so that a blind forgery costs no Diffie-Hellman.
pub(crate) const ECHO_SIZE: usize = 8;
pub(crate) const COOKIE_SIZE: usize = 16;
/// In place of a cookie, marks a probe that a listener with the session does not take as a rekey.
pub(crate) const STANDBY_COOKIE: [u8; COOKIE_SIZE] = [0xff; COOKIE_SIZE];
/// A response is split into this many parts, each of which fits beside a status and a fragment of profile `fleet`.
pub(crate) const RESPONSE_PART_COUNT: usize = 5;
pub(crate) const RESPONSE_PART_SIZE: usize = TrailerKind::Response.get_size().div_ceil(RESPONSE_PART_COUNT);

/// The bit of a datagram's first byte that is set if it belongs to a session.
pub const FLAG_SEALED: u8 = 1;
const FLAG_KEY_PHASE: u8 = 2;
const TRAILER_SHIFT: u8 = 2;
/// The format version, in the top three bits of the flags.
const VERSION: u8 = 2 << 5;
const VERSION_MASK: u8 = 7 << 5;

/// The handshake message at the end of a datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TrailerKind {
    None,
    /// Sender's peer ID, then Noise IX message 1.
    PeerHello,
    /// Sender's peer ID and incarnation, from a responder without a session.
    PeerInvitation,
    /// Cookie, then Noise NX message 1 with the route as its payload.
    ClientHello,
    /// Echo, the initiator's connection ID, then Noise message 2.
    Response,
    /// Echo and cookie.
    Cookie,
    /// A client hello in a sealed datagram, which starts a new session if the listener no longer has that one.
    ClientProbe,
    /// An index, then that part of the response to a rekey.
    ResponsePart,
}

impl TrailerKind {
    const ALL: [Self; 8] = [
        Self::None,
        Self::PeerHello,
        Self::PeerInvitation,
        Self::ClientHello,
        Self::Response,
        Self::Cookie,
        Self::ClientProbe,
        Self::ResponsePart,
    ];

    pub(crate) const fn get_size(self) -> usize {
        match self {
            Self::None => 0,
            Self::PeerHello => 8 + 2 * KEY_SIZE + PAYLOAD_SIZE,
            Self::PeerInvitation => 16,
            Self::ClientHello | Self::ClientProbe => COOKIE_SIZE + KEY_SIZE + 4,
            Self::Response => ECHO_SIZE + 4 + 2 * KEY_SIZE + PAYLOAD_SIZE + 2 * TAG_SIZE,
            Self::ResponsePart => 1 + Self::Response.get_size().div_ceil(RESPONSE_PART_COUNT),
            Self::Cookie => ECHO_SIZE + COOKIE_SIZE,
        }
    }
}

/// A handshake message to send.
#[derive(Clone, Copy)]
pub(crate) struct Trailer<'a> {
    pub kind: TrailerKind,
    pub bytes: &'a [u8],
}

impl Trailer<'_> {
    pub(crate) const NONE: Trailer<'static> = Trailer { kind: TrailerKind::None, bytes: &[] };
}

/// The cleartext start of a datagram.
#[derive(Clone, Copy)]
pub(crate) struct Header {
    /// Whether the datagram carries encrypted frames. Otherwise zeros take their room.
    pub is_sealed: bool,
    /// Alternates with each rekey of a client link.
    pub key_phase: bool,
    pub trailer_kind: TrailerKind,
    pub connection_id: u32,
    pub counter: u64,
}

impl Header {
    /// Returns the header if `datagram` has this format's version and room for its tag and trailer.
    pub(crate) fn parse(datagram: &[u8]) -> Option<Self> {
        let (&flags, rest) = datagram.split_first()?;
        let (connection_id, rest) = rest.split_first_chunk()?;
        let header = Self {
            is_sealed: flags & FLAG_SEALED != 0,
            key_phase: flags & FLAG_KEY_PHASE != 0,
            trailer_kind: *TrailerKind::ALL.get(usize::from((flags & !VERSION_MASK) >> TRAILER_SHIFT))?,
            connection_id: u32::from_le_bytes(*connection_id),
            counter: u32::from_le_bytes(*rest.first_chunk()?).into(),
        };
        let min_size = DATAGRAM_OVERHEAD + header.trailer_kind.get_size();
        (flags & VERSION_MASK == VERSION && datagram.len() >= min_size).then_some(header)
    }

    /// Writes this header and `trailer` to `datagram`.
    pub(crate) fn write_with_trailer(self, datagram: &mut [u8], trailer: &[u8]) {
        datagram[0] = VERSION
            | ((self.trailer_kind as u8) << TRAILER_SHIFT)
            | (u8::from(self.key_phase) * FLAG_KEY_PHASE)
            | (u8::from(self.is_sealed) * FLAG_SEALED);
        datagram[1..5].copy_from_slice(&self.connection_id.to_le_bytes());
        datagram[5..HEADER_SIZE].copy_from_slice(&(self.counter as u32).to_le_bytes());
        let trailer_start = datagram.len() - self.trailer_kind.get_size();
        datagram[trailer_start..].copy_from_slice(trailer);
    }

    /// Returns the position of the frames in a datagram of `datagram_size` bytes.
    pub(crate) fn get_frame_range(&self, datagram_size: usize) -> Range<usize> {
        HEADER_SIZE..datagram_size - self.trailer_kind.get_size() - TAG_SIZE
    }

    /// Returns the trailer of `datagram`.
    pub(crate) fn get_trailer<'a>(&self, datagram: &'a [u8]) -> &'a [u8] {
        &datagram[datagram.len() - self.trailer_kind.get_size()..]
    }
}

/// Returns the `route` of the [`ClientLink`](crate::ClientLink) that `datagram` is addressed to. It is not
/// authenticated.
pub fn get_route(datagram: &[u8]) -> Option<u32> {
    Header::parse(datagram).map(|header| header.connection_id)
}

/// Returns whether `datagram` belongs to no session, like the reply to a hello.
pub fn is_unsealed(datagram: &[u8]) -> bool {
    Header::parse(datagram).is_some_and(|header| !header.is_sealed)
}

/// Compares two addresses, treating an IPv4-mapped IPv6 address as its IPv4 address.
pub(crate) fn is_same_address(left: SocketAddr, right: SocketAddr) -> bool {
    left.port() == right.port() && left.ip().to_canonical() == right.ip().to_canonical()
}
