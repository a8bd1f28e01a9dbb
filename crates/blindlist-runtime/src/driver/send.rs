//! Batched sends: `sendmmsg` across destinations, with generic segmentation offload for each.

use std::io::IoSlice;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::atomic::Ordering::Relaxed;

use nix::errno::Errno;
use nix::sys::socket::{ControlMessage, MsgFlags, MultiHeaders, SockaddrStorage, sendmmsg};

use super::socket::Socket;
use super::{DriverCounters, MAX_DATAGRAM_SIZE, PartitionSwitch};
use crate::{SocketIndex, Transmit};

/// The lowest `UDP_MAX_SEGMENTS` of any kernel; newer ones allow 128.
const MAX_SEGMENT_COUNT: usize = 64;
/// A batch of this size is still in the L2 cache when the kernel copies it.
const FLUSH_SIZE: usize = 256 << 10;
const FLUSH_RUN_COUNT: usize = 64;

/// Consecutive datagrams to one destination.
#[derive(Clone)]
struct Run {
    destination: SocketAddr,
    range: Range<usize>,
}

/// Unsent datagrams that share a socket and a size.
#[derive(Default)]
pub(super) struct SendBatch {
    socket: SocketIndex,
    datagram_size: usize,
    bytes: Vec<u8>,
    runs: Vec<Run>,
}

pub(super) struct Sender<'a> {
    pub batch: &'a mut SendBatch,
    pub sockets: &'a mut [Socket],
    pub counters: &'a DriverCounters,
    pub partition: &'a PartitionSwitch,
}

impl Transmit for Sender<'_> {
    fn allocate_datagrams(
        &mut self,
        socket: SocketIndex,
        destination: SocketAddr,
        datagram_size: usize,
        datagram_count: usize,
    ) -> &mut [u8] {
        let is_full = self.batch.bytes.len() >= FLUSH_SIZE || self.batch.runs.len() >= FLUSH_RUN_COUNT;
        if is_full || (socket, datagram_size) != (self.batch.socket, self.batch.datagram_size) {
            self.flush_batch();
            (self.batch.socket, self.batch.datagram_size) = (socket, datagram_size);
        }
        let start = self.batch.bytes.len();
        let end = start + datagram_size * datagram_count;
        self.batch.bytes.resize(end, 0);
        match self.batch.runs.last_mut() {
            Some(run) if run.destination == destination => run.range.end = end,
            _ => self.batch.runs.push(Run { destination, range: start..end }),
        }
        &mut self.batch.bytes[start..]
    }
}

impl Sender<'_> {
    pub fn flush_batch(&mut self) {
        if !self.batch.bytes.is_empty() && !self.partition.is_partitioned() {
            let sent_size = self.batch.send_runs(&mut self.sockets[self.batch.socket]);
            let count_datagrams = |size: usize| (size / self.batch.datagram_size) as u64;
            self.counters.sent_bytes.fetch_add(sent_size as u64, Relaxed);
            self.counters.sent_datagrams.fetch_add(count_datagrams(sent_size), Relaxed);
            self.counters.send_errors.fetch_add(count_datagrams(self.batch.bytes.len() - sent_size), Relaxed);
        }
        self.batch.bytes.clear();
        self.batch.runs.clear();
    }
}

impl SendBatch {
    /// Returns the number of bytes that the kernel accepted.
    fn send_runs(&self, socket: &mut Socket) -> usize {
        let segment_count = (MAX_DATAGRAM_SIZE / self.datagram_size).min(MAX_SEGMENT_COUNT);
        let can_segment = segment_count > 1 && self.datagram_size < socket.min_unsegmented_size;
        if !can_segment || socket.set_segment_size(self.datagram_size).is_err() {
            return self.send_unsegmented(socket, &self.runs);
        }
        let messages = split_runs(&self.runs, segment_count * self.datagram_size);
        let (sent_size, failures) = self.send_messages(socket, &messages);
        // These errors mean that the segment size exceeds the MTU, or that the device cannot offload.
        let retries: Vec<Run> = failures
            .into_iter()
            .filter(|(_, error)| matches!(*error, Errno::EMSGSIZE | Errno::EINVAL | Errno::EIO))
            .map(|(index, _)| messages[index].clone())
            .collect();
        if retries.is_empty() {
            return sent_size;
        }
        let retried_size = self.send_unsegmented(socket, &retries);
        // An invalid destination fails both ways, and must not turn offload off for the other destinations.
        if retried_size > 0 {
            socket.min_unsegmented_size = self.datagram_size;
        }
        sent_size + retried_size
    }

