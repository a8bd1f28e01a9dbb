//! `allow`: the publisher's allowlist.

use std::time::Duration;

use anyhow::{Result, ensure};
use blindlist_api::publisher_api::{AllowResult, Command, send_audited_command};

use super::publisher_client::{WriteArguments, check_url_arguments};
use super::search::describe_unsearchable_entries;
use crate::output::{escape_text, print_json, print_line, print_progress};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    write: WriteArguments,
    /// Remove the URLs from the allowlist; for other URLs, end a manual delete or a rollback's removal, unless
    /// an earlier --remove has kept it
    #[arg(long)]
    remove: bool,
    /// Print the allowlist, one expression per line
    #[arg(long, conflicts_with_all = ["remove", "urls", "dry_run", "reason"])]
    list: bool,
    /// Succeed although entries that came as bare hashes may be below a host or directory
    #[arg(long, conflicts_with_all = ["remove", "list"])]
    ignore_hash_entries: bool,
    /// Remove the URLs from the allowlist after this time, such as 7d
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration, conflicts_with_all = ["remove", "list"])]
    expires_in: Option<Duration>,
    /// The URLs or hosts that must not be listed
    #[arg(value_name = "URL", required_unless_present = "list")]
    urls: Vec<String>,
}

pub fn run(Arguments { write, remove, list, ignore_hash_entries, expires_in, urls }: Arguments) -> Result<()> {
    if list {
        return write.publisher.run_query::<Vec<String>>(&Command::GetAllowlist)?.iter().try_for_each(print_line);
    }
    check_url_arguments(&urls)?;
    if remove {
        return write.run_command("allow --remove", urls.clone(), &Command::Disallow { urls, dry_run: write.dry_run });
    }
    let (client, dry_run) = (write.publisher.find_publisher()?, write.dry_run);
    let note = write.create_note("allow", urls.clone());
    let command = Command::Allow { urls, dry_run, lifetime_seconds: expires_in.map(|duration| duration.as_secs()) };
    let send = || send_audited_command::<AllowResult>(&client.socket, &command, &note, client.timeout);
    let summary = client.write_version(dry_run, send, |result| result.report)?;
    for expression in &summary.result.details.not_listed {
        print_progress(format_args!(
            "warning: {expression} was not listed. The allowlist does not affect entries for its subdomains or paths; \
             if a URL is blocked, pass that URL"
        ));
    }
    for expression in &summary.result.details.allowed_longer {
        print_progress(format_args!(
            "warning: an earlier `allow` of {expression} lasts longer, and stays; to shorten it, run `allow --remove` first"
        ));
    }
    print_json(&summary)?;
    let AllowResult { still_listed, unsearchable_count, search_error, .. } = summary.result;
    let outcome = if dry_run { "the request would succeed" } else { "the request has succeeded" };
    let mut causes = Vec::from_iter(search_error.map(|error| format!("narrower entries may stay listed: {error}")));
    if unsearchable_count > 0 && !ignore_hash_entries {
        let cause = describe_unsearchable_entries(unsearchable_count);
        causes.push(format!(
            "narrower entries may stay listed: {cause}; pass the blocked URLs, or --ignore-hash-entries"
        ));
    }
    if !still_listed.is_empty() {
        let entries = escape_text(&still_listed.join(" "));
        causes.push(format!(
            "{} narrower entries stay listed; to unlist them, pass them too: {entries}",
            still_listed.len()
        ));
    }
    ensure!(causes.is_empty(), "{outcome}, but {}", causes.join("; and "));
    Ok(())
}
