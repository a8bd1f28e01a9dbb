//! `load`: many sessions with generated checks against a deployment that serves the synthetic list.

mod answers;
mod report;
mod stream;

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use blindlist_client::ClientConfig;
use blindlist_deploy::config::read_toml;

use self::answers::{AnswerCounts, StepRange};
use self::report::{LoadRecord, Publications, PublishedVersion, RunParameters};
pub use self::report::{LoadSummary, MergeOptions, merge_load_records};
use self::stream::GeneratedStream;
use crate::clock::RunClock;
use crate::error::check_input;
use crate::outputs::check_output_paths;
use crate::runner::Runner;
use crate::sessions::SessionPool;
use crate::synthetic::{SyntheticList, Traffic, TrafficOptions};
use crate::updater::Updater;
use crate::workload::{count_periodic_offsets, iter_periodic_offsets};
use crate::{Limits, LoadError, RunOptions};

const MAX_SESSION_COUNT: usize = 1 << 24;

/// The parameters of a load run.
#[derive(Clone, Debug, clap::Args)]
pub struct LoadOptions {
    /// Client sessions that start before time 0; with none at all, the process only publishes updates
    #[arg(long, default_value_t = 16)]
    pub clients: u32,
    /// Start COUNT more sessions at OFFSET_MS from time 0; may be repeated. --rate is for the final number
    #[arg(long, value_name = "OFFSET_MS:COUNT", value_parser = parse_addition)]
    pub add_clients: Vec<(u64, u32)>,
    /// The list that the deployment serves.
    #[command(flatten)]
    pub list: SyntheticList,
    /// Time between two updates through --publisher-socket; 0 for none
    #[arg(long, default_value_t = 0, requires = "publisher_socket")]
    pub update_interval_ms: u64,
    /// Updates that earlier runs have applied to the list: the `last_step` of the previous summary
    #[arg(long, default_value_t = 0)]
    pub initial_step: u64,
    /// Write this process's counts to this file, for `merge-load`
    #[arg(long, value_name = "FILE")]
    pub record: Option<PathBuf>,
    /// When the run fails.
    #[command(flatten)]
    pub limits: Limits,
    /// The link checks.
    #[command(flatten)]
    pub traffic: TrafficOptions,
    /// The deployment and the sessions.
    #[command(flatten)]
    pub run: RunOptions,
}

fn parse_addition(text: &str) -> Result<(u64, u32), &'static str> {
    let parse_pair = |(offset_ms, count): (&str, &str)| offset_ms.parse().ok().zip(count.parse().ok());
    text.split_once(':').and_then(parse_pair).ok_or("expected OFFSET_MS:COUNT, such as 60000:5000")
}

impl LoadOptions {
    fn count_sessions(&self) -> usize {
        self.add_clients.iter().map(|&(_, count)| count as usize).sum::<usize>() + self.clients as usize
    }

    /// Checks the sessions and the times of a run with `update_count` updates.
    fn validate(&self, update_count: u64) -> Result<(), LoadError> {
        let (session_count, duration_ms) = (self.count_sessions(), self.traffic.duration_ms);
        check_input(session_count > 0 || update_count > 0, "--clients is 0 and the run has no update")?;
        check_input(
            session_count <= MAX_SESSION_COUNT,
            format_args!("--clients and --add-clients sum to {session_count}; expected at most {MAX_SESSION_COUNT}"),
        )?;
        check_input(
            self.add_clients.iter().all(|&(offset_ms, _)| offset_ms < duration_ms),
            format_args!("an offset of --add-clients is not below --duration-ms {duration_ms}"),
        )?;
        let offset = RunClock::new(self.run.start_unix_ms).read_offset();
        check_input(
            offset <= Duration::from_millis(duration_ms),
            format_args!(
                "the run has ended: --start-unix-ms passed {offset:.1?} ago, and --duration-ms is {duration_ms}"
            ),
        )
    }
}

