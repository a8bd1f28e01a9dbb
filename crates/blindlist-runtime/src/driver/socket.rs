//! Creation and options of one UDP socket.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use nix::sys::socket::{setsockopt, sockopt};
use rustix::net::sockopt::{self as options, Ipv4PathMtuDiscovery};

use super::local_addresses::LocalAddresses;
use super::shedding::{LoadShedder, set_drop_probability};
use crate::Time;
use crate::dual_stack::create_dual_stack_socket;

/// Holds about 200 ms of a frontend's traffic at 16M records. The kernel allocates only what is queued.
const BUFFER_SIZE: usize = 64 << 20;
/// Holds about 7,000 hellos. A longer queue would hold mostly repetitions.
const LOW_PRIORITY_BUFFER_SIZE: usize = 8 << 20;

/// The part of a socket that the send threads use too.
pub(super) struct SendSocket {
    /// Unconnected and without `IP_RECVERR`, so the kernel reports no ICMP error to it.
    pub udp: UdpSocket,
    /// Datagrams of at least this size are sent without segmentation offload, because it has failed for them.
    pub min_unsegmented_size: AtomicUsize,
}

/// A queue is read only while none of a higher priority has a backlog.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum QueuePriority {
    Low,
    Shed,
    High,
}

pub(super) struct Socket {
    pub priority: QueuePriority,
    pub shedder: Option<LoadShedder>,
    pub shared: Arc<SendSocket>,
    pub address: SocketAddr,
    pub local_addresses: LocalAddresses,
    pub receive_buffer_size: usize,
    /// The kernel's cumulative drop count at the last receive.
    pub drop_count: u32,
}

impl Socket {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        Self::bind_with_options(address, false, BUFFER_SIZE)
    }

    /// Returns a second socket at this address, which gets the datagrams whose first byte has no bit of `priority_mask`.
    pub fn bind_low_priority_socket(&self, priority_mask: u8) -> io::Result<Self> {
        // The first bind was exclusive, so a second process still finds the address in use.
        setsockopt(&self.shared.udp, sockopt::ReusePort, &true)?;
        let socket = Self::bind_with_options(self.address, true, LOW_PRIORITY_BUFFER_SIZE)?;
        // The program returns the index of the socket, in the order of their binds.
        let mut instructions = [
            (libc::BPF_LD | libc::BPF_B | libc::BPF_ABS, 0, 0),
            (libc::BPF_JMP | libc::BPF_JSET | libc::BPF_K, 1, priority_mask.into()),
            (libc::BPF_RET | libc::BPF_K, 0, 0),
            (libc::BPF_RET | libc::BPF_K, 0, 1),
        ]
        .map(|(code, jf, k)| libc::sock_filter { code: code as u16, jt: 0, jf, k });
        let program = libc::sock_fprog { len: instructions.len() as u16, filter: instructions.as_mut_ptr() };
        setsockopt(&self.shared.udp, sockopt::AttachReusePortCbpf, &program)?;
        Ok(Self { priority: QueuePriority::Low, ..socket })
    }

    pub fn enable_shedding(&mut self) -> io::Result<()> {
        setsockopt(&self.shared.udp, sockopt::ReceiveTimestampns, &true)?;
        (self.priority, self.shedder) = (QueuePriority::Shed, Some(LoadShedder::default()));
        Ok(())
    }

    /// Lets the kernel drop as much as the recent delays in the queue require.
    pub fn update_shedding(&mut self, now: Time) {
        if let Some(probability) = self.shedder.as_mut().and_then(|shedder| shedder.poll_probability(now)) {
            // After a failure, the previous probability holds until the next change.
            let _ = set_drop_probability(&self.shared.udp, probability);
        }
    }

    fn bind_with_options(address: SocketAddr, reuses_port: bool, buffer_size: usize) -> io::Result<Self> {
        let udp = create_dual_stack_socket(address, socket2::Type::DGRAM)
            .and_then(|socket| {
                socket
                    .set_reuse_port(reuses_port)
                    .and_then(|()| socket.bind(&address.into()))
                    .map(|()| UdpSocket::from(socket))
            })
            .map_err(|error| io::Error::new(error.kind(), format!("cannot bind UDP address {address}: {error}")))?;
        match address {
            _ if !address.ip().is_unspecified() => {}
            SocketAddr::V4(_) => setsockopt(&udp, sockopt::Ipv4PacketInfo, &true)?,
            SocketAddr::V6(_) => setsockopt(&udp, sockopt::Ipv6RecvPacketInfo, &true)?,
        }
        options::set_socket_recv_buffer_size_force(&udp, buffer_size)
            .or_else(|_| options::set_socket_recv_buffer_size(&udp, buffer_size))?;
        options::set_socket_send_buffer_size_force(&udp, buffer_size)
            .or_else(|_| options::set_socket_send_buffer_size(&udp, buffer_size))?;
        // The remaining options are optional. `OMIT` clears the don't-fragment bit and ignores ICMP, so a datagram
        // over the path MTU is fragmented and not dropped. IPv6 fragments at the sender by default.
        let _ = options::set_ip_mtu_discover(&udp, Ipv4PathMtuDiscovery::OMIT);
        let _ = setsockopt(&udp, sockopt::UdpGroSegment, &true);
        let _ = setsockopt(&udp, sockopt::RxqOvfl, &1);
        let has_segmentation = setsockopt(&udp, sockopt::UdpGsoSegment, &0).is_ok();
        let min_unsegmented_size = AtomicUsize::new(if has_segmentation { usize::MAX } else { 0 });
        Ok(Self {
            priority: QueuePriority::High,
            shedder: None,
            address: udp.local_addr()?,
            receive_buffer_size: options::socket_recv_buffer_size(&udp)?,
            shared: Arc::new(SendSocket { udp, min_unsegmented_size }),
            local_addresses: LocalAddresses::default(),
            drop_count: 0,
        })
    }
}
