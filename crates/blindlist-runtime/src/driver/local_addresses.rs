//! Lets a socket that is bound to all addresses reply from the one that each peer has sent to.
//!
//! The node sees such a peer at an IPv6 socket address whose `flowinfo` names the local address. It keeps that with the
//! session, so the driver has no state for each peer, and an unauthenticated datagram cannot change a session's source.

use std::net::{IpAddr, SocketAddr, SocketAddrV6};

/// The `flowinfo` of the first local address. A real flow label has 20 bits.
const FIRST_FLOW_INFO: u32 = 1 << 31;
/// Bounds the table of a host that accepts a whole prefix. Replies for further addresses have the route's source.
const MAX_ADDRESS_COUNT: usize = 1024;

/// The addresses at which a socket has received datagrams.
#[derive(Default)]
pub(super) struct LocalAddresses(Vec<IpAddr>);

impl LocalAddresses {
    /// Returns the address by which a node knows `peer`, whose datagram has arrived at `local_ip`.
    pub fn encode_peer(&mut self, peer: SocketAddr, local_ip: IpAddr) -> SocketAddr {
        if !self.0.contains(&local_ip) && self.0.len() < MAX_ADDRESS_COUNT {
            self.0.push(local_ip);
        }
        let (ip, scope_id) = match peer {
            SocketAddr::V4(peer) => (peer.ip().to_ipv6_mapped(), 0),
            SocketAddr::V6(peer) => (*peer.ip(), peer.scope_id()),
        };
        let index = self.0.iter().position(|&known| known == local_ip);
        index.map_or(peer, |index| SocketAddrV6::new(ip, peer.port(), FIRST_FLOW_INFO + index as u32, scope_id).into())
    }

    /// Reverses [`encode_peer`](Self::encode_peer). Any other `address` has no local IP address.
    pub fn decode_peer(&self, address: SocketAddr) -> (SocketAddr, Option<IpAddr>) {
        if let SocketAddr::V6(mut peer) = address
            && let Some(&local_ip) = self.0.get(peer.flowinfo().wrapping_sub(FIRST_FLOW_INFO) as usize)
        {
            peer.set_flowinfo(0);
            return (unmap_address(peer), Some(local_ip));
        }
        (address, None)
    }
}

/// Returns the IPv4 form of an IPv4-mapped `address`, which is the form that configuration uses.
pub(super) fn unmap_address(address: SocketAddrV6) -> SocketAddr {
    address.ip().to_ipv4_mapped().map_or(address.into(), |ip| (ip, address.port()).into())
}