    fn send_unsegmented(&self, socket: &mut Socket, runs: &[Run]) -> usize {
        match socket.set_segment_size(0) {
            Ok(()) => self.send_messages(socket, &split_runs(runs, self.datagram_size)).0,
            Err(_) => 0,
        }
    }

    /// Returns the number of bytes sent, and the index and error of each message that failed.
    fn send_messages(&self, socket: &Socket, messages: &[Run]) -> (usize, Vec<(usize, Errno)>) {
        let slices = Vec::from_iter(messages.iter().map(|run| [IoSlice::new(&self.bytes[run.range.clone()])]));
        let peers = messages.iter().map(|run| socket.local_addresses.decode_peer(run.destination));
        let (destinations, local_ips): (Vec<_>, Vec<_>) = peers.map(|(peer, ip)| (Some(peer.into()), ip)).unzip();
        let (mut sent_size, mut failures, mut index) = (0, Vec::new(), 0);
        while let Some(&local_ip) = local_ips.get(index) {
            let end = index + local_ips[index..].iter().take_while(|&&ip| ip == local_ip).count();
            match send_from_address(socket, local_ip, &slices[index..end], &destinations[index..end]) {
                Ok(message_count) => {
                    sent_size += messages[index..][..message_count].iter().map(|run| run.range.len()).sum::<usize>();
                    index += message_count.max(1);
                }
                Err(Errno::EINTR) => {}
                Err(error) => {
                    failures.push((index, error));
                    index += 1;
                }
            }
        }
        (sent_size, failures)
    }
}

/// Sends messages from `local_ip`, or else from the source address of their routes, and returns how many it has sent.
fn send_from_address(
    socket: &Socket,
    local_ip: Option<IpAddr>,
    slices: &[[IoSlice<'_>; 1]],
    destinations: &[Option<SockaddrStorage>],
) -> Result<usize, Errno> {
    let send = |control: &[ControlMessage<'_>], control_buffer| {
        let mut headers = MultiHeaders::preallocate(slices.len(), control_buffer);
        sendmmsg(socket.udp.as_raw_fd(), &mut headers, slices, destinations, control, MsgFlags::empty())
            .map(Iterator::count)
    };
    match local_ip {
        None => send(&[], None),
        Some(IpAddr::V4(ip)) => {
            let address = libc::in_addr { s_addr: u32::from_ne_bytes(ip.octets()) };
            let info = libc::in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: address, ipi_addr: address };
            send(&[ControlMessage::Ipv4PacketInfo(&info)], Some(nix::cmsg_space!(libc::in_pktinfo)))
        }
        Some(IpAddr::V6(ip)) => {
            let info = libc::in6_pktinfo { ipi6_addr: libc::in6_addr { s6_addr: ip.octets() }, ipi6_ifindex: 0 };
            send(&[ControlMessage::Ipv6PacketInfo(&info)], Some(nix::cmsg_space!(libc::in6_pktinfo)))
        }
    }
}

fn split_runs(runs: &[Run], max_size: usize) -> Vec<Run> {
    let mut messages = Vec::with_capacity(runs.len());
    for Run { destination, range } in runs {
        let starts = range.clone().step_by(max_size);
        messages.extend(
            starts.map(|start| Run { destination: *destination, range: start..range.end.min(start + max_size) }),
        );
    }
    messages
}
