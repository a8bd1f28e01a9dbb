//! Keeps a link's count and bytes when its listener restarts.
//!
//! The restarted listener answers a probe with a handshake reply in place of that tick's response. It may pad the reply
//! to the response's shape only if the client has proved its IP address. The probe's connection ID is that proof: its
//! upper 24 bits authenticate the address, the route and its lowest byte, with a key that outlasts the restart.

use std::net::IpAddr;

use blindlist_runtime::Time;

use super::admission::encode_address;
use crate::Shape;
use crate::handshake::read_array;

/// Whoever has once received at an address can repeat its proof, so a padded reply has at most this many times the bytes
/// of its probe.
const MAX_PADDING_FACTOR: usize = 8;

pub(super) struct RestartPadding {
    key: [u8; 32],
    pub shape: Shape,
    /// From this time every lease of the previous start has ended.
    end_time: Time,
}

impl RestartPadding {
    pub fn new(secret: &[u8], shape: Shape, end_time: Time) -> Self {
        Self { key: blake3::derive_key("blindlist address proof 1", secret), shape, end_time }
    }

    /// Returns the connection ID that has the lowest byte of `candidate` and proves `address` for `route`.
    pub fn create_connection_id(&self, candidate: u32, address: IpAddr, route: u32) -> u32 {
        let mut hasher = blake3::Hasher::new_keyed(&self.key);
        hasher.update(&encode_address(address).to_be_bytes()).update(&route.to_le_bytes()).update(&[candidate as u8]);
        u32::from_le_bytes(read_array(hasher.finalize().as_bytes())) << u8::BITS | candidate & 0xff
    }

    /// Returns whether the reply to a probe of `probe_size` bytes for the session `connection_id` may have `shape`.
    pub fn accepts_probe(&self, now: Time, address: IpAddr, route: u32, connection_id: u32, probe_size: usize) -> bool {
        now < self.end_time
            && self.shape.get_total_size() <= MAX_PADDING_FACTOR * probe_size
            && self.create_connection_id(connection_id, address, route) == connection_id
    }
}
