//! Runs a [`Node`] on UDP sockets. One thread calls its handlers, and others may send for it.

mod local_addresses;
mod receive;
mod send;
mod send_batch;
mod send_threads;
mod shedding;
mod socket;

use std::cmp::Reverse;
use std::io;
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::event::epoll;
use rustix::io::Errno;
use rustix::time::{ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};

use self::receive::{MESSAGES_PER_RECEIVE, ReceiveBuffers};
use self::send::Sender;
use self::send_batch::SendBatch;
use self::send_threads::SendThreads;
use self::socket::{QueuePriority, Socket};
use crate::clock::{convert_to_timespec, read_time};
use crate::{DriverCounters, MAX_DATAGRAM_SIZE, Node, PartitionSwitch, SocketIndex, Time, read_clock};

const MAX_WAIT: Duration = Duration::from_millis(50);
/// A smaller receive buffer could overflow during a node's [coalescing interval](Node::get_coalescing_interval).
const MIN_COALESCING_BUFFER_SIZE: usize = 4 << 20;
/// How long a due timeout waits for queued datagrams. It is also the most that a flood delays a deadline.
const DRAIN_ALLOWANCE: Duration = Duration::from_micros(500);
/// A thread that was descheduled has a longer queue, so it drains for as long as it was late, up to this limit.
const MAX_EXTRA_DRAIN_ALLOWANCE: Duration = Duration::from_millis(20);
const TIMER_TOKEN: u64 = u64::MAX;
const MAX_EVENT_COUNT: usize = 256;

/// Owns a node's sockets and calls its handlers.
pub struct Driver {
    sockets: Vec<Socket>,
    /// The index by which the node knows each of `sockets`. A low-priority queue has that of the socket that it shares.
    node_indices: Vec<SocketIndex>,
    epoll: OwnedFd,
    ready_sockets: Vec<SocketIndex>,
    /// An absolute `CLOCK_BOOTTIME` timer has no slack, and expires at once after a suspend.
    timer: OwnedFd,
    timer_expiry: Time,
    receive_buffers: ReceiveBuffers,
    send_batch: SendBatch,
    send_threads: SendThreads,
    can_coalesce: bool,
    coalescing_end: Time,
    last_receive_time: Time,
    has_backlog: bool,
    last_timeout_time: Time,
    counters: Arc<DriverCounters>,
    partition: PartitionSwitch,
}

impl Driver {
    /// Binds one socket to each of `addresses`. Port 0 selects a free port.
    pub fn bind(addresses: &[SocketAddr]) -> io::Result<Self> {
        let sockets = addresses.iter().map(|&address| Socket::bind(address)).collect::<io::Result<Vec<_>>>()?;
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let timer = rustix::time::timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
        epoll::add(&epoll, &timer, epoll::EventData::new_u64(TIMER_TOKEN), epoll::EventFlags::IN)?;
        for (index, socket) in sockets.iter().enumerate() {
            epoll::add(&epoll, &socket.shared.udp, epoll::EventData::new_u64(index as u64), epoll::EventFlags::IN)?;
        }
        let can_coalesce = sockets.iter().all(|socket| socket.receive_buffer_size >= MIN_COALESCING_BUFFER_SIZE);
        let counters = Arc::<DriverCounters>::default();
        Ok(Self {
            node_indices: (0..sockets.len()).collect(),
            sockets,
            epoll,
            ready_sockets: Vec::new(),
            timer,
            timer_expiry: Time(0),
            receive_buffers: ReceiveBuffers::new(),
            send_batch: SendBatch::default(),
            can_coalesce,
            coalescing_end: Time(0),
            last_receive_time: Time(0),
            has_backlog: false,
            last_timeout_time: Time::MAX,
            send_threads: SendThreads::new(Arc::clone(&counters)),
            counters,
            partition: PartitionSwitch::default(),
        })
    }

