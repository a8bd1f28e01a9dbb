//! `resize`: a version with the same list in a table of another layout, and on a cluster another link profile.

use anyhow::{Result, ensure};
use blindlist_api::publisher_api::{Command, TableSize, send_command};
use blindlist_protocol::ProfileChange;
use serde::Serialize;

use super::publisher_client::{PublisherArguments, Summary};
use crate::output::{print_json, print_progress};

/// The values of a new link profile.
#[derive(clap::Args)]
pub struct ProfileArguments {
    /// The new time between two requests of a client
    #[arg(long, value_name = "MS")]
    tick_ms: Option<u32>,
    /// The new number of stripes: 1, or 4 with located slots
    #[arg(long, value_name = "N")]
    stripes: Option<u8>,
    /// The new depth of the largest table; each level doubles the limit of --max-records
    #[arg(long, value_name = "N")]
    max_depth: Option<u32>,
}

impl ProfileArguments {
    pub fn create_change(&self) -> ProfileChange {
        ProfileChange { request_interval_ms: self.tick_ms, stripe_count: self.stripes, max_depth: self.max_depth }
    }
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    publisher: PublisherArguments,
    /// Report the effect without changing anything
    #[arg(long)]
    dry_run: bool,
    /// The new capacity of the list
    #[arg(long, value_name = "COUNT")]
    max_records: Option<u64>,
    #[command(flatten)]
    profile: ProfileArguments,
}

#[derive(Serialize)]
struct Report {
    version: u64,
    #[serde(flatten)]
    size: TableSize,
    /// Only a cluster has the files that state it.
    #[serde(skip_serializing_if = "Option::is_none")]
    tick_ms: Option<u32>,
}

pub fn run(Arguments { publisher, dry_run, max_records, profile }: Arguments) -> Result<()> {
    let (client, change) = (publisher.find_publisher()?, profile.create_change());
    #[cfg(feature = "tools")]
    if let Some(directory) = &publisher.dir {
        let cluster = crate::launcher::LocalCluster::open(directory)?;
        let resize = cluster.plan_resize(max_records, change, client.timeout)?;
        crate::machine::check_memory(&cluster.read_spec()?, resize.size.max_records)?;
        let version = if dry_run { resize.saved_version } else { resize.run(&|step| print_progress(step))? };
        let result = Report { version, size: resize.size, tick_ms: Some(resize.link_profile.request_interval_ms) };
        return print_json(&Summary { result, dry_run });
    }
    ensure!(
        change == ProfileChange::default(),
        "--tick-ms, --stripes and --max-depth need --dir; on a site, begin with `init link-profile`"
    );
    if !dry_run {
        print_progress("waiting for both operators to save the new table; Ctrl-C may not withdraw it");
    }
    let version = send_command(&client.socket, &Command::Resize { max_records, dry_run }, client.timeout)?;
    let size = client.read_table_size()?;
    let size = TableSize { max_records: max_records.unwrap_or(size.max_records), ..size };
    print_json(&Summary { result: Report { version, size, tick_ms: None }, dry_run })
}