/// Runs the sessions and the updates of `options`. After time 0, `interrupt` ends the run early, with its summary.
pub fn run_load(options: &LoadOptions, interrupt: &AtomicBool) -> Result<LoadSummary, LoadError> {
    let LoadOptions { list, initial_step, ref run, .. } = *options;
    let config_path =
        run.client_config.as_ref().ok_or(LoadError::InvalidInput("--client-config is required".into()))?;
    let config: ClientConfig = read_toml(config_path)?;
    check_output_paths(run.series.iter().chain(&options.record), [config_path.clone()])?;
    let update_count = count_periodic_offsets(options.update_interval_ms, options.traffic.duration_ms);
    let final_step = initial_step.saturating_add(update_count);
    list.check_step(final_step)?;
    options.validate(update_count)?;
    let step = AtomicU64::new(initial_step);
    let link_profile = config.trust.generation.get_unverified().create_link_profile();
    let mut streams = create_streams(options, &step)?;

    let connect = |socket_path| {
        Updater::connect(
            socket_path,
            initial_step,
            None,
            Default::default(),
            Default::default(),
            run.get_timeout(),
            interrupt,
        )
    };
    let mut updater = run.publisher_socket.clone().map(connect).transpose()?;
    if let Some(updater) = updater.as_ref().filter(|_| update_count > 0) {
        updater.check_list_is_synthetic(
            &[list.details],
            blindlist_runtime::read_clock().time + run.get_timeout(),
            interrupt,
        )?;
    }
    let mut pool = SessionPool::new(&config, options.count_sessions(), run)?;
    let start_sessions = pool.create_session_starter();
    start_sessions(options.clients as usize);
    let min_version = updater.as_ref().and_then(Updater::get_newest_version).unwrap_or(1);
    let start_time = run.start_unix_ms.map(|time| RunClock::new(Some(time)).get_time(Duration::ZERO));
    pool.wait_until_ready(min_version, start_time, run, interrupt)?;
    let (clock, duration) = (RunClock::new(run.start_unix_ms), Duration::from_millis(options.traffic.duration_ms));
    let updates = (initial_step + 1..)
        .zip(iter_periodic_offsets(options.update_interval_ms, options.traffic.duration_ms))
        .map(|(step, offset)| (Duration::from_millis(offset), list.get_update_changes(step)));
    let mut additions = options.add_clients.clone();
    additions.sort_unstable();
    let add_sessions = |stop: &AtomicBool| {
        let due = additions.iter().filter(|(offset_ms, _)| clock.sleep_until(Duration::from_millis(*offset_ms), stop));
        due.for_each(|&(_, count)| start_sessions(count as usize));
        Ok(())
    };
    let runner = Runner { options: run, clock, duration, interrupt };
    let (counts, ()) = runner.run_workload(pool, &mut streams, updater.as_mut(), updates, add_sessions)?;
    let final_step = (counts.duration >= duration).then_some(final_step);

    let mut answers = AnswerCounts::default();
    streams.into_iter().for_each(|stream| answers.merge(stream.answers));
    let record = LoadRecord {
        parameters: RunParameters { link_profile, list, initial_step, start_unix_ms: run.start_unix_ms, duration },
        counts,
        answers,
        publications: updater.map(|updater| list_publications(&updater, clock, final_step)),
    };
    options.record.as_deref().map(|path| record.write(path)).transpose()?;
    Ok(record.create_summary(options.limits, false))
}

/// `final_step` is `None` for a run that ended early.
fn list_publications(updater: &Updater, clock: RunClock, final_step: Option<u64>) -> Publications {
    let versions = updater.versions.iter().map(|(&version, record)| {
        let steps = StepRange { first: *record.steps.start(), last: *record.steps.end() };
        (version, PublishedVersion { steps, offset: clock.get_offset(record.time) })
    });
    Publications { versions: versions.collect(), final_step: final_step.unwrap_or(updater.started_step) }
}

fn create_streams<'a>(options: &LoadOptions, step: &'a AtomicU64) -> Result<Vec<GeneratedStream<'a>>, LoadError> {
    let session_count = options.count_sessions();
    let stream_count = options.run.get_submit_thread_count(session_count);
    let create_stream = |stream_index: usize| {
        let client_count = (session_count - stream_index).div_ceil(stream_count) as u32;
        let rate = options.traffic.rate * f64::from(client_count) / session_count as f64;
        let traffic = Traffic::new(
            options.list,
            &TrafficOptions { rate, ..options.traffic.clone() },
            stream_index,
            client_count,
        )?;
        let (list, probe_offset, answers) = (options.list, Duration::ZERO, AnswerCounts::default());
        Ok(GeneratedStream { list, traffic, stream_index, stream_count, step, probe_offset, answers })
    };
    (0..stream_count).map(create_stream).collect()
}
