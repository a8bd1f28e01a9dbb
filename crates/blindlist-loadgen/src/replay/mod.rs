//! `replay`: a workload against real processes, with its history and the verification of that history.

mod cluster;
mod faults;
mod stream;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use blindlist_api::publisher_api::{PublishOptions, SizeOverrides};
use blindlist_deploy::config::read_toml;
use blindlist_launcher::LocalCluster;
use blindlist_protocol::{DeploymentSpec, Operator, Profile};
use blindlist_runtime::read_clock;
use serde::Serialize;

use self::faults::FaultInjector;
use self::stream::RowStream;
use crate::clock::{RunClock, sleep_for};
use crate::error::{check_input, wrap_file_error};
use crate::history::{Event, HistoryFile};
use crate::limits::DEFAULT_MAX_SHARE;
use crate::options::parse_share;
use crate::outputs::check_output_paths;
use crate::runner::Runner;
use crate::sessions::SessionPool;
use crate::updater::Updater;
use crate::verify::{export_version, is_list_after_source};
use crate::workload::Workload;
use crate::{
    ExportFunction, LoadError, Measurement, Milliseconds, RunOptions, Verdict, Verification, VerifyOptions, Violation,
};

/// Returns why this machine cannot run a local cluster with the given spec, if it cannot.
pub type CheckSpec = fn(&DeploymentSpec) -> Result<(), String>;

/// The parameters of a replay other than the profile.
#[derive(Clone, Debug, clap::Args)]
pub struct ReplayOptions {
    /// The workload directory
    pub workload_dir: PathBuf,
    /// Write the history to this file
    #[arg(long, value_name = "FILE")]
    pub history: PathBuf,
    /// Give the local cluster a prefilter
    #[arg(long)]
    pub prefilter: bool,
    /// Create the local cluster in this new directory and keep its files [default: a temporary directory]
    #[arg(long, value_name = "DIR", conflicts_with = "client_config")]
    pub cluster_dir: Option<PathBuf>,
    /// First port of the local cluster [default: a free range]
    #[arg(long, conflicts_with = "client_config")]
    pub base_port: Option<u16>,
    /// Replace the list behind --publisher-socket even if its size falls by a large amount
    #[arg(long)]
    pub allow_shrink: bool,
    /// Replace the list behind --publisher-socket even if its size rises by a large amount
    #[arg(long)]
    pub allow_growth: bool,
    /// Fail above this share of slots that are not on time [default: the value in workload.json, or 0.001]
    #[arg(long, value_parser = parse_share)]
    pub max_missed_slot_share: Option<f64>,
    /// The sessions, and the deployment if it is not local.
    #[command(flatten)]
    pub run: RunOptions,
    /// The clients to run, and the limits of the verification.
    #[command(flatten)]
    pub verify: VerifyOptions,
}

/// The output of a replay.
#[derive(Debug, Serialize)]
pub struct ReplaySummary {
    wrong_answers: u64,
    #[serde(flatten)]
    measurement: Measurement,
    faults_applied: usize,
    unexpected_exits: Vec<String>,
    verification: Verification,
    /// Whether the run succeeded.
    #[serde(flatten)]
    pub verdict: Verdict,
}

