//! Which requests share a cache: those of one local user with one API key.

use std::hash::{BuildHasher, Hash, RandomState};
use std::net::SocketAddr;
use std::sync::LazyLock;

use blindlist_client::CallerId;
use blindlist_runtime::{OsRandom, Random};
use blindlist_service::HttpConnection;
use netlink_packet_core::{NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, SocketId, StateFlags};
use netlink_packet_sock_diag::{AF_INET, AF_INET6, IPPROTO_TCP, SockDiagMessage, TCP_ESTABLISHED};
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};

/// `INET_DIAG_NOCOOKIE`: the addresses alone select the socket.
const NO_COOKIE: [u8; 8] = [0xff; 8];

/// Its keys are secret, so no request can name the caller of another user or interface.
static CALLER_HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);

/// Returns the caller of a request on `connection` that gives itself `name`. An unknown user gets a new caller.
pub(super) fn identify_caller(connection: &HttpConnection, name: impl Hash) -> CallerId {
    let user_id = connection.get_addresses().and_then(|(local, peer)| find_socket_owner(peer, local));
    CallerId(user_id.map_or_else(|| OsRandom.next_u64(), |user_id| CALLER_HASHER.hash_one((user_id, name))))
}

/// Returns the user ID of this machine's established TCP socket from `source` to `destination`.
fn find_socket_owner(source: SocketAddr, destination: SocketAddr) -> Option<u32> {
    let mut request = NetlinkMessage::from(SockDiagMessage::InetRequest(InetRequest {
        family: if source.is_ipv4() { AF_INET } else { AF_INET6 },
        protocol: IPPROTO_TCP,
        extensions: ExtensionFlags::empty(),
        states: StateFlags::ESTABLISHED,
        socket_id: SocketId {
            source_address: source.ip(),
            source_port: source.port(),
            destination_address: destination.ip(),
            destination_port: destination.port(),
            interface_id: 0,
            cookie: NO_COOKIE,
        },
    }));
    request.header.flags = NLM_F_REQUEST;
    request.finalize();
    let mut buffer = [0; 1024];
    request.serialize(&mut buffer[..request.buffer_len()]);
    let (family, protocol) = (AddressFamily::NETLINK, Some(netlink::SOCK_DIAG));
    let socket = rustix::net::socket_with(family, SocketType::DGRAM, SocketFlags::CLOEXEC, protocol).ok()?;
    rustix::net::send(&socket, &buffer[..request.buffer_len()], SendFlags::empty()).ok()?;
    // The kernel queues its response before `send` returns.
    let (size, _) = rustix::net::recv(&socket, &mut buffer, RecvFlags::DONTWAIT).ok()?;
    match NetlinkMessage::deserialize(&buffer[..size]).ok()?.payload {
        // A closed socket has user ID 0, and the lookup of a missing one can find a listener on its port.
        NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(response)) => {
            (response.header.state == TCP_ESTABLISHED).then_some(response.header.uid)
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn only_an_established_socket_has_an_owner() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let destination = listener.local_addr().unwrap();
        let stream = TcpStream::connect(destination).unwrap();
        let source = stream.local_addr().unwrap();
        assert_eq!(find_socket_owner(source, destination), Some(rustix::process::geteuid().as_raw()));
        drop(stream);
        assert_eq!(find_socket_owner(source, destination), None);
        assert_eq!(find_socket_owner(destination, destination), None);
    }
}
