//! `resize`: a version with the same list in a table of another capacity.

use anyhow::Result;
use blindlist_api::publisher_api::{Command, TableSize, send_command};
use serde::Serialize;

use super::publisher_client::{PublisherArguments, Summary};
use crate::output::{print_json, print_progress};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    publisher: PublisherArguments,
    /// Report the effect without writing a version
    #[arg(long)]
    dry_run: bool,
    /// The new capacity of the list
    #[arg(long, value_name = "COUNT")]
    max_records: u64,
}

#[derive(Serialize)]
struct Report {
    version: u64,
    #[serde(flatten)]
    size: TableSize,
}

pub fn run(Arguments { publisher, dry_run, max_records }: Arguments) -> Result<()> {
    let client = publisher.find_publisher()?;
    #[cfg(feature = "tools")]
    let cluster = publisher.dir.as_deref().map(crate::launcher::LocalCluster::open).transpose()?;
    #[cfg(feature = "tools")]
    if let Some(cluster) = &cluster {
        crate::machine::check_memory(&cluster.read_spec()?, max_records)?;
    }
    if !dry_run {
        print_progress("waiting for both operators to save the new table; Ctrl-C may not withdraw it");
    }
    let version = send_command(&client.socket, &Command::Resize { max_records, dry_run }, client.timeout)?;
    let size = TableSize { max_records, ..client.read_table_size()? };
    #[cfg(feature = "tools")]
    if let Some(cluster) = cluster.filter(|_| !dry_run) {
        print_progress(format_args!("version {version} is saved; waiting until checks use it"));
        cluster.wait_for_agent_version(version, client.timeout)?;
    }
    print_json(&Summary { result: Report { version, size }, dry_run })
}