/// Runs the workload of `options`. A local cluster has the topology of `profile` and is stopped in every case.
///
/// The output files and a remote deployment's list are replaced only after every input has been accepted.
pub fn run_replay(
    options: &ReplayOptions,
    profile: Profile,
    check_spec: CheckSpec,
    interrupt: &Arc<AtomicBool>,
) -> Result<ReplaySummary, LoadError> {
    let mut workload = Workload::read(&options.workload_dir)?;
    let client_count = workload.settings.client_count;
    let clients = options.verify.client_range.clone().unwrap_or(0..client_count);
    check_input(
        clients.end <= client_count,
        format_args!("--client-range is {clients:?}; client_count is {client_count}"),
    )?;
    RunClock::new_before_start(options.run.start_unix_ms)?;
    let inputs = workload.list_paths(&options.workload_dir).into_iter().chain(options.run.client_config.clone());
    check_output_paths([&options.history].into_iter().chain(&options.run.series), inputs)?;

    let temporary_directory = tempfile::Builder::new().prefix("blindlist-replay-").tempdir();
    let temporary_directory = temporary_directory.map_err(wrap_file_error("write to", &std::env::temp_dir()))?;
    let directory = options.cluster_dir.as_deref().unwrap_or(temporary_directory.path());
    let mut run = options.run.clone();
    let mut cluster = None;
    let config = if let Some(path) = &options.run.client_config {
        if !workload.faults.is_empty() {
            tracing::warn!("faults.csv is ignored, because the deployment is not local");
        }
        read_toml(path)?
    } else {
        let spec = cluster::create_spec(&workload, profile, options)?;
        check_spec(&spec).map_err(LoadError::InvalidInput)?;
        let cluster = cluster.insert(cluster::start_cluster(directory, &workload, &spec, options, interrupt)?);
        run.publisher_socket = Some(cluster.get_api_socket(cluster.find_publisher()));
        run.filter_source = Some(cluster.get_filter_directory().display().to_string());
        cluster.read_client_config()?
    };
    let generation = config.trust.generation.get_unverified();
    workload.settings.freshness_ms.get_or_insert(generation.freshness_ms);

    // The pool validates the client configuration, so it starts before the updater replaces the list.
    let mut pool = SessionPool::new(&config, clients.len(), &run)?;
    pool.create_session_starter()(clients.len());
    let list =
        (cluster.is_none() || !workload.sources[0].exceptions.is_empty()).then_some(&workload.sources[0].changes[..]);
    let overrides = PublishOptions {
        size_overrides: Some(SizeOverrides { allow_shrink: options.allow_shrink, allow_growth: options.allow_growth }),
        hold_popular_sites: cluster.is_none(),
        ..PublishOptions::default()
    };
    let exceptions = workload.sources.iter().flat_map(|source| source.exceptions.clone()).collect();
    let connect =
        |socket_path| Updater::connect(socket_path, 0, list, exceptions, overrides, run.get_timeout(), interrupt);
    let mut updater = run.publisher_socket.clone().map(connect).transpose()?;
    if let Some((updater, cluster)) = updater.as_mut().zip(cluster.as_ref()) {
        updater.cluster = Some(LocalCluster::open(cluster.directory())?);
    }
    let min_version = updater.as_ref().and_then(Updater::get_newest_version).unwrap_or(1);
    pool.wait_until_ready(min_version, None, &run, interrupt)?;
    let clock = RunClock::new_before_start(run.start_unix_ms)?;
    let history = HistoryFile::create(&options.history)?;
    let runner = Runner { options: &run, clock, duration: workload.get_duration(), interrupt };
    let replay = Replay { workload: &workload, cluster: cluster.as_ref(), runner, updater, history };
    replay.run_and_verify(pool, clients, options)
}

/// A replay whose servers and clients are ready.
struct Replay<'a> {
    workload: &'a Workload,
    cluster: Option<&'a LocalCluster>,
    runner: Runner<'a>,
    updater: Option<Updater>,
    history: HistoryFile,
}

