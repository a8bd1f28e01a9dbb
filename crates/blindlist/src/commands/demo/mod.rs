//! `demo`: a cluster of profile `fleet` through an update and a crash, with every answer and the traffic checked.

mod traffic;

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use blindlist_api::ProcessName;
use blindlist_api::agent_api::CheckStream;
use blindlist_api::publisher_api::PublishOptions;
use blindlist_client::{CheckReport, CheckResult, Match};
use blindlist_deploy::config::WorkerSection;
use blindlist_launcher::synthetic::{DetailSizes, get_synthetic_expression};
use blindlist_launcher::{ClusterOptions, InitialList, LOOPBACK_DATAGRAM_SIZE, LocalCluster};
use blindlist_protocol::{DeploymentSpec, NodeId, Operator, Profile, Role};
use blindlist_runtime::count_cpus;
use blindlist_service::signals::watch_interrupts;
use blindlist_table::{Change, Record, ThreatType};
use blindlist_url::hash_expression;

use self::traffic::TrafficMeter;
use super::check::describe_report;
use crate::machine::select_backend;
use crate::output::{print_line, print_progress};

const TIMEOUT: Duration = Duration::from_secs(180);
const ADDED_EXPRESSION: &str = "new-lure.example/login";
/// The index of the synthetic record that the update removes.
const REMOVED_INDEX: u64 = 1;
/// Far shorter than the profile's, because a client gets one record per tick.
const TICK_MS: u32 = 500;
const SPARE_RECORD_COUNT: u64 = 1000;
/// The URLs that are checked in each phase besides those shown.
const LISTED_COUNT: u64 = 4;
const UNLISTED_COUNT: u64 = 996;

#[derive(clap::Args)]
pub struct Arguments {
    /// The workers' scan kernel [default: the fastest that the CPU supports]
    #[arg(long, value_name = "NAME")]
    backend: Option<String>,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let interrupt_flag = watch_interrupts()?;
    let backend = select_backend(arguments.backend.as_deref())?;
    let record_count = (5000 * count_cpus() as u64).min(100_000);
    let mut spec = DeploymentSpec::with_load(Profile::Fleet, record_count + SPARE_RECORD_COUNT, TICK_MS, 1, 1)?;
    spec.set_stripe_count(Profile::Fleet, Profile::Fleet.get_default_stripe_count())?;
    spec.settings.datagram_size = LOOPBACK_DATAGRAM_SIZE;
    let directory =
        tempfile::Builder::new().prefix("blindlist-demo-").tempdir().context("cannot create a temporary directory")?;
    let worker = WorkerSection { threads: None, backend: arguments.backend };
    let options = ClusterOptions {
        initial_list: InitialList::Synthetic(record_count, DetailSizes::Short),
        worker,
        ..ClusterOptions::default()
    };
    let mut cluster = LocalCluster::create(directory.path(), &spec, options)?;
    cluster.stop_on_drop();
    cluster.set_interrupt_flag(interrupt_flag);

    print_line(format_args!(
        "Two operators serve {record_count} records from {} processes on {} CPUs, with the {backend} kernel.\n\
         In profile fleet, the agent's prefilter answers unlisted URLs at once. For the others it sends one private\n\
         lookup, real or dummy, in every tick: here {TICK_MS} ms, and {} s in a real deployment.",
        cluster.get_process_names().len(),
        count_cpus(),
        Profile::Fleet.get_default_load().tick_ms / 1000,
    ))?;
    print_progress("starting the cluster");
    cluster.start_all()?;
    cluster.wait_until_ready(TIMEOUT)?;
    // The responses to the first slots follow them by up to a deadline.
    let start = Instant::now();
    cluster.wait_until(TIMEOUT, || Ok((start.elapsed() < spec.create_link_profile().deadline()).then(String::new)))?;
    run_phases(&cluster, record_count, spec.create_link_profile().request_interval())?;
    cluster.stop_all()?;
    print_line("\nEvery answer was correct, none was refused, and the traffic did not change.")?;
    Ok(ExitCode::SUCCESS)
}

