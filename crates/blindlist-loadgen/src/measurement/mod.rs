//! The measured part of a run, shared by `replay` and `load`.

mod counts;
mod monitor;
mod sample;
mod statistics;
mod submitter;

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, ScopedJoinHandle};
use std::time::Duration;

use blindlist_runtime::count_cpus;

pub use self::counts::Measurement;
pub(crate) use self::counts::RunCounts;
use self::monitor::Monitor;
pub(crate) use self::sample::Sample;
use self::submitter::Submitter;
pub(crate) use self::submitter::{Check, CheckStream, Outcome};
use crate::LoadError;
use crate::arguments::parse_share;
use crate::clock::{RunClock, sleep_for};
use crate::sessions::SessionPool;

/// How soon the end of the last check is noticed.
const FINISH_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// How sessions are run and measured.
#[derive(Clone, Debug, clap::Args)]
pub struct RunOptions {
    /// Use the running deployment of this client configuration
    #[arg(long, value_name = "FILE")]
    pub client_config: Option<PathBuf>,
    /// Publish the updates through this API socket of that deployment's publisher
    #[arg(long, value_name = "PATH", requires = "client_config")]
    pub publisher_socket: Option<PathBuf>,
    /// Directory or URL of that deployment's static prefilter files
    #[arg(long, value_name = "LOCATION", requires = "client_config")]
    pub filter_source: Option<String>,
    /// Time 0 as a Unix time, for a run on several machines [default: once the clients are ready]
    #[arg(long)]
    pub start_unix_ms: Option<u64>,
    /// Write one JSON line of statistics per sample to this file
    #[arg(long, value_name = "FILE")]
    pub series: Option<PathBuf>,
    /// Time between two samples of the sessions' counters
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(100..=30_000))]
    pub sample_interval_ms: u64,
    /// Threads that run the sessions' links [default: half of the CPUs]
    #[arg(long)]
    pub link_threads: Option<NonZeroUsize>,
    /// Threads that submit checks [default: a quarter of the CPUs, at most 4]
    #[arg(long)]
    pub submit_threads: Option<NonZeroUsize>,
    /// Use only the frontend groups with these indices, so that a machine has few peers [default: all]
    #[arg(long, value_name = "INDICES", value_delimiter = ',')]
    pub groups: Vec<u32>,
    /// Sessions started per second
    #[arg(long, default_value = "2000")]
    pub admission_rate: NonZeroU32,
    /// Share of the sessions that must be ready before time 0
    #[arg(long, default_value_t = 1.0, value_parser = parse_share)]
    pub ready_share: f64,
    /// Longest wait for the servers and the sessions to be ready, and for updates and exports after the run
    #[arg(long, default_value_t = 600)]
    pub timeout_seconds: u32,
}

impl RunOptions {
    pub(crate) fn get_sample_interval(&self) -> Duration {
        Duration::from_millis(self.sample_interval_ms)
    }

    pub(crate) fn get_link_thread_count(&self, session_count: usize) -> usize {
        self.link_threads.map_or_else(|| count_cpus().div_ceil(2), NonZeroUsize::get).min(session_count)
    }

    pub(crate) fn get_submit_thread_count(&self, session_count: usize) -> usize {
        self.submit_threads.map_or_else(|| (count_cpus() / 4).clamp(1, 4), NonZeroUsize::get).min(session_count)
    }

    pub(crate) fn get_timeout(&self) -> Duration {
        Duration::from_secs(self.timeout_seconds.into())
    }
}

/// Runs each of `streams` on its own thread until all checks have ended and `duration` has passed.
///
/// `interrupt` ends the run early, with the counts up to then.
pub(crate) fn measure_streams(
    pool: &SessionPool,
    streams: &mut [impl CheckStream],
    (clock, duration): (RunClock, Duration),
    options: &RunOptions,
    interrupt: &AtomicBool,
) -> Result<RunCounts, LoadError> {
    let statistics: Vec<_> = streams.iter().map(|_| Mutex::default()).collect();
    let interval = options.get_sample_interval();
    let mut monitor = Monitor::new(pool, &statistics, interval, options.series.as_deref())?;
    let stop = &AtomicBool::new(false);
    thread::scope(|scope| {
        let spawn =
            |(stream, statistics)| scope.spawn(move || Submitter::new(stream, clock, statistics).run(pool, stop));
        let threads: Vec<_> = streams.iter_mut().zip(&statistics).map(spawn).collect();
        let is_finished = || threads.iter().all(ScopedJoinHandle::is_finished);
        let result = sample_until_finished(&mut monitor, (clock, duration), interval, is_finished, interrupt);
        stop.store(true, Ordering::Relaxed);
        result
    })?;
    monitor.take_sample(clock.read_offset())?;
    Ok(monitor.into_counts())
}

/// Takes all samples other than the last, which follows the end of the submitters.
fn sample_until_finished(
    monitor: &mut Monitor,
    (clock, duration): (RunClock, Duration),
    interval: Duration,
    is_finished: impl Fn() -> bool,
    interrupt: &AtomicBool,
) -> Result<(), LoadError> {
    clock.sleep_until(Duration::ZERO, interrupt).then_some(()).ok_or(LoadError::Interrupted)?;
    let mut offset = monitor.start_window(clock.read_offset().min(duration));
    tracing::info!("time {}; the run lasts {duration:?}", offset.as_secs());
    while offset < duration {
        offset = duration.min(offset + interval);
        if !clock.sleep_until(offset, interrupt) {
            return Ok(());
        }
        monitor.take_sample(clock.read_offset())?;
    }
    monitor.end_window(duration);
    while !is_finished() && sleep_for(FINISH_POLL_INTERVAL, interrupt) {
        if clock.read_offset() >= offset + interval {
            offset += interval;
            monitor.take_sample(clock.read_offset())?;
        }
    }
    Ok(())
}
