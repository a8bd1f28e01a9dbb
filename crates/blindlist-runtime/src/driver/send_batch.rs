//! Batched sends: `sendmmsg` across destinations, with generic segmentation offload for each.

use std::io::IoSlice;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use nix::errno::Errno;
use nix::sys::socket::{ControlMessage, MsgFlags, MultiHeaders, SockaddrStorage, cmsg_space, sendmmsg};

use super::socket::{SendSocket, Socket};
use super::{DriverCounters, MAX_DATAGRAM_SIZE};
use crate::DatagramJob;

/// The lowest `UDP_MAX_SEGMENTS` of any kernel; newer ones allow 128.
const MAX_SEGMENT_COUNT: usize = 64;
/// A batch of this size is still in the L2 cache when the kernel copies it.
const FLUSH_SIZE: usize = 256 << 10;
const FLUSH_RUN_COUNT: usize = 64;

/// Consecutive datagrams to one destination.
#[derive(Clone)]
struct Run {
    destination: SocketAddr,
    /// The source address, unless it is that of the route.
    local_ip: Option<IpAddr>,
    range: Range<usize>,
}

/// Unsent datagrams that share a socket and a size.
#[derive(Default)]
pub(super) struct SendBatch {
    /// `None` while the batch is empty.
    socket: Option<Arc<SendSocket>>,
    datagram_size: usize,
    /// It lacks the ranges of any `jobs` at its end.
    pub bytes: Vec<u8>,
    runs: Vec<Run>,
    /// The ranges that are still to be written.
    pub jobs: Vec<(Range<usize>, DatagramJob)>,
}

impl SendBatch {
    /// Returns whether the batch can take datagrams of `datagram_size` for `socket`.
    pub fn has_room(&self, socket: &Socket, datagram_size: usize) -> bool {
        let has_socket = self.socket.as_ref().is_some_and(|current| Arc::ptr_eq(current, &socket.shared));
        has_socket && datagram_size == self.datagram_size && !self.has_fill_level(1)
    }

    /// Adds datagrams to a batch that is empty or has room for them, and returns their position.
    pub fn append_datagrams(
        &mut self,
        socket: &Socket,
        destination: SocketAddr,
        datagram_size: usize,
        datagram_count: usize,
    ) -> Range<usize> {
        self.socket.get_or_insert_with(|| Arc::clone(&socket.shared));
        self.datagram_size = datagram_size;
        let (destination, local_ip) = socket.local_addresses.decode_peer(destination);
        let start = self.get_size();
        let end = start + datagram_size * datagram_count;
        match self.runs.last_mut() {
            Some(run) if (run.destination, run.local_ip) == (destination, local_ip) => run.range.end = end,
            _ => self.runs.push(Run { destination, local_ip, range: start..end }),
        }
        start..end
    }

    /// Runs the jobs, and sends and removes all datagrams.
    pub fn send_datagrams(&mut self, counters: &DriverCounters) {
        self.bytes.resize(self.get_size(), 0);
        self.jobs.drain(..).for_each(|(range, write)| write(&mut self.bytes[range]));
        if let Some(socket) = self.socket.as_deref().filter(|_| !self.bytes.is_empty()) {
            let sent_size = self.send_runs(socket);
            let count_datagrams = |size: usize| (size / self.datagram_size) as u64;
            counters.sent_bytes.fetch_add(sent_size as u64, Relaxed);
            counters.sent_datagrams.fetch_add(count_datagrams(sent_size), Relaxed);
            counters.send_errors.fetch_add(count_datagrams(self.bytes.len() - sent_size), Relaxed);
        }
        self.clear();
    }

    pub fn clear(&mut self) {
        self.socket = None;
        self.bytes.clear();
        self.runs.clear();
        self.jobs.clear();
    }

    fn get_size(&self) -> usize {
        self.runs.last().map_or(0, |run| run.range.end)
    }

    /// Returns whether the batch is at least `1 / divisor` full.
    pub fn has_fill_level(&self, divisor: usize) -> bool {
        self.get_size() >= FLUSH_SIZE / divisor || self.runs.len() >= FLUSH_RUN_COUNT / divisor
    }

