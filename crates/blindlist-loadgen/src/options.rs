//! The options that `replay` and `load` share, and parsers of command-line values.

use std::num::{NonZeroU32, NonZeroUsize};
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use blindlist_runtime::count_cpus;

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
    /// Spread the sessions' downloads of a newer prefilter evenly over this time, so that they do not change version together
    #[arg(long, default_value_t = 0)]
    pub max_download_ms: u32,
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

/// Parses a non-empty `START..END`.
pub(crate) fn parse_range(text: &str) -> Result<Range<u32>, &'static str> {
    let range = text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    range.filter(|range| !range.is_empty()).ok_or("expected START..END with START less than END, such as 0..8")
}

/// Parses a fraction. A limit above 1 or NaN could never be reached or exceeded.
pub(crate) fn parse_share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or("expected a share from 0 to 1")
}
