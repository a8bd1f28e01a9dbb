//! The subcommands for tests and benchmarks, which need the feature `tools`.

use std::process::ExitCode;

use anyhow::Result;

use super::{audit, cluster, demo, workloads};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a cluster sized to this machine, check URLs through an update and a worker crash, and stop
    Demo(demo::Arguments),
    /// Run all roles as background processes
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Write a seeded workload directory
    Workload(workloads::WorkloadArguments),
    /// Run a workload with real clients and servers, and record and verify its history
    Replay(workloads::ReplayArguments),
    /// Check recorded histories against their workload
    VerifyHistory(workloads::VerifyArguments),
    /// Run many client sessions with generated checks against a deployment, and verify their answers
    Load(blindlist_loadgen::LoadOptions),
    /// Verify and summarize the records of all processes of one load run
    MergeLoad(blindlist_loadgen::MergeOptions),
    /// Check packet captures for constant traffic
    Audit(audit::Arguments),
}

pub fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Demo(arguments) => demo::run(arguments),
        Command::Cluster(command) => cluster::run(command),
        Command::Workload(arguments) => workloads::run_workload(arguments),
        Command::Replay(arguments) => workloads::run_replay(arguments),
        Command::VerifyHistory(arguments) => workloads::run_verify_history(arguments),
        Command::Load(options) => workloads::run_load(options),
        Command::MergeLoad(options) => workloads::run_merge_load(options),
        Command::Audit(arguments) => audit::run(arguments),
    }
}