    /// Returns the number of bytes that the kernel accepted.
    fn send_runs(&self, socket: &SendSocket) -> usize {
        let segment_count = (MAX_DATAGRAM_SIZE / self.datagram_size).min(MAX_SEGMENT_COUNT);
        if segment_count <= 1 || self.datagram_size >= socket.min_unsegmented_size.load(Relaxed) {
            return self.send_unsegmented(socket, &self.runs);
        }
        let messages = split_runs(&self.runs, segment_count * self.datagram_size);
        let (sent_size, failures) = self.send_messages(socket, &messages, Some(self.datagram_size as u16));
        // These errors mean that the segment size exceeds the MTU, or that the device cannot offload.
        let retries: Vec<Run> = failures
            .into_iter()
            .filter(|(_, error)| matches!(*error, Errno::EMSGSIZE | Errno::EINVAL | Errno::EIO))
            .map(|(index, _)| messages[index].clone())
            .collect();
        let retried_size = self.send_unsegmented(socket, &retries);
        // An invalid destination fails both ways, and must not turn offload off for the other destinations.
        if retried_size > 0 {
            socket.min_unsegmented_size.fetch_min(self.datagram_size, Relaxed);
        }
        sent_size + retried_size
    }

    fn send_unsegmented(&self, socket: &SendSocket, runs: &[Run]) -> usize {
        self.send_messages(socket, &split_runs(runs, self.datagram_size), None).0
    }

    /// Returns the number of bytes sent, and the index and error of each message that failed.
    fn send_messages(
        &self,
        socket: &SendSocket,
        messages: &[Run],
        segment_size: Option<u16>,
    ) -> (usize, Vec<(usize, Errno)>) {
        let slices = Vec::from_iter(messages.iter().map(|run| [IoSlice::new(&self.bytes[run.range.clone()])]));
        let destinations = Vec::from_iter(messages.iter().map(|run| Some(run.destination.into())));
        let (mut sent_size, mut failures, mut index) = (0, Vec::new(), 0);
        while let Some(&Run { local_ip, .. }) = messages.get(index) {
            let end = index + messages[index..].iter().take_while(|run| run.local_ip == local_ip).count();
            match send_from_address(socket, local_ip, segment_size, &slices[index..end], &destinations[index..end]) {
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
///
/// With a `segment_size`, the kernel splits each message into datagrams of that size.
fn send_from_address(
    socket: &SendSocket,
    local_ip: Option<IpAddr>,
    segment_size: Option<u16>,
    slices: &[[IoSlice<'_>; 1]],
    destinations: &[Option<SockaddrStorage>],
) -> Result<usize, Errno> {
    let send = |source: Option<ControlMessage<'_>>, source_space: usize| {
        let segmentation = segment_size.as_ref().map(ControlMessage::UdpGsoSegments);
        // The kernel parses the whole buffer, so it must have exactly the size of its messages.
        let control_size = source_space + segmentation.map_or(0, |_| cmsg_space::<u16>());
        let mut headers = MultiHeaders::preallocate(slices.len(), (control_size > 0).then(|| vec![0; control_size]));
        let control = Vec::from_iter(source.into_iter().chain(segmentation));
        sendmmsg(socket.udp.as_raw_fd(), &mut headers, slices, destinations, control, MsgFlags::empty())
            .map(Iterator::count)
    };
    match local_ip {
        None => send(None, 0),
        Some(IpAddr::V4(ip)) => {
            let address = libc::in_addr { s_addr: u32::from_ne_bytes(ip.octets()) };
            let info = libc::in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: address, ipi_addr: address };
            send(Some(ControlMessage::Ipv4PacketInfo(&info)), cmsg_space::<libc::in_pktinfo>())
        }
        Some(IpAddr::V6(ip)) => {
            let info = libc::in6_pktinfo { ipi6_addr: libc::in6_addr { s6_addr: ip.octets() }, ipi6_ifindex: 0 };
            send(Some(ControlMessage::Ipv6PacketInfo(&info)), cmsg_space::<libc::in6_pktinfo>())
        }
    }
}

fn split_runs(runs: &[Run], max_size: usize) -> Vec<Run> {
    let mut messages = Vec::with_capacity(runs.len());
    for run in runs {
        let starts = run.range.clone().step_by(max_size);
        messages.extend(starts.map(|start| Run { range: start..run.range.end.min(start + max_size), ..*run }));
    }
    messages
}