    /// Queues the datagrams for `socket` whose first byte has no bit of `priority_mask` separately in the kernel.
    ///
    /// They are delivered only while no other queue has a backlog, so a flood of them delays and displaces nothing else.
    pub fn add_low_priority_queue(&mut self, socket: SocketIndex, priority_mask: u8) -> io::Result<()> {
        let queue = self.sockets[socket].bind_low_priority_socket(priority_mask)?;
        epoll::add(
            &self.epoll,
            &queue.shared.udp,
            epoll::EventData::new_u64(self.sockets.len() as u64),
            epoll::EventFlags::IN,
        )?;
        self.sockets.push(queue);
        self.node_indices.push(socket);
        Ok(())
    }

    /// Makes the kernel drop a random share of the datagrams for `socket` while they arrive faster than the node takes them.
    ///
    /// They are delivered only while the other sockets have no backlog. The drops count as `socket_drops`.
    pub fn enable_shedding(&mut self, socket: SocketIndex) -> io::Result<()> {
        self.sockets[socket].enable_shedding()
    }

    /// Lets up to `thread_count` further threads send large batches. The default is 0.
    ///
    /// The datagrams of one [`allocate_datagrams`](crate::Transmit::allocate_datagrams) call keep their order, but may
    /// then overtake those of an earlier call.
    pub fn set_max_send_threads(&mut self, thread_count: usize) {
        self.send_threads.max_thread_count = thread_count;
    }

    /// Returns the bound addresses, by socket index.
    pub fn local_addresses(&self) -> Vec<SocketAddr> {
        let indices = (0..self.sockets.len()).filter(|&index| self.node_indices[index] == index);
        indices.map(|index| self.sockets[index].address).collect()
    }

    /// Returns the smallest receive buffer in bytes. Without `CAP_NET_ADMIN`, `net.core.rmem_max` limits it.
    pub fn get_receive_buffer_size(&self) -> usize {
        self.sockets.iter().map(|socket| socket.receive_buffer_size).min().unwrap_or(0)
    }

    /// Returns the counters.
    pub fn get_counters(&self) -> Arc<DriverCounters> {
        Arc::clone(&self.counters)
    }

    /// Returns whether the last call of [`run_once`](Self::run_once) may have left datagrams in a socket.
    pub fn has_backlog(&self) -> bool {
        self.has_backlog
    }

    /// Returns the switch that discards this driver's traffic.
    pub fn get_partition_switch(&self) -> PartitionSwitch {
        self.partition.clone()
    }

    /// Runs `node` until `stop` is set. An [exit reason](Node::get_exit_reason) is returned as an error.
    pub fn run(&mut self, node: &mut (impl Node + ?Sized), stop: &AtomicBool) -> io::Result<()> {
        while !stop.load(Relaxed) {
            self.run_once(node)?;
            if let Some(reason) = node.get_exit_reason() {
                return Err(io::Error::other(reason));
            }
        }
        Ok(())
    }

    /// Waits for a datagram or the node's deadline, delivers what has arrived, and calls the timeout if it is due.
    pub fn run_once(&mut self, node: &mut (impl Node + ?Sized)) -> io::Result<()> {
        self.wait_for_events(node.get_next_deadline())?;
        let start = read_time();
        let lateness = start - node.get_next_deadline();
        self.receive_until(node, start + DRAIN_ALLOWANCE + lateness.min(MAX_EXTRA_DRAIN_ALLOWANCE))?;

        self.sockets.iter_mut().for_each(|socket| socket.update_shedding(start));
        let deadline = node.get_next_deadline();
        // A fresh reading: the process may have been stopped during any of the calls above.
        let now = read_clock();
        if now.time >= deadline {
            // A deadline before the previous call means "as soon as possible" and is not a schedule.
            if deadline > self.last_timeout_time {
                self.counters.max_lateness_nanoseconds.fetch_max(now.time.0 - deadline.0, Relaxed);
            }
            self.last_timeout_time = now.time;
            let mut sender = Sender {
                batch: &mut self.send_batch,
                sockets: &self.sockets,
                threads: &mut self.send_threads,
                counters: &self.counters,
                partition: &self.partition,
            };
            node.handle_timeout(now, &mut sender);
            sender.flush_batch();
        }
        Ok(())
    }

