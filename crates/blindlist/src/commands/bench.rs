//! `bench`: measurements of this machine.

use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use blindlist_protocol::{DeploymentSpec, Profile};
use blindlist_scan::{BenchmarkOptions, run_benchmark};
use clap::Subcommand;

use crate::machine::select_backend;
use crate::output::{print_json, print_line};

/// Gives 1,600 changes on the full list.
const RECORDS_PER_DEFAULT_CHANGE: u64 = 10_000;

#[derive(Subcommand)]
pub enum Command {
    /// Time the workers' scan of a whole table, proofs included, and verify every answer
    Scan(ScanArguments),
}

#[derive(clap::Args)]
pub struct ScanArguments {
    /// The records in the table
    #[arg(long, value_name = "N", default_value_t = 1_000_000)]
    records: u64,
    /// The slots in a batch
    #[arg(long, value_name = "N", default_value_t = 4096)]
    batch: usize,
    /// The scan threads
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=1024))]
    threads: u16,
    /// The scan kernel [default: the fastest that the CPU supports]
    #[arg(long, value_name = "NAME")]
    backend: Option<String>,
    /// k: cut each row into this many column slices
    #[arg(long, value_name = "K", default_value = "1")]
    data_shards: NonZeroUsize,
    /// m: scan this many parity slices too
    #[arg(long, value_name = "M", default_value_t = 0)]
    parity_shards: usize,
    /// Cut each sub-table into this many row ranges [default: those of a pool worker with whole rows, otherwise 1]
    #[arg(long, value_name = "N")]
    row_ranges: Option<NonZeroUsize>,
    /// 1 for whole records, or 4
    #[arg(long, value_name = "N", default_value_t = 1)]
    stripes: u8,
    /// Half of the slots use a second version that adds this many of the records; 0 for one version [default: one in 10,000]
    #[arg(long, value_name = "N")]
    changes: Option<u64>,
    /// Repeat until the scans have taken this long
    #[arg(long, default_value_t = 3.0)]
    seconds: f64,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(Command::Scan(arguments): Command) -> Result<ExitCode> {
    let range_count = match (arguments.row_ranges, arguments.data_shards.get()) {
        (Some(range_count), _) => range_count.get(),
        (None, 1) => DeploymentSpec::new(Profile::Fleet, arguments.records)?.settings.row_ranges,
        (None, _) => 1,
    };
    let options = BenchmarkOptions {
        data_shard_count: arguments.data_shards.get(),
        parity_shard_count: arguments.parity_shards,
        range_count,
        stripe_count: arguments.stripes,
        change_count: arguments.changes.unwrap_or(arguments.records / RECORDS_PER_DEFAULT_CHANGE),
        min_duration: Duration::try_from_secs_f64(arguments.seconds).context("invalid --seconds")?,
    };
    let backend = select_backend(arguments.backend.as_deref())?;
    let report = run_benchmark(arguments.records, arguments.batch, arguments.threads.into(), backend, options)?;
    if arguments.json {
        print_json(&report)?;
    } else {
        print_line(format_args!(
            "{:.0} slots/s (batches ranged from {:.0} to {:.0}), {:.2} TB/s\n\
             backend {backend}, {} threads, {} records in {} bytes, {} lookups verified",
            report.slots_per_second,
            report.min_slots_per_second,
            report.max_slots_per_second,
            report.slots_per_second * report.table_bytes as f64 / 1e12,
            report.thread_count,
            report.record_count,
            report.table_bytes,
            report.verified_lookups,
        ))?;
    }
    Ok(ExitCode::SUCCESS)
}
