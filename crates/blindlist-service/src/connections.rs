//! A limit on the connections of a listening socket. A new connection evicts an idle one, so it never waits for a timeout.

use std::os::fd::AsFd;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use blindlist_runtime::lock;
use rustix::net::{Shutdown, shutdown};

/// How long an accept loop waits before it tries again to accept or insert a connection.
pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// Evicted connections that may still be open, because their tasks have not ended yet.
const MAX_CLOSING_COUNT: usize = 16;
/// A connection without any request is evicted before all others once it has been idle for this long.
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

struct Activity {
    active_request_count: usize,
    has_sent_request: bool,
    is_evicted: bool,
    last_progress_time: Instant,
}

/// An accepted socket. It is idle unless a [`RequestGuard`] exists for it.
pub struct Connection<S> {
    pub socket: S,
    activity: Mutex<Activity>,
}

impl<S> Connection<S> {
    pub(super) fn new(socket: S) -> Arc<Self> {
        let last_progress_time = Instant::now();
        let activity =
            Activity { active_request_count: 0, has_sent_request: false, is_evicted: false, last_progress_time };
        Arc::new(Self { socket, activity: Mutex::new(activity) })
    }

    /// Prevents eviction until the guard is dropped. Call it when the server, not the peer, has the next step.
    pub fn begin_request(self: &Arc<Self>) -> RequestGuard<S> {
        let mut activity = lock(&self.activity);
        (activity.active_request_count, activity.has_sent_request) = (activity.active_request_count + 1, true);
        RequestGuard(Arc::clone(self))
    }

    /// Restarts the idle time.
    pub(super) fn record_progress(&self) {
        lock(&self.activity).last_progress_time = Instant::now();
    }
}

/// Marks a request that is being served.
pub struct RequestGuard<S>(Arc<Connection<S>>);

impl<S> Drop for RequestGuard<S> {
    fn drop(&mut self) {
        self.0.record_progress();
        lock(&self.0.activity).active_request_count -= 1;
    }
}

pub(super) struct ConnectionTable<S> {
    connections: Vec<Weak<Connection<S>>>,
    capacity: usize,
    /// A connection that has been idle for a shorter time is not evicted.
    min_idle_time: Duration,
    /// For how long the table must have been full before it evicts a connection within its first request's timeout, or after a request.
    pub(super) burst_time: Duration,
    /// The first and the latest of the recent times at which a new connection has found the table full.
    full_times: Option<(Instant, Instant)>,
}

impl<S: AsFd> ConnectionTable<S> {
    pub(super) fn new(capacity: usize, min_idle_time: Duration) -> Self {
        Self { connections: Vec::new(), capacity, min_idle_time, burst_time: Duration::ZERO, full_times: None }
    }

    /// Adds `connection` until its last reference is dropped. Returns false if the table is full and none can be evicted.
    pub(super) fn try_insert(&mut self, connection: &Arc<Connection<S>>) -> bool {
        self.connections.retain(|entry| entry.strong_count() > 0);
        let open = Vec::from_iter(
            self.connections.iter().filter_map(Weak::upgrade).filter(|entry| !lock(&entry.activity).is_evicted),
        );
        let has_capacity = self.connections.len() < self.capacity + MAX_CLOSING_COUNT
            && (open.len() < self.capacity || self.evict_idle_connection(&open));
        if has_capacity {
            self.connections.push(Arc::downgrade(connection));
        }
        has_capacity
    }

    /// Shuts down the one of `candidates` that has been idle longest, and returns whether there was one.
    fn evict_idle_connection(&mut self, candidates: &[Arc<Connection<S>>]) -> bool {
        let now = Instant::now();
        let recent_times = self.full_times.filter(|&(_, latest)| now - latest <= self.burst_time);
        let (first_time, _) = *self.full_times.insert((recent_times.map_or(now, |(first, _)| first), now));
        let may_evict_used = now - first_time >= self.burst_time;
        let ranked = candidates.iter().filter_map(|candidate| {
            let activity = lock(&candidate.activity);
            let idle_time = activity.last_progress_time.elapsed();
            let is_unused = !activity.has_sent_request && idle_time >= FIRST_REQUEST_TIMEOUT + self.burst_time;
            let is_idle = activity.active_request_count == 0 && idle_time >= self.min_idle_time;
            (is_idle && (may_evict_used || is_unused)).then_some(((is_unused, idle_time), candidate))
        });
        let Some((_, evicted)) = ranked.max_by_key(|&(rank, _)| rank) else { return false };
        lock(&evicted.activity).is_evicted = true;
        // It fails only if the peer has already disconnected.
        let _ = shutdown(&evicted.socket, Shutdown::Both);
        true
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use super::*;

    #[test]
    fn burst_evicts_the_longest_idle_connection_after_its_wait_and_no_new_one() {
        let (mut table, burst_time) = (ConnectionTable::new(2, Duration::ZERO), Duration::from_secs(20));
        table.burst_time = burst_time;
        let connections = [(); 3].map(|()| Connection::new(UnixStream::pair().unwrap().0));
        assert!(connections[..2].iter().all(|connection| table.try_insert(connection)));
        drop(connections[0].begin_request());
        for (index, idle_seconds) in [(0, 4), (1, 2)] {
            lock(&connections[index].activity).last_progress_time -= Duration::from_secs(idle_seconds);
        }
        assert!(!table.try_insert(&connections[2]));
        table.full_times.as_mut().unwrap().0 -= burst_time;
        assert!(table.try_insert(&connections[2]));
        assert_eq!(connections.each_ref().map(|entry| lock(&entry.activity).is_evicted), [true, false, false]);
    }

    #[test]
    fn unused_and_then_idle_connections_are_evicted_and_active_ones_never() {
        let mut table = ConnectionTable::new(3, Duration::ZERO);
        let connections = [(); 7].map(|()| Connection::new(UnixStream::pair().unwrap().0));
        let list_evicted = || Vec::from_iter((0..7).filter(|&index| lock(&connections[index].activity).is_evicted));
        assert!(connections[..3].iter().all(|connection| table.try_insert(connection)));
        let _guards = [0, 3, 4].map(|index| connections[index].begin_request());
        drop(connections[1].begin_request());
        for (index, idle_seconds) in [(0, 4), (1, 3), (2, 2)] {
            lock(&connections[index].activity).last_progress_time -= Duration::from_secs(idle_seconds);
        }
        assert!(table.try_insert(&connections[3]));
        assert_eq!(list_evicted(), [2]);
        assert!(table.try_insert(&connections[4]));
        assert!(!table.try_insert(&connections[5]));
        assert_eq!(list_evicted(), [1, 2]);
    }
}
