//! The event loop.

use std::any::Any;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::clock::HostClock;
use super::host::{AnyNode, Host, JobQueues, Process};
use super::network::{Datagram, Network, Outbox};
use super::{Crash, HostContext, HostId, HostState, NetworkConditions, SentDatagrams, draw_duration};
use crate::{Node, Now, Random, SeededRandom, Time, lock};

/// Time that a timeout call takes, so that a node whose deadline stays in the past cannot stop the clock.
const MIN_TIMEOUT_INTERVAL: Duration = Duration::from_micros(10);
/// Datagrams that the sockets of a paused process hold.
const MAX_QUEUED_DATAGRAM_COUNT: usize = 2048;
const MAX_INITIAL_UPTIME_NANOSECONDS: u64 = 1 << 50;

enum Event {
    Arrival(Datagram),
    Timeout { generation: u64 },
    Job { generation: u64, queue_index: usize },
}

/// Events by time, and by insertion order at equal times. The heap holds indices so that its entries are small.
#[derive(Default)]
struct EventQueue {
    heap: BinaryHeap<Reverse<(Time, u64, usize)>>,
    events: Vec<Option<(HostId, Event)>>,
    free_indices: Vec<usize>,
    insertion_count: u64,
}

impl EventQueue {
    fn push(&mut self, time: Time, host: HostId, event: Event) {
        let index = self.free_indices.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() - 1
        });
        self.events[index] = Some((host, event));
        self.insertion_count += 1;
        self.heap.push(Reverse((time, self.insertion_count, index)));
    }

    fn pop_due(&mut self, end: Time) -> Option<(Time, HostId, Event)> {
        let Reverse((time, _, index)) = *self.heap.peek().filter(|entry| entry.0.0 <= end)?;
        self.heap.pop();
        self.free_indices.push(index);
        self.events[index].take().map(|(host, event)| (time, host, event))
    }
}

