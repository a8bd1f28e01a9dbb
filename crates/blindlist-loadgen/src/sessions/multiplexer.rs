//! Many client state machines behind one driver.
//!
//! A visit to one of very many sessions costs mostly cache misses. So a session seals all requests of a tick in one visit,
//! and gets all responses in another. The requests still leave at their own times, and each response has its arrival time.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use blindlist_link::get_route;
use blindlist_runtime::{DriverCounters, Node, Now, SocketIndex, Time, Transmit, prefetch_value};

use super::held_datagrams::{ReceivedDatagrams, SealedRequests};

/// Limits the work of one call, so that the driver receives datagrams and reads the clock in between.
const MAX_TIMEOUTS_PER_CALL: usize = 64;
/// Starts that are overdue by more than this are postponed, so that a stall is not followed by a burst of handshakes.
const MAX_START_BACKLOG: Duration = Duration::from_millis(20);
/// How long a datagram waits for the rest of its batch. The responses to a tick of profile `fleet` span at most 370 ms.
const BATCH_TIMEOUT: Duration = Duration::from_millis(400);

/// A node that can do the work of several events in one visit.
pub trait Session: Node {
    /// Returns whether the next timeout only sends what is already decided, so that it may run early.
    fn can_run_early(&self) -> bool;

    /// Ends a visit, and returns how many of the next datagrams may wait for each other.
    fn end_visit(&mut self, now: Now) -> usize;
}

/// What the multiplexer reads of a session between visits.
struct SessionState {
    /// The time of the session's valid heap entry. Entries with another time are obsolete.
    scheduled_time: Time,
    /// The latest time that the node has seen. It is in the future after an early timeout.
    node_time: Time,
    /// The result of [`Session::end_visit`].
    batch_size: usize,
    /// The datagrams that wait, and when they time out.
    received: Option<(Time, Box<ReceivedDatagrams>)>,
}

impl SessionState {
    /// Returns the time for a call of the node, which never decreases.
    fn advance_time(&mut self, now: Now) -> Now {
        self.node_time = self.node_time.max(now.time);
        Now { time: self.node_time, ..now }
    }
}

/// Runs sessions whose route is their index. The session `index` uses the socket `index % socket_count`.
pub struct Multiplexer<N, F> {
    sessions: Vec<N>,
    states: Vec<SessionState>,
    deadlines: BinaryHeap<Reverse<(Time, u32)>>,
    /// The timeout and the route of each batch of received datagrams, oldest first. Most are delivered before it.
    batch_timeouts: VecDeque<(Time, u32)>,
    #[expect(clippy::vec_box, reason = "a session takes over the allocation")]
    free_buffers: Vec<Box<ReceivedDatagrams>>,
    sealed_requests: SealedRequests,
    /// The sessions that are to run.
    target_count: usize,
    /// The time between the starts of two sessions.
    start_interval: Duration,
    next_start: Time,
    socket_count: usize,
    counters: Arc<DriverCounters>,
    create_session: F,
}

impl<N: Session, F: FnMut(u32, Now) -> N> Multiplexer<N, F> {
    /// Returns a multiplexer that calls `create_session` with the route and the start time of each session.
    ///
    /// It adds its sessions' lateness to `counters`, because the driver does not count deadlines in a backlog.
    pub fn new(
        start_interval: Duration,
        socket_count: usize,
        counters: Arc<DriverCounters>,
        create_session: F,
    ) -> Self {
        Self {
            sessions: Vec::new(),
            states: Vec::new(),
            deadlines: BinaryHeap::new(),
            batch_timeouts: VecDeque::new(),
            free_buffers: Vec::new(),
            sealed_requests: SealedRequests::default(),
            target_count: 0,
            start_interval,
            next_start: Time(0),
            socket_count,
            counters,
            create_session,
        }
    }

    /// Starts sessions from `start_time` on, until there are `session_count`.
    pub fn set_session_count(&mut self, start_time: Time, session_count: usize) {
        if std::mem::replace(&mut self.target_count, session_count) == self.sessions.len() {
            self.next_start = start_time;
        }
    }

