//! The event loop of one link thread.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::mpsc;
use std::time::Duration;

use blindlist_client::ClientNode;
use blindlist_runtime::{Driver, Node, Now, SocketIndex, Time, Transmit, read_clock};

use super::SessionHandle;
use super::multiplexer::{Multiplexer, Session};

/// Limits the sessions that one iteration wakes, so that a prefilter for all of them does not delay their ticks.
const MAX_WAKE_COUNT: usize = 16;

/// What the pool tells its threads.
#[derive(Default)]
pub(super) struct ThreadControl {
    pub stop: AtomicBool,
    /// The sessions that all link threads together are to run.
    pub session_count: AtomicUsize,
}

struct PooledSession<'a> {
    node: ClientNode,
    /// `None` in a small pool, whose sessions handle each event at once and publish no status.
    handle: Option<&'a SessionHandle>,
}

impl Node for PooledSession<'_> {
    fn handle_datagram(&mut self, now: Now, socket: SocketIndex, source: SocketAddr, datagram: &mut [u8]) {
        self.node.handle_datagram(now, socket, source, datagram);
    }

    fn handle_timeout(&mut self, now: Now, output: &mut dyn Transmit) {
        self.node.handle_timeout(now, output);
    }

    fn get_next_deadline(&self) -> Time {
        self.node.get_next_deadline()
    }
}

impl Session for PooledSession<'_> {
    fn can_run_early(&self) -> bool {
        self.handle.is_some() && self.node.is_sending_slots()
    }

    fn end_visit(&mut self, now: Now) -> usize {
        let Some(handle) = self.handle else { return 1 };
        handle.publish_status(now);
        self.node.count_deferrable_datagrams()
    }
}

/// Runs the sessions whose index is `index` modulo `thread_count`.
pub(super) struct LinkThread {
    pub driver: Driver,
    pub index: usize,
    pub thread_count: usize,
    /// The time between the starts of two sessions of the pool.
    pub start_interval: Duration,
    /// The least time that an idle thread sleeps. A wake-up costs more than the event that causes it.
    pub batch_interval: Duration,
}

impl LinkThread {
    pub fn run<'a>(
        mut self,
        control: &ThreadControl,
        mut create_node: impl FnMut(u32, Now) -> (ClientNode, &'a SessionHandle),
    ) -> io::Result<()> {
        let (counters, socket_count) = (self.driver.get_counters(), self.driver.local_addresses().len());
        let start_interval = self.start_interval * self.thread_count as u32;
        let (wake_sender, woken_routes) = mpsc::channel();
        let create_session = |route, now| {
            let ((mut node, handle), sender) = (create_node(route, now), wake_sender.clone());
            node.set_waker(move || sender.send(route).unwrap_or_default());
            PooledSession { node, handle: Some(handle).filter(|_| !self.batch_interval.is_zero()) }
        };
        let mut multiplexer = Multiplexer::new(start_interval, socket_count, counters.clone(), create_session);
        let mut drained_time = read_clock().time;
        while !control.stop.load(Relaxed) {
            let session_count =
                control.session_count.load(Relaxed).saturating_sub(self.index).div_ceil(self.thread_count);
            multiplexer.set_session_count(drained_time + self.start_interval * self.index as u32, session_count);
            self.driver.run_once(&mut multiplexer)?;
            let clock = read_clock();
            let now = clock.time;
            for route in woken_routes.try_iter().take(MAX_WAKE_COUNT) {
                multiplexer.visit_session(clock, route, |session, now| session.node.request_exchange(now.time));
            }
            if self.driver.has_backlog() {
                // A response that waits in the socket would otherwise count only as a late slot of the servers.
                counters.max_lateness_nanoseconds.fetch_max(now.0 - drained_time.0, Relaxed);
                continue;
            }
            drained_time = now;
            if multiplexer.get_next_deadline() > now {
                std::thread::sleep(self.batch_interval);
            }
        }
        Ok(())
    }
}
