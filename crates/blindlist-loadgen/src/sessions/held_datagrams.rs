//! Datagrams that wait in the multiplexer, so that a session is loaded into the cache twice per tick and not nine times.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::SocketAddr;

use blindlist_runtime::{Now, SocketIndex, Time, Transmit};

/// The datagrams that have arrived for one session.
#[derive(Default)]
pub(super) struct ReceivedDatagrams {
    /// The arrival time, source and size of each.
    headers: Vec<(Now, SocketAddr, usize)>,
    bytes: Vec<u8>,
}

impl ReceivedDatagrams {
    pub fn len(&self) -> usize {
        self.headers.len()
    }

    pub fn add_datagram(&mut self, now: Now, source: SocketAddr, datagram: &[u8]) {
        self.headers.push((now, source, datagram.len()));
        self.bytes.extend_from_slice(datagram);
    }

    /// Removes all datagrams, and passes each to `deliver` with its arrival time and source.
    pub fn drain_datagrams(&mut self, mut deliver: impl FnMut(Now, SocketAddr, &mut [u8])) {
        let mut remaining = &mut self.bytes[..];
        for (arrival, source, size) in self.headers.drain(..) {
            deliver(arrival, source, remaining.split_off_mut(..size).expect("each header has its bytes"));
        }
        self.bytes.clear();
    }
}

/// The datagrams of one call of [`Transmit::allocate_datagrams`].
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Request {
    socket: SocketIndex,
    destination: SocketAddr,
    datagram_size: usize,
    bytes: Vec<u8>,
}

/// Requests that were sealed ahead of their send times.
#[derive(Default)]
pub(super) struct SealedRequests {
    requests: BinaryHeap<Reverse<(Time, Box<Request>)>>,
    /// What the session is writing, without a send time yet.
    unscheduled: Vec<Request>,
}

impl SealedRequests {
    /// Gives `send_time` to the requests that were written since the last call.
    pub fn schedule_requests(&mut self, send_time: Time) {
        self.requests.extend(self.unscheduled.drain(..).map(|request| Reverse((send_time, Box::new(request)))));
    }

    pub fn get_next_deadline(&self) -> Time {
        self.requests.peek().map_or(Time::MAX, |Reverse((send_time, _))| *send_time)
    }

    pub fn send_due_requests(&mut self, now: Time, output: &mut dyn Transmit) {
        while self.get_next_deadline() <= now
            && let Some(Reverse((_, request))) = self.requests.pop()
        {
            let Request { socket, destination, datagram_size, bytes } = *request;
            output
                .allocate_datagrams(socket, destination, datagram_size, bytes.len() / datagram_size)
                .copy_from_slice(&bytes);
        }
    }
}

impl Transmit for SealedRequests {
    fn allocate_datagrams(
        &mut self,
        socket: SocketIndex,
        destination: SocketAddr,
        datagram_size: usize,
        datagram_count: usize,
    ) -> &mut [u8] {
        let bytes = vec![0; datagram_size * datagram_count];
        &mut self.unscheduled.push_mut(Request { socket, destination, datagram_size, bytes }).bytes
    }
}
