//! `allow`: the publisher's allowlist.

use anyhow::Result;
use blindlist_cluster::publisher_api::Command;

use super::publisher_client::WriteArguments;
use crate::output::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    write: WriteArguments,
    /// Let the feeds list the URLs again, also after a manual delete or a rollback
    #[arg(long)]
    remove: bool,
    /// Print the allowlist, one expression per line
    #[arg(long, conflicts_with_all = ["remove", "urls", "dry_run"])]
    list: bool,
    /// The URLs or hosts that must not be listed
    #[arg(value_name = "URL", required_unless_present = "list")]
    urls: Vec<String>,
}

pub fn run(Arguments { write, remove, list, urls }: Arguments) -> Result<()> {
    if list {
        return write.publisher.run_query::<Vec<String>>(&Command::GetAllowlist)?.iter().try_for_each(print_line);
    }
    write.run_command(
        |dry_run| if remove { Command::Disallow { urls, dry_run } } else { Command::Allow { urls, dry_run } },
    )
}
