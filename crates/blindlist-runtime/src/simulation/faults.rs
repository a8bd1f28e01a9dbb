//! Fault injection.

use std::any::Any;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::{Crash, HostId, HostState, NetworkConditions, SentDatagrams, SimulatedDisk, World};
use crate::{SocketIndex, Time, lock};

const MAX_BOOT_NANOSECONDS: u64 = 20_000_000_000;

impl World {
    /// Ends the process of host `id`. A power loss also affects the disk of a host that is already down.
    pub fn crash_host(&mut self, id: HostId, crash: Crash) {
        let host = &mut self.hosts[id];
        (host.state, host.process) = (HostState::Down, None);
        host.generation += 1;
        if host.pending_crash.take().is_some() {
            host.disk.fail_after(None);
        }
        if crash == Crash::PowerLoss {
            host.disk.lose_power(&mut *host.fault_random);
            host.clock.set_reading(self.time, Time(host.fault_random.next_below(MAX_BOOT_NANOSECONDS)));
        }
    }

    /// Crashes host `id` in the middle of a job or a start, after `operation_count` more modifying disk operations.
    pub fn crash_host_after(&mut self, id: HostId, crash: Crash, operation_count: u64) {
        self.hosts[id].pending_crash = Some(crash);
        self.hosts[id].disk.fail_after(Some(operation_count));
    }

    /// Crashes host `id` and starts it again at once.
    pub fn restart_host(&mut self, id: HostId, crash: Crash) {
        self.crash_host(id, crash);
        self.start_host(id);
    }

    /// Makes host `id` [paused](HostState::Paused) if it is running.
    pub fn pause_host(&mut self, id: HostId) {
        self.stop_process(id, HostState::Paused);
    }

    /// Makes host `id` [suspended](HostState::Suspended) if it is running.
    pub fn suspend_host(&mut self, id: HostId) {
        self.stop_process(id, HostState::Suspended);
    }

    /// Ends a pause or a suspend of host `id`, and delivers the datagrams that its sockets queued.
    pub fn resume_host(&mut self, id: HostId) {
        let host = &mut self.hosts[id];
        let Some(process) = &mut host.process else { return };
        host.state = HostState::Running;
        for datagram in std::mem::take(&mut process.queued_datagrams) {
            self.deliver_datagram(id, datagram);
        }
        self.finish_handler(id);
    }

    fn stop_process(&mut self, id: HostId, state: HostState) {
        let host = &mut self.hosts[id];
        let Some(process) = host.process.as_mut().filter(|_| host.state == HostState::Running) else { return };
        host.state = state;
        host.generation += 1;
        process.timeout_time = Time::MAX;
        for queue in lock(&process.jobs.queues).iter_mut() {
            queue.remaining_duration = queue.end_time.take().map(|end_time| end_time - self.time);
        }
        process.jobs.needs_scheduling.store(true, Relaxed);
    }

    /// Returns the disk of host `id`, to inspect, wipe, restore, corrupt or fill it.
    pub fn get_disk(&self, id: HostId) -> &Arc<SimulatedDisk> {
        &self.hosts[id].disk
    }

    /// Sets how long each later job of host `id` takes (default 0.1 to 5 ms). A job takes effect at its end.
    pub fn set_job_duration(&mut self, id: HostId, duration: RangeInclusive<Duration>) {
        self.hosts[id].job_duration = duration;
    }

    /// Adds the result of `get_cost` to the duration of each later job of host `id`. Panics if its node is no `N`.
    ///
    /// It gets the node at the job's start, and the index of the job's executor in the order of their creation.
    pub fn set_job_cost<N: Any>(&mut self, id: HostId, get_cost: impl Fn(&N, usize) -> Duration + 'static) {
        self.hosts[id].job_cost = Some(Box::new(move |node, executor_index| {
            get_cost(node.downcast_ref().expect("the host's factory returns type N"), executor_index)
        }));
    }

    /// Makes the executor with this index in the order of creation start no further job, or with `None` ends that.
    pub fn set_stalled_executor(&mut self, id: HostId, executor_index: Option<usize>) {
        let host = &mut self.hosts[id];
        if std::mem::replace(&mut host.stalled_executor, executor_index) != executor_index {
            host.process.iter().for_each(|process| process.jobs.needs_scheduling.store(true, Relaxed));
        }
    }

    /// Makes the monotonic clock of host `id` run fast by `drift_ppm` parts per million, or slow if it is negative.
    pub fn set_clock_drift(&mut self, id: HostId, drift_ppm: i32) {
        self.hosts[id].clock.set_drift(self.time, drift_ppm);
        self.finish_handler(id);
    }

    /// Steps the wall clock of host `id` to `offset_seconds` ahead of the true time.
    pub fn set_wall_clock_offset(&mut self, id: HostId, offset_seconds: i64) {
        self.hosts[id].clock.wall_offset_seconds = offset_seconds;
    }

    /// Sets the conditions for datagrams that are sent from now on.
    pub fn set_network_conditions(&mut self, conditions: NetworkConditions) {
        self.network.conditions = conditions;
    }

    /// Gives the host `id` an access network of its own, whose `conditions` apply to all that it sends and receives.
    pub fn set_host_conditions(&mut self, id: HostId, conditions: NetworkConditions) {
        self.network.host_conditions.insert(id, conditions);
    }

    /// Drops everything that one of `senders` sends to one of `receivers`, in addition to earlier partitions.
    pub fn partition_one_way(&mut self, senders: &[HostId], receivers: &[HostId]) {
        for &sender in senders {
            self.network.blocked_directions.extend(receivers.iter().map(|&receiver| (sender, receiver)));
        }
    }

    /// Drops everything between `first_side` and `second_side`, in addition to earlier partitions.
    pub fn partition_both_ways(&mut self, first_side: &[HostId], second_side: &[HostId]) {
        self.partition_one_way(first_side, second_side);
        self.partition_one_way(second_side, first_side);
    }

    /// Drops each datagram for whose send, receiver and index within the send `is_dropped` returns true.
    pub fn set_drop_filter(&mut self, is_dropped: impl FnMut(&SentDatagrams<'_>, HostId, usize) -> bool + 'static) {
        self.network.drop_filter = Some(Box::new(is_dropped));
    }

    /// Ends all partitions.
    pub fn heal_partitions(&mut self) {
        self.network.blocked_directions.clear();
    }

    /// Gives `socket` of host `id` the public `address`, as a NAT does. Datagrams to the old address are lost.
    pub fn rebind_socket(&mut self, id: HostId, socket: SocketIndex, address: SocketAddr) {
        let old_address = std::mem::replace(&mut self.hosts[id].addresses[socket], address);
        self.network.sockets.remove(&old_address);
        assert!(self.network.sockets.insert(address, (id, socket)).is_none(), "address {address} is in use");
    }
}
