//! Measures the table and the prefilter on synthetic records, and checks every result.
//!
//! `measure_table table RECORD_COUNT` measures the server side. `measure_table small RECORD_COUNT` repeats the
//! operations that the simulator performs on small tables. `measure_table filter RECORD_COUNT` measures the deltas of
//! both kinds of prefilter.

use std::error::Error;
use std::hint::black_box;
use std::ops::Range;
use std::time::Instant;

use blindlist_table::*;
use rayon::prelude::*;

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

const SEED: Seed = [1; 32];
const UNLOCATED: PrefilterFormat = PrefilterFormat { prefix_bits: 40, is_located: false, is_typed: true };
const LOCATED: PrefilterFormat = PrefilterFormat { prefix_bits: 45, is_located: true, is_typed: true };
/// Decreasing, so that the smallest delta of additions meets the highest load.
const FILTER_CHANGE_COUNTS: [u64; 4] = [300_000, PEAK_CHANGE_COUNT, 1_000, 300];
const UNLISTED_HASH_COUNT: u64 = 400_000_000;
const PEAK_CHANGE_COUNT: u64 = 10_000;

fn main() -> Result {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["table", record_count] => measure_table(record_count.parse()?),
        ["small", record_count] => measure_small_tables(record_count.parse()?),
        ["filter", record_count] => measure_filter_deltas(record_count.parse()?),
        _ => Err("usage: measure_table table|small|filter RECORD_COUNT".into()),
    }
}

fn create_hash(id: u64) -> [u8; 32] {
    blake3::hash(&id.to_le_bytes()).into()
}

/// Returns a record with a detail of 0 to 200 bytes.
fn create_record(id: u64) -> Record {
    Record::new(create_hash(id), ThreatType::Phishing, &"d".repeat((id % 201) as usize)).expect("detail fits")
}

/// Returns changes that remove the `change_count / 2` lowest of `ids` and add as many above, and advances `ids`.
fn create_churn(ids: &mut Range<u64>, change_count: u64) -> Vec<Change> {
    let previous = std::mem::replace(ids, ids.start + change_count / 2..ids.end + change_count / 2);
    let deletions = (previous.start..ids.start).map(|id| Change::Delete(create_hash(id)));
    deletions.chain((previous.end..ids.end).map(|id| Change::Upsert(create_record(id)))).collect()
}

fn measure<T>(label: &str, operation: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = operation();
    println!("{label}: {:.2} ms", start.elapsed().as_secs_f64() * 1e3);
    result
}

/// Prints the mean time of `is_correct` over `inputs`, all of which must give true.
fn measure_each<T>(label: &str, inputs: &[T], is_correct: impl Fn(&T) -> bool) {
    let start = Instant::now();
    assert!(inputs.iter().all(|input| is_correct(black_box(input))), "{label} gave a wrong result");
    println!("{label}: {:.0} ns each", start.elapsed().as_nanos() as f64 / inputs.len() as f64);
}

fn print_memory(label: &str) -> Result {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let lines = status.lines().filter(|line| line.starts_with("VmHWM") || line.starts_with("VmRSS"));
    println!("{label}: {}", lines.flat_map(str::split_whitespace).collect::<Vec<_>>().join(" "));
    Ok(())
}

fn build_table(max_records: u64, record_count: u64) -> Result<Table> {
    let changes = (0..record_count).into_par_iter().map(|id| Change::Upsert(create_record(id))).collect();
    measure("build (total)", || {
        let mut table = measure("  new", || Geometry::new(max_records).map(|geometry| Table::new(geometry, SEED)))?;
        let (delta, _) = measure("  compute_delta", || table.compute_delta(changes, true))?;
        measure("  apply_delta", || table.apply_delta(&delta, &SEED))?;
        Ok(table)
    })
}

fn measure_table(record_count: u64) -> Result {
    let mut table = build_table(record_count, record_count)?;
    print_memory("after build")?;
    let mut ids = 0..record_count;
    for change_count in [300, PEAK_CHANGE_COUNT, 300_000].into_iter().filter(|&count| count <= record_count) {
        println!("{change_count} changes");
        let changes = create_churn(&mut ids, change_count);
        let (delta, _) = measure("  compute_delta", || table.compute_delta(changes, false))?;
        let applied = measure("  apply_delta", || table.apply_delta(&delta, &SEED))?;
        println!("  diff (rows, nodes): {:?}", applied.diff().map(|diff| (diff.rows.len(), diff.nodes.len())));
    }
    let snapshot = measure("encode_snapshot", || table.encode_snapshot());
    println!("snapshot: {} bytes", snapshot.len());
    let decoded = measure("decode_snapshot", || Table::decode_snapshot(table.geometry(), &snapshot))?;
    assert_eq!(decoded.roots(), table.roots());
    drop((decoded, snapshot));
    measure("reseed", || table.apply_delta(&Delta::default(), &[2; 32]))?;
    assert!(ids.clone().into_par_iter().all(|id| table.get_record(&create_hash(id)) == Some(create_record(id))));
    measure_verification(&table, ids);
    Ok(())
}

