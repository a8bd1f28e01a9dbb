//! The rotation as a background job, and what the link thread exchanges with it.

use std::mem;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use blindlist_runtime::{Executor, Time};

use super::batch::{Destination, Query};
use super::rotation::{AdmissionLimits, Rotation, StepResult};
use super::table::lock;

/// What the job has done since the link thread last asked.
#[derive(Default)]
pub(super) struct Progress {
    pub steps: Vec<StepResult>,
    /// The queries that could no longer be on time.
    pub expired_count: usize,
    /// The queries that are not expected to be on time, each once.
    pub declined: Vec<Destination>,
}

/// It is not a channel, whose receiver spins while a send is in progress: at real-time priority that stalls both threads.
#[derive(Default)]
struct Exchange {
    arrivals: Vec<Query>,
    limits: AdmissionLimits,
    progress: Progress,
    is_running: bool,
}

/// Scans one slice, admits queries for the next, and submits itself again while there are any.
///
/// The link thread never waits for the low-priority job. If that holds the lock, the link thread tries again later.
pub(super) struct ScanJob {
    executor: Arc<dyn Executor>,
    exchange: Mutex<Exchange>,
    rotation: Mutex<Rotation>,
    active_counts: [AtomicUsize; 2],
}

impl ScanJob {
    pub fn new(rotation: Rotation, executor: Arc<dyn Executor>) -> Arc<Self> {
        let (exchange, active_counts) = Default::default();
        Arc::new(Self { executor, exchange, rotation: Mutex::new(rotation), active_counts })
    }

    /// Returns the queries of the current step, and those of all batches.
    pub fn count_active_queries(&self) -> [usize; 2] {
        self.active_counts.each_ref().map(|count| count.load(Relaxed))
    }

    pub fn take_progress(&self) -> Progress {
        self.exchange.try_lock().map(|mut exchange| mem::take(&mut exchange.progress)).unwrap_or_default()
    }

    /// Takes over `arrivals` and returns whether the job runs, or returns `None` if the job holds the lock.
    pub fn submit_queries(
        self: &Arc<Self>,
        now: Time,
        arrivals: &mut Vec<Query>,
        limits: AdmissionLimits,
    ) -> Option<bool> {
        let mut exchange = self.exchange.try_lock().ok()?;
        exchange.limits = limits;
        // This bounds the queue while the job does not run.
        let is_expired = |query: &&Query| query.answer.destination.deadline < now;
        let expired_count = exchange.arrivals.iter().take_while(is_expired).count();
        exchange.arrivals.drain(..expired_count);
        exchange.progress.expired_count += expired_count;
        exchange.arrivals.append(arrivals);
        let has_work = exchange.is_running || !exchange.arrivals.is_empty();
        if has_work && !mem::replace(&mut exchange.is_running, true) {
            drop(exchange);
            Arc::clone(self).submit_step();
        }
        Some(has_work)
    }

    fn submit_step(self: Arc<Self>) {
        Arc::clone(&self.executor).submit_job(Box::new(move || self.run_step()));
    }

    fn run_step(self: Arc<Self>) {
        let mut rotation = lock(&self.rotation);
        let result = rotation.finish_step();
        let mut exchange = lock(&self.exchange);
        exchange.progress.steps.extend(result);
        let (arrivals, limits) = (mem::take(&mut exchange.arrivals), exchange.limits);
        drop(exchange);
        let expired_count = rotation.admit_queries(arrivals, limits);
        self.active_counts
            .iter()
            .zip(rotation.count_active_queries())
            .for_each(|(shared, count)| shared.store(count, Relaxed));
        let mut exchange = lock(&self.exchange);
        exchange.progress.expired_count += expired_count;
        exchange.progress.declined.append(&mut rotation.declined);
        exchange.is_running = !rotation.is_idle() || !exchange.arrivals.is_empty();
        if exchange.is_running {
            drop((exchange, rotation));
            self.submit_step();
        }
    }
}
