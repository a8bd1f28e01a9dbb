//! `allow`: the publisher's allowlist.

use anyhow::{Result, bail, ensure};
use blindlist_api::publisher_api::{AllowResult, Command, send_command};

use super::publisher_client::{WriteArguments, check_url_arguments};
use crate::output::{print_json, print_line, print_progress};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    write: WriteArguments,
    /// Remove the URLs from the allowlist; for other URLs, end a manual delete or a rollback's removal, unless
    /// an earlier --remove has kept it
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
    check_url_arguments(&urls)?;
    if remove {
        return write.run_command(|dry_run| Command::Disallow { urls, dry_run });
    }
    let (client, dry_run) = (write.publisher.find_publisher()?, write.dry_run);
    let send = || send_command::<AllowResult>(&client.socket, &Command::Allow { urls, dry_run }, client.timeout);
    let summary = client.write_version(dry_run, send, |result| result.report)?;
    for expression in &summary.result.not_listed {
        print_progress(format_args!(
            "warning: {expression} was not listed. The allowlist does not affect entries for its subdomains or paths; \
             if a URL is blocked, pass that URL"
        ));
    }
    print_json(&summary)?;
    let still_listed = &summary.result.still_listed;
    ensure!(
        still_listed.is_empty(),
        "narrower entries stay listed; to unlist them, pass them too: {}",
        still_listed.join(" ")
    );
    if let Some(error) = &summary.result.search_error {
        bail!("the request has succeeded, but narrower entries may stay listed: {error}");
    }
    Ok(())
}
