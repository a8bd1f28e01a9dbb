//! The measured part of a run, shared by `replay` and `load`.

mod counts;
mod monitor;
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
pub(crate) use self::counts::{RunCounts, Sample};
use self::monitor::Monitor;
use self::submitter::Submitter;
pub(crate) use self::submitter::{Check, CheckStream, Outcome};
use crate::LoadError;
use crate::arguments::parse_share;
use crate::clock::{RunClock, sleep_for};
use crate::sessions::SessionPool;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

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
    /// Write one JSON line of statistics per second to this file
    #[arg(long, value_name = "FILE")]
    pub series: Option<PathBuf>,
    /// Threads that run the sessions' links [default: half of the CPUs]
    #[arg(long)]
    pub link_threads: Option<NonZeroUsize>,
    /// Threads that submit checks [default: a quarter of the CPUs, at most 4]
    #[arg(long)]
    pub submit_threads: Option<NonZeroUsize>,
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
    /// Fails if time 0 has already passed.
    pub(crate) fn check_start_time(&self) -> Result<(), LoadError> {
        RunClock::new(self.start_unix_ms).map(drop)
    }

    pub(crate) fn get_link_thread_count(&self) -> usize {
        self.link_threads.map_or_else(|| count_cpus().div_ceil(2), NonZeroUsize::get)
    }

    pub(crate) fn get_submit_thread_count(&self, session_count: usize) -> usize {
        self.submit_threads.map_or_else(|| (count_cpus() / 4).clamp(1, 4), NonZeroUsize::get).min(session_count)
    }

    pub(crate) fn get_timeout(&self) -> Duration {
        Duration::from_secs(self.timeout_seconds.into())
    }
}

/// Runs each of `streams` on its own thread until all checks have ended and `duration` has passed.
pub(crate) fn measure_streams(
    pool: &mut SessionPool,
    streams: &mut [impl CheckStream],
    (clock, duration): (RunClock, Duration),
    options: &RunOptions,
    interrupt: &AtomicBool,
) -> Result<RunCounts, LoadError> {
    let statistics: Vec<_> = streams.iter().map(|_| Mutex::default()).collect();
    let mut monitor = Monitor::new(pool, &statistics, options.series.as_deref())?;
    let stop = AtomicBool::new(false);
    let (result, missing_results) = thread::scope(|scope| {
        let (pool, stop) = (&*pool, &stop);
        let spawn =
            |(stream, statistics)| scope.spawn(move || Submitter::new(stream, clock, statistics).run(pool, stop));
        let threads: Vec<_> = streams.iter_mut().zip(&statistics).map(spawn).collect();
        let is_finished = || threads.iter().all(ScopedJoinHandle::is_finished);
        let result = sample_until_finished(&mut monitor, (clock, duration), is_finished, interrupt);
        stop.store(true, Ordering::Relaxed);
        (result, threads.into_iter().map(|thread| thread.join().expect("a submitter does not panic")).sum())
    });
    result?;
    let counts = monitor.into_counts(missing_results);
    pool.check_threads()?;
    Ok(counts)
}

fn sample_until_finished(
    monitor: &mut Monitor,
    (clock, duration): (RunClock, Duration),
    is_finished: impl Fn() -> bool,
    interrupt: &AtomicBool,
) -> Result<(), LoadError> {
    let check_interrupt = |is_running: bool| if is_running { Ok(()) } else { Err(LoadError::Interrupted) };
    let mut offset = Duration::ZERO;
    check_interrupt(clock.sleep_until(offset, interrupt))?;
    tracing::info!("time 0; the run lasts {duration:?}");
    monitor.start_window(clock.read_offset());
    while offset < duration {
        offset = duration.min(offset + SAMPLE_INTERVAL);
        check_interrupt(clock.sleep_until(offset, interrupt))?;
        monitor.take_sample(clock.read_offset())?;
    }
    monitor.end_window();
    while !is_finished() {
        check_interrupt(sleep_for(SAMPLE_INTERVAL / 50, interrupt))?;
        if clock.read_offset() >= offset + SAMPLE_INTERVAL {
            offset += SAMPLE_INTERVAL;
            monitor.take_sample(clock.read_offset())?;
        }
    }
    monitor.take_sample(clock.read_offset())
}
