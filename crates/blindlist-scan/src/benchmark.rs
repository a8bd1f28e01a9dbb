//! Measures the workers' code on a whole synthetic table, and verifies every answer as a client would.

use std::time::{Duration, Instant};

use blindlist_dpf::{Prg, generate_keys, get_key_size};
use blindlist_table::{Geometry, ROW_SIZE, Record, SUBTABLE_COUNT, Table, ThreatType, verify_answer};
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{Backend, Coding, Decoder, Scanner, Slice, encode_slice};

/// Bounds the memory of the keys and answers to about 1 GB.
const MAX_BATCH_SIZE: usize = 1 << 16;

/// The parameters of [`run_benchmark`] that have defaults.
#[derive(Clone, Copy, Debug)]
pub struct BenchmarkOptions {
    /// See [`Coding::new`]. The default, 1, scans whole rows.
    pub data_shard_count: usize,
    /// See [`Coding::new`]. Parity slices are scanned too, so they lower the rate. The default is 0.
    pub parity_shard_count: usize,
    /// See [`Coding::new`]. The default is 1.
    pub range_count: usize,
    /// Rounds repeat until the scans have taken this long. A round scans one batch for each operator.
    pub min_duration: Duration,
}

impl Default for BenchmarkOptions {
    fn default() -> Self {
        Self { data_shard_count: 1, parity_shard_count: 0, range_count: 1, min_duration: Duration::from_secs(3) }
    }
}

/// The result of [`run_benchmark`]. A slot is one lookup at one operator: both keys, with proofs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BenchmarkReport {
    /// The rate of the median batch.
    pub slots_per_second: f64,
    /// The rate of the slowest batch.
    pub min_slots_per_second: f64,
    /// The rate of the fastest batch.
    pub max_slots_per_second: f64,
    /// Bytes in the rows of both sub-tables.
    pub table_bytes: u64,
    /// Bytes in all slices, with Merkle nodes, padding and parity. One slot scans each of them once.
    pub scanned_bytes: u64,
    /// The kernel that was measured.
    pub backend: Backend,
    /// Records in the table.
    pub record_count: u64,
    /// Slots in a batch.
    pub batch_size: usize,
    /// Threads that scanned.
    pub thread_count: usize,
    /// Lookups whose two shares were combined and verified against the Merkle roots.
    pub verified_lookups: usize,
}

