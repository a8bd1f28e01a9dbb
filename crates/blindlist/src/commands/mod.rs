//! The subcommands. Each module has an `Arguments` type and a `run` function.

mod allow;
#[cfg(feature = "tools")]
mod audit;
mod bench;
mod check;
#[cfg(feature = "tools")]
mod cluster;
#[cfg(feature = "tools")]
mod demo;
mod explain;
mod export;
mod extension;
mod feed_state_file;
mod feeds;
mod init;
mod node_reports;
mod plan;
mod publish;
mod publisher_client;
mod resize;
mod rollback;
mod rolling_restart;
mod search;
mod selection;
mod spec;
mod status;
#[cfg(feature = "tools")]
mod tools;
mod versions;
#[cfg(feature = "tools")]
mod workloads;

use std::process::ExitCode;

use anyhow::Result;
use clap::Subcommand;

use crate::roles;

#[derive(Subcommand)]
pub enum Command {
    #[cfg(feature = "tools")]
    #[command(flatten)]
    Tools(tools::Command),
    /// Check URLs through the running agent
    Check(check::Arguments),
    /// Replace or update the list
    Publish(publish::Arguments),
    /// Publish a new version with the contents of an earlier one
    Rollback(rollback::Arguments),
    /// Unlist false positives, and keep them unlisted whatever the feeds say
    Allow(allow::Arguments),
    /// Print the entries on a host or below it, with their sources
    Search(search::Arguments),
    /// Show which feeds list a URL, and resolve faults of the watched feed directory
    #[command(subcommand)]
    Feeds(feeds::Command),
    /// Change the capacity of a running deployment, or the tick or stripes of a local cluster
    Resize(resize::Arguments),
    /// List and compare the saved versions
    #[command(subcommand)]
    Versions(versions::Command),
    /// Print the records of a saved version
    Export(export::Arguments),
    /// Print the canonical form and the expressions of a URL, offline
    Explain(explain::Arguments),
    /// Compute the machines, topology and bandwidth for a number of online clients
    Plan(plan::Arguments),
    /// Install the browser extension, or connect it to an agent
    #[command(subcommand)]
    Extension(extension::Command),
    /// Measure this machine
    #[command(subcommand)]
    Bench(bench::Command),
    /// Create the keys and the configuration of one party of a real deployment
    Init(init::Arguments),
    /// Show every node, and whether it is safe to restart
    Status(status::Arguments),
    /// Restart one host after another, each as soon as it is safe to stop
    RollingRestart(rolling_restart::Arguments),
    /// Run a server in the foreground, in the role that its secret file is delegated to
    Node(roles::NodeArguments),
    /// Run a frontend in the foreground
    Frontend(roles::NodeArguments),
    /// Run a worker in the foreground
    Worker(roles::WorkerArguments),
    /// Run a store in the foreground
    Store(roles::NodeArguments),
    /// Run a publisher in the foreground
    Publisher(roles::NodeArguments),
    /// Run an agent in the foreground
    Agent(blindlist_agent::Arguments),
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        let succeed = |()| ExitCode::SUCCESS;
        match self {
            #[cfg(feature = "tools")]
            Self::Tools(command) => tools::run(command),
            Self::Check(arguments) => check::run(arguments),
            Self::Publish(arguments) => publish::run(arguments),
            Self::Rollback(arguments) => rollback::run(arguments).map(succeed),
            Self::Search(arguments) => search::run(arguments).map(succeed),
            Self::Allow(arguments) => allow::run(arguments).map(succeed),
            Self::Feeds(command) => feeds::run(command),
            Self::Resize(arguments) => resize::run(arguments).map(succeed),
            Self::Versions(command) => versions::run(command).map(succeed),
            Self::Export(arguments) => export::run(arguments),
            Self::Explain(arguments) => explain::run(arguments),
            Self::Plan(arguments) => plan::run(arguments),
            Self::Extension(command) => extension::run(command),
            Self::Bench(command) => bench::run(command),
            Self::Init(arguments) => init::run(arguments),
            Self::Status(arguments) => status::run(arguments),
            Self::RollingRestart(arguments) => rolling_restart::run(arguments),
            Self::Node(arguments) => roles::run_node(arguments).map(succeed),
            Self::Frontend(arguments) => roles::run_frontend(arguments).map(succeed),
            Self::Worker(arguments) => roles::run_worker(arguments).map(succeed),
            Self::Store(arguments) => roles::run_store(arguments).map(succeed),
            Self::Publisher(arguments) => roles::run_publisher(arguments).map(succeed),
            Self::Agent(arguments) => blindlist_agent::run_agent(arguments).map(succeed),
        }
    }
}
