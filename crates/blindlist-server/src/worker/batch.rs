//! The queries that share the passes over a worker's slices. A query joins at any slice and leaves after all of them.
//!
//! With `n` slices a query waits for at most `1/n` of a rotation, and answers leave in `n` small bursts.

use std::ops::Range;
use std::sync::Arc;

use blindlist_dpf::get_key_size;
use blindlist_protocol::SlotFormat;
use blindlist_protocol::messages::batch::SlotAddress;
use blindlist_runtime::Time;
use blindlist_scan::{CHUNK_KEY_COUNT, Scanner, SliceSpec};
use blindlist_table::BOTH_STRIPE_COUNTS;

use super::table::{KeyRun, VersionSlices, scan_slices};

/// Where an answer goes, and until when it is of use.
#[derive(Clone, Copy)]
pub(super) struct Destination {
    pub group_index: usize,
    pub address: SlotAddress,
    pub deadline: Time,
    /// Whether the key has the lowest priority.
    pub uses_spare_capacity: bool,
}

pub(super) struct Answer {
    pub destination: Destination,
    pub bytes: Vec<u8>,
}

/// The keys of one slot. The link thread prepares it, because all scan threads wait for the work between two steps.
pub(super) struct Query {
    pub priority: u8,
    /// Whether the frontends have been told to repeat it at another worker.
    pub is_declined: bool,
    /// The position of the slot's stripe among those of the version's table.
    pub stripe_index: usize,
    /// That of the frontend's group.
    pub format: SlotFormat,
    pub version: Arc<VersionSlices>,
    /// The key of each sub-table that the worker scans.
    pub keys: Vec<u8>,
    /// The XOR of the answers from the slices so far.
    pub answer: Answer,
}

/// What all batches of a worker have in common.
pub(super) struct ScanContext {
    pub scanner: Scanner,
    /// The sub-table of each slice of one stripe.
    pub subtables: Vec<usize>,
}

impl ScanContext {
    /// `specs` are the slices of all stripes of any table.
    pub fn new(scanner: Scanner, specs: &[SliceSpec]) -> Self {
        let first_specs = specs.iter().take_while(|spec| spec.coding().stripe() == specs[0].coding().stripe());
        Self { scanner, subtables: first_specs.map(SliceSpec::subtable).collect() }
    }

    /// Returns where the answer from the slice of `spec` belongs: several slices form a share, and one is the answer.
    fn get_answer_range(&self, format: SlotFormat, spec: SliceSpec) -> Range<usize> {
        let start = if self.subtables.len() == 1 { 0 } else { format.get_share_range(spec.subtable()).start };
        start..start + spec.coding().slice_answer_size()
    }
}

/// The queries of one version and stripe, each with its remaining slices, oldest first.
struct VersionRun {
    stripe_index: usize,
    version: Arc<VersionSlices>,
    queries: Vec<(Query, usize)>,
    key_buffer: Vec<u8>,
}

/// The queries of a batch for each stripe.
#[derive(Default)]
pub(super) struct StripeCounts([usize; BOTH_STRIPE_COUNTS as usize]);

impl StripeCounts {
    /// Counts another query if it fits `max_count` keys, to which the padding of each stripe's last vector counts, and
    /// returns whether it does. With `is_stripe_limit`, only the keys of its stripe count.
    pub fn reserve_room(&mut self, stripe_index: usize, max_count: usize, is_stripe_limit: bool) -> bool {
        let counts = if is_stripe_limit { &self.0[stripe_index..=stripe_index] } else { &self.0 };
        let padded_count: usize = counts.iter().map(|count| count.next_multiple_of(CHUNK_KEY_COUNT)).sum();
        let has_room = padded_count < max_count || !self.0[stripe_index].is_multiple_of(CHUNK_KEY_COUNT);
        self.0[stripe_index] += usize::from(has_room);
        has_room
    }
}

#[derive(Default)]
pub(super) struct Batch {
    /// None is empty.
    runs: Vec<VersionRun>,
    next_slice_index: usize,
}

impl Batch {
    pub fn count_queries(&self) -> usize {
        self.runs.iter().map(|run| run.queries.len()).sum()
    }

    pub fn count_stripe_queries(&self) -> StripeCounts {
        let mut counts = StripeCounts::default();
        self.runs.iter().for_each(|run| counts.0[run.stripe_index] += run.queries.len());
        counts
    }

    pub fn add_query(&mut self, query: Query, context: &ScanContext) {
        let run_index = self.find_run(&query).unwrap_or_else(|| {
            let (stripe_index, version) = (query.stripe_index, Arc::clone(&query.version));
            self.runs.push(VersionRun { stripe_index, version, queries: Vec::new(), key_buffer: Vec::new() });
            self.runs.len() - 1
        });
        self.runs[run_index].queries.push((query, context.subtables.len()));
    }

    /// Scans the next slice of each stripe, and removes and returns the answers that it completes.
    pub fn scan_next_slice(&mut self, context: &ScanContext) -> Vec<Answer> {
        let (position, subtables) = (self.next_slice_index, &context.subtables);
        self.next_slice_index = (position + 1) % subtables.len();
        let key_index = subtables[position] - subtables[0];
        let runs = self.runs.iter_mut().map(|VersionRun { stripe_index, version, queries, key_buffer }| {
            let slice_index = *stripe_index * subtables.len() + position;
            let spec = version.table.format.specs[slice_index];
            let key_size = get_key_size(spec.coding().geometry().row_count());
            let key_start = key_index * key_size;
            key_buffer.clear();
            queries.iter().for_each(|(query, _)| key_buffer.extend_from_slice(&query.keys[key_start..][..key_size]));
            let answers = queries
                .iter_mut()
                .map(|(query, _)| &mut query.answer.bytes[context.get_answer_range(query.format, spec)])
                .collect();
            KeyRun { version, slice_index, keys: key_buffer, answers }
        });
        scan_slices(&context.scanner, runs.collect());
        let mut answers = Vec::new();
        for run in &mut self.runs {
            run.queries.iter_mut().for_each(|(_, remaining_count)| *remaining_count -= 1);
            let finished_count = run.queries.partition_point(|&(_, remaining_count)| remaining_count == 0);
            answers.extend(run.queries.drain(..finished_count).map(|(query, _)| query.answer));
        }
        self.runs.retain(|run| !run.queries.is_empty());
        answers
    }

    fn find_run(&self, query: &Query) -> Option<usize> {
        self.runs
            .iter()
            .position(|run| run.stripe_index == query.stripe_index && Arc::ptr_eq(&run.version, &query.version))
    }
}
