//! Batched receives: `recvmmsg` with generic receive offload.

use std::io::IoSliceMut;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::atomic::Ordering::Relaxed;
use std::time::UNIX_EPOCH;

use nix::sys::socket::{ControlMessageOwned, MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg};

use super::DriverCounters;
use super::local_addresses::{LocalAddresses, unmap_address};
use super::socket::Socket;
use crate::{Node, PREFETCH_COUNT, SocketIndex, read_clock};

pub(super) const MESSAGES_PER_RECEIVE: usize = 16;
/// Holds any UDP payload, so no message is truncated. With a power of two, all messages would share their cache sets.
const MESSAGE_CAPACITY: usize = (1 << 16) + 21 * 64;

/// One or more datagrams from one source. All but the last have `segment_size` bytes.
struct Message {
    buffer_index: usize,
    source: SocketAddr,
    /// The destination, if the socket is bound to all addresses.
    local_ip: Option<IpAddr>,
    size: usize,
    segment_size: usize,
}

pub(super) struct ReceiveBuffers {
    bytes: Vec<u8>,
    messages: Vec<Message>,
}

impl ReceiveBuffers {
    pub fn new() -> Self {
        Self { bytes: vec![0; MESSAGES_PER_RECEIVE * MESSAGE_CAPACITY], messages: Vec::new() }
    }

    /// Replaces the buffered messages with those queued on `socket`, and returns their count.
    pub fn receive_batch(&mut self, socket: &mut Socket, counters: &DriverCounters) -> usize {
        self.messages.clear();
        // The kernel overwrites the lengths in the headers, so they are built for each call.
        let control_buffer = Some(nix::cmsg_space!(i32, u32, libc::in6_pktinfo, libc::timespec));
        let mut headers = MultiHeaders::<SockaddrStorage>::preallocate(MESSAGES_PER_RECEIVE, control_buffer);
        let mut slices: Vec<_> =
            self.bytes.chunks_mut(MESSAGE_CAPACITY).map(|chunk| [IoSliceMut::new(chunk)]).collect();
        // No error of an unconnected UDP socket persists, so each one counts as an empty queue.
        let results = recvmmsg(socket.shared.udp.as_raw_fd(), &mut headers, &mut slices, MsgFlags::empty(), None);
        let mut last_arrival = None;
        for (buffer_index, result) in results.into_iter().flatten().enumerate() {
            let (mut segment_size, mut local_ip) = (result.bytes, None);
            for control_message in result.cmsgs().into_iter().flatten() {
                match control_message {
                    ControlMessageOwned::UdpGroSegments(size) => segment_size = size as usize,
                    ControlMessageOwned::RxqOvfl(drop_count) => {
                        counters.socket_drops.fetch_add(drop_count.wrapping_sub(socket.drop_count).into(), Relaxed);
                        socket.drop_count = drop_count;
                    }
                    ControlMessageOwned::Ipv4PacketInfo(info) => {
                        local_ip = Some(info.ipi_spec_dst.s_addr.to_ne_bytes().into())
                    }
                    ControlMessageOwned::Ipv6PacketInfo(info) => local_ip = Some(info.ipi6_addr.s6_addr.into()),
                    ControlMessageOwned::ScmTimestampns(time) => last_arrival = Some(UNIX_EPOCH + time.into()),
                    _ => {}
                }
            }
            if let Some(source) = result.address.as_ref().and_then(convert_address) {
                self.messages.push(Message { buffer_index, source, local_ip, size: result.bytes, segment_size });
            }
        }
        if let Some(shedder) = &mut socket.shedder {
            let last_arrival = last_arrival.filter(|_| self.messages.len() == MESSAGES_PER_RECEIVE);
            shedder.record_delay(last_arrival.and_then(|time| time.elapsed().ok()).unwrap_or_default());
        }
        self.messages.len()
    }

    /// Passes each buffered datagram to `node`.
    pub fn deliver_batch(
        &mut self,
        node: &mut (impl Node + ?Sized),
        socket: SocketIndex,
        local_addresses: &mut LocalAddresses,
        counters: &DriverCounters,
    ) {
        let (mut datagrams, mut byte_count) = (Vec::with_capacity(self.messages.len()), 0);
        let is_reply_socket = node.get_reply_socket() == Some(socket);
        let mut buffers = self.bytes.chunks_mut(MESSAGE_CAPACITY).enumerate();
        for message in &self.messages {
            let Some((_, buffer)) = buffers.find(|(index, _)| *index == message.buffer_index) else { break };
            let local_ip = message.local_ip.filter(|_| is_reply_socket);
            let source = local_ip.map_or(message.source, |ip| local_addresses.encode_peer(message.source, ip));
            datagrams
                .extend(buffer[..message.size].chunks_mut(message.segment_size.max(1)).map(|bytes| (source, bytes)));
            byte_count += message.size as u64;
        }
        datagrams.chunks_mut(PREFETCH_COUNT).for_each(|chunk| node.handle_datagrams(read_clock(), socket, chunk));
        counters.received_datagrams.fetch_add(datagrams.len() as u64, Relaxed);
        counters.received_bytes.fetch_add(byte_count, Relaxed);
    }
}

/// Reports an IPv4 peer of a dual-stack socket by its IPv4 address, which is the form that configuration uses.
fn convert_address(address: &SockaddrStorage) -> Option<SocketAddr> {
    if let Some(&address) = address.as_sockaddr_in() {
        return Some(address.into());
    }
    Some(unmap_address((*address.as_sockaddr_in6()?).into()))
}
