//! The addresses of the simulated hosts.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use blindlist_protocol::{NodeId, SocketPurpose};
use blindlist_runtime::SocketIndex;
use blindlist_runtime::simulation::HostId;

pub(crate) const PUBLIC_SOCKET: SocketIndex = 1;
/// The address of the misbehaving sessions. It is public, so that the limit on leases applies.
pub(crate) const MISBEHAVING_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(203, 0, 113, 8)), 1);
/// The address that the flood forges to use a server as an amplifier.
pub(crate) const FORGED_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(203, 0, 113, 7)), 53);

pub(crate) fn get_server_address(node: NodeId, purpose: SocketPurpose) -> SocketAddr {
    SocketAddr::from(([10, node.party as u8, node.role as u8, node.index as u8], 7000 + purpose as u16))
}

pub(crate) fn get_client_address(host: HostId, port: u16) -> SocketAddr {
    SocketAddr::from(([192, 168, host as u8, 1 + (host >> 8) as u8], port))
}
