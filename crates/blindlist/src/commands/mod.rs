//! The subcommands. Each module has an `Arguments` type and a `run` function.

mod explain;

use std::process::ExitCode;

use anyhow::Result;
use clap::Subcommand;

#[derive(Subcommand)]
pub enum Command {
    /// Print the canonical form and the expressions of a URL, offline
    Explain(explain::Arguments),
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Self::Explain(arguments) => explain::run(arguments),
        }
    }
}