type SendObserver = Box<dyn FnMut(&SentDatagrams<'_>)>;

/// Hosts and the network between them. Every run of one seed with the same calls is identical.
pub struct World {
    pub(super) time: Time,
    pub(super) hosts: Vec<Host>,
    pub(super) network: Network,
    random: SeededRandom,
    events: EventQueue,
    outbox: Outbox,
    spare_buffers: Vec<Vec<u8>>,
    send_observer: Option<SendObserver>,
}

impl World {
    /// Returns an empty world at time 0 with the default [`NetworkConditions`].
    pub fn new(seed: u64) -> Self {
        let mut random = SeededRandom::new(seed);
        Self {
            time: Time(0),
            hosts: Vec::new(),
            network: Network {
                conditions: NetworkConditions::default(),
                sockets: Default::default(),
                host_conditions: Default::default(),
                blocked_directions: Default::default(),
                drop_filter: None,
                random: random.fork(),
            },
            random,
            events: EventQueue::default(),
            outbox: Outbox::default(),
            spare_buffers: Vec::new(),
            send_observer: None,
        }
    }

    /// Adds a host that is [down](HostState::Down), with an empty disk and a random clock origin.
    ///
    /// `factory` builds its node at each [`start_host`](Self::start_host). Its error becomes the exit reason.
    pub fn add_host<N: Node + Any>(
        &mut self,
        addresses: &[SocketAddr],
        mut factory: impl FnMut(HostContext) -> Result<N, String> + 'static,
    ) -> HostId {
        let id = self.hosts.len();
        for (socket, &address) in addresses.iter().enumerate() {
            assert!(self.network.sockets.insert(address, (id, socket)).is_none(), "address {address} is in use");
        }
        self.hosts.push(Host {
            addresses: addresses.to_vec(),
            factory: Box::new(move |context| Ok(Box::new(factory(context)?) as Box<dyn AnyNode>)),
            state: HostState::Down,
            process: None,
            start_count: 0,
            generation: 0,
            exit_reason: None,
            clock: HostClock::new(self.time, Time(self.random.next_below(MAX_INITIAL_UPTIME_NANOSECONDS))),
            disk: Arc::default(),
            pending_crash: None,
            job_duration: Duration::from_micros(100)..=Duration::from_millis(5),
            job_cost: None,
            stalled_executor: None,
            node_random: self.random.fork(),
            job_random: self.random.fork(),
            fault_random: self.random.fork(),
        });
        id
    }

    /// Starts the process of host `id` if it is down.
    pub fn start_host(&mut self, id: HostId) {
        let host = &mut self.hosts[id];
        if host.state != HostState::Down {
            return;
        }
        let jobs = Arc::<JobQueues>::default();
        let context = HostContext {
            disk: host.disk.clone(),
            random: host.node_random.fork(),
            now: host.clock.read(self.time),
            jobs: Arc::clone(&jobs),
        };
        host.start_count += 1;
        match (host.factory)(context) {
            Ok(node) => {
                let (timeout_time, earliest_timeout_time) = (Time::MAX, self.time);
                host.process =
                    Some(Process { node, jobs, timeout_time, earliest_timeout_time, queued_datagrams: vec![] });
                (host.state, host.exit_reason) = (HostState::Running, None);
            }
            Err(reason) => host.exit_reason = Some(reason),
        }
        self.finish_handler(id);
    }

    /// Returns the simulation's time, which starts at 0.
    pub fn get_time(&self) -> Time {
        self.time
    }

    /// Returns the clocks of host `id`.
    pub fn read_clock(&self, id: HostId) -> Now {
        self.hosts[id].clock.read(self.time)
    }

    /// Returns the state of host `id`.
    pub fn get_state(&self, id: HostId) -> HostState {
        self.hosts[id].state
    }

    /// Returns how often the process of host `id` has been started.
    pub fn get_start_count(&self, id: HostId) -> u64 {
        self.hosts[id].start_count
    }

    /// Returns why the last process of host `id` failed to start or exited by itself.
    pub fn get_exit_reason(&self, id: HostId) -> Option<&str> {
        self.hosts[id].exit_reason.as_deref()
    }

    /// Returns the node of host `id`, unless it is down. Panics if its type is not `N`.
    pub fn get_node<N: Any>(&self, id: HostId) -> Option<&N> {
        let node: &dyn Any = &*self.hosts[id].process.as_ref()?.node;
        Some(node.downcast_ref().expect("the host's factory returns type N"))
    }

    /// Calls `operation` with the node and the clocks of host `id`, if it is running. Panics if its type is not `N`.
    pub fn with_node<N: Any, T>(&mut self, id: HostId, operation: impl FnOnce(&mut N, Now) -> T) -> Option<T> {
        let host = &mut self.hosts[id];
        let node: &mut dyn Any = &mut *host.process.as_mut().filter(|_| host.state == HostState::Running)?.node;
        let result =
            operation(node.downcast_mut().expect("the host's factory returns type N"), host.clock.read(self.time));
        self.finish_handler(id);
        Some(result)
    }

    /// Calls `observer` for everything that any node sends from now on.
    pub fn set_send_observer(&mut self, observer: impl FnMut(&SentDatagrams<'_>) + 'static) {
        self.send_observer = Some(Box::new(observer));
    }

    /// Delivers `bytes` after the network's delay, regardless of loss and partitions.
    pub fn inject_datagram(&mut self, source: SocketAddr, destination: SocketAddr, bytes: &[u8]) {
        self.schedule_arrival(None, source, destination, bytes);
    }

    fn schedule_arrival(&mut self, sender: Option<HostId>, source: SocketAddr, destination: SocketAddr, bytes: &[u8]) {
        if let Some(&(receiver, socket)) = self.network.sockets.get(&destination) {
            let mut buffer = self.spare_buffers.pop().unwrap_or_default();
            buffer.clear();
            buffer.extend_from_slice(bytes);
            let arrival_time = self.time + self.network.draw_delay(&[sender.unwrap_or(receiver), receiver]);
            self.events.push(arrival_time, receiver, Event::Arrival(Datagram { socket, source, bytes: buffer }));
        }
    }

    /// Returns the time and the host of the next event.
    pub fn peek_event(&self) -> Option<(Time, HostId)> {
        let &Reverse((time, _, index)) = self.events.heap.peek()?;
        self.events.events[index].as_ref().map(|&(host, _)| (time, host))
    }

    /// Processes the next event and returns its host, or advances to `end` if no event is due by then.
    pub fn run_step(&mut self, end: Time) -> Option<HostId> {
        let Some((time, id, event)) = self.events.pop_due(end) else {
            self.time = self.time.max(end);
            return None;
        };
        self.time = time;
        let current_generation = self.hosts[id].generation;
        match event {
            Event::Arrival(datagram) => self.deliver_datagram(id, datagram),
            Event::Timeout { generation } if generation == current_generation => self.run_timeout(id),
            Event::Job { generation, queue_index } if generation == current_generation => self.run_job(id, queue_index),
            Event::Timeout { .. } | Event::Job { .. } => {}
        }
        self.finish_handler(id);
        Some(id)
    }

    /// Advances the simulation by `duration`.
    pub fn run_for(&mut self, duration: Duration) {
        let end = self.time + duration;
        while self.run_step(end).is_some() {}
    }

    /// Runs until `condition` holds, which is tested after each event. Returns `false` after `timeout`.
    #[must_use]
    pub fn run_until(&mut self, timeout: Duration, mut condition: impl FnMut(&mut Self) -> bool) -> bool {
        let end = self.time + timeout;
        while !condition(self) {
            if self.run_step(end).is_none() {
                return condition(self);
            }
        }
        true
    }

    pub(super) fn deliver_datagram(&mut self, id: HostId, mut datagram: Datagram) {
        let host = &mut self.hosts[id];
        match (host.state, &mut host.process) {
            (HostState::Running, Some(process)) => {
                let now = host.clock.read(self.time);
                process.node.handle_datagram(now, datagram.socket, datagram.source, &mut datagram.bytes);
            }
            (HostState::Paused, Some(process)) if process.queued_datagrams.len() < MAX_QUEUED_DATAGRAM_COUNT => {
                return process.queued_datagrams.push(datagram);
            }
            _ => {}
        }
        self.spare_buffers.push(datagram.bytes);
    }

    fn run_timeout(&mut self, id: HostId) {
        let host = &mut self.hosts[id];
        let Some(process) = host.process.as_mut().filter(|process| process.timeout_time == self.time) else { return };
        let now = host.clock.read(self.time);
        (process.timeout_time, process.earliest_timeout_time) = (Time::MAX, self.time + MIN_TIMEOUT_INTERVAL);
        let mut outbox = std::mem::take(&mut self.outbox);
        process.node.handle_timeout(now, &mut outbox);
        // A process that crashed inside the handler sent nothing.
        if !(host.pending_crash.is_some() && host.disk.has_failed()) {
            for allocation in &outbox.allocations {
                self.send_datagrams(&SentDatagrams {
                    host: id,
                    time: self.time,
                    now,
                    source: self.hosts[id].addresses[allocation.socket],
                    destination: allocation.destination,
                    datagram_size: allocation.datagram_size,
                    bytes: &outbox.bytes[allocation.range.clone()],
                });
            }
        }
        outbox.bytes.clear();
        outbox.allocations.clear();
        self.outbox = outbox;
    }

    fn send_datagrams(&mut self, sent: &SentDatagrams<'_>) {
        if let Some(observer) = &mut self.send_observer {
            observer(sent);
        }
        let Some(&(receiver, _)) = self.network.sockets.get(&sent.destination) else { return };
        if self.network.blocked_directions.contains(&(sent.host, receiver)) {
            return;
        }
        for (index, datagram) in sent.bytes.chunks(sent.datagram_size).enumerate() {
            if self.network.drop_filter.as_mut().is_some_and(|is_dropped| is_dropped(sent, receiver, index)) {
                continue;
            }
            for _ in 0..self.network.draw_copy_count(&[sent.host, receiver]) {
                self.schedule_arrival(Some(sent.host), sent.source, sent.destination, datagram);
            }
        }
    }

    fn run_job(&mut self, id: HostId, queue_index: usize) {
        let Some(Process { jobs, .. }) = &self.hosts[id].process else { return };
        let job = {
            let queue = &mut lock(&jobs.queues)[queue_index];
            queue.end_time = None;
            queue.jobs.pop_front()
        };
        jobs.needs_scheduling.store(true, Relaxed);
        if let Some(job) = job {
            job();
        }
    }

    /// Applies a crash or an exit that the node's last call caused, and schedules its jobs and its timeout.
    pub(super) fn finish_handler(&mut self, id: HostId) {
        let host = &mut self.hosts[id];
        if let Some(crash) = host.pending_crash.filter(|_| host.disk.has_failed()) {
            host.exit_reason = None;
            return self.crash_host(id, crash);
        }
        let Some(process) = host.process.as_mut().filter(|_| host.state == HostState::Running) else { return };
        if let Some(reason) = process.node.get_exit_reason() {
            host.exit_reason = Some(reason.to_string());
            return self.crash_host(id, Crash::Kill);
        }
        let generation = host.generation;
        if process.jobs.needs_scheduling.load(Relaxed) {
            process.jobs.needs_scheduling.store(false, Relaxed);
            for (queue_index, queue) in lock(&process.jobs.queues).iter_mut().enumerate() {
                if queue.end_time.is_none() && !queue.jobs.is_empty() && host.stalled_executor != Some(queue_index) {
                    let cost = host.job_cost.as_ref().map(|get_cost| get_cost(&*process.node, queue_index));
                    let duration = draw_duration(&mut *host.job_random, &host.job_duration) + cost.unwrap_or_default();
                    // A job keeps its progress through a pause.
                    let duration = duration.min(queue.remaining_duration.take().unwrap_or(Duration::MAX));
                    let end_time = *queue.end_time.insert(self.time + duration);
                    self.events.push(end_time, id, Event::Job { generation, queue_index });
                }
            }
        }
        let deadline = host.clock.to_global(process.node.get_next_deadline());
        let timeout_time = deadline.max(self.time).max(process.earliest_timeout_time);
        if timeout_time != process.timeout_time {
            process.timeout_time = timeout_time;
            if timeout_time != Time::MAX {
                self.events.push(timeout_time, id, Event::Timeout { generation });
            }
        }
    }
}
