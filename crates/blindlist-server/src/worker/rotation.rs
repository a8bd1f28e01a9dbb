//! The scan as a rotation over the worker's slices, which a key joins at any slice and leaves after all of them.
//!
//! With `n` slices a key waits for at most `1/n` of a rotation, and answers leave in `n` small bursts.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use blindlist_protocol::SlotFormat;
use blindlist_protocol::messages::batch::SlotAddress;
use blindlist_runtime::Time;
use blindlist_scan::{CHUNK_KEY_COUNT, Scanner, SliceSpec};

use super::queue::select_queries;
use super::table::{KeyRun, VersionSlices, scan_slice};

/// Where an answer goes, and until when it is of use.
#[derive(Clone, Copy)]
pub(super) struct Destination {
    pub group_index: usize,
    pub address: SlotAddress,
    pub deadline: Time,
}

pub(super) struct Answer {
    pub destination: Destination,
    pub bytes: Vec<u8>,
}

/// The keys of one slot. The link thread prepares it, because all scan threads wait for the work between two steps.
pub(super) struct Query {
    pub priority: u8,
    pub version: Arc<VersionSlices>,
    /// The key of each sub-table that the worker scans.
    pub keys: Vec<u8>,
    /// The XOR of the answers from the slices so far.
    pub answer: Answer,
}

/// Which of the waiting queries may join the rotation.
#[derive(Clone, Copy, Default)]
pub(super) struct AdmissionLimits {
    /// The most queries of a rotation, with the padding of each version's last vector.
    pub max_active_count: usize,
    /// When a query that joins now is expected to be answered.
    pub completion_time: Time,
    /// The queries per second that can join later and still be useful.
    pub queue_speed: f64,
    /// What such a query keeps in reserve for errors of `queue_speed` and for the queue of its link.
    pub queue_margin: Duration,
}

impl AdmissionLimits {
    /// Returns how many queries may join `active_count` others in a rotation over `slice_count` slices.
    pub fn count_free_keys(&self, active_count: usize, slice_count: usize) -> usize {
        // Queries that join together also leave together, and a link drains a large burst of answers too late.
        let step_limit = (self.max_active_count * 9).div_ceil(8 * slice_count);
        self.max_active_count.saturating_sub(active_count).min(step_limit)
    }
}

/// The result of scanning one slice.
pub(super) struct StepResult {
    pub answers: Vec<Answer>,
    pub scanned_count: usize,
}

/// The queries of one version in the rotation, each with its remaining slices.
struct ActiveRun {
    version: Arc<VersionSlices>,
    queries: Vec<(Query, usize)>,
    key_buffer: Vec<u8>,
}

pub(super) struct Rotation {
    scanner: Scanner,
    format: SlotFormat,
    specs: Vec<SliceSpec>,
    next_slice_index: usize,
    waiting: Vec<Query>,
    /// Ordered by version, and none is empty.
    runs: Vec<ActiveRun>,
}

impl Rotation {
    pub fn new(scanner: Scanner, format: SlotFormat, specs: Vec<SliceSpec>) -> Self {
        Self { scanner, format, specs, next_slice_index: 0, waiting: Vec::new(), runs: Vec::new() }
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.runs.is_empty()
    }

    pub fn count_active_queries(&self) -> usize {
        self.runs.iter().map(|run| run.queries.len()).sum()
    }

    /// Scans the next slice for the queries in the rotation, unless it is empty.
    pub fn run_step(&mut self) -> Option<StepResult> {
        let scanned_count = Some(self.count_active_queries()).filter(|&count| count > 0)?;
        self.scan_next_slice();
        let mut answers = Vec::new();
        for run in &mut self.runs {
            run.queries.iter_mut().for_each(|(_, remaining_count)| *remaining_count -= 1);
            let finished_count = run.queries.partition_point(|&(_, remaining_count)| remaining_count == 0);
            answers.extend(run.queries.drain(..finished_count).map(|(query, _)| query.answer));
        }
        self.runs.retain(|run| !run.queries.is_empty());
        Some(StepResult { answers, scanned_count })
    }

