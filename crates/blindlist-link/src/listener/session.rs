//! A frontend's state for one client.
//!
//! Replies follow the newest datagram to another port. If it comes from another IP address, its frames are dropped and
//! replies stop, until the client returns or makes a new handshake.

use std::net::SocketAddr;
use std::time::Duration;

use blindlist_runtime::Time;

use crate::channel::{ClientChannel, SessionKeys};
use crate::client::PREVIOUS_KEY_LIFETIME;
use crate::counters::DropCause;
use crate::datagram::{Header, RESPONSE_PART_COUNT, RESPONSE_PART_SIZE, Trailer, TrailerKind};
use crate::handshake::{Response, is_reply_to};
use crate::{FrameWriter, RekeyPolicy, Shape};

/// The minimum time between two Diffie-Hellman computations for one session.
const MIN_REKEY_INTERVAL: Duration = Duration::from_secs(1);

/// The keys of the other key phase. They are on the heap because an idle session has none.
struct OtherPhase {
    channel: ClientChannel,
    /// Present until the client uses `channel`, which then changes places with the current one.
    response: Option<Box<Response>>,
}

pub(super) struct ListenerSession {
    pub address: SocketAddr,
    pub connection_id: u32,
    /// Identifies the hello that created the session.
    pub hello_digest: u64,
    /// When its first handshake was answered.
    pub start_time: Time,
    pub receive_time: Time,
    /// Whether the session is in the listener's `periodic_sessions`, which saves a lookup for each request.
    pub is_periodic: bool,
    /// Whether the newest datagram came from an IP address other than the validated one.
    is_suspended: bool,
    channel: ClientChannel,
    other_phase: Option<Box<OtherPhase>>,
    /// The reply to the hello of this session's successor, which the next tick carries.
    pub successor_reply: Option<Box<(TrailerKind, Vec<u8>)>>,
    /// Whether the last tick carried a `successor_reply`.
    has_answered_successor: bool,
    /// The part of a split rekey response that the next tick carries.
    next_part_index: u8,
}

impl ListenerSession {
    pub(super) fn new(channel: ClientChannel, address: SocketAddr, connection_id: u32, hello_digest: u64) -> Self {
        let receive_time = channel.creation_time;
        Self {
            address,
            connection_id,
            hello_digest,
            start_time: receive_time,
            receive_time,
            is_periodic: false,
            is_suspended: false,
            channel,
            other_phase: None,
            successor_reply: None,
            has_answered_successor: false,
            next_part_index: 0,
        }
    }

    pub(super) fn get_route(&self) -> u32 {
        self.channel.remote_id
    }

    /// Returns the address and the route, which name one link of one client across its sessions.
    pub(super) fn get_endpoint(&self) -> (SocketAddr, u32) {
        (self.address, self.get_route())
    }

    pub(super) fn is_from_validated_ip(&self, source: SocketAddr) -> bool {
        source.ip().to_canonical() == self.address.ip().to_canonical()
    }

    /// Decrypts `datagram` in place and returns whether it completed a rekey.
    pub(super) fn open_datagram(
        &mut self,
        now: Time,
        source: SocketAddr,
        header: &Header,
        datagram: &mut [u8],
    ) -> Result<bool, DropCause> {
        // A client that never rekeys is no longer heard, so the owner closes its session as a silent one.
        if self.channel.is_expired(now, &RekeyPolicy::CLIENT) {
            return Err(DropCause::UnknownSession);
        }
        let mut is_rekeyed = false;
        let is_newest = if header.key_phase == self.channel.key_phase {
            self.channel.open_datagram(header, datagram)?
        } else {
            let other = self.other_phase.as_mut().ok_or(DropCause::UnknownSession)?;
            other.channel.open_datagram(header, datagram)?;
            is_rekeyed = other.response.take().is_some();
            if is_rekeyed {
                std::mem::swap(&mut self.channel, &mut other.channel);
            }
            is_rekeyed
        };
        let is_validated = self.is_from_validated_ip(source);
        self.is_suspended = if is_newest { !is_validated } else { self.is_suspended };
        if !is_validated {
            return Err(DropCause::WrongAddress);
        }
        if is_newest {
            self.address = source;
        }
        self.receive_time = now;
        Ok(is_rekeyed)
    }

    /// Returns whether the hello `message` in an authenticated datagram needs a new response.
    pub(super) fn accepts_rekey(&self, now: Time, header: &Header, message: &[u8]) -> bool {
        let mut latest_time = self.channel.creation_time;
        if let Some(OtherPhase { channel, response: Some(response) }) = self.other_phase.as_deref() {
            if is_reply_to(&**response, message) {
                return false;
            }
            latest_time = channel.creation_time;
        }
        header.key_phase == self.channel.key_phase && now - latest_time >= MIN_REKEY_INTERVAL
    }

    pub(super) fn start_rekey(&mut self, now: Time, response: Response, keys: SessionKeys) {
        let channel = self.channel.create_successor(keys, now);
        self.other_phase = Some(Box::new(OtherPhase { channel, response: Some(Box::new(response)) }));
    }

    pub(super) fn can_send(&self) -> bool {
        !self.is_suspended && !self.channel.is_exhausted()
    }

    /// Fills the zeroed `buffer` with the datagrams of one tick.
    pub(super) fn write_tick(
        &mut self,
        now: Time,
        buffer: &mut [u8],
        shape: Shape,
        splits_response: bool,
        write: impl FnOnce(&mut FrameWriter),
    ) {
        self.other_phase
            .take_if(|other| other.response.is_none() && now - self.channel.creation_time >= PREVIOUS_KEY_LIFETIME);
        let response = self.other_phase.as_ref().and_then(|other| other.response.as_deref());
        // A hello is not authenticated, so its replies take turns with a rekey response and cannot suppress it.
        let successor_reply = self.successor_reply.take_if(|_| response.is_none() || !self.has_answered_successor);
        self.has_answered_successor = successor_reply.is_some();
        let mut part = [0; TrailerKind::ResponsePart.get_size()];
        let trailer = match (successor_reply.as_deref(), response) {
            (Some((kind, bytes)), _) => Trailer { kind: *kind, bytes },
            (None, Some(bytes)) if splits_response => {
                let source = bytes.chunks(RESPONSE_PART_SIZE).nth(self.next_part_index.into()).unwrap_or_default();
                part[0] = self.next_part_index;
                part[1..=source.len()].copy_from_slice(source);
                self.next_part_index = (self.next_part_index + 1) % RESPONSE_PART_COUNT as u8;
                Trailer { kind: TrailerKind::ResponsePart, bytes: &part }
            }
            (None, Some(bytes)) => Trailer { kind: TrailerKind::Response, bytes },
            (None, None) => Trailer::NONE,
        };
        self.channel.seal_tick(buffer, shape, trailer, write);
    }
}
