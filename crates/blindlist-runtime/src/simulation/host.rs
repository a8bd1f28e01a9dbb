//! One simulated machine, which runs one process.

use std::any::Any;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use super::SimulatedDisk;
use super::clock::HostClock;
use super::network::Datagram;
use crate::{Disk, Executor, Job, Node, Now, Random, Time, lock};

/// How a process dies. Its memory, queued jobs and queued datagrams are lost in both cases.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crash {
    /// `SIGKILL`: unsynced writes stay readable, and stay unsynced.
    Kill,
    /// The machine reboots: unsynced writes may be lost, and the monotonic clock restarts near zero.
    PowerLoss,
}

/// What a host's process is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HostState {
    /// Handlers and jobs run.
    Running,
    /// Stopped as by `SIGSTOP`: the sockets queue datagrams.
    Paused,
    /// The machine sleeps: datagrams are lost, and the clocks keep running.
    Suspended,
    /// No process exists.
    Down,
}

/// What a factory needs to start a node.
pub struct HostContext {
    /// The host's data directory, which outlives the process.
    pub disk: Arc<dyn Disk>,
    /// A generator that differs at every start.
    pub random: Box<dyn Random>,
    /// The host's clocks.
    pub now: Now,
    pub(super) jobs: Arc<JobQueues>,
}

impl HostContext {
    /// Returns a new executor. A crash drops its queued jobs.
    pub fn create_executor(&self) -> Arc<dyn Executor> {
        let mut queues = lock(&self.jobs.queues);
        queues.push(JobQueue::default());
        Arc::new(SimulatedExecutor { jobs: Arc::clone(&self.jobs), index: queues.len() - 1 })
    }
}

#[derive(Default)]
pub(super) struct JobQueue {
    pub jobs: VecDeque<Job>,
    /// When the first job ends, if an event exists for it.
    pub end_time: Option<Time>,
    /// What a pause has left of the first job's duration.
    pub remaining_duration: Option<Duration>,
}

/// The queues of one process's executors.
#[derive(Default)]
pub(super) struct JobQueues {
    pub queues: Mutex<Vec<JobQueue>>,
    pub needs_scheduling: AtomicBool,
}

struct SimulatedExecutor {
    jobs: Arc<JobQueues>,
    index: usize,
}

impl Executor for SimulatedExecutor {
    fn submit_job(&self, job: Job) {
        if let Some(queue) = lock(&self.jobs.queues).get_mut(self.index) {
            queue.jobs.push_back(job);
            self.jobs.needs_scheduling.store(true, Relaxed);
        }
    }
}

pub(super) trait AnyNode: Node + Any {}

impl<N: Node + Any> AnyNode for N {}

pub(super) type Factory = Box<dyn FnMut(HostContext) -> Result<Box<dyn AnyNode>, String>>;

/// Returns the additional duration of the next job of a node's executor, given by the order of their creation.
pub(super) type JobCost = Box<dyn Fn(&dyn Any, usize) -> Duration>;

pub(super) struct Process {
    pub node: Box<dyn AnyNode>,
    pub jobs: Arc<JobQueues>,
    /// Simulation time of the one timeout event that is valid.
    pub timeout_time: Time,
    pub earliest_timeout_time: Time,
    /// Datagrams that arrived during a pause.
    pub queued_datagrams: Vec<Datagram>,
}

impl Drop for Process {
    fn drop(&mut self) {
        // A queued job may own its executor, which would be a reference cycle.
        let queues = std::mem::take(&mut *lock(&self.jobs.queues));
        drop(queues);
    }
}

pub(super) struct Host {
    pub addresses: Vec<SocketAddr>,
    pub factory: Factory,
    pub state: HostState,
    pub process: Option<Process>,
    pub start_count: u64,
    /// Increases whenever the process stops running, which invalidates its timeout and job events.
    pub generation: u64,
    pub exit_reason: Option<String>,
    pub clock: HostClock,
    pub disk: Arc<SimulatedDisk>,
    /// What happens when the disk reaches its injected failure.
    pub pending_crash: Option<Crash>,
    pub job_duration: RangeInclusive<Duration>,
    pub job_cost: Option<JobCost>,
    /// The executor that starts no job.
    pub stalled_executor: Option<usize>,
    pub node_random: Box<dyn Random>,
    pub job_random: Box<dyn Random>,
    pub fault_random: Box<dyn Random>,
}
