//! Sockets that serve both address families, whatever the system's default is.

use std::io;
use std::net::SocketAddr;

use socket2::{Domain, Socket, Type};

/// Returns an unbound, non-blocking socket of the family of `address`. An IPv6 socket also carries IPv4.
pub(crate) fn create_dual_stack_socket(address: SocketAddr, socket_type: Type) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), socket_type, None)?;
    socket.set_nonblocking(true)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    Ok(socket)
}
