//! Runs the scan benchmark without building the command-line program.
//!
//! `cargo run --release -p blindlist-scan --example bench_scan -- RECORDS BATCH THREADS BACKEND DATA_SHARDS SECONDS`

use std::time::Duration;

use blindlist_scan::{BenchmarkOptions, run_benchmark};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [records, batch, threads, backend, data_shards, seconds] = &arguments[..] else {
        return Err("usage: bench_scan RECORDS BATCH THREADS BACKEND DATA_SHARDS SECONDS".into());
    };
    let min_duration = Duration::try_from_secs_f64(seconds.parse()?)?;
    let options = BenchmarkOptions { data_shard_count: data_shards.parse()?, min_duration, ..Default::default() };
    let report = run_benchmark(records.parse()?, batch.parse()?, threads.parse()?, backend.parse()?, options)?;
    println!(
        "slowest {:.0}, fastest {:.0}, median {:.0} slots/s",
        report.min_slots_per_second, report.max_slots_per_second, report.slots_per_second
    );
    Ok(())
}