    /// Delivers the waiting datagrams of the session of `route`, if that has started, and calls `update` with it.
    pub fn visit_session(&mut self, now: Now, route: u32, update: impl FnOnce(&mut N, Now)) {
        if (route as usize) < self.sessions.len() {
            let now = self.begin_visit(now, route);
            update(&mut self.sessions[route as usize], now);
            self.end_visit(now, route);
        }
    }

    /// Delivers the waiting datagrams of the session of `route`, and returns the time for its node.
    fn begin_visit(&mut self, now: Now, route: u32) -> Now {
        let (session, state) = (&mut self.sessions[route as usize], &mut self.states[route as usize]);
        prefetch_value(session);
        if let Some((_, mut received)) = state.received.take() {
            received.drain_datagrams(|arrival, source, datagram| {
                session.handle_datagram(state.advance_time(arrival), 0, source, datagram);
            });
            self.free_buffers.push(received);
        }
        state.advance_time(now)
    }

    /// Adds a heap entry if the session's deadline is earlier than its current entry.
    fn end_visit(&mut self, now: Now, route: u32) {
        let (session, state) = (&mut self.sessions[route as usize], &mut self.states[route as usize]);
        state.batch_size = session.end_visit(now);
        // The wait of a datagram for its batch is no lateness.
        let deadline = session.get_next_deadline().max(now.time);
        if deadline < state.scheduled_time {
            state.scheduled_time = deadline;
            self.deadlines.push(Reverse((deadline, route)));
        }
    }

    fn run_timeout(&mut self, now: Now, route: u32, output: &mut dyn Transmit) {
        let now = self.begin_visit(now, route);
        let (session, state) = (&mut self.sessions[route as usize], &mut self.states[route as usize]);
        let socket = route as usize % self.socket_count;
        if session.get_next_deadline() <= now.time {
            session.handle_timeout(now, &mut SocketSelector { output, socket });
        }
        while session.can_run_early() {
            let early = state.advance_time(Now { time: session.get_next_deadline(), ..now });
            session.handle_timeout(early, &mut SocketSelector { output: &mut self.sealed_requests, socket });
            self.sealed_requests.schedule_requests(early.time);
        }
        self.end_visit(now, route);
    }

    fn get_next_start(&self) -> Time {
        if self.sessions.len() < self.target_count { self.next_start } else { Time::MAX }
    }

    fn start_session(&mut self, now: Now) {
        let route = self.sessions.len() as u32;
        self.next_start =
            self.next_start + self.start_interval + (now.time - self.next_start).saturating_sub(MAX_START_BACKLOG);
        self.sessions.push((self.create_session)(route, now));
        self.states.push(SessionState {
            scheduled_time: Time::MAX,
            node_time: now.time,
            batch_size: 1,
            received: None,
        });
        self.end_visit(now, route);
    }

    fn record_lateness(&self, now: Time, deadline: Time) {
        self.counters.max_lateness_nanoseconds.fetch_max(now.0.saturating_sub(deadline.0), Ordering::Relaxed);
    }
}

impl<N: Session, F: FnMut(u32, Now) -> N> Node for Multiplexer<N, F> {
    fn handle_datagram(&mut self, now: Now, _socket: SocketIndex, source: SocketAddr, datagram: &mut [u8]) {
        let Some(route) = get_route(datagram) else { return };
        let Some(state) = self.states.get_mut(route as usize) else { return };
        if state.received.as_ref().map_or(0, |(_, received)| received.len()) + 1 >= state.batch_size {
            return self.visit_session(now, route, |session, now| session.handle_datagram(now, 0, source, datagram));
        }
        let (_, received) = state.received.get_or_insert_with(|| {
            self.batch_timeouts.push_back((now.time + BATCH_TIMEOUT, route));
            (now.time + BATCH_TIMEOUT, self.free_buffers.pop().unwrap_or_default())
        });
        received.add_datagram(now, source, datagram);
    }

