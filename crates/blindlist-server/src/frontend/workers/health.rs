//! Which workers of a cell respond, which versions they hold, and which have returned wrong data.
//!
//! A worker is **unusable** if it is silent, empty or excluded, or if it delivers nothing in time while another worker of
//! its pool does. One that reports a stall or declines keys is only **behind**: it keeps what the others have no room for.

use std::ops::Range;
use std::time::Duration;

use blindlist_protocol::messages::control::WorkerStatus;
use blindlist_protocol::{VersionKey, WorkerAssignment};
use blindlist_runtime::Time;

use crate::operator_links::MAX_SILENT_TICKS;

/// How long a worker that returned wrong data is left out before its answers are tried again.
const EXCLUSION_TIME: Duration = Duration::from_secs(60);
/// A worker that has stalled for this many batch ticks delivers nothing in time.
const MAX_STALL_TICKS: u32 = 20;
/// A stalled worker keeps this fraction of its weight, so it gets only the keys that exceed the other workers' links.
const STALLED_WEIGHT_FACTOR: f64 = 1e-6;
/// What one probe adds to `miss_score`, or takes from it.
const PROBE_SCORE: u8 = 3;
/// A worker of a pool is late from this `miss_score`. One miss may be a lost datagram.
const LATE_MISS_SCORE: u8 = 2 * PROBE_SCORE;
const MAX_MISS_SCORE: u8 = 3 * PROBE_SCORE;

#[derive(Clone, Default)]
struct WorkerState {
    node_index: usize,
    /// Its speed is the last one other than 0.
    status: WorkerStatus,
    /// The ticks for which the worker has reported a speed of 0, if it does.
    stalled_tick_count: Option<u32>,
    /// Only ticks that ran count, so that a frontend does not take its own pause for that of every worker.
    silent_tick_count: u32,
    /// When the worker last reported a speed of 0 or declined a key.
    behind_time: Option<Time>,
    excluded_until: Time,
    /// Rises with each probe that only other workers have answered in time, and falls with each that this one has.
    miss_score: u8,
}

impl WorkerState {
    /// Returns whether the worker delivers nothing in time.
    fn is_late(&self) -> bool {
        self.miss_score >= LATE_MISS_SCORE || self.stalled_tick_count >= Some(MAX_STALL_TICKS)
    }
}

/// How far a version has spread among the responsive workers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::frontend) enum Coverage {
    /// Some set of workers cannot serve it.
    Insufficient,
    /// Every set can serve it, but a pool only to a part of its clients.
    Partial,
    /// Every set can serve it, but a partition only with the answer of each holder, while other workers lack it.
    WithoutSpare,
    /// Every set can serve it, also if one holder is slow.
    Decodable,
    /// Every responsive worker holds it, other than those that are still empty or get no updates.
    Complete,
}

pub(in crate::frontend) struct WorkerHealth {
    assignment: WorkerAssignment,
    /// Ordered by node index.
    workers: Vec<WorkerState>,
    /// The usable workers of the weakest set, as of the last tick.
    min_usable_count: usize,
    /// Whether a worker that is not late can take the keys of those that are.
    has_timely_worker: bool,
    now: Time,
    /// How often answers disagreed with too few others to name the wrong one.
    pub inconsistency_count: u64,
}

impl WorkerHealth {
    pub fn new(assignment: WorkerAssignment) -> Self {
        Self {
            assignment,
            workers: Vec::new(),
            min_usable_count: 0,
            has_timely_worker: false,
            now: Time::default(),
            inconsistency_count: 0,
        }
    }

    /// Adopts the workers with the ascending `node_indices`.
    pub(super) fn set_workers(&mut self, node_indices: &[usize], assignment: WorkerAssignment) {
        let get_state = |&node_index: &usize| match self.find_worker(node_index) {
            Some(worker_index) => self.workers[worker_index].clone(),
            None => WorkerState { node_index, ..WorkerState::default() },
        };
        (self.workers, self.assignment) = (node_indices.iter().map(get_state).collect(), assignment);
    }

    /// Returns the position of the worker with `node_index` within the cell.
    pub(super) fn find_worker(&self, node_index: usize) -> Option<usize> {
        self.workers.binary_search_by_key(&node_index, |worker| worker.node_index).ok()
    }

