//! Collects a node's datagrams into batches, and sends each or passes it to a send thread.

use std::net::SocketAddr;
use std::ops::Range;

use super::send_batch::SendBatch;
use super::send_threads::SendThreads;
use super::socket::Socket;
use super::{DriverCounters, PartitionSwitch};
use crate::{DatagramJob, SocketIndex, Transmit};

pub(super) struct Sender<'a> {
    pub batch: &'a mut SendBatch,
    pub sockets: &'a [Socket],
    pub threads: &'a mut SendThreads,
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
        let range = self.append_datagrams(socket, destination, datagram_size, datagram_count);
        self.batch.bytes.resize(range.end, 0);
        &mut self.batch.bytes[range]
    }

    fn submit_datagrams(
        &mut self,
        socket: SocketIndex,
        destination: SocketAddr,
        datagram_size: usize,
        datagram_count: usize,
        write: DatagramJob,
    ) {
        let range = self.append_datagrams(socket, destination, datagram_size, datagram_count);
        self.batch.jobs.push((range, write));
    }
}

impl Sender<'_> {
    /// Returns the position of the new datagrams in the batch.
    fn append_datagrams(
        &mut self,
        socket: SocketIndex,
        destination: SocketAddr,
        datagram_size: usize,
        datagram_count: usize,
    ) -> Range<usize> {
        let socket = &self.sockets[socket];
        if !self.batch.has_room(socket, datagram_size) {
            self.flush_batch();
        }
        self.batch.append_datagrams(socket, destination, datagram_size, datagram_count)
    }

    pub fn flush_batch(&mut self) {
        // The wake-up of another thread would cost more than a tenth of a smaller batch.
        let is_large = self.batch.has_fill_level(2);
        if self.partition.is_partitioned() {
            self.batch.clear();
        } else if !(is_large && self.threads.submit_batch(self.batch)) {
            self.batch.send_datagrams(self.counters);
        }
    }
}
