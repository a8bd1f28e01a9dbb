//! Many client state machines behind one driver.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use blindlist_link::get_route;
use blindlist_runtime::{DriverCounters, Node, Now, SocketIndex, Time, Transmit};

/// Limits the work of one call, so that the driver receives datagrams and reads the clock in between.
const MAX_TIMEOUTS_PER_CALL: usize = 64;
/// Starts that are overdue by more than this are postponed, so that a stall is not followed by a burst of handshakes.
const MAX_START_BACKLOG: Duration = Duration::from_millis(20);

struct MultiplexedSession<N> {
    node: N,
    /// The time of the session's valid heap entry. Entries with another time are obsolete.
    scheduled_time: Time,
}

/// Runs sessions whose route is their index. MultiplexedSession `index` uses socket `index % socket_count`.
pub struct Multiplexer<N, F> {
    sessions: Vec<MultiplexedSession<N>>,
    deadlines: BinaryHeap<Reverse<(Time, u32)>>,
    /// The sessions that are to run.
    target_count: usize,
    /// The time between the starts of two sessions.
    start_interval: Duration,
    next_start: Time,
    socket_count: usize,
    counters: Arc<DriverCounters>,
    create_session: F,
}

impl<N: Node, F: FnMut(u32, Now) -> N> Multiplexer<N, F> {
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
            deadlines: BinaryHeap::new(),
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

    /// Calls `update` with the session of `route`, if that has started.
    pub fn update_session(&mut self, route: u32, update: impl FnOnce(&mut N)) {
        if let Some(session) = self.sessions.get_mut(route as usize) {
            update(&mut session.node);
            self.schedule_session(route);
        }
    }

    fn get_next_start(&self) -> Time {
        if self.sessions.len() < self.target_count { self.next_start } else { Time::MAX }
    }

    fn start_session(&mut self, now: Now) {
        let route = self.sessions.len() as u32;
        self.next_start =
            self.next_start + self.start_interval + (now.time - self.next_start).saturating_sub(MAX_START_BACKLOG);
        self.sessions.push(MultiplexedSession { node: (self.create_session)(route, now), scheduled_time: Time::MAX });
        self.schedule_session(route);
    }

    /// Adds a heap entry if the session's deadline is earlier than its current entry.
    fn schedule_session(&mut self, route: u32) {
        let session = &mut self.sessions[route as usize];
        let deadline = session.node.get_next_deadline();
        if deadline < session.scheduled_time {
            session.scheduled_time = deadline;
            self.deadlines.push(Reverse((deadline, route)));
        }
    }
}

impl<N: Node, F: FnMut(u32, Now) -> N> Node for Multiplexer<N, F> {
    fn handle_datagram(&mut self, now: Now, _socket: SocketIndex, source: SocketAddr, datagram: &mut [u8]) {
        if let Some(route) = get_route(datagram) {
            self.update_session(route, |node| node.handle_datagram(now, 0, source, datagram));
        }
    }

    fn handle_timeout(&mut self, now: Now, output: &mut dyn Transmit) {
        for _ in 0..MAX_TIMEOUTS_PER_CALL {
            let Some(&Reverse((time, route))) = self.deadlines.peek().filter(|entry| entry.0.0 <= now.time) else {
                // New sessions get only spare time, so a ramp that is too fast does not delay running ones.
                if self.get_next_start() <= now.time {
                    self.start_session(now);
                }
                return;
            };
            self.deadlines.pop();
            let session = &mut self.sessions[route as usize];
            if session.scheduled_time != time {
                continue;
            }
            session.scheduled_time = Time::MAX;
            self.counters.max_lateness_nanoseconds.fetch_max(now.time.0 - time.0, Ordering::Relaxed);
            if session.node.get_next_deadline() <= now.time {
                let socket = route as usize % self.socket_count;
                session.node.handle_timeout(now, &mut SocketSelector { output, socket });
            }
            self.schedule_session(route);
        }
    }

    fn get_next_deadline(&self) -> Time {
        self.deadlines.peek().map_or(Time::MAX, |entry| entry.0.0).min(self.get_next_start())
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

    /// The route, time and socket of each datagram.
    #[derive(Default)]
    struct Recorder(Time, Vec<(u32, u64, SocketIndex)>);

    impl Transmit for Recorder {
        fn allocate_datagrams(&mut self, socket: SocketIndex, _: SocketAddr, size: usize, _: usize) -> &mut [u8] {
            self.1.push((size as u32, self.0.0, socket));
            &mut []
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
}