    fn handle_timeout(&mut self, now: Now, output: &mut dyn Transmit) {
        self.record_lateness(now.time, self.sealed_requests.get_next_deadline());
        self.sealed_requests.send_due_requests(now.time, output);
        while let Some((time, route)) = self.batch_timeouts.pop_front_if(|(time, _)| *time <= now.time) {
            if self.states[route as usize].received.as_ref().is_some_and(|(timeout, _)| *timeout == time) {
                self.run_timeout(now, route, output);
            }
        }
        for _ in 0..MAX_TIMEOUTS_PER_CALL {
            let Some(&Reverse((time, route))) = self.deadlines.peek().filter(|entry| entry.0.0 <= now.time) else {
                // New sessions get only spare time, so a ramp that is too fast does not delay running ones.
                if self.get_next_start() <= now.time {
                    self.start_session(now);
                }
                return;
            };
            self.deadlines.pop();
            let state = &mut self.states[route as usize];
            if state.scheduled_time == time {
                state.scheduled_time = Time::MAX;
                self.record_lateness(now.time, time);
                self.run_timeout(now, route, output);
            }
        }
    }

    fn get_next_deadline(&self) -> Time {
        let batch_timeout = self.batch_timeouts.front().map_or(Time::MAX, |&(time, _)| time);
        let deadline = self.deadlines.peek().map_or(Time::MAX, |entry| entry.0.0);
        deadline.min(batch_timeout).min(self.sealed_requests.get_next_deadline()).min(self.get_next_start())
    }
}

/// Sends a session's datagrams on its assigned socket.
struct SocketSelector<'a> {
    output: &'a mut dyn Transmit,
    socket: SocketIndex,
}

