//! `workload`, `replay`, `verify-history`, `load` and `merge-load`. `docs/workloads.md` describes them.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use blindlist_launcher::LocalCluster;
use blindlist_loadgen::workload::{Workload, WorkloadOptions, write_workload};
use blindlist_loadgen::{
    ExportFunction, LoadOptions, MergeOptions, ReplayOptions, Verdict, VerifyOptions, export_version, verify_history,
};
use blindlist_protocol::DeploymentSpec;
use blindlist_runtime::count_cpus;
use blindlist_scan::Backend;
use serde::Serialize;

use super::spec::ProfileArgument;
use crate::capacity::{check_link_cpus, find_scan_shortfall};
use crate::machine::check_memory;
use crate::output::{print_json, print_progress};
use blindlist_service::signals::watch_interrupts;

#[derive(clap::Args)]
pub struct WorkloadArguments {
    /// The new workload directory
    output_directory: PathBuf,
    #[command(flatten)]
    options: WorkloadOptions,
}

#[derive(clap::Args)]
pub struct ReplayArguments {
    /// The topology of the local cluster
    #[arg(long, value_enum, default_value = "small")]
    profile: ProfileArgument,
    #[command(flatten)]
    options: ReplayOptions,
}

#[derive(clap::Args)]
pub struct VerifyArguments {
    /// The workload directory
    workload_dir: PathBuf,
    /// The history files of one run
    #[arg(required = true)]
    history: Vec<PathBuf>,
    /// Also compare the exports of both operators in this cluster directory
    #[arg(long)]
    dir: Option<PathBuf>,
    #[command(flatten)]
    options: VerifyOptions,
}

pub fn run_workload(arguments: WorkloadArguments) -> Result<ExitCode> {
    write_workload(&arguments.output_directory, &arguments.options)?;
    Ok(ExitCode::SUCCESS)
}

pub fn run_replay(arguments: ReplayArguments) -> Result<ExitCode> {
    let (profile, interrupt) = (arguments.profile.into(), watch_interrupts()?);
    let check_spec = |spec: &_| check_machine(spec).map_err(|error| format!("{error:#}"));
    let summary = blindlist_loadgen::run_replay(&arguments.options, profile, check_spec, &interrupt)?;
    print_summary(&summary, &summary.verdict)
}

pub fn run_verify_history(arguments: VerifyArguments) -> Result<ExitCode> {
    let workload = Workload::read(&arguments.workload_dir)?;
    let cluster = arguments.dir.as_deref().map(LocalCluster::open).transpose()?;
    let export = cluster.map(|cluster| move |operator, version| export_version(&cluster, operator, version));
    let export = export.as_ref().map(|export| export as &ExportFunction);
    let verification = verify_history(&workload, &arguments.history, &arguments.options, false, export)?;
    print_summary(&verification, &verification.create_verdict())
}

pub fn run_load(options: LoadOptions) -> Result<ExitCode> {
    let summary = blindlist_loadgen::run_load(&options, &*watch_interrupts()?)?;
    print_summary(&summary, &summary.verdict)
}

pub fn run_merge_load(options: MergeOptions) -> Result<ExitCode> {
    let summary = blindlist_loadgen::merge_load_records(&options)?;
    print_summary(&summary, &summary.verdict)
}

/// Refuses a local cluster that cannot start here. A scan that is too slow only refuses lookups, so it is a warning.
fn check_machine(spec: &DeploymentSpec) -> Result<()> {
    let DeploymentSpec { generation, settings, cell_count, .. } = spec;
    check_memory(spec, generation.max_records)?;
    check_link_cpus(spec, count_cpus())?;
    let worker_count = 2 * cell_count * settings.get_worker_count();
    if let Some(shortfall) = find_scan_shortfall(generation, settings, Backend::detect(), worker_count, count_cpus())? {
        print_progress(format_args!("warning: {shortfall}"));
    }
    Ok(())
}

fn print_summary(summary: &impl Serialize, verdict: &Verdict) -> Result<ExitCode> {
    print_json(summary)?;
    verdict.failures.iter().for_each(|failure| print_progress(format_args!("failed: {failure}")));
    verdict.inconclusive.iter().for_each(|reason| print_progress(format_args!("inconclusive: {reason}")));
    Ok(verdict.get_exit_code().into())
}
