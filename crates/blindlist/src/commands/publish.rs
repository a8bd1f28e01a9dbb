//! `publish`: a new version through the publisher's local API.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, bail};
use blindlist_api::publisher_api::{
    GuardInput, Publication, PublicationResult, RequestHeader, encode_annotations, send_publication,
};
use blindlist_feed::{FileSummary, ImportMode, SkipReason, SkippedEntry};
use blindlist_sources::{Annotations, HoldCause, Omissions, SizeOverrides, create_exception};
use blindlist_table::Change;
use serde::Serialize;

use super::publisher_client::{Summary, WriteArguments};
use crate::import::{ImportArguments, MAX_SHOWN_ENTRIES, import_with_progress};
use crate::output::{escape_text, print_json, print_progress};

/// The audit trail names the entries of a publication with at most this many.
const MAX_AUDITED_ENTRIES: usize = 100;

/// The arguments of `publish` and `rollback`.
#[derive(clap::Args)]
pub struct PublicationArguments {
    #[command(flatten)]
    pub write: WriteArguments,
    /// List entries that cover the whole of a popular site, such as google.com/, instead of leaving them out
    #[arg(long)]
    allow_popular_sites: bool,
}

#[derive(clap::Args)]
pub struct SizeArguments {
    /// Accept a fall of the list's size that the guard refuses
    #[arg(long)]
    allow_shrink: bool,
    /// Accept a rise of the list's size that the guard refuses
    #[arg(long)]
    allow_growth: bool,
}

impl SizeArguments {
    pub fn get_overrides(&self) -> Option<SizeOverrides> {
        let Self { allow_shrink, allow_growth } = *self;
        (allow_shrink || allow_growth).then_some(SizeOverrides { allow_shrink, allow_growth })
    }
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    common: PublicationArguments,
    /// Apply the files as changes instead of replacing the list
    #[arg(long, conflicts_with_all = ["allow_shrink", "allow_growth"])]
    update: bool,
    /// Accept an update file without entries
    #[arg(long, requires = "update")]
    allow_empty: bool,
    /// End the update's records, deletes and exceptions after this time, such as 7d
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration, requires = "update")]
    expires_in: Option<Duration>,
    #[command(flatten)]
    size: SizeArguments,
    #[command(flatten)]
    import: ImportArguments,
    /// List or feed files; the format is detected
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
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

impl PublicationArguments {
    /// Returns the header of an update with `changes`.
    pub fn create_header(&self, changes: &[Change]) -> RequestHeader {
        RequestHeader {
            dry_run: self.write.dry_run,
            change_count: changes.len() as u64,
            hold_popular_sites: !self.allow_popular_sites,
            ..RequestHeader::default()
        }
    }
}

/// Names on stderr what the publisher has left out.
pub fn print_omissions(omissions: &Omissions) {
    let held = omissions.held.iter().map(|held| match held.cause {
        HoldCause::PopularSite => format!("{held}; pass --allow-popular-sites to list it"),
        HoldCause::CoversAllowlisted(_) => held.to_string(),
    });
    let allowlisted = omissions.allowlisted.iter().map(|expression| format!("{expression} is on the allowlist"));
    for cause in held.chain(allowlisted).take(MAX_SHOWN_ENTRIES) {
        print_progress(format_args!("warning: not listed: {}", escape_text(&cause)));
    }
    for expression in omissions.omitted_exceptions.iter().take(MAX_SHOWN_ENTRIES) {
        print_progress(format_args!(
            "warning: the exception {} has no effect while no published entry covers it, or a feed lists it; `allow` \
             overrides every source",
            escape_text(expression)
        ));
    }
    if omissions.deferred_expressions > 0 {
        let count = omissions.deferred_expressions;
        print_progress(format_args!(
            "warning: {count} entries are still bare hashes; repeat the command to add more URLs"
        ));
    }
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let client = arguments.common.write.publisher.find_publisher()?;
    let mode = if arguments.update { ImportMode::Update } else { ImportMode::Replace };
    let mut options = arguments.import.create_options(mode, client.read_table_size()?.max_records);
    options.allow_empty = arguments.allow_empty;
    let mut import = import_with_progress(&arguments.files, &options)?;
    let is_export = import.is_export && !arguments.update;
    let is_lost = |entry: &&SkippedEntry| !matches!(entry.reason, SkipReason::RowFilter | SkipReason::NotAThreat);
    if let Some(entry) = import.skipped.iter().find(is_lost).filter(|_| is_export) {
        bail!(
            "{}; the list would lose that record of an export, so correct or remove the line",
            escape_text(&entry.to_string())
        );
    }
    let state = encode_annotations(&Annotations::take_from(&mut import));
    let guard = GuardInput {
        accept_size: false,
        size_overrides: arguments.size.get_overrides(),
        rolling_window: options.settings.rolling_window,
        files: arguments.import.describe_endings(&import),
    };
    for exception in import.exceptions.drain(..) {
        import.changes.push(Change::Upsert(create_exception(exception.hash)));
        import.expressions.push(exception.expression);
    }
    let header = RequestHeader {
        replace: !arguments.update,
        export: is_export,
        state_size: (!state.is_empty()).then_some(state.len() as u64),
        expressions: true,
        lifetime_seconds: arguments.expires_in.map(|duration| duration.as_secs()),
        guard: Some(guard),
        ..arguments.common.create_header(&import.changes)
    };
    let expressions = import.expressions.iter().filter(|_| import.expressions.len() <= MAX_AUDITED_ENTRIES);
    let subjects = arguments
        .files
        .iter()
        .map(|path| path.display().to_string())
        .chain(expressions.map(|text| format!("{text:.200}")));
    let note = arguments
        .common
        .write
        .create_note(if arguments.update { "publish --update" } else { "publish" }, subjects.collect());
    let publication = Publication {
        header: &header,
        audit_note: Some(&note),
        changes: &import.changes,
        expressions: &import.expressions,
        state: &state,
    };
    let send = || send_publication::<PublicationResult>(&client.socket, &publication, client.timeout);
    let summary = client.write_version(header.dry_run, send, |result| result.report)?;
    print_omissions(&summary.result.omissions);
    print_json(&ImportSummary {
        summary,
        skipped: import.skipped_count,
        duplicates: import.duplicate_count,
        files: &import.files,
        skipped_entries: &import.skipped,
    })?;
    Ok(ExitCode::SUCCESS)
}