impl Transmit for SocketSelector<'_> {
    fn allocate_datagrams(&mut self, _: SocketIndex, destination: SocketAddr, size: usize, count: usize) -> &mut [u8] {
        self.output.allocate_datagrams(self.socket, destination, size, count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends one datagram, whose size is its route, at every multiple of its period after its start.
    struct PeriodicNode {
        route: u32,
        deadline: Time,
    }

    fn get_period(route: u32) -> u64 {
        100 + 7 * u64::from(route)
    }

    impl Node for PeriodicNode {
        fn handle_datagram(&mut self, now: Now, _: SocketIndex, _: SocketAddr, _: &mut [u8]) {
            self.deadline = now.time;
        }

        fn handle_timeout(&mut self, now: Now, output: &mut dyn Transmit) {
            output.allocate_datagrams(0, ([127, 0, 0, 1], 1).into(), self.route as usize, 1);
            self.deadline = Time(now.time.0 + get_period(self.route));
        }

        fn get_next_deadline(&self) -> Time {
            self.deadline
        }
    }

    impl Session for PeriodicNode {
        fn can_run_early(&self) -> bool {
            false
        }

        fn end_visit(&mut self, _: Now) -> usize {
            1
        }
    }

    /// The current time, the size, time and socket of each datagram, and the last one's bytes.
    #[derive(Default)]
    struct Recorder(Time, Vec<(u32, u64, SocketIndex)>, Vec<u8>);

    impl Transmit for Recorder {
        fn allocate_datagrams(&mut self, socket: SocketIndex, _: SocketAddr, size: usize, _: usize) -> &mut [u8] {
            self.1.push((size as u32, self.0.0, socket));
            self.2.resize(size, 0);
            &mut self.2
        }
    }

    #[test]
    fn sessions_start_on_the_ramp_keep_their_deadlines_and_get_their_datagrams() {
        let create_session = |route, now: Now| PeriodicNode { route, deadline: now.time };
        let mut multiplexer = Multiplexer::new(Duration::from_nanos(3), 4, Arc::default(), create_session);
        let mut recorder = Recorder::default();
        for time in (0..2000).map(Time) {
            let now = Now { time, unix_seconds: 0 };
            for route in [9u32, 50].into_iter().filter(|_| time == Time(1000)) {
                // A header of format version 1 with the route as its connection ID.
                let mut datagram = [&[2 << 5][..], &route.to_le_bytes(), &[0; 64]].concat();
                multiplexer.handle_datagram(now, 0, ([127, 0, 0, 1], 1).into(), &mut datagram);
            }
            recorder.0 = time;
            multiplexer.set_session_count(time, if time < Time(500) { 30 } else { 50 });
            while multiplexer.get_next_deadline() <= time {
                multiplexer.handle_timeout(now, &mut recorder);
            }
        }
        let expected = (0..50).flat_map(|route| {
            let (period, restart) = (get_period(route) as usize, if route == 9 { 1000 } else { 2000 });
            let start = u64::from(if route < 30 { 3 * route } else { 500 + 3 * (route - 30) });
            let times = (start..restart).step_by(period).chain((restart..2000).step_by(period));
            times.map(move |time| (route, time, route as usize % 4))
        });
        recorder.1.sort_unstable();
        assert_eq!(recorder.1, expected.collect::<Vec<_>>());
    }

    /// Sends at 10, 20 and 30 ns, the last two early, and takes datagrams in threes.
    #[derive(Default)]
    struct BatchedNode {
        sent_count: u64,
        /// The time and the last byte of each datagram.
        received: Vec<(u64, u8)>,
    }

    impl Node for BatchedNode {
        fn handle_datagram(&mut self, now: Now, _: SocketIndex, _: SocketAddr, datagram: &mut [u8]) {
            self.received.push((now.time.0, datagram[datagram.len() - 1]));
        }

        fn handle_timeout(&mut self, now: Now, output: &mut dyn Transmit) {
            assert_eq!(now.time, self.get_next_deadline());
            self.sent_count += 1;
            output.allocate_datagrams(0, ([127, 0, 0, 1], 1).into(), self.sent_count as usize, 1);
        }

        fn get_next_deadline(&self) -> Time {
            if self.sent_count < 3 { Time(10 * (self.sent_count + 1)) } else { Time::MAX }
        }
    }

    impl Session for BatchedNode {
        fn can_run_early(&self) -> bool {
            (1..3).contains(&self.sent_count)
        }

        fn end_visit(&mut self, _: Now) -> usize {
            3
        }
    }

    #[test]
    fn batched_session_sends_at_its_own_times_and_gets_each_datagram_with_its_arrival_time() {
        let mut multiplexer = Multiplexer::new(Duration::ZERO, 1, Arc::default(), |_, _| BatchedNode::default());
        let (mut recorder, timeout) = (Recorder::default(), 70 + BATCH_TIMEOUT.as_nanos() as u64);
        let mut progress = Vec::new();
        for time in (0..100).chain([timeout - 1, timeout]) {
            let now = Now { time: Time(time), unix_seconds: 0 };
            if [25, 50, 60, 70].contains(&time) {
                let mut datagram = [&[2 << 5][..], &[0; 64], &[time as u8]].concat();
                multiplexer.handle_datagram(now, 0, ([127, 0, 0, 1], 1).into(), &mut datagram);
            }
            recorder.0 = now.time;
            multiplexer.set_session_count(now.time, 1);
            while multiplexer.get_next_deadline() <= now.time {
                multiplexer.handle_timeout(now, &mut recorder);
            }
            progress.push((time, multiplexer.sessions[0].sent_count, multiplexer.sessions[0].received.len()));
        }
        progress.dedup_by_key(|&mut (_, sent_count, received_count)| (sent_count, received_count));
        assert_eq!(progress, [(0, 0, 0), (10, 3, 0), (60, 3, 3), (timeout, 3, 4)]);
        assert_eq!(recorder.1, [(1, 10, 0), (2, 20, 0), (3, 30, 0)]);
        // The node has seen the time 30 when the first datagram arrives.
        assert_eq!(multiplexer.sessions[0].received, [(30, 25), (50, 50), (60, 60), (70, 70)]);
    }
}
