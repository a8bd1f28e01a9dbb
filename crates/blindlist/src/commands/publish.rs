//! `publish` and `rollback`: new versions through the publisher's local API.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, bail};
use blindlist_cluster::publisher_api::{PublicationResult, RequestHeader, send_publication};
use blindlist_cluster::{LocalCluster, StoreDirectories};
use blindlist_feed::{FileSummary, Import, ImportMode, SkippedEntry};
use blindlist_sources::HoldCause;
use blindlist_table::Change;
use serde::Serialize;

use super::publisher_client::{PublisherClient, Summary, WriteArguments};
use crate::import::{ImportArguments, MAX_SHOWN_ENTRIES, describe_unterminated_line, import_with_progress};
use crate::output::{escape_text, print_json, print_progress};
use crate::shrinkage::find_shrinkage;

/// The arguments of both commands.
#[derive(clap::Args)]
struct CommonArguments {
    #[command(flatten)]
    write: WriteArguments,
    /// List entries that cover the whole of a popular site, such as google.com/, instead of leaving them out
    #[arg(long)]
    allow_popular_sites: bool,
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    common: CommonArguments,
    /// Apply the files as changes instead of replacing the list
    #[arg(long)]
    update: bool,
    /// Accept an update file without entries
    #[arg(long, requires = "update")]
    allow_empty: bool,
    /// Accept a list that has under half the records of the saved one
    #[arg(long, conflicts_with = "update")]
    allow_shrink: bool,
    /// Accept a list that removes entries although a file ends in a new line without a line terminator
    #[arg(long, conflicts_with = "update")]
    allow_unterminated: bool,
    #[command(flatten)]
    import: ImportArguments,
    /// List or feed files; the format is detected
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
}

#[derive(clap::Args)]
pub struct RollbackArguments {
    #[command(flatten)]
    common: CommonArguments,
    /// The saved version whose contents the new version gets
    #[arg(long, value_name = "N")]
    to: u64,
    /// A store's data directory, or a copy of it, that holds that version; required with --config
    #[arg(long, value_name = "DIR", required_unless_present = "dir")]
    store_directory: Option<PathBuf>,
}

#[derive(Serialize)]
struct ImportSummary<'a> {
    #[serde(flatten)]
    summary: Summary<PublicationResult>,
    skipped: u64,
    duplicates: u64,
    files: &'a [FileSummary],
    skipped_entries: &'a [SkippedEntry],
}

impl CommonArguments {
    /// Publishes `changes` in the mode of `header`, and names the additions that the publisher leaves out.
    fn submit_changes(
        &self,
        client: &PublisherClient,
        header: RequestHeader,
        changes: &[Change],
    ) -> Result<Summary<PublicationResult>> {
        let header =
            RequestHeader { dry_run: self.write.dry_run, hold_popular_sites: !self.allow_popular_sites, ..header };
        let send = || send_publication(&client.socket, header, changes, client.timeout);
        let summary = client.write_version(header.dry_run, send, |result| result.report.version)?;
        let blocked = &summary.result.blocked;
        let held = blocked.held.iter().map(|held| match held.cause {
            HoldCause::PopularSite => format!("{held}; pass --allow-popular-sites to list it"),
            HoldCause::CoversAllowlisted(_) => held.to_string(),
        });
        let allowlisted = blocked.allowlisted.iter().map(|expression| format!("{expression} is on the allowlist"));
        for cause in held.chain(allowlisted).take(MAX_SHOWN_ENTRIES) {
            print_progress(format_args!("warning: not listed: {}", escape_text(&cause)));
        }
        Ok(summary)
    }
}

/// Refuses a list that is much shorter than the saved one.
fn check_shrinkage(client: &PublisherClient, record_count: usize) -> Result<()> {
    print_progress("waiting for the publisher to report the size of the saved list");
    let header = RequestHeader { dry_run: true, ..RequestHeader::default() };
    let saved = send_publication(&client.socket, header, &[], client.timeout)?.report;
    if let Some(shrinkage) = find_shrinkage(saved.record_count, record_count) {
        bail!("{shrinkage}; pass --update if they are changes, or --allow-shrink if they are whole");
    }
    Ok(())
}

/// Refuses a list that removes entries if a file ends in an unterminated line that the saved list does not confirm.
fn check_truncation(client: &PublisherClient, import: &Import) -> Result<()> {
    let run_dry = |replace, changes: &[Change]| {
        let header = RequestHeader { dry_run: true, replace, ..RequestHeader::default() };
        send_publication(&client.socket, header, changes, client.timeout).map(|result| result.report)
    };
    // A smaller file is written and downloaded in one piece, and editors often save one without a final newline.
    const MIN_TRUNCATED_SIZE: u64 = 4096;
    for file in &import.files {
        if file.file.metadata().is_ok_and(|metadata| metadata.is_file() && metadata.len() < MIN_TRUNCATED_SIZE) {
            continue;
        }
        let Some(last_line) = file.unterminated_line.filter(|line| !line.is_delimited) else { continue };
        let index = last_line.entry_hash.and_then(|hash| import.changes.binary_search_by_key(&hash, Change::hash).ok());
        if let Some(index) = index
            && run_dry(false, &import.changes[index..=index])?.added == 0
        {
            continue;
        }
        let removed_count = run_dry(true, &import.changes)?.removed;
        if removed_count == 0 {
            break;
        }
        bail!(
            "{}, and {removed_count} entries would be removed; \
             if the file is complete, end it with a newline or pass --allow-unterminated",
            describe_unterminated_line(&file.file, &last_line)
        );
    }
    Ok(())
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let client = arguments.common.write.publisher.find_publisher()?;
    let mode = if arguments.update { ImportMode::Update } else { ImportMode::Replace };
    let mut options = arguments.import.create_options(mode, client.trust.generation().max_records);
    options.allow_empty = arguments.allow_empty;
    let import = import_with_progress(&arguments.files, &options)?;
    if !arguments.update && !arguments.allow_shrink && !arguments.common.write.dry_run {
        check_shrinkage(&client, import.changes.len())?;
    }
    if !arguments.update && !arguments.allow_unterminated && !arguments.common.write.dry_run {
        check_truncation(&client, &import)?;
    }
    let header = RequestHeader { replace: !arguments.update, ..RequestHeader::default() };
    print_json(&ImportSummary {
        summary: arguments.common.submit_changes(&client, header, &import.changes)?,
        skipped: import.skipped_count,
        duplicates: import.duplicate_count,
        files: &import.files,
        skipped_entries: &import.skipped,
    })?;
    Ok(ExitCode::SUCCESS)
}

pub fn run_rollback(arguments: RollbackArguments) -> Result<ExitCode> {
    let publisher = &arguments.common.write.publisher;
    let client = publisher.find_publisher()?;
    let stores = match (arguments.store_directory, &publisher.dir) {
        (None, Some(directory)) => LocalCluster::open(directory)?.get_store_directories(None)?,
        (directory, _) => StoreDirectories { paths: Vec::from_iter(directory), trust: client.trust.clone() },
    };
    let table = stores.read_version(Some(arguments.to))?;
    let changes: Vec<_> = table.iter_records().map(Change::Upsert).collect();
    drop(table);
    let header = RequestHeader { replace: true, rollback: true, ..RequestHeader::default() };
    print_json(&arguments.common.submit_changes(&client, header, &changes)?)?;
    Ok(ExitCode::SUCCESS)
}
