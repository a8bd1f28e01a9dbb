//! The interface between a state machine and its driver.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use crate::{Now, Time};

/// Largest datagram that the driver sends or receives, in bytes.
pub const MAX_DATAGRAM_SIZE: usize = 65_000;

/// Index into the list of addresses that a node is bound to.
pub type SocketIndex = usize;

/// Returns what one subscriber usually controls, and per-address limits count: an IPv4 address or an IPv6 /56.
pub fn get_subscriber_prefix(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => IpAddr::V6((address.to_bits() >> 72 << 72).into()),
        address => address,
    }
}

/// Fills the zeroed buffer of some datagrams.
pub type DatagramJob = Box<dyn FnOnce(&mut [u8]) + Send>;

/// Collects outgoing datagrams.
pub trait Transmit {
    /// Returns a zeroed buffer for `datagram_count` consecutive datagrams of `datagram_size` bytes each.
    ///
    /// The driver sends them at the next call or when the node's handler returns.
    fn allocate_datagrams(
        &mut self,
        socket: SocketIndex,
        destination: SocketAddr,
        datagram_size: usize,
        datagram_count: usize,
    ) -> &mut [u8];

    /// Has the effect of calling `write` with the result of [`allocate_datagrams`](Self::allocate_datagrams).
    ///
    /// A driver with send threads may call it on one of those.
    fn submit_datagrams(
        &mut self,
        socket: SocketIndex,
        destination: SocketAddr,
        datagram_size: usize,
        datagram_count: usize,
        write: DatagramJob,
    ) {
        write(self.allocate_datagrams(socket, destination, datagram_size, datagram_count));
    }
}

/// The source and the bytes of a datagram.
pub type ReceivedDatagram<'a> = (SocketAddr, &'a mut [u8]);

/// A sans-I/O state machine. Handlers never block: slow work goes to an [`Executor`](crate::Executor).
pub trait Node {
    /// Processes one datagram, which may be decrypted in place. A node never sends in reaction to a datagram.
    fn handle_datagram(&mut self, now: Now, socket: SocketIndex, source: SocketAddr, datagram: &mut [u8]);

    /// Has the effect of [`handle_datagram`](Self::handle_datagram) for each of a few datagrams that were queued together.
    ///
    /// A node with much state overrides it to [prefetch](crate::prefetch_value) for all of them first.
    fn handle_datagrams(&mut self, now: Now, socket: SocketIndex, datagrams: &mut [ReceivedDatagram<'_>]) {
        datagrams.iter_mut().for_each(|(source, datagram)| self.handle_datagram(now, socket, *source, datagram));
    }

    /// Sends what is due at `now` and collects the results of finished jobs.
    fn handle_timeout(&mut self, now: Now, output: &mut dyn Transmit);

    /// Returns the time of the next call of [`handle_timeout`](Self::handle_timeout).
    fn get_next_deadline(&self) -> Time;

    /// Returns the socket on which the node only replies, so that each reply leaves from the address of its request.
    ///
    /// The sources of its datagrams may then be IPv4-mapped and have a `flowinfo`. Reply to them unchanged.
    fn get_reply_socket(&self) -> Option<SocketIndex> {
        None
    }

    /// Returns how long frequent datagrams may wait in their socket, so that many share one wake-up.
    fn get_coalescing_interval(&self) -> Duration {
        Duration::from_micros(500)
    }

    /// Returns why the process must exit, if it must.
    fn get_exit_reason(&self) -> Option<ExitReason> {
        None
    }
}

/// Why a [`Node`] ends its process.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ExitReason {
    /// Another start would end in the same way, or do harm.
    Permanent(String),
    /// Another start may succeed, so a supervisor should make one.
    Temporary(String),
}

impl std::fmt::Display for ExitReason {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (Self::Permanent(message) | Self::Temporary(message)) = self;
        formatter.write_str(message)
    }
}

impl std::error::Error for ExitReason {}
