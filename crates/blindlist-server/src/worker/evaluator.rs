//! The path of a key through a worker: the per-lease limit, the hand-over to the scan job and the answer queues.

use std::collections::{HashSet, VecDeque};
use std::mem;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use blindlist_protocol::messages::batch::{BatchLayout, KeyHeader, SlotAddress};
use blindlist_protocol::{Generation, OperatorSettings};
use blindlist_runtime::{Executor, Time};
use serde::{Deserialize, Serialize};

use super::rotation::{AdmissionLimits, Answer, Destination, Query, Rotation, StepResult};
use super::speed::SpeedEstimate;
use super::table::VersionSlices;

/// A smaller rotation would not end sooner, since it only waits for memory.
const MIN_ACTIVE_LIMIT: usize = 64;
/// The least limit of a worker in a coded cell, whose keys no other worker can take.
const MIN_CODED_ACTIVE_LIMIT: usize = 512;

/// What became of the keys that a worker received.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct EvaluatorCounters {
    /// Evaluated keys.
    pub evaluated: u64,
    /// Keys for a version that the worker does not hold.
    pub unknown_version: u64,
    /// Keys beyond the rate of their lease.
    pub over_rate: u64,
    /// Keys and answers that were dropped because they could no longer be on time.
    pub expired: u64,
}

/// What the link thread and the scan job exchange.
///
/// It is not a channel, whose receiver spins while a send is in progress: at real-time priority that stalls both threads.
#[derive(Default)]
struct Exchange {
    arrivals: Vec<Query>,
    limits: AdmissionLimits,
    results: Vec<StepResult>,
    /// The queries that could no longer be on time.
    expired_count: usize,
    has_job: bool,
}

/// Scans one slice, admits queries for the next, and submits itself again while there are any.
struct ScanJob {
    executor: Arc<dyn Executor>,
    exchange: Mutex<Exchange>,
    rotation: Mutex<Rotation>,
    /// The queries in the current step.
    active_count: AtomicUsize,
}

impl ScanJob {
    fn submit_step(self: Arc<Self>) {
        Arc::clone(&self.executor).submit_job(Box::new(move || self.run_step()));
    }

