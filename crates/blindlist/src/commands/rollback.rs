//! `rollback`: a new version with the contents of an earlier one.

use std::path::PathBuf;

use anyhow::Result;
use blindlist_api::publisher_api::{Publication, RequestHeader, RollbackResult, send_publication};
use blindlist_deploy::StoreDirectories;
use blindlist_sources::{EntryChange, RollbackReport, UndoneChanges, UndoneDecision, UndoneDecisions};
use blindlist_table::Change;

use super::publish::{PublicationArguments, print_omissions};
use crate::import::MAX_SHOWN_ENTRIES;
use crate::launcher::LocalCluster;
use crate::output::{escape_text, print_json, print_progress};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    common: PublicationArguments,
    /// The saved version whose contents the new version gets
    #[arg(long, value_name = "N")]
    to: u64,
    /// Restore only this feed's entries, and ignore its files until `feeds accept`
    #[arg(long, value_name = "NAME", conflicts_with = "allow_popular_sites")]
    feed: Option<String>,
    /// A store's data directory, or a copy of it, that holds that version [default: the publisher's own]
    #[arg(long, value_name = "DIR")]
    store_directory: Option<PathBuf>,
}

pub fn run(Arguments { common, to, feed, store_directory }: Arguments) -> Result<()> {
    let publisher = &common.write.publisher;
    let client = publisher.find_publisher()?;
    let stores = match (store_directory, &publisher.dir) {
        (None, Some(directory)) => LocalCluster::open(directory)?.get_store_directories(None)?,
        (directory, _) => StoreDirectories {
            paths: vec![directory.unwrap_or(client.data_directory.clone())],
            trust: client.trust.clone(),
        },
    };
    let contents = stores.read_contents(Some(to))?;
    let (changes, state): (Vec<_>, _) =
        (contents.table.iter_records().map(Change::Upsert).collect(), contents.metadata.encode());
    drop(contents);
    let note =
        common.write.create_note("rollback", [format!("version {to}")].into_iter().chain(feed.clone()).collect());
    let header = RequestHeader {
        replace: true,
        rollback: true,
        state_size: Some(state.len() as u64),
        rollback_feed: feed,
        ..common.create_header(&changes)
    };
    let publication =
        Publication { header: &header, audit_note: Some(&note), changes: &changes, expressions: &[], state: &state };
    let send = || send_publication::<RollbackResult>(&client.socket, &publication, client.timeout);
    let summary = client.write_version(header.dry_run, send, |result| result.report)?;
    let RollbackReport { undone, decisions, rejected_feeds, omissions } = &summary.result.details;
    print_omissions(omissions);
    undone.iter().for_each(|(source, changes)| print_undone_changes(source, changes));
    print_undone_decisions(decisions);
    for name in rejected_feeds {
        print_progress(escape_text(&format!("rejects the delayed changes of the present file of {name}")));
    }
    print_json(&summary)
}

fn print_undone_decisions(UndoneDecisions { count, entries }: &UndoneDecisions) {
    if *count > 0 {
        print_progress(format_args!("changes what decides {count} entries whose records stay the same"));
    }
    for UndoneDecision { url, before, after } in entries.iter().take(MAX_SHOWN_ENTRIES) {
        print_progress(escape_text(&format!("  {url}: from {before} to {after}")));
    }
    let unnamed_count = count - entries.len().min(MAX_SHOWN_ENTRIES) as u64;
    if unnamed_count > 0 {
        print_progress(format_args!("  and {unnamed_count} more; the JSON output names {} in all", entries.len()));
    }
}

fn print_undone_changes(source: &str, UndoneChanges { added, changed, removed, entries }: &UndoneChanges) {
    print_progress(escape_text(&format!("undoes {source}: {removed} removed, {added} restored, {changed} changed")));
    for entry in entries.iter().take(MAX_SHOWN_ENTRIES) {
        let action = match entry.change {
            EntryChange::Added => "restores",
            EntryChange::Changed => "changes",
            EntryChange::Removed => "removes",
        };
        let kind = if entry.exception { " the exception" } else { "" };
        print_progress(escape_text(&format!("  {action}{kind} {}", entry.url)));
    }
    let unnamed_count = added + changed + removed - entries.len().min(MAX_SHOWN_ENTRIES) as u64;
    if unnamed_count > 0 {
        print_progress(format_args!("  and {unnamed_count} more; `versions diff` prints them all"));
    }
}
