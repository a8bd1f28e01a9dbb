//! The `blindlist` command line. `docs/commands.md` describes every command.

mod agent;
mod capacity;
mod commands;
mod import;
mod machine;
mod output;
mod roles;
mod service;
mod signals;

use std::io::IsTerminal;
use std::process::ExitCode;

use clap::Parser;

/// The exit code of a usage error or a failure. clap uses the same, and `check` reserves 1 and 3 for results.
const ERROR_EXIT_CODE: u8 = 2;
/// The exit code that a shell reports for a process that `SIGPIPE` ended.
const CLOSED_OUTPUT_EXIT_CODE: u8 = 141;

/// Private blocklist lookups through two independent operators.
#[derive(Parser)]
#[command(name = "blindlist", version)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let level = std::env::var("BLINDLIST_LOG").ok().and_then(|level| level.parse().ok());
    tracing_subscriber::fmt()
        .with_writer(std::io::stderr)
        .with_ansi(std::io::stderr().is_terminal())
        .with_max_level(level.unwrap_or(tracing::Level::INFO))
        .with_target(false)
        .log_internal_errors(false)
        .init();
    arguments.command.run().unwrap_or_else(|error| {
        if error.is::<output::ClosedOutput>() {
            return CLOSED_OUTPUT_EXIT_CODE.into();
        }
        output::print_progress(format_args!("error: {error:#}"));
        ERROR_EXIT_CODE.into()
    })
}
