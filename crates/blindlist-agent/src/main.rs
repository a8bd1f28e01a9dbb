//! `blindlist agent` as a program of its own, without the servers and the tools.

#![forbid(unsafe_code)]

use clap::Parser;

/// Shares one client of a private blocklist service among local programs.
#[derive(Parser)]
#[command(name = "blindlist-agent", version)]
struct Command {
    #[command(flatten)]
    arguments: blindlist_agent::Arguments,
}

fn main() -> anyhow::Result<()> {
    let Command { arguments } = Command::parse();
    let _log_guard = blindlist_service::start_queued_logging();
    blindlist_agent::run_agent(arguments)
}