fn measure_filter_deltas(max_records: u64) -> Result {
    let change_counts = FILTER_CHANGE_COUNTS.into_iter().filter(|&count| count <= max_records / 2);
    let mut ids = 0..max_records - change_counts.clone().sum::<u64>();
    let mut table = build_table(max_records, ids.end)?;
    let mut filters = Vec::new();
    for format in [UNLOCATED, LOCATED] {
        let state = measure("from_table", || PrefilterState::from_table(format, &table, &Default::default()))?;
        filters.push((state.filter().clone(), state));
    }
    let mut publish_changes = |label: String, changes: Vec<Change>, seed: &Seed| -> Result {
        let applied = table.apply_delta(&table.compute_delta(changes, false)?.0, seed)?;
        for (client, state) in &mut filters {
            let name = format!("{label}, {} bits", client.prefix_bits());
            let applied = measure(&format!("{name}, server"), || state.apply_delta(&applied, &table, None))?;
            let (bytes, digest) = (applied.delta().encode(), state.filter().digest());
            let apply_bytes = || -> Result { Ok(client.apply_delta(&PrefilterDelta::decode(&bytes)?, &digest)?) };
            measure(&format!("{name}, client"), apply_bytes)?;
            println!("{name}, size: {} bytes, {} moves", bytes.len(), applied.delta().moved_count());
        }
        Ok(())
    };
    for count in change_counts.clone() {
        let changes = (ids.end..ids.end + count).map(|id| Change::Upsert(create_record(id))).collect();
        ids.end += count;
        publish_changes(format!("{count} additions"), changes, &SEED)?;
    }
    for count in change_counts {
        publish_changes(format!("{count} mixed changes"), create_churn(&mut ids, count), &SEED)?;
    }
    publish_changes("reseed".into(), Vec::new(), &[2; 32])?;
    for (client, _) in &filters {
        assert_eq!(
            PrefilterState::from_table(client.format(), &table, &Default::default())?.filter().digest(),
            client.digest()
        );
        let unlisted = (ids.end..ids.end + UNLISTED_HASH_COUNT).into_par_iter().map(create_hash);
        let (size, match_count) = (client.encode().len(), unlisted.filter(|hash| client.contains(hash)).count());
        println!("{client:?}: {size} bytes, {match_count} false matches in {UNLISTED_HASH_COUNT}");
    }
    Ok(())
}

fn measure_small_tables(record_count: u64) -> Result {
    let geometry = Geometry::new(record_count)?;
    let records: Vec<_> = (0..record_count).map(create_record).collect();
    let mut table = Table::build(geometry, SEED, records.clone())?;
    let (snapshot, roots) = (table.encode_snapshot(), table.roots());
    let repetitions = [(); 1000];
    measure_each("new", &repetitions, |()| black_box(Table::new(geometry, SEED)).record_count() == 0);
    measure_each("clone", &repetitions, |()| black_box(table.clone()).roots() == roots);
    let has_roots = |table: Option<Table>| table.is_some_and(|table| table.roots() == roots);
    measure_each("build", &repetitions, |()| has_roots(Table::build(geometry, SEED, records.clone()).ok()));
    measure_each("decode_snapshot", &repetitions, |()| has_roots(Table::decode_snapshot(geometry, &snapshot).ok()));
    let mut ids = 0..record_count;
    measure("1000 deltas of 10 changes", || {
        repetitions.iter().try_for_each(|()| {
            let (delta, _) = table.compute_delta(create_churn(&mut ids, 10), false)?;
            table.apply_delta(&delta, &SEED).map(drop)
        })
    })?;
    Ok(())
}

fn measure_verification(table: &Table, ids: Range<u64>) {
    let (geometry, seed, roots) = (table.geometry(), table.seed(), table.roots());
    let read_answer = |record: Record| (table.read_answer(get_candidate_rows(geometry, &seed, &record.hash())), record);
    let answers: Vec<_> = ids.take(20_000).map(create_record).map(read_answer).collect();
    measure_each("verify_answer and find_record", &answers, |(answer, record)| {
        let rows = get_candidate_rows(geometry, &seed, &record.hash());
        let verified = verify_answer(geometry, &roots, rows, answer);
        verified.is_ok_and(|rows| rows.find_record(&record.hash()) == Some(record.into()))
    });
}
