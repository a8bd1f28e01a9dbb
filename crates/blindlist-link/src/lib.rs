//! Fixed-rate encrypted links and their bulk-data lanes, without I/O.
//!
//! A link sends the same [`Shape`] in every tick, whatever the other end does. [`PeerLinks`] joins servers;
//! [`ClientLink`] and [`Listener`] join anonymous clients to a frontend. Callers exchange frames, and transfer large
//! objects with [`Download`] and [`LaneSender`]. The modules `datagram`, `frame` and `lane` specify the wire format.

#![forbid(unsafe_code)]

mod channel;
mod client;
mod counters;
mod datagram;
mod frame;
mod handshake;
mod identity;
mod lane;
mod listener;
mod pacing;
mod peer;
mod replay;
mod schedule;
mod shape;
mod sizing;
mod uniform_key_map;
mod x25519;
mod zeroization;

pub use channel::RekeyPolicy;
pub use client::{ClientLink, UnrelatedHello};
pub use counters::{LinkCounters, ReceiveCounts};
pub use datagram::{FLAG_SEALED, MAX_CREDENTIAL_SIZE, get_route, is_unsealed};
pub use frame::{
    FRAME_HEADER_SIZE, FRAME_LANE_CHUNK, FRAME_LANE_REQUEST, FrameWriter, Frames, PlaintextTick,
    get_frame_overflow_count, record_frame_overflow,
};
pub use identity::{Authorizer, Identity, PeerId, derive_public_key};
pub use lane::{
    ChecksumError, Download, LaneSender, MAX_NAME_SIZE, Object, UnverifiedObject, get_lane_request_size,
    get_min_lane_request_size,
};
pub use listener::{AddressGroup, Listener, ListenerLimits, SessionId};
pub use pacing::{ClientPacer, LinkTimers, compute_link_offset};
pub use peer::{PeerConfig, PeerLinks};
pub use schedule::Schedule;
pub use shape::{MIN_DATAGRAM_SIZE, Shape};
pub use sizing::{ShapeError, get_max_body_size};
pub use uniform_key_map::UniformKeyMap;
