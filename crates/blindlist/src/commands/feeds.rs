//! `feeds`: the state of the watched feeds, and the sources of entries.

use std::process::ExitCode;

use anyhow::Result;
use blindlist_api::publisher_api::{self, SourcesStatus};
use blindlist_runtime::read_clock;
use blindlist_sources::{AuditEvent, EntryCounts, EntrySources, FEED_DIRECTORY_NAME, HeldEntry, Override, UrlSources};

use super::publish::SizeArguments;
use super::publisher_client::{PublisherArguments, WriteArguments, check_url_arguments};
use crate::output::{escape_text, print_json, print_line};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show each feed and the held entries; exit code 1 if any needs a person
    Status {
        #[command(flatten)]
        publisher: PublisherArguments,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Show the entries that match URLs, and which feeds list them
    Which {
        #[command(flatten)]
        publisher: PublisherArguments,
        /// Print one JSON object per URL
        #[arg(long)]
        json: bool,
        #[arg(required = true, value_name = "URL")]
        urls: Vec<String>,
    },
    /// Print the manual actions with their time, user and reason, as JSON lines
    Log {
        #[command(flatten)]
        publisher: PublisherArguments,
    },
    /// Accept a feed's held, outdated, rolled back or empty file, or remove the entries of a feed whose file is missing
    Accept {
        #[command(flatten)]
        write: WriteArguments,
        /// The file name of the feed, or feeds.toml for the settings
        feed: String,
    },
    /// List a held entry, which covers the whole of a popular site
    AcceptEntry {
        #[command(flatten)]
        write: WriteArguments,
        /// The entry, such as google.com/
        url: String,
    },
    /// End the effects of rollbacks and replacements, and remove the entries that have no known source
    Reset {
        #[command(flatten)]
        write: WriteArguments,
        #[command(flatten)]
        size: SizeArguments,
    },
    /// Refuse every further change to the list, before `export --feed-state`
    Freeze {
        #[command(flatten)]
        write: WriteArguments,
        /// Accept changes again
        #[arg(long)]
        end: bool,
    },
}

pub fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Status { publisher, json } => {
            let status: SourcesStatus = publisher.run_query(&publisher_api::Command::GetStatus)?;
            if json { print_json(&status) } else { print_status(&status) }?;
            let is_ok = status.report.describe_faults().next().is_none() && status.report.held_entries.is_empty();
            return Ok(u8::from(!is_ok).into());
        }
        Command::Which { publisher, json, urls } => {
            check_url_arguments(&urls)?;
            let results: Vec<UrlSources> = publisher.run_query(&publisher_api::Command::FindSources { urls })?;
            results.iter().try_for_each(|sources| if json { print_json(sources) } else { print_sources(sources) })
        }
        Command::Log { publisher } => publisher
            .run_query::<Vec<AuditEvent>>(&publisher_api::Command::GetAuditTrail)?
            .iter()
            .try_for_each(print_json),
        Command::Accept { write, feed } => write.run_command(
            "feeds accept",
            vec![feed.clone()],
            &publisher_api::Command::AcceptFeed { feed, dry_run: write.dry_run },
        ),
        Command::AcceptEntry { write, url } => write.run_command(
            "feeds accept-entry",
            vec![url.clone()],
            &publisher_api::Command::AcceptEntry { url, dry_run: write.dry_run },
        ),
        Command::Freeze { write, end } => write.run_command(
            if end { "feeds freeze --end" } else { "feeds freeze" },
            Vec::new(),
            &publisher_api::Command::Freeze { is_frozen: !end, dry_run: write.dry_run },
        ),
        Command::Reset { write, size } => {
            let (dry_run, size_overrides) = (write.dry_run, size.get_overrides());
            write.run_command(
                "feeds reset",
                Vec::new(),
                &publisher_api::Command::Reset { dry_run, accept_size: None, size_overrides },
            )
        }
    }?;
    Ok(ExitCode::SUCCESS)
}

fn print_status(status: &SourcesStatus) -> Result<()> {
    let print_row = |name: &str, count: &str, age: &str, state: &str| {
        print_line(escape_text(&format!("{name:<30} {count:>10} {age:>9}  {state}")))
    };
    print_row("FEED", "ENTRIES", "AGE", "STATE")?;
    for (name, feed) in
        status.report.feeds.iter().filter(|(name, feed)| *name != FEED_DIRECTORY_NAME || feed.fault.is_some())
    {
        let age = feed.get_age(read_clock().unix_seconds).map(|age| format!("{:.1} h", age.as_secs_f64() / 3600.0));
        print_row(
            name,
            &feed.entry_count.to_string(),
            &age.unwrap_or_default(),
            feed.fault.as_deref().unwrap_or("ok"),
        )?;
        feed.columns.iter().try_for_each(|columns| print_row("", "", "", columns))?;
    }
    status.report.held_entries.iter().try_for_each(|held| print_line(format_args!("held: {held}")))?;
    let EntryCounts { manual, deleted, temporary, unattributed, allowlisted, exceptions } = status.entry_counts;
    print_line(format_args!(
        "other entries: {manual} published manually, {deleted} deleted manually, {allowlisted} allowlisted, \
         {temporary} changed by a rollback or replacement, {unattributed} unattributed, {exceptions} exceptions"
    ))
}

fn print_sources(sources: &UrlSources) -> Result<()> {
    let suffix = if sources.entries.is_empty() { ": no entry" } else { "" };
    print_line(format_args!("{}{suffix}", escape_text(&sources.url)))?;
    for entry in &sources.entries {
        let state = if entry.is_listed {
            "LISTED"
        } else if entry.is_exception {
            "exception"
        } else {
            "not listed"
        };
        print_line(escape_text(&format!("  {state:<10}  {}  {}", entry.expression, describe_entry(entry))))?;
    }
    Ok(())
}

fn describe_entry(entry: &EntrySources) -> String {
    let decision = entry.manual_override.map(|kind| match kind {
        Override::Manual if entry.is_listed || entry.has_manual_record => "published manually",
        Override::Manual => "deleted manually",
        Override::Temporary => "changed by a rollback or replacement",
    });
    let held = entry.held.clone().map(|cause| HeldEntry { expression: entry.expression.clone(), cause });
    let mut notes: Vec<_> =
        entry.feeds.iter().map(|listing| format!("{} ({})", listing.feed, listing.threat_type)).collect();
    notes.extend(decision.into_iter().chain(entry.is_allowlisted.then_some("allowlisted")).map(str::to_owned));
    notes.extend(held.map(|held| format!("held: {held}")));
    notes.extend(entry.exception_sources.iter().map(|source| format!("exception of {source}")));
    notes.extend(notes.is_empty().then(|| "unattributed".to_owned()));
    notes.extend(entry.first_listed.as_ref().map(|time| format!("first listed {time}")));
    notes.extend(entry.expires.as_ref().map(|time| format!("expires {time}")));
    notes.join("; ")
}
