//! A client's UDP socket.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use mio::net::UdpSocket;
use mio::{Interest, Registry};
use socket2::Type;

use super::SOCKET_TOKEN;
use crate::dual_stack::create_dual_stack_socket;
use crate::{DriverCounters, PartitionSwitch, SocketIndex, Transmit};

/// The socket buffer sizes to try, in order. A tick of profile `reference` needs the first; macOS rejects it.
const BUFFER_SIZES: [usize; 2] = [64 << 20, 4 << 20];

pub(super) struct ClientSocket {
    pub udp: UdpSocket,
    pub counters: Arc<DriverCounters>,
    pub partition: PartitionSwitch,
    is_ipv6: bool,
    /// The unsent datagrams, of `datagram_size` bytes each, for `destination`.
    datagrams: Vec<u8>,
    datagram_size: usize,
    destination: SocketAddr,
}

impl ClientSocket {
    pub fn bind(
        address: SocketAddr,
        registry: &Registry,
        counters: Arc<DriverCounters>,
        partition: PartitionSwitch,
    ) -> io::Result<Self> {
        let mut udp = create_socket(address)
            .map_err(|error| io::Error::new(error.kind(), format!("cannot bind UDP address {address}: {error}")))?;
        registry.register(&mut udp, SOCKET_TOKEN, Interest::READABLE)?;
        let (is_ipv6, destination) = (address.is_ipv6(), (Ipv4Addr::UNSPECIFIED, 0).into());
        Ok(Self { udp, counters, partition, is_ipv6, datagrams: Vec::new(), datagram_size: 1, destination })
    }

    pub fn flush_datagrams(&mut self) {
        for datagram in self.datagrams.chunks(self.datagram_size).filter(|_| !self.partition.is_partitioned()) {
            if self.udp.send_to(datagram, self.destination).is_ok() {
                self.counters.sent_datagrams.fetch_add(1, Relaxed);
                self.counters.sent_bytes.fetch_add(datagram.len() as u64, Relaxed);
            } else {
                self.counters.send_errors.fetch_add(1, Relaxed);
            }
        }
        self.datagrams.clear();
    }
}

impl Transmit for ClientSocket {
    fn allocate_datagrams(&mut self, _: SocketIndex, destination: SocketAddr, size: usize, count: usize) -> &mut [u8] {
        self.flush_datagrams();
        self.destination = match destination {
            SocketAddr::V4(address) if self.is_ipv6 => (address.ip().to_ipv6_mapped(), address.port()).into(),
            _ => destination,
        };
        self.datagram_size = size.max(1);
        self.datagrams.resize(size * count, 0);
        &mut self.datagrams
    }
}

fn create_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = create_dual_stack_socket(address, Type::DGRAM)?;
    // The remaining options are optional.
    let _ = BUFFER_SIZES.iter().find(|&&size| socket.set_recv_buffer_size(size).is_ok());
    let _ = BUFFER_SIZES.iter().find(|&&size| socket.set_send_buffer_size(size).is_ok());
    #[cfg(target_os = "linux")]
    {
        use rustix::net::sockopt;
        let _ = sockopt::set_socket_recv_buffer_size_force(&socket, BUFFER_SIZES[0]);
        let _ = sockopt::set_socket_send_buffer_size_force(&socket, BUFFER_SIZES[0]);
        // A datagram over the path MTU is then fragmented and not dropped, as on the other systems.
        let _ = sockopt::set_ip_mtu_discover(&socket, sockopt::Ipv4PathMtuDiscovery::OMIT);
    }
    socket.bind(&address.into())?;
    Ok(UdpSocket::from_std(socket.into()))
}