    /// Adds `arrivals`, moves the most urgent queries into the rotation, and returns how many have expired.
    pub fn admit_queries(&mut self, arrivals: Vec<Query>, limits: AdmissionLimits) -> usize {
        self.waiting.extend(arrivals);
        let waiting_count = self.waiting.len();
        let get_deadline = |query: &Query| query.answer.destination.deadline;
        self.waiting.retain(|query| get_deadline(query) >= limits.completion_time);
        let expired_count = waiting_count - self.waiting.len();
        self.waiting.sort_by_key(get_deadline);
        let free_count = limits.count_free_keys(self.count_active_queries(), self.specs.len());
        let count_completions = |deadline: Time| {
            let queue_time = (deadline - limits.completion_time).saturating_sub(limits.queue_margin);
            free_count + (queue_time.as_secs_f64() * limits.queue_speed) as usize
        };
        let is_selected =
            select_queries(self.waiting.iter().map(|query| (get_deadline(query), query.priority)), count_completions);
        self.fill_vectors(is_selected, free_count, limits.max_active_count.div_ceil(CHUNK_KEY_COUNT));
        expired_count
    }

    /// Moves the first `max_count` selected queries into the rotation, as far as they fit `max_vector_count` vectors.
    fn fill_vectors(&mut self, is_selected: Vec<bool>, mut max_count: usize, max_vector_count: usize) {
        let mut vector_count: usize = self.runs.iter().map(|run| run.queries.len().div_ceil(CHUNK_KEY_COUNT)).sum();
        for (query, is_selected) in std::mem::take(&mut self.waiting).into_iter().zip(is_selected) {
            let run_index = self.runs.iter().position(|run| Arc::ptr_eq(&run.version, &query.version));
            let needs_vector =
                run_index.is_none_or(|index| self.runs[index].queries.len().is_multiple_of(CHUNK_KEY_COUNT));
            // The first vector of a version may exceed the limit, since the other versions could refill theirs for ever.
            let has_room = !needs_vector || vector_count < max_vector_count || run_index.is_none();
            if !is_selected || max_count == 0 || !has_room {
                self.waiting.push(query);
                continue;
            }
            let run_index = run_index.unwrap_or_else(|| {
                let version = Arc::clone(&query.version);
                self.runs.push(ActiveRun { version, queries: Vec::new(), key_buffer: Vec::new() });
                self.runs.len() - 1
            });
            self.runs[run_index].queries.push((query, self.specs.len()));
            (vector_count, max_count) = (vector_count + usize::from(needs_vector), max_count - 1);
        }
        self.runs.sort_by_key(|run| run.version.id);
    }

    fn scan_next_slice(&mut self) {
        let slice_index = self.next_slice_index;
        self.next_slice_index = (slice_index + 1) % self.specs.len();
        let (spec, key_size) = (self.specs[slice_index], self.format.get_subtable_key_size());
        let (key_start, range) = ((spec.subtable() - self.specs[0].subtable()) * key_size, self.get_answer_range(spec));
        let runs = self.runs.iter_mut().map(|ActiveRun { version, queries, key_buffer }| {
            key_buffer.clear();
            queries.iter().for_each(|(query, _)| key_buffer.extend_from_slice(&query.keys[key_start..][..key_size]));
            let answers = queries.iter_mut().map(|(query, _)| &mut query.answer.bytes[range.clone()]).collect();
            KeyRun { version, keys: key_buffer, answers }
        });
        scan_slice(&self.scanner, slice_index, runs.collect());
    }

    /// Returns where the answer from the slice of `spec` belongs: several slices form a share, and one is the answer.
    fn get_answer_range(&self, spec: SliceSpec) -> Range<usize> {
        match self.specs.len() {
            1 => 0..spec.coding().slice_answer_size(),
            _ => self.format.get_share_range(spec.subtable()),
        }
    }
}
