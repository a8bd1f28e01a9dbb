//! Measures the workers' code on a whole synthetic table, and verifies every answer as a client would.

use std::time::{Duration, Instant};

use blindlist_dpf::{Prg, generate_keys, get_key_size};
use blindlist_table::{
    Change, Geometry, MAX_STRIPE_COUNT, Record, Roots, SUBTABLE_COUNT, Stripe, Table, ThreatType, verify_stripe_row,
};
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{Backend, Coding, DecodeError, Decoder, KeyRun, Overlay, Scanner, Slice, encode_slice, encode_slice_patch};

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
    /// 1, the default, or 4. The slots of a batch are divided equally among the stripes.
    pub stripe_count: u8,
    /// Half of the slots use a second version, which adds this many of the records and is scanned as an [`Overlay`].
    /// The default, 0, gives one version.
    pub change_count: u64,
    /// Rounds repeat until the scans have taken this long. A round scans one batch for each operator.
    pub min_duration: Duration,
}

impl Default for BenchmarkOptions {
    fn default() -> Self {
        Self {
            data_shard_count: 1,
            parity_shard_count: 0,
            range_count: 1,
            stripe_count: 1,
            change_count: 0,
            min_duration: Duration::from_secs(3),
        }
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
    /// Bytes in the rows of both sub-tables of one stripe.
    pub table_bytes: u64,
    /// Bytes in all slices of one stripe, with Merkle nodes, padding and parity. One slot scans each of them once.
    pub scanned_bytes: u64,
    /// The kernel that was measured.
    pub backend: Backend,
    /// The stripes of the table.
    pub stripe_count: u8,
    /// Records in the table.
    pub record_count: u64,
    /// Records that only the second version has, or 0 with one version.
    pub change_count: u64,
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
    #[error("change_count is {0}, which is too many for a patch of this table")]
    ChangeCount(u64),
    #[error("stripe_count is {0}, expected 1 or {MAX_STRIPE_COUNT}")]
    StripeCount(u8),
    #[error(transparent)]
    Geometry(#[from] blindlist_table::GeometryError),
    #[error(transparent)]
    Coding(#[from] crate::CodingError),
    #[error(transparent)]
    Table(#[from] blindlist_table::TableError),
    #[error(transparent)]
    Slice(#[from] crate::SliceError),
    #[error("the scan gave a wrong answer: {0}")]
    Decode(#[from] DecodeError),
    #[error("the scan gave a wrong answer: {0}")]
    Verify(#[from] blindlist_table::VerifyError),
}

/// Times batches of `batch_size` slots against every slice of a table of `record_count` records.
///
/// Only [`Scanner::scan_runs`] is timed. Every round has new keys.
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
    if ![1, MAX_STRIPE_COUNT].contains(&options.stripe_count) {
        return Err(BenchmarkError::StripeCount(options.stripe_count));
    }
    if !backend.is_supported() {
        return Err(crate::SliceError::UnsupportedBackend(backend).into());
    }
    let geometry = Geometry::new(record_count)?;
    let coding = Coding::new(geometry, options.data_shard_count, options.parity_shard_count, options.range_count)?;
    let mut random = ChaCha8Rng::seed_from_u64(record_count);
    let stripes = build_stripes(coding, backend, options, &mut random)?;

    let scanner = Scanner::new(thread_count, || {});
    let mut durations = Vec::new();
    while durations.is_empty() || durations.iter().sum::<Duration>() < options.min_duration {
        let mut runs = Vec::new();
        for (stripe_index, stripe) in stripes.iter().enumerate() {
            let slot_count = (batch_size + stripe_index) / stripes.len();
            for (index, version) in stripe.versions.iter().enumerate() {
                runs.push(Run::new(stripe, version, (slot_count + index) / stripe.versions.len(), &mut random));
            }
        }
        for operator in 0..2 {
            durations.push(answer_keys(&scanner, coding, &mut runs, operator)?);
        }
        runs.iter().try_for_each(Run::verify_answers)?;
    }
    durations.sort_unstable();
    let get_rate = |rank: usize| batch_size as f64 / durations[rank].as_secs_f64();
    Ok(BenchmarkReport {
        slots_per_second: get_rate(durations.len() / 2),
        min_slots_per_second: get_rate(durations.len() - 1),
        max_slots_per_second: get_rate(0),
        table_bytes: u64::from(geometry.row_count()) * (SUBTABLE_COUNT * stripes[0].coding.stripe().row_size()) as u64,
        scanned_bytes: stripes[0].slices.iter().map(|slice| slice.memory_size() as u64).sum(),
        backend,
        stripe_count: options.stripe_count,
        record_count,
        change_count: options.change_count,
        batch_size,
        thread_count: scanner.thread_count(),
        verified_lookups: durations.len() / 2 * batch_size,
    })
}

/// One version of the table.
struct Version {
    roots: Roots,
    /// One for each slice, or none if the slices hold this version.
    overlays: Vec<Overlay>,
}

/// The slices of one stripe, and the versions that they serve.
struct StripeSlices {
    coding: Coding,
    slices: Vec<Slice>,
    versions: Vec<Version>,
}

/// Returns the stripes of a table that lacks `change_count` records, with its version and the version that has them.
fn build_stripes(
    coding: Coding,
    backend: Backend,
    BenchmarkOptions { change_count, stripe_count, .. }: BenchmarkOptions,
    random: &mut ChaCha8Rng,
) -> Result<Vec<StripeSlices>, BenchmarkError> {
    let geometry = coding.geometry();
    let base_count =
        geometry.max_records().checked_sub(change_count).ok_or(BenchmarkError::ChangeCount(change_count))?;
    let table = Table::build(geometry, draw_bytes(random), (0..base_count).map(|_| draw_record(random)))?;
    let (mut table, mut stripes) = (table.with_stripes(stripe_count), Vec::new());
    for coding in Stripe::iter_all(stripe_count).map(|stripe| coding.with_stripe(stripe)) {
        let specs = (0..coding.worker_count()).map(|index| coding.get_slice_spec(index));
        let slices = specs.map(|spec| Slice::load(backend, spec, &encode_slice(&table, &spec)));
        let versions = vec![Version { roots: table.get_roots(coding.stripe()), overlays: Vec::new() }];
        stripes.push(StripeSlices { coding, slices: slices.collect::<Result<_, _>>()?, versions });
    }
    if change_count > 0 {
        let changes = (0..change_count).map(|_| Change::Upsert(draw_record(random))).collect();
        let (delta, _) = table.compute_delta(changes, false)?;
        let diff =
            table.apply_delta(&delta, &table.seed())?.into_diff().ok_or(BenchmarkError::ChangeCount(change_count))?;
        let create_overlay =
            |slice: &Slice| Overlay::new(backend, slice.spec(), &[&encode_slice_patch(&diff, &slice.spec())]);
        for StripeSlices { coding, slices, versions } in &mut stripes {
            let overlays = slices.par_iter().map(create_overlay).collect::<Result<_, _>>()?;
            versions.push(Version { roots: table.get_roots(coding.stripe()), overlays });
        }
    }
    Ok(stripes)
}

/// The lookups of random rows that one stripe and version have in a batch.
struct Run<'a> {
    stripe: &'a StripeSlices,
    version: &'a Version,
    prg: Prg,
    rows: Vec<[u32; SUBTABLE_COUNT]>,
    /// For each sub-table, the concatenated keys of each operator.
    keys: [[Vec<u8>; 2]; SUBTABLE_COUNT],
    /// For each shard of the current partition, its concatenated answers.
    shard_answers: Vec<Vec<u8>>,
    /// For each lookup, the XOR of the shares so far.
    answers: Vec<u8>,
}

impl<'a> Run<'a> {
    fn new(stripe: &'a StripeSlices, version: &'a Version, slot_count: usize, random: &mut ChaCha8Rng) -> Self {
        let coding = stripe.coding;
        let row_count = coding.geometry().row_count();
        let (prg, key_size) = (Prg::derive(&draw_bytes(random)), get_key_size(row_count));
        let rows: Vec<_> =
            (0..slot_count).map(|_| [(); SUBTABLE_COUNT].map(|()| random.next_u32() % row_count)).collect();
        let keys = std::array::from_fn(|subtable| {
            let mut keys = [(); 2].map(|()| vec![0; slot_count * key_size]);
            for (index, rows) in rows.iter().enumerate() {
                let pair = keys.each_mut().map(|keys| &mut keys[index * key_size..][..key_size]);
                generate_keys(&prg, row_count, rows[subtable], &[draw_bytes(random), draw_bytes(random)], pair);
            }
            keys
        });
        // Writing makes the page faults happen here, outside the timed scans.
        let mut shard_answers =
            std::hint::black_box(vec![vec![1; slot_count * coding.slice_answer_size()]; coding.shard_count()]);
        shard_answers.iter_mut().for_each(|answers| answers.fill(0));
        Self {
            stripe,
            version,
            prg,
            rows,
            keys,
            shard_answers,
            answers: vec![0; slot_count * SUBTABLE_COUNT * coding.row_answer_size()],
        }
    }

    fn get_key_run(&mut self, worker_index: usize, operator: usize) -> KeyRun<'_> {
        let slice = &self.stripe.slices[worker_index];
        let spec = slice.spec();
        KeyRun {
            slice,
            prg: &self.prg,
            overlays: Vec::from_iter(self.version.overlays.get(worker_index)),
            keys: &self.keys[spec.subtable()][operator],
            answers: self.shard_answers[spec.shard()].chunks_mut(spec.coding().slice_answer_size()).collect(),
        }
    }

    /// Checks the XOR of both operators' shares against the version's roots.
    fn verify_answers(&self) -> Result<(), blindlist_table::VerifyError> {
        let coding = self.stripe.coding;
        let rows = self.rows.iter().flat_map(|rows| (0..).zip(*rows));
        rows.zip(self.answers.chunks(coding.row_answer_size())).try_for_each(|((subtable, row), answer)| {
            verify_stripe_row(coding.geometry(), coding.stripe(), &self.version.roots, subtable, row, answer).map(drop)
        })
    }

    /// Adds the share of the partition of `worker_index`, whose shards have all answered, to `self.answers`.
    fn decode_partition(&mut self, worker_index: usize) -> Result<(), DecodeError> {
        let spec = self.stripe.slices[worker_index].spec();
        let (row_size, size) = (spec.coding().row_answer_size(), spec.coding().slice_answer_size());
        let mut decoder = Decoder::new(spec.coding());
        for (index, answer) in self.answers.chunks_mut(SUBTABLE_COUNT * row_size).enumerate() {
            let parts: Vec<&[u8]> = self.shard_answers.iter().map(|all| &all[index * size..][..size]).collect();
            let output = &mut answer[spec.subtable() * row_size..][..row_size];
            if decoder.decode(&parts.concat(), u64::MAX, output)?.faulty_shards != 0 {
                return Err(DecodeError::Inconsistent);
            }
        }
        self.shard_answers.iter_mut().for_each(|answers| answers.fill(0));
        Ok(())
    }
}

/// Adds one operator's shares to the answers of `runs`, and returns the time that its scans took. As in a worker, each
/// scan has one slice of every stripe.
fn answer_keys(scanner: &Scanner, coding: Coding, runs: &mut [Run], operator: usize) -> Result<Duration, DecodeError> {
    let mut duration = Duration::ZERO;
    for first_index in (0..coding.worker_count()).step_by(coding.shard_count()) {
        let start = Instant::now();
        for worker_index in first_index..first_index + coding.shard_count() {
            scanner.scan_runs(&mut Vec::from_iter(runs.iter_mut().map(|run| run.get_key_run(worker_index, operator))));
        }
        duration += start.elapsed();
        runs.iter_mut().try_for_each(|run| run.decode_partition(first_index))?;
    }
    Ok(duration)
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
