//! Runs a range of simulator seeds on all cores, or one seed with the nodes' logs.

#![forbid(unsafe_code)]

use std::ops::ControlFlow;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use blindlist_sim::run_seeds;
use clap::Parser;

/// Run the deterministic simulator. Exit status 1 means that a seed broke a promise.
///
/// It needs a build with debug assertions: the Cargo profile `checked` or `dev`.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    first_seed: u64,
    /// The number of consecutive seeds.
    #[arg(default_value_t = 1)]
    seed_count: u64,
    /// The number of threads [default: one for each CPU].
    #[arg(long)]
    threads: Option<usize>,
    /// Print faults and the nodes' logs at this level (info; debug adds every status at a failure, trace every second), and use one thread.
    #[arg(long, value_name = "LEVEL")]
    log: Option<tracing::Level>,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if !cfg!(debug_assertions) {
        eprintln!("error: this build lacks debug assertions, which are checks of every seed; use `--profile checked`");
        return ExitCode::from(2);
    }
    let mut thread_count =
        arguments.threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    if let Some(level) = arguments.log {
        tracing_subscriber::fmt().with_max_level(level).without_time().with_target(false).with_ansi(false).init();
        thread_count = 1;
    }
    let (start, failure_count) = (Instant::now(), AtomicU64::new(0));
    let seeds = arguments.first_seed..arguments.first_seed.saturating_add(arguments.seed_count);
    let statistics = run_seeds(seeds, thread_count.max(1), |failure| {
        failure_count.fetch_add(1, Ordering::Relaxed);
        println!("{failure}");
        ControlFlow::Continue(())
    });
    let failure_count = failure_count.into_inner();
    println!("{statistics}{} seeds, {failure_count} failed, {:.1?}", arguments.seed_count, start.elapsed());
    ExitCode::from(u8::from(failure_count > 0))
}