    pub(super) fn get_node_index(&self, worker_index: usize) -> usize {
        self.workers[worker_index].node_index
    }

    /// Returns the versions in the last status of each worker.
    pub fn iter_held_versions(&self) -> impl Iterator<Item = VersionKey> + Clone {
        self.workers.iter().flat_map(|worker| worker.status.held.iter().copied())
    }

    pub fn get_worker_count(&self) -> usize {
        self.workers.len()
    }

    pub(super) fn handle_status(&mut self, worker_index: usize, status: WorkerStatus) {
        let worker = &mut self.workers[worker_index];
        let is_stalled = status.speed == 0;
        worker.stalled_tick_count = is_stalled.then(|| worker.stalled_tick_count.unwrap_or(0));
        let speed = if is_stalled { worker.status.speed } else { status.speed };
        (worker.status, worker.silent_tick_count) = (WorkerStatus { speed, ..status }, 0);
        if is_stalled {
            self.record_backlog(worker_index);
        }
    }

    /// Records that a worker has said that it is behind.
    pub(super) fn record_backlog(&mut self, worker_index: usize) {
        self.workers[worker_index].behind_time = Some(self.now);
    }

    /// Returns whether a worker has been behind within the last `duration`.
    pub(super) fn was_behind(&self, worker_index: usize, duration: Duration) -> bool {
        self.workers[worker_index].behind_time.is_some_and(|time| self.now - time <= duration)
    }

    pub(super) fn is_stalled(&self, worker_index: usize) -> bool {
        self.workers[worker_index].stalled_tick_count.is_some()
    }

    /// Returns the weight of a worker for the keys of `version`. Only a usable holder has more than 0.
    pub(super) fn get_weight(&self, worker_index: usize, version: VersionKey) -> f64 {
        let holder = self.get_usable_status(worker_index).filter(|status| status.held.contains(&version));
        let factor = if self.is_stalled(worker_index) { STALLED_WEIGHT_FACTOR } else { 1.0 };
        holder.map_or(0.0, |status| factor * f64::from(status.speed.max(1)))
    }

    /// Runs once in every batch tick.
    pub(super) fn advance_tick(&mut self, now: Time) {
        self.now = now;
        for worker in &mut self.workers {
            worker.silent_tick_count = worker.silent_tick_count.saturating_add(1);
            worker.stalled_tick_count = worker.stalled_tick_count.map(|count| MAX_STALL_TICKS.min(count + 1));
        }
        let is_timely = |(index, worker): (usize, &WorkerState)| {
            !worker.is_late() && self.get_responsive_status(index).is_some() && !self.is_excluded(index)
        };
        self.has_timely_worker = self.assignment.is_pool() && self.workers.iter().enumerate().any(is_timely);
        self.min_usable_count = self.iter_sets().map(Iterator::count).min().unwrap_or(0);
    }

    /// A worker that holds neither `version` nor one of `lasting_versions` gets no updates, so nothing waits for it.
    pub fn get_coverage(&self, version: VersionKey, lasting_versions: &[VersionKey]) -> Coverage {
        let is_updated = |status: &&WorkerStatus| status.held.iter().any(|held| lasting_versions.contains(held));
        let mut coverage = Coverage::Complete;
        for set in self.iter_sets() {
            let usable_count =
                set.clone().filter(|status| status.held.contains(&version) || is_updated(status)).count();
            let holder_count = set.filter(|status| status.held.contains(&version)).count();
            if !self.assignment.can_serve_version(holder_count, usable_count) {
                return Coverage::Insufficient;
            }
            if !self.assignment.can_serve_all_clients(holder_count, usable_count) {
                coverage = Coverage::Partial;
            } else if holder_count < usable_count {
                let has_spare = self.assignment.is_pool() || holder_count > self.assignment.get_required_count();
                coverage = coverage.min(if has_spare { Coverage::Decodable } else { Coverage::WithoutSpare });
            }
        }
        coverage
    }