    fn run_step(self: Arc<Self>) {
        let mut rotation = lock(&self.rotation);
        let result = rotation.run_step();
        let mut exchange = lock(&self.exchange);
        exchange.results.extend(result);
        let (arrivals, limits) = (mem::take(&mut exchange.arrivals), exchange.limits);
        drop(exchange);
        let expired_count = rotation.admit_queries(arrivals, limits);
        self.active_count.store(rotation.count_active_queries(), Relaxed);
        let mut exchange = lock(&self.exchange);
        exchange.expired_count += expired_count;
        exchange.has_job = !rotation.is_idle() || !exchange.arrivals.is_empty();
        if exchange.has_job {
            drop((exchange, rotation));
            self.submit_step();
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic in a scan job aborts the process")
}

/// The state of one frontend group.
struct Group {
    /// For each lease, the theoretical arrival time of the generic cell rate algorithm.
    theoretical_arrival_times: Vec<Time>,
    /// Oldest first.
    answers: VecDeque<Answer>,
}

pub(super) struct Evaluator {
    job: Arc<ScanJob>,
    /// The queries that have not been handed to the job.
    arrivals: Vec<Query>,
    /// Whether the job ran after the last tick.
    is_busy: bool,
    speed: SpeedEstimate,
    groups: Vec<Group>,
    /// The tags of the current and the previous `reply_timeout`, so that a key from both members is evaluated once.
    seen_tags: [HashSet<[[u8; 8]; 2]>; 2],
    next_tag_rotation: Time,
    link_slot_count: usize,
    max_backlog: usize,
    min_active_limit: usize,
    max_rotation_time: Duration,
    slot_cost: Duration,
    burst_tolerance: Duration,
    batch_interval: Duration,
    reply_timeout: Duration,
    pub counters: EvaluatorCounters,
}

impl Evaluator {
    pub fn new(
        generation: &Generation,
        settings: &OperatorSettings,
        layout: &BatchLayout,
        rotation: Rotation,
        executor: Arc<dyn Executor>,
    ) -> Self {
        let create_group = |_| Group {
            theoretical_arrival_times: vec![Time::default(); settings.leases_per_group as usize],
            answers: VecDeque::new(),
        };
        let assignment = settings.get_assignment();
        let slice_count = assignment.get_slice_indices(0).len();
        // A key waits for a step, takes a rotation, and its link drains the answers of a step in 0.6 steps.
        let transit_time = (2 * settings.batch_interval()).min(settings.reply_timeout() / 2);
        let max_rotation_time = (settings.reply_timeout() - transit_time).div_f64(1.0 + 1.6 / slice_count as f64);
        // A coded worker gets every key of its cell, and must not drop any of them after a short delay.
        let coded_limit = (4 * settings.groups_per_cell * layout.slot_count).max(MIN_CODED_ACTIVE_LIMIT);
        Self {
            job: Arc::new(ScanJob {
                executor,
                exchange: Mutex::default(),
                rotation: Mutex::new(rotation),
                active_count: AtomicUsize::new(0),
            }),
            arrivals: Vec::new(),
            is_busy: false,
            speed: SpeedEstimate::new(settings.batch_interval(), max_rotation_time, slice_count),
            groups: (0..settings.groups_per_cell).map(create_group).collect(),
            seen_tags: Default::default(),
            next_tag_rotation: Time::default(),
            link_slot_count: layout.slot_count,
            max_backlog: layout.slot_count
                * (settings.reply_timeout_ms / settings.batch_interval_ms / 2).max(2) as usize,
            min_active_limit: if assignment.is_pool() { MIN_ACTIVE_LIMIT } else { coded_limit },
            max_rotation_time,
            // A sixteenth below the true cost, so that a client with a fast clock is never limited.
            slot_cost: generation.request_interval() * 15 / 16 / generation.slots_per_request.into(),
            burst_tolerance: settings.reply_timeout() + 3 * generation.request_interval(),
            batch_interval: settings.batch_interval(),
            reply_timeout: settings.reply_timeout(),
            counters: EvaluatorCounters::default(),
        }
    }

    /// Returns the slots per second that the worker can answer in time, or 0 while its scan stalls.
    pub fn get_speed(&self) -> u32 {
        self.speed.get_published_speed(self.count_active_keys())
    }

    /// Returns the keys that the scan is evaluating.
    pub fn count_active_keys(&self) -> usize {
        self.job.active_count.load(Relaxed)
    }

    pub fn handle_key(
        &mut self,
        now: Time,
        group_index: usize,
        version: Option<&Arc<VersionSlices>>,
        header: &KeyHeader,
        keys: &[u8],
    ) {
        let Some(version) = version else {
            self.counters.unknown_version += 1;
            return;
        };
        let (address, tags) = (header.address, [header.address.owner_tag, header.address.key_tag]);
        if self.seen_tags.iter().any(|seen_tags| seen_tags.contains(&tags)) {
            return;
        }
        if address.lease_index != SlotAddress::PROBE_LEASE_INDEX {
            // A client that sends different keys to the two members of its group uses up only its own lease.
            let time = self.groups[group_index].theoretical_arrival_times.get_mut(address.lease_index.get() as usize);
            let Some(time) = time.filter(|time| **time - now <= self.burst_tolerance) else {
                self.counters.over_rate += 1;
                return;
            };
            *time = now.max(*time) + self.slot_cost;
        }
        self.seen_tags[0].insert(tags);
        let deadline = now + Duration::from_millis(header.timeout_ms.get().into());
        self.arrivals.push(Query {
            destination: Destination { group_index, address, deadline },
            priority: header.priority,
            version: Arc::clone(version),
            keys: keys.into(),
        });
    }

    /// Moves the results of the scan job to the groups' answer queues. Runs at the start of every batch tick.
    pub fn collect_answers(&mut self, now: Time) {
        self.speed.record_tick(now, self.is_busy);
        let results = self.job.exchange.try_lock().map(|mut exchange| mem::take(&mut exchange.results));
        for result in results.unwrap_or_default() {
            self.speed.record_step(result.scanned_count);
            self.counters.evaluated += result.answers.len() as u64;
            for answer in result.answers {
                self.groups[answer.destination.group_index].answers.push_back(answer);
            }
        }
    }

    /// Hands the keys of this tick to the scan job.
    pub fn start_scan(&mut self, now: Time) {
        if now >= self.next_tag_rotation {
            self.seen_tags.swap(0, 1);
            self.seen_tags[0].clear();
            self.next_tag_rotation = now + self.reply_timeout;
        }
        // The sender never waits for the low-priority scan thread. If that holds the lock, the keys go a tick later.
        let Ok(mut exchange) = self.job.exchange.try_lock() else { return };
        let rotation_time = self.speed.estimate_duration(self.count_active_keys()).min(self.max_rotation_time);
        exchange.limits = AdmissionLimits {
            max_active_count: self.speed.estimate_key_count(self.max_rotation_time).max(self.min_active_limit),
            completion_time: now + rotation_time + self.batch_interval.min(self.reply_timeout / 4),
        };
        // This bounds the queue while the job does not run.
        let expired_count = exchange.arrivals.iter().take_while(|query| query.destination.deadline < now).count();
        exchange.arrivals.drain(..expired_count);
        self.counters.expired += (expired_count + mem::take(&mut exchange.expired_count)) as u64;
        exchange.arrivals.append(&mut self.arrivals);
        self.is_busy = exchange.has_job || !exchange.arrivals.is_empty();
        if self.is_busy && !mem::replace(&mut exchange.has_job, true) {
            drop(exchange);
            Arc::clone(&self.job).submit_step();
        }
    }

    /// Returns the answers for one tick of a group's links.
    ///
    /// Old answers are dropped first, so that a worker is useful again soon after a pause.
    pub fn take_answers(&mut self, now: Time, group_index: usize) -> Vec<Answer> {
        let answers = &mut self.groups[group_index].answers;
        let count = answers.len();
        // The second member of a group gets a request, and answers it, a little later than the first.
        answers.retain(|answer| now - answer.destination.deadline <= self.batch_interval);
        answers.drain(..answers.len().saturating_sub(self.max_backlog));
        self.counters.expired += (count - answers.len()) as u64;
        answers.drain(..answers.len().min(self.link_slot_count)).collect()
    }
}