fn run_phases(cluster: &LocalCluster, record_count: u64, request_interval: Duration) -> Result<()> {
    let killed_worker = NodeId::new(Operator::A, Role::Worker, 0);
    let mut meter = TrafficMeter::new(cluster, killed_worker.into(), request_interval);
    let version = cluster.get_status().saved_version.unwrap_or_default();
    let mut list = List { cluster, record_count, version, is_updated: false };
    meter.measure_phase("idle", || Ok(()))?;

    print_line("\n1. Check listed and unlisted URLs.")?;
    meter.measure_phase("checking", || list.check_urls())?;

    print_line(format_args!("\n2. Add {ADDED_EXPRESSION} and remove {}.", get_synthetic_expression(REMOVED_INDEX)))?;
    meter.measure_phase("updating", || list.publish_update().and_then(|()| list.check_urls()))?;

    print_line(format_args!("\n3. Kill {killed_worker} with SIGKILL."))?;
    meter.measure_phase("worker killed", || {
        cluster.kill_process(killed_worker).map_err(Into::into).and_then(|()| list.check_urls())
    })?;

    print_line(format_args!("\n4. Compare the traffic of these phases (servers: all but {killed_worker})."))?;
    meter.print_comparison()
}

/// What the cluster is expected to serve.
struct List<'a> {
    cluster: &'a LocalCluster,
    record_count: u64,
    version: u64,
    is_updated: bool,
}

impl List<'_> {
    fn publish_update(&mut self) -> Result<()> {
        let changes = [
            Change::Upsert(create_added_record()),
            Change::Delete(DetailSizes::Short.create_record(REMOVED_INDEX).hash()),
        ];
        self.version =
            self.cluster.publish(&changes, PublishOptions { timeout: TIMEOUT, ..PublishOptions::default() })?.version;
        self.is_updated = true;
        print_line(format_args!("   Both operators have saved version {}.", self.version))?;
        Ok(self.cluster.wait_for_agent_version(self.version, TIMEOUT)?)
    }

    /// Returns URLs, each with the expression and the record that must match it.
    fn create_cases(&self) -> Vec<(String, Option<(String, Record)>)> {
        let create_listed_case = |index, path| {
            let expression = get_synthetic_expression(index);
            let is_listed = !(self.is_updated && index == REMOVED_INDEX);
            (
                format!("https://{expression}{path}"),
                is_listed.then(|| (expression, DetailSizes::Short.create_record(index))),
            )
        };
        let added_entry = self.is_updated.then(|| (ADDED_EXPRESSION.to_owned(), create_added_record()));
        let mut cases = vec![
            create_listed_case(0, "files/setup.exe"),
            create_listed_case(REMOVED_INDEX, ""),
            (format!("https://{ADDED_EXPRESSION}"), added_entry),
            ("https://www.example.org/news".to_owned(), None),
        ];
        cases.extend(
            (1..=LISTED_COUNT).map(|step| create_listed_case((self.record_count - 1) * step / LISTED_COUNT, "")),
        );
        cases.extend((0..UNLISTED_COUNT).map(|index| (format!("https://unlisted-{index}.example/"), None)));
        cases
    }

    fn check_urls(&self) -> Result<()> {
        let cases = self.create_cases();
        let socket = self.cluster.get_api_socket(ProcessName::Agent);
        let reports: Vec<_> = CheckStream::from_urls(&socket, cases.iter().map(|case| case.0.as_str())).collect();
        ensure!(reports.len() == cases.len(), "{} results for {} URLs", reports.len(), cases.len());
        let shown_count = cases.len() - (LISTED_COUNT + UNLISTED_COUNT) as usize;
        reports[..shown_count]
            .iter()
            .try_for_each(|report| print_line(format_args!("   {}", describe_report(report))))?;
        for ((url, entry), actual) in cases.into_iter().zip(reports) {
            let version = self.version;
            let result = entry.map_or(CheckResult::NotListed { version }, |(expression, record)| {
                let threat_type = record.threat_type().expect("the demo lists only threats");
                let found = Match { expression, threat_type, detail: record.detail().to_owned() };
                CheckResult::Listed { version, matches: vec![found] }
            });
            let expected = CheckReport::new(url, &result);
            ensure!(
                actual == expected,
                "got `{}`; expected `{}`",
                describe_report(&actual),
                describe_report(&expected)
            );
        }
        print_line(format_args!("   These and {} more answers match the list.", LISTED_COUNT + UNLISTED_COUNT))
    }
}

fn create_added_record() -> Record {
    Record::new(hash_expression(ADDED_EXPRESSION), ThreatType::Phishing, "added by the demo")
        .expect("the detail is short")
}
