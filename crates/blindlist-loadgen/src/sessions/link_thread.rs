//! The event loop of one link thread.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::mpsc;
use std::time::Duration;

use blindlist_client::ClientNode;
use blindlist_runtime::{Driver, Node, Now, read_clock};

use super::multiplexer::Multiplexer;

/// Limits the sessions that one iteration wakes, so that a prefilter for all of them does not delay their ticks.
const MAX_WAKE_COUNT: usize = 16;

/// What the pool tells its threads.
#[derive(Default)]
pub(super) struct ThreadControl {
    pub stop: AtomicBool,
    /// The sessions that all link threads together are to run.
    pub session_count: AtomicUsize,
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
    pub fn run(
        mut self,
        control: &ThreadControl,
        mut create_node: impl FnMut(u32, Now) -> ClientNode,
    ) -> io::Result<()> {
        let (counters, socket_count) = (self.driver.get_counters(), self.driver.local_addresses().len());
        let start_interval = self.start_interval * self.thread_count as u32;
        let (wake_sender, woken_routes) = mpsc::channel();
        let create_session = |route, now| {
            let (mut node, sender) = (create_node(route, now), wake_sender.clone());
            node.set_waker(move || sender.send(route).unwrap_or_default());
            node
        };
        let mut multiplexer = Multiplexer::new(start_interval, socket_count, counters.clone(), create_session);
        let mut drained_time = read_clock().time;
        while !control.stop.load(Relaxed) {
            let session_count =
                control.session_count.load(Relaxed).saturating_sub(self.index).div_ceil(self.thread_count);
            multiplexer.set_session_count(drained_time + self.start_interval * self.index as u32, session_count);
            self.driver.run_once(&mut multiplexer)?;
            let now = read_clock().time;
            for route in woken_routes.try_iter().take(MAX_WAKE_COUNT) {
                multiplexer.update_session(route, |node| node.request_exchange(now));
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
