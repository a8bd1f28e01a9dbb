//! `audit`: the constant-traffic check of packet captures.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use blindlist_audit::{AuditArgs, AuditOptions, run_audit};
use blindlist_launcher::LocalCluster;
use blindlist_protocol::Role;

#[derive(clap::Args)]
pub struct Arguments {
    /// A cluster directory, for the names of the processes and the frontends' public addresses
    #[arg(long)]
    dir: Option<PathBuf>,
    #[command(flatten)]
    audit: AuditArgs,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let mut options = AuditOptions::default();
    if let Some(directory) = &arguments.dir {
        let cluster = LocalCluster::open(directory)?;
        for name in cluster.get_process_names() {
            let addresses = cluster.get_addresses(name)?;
            options.names.extend(addresses.iter().map(|&address| (address, name.to_string())));
            options.public_addresses.extend(addresses.first().filter(|_| name.has_role(Role::Frontend)));
        }
    }
    Ok(run_audit(&arguments.audit, options, &mut std::io::stdout().lock())?.get_exit_code().into())
}
