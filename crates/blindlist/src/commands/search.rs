//! `search`: the entries on a host or below it.

use anyhow::Result;
use blindlist_api::publisher_api::Command;
use blindlist_sources::SearchResult;

use super::publisher_client::PublisherArguments;
use crate::output::{print_json, print_progress};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    publisher: PublisherArguments,
    /// A host, perhaps with the start of a path
    #[arg(value_name = "HOST")]
    host: String,
}

pub fn run(Arguments { publisher, host }: Arguments) -> Result<()> {
    let SearchResult { entries, unsearchable_count } = publisher.run_query(&Command::Search { host })?;
    if unsearchable_count > 0 {
        print_progress(format_args!("warning: {}", describe_unsearchable_entries(unsearchable_count)));
    }
    entries.iter().try_for_each(print_json)
}

pub fn describe_unsearchable_entries(count: u64) -> String {
    format!(
        "{count} listed entries came as bare hashes, or from an earlier release, and cannot be searched until their \
         feeds or files are imported again"
    )
}