    /// Returns the usable workers beyond the required ones in the weakest set. It is negative if every slot is refused.
    pub fn count_spare_workers(&self) -> i64 {
        let spare_count = self.min_usable_count as i64 - self.assignment.get_required_count() as i64;
        if self.assignment.is_pool() && self.min_usable_count > 0 { spare_count.max(0) } else { spare_count }
    }

    /// Returns whether each set has enough usable workers that have not reported a speed of 0 for long.
    pub fn has_answering_workers(&self) -> bool {
        let required_count = if self.assignment.is_pool() { 1 } else { self.assignment.get_required_count() };
        let is_answering = |&index: &usize| {
            self.get_usable_status(index).is_some() && self.workers[index].stalled_tick_count < Some(MAX_STALL_TICKS)
        };
        self.iter_set_indices().all(|indices| indices.filter(is_answering).count() >= required_count)
    }

    /// Returns the node indices of the workers that are left out for wrong data.
    pub fn get_excluded_workers(&self) -> Vec<usize> {
        (0..self.workers.len())
            .filter(|&index| self.is_excluded(index))
            .map(|index| self.get_node_index(index))
            .collect()
    }

    /// Returns the node indices of the workers that are silent, empty, late or left out.
    pub fn get_unusable_workers(&self) -> Vec<usize> {
        (0..self.workers.len())
            .filter(|&index| self.get_usable_status(index).is_none())
            .map(|index| self.get_node_index(index))
            .collect()
    }

    /// Returns the status of a worker that is neither silent nor empty, even if it is left out.
    pub(super) fn get_responsive_status(&self, worker_index: usize) -> Option<&WorkerStatus> {
        let worker = &self.workers[worker_index];
        (worker.silent_tick_count <= MAX_SILENT_TICKS && !worker.status.held.is_empty()).then_some(&worker.status)
    }

    /// Returns the status of a worker that is neither silent, empty, late nor left out.
    pub(super) fn get_usable_status(&self, worker_index: usize) -> Option<&WorkerStatus> {
        let is_late = self.has_timely_worker && self.workers[worker_index].is_late();
        self.get_responsive_status(worker_index).filter(|_| !is_late && !self.is_excluded(worker_index))
    }

    /// Records whether a worker has answered in time a probe that some worker has.
    ///
    /// Silence and stalls count by themselves. A miss counts little if the worker was behind within the probe's `timeout`,
    /// since a slowdown of some seconds would otherwise take it out of the pool after its recovery.
    pub(super) fn record_probe(&mut self, worker_index: usize, is_answered: bool, timeout: Duration) {
        let is_counted = self.get_responsive_status(worker_index).is_some() && !self.is_stalled(worker_index);
        let miss_score = if self.was_behind(worker_index, timeout) { 1 } else { PROBE_SCORE };
        let score = &mut self.workers[worker_index].miss_score;
        if is_answered {
            *score = score.saturating_sub(PROBE_SCORE);
        } else if is_counted {
            *score = MAX_MISS_SCORE.min(*score + miss_score);
        }
    }

    /// Returns whether a whole tick has passed without a status of the worker.
    pub(super) fn has_missed_tick(&self, worker_index: usize) -> bool {
        self.workers[worker_index].silent_tick_count > 1
    }

    pub(super) fn is_excluded(&self, worker_index: usize) -> bool {
        self.now < self.workers[worker_index].excluded_until
    }

    pub(super) fn exclude_worker(&mut self, worker_index: usize) {
        if !self.is_excluded(worker_index) {
            tracing::error!(
                worker_index = self.get_node_index(worker_index),
                "a worker of this cell returned wrong data and is left out"
            );
        }
        self.workers[worker_index].excluded_until = self.now + EXCLUSION_TIME;
    }

    /// Returns the statuses of the usable workers of each set.
    fn iter_sets(&self) -> impl Iterator<Item = impl Iterator<Item = &WorkerStatus> + Clone> {
        self.iter_set_indices().map(|indices| indices.filter_map(|index| self.get_usable_status(index)))
    }

    fn iter_set_indices(&self) -> impl Iterator<Item = Range<usize>> {
        let set_size = self.assignment.get_set_size();
        (0..self.workers.len()).step_by(set_size).map(move |start| start..start + set_size)
    }
}