/// Why [`run_benchmark`] gave no report.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant is described by its message")]
pub enum BenchmarkError {
    #[error("batch_size is {0}, expected 1 to {MAX_BATCH_SIZE}")]
    BatchSize(usize),
    #[error(transparent)]
    Geometry(#[from] blindlist_table::GeometryError),
    #[error(transparent)]
    Coding(#[from] crate::CodingError),
    #[error(transparent)]
    Table(#[from] blindlist_table::TableError),
    #[error(transparent)]
    Slice(#[from] crate::SliceError),
    #[error("the scan gave a wrong answer: {0}")]
    Decode(#[from] crate::DecodeError),
    #[error("the scan gave a wrong answer: {0}")]
    Verify(#[from] blindlist_table::VerifyError),
}

/// Times batches of `batch_size` slots against every slice of a table of `record_count` records.
///
/// Only [`Scanner::scan`] is timed. Every round has new keys.
pub fn run_benchmark(
    record_count: u64,
    batch_size: usize,
    thread_count: usize,
    backend: Backend,
    options: BenchmarkOptions,
) -> Result<BenchmarkReport, BenchmarkError> {
    if !(1..=MAX_BATCH_SIZE).contains(&batch_size) {
        return Err(BenchmarkError::BatchSize(batch_size));
    }
    if !backend.is_supported() {
        return Err(crate::SliceError::UnsupportedBackend(backend).into());
    }
    let geometry = Geometry::new(record_count)?;
    let coding = Coding::new(geometry, options.data_shard_count, options.parity_shard_count, options.range_count)?;
    let mut random = ChaCha8Rng::seed_from_u64(record_count);
    let table = Table::build(geometry, draw_bytes(&mut random), (0..record_count).map(|_| draw_record(&mut random)))?;
    let load_slice = |index| {
        Slice::load(backend, coding.get_slice_spec(index), &encode_slice(&table, &coding.get_slice_spec(index)))
    };
    let slices = (0..coding.worker_count()).into_par_iter().map(load_slice).collect::<Result<Vec<_>, _>>()?;
    let roots = table.roots();
    drop(table);

    let scanner = Scanner::new(thread_count, || {});
    let mut durations = Vec::new();
    while durations.is_empty() || durations.iter().sum::<Duration>() < options.min_duration {
        let mut round = Round::new(coding, batch_size, &mut random);
        for operator in 0..2 {
            durations.push(round.answer_keys(&scanner, &slices, operator)?);
        }
        for (&rows, answer) in round.rows.iter().zip(round.answers.chunks(geometry.answer_size())) {
            verify_answer(geometry, &roots, rows, answer)?;
        }
    }
    durations.sort_unstable();
    let get_rate = |rank: usize| batch_size as f64 / durations[rank].as_secs_f64();
    Ok(BenchmarkReport {
        slots_per_second: get_rate(durations.len() / 2),
        min_slots_per_second: get_rate(durations.len() - 1),
        max_slots_per_second: get_rate(0),
        table_bytes: u64::from(geometry.row_count()) * (SUBTABLE_COUNT * ROW_SIZE) as u64,
        scanned_bytes: slices.iter().map(|slice| slice.memory_size() as u64).sum(),
        backend,
        record_count,
        batch_size,
        thread_count: scanner.thread_count(),
        verified_lookups: durations.len() / 2 * batch_size,
    })
}

/// One batch of lookups of random rows.
struct Round {
    coding: Coding,
    prg: Prg,
    rows: Vec<[u32; SUBTABLE_COUNT]>,
    /// For each sub-table, the concatenated keys of each operator.
    keys: [[Vec<u8>; 2]; SUBTABLE_COUNT],
    /// For each lookup, the XOR of the shares so far.
    answers: Vec<u8>,
}

impl Round {
    fn new(coding: Coding, batch_size: usize, random: &mut ChaCha8Rng) -> Self {
        let row_count = coding.geometry().row_count();
        let (prg, key_size) = (Prg::derive(&draw_bytes(random)), get_key_size(row_count));
        let rows: Vec<_> =
            (0..batch_size).map(|_| [(); SUBTABLE_COUNT].map(|()| random.next_u32() % row_count)).collect();
        let keys = std::array::from_fn(|subtable| {
            let mut keys = [(); 2].map(|()| vec![0; batch_size * key_size]);
            for (index, rows) in rows.iter().enumerate() {
                let pair = keys.each_mut().map(|keys| &mut keys[index * key_size..][..key_size]);
                generate_keys(&prg, row_count, rows[subtable], &[draw_bytes(random), draw_bytes(random)], pair);
            }
            keys
        });
        Self { coding, prg, rows, keys, answers: vec![0; batch_size * coding.geometry().answer_size()] }
    }

    /// Adds one operator's shares to `self.answers`, and returns the time that its scans took.
    fn answer_keys(
        &mut self,
        scanner: &Scanner,
        slices: &[Slice],
        operator: usize,
    ) -> Result<Duration, BenchmarkError> {
        let (geometry, slice_answer_size) = (self.coding.geometry(), self.coding.slice_answer_size());
        // The nonzero value makes the page faults happen here, outside the timed scans.
        let mut shard_answers = vec![vec![1; self.rows.len() * slice_answer_size]; self.coding.shard_count()];
        let mut decoder = Decoder::new(self.coding);
        let mut duration = Duration::ZERO;
        for partition in slices.chunks(self.coding.shard_count()) {
            let subtable = partition[0].spec().subtable();
            let start = Instant::now();
            for (slice, answers) in partition.iter().zip(&mut shard_answers) {
                scanner.scan(slice, &self.prg, &self.keys[subtable][operator], answers);
            }
            duration += start.elapsed();
            for (index, answer) in self.answers.chunks_mut(geometry.answer_size()).enumerate() {
                let parts: Vec<&[u8]> =
                    shard_answers.iter().map(|all| &all[index * slice_answer_size..][..slice_answer_size]).collect();
                let output =
                    &mut answer[subtable * geometry.subtable_answer_size()..][..geometry.subtable_answer_size()];
                if decoder.decode(&parts.concat(), u64::MAX, output)?.faulty_shards != 0 {
                    return Err(crate::DecodeError::Inconsistent.into());
                }
            }
        }
        Ok(duration)
    }
}

fn draw_bytes<const N: usize>(random: &mut ChaCha8Rng) -> [u8; N] {
    let mut bytes = [0; N];
    random.fill_bytes(&mut bytes);
    bytes
}

/// A record with the longest detail, so that nearly every column of the table holds data that is verified.
fn draw_record(random: &mut ChaCha8Rng) -> Record {
    let detail = draw_bytes::<{ blindlist_table::MAX_DETAIL_SIZE }>(random).map(|byte| b'0' + byte % 64);
    let detail = str::from_utf8(&detail).expect("the bytes are ASCII");
    Record::new(draw_bytes(random), ThreatType::Malware, detail).expect("the detail is printable and not too long")
}