    fn wait_for_events(&mut self, deadline: Time) -> io::Result<()> {
        let now = read_time();
        let latest_wake_time = deadline.min(now + MAX_WAIT);
        let coalescing_end = self.coalescing_end.min(latest_wake_time);
        if now < coalescing_end {
            // Both calls may fail without harm: the result is 50 µs of timer slack, or an early wake-up.
            let _ = rustix::thread::set_current_timer_slack(NonZeroU64::new(1));
            let _ = rustix::thread::clock_nanosleep_absolute(ClockId::Boottime, &convert_to_timespec(coalescing_end));
        }
        if latest_wake_time <= now.max(coalescing_end) {
            return self.poll_events(Some(&Timespec::default()));
        }
        if self.timer_expiry <= now || self.timer_expiry > latest_wake_time {
            // Arming the timer also clears its previous expiration.
            let setting =
                Itimerspec { it_interval: Timespec::default(), it_value: convert_to_timespec(latest_wake_time) };
            rustix::time::timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &setting)?;
            self.timer_expiry = latest_wake_time;
        }
        self.poll_events(None)
    }

    fn poll_events(&mut self, timeout: Option<&Timespec>) -> io::Result<()> {
        let mut events = [MaybeUninit::uninit(); MAX_EVENT_COUNT];
        match epoll::wait(&self.epoll, &mut events, timeout) {
            Ok((events, _)) => {
                let tokens = events.iter().map(|event| event.data.u64()).filter(|&token| token != TIMER_TOKEN);
                self.ready_sockets.clear();
                self.ready_sockets.extend(tokens.map(|token| token as SocketIndex));
                self.ready_sockets.sort_by_key(|&index| Reverse(self.sockets[index].priority));
                Ok(())
            }
            // SIGCONT interrupts the wait, and the datagrams of the pause are queued by then.
            Err(Errno::INTR) => self.poll_events(Some(&Timespec::default())),
            Err(error) => Err(error.into()),
        }
    }

    /// Receives one batch from each ready socket in turn, until all are empty or `end` has passed.
    fn receive_until(&mut self, node: &mut (impl Node + ?Sized), end: Time) -> io::Result<()> {
        loop {
            let mut has_backlog = self.ready_sockets.len() >= MAX_EVENT_COUNT - 1;
            let mut has_received = false;
            for &index in &self.ready_sockets {
                let (node_index, priority) = (self.node_indices[index], self.sockets[index].priority);
                if priority < QueuePriority::High && has_backlog {
                    continue;
                }
                let message_count = self.receive_buffers.receive_batch(&mut self.sockets[index], &self.counters);
                if !self.partition.is_partitioned() {
                    self.receive_buffers.deliver_batch(
                        node,
                        node_index,
                        &mut self.sockets[node_index].local_addresses,
                        &self.counters,
                    );
                }
                has_backlog |= message_count == MESSAGES_PER_RECEIVE;
                if priority == QueuePriority::Low && has_backlog {
                    // The link thread of another node on this CPU would otherwise wait for a whole real-time slice.
                    std::thread::yield_now();
                }
                has_received |= message_count > 0;
            }
            let now = read_time();
            if has_received && self.can_coalesce {
                let interval = node.get_coalescing_interval();
                // After an isolated receive, the end of the sleep would only be one more wake-up.
                let is_frequent = now - std::mem::replace(&mut self.last_receive_time, now) < 2 * interval;
                if is_frequent && !has_backlog {
                    self.coalescing_end = now + interval;
                }
            }
            if !has_backlog || now >= end {
                self.has_backlog = has_backlog;
                return Ok(());
            }
            self.poll_events(Some(&Timespec::default()))?;
        }
    }
}
