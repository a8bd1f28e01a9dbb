//! The scan as a rotation over the worker's slices, which a key joins at any slice and leaves after all of them.
//!
//! With `n` slices a key waits for at most `1/n` of a rotation, so the same deadline allows larger batches than
//! separate passes over the whole table do.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use blindlist_protocol::SlotFormat;
use blindlist_protocol::messages::batch::SlotAddress;
use blindlist_runtime::Time;
use blindlist_scan::{Scanner, SliceSpec};

use super::table::{KeyRun, VersionSlices, scan_slice};

/// Where an answer goes, and until when it is of use.
#[derive(Clone, Copy)]
pub(super) struct Destination {
    pub group_index: usize,
    pub address: SlotAddress,
    pub deadline: Time,
}

/// The keys of one slot.
pub(super) struct Query {
    pub destination: Destination,
    pub priority: u8,
    pub version: Arc<VersionSlices>,
    pub keys: Box<[u8]>,
}

pub(super) struct Answer {
    pub destination: Destination,
    pub bytes: Vec<u8>,
}

/// Which of the waiting queries may join the rotation.
#[derive(Clone, Copy, Default)]
pub(super) struct AdmissionLimits {
    /// More queries than this would make a rotation outlast their timeout.
    pub max_active_count: usize,
    /// When a query that joins now is expected to be answered.
    pub completion_time: Time,
}

/// The result of scanning one slice.
pub(super) struct StepResult {
    pub answers: Vec<Answer>,
    pub scanned_count: usize,
}

struct ActiveQuery {
    query: Query,
    answer: Vec<u8>,
    remaining_slice_count: usize,
}

pub(super) struct Rotation {
    scanner: Scanner,
    format: SlotFormat,
    specs: Vec<SliceSpec>,
    answer_size: usize,
    next_slice_index: usize,
    waiting: Vec<Query>,
    active: Vec<ActiveQuery>,
    key_buffer: Vec<u8>,
    answer_buffer: Vec<u8>,
}

impl Rotation {
    pub fn new(scanner: Scanner, format: SlotFormat, specs: Vec<SliceSpec>, answer_size: usize) -> Self {
        Self {
            scanner,
            format,
            specs,
            answer_size,
            next_slice_index: 0,
            waiting: Vec::new(),
            active: Vec::new(),
            key_buffer: Vec::new(),
            answer_buffer: Vec::new(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.active.is_empty()
    }

    pub fn count_active_queries(&self) -> usize {
        self.active.len()
    }

    /// Scans the next slice for the queries in the rotation, unless it is empty.
    pub fn run_step(&mut self) -> Option<StepResult> {
        let scanned_count = Some(self.active.len()).filter(|&count| count > 0)?;
        self.scan_next_slice();
        let finished = self.active.extract_if(.., |active| active.remaining_slice_count == 0);
        let answers = finished.map(|active| Answer { destination: active.query.destination, bytes: active.answer });
        Some(StepResult { answers: answers.collect(), scanned_count })
    }

    /// Adds `arrivals`, moves the queries of the highest priority into the rotation, and returns how many have expired.
    ///
    /// The client gives both operators the same priority, so two overloaded operators drop the same slots.
    pub fn admit_queries(&mut self, arrivals: Vec<Query>, limits: AdmissionLimits) -> usize {
        self.waiting.extend(arrivals);
        let waiting_count = self.waiting.len();
        self.waiting.retain(|query| query.destination.deadline >= limits.completion_time);
        let expired_count = waiting_count - self.waiting.len();
        // Queries that join together also leave together, and a link drains a large burst of answers too late.
        let step_limit = (limits.max_active_count * 5).div_ceil(4 * self.specs.len());
        let count = limits.max_active_count.saturating_sub(self.active.len()).min(step_limit).min(self.waiting.len());
        if count < self.waiting.len() {
            self.waiting.sort_by_key(|query| Reverse(query.priority));
        }
        let (answer_size, remaining_slice_count) = (self.answer_size, self.specs.len());
        let admitted = self.waiting.drain(..count);
        self.active.extend(admitted.map(|query| ActiveQuery {
            query,
            answer: vec![0; answer_size],
            remaining_slice_count,
        }));
        self.active.sort_by_key(|active| active.query.version.id);
        expired_count
    }

    fn scan_next_slice(&mut self) {
        let slice_index = self.next_slice_index;
        self.next_slice_index = (slice_index + 1) % self.specs.len();
        let spec = self.specs[slice_index];
        let (key_size, slice_answer_size) = (self.format.get_subtable_key_size(), spec.coding().slice_answer_size());
        self.key_buffer.resize(self.active.len() * key_size, 0);
        self.answer_buffer.resize(self.active.len() * slice_answer_size, 0);
        for (ActiveQuery { query, .. }, key) in self.active.iter().zip(self.key_buffer.chunks_mut(key_size)) {
            self.format.write_subtable_key(&query.version.prg, &query.keys, spec.subtable(), key);
        }
        let (mut keys, mut answers) = (&self.key_buffer[..], &mut self.answer_buffer[..]);
        let runs = self.active.chunk_by(|left, right| Arc::ptr_eq(&left.query.version, &right.query.version));
        let runs = runs.map(|run| KeyRun {
            version: &run[0].query.version,
            keys: keys.split_off(..run.len() * key_size).expect("the buffer has a key for each query"),
            answers: answers.split_off_mut(..run.len() * slice_answer_size).expect("the buffer has their answers"),
        });
        scan_slice(&self.scanner, slice_index, runs.collect());
        let range = self.get_answer_range(spec);
        for (active, slice_answer) in self.active.iter_mut().zip(self.answer_buffer.chunks(slice_answer_size)) {
            active.answer[range.clone()].iter_mut().zip(slice_answer).for_each(|(byte, other)| *byte ^= other);
            active.remaining_slice_count -= 1;
        }
    }

    /// Returns where the answer from the slice of `spec` belongs: several slices form a share, and one is the answer.
    fn get_answer_range(&self, spec: SliceSpec) -> Range<usize> {
        if self.specs.len() == 1 { 0..self.answer_size } else { self.format.get_share_range(spec.subtable()) }
    }
}