impl Replay<'_> {
    fn run_and_verify(
        mut self,
        pool: SessionPool,
        clients: Range<u32>,
        options: &ReplayOptions,
    ) -> Result<ReplaySummary, LoadError> {
        let (workload, cluster, runner, interrupt) = (self.workload, self.cluster, self.runner, self.runner.interrupt);
        let timeouts = (0..pool.len()).filter_map(|index| Some(pool.get_active_checker(index)?.get_check_timeout()));
        let verify_options = VerifyOptions {
            stripes: Some(pool.link_profile().stripe_count),
            check_timeout_ms: options
                .verify
                .check_timeout_ms
                .or(timeouts.min().map(|timeout| timeout.as_millis() as u32)),
            ..options.verify.clone()
        };
        let count = runner.options.get_submit_thread_count(clients.len());
        let create_stream =
            |index| RowStream::new(&workload.lookups, clients.clone(), (index, count), self.history.create_writer());
        let mut streams: Vec<_> = (0..count).map(create_stream).collect();
        let updates = workload.sources[1..].iter().map(|source| (source.offset, source.changes.clone()));
        let inject_faults = |stop: &AtomicBool| {
            let log = cluster.map(|cluster| FaultInjector::new(cluster).run(&workload.faults, runner.clock, stop));
            Ok(log.transpose()?.unwrap_or_default())
        };
        let result = runner.run_workload(pool, &mut streams, self.updater.as_mut(), updates, inject_faults);
        let result = result.and_then(|(counts, faults)| {
            let measurement = counts.create_measurement().filter(|_| !interrupt.load(Ordering::Relaxed));
            Ok((measurement.ok_or(LoadError::Interrupted)?, faults))
        });
        let mut first_answers = BTreeMap::new();
        for (version, offset) in streams.into_iter().flat_map(|stream| stream.first_answers) {
            first_answers
                .entry(version)
                .and_modify(|first: &mut Duration| *first = offset.min(*first))
                .or_insert(offset);
        }

        // Stores that a fault has just wiped may still be catching up.
        let deadline = read_clock().time + runner.options.get_timeout();
        let export = self.cluster.filter(|_| result.is_ok()).map(|cluster| {
            move |operator, version| loop {
                let records = export_version(cluster, operator, version);
                if records.is_ok() || read_clock().time > deadline || !sleep_for(Duration::from_millis(250), interrupt)
                {
                    break records;
                }
            }
        });
        let export = export.as_ref().map(|export| export as &ExportFunction);
        let is_complete = self.write_saved_events(&first_answers, export);
        self.history.close()?;
        let (measurement, faults) = result?;
        tracing::info!("verifying the history");
        let paths = std::slice::from_ref(&options.history);
        let verification = crate::verify_history(workload, paths, &verify_options, !is_complete, export)?;
        if interrupt.load(Ordering::Relaxed) {
            return Err(LoadError::Interrupted);
        }
        let mut verdict = verification.create_verdict();
        verdict.require_zero("the count of unexpected_exits", faults.unexpected_exits.len() as u64);
        let max_missed_share = options.max_missed_slot_share.or(workload.settings.max_missed_slot_share);
        measurement.check_slots(max_missed_share.unwrap_or(DEFAULT_MAX_SHARE), &mut verdict);
        Ok(ReplaySummary {
            verdict,
            wrong_answers: verification.get_count(Violation::WrongAnswer),
            measurement,
            faults_applied: faults.applied_count,
            unexpected_exits: faults.unexpected_exits,
            verification,
        })
    }

    /// Writes a `saved` event for each version whose source is known. Returns whether that is every version.
    fn write_saved_events(&self, first_answers: &BTreeMap<u64, Duration>, export: Option<&ExportFunction>) -> bool {
        let mut writer = self.history.create_writer();
        let mut write_event = |version, source_index: usize, offset| {
            let source = &self.workload.sources[source_index].name;
            writer.write_event(&Event::Saved { version, source, time_ms: Milliseconds(offset) });
        };
        let Some(updater) = &self.updater else {
            let has_no_updates = self.workload.sources.len() == 1;
            first_answers
                .iter()
                .filter(|_| has_no_updates)
                .for_each(|(&version, &offset)| write_event(version, 0, offset));
            return has_no_updates && !first_answers.is_empty();
        };
        let mut is_complete = true;
        for (&version, record) in &updater.versions {
            let (first, last) = (*record.steps.start() as usize, *record.steps.end() as usize);
            let source_index = (first == last).then_some(first).or_else(|| {
                let records = export?(Operator::A, version).ok()?;
                Some(if is_list_after_source(self.workload, first, &records) { first } else { last })
            });
            // A client names only versions whose certificate it has verified, and may see one before the updater.
            let answer_offsets = first_answers.range(version..).map(|(_, &offset)| offset);
            let offset = answer_offsets.fold(self.runner.clock.get_offset(record.time), Duration::min);
            source_index.inspect(|&source_index| write_event(version, source_index, offset));
            is_complete &= source_index.is_some();
        }
        is_complete
    }
}
