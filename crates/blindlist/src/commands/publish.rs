//! `publish` and `rollback`: new versions through the publisher's local API.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use blindlist_api::publisher_api::{GuardInput, PublicationResult, RequestHeader, send_publication};
use blindlist_deploy::StoreDirectories;
use blindlist_feed::{FileSummary, ImportMode, SkippedEntry};
use blindlist_sources::{HoldCause, ManualMode, ParentIndex, RollbackState, SizeOverrides};
use blindlist_table::Change;
use serde::Serialize;

use super::publisher_client::{PublisherClient, Summary, WriteArguments};
use crate::import::{ImportArguments, MAX_SHOWN_ENTRIES, import_with_progress};
use crate::launcher::LocalCluster;
use crate::output::{escape_text, print_json, print_progress};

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
    common: CommonArguments,
    /// Apply the files as changes instead of replacing the list
    #[arg(long, conflicts_with_all = ["allow_shrink", "allow_growth"])]
    update: bool,
    /// Accept an update file without entries
    #[arg(long, requires = "update")]
    allow_empty: bool,
    #[command(flatten)]
    size: SizeArguments,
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
    /// Publishes `changes` in `mode`, and names the additions that the publisher leaves out.
    fn submit_changes(
        &self,
        client: &PublisherClient,
        mode: ManualMode,
        guard: Option<GuardInput>,
        changes: &[Change],
        rollback_state: Option<&[u8]>,
        parent_index: ParentIndex,
    ) -> Result<Summary<PublicationResult>> {
        let index = parent_index.encode();
        drop(parent_index);
        let header = RequestHeader {
            replace: mode != ManualMode::Update,
            dry_run: self.write.dry_run,
            change_count: changes.len() as u64,
            rollback: mode == ManualMode::Rollback,
            state_size: rollback_state.map(|state| state.len() as u64),
            parent_index_size: Some(index.len() as u64).filter(|size| *size > 0),
            hold_popular_sites: !self.allow_popular_sites,
            guard,
        };
        let state = [rollback_state.unwrap_or_default(), &index].concat();
        let send = || send_publication(&client.socket, &header, changes, &state, client.timeout);
        let summary = client.write_version(header.dry_run, send, |result| result.report)?;
        let blocked = &summary.result.blocked;
        let held = blocked.held.iter().map(|held| match held.cause {
            HoldCause::PopularSite => format!("{held}; pass --allow-popular-sites to list it"),
            HoldCause::CoversAllowlisted(_) => held.to_string(),
        });
        let allowlisted = blocked.allowlisted.iter().map(|expression| format!("{expression} is on the allowlist"));
        for cause in held.chain(allowlisted).take(MAX_SHOWN_ENTRIES) {
            print_progress(format_args!("warning: not listed: {}", escape_text(&cause)));
        }
        if let Some(notice) = &blocked.notice {
            print_progress(format_args!("warning: the publication {notice}"));
        }
        Ok(summary)
    }
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let client = arguments.common.write.publisher.find_publisher()?;
    let mode = if arguments.update { ImportMode::Update } else { ImportMode::Replace };
    let mut options = arguments.import.create_options(mode, client.read_table_size()?.max_records);
    options.allow_empty = arguments.allow_empty;
    let import = import_with_progress(&arguments.files, &options)?;
    let mut files = arguments.import.describe_endings(&import);
    if arguments.update {
        // An update replaces no former end.
        for file in &mut files {
            (file.last_entries, file.entry_count, file.has_trailer) = (Vec::new(), None, false);
        }
    }
    let guard = GuardInput {
        accept_size: false,
        size_overrides: arguments.size.get_overrides(),
        rolling_window: options.settings.rolling_window,
        files,
    };
    let mode = if arguments.update { ManualMode::Update } else { ManualMode::Replace };
    let parent_index = ParentIndex::new(import.parent_tags);
    print_json(&ImportSummary {
        summary: arguments.common.submit_changes(&client, mode, Some(guard), &import.changes, None, parent_index)?,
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
    let contents = stores.read_contents(Some(arguments.to))?;
    let state = RollbackState::new(&contents.table, &contents.metadata)?.encode();
    let changes: Vec<_> = contents.table.iter_records().map(Change::Upsert).collect();
    let parent_index = ParentIndex::from_metadata(&contents.metadata)?;
    drop(contents);
    print_json(&arguments.common.submit_changes(
        &client,
        ManualMode::Rollback,
        None,
        &changes,
        Some(&state),
        parent_index,
    )?)?;
    Ok(ExitCode::SUCCESS)
}
