//! Runs a client's [`Node`] on one plain UDP socket, on Windows, macOS, Linux, Android and iOS.

mod network_monitor;
mod socket;
mod timer;

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use mio::{Events, Poll, Token, Waker};

use self::network_monitor::NetworkMonitor;
pub use self::network_monitor::{create_network_poller, find_local_address};
use self::socket::ClientSocket;
use self::timer::Timer;
use crate::clock::read_time;
use crate::{ClientStream, DriverCounters, MAX_DATAGRAM_SIZE, Node, PartitionSwitch, Time, read_clock};

const SOCKET_TOKEN: Token = Token(0);
const WAKER_TOKEN: Token = Token(1);
const STREAM_TOKEN: Token = Token(4);
/// How long a due timeout waits for queued datagrams. It is also the most that a flood delays a deadline.
const DRAIN_ALLOWANCE: Duration = Duration::from_micros(500);
/// A thread that was descheduled has a longer queue, so it drains for as long as it was late, up to this limit.
const MAX_EXTRA_DRAIN_ALLOWANCE: Duration = Duration::from_millis(20);

/// Why [`SocketDriver::run_once`] has returned. A later variant takes precedence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wakeup {
    /// The node has handled its datagrams and its timeout.
    Handled,
    /// A [`DriverWaker`] was used.
    Requested,
    /// The device has a new address or has been suspended. The node has sent nothing since that was noticed.
    NetworkChanged,
}

/// Makes [`SocketDriver::run_once`] return, from any thread.
#[derive(Clone, Debug)]
pub struct DriverWaker(Arc<Waker>);

impl DriverWaker {
    /// Ends the current or the next wait.
    pub fn wake_driver(&self) {
        // It fails only if the driver has been dropped.
        let _ = self.0.wake();
    }
}

/// Owns a client's socket and calls its handlers. It wakes only for a datagram, a deadline or a notification.
pub struct SocketDriver {
    poll: Poll,
    events: Events,
    waker: DriverWaker,
    timer: Timer,
    monitor: NetworkMonitor,
    socket: ClientSocket,
    /// Whether datagrams may be queued for which no further event will come.
    has_backlog: bool,
    receive_buffer: Vec<u8>,
    last_timeout_time: Time,
}

impl SocketDriver {
    /// Binds a socket to `address`. The network has changed whenever the local addresses that reach `peers` have.
    ///
    /// The driver adds to `counters` and follows `partition`, which other drivers may use too.
    pub fn bind(
        address: SocketAddr,
        peers: &[SocketAddr],
        counters: Arc<DriverCounters>,
        partition: PartitionSwitch,
    ) -> io::Result<Self> {
        let poll = Poll::new()?;
        Ok(Self {
            events: Events::with_capacity(8),
            waker: DriverWaker(Arc::new(Waker::new(poll.registry(), WAKER_TOKEN)?)),
            timer: Timer::new(poll.registry())?,
            monitor: NetworkMonitor::new(poll.registry(), peers),
            socket: ClientSocket::bind(address, poll.registry(), counters, partition)?,
            has_backlog: false,
            receive_buffer: vec![0; MAX_DATAGRAM_SIZE],
            last_timeout_time: Time::MAX,
            poll,
        })
    }

    /// Returns the handle that interrupts the wait of this driver.
    pub fn get_waker(&self) -> DriverWaker {
        self.waker.clone()
    }

    /// Makes [`run_once`](Self::run_once) return whenever `stream` can make progress.
    pub fn register_stream(&self, stream: &mut ClientStream) -> io::Result<()> {
        stream.register(self.poll.registry(), STREAM_TOKEN)
    }

    /// Moves to a new port of `address`, unless that names one, and follows the routes to `peers` from now on.
    pub fn change_port(&mut self, address: SocketAddr, peers: &[SocketAddr]) -> io::Result<()> {
        self.monitor.set_peers(peers);
        if address.port() == 0 {
            // The previous socket is still open, so the port differs.
            let (counters, partition) = (Arc::clone(&self.socket.counters), self.socket.partition.clone());
            self.socket = ClientSocket::bind(address, self.poll.registry(), counters, partition)?;
        }
        Ok(())
    }

    /// Waits for a datagram or the node's deadline, delivers what has arrived, and calls the timeout if it is due.
    pub fn run_once(&mut self, node: &mut (impl Node + ?Sized)) -> io::Result<Wakeup> {
        let wakeup = self.wait_for_events(node.get_next_deadline())?;
        if wakeup != Wakeup::Handled {
            return Ok(wakeup);
        }
        let start = read_time();
        let lateness = start - node.get_next_deadline();
        self.receive_until(node, start + DRAIN_ALLOWANCE + lateness.min(MAX_EXTRA_DRAIN_ALLOWANCE));

        let (deadline, now) = (node.get_next_deadline(), read_clock());
        if now.time >= deadline {
            // A deadline before the previous call means "as soon as possible" and is not a schedule.
            if deadline > std::mem::replace(&mut self.last_timeout_time, now.time) {
                self.socket.counters.max_lateness_nanoseconds.fetch_max(now.time.0 - deadline.0, Relaxed);
            }
            node.handle_timeout(now, &mut self.socket);
            self.socket.flush_datagrams();
        }
        Ok(Wakeup::Handled)
    }

    fn wait_for_events(&mut self, deadline: Time) -> io::Result<Wakeup> {
        let timeout = if self.has_backlog { Some(Duration::ZERO) } else { self.timer.prepare_wait(deadline)? };
        let mut wakeup = Wakeup::Handled;
        match self.poll.poll(&mut self.events, timeout) {
            Err(error) if error.kind() == ErrorKind::Interrupted => self.has_backlog = true,
            result => result?,
        }
        for event in &self.events {
            match event.token() {
                SOCKET_TOKEN => self.has_backlog = true,
                WAKER_TOKEN => wakeup = Wakeup::Requested,
                network_monitor::TOKEN => self.monitor.handle_notification(),
                _ => {}
            }
        }
        Ok(if self.monitor.detect_change() { Wakeup::NetworkChanged } else { wakeup })
    }

    /// Receives until the socket is empty or `end` has passed.
    fn receive_until(&mut self, node: &mut (impl Node + ?Sized), end: Time) {
        while self.has_backlog {
            let (result, now) = (self.socket.udp.recv_from(&mut self.receive_buffer), read_clock());
            match result {
                Ok((size, source)) if !self.socket.partition.is_partitioned() => {
                    self.socket.counters.received_datagrams.fetch_add(1, Relaxed);
                    self.socket.counters.received_bytes.fetch_add(size as u64, Relaxed);
                    let source = SocketAddr::new(source.ip().to_canonical(), source.port());
                    node.handle_datagram(now, 0, source, &mut self.receive_buffer[..size]);
                }
                Ok(_) => {}
                // Windows reports an ICMP error for an earlier send here, and more datagrams may follow it.
                Err(error) => {
                    self.has_backlog = matches!(error.kind(), ErrorKind::ConnectionReset | ErrorKind::Interrupted)
                }
            }
            if now.time >= end {
                return;
            }
        }
    }
}
