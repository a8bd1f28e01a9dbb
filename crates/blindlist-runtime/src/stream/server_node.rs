//! A server's [`Node`] whose clients may also arrive by stream.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::listener::{Listener, OutgoingTick, Queues, STREAM_FLOW_INFO, StreamLimits};
use crate::{ExitReason, Node, Now, PartitionSwitch, ReceivedDatagram, SocketIndex, Time, Transmit, read_clock};

/// While there are streams, their datagrams are collected at this interval and before each of the node's deadlines.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The most that those datagrams delay a deadline.
const DRAIN_ALLOWANCE: Duration = Duration::from_micros(500);

/// Presents the datagrams of streams to a node as if they had arrived at one of its UDP sockets.
///
/// Their source is an IPv6 socket address with the client's IP address, whose other fields name the connection.
pub struct StreamNode<N> {
    /// The server's state machine.
    pub node: N,
    socket: SocketIndex,
    queues: Arc<Queues>,
    incoming: VecDeque<(SocketAddr, Vec<u8>)>,
    outgoing: Vec<OutgoingTick>,
    poll_time: Time,
}

impl<N> StreamNode<N> {
    /// Starts a thread that listens at the TCP `address` for clients of the node's `socket`, and follows `partition`.
    ///
    /// `certificate` is a chain and its private key, as PEM.
    pub fn start(
        node: N,
        (socket, address): (SocketIndex, SocketAddr),
        certificate: &[u8],
        limits: StreamLimits,
        partition: PartitionSwitch,
    ) -> io::Result<Self> {
        let listener = Listener::bind(address, certificate, limits, partition)?;
        let queues = Arc::clone(&listener.queues);
        std::thread::Builder::new().name("streams".into()).spawn(move || crate::abort_on_panic(|| listener.run()))?;
        Ok(Self { node, socket, queues, incoming: VecDeque::new(), outgoing: Vec::new(), poll_time: Time::MAX })
    }

    /// Returns the number of open connections.
    pub fn count_connections(&self) -> usize {
        self.queues.connection_count.load(Relaxed)
    }
}

#[deny(clippy::missing_trait_methods, reason = "a default would hide the method of the wrapped node")]
impl<N: Node> Node for StreamNode<N> {
    fn handle_datagram(&mut self, now: Now, socket: SocketIndex, source: SocketAddr, datagram: &mut [u8]) {
        self.node.handle_datagram(now, socket, source, datagram);
    }

    fn handle_datagrams(&mut self, now: Now, socket: SocketIndex, datagrams: &mut [ReceivedDatagram<'_>]) {
        self.node.handle_datagrams(now, socket, datagrams);
    }

    fn handle_timeout(&mut self, mut now: Now, output: &mut dyn Transmit) {
        if self.incoming.is_empty()
            && let Ok(mut incoming) = self.queues.incoming.try_lock()
        {
            std::mem::swap(&mut self.incoming, &mut incoming);
        }
        let drain_end = now.time + DRAIN_ALLOWANCE;
        while let Some((source, mut datagram)) = self.incoming.pop_front_if(|_| now.time < drain_end) {
            self.node.handle_datagram(now, self.socket, source, &mut datagram);
            now = read_clock();
        }
        if now.time >= self.node.get_next_deadline() {
            self.node.handle_timeout(now, &mut Router { time: now.time, udp: output, ticks: &mut self.outgoing });
        }
        let append_ticks = |ticks: &mut Vec<OutgoingTick>| {
            self.queues
                .outgoing
                .try_lock()
                .map(|mut queue| {
                    while queue.pop_front_if(|tick| tick.is_missed(now.time)).is_some() {}
                    queue.extend(ticks.drain(..));
                })
                .is_ok()
        };
        if !self.outgoing.is_empty() && append_ticks(&mut self.outgoing) {
            // It fails only if the thread has ended.
            let _ = self.queues.waker.wake();
        }
        self.poll_time = if !self.incoming.is_empty() || !self.outgoing.is_empty() {
            now.time + DRAIN_ALLOWANCE
        } else if self.count_connections() > 0 {
            now.time + POLL_INTERVAL
        } else {
            Time::MAX
        };
    }

    fn get_next_deadline(&self) -> Time {
        self.node.get_next_deadline().min(self.poll_time)
    }

    fn get_reply_socket(&self) -> Option<SocketIndex> {
        Some(self.socket)
    }

    fn get_coalescing_interval(&self) -> Duration {
        self.node.get_coalescing_interval()
    }

    fn get_exit_reason(&self) -> Option<ExitReason> {
        self.node.get_exit_reason()
    }
}

struct Router<'a> {
    time: Time,
    udp: &'a mut dyn Transmit,
    ticks: &'a mut Vec<OutgoingTick>,
}

impl Transmit for Router<'_> {
    fn allocate_datagrams(
        &mut self,
        socket: SocketIndex,
        destination: SocketAddr,
        size: usize,
        count: usize,
    ) -> &mut [u8] {
        match destination {
            SocketAddr::V6(address) if address.flowinfo() == STREAM_FLOW_INFO => {
                let (connection_id, datagrams) = (address.scope_id(), vec![0; size * count]);
                &mut self
                    .ticks
                    .push_mut(OutgoingTick { connection_id, time: self.time, datagram_size: size, datagrams })
                    .datagrams
            }
            _ => self.udp.allocate_datagrams(socket, destination, size, count),
        }
    }
}
