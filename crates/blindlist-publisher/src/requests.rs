//! What each request of the publisher's local API does.

use std::sync::Arc;
use std::time::Duration;

use blindlist_api::publisher_api::{
    AllowResult, Command, PublicationResult, PublishReport, Request, RequestHeader, Response, RollbackResult,
    SourcesStatus, decode_annotations,
};
use blindlist_server::RequestMode;
use blindlist_sources::{
    Contents, EditContext, FEED_DIRECTORY_NAME, Failure, FeedWatcher, FeedsReport, ListEditor, ManualMode,
    ManualOptions, RollbackTarget, SearchResult, SizeOverrides, SourceError, Sources, Update, VersionWriter,
};
use blindlist_table::{Change, Geometry, Metadata};
use serde_json::{Value, json};

use crate::Submitter;
use crate::supervisor::supervise_command;

/// For how long a command waits at a publisher that is cut off. A standby leads well before that.
const ISOLATION_TIMEOUT: Duration = Duration::from_secs(15);

/// Serves the requests of one publisher process.
#[derive(Clone)]
pub struct RequestHandler {
    /// Writes its versions through `submitter`.
    pub editor: ListEditor,
    /// The connection to the state machine.
    pub submitter: Arc<Submitter>,
    /// Publishes through `editor`.
    pub watcher: Arc<FeedWatcher>,
    /// Whether the publisher has a `feed_directory`.
    pub has_feed_directory: bool,
}

impl RequestHandler {
    /// Blocks until `request` has a result, or the publisher cannot serve it. The caller then ends `context.is_current`.
    pub fn handle_request(&self, request: Request, context: EditContext) -> Response<Value> {
        let handler = self.clone();
        let get_status = || self.submitter.get_command_status();
        match supervise_command(get_status, ISOLATION_TIMEOUT, move || handler.run_request(request, context)) {
            Ok(value) => Response::Completed(value),
            Err(Failure::Refused(reason)) => Response::Refused(reason),
            Err(Failure::Unavailable(reason)) => Response::Unavailable(reason),
        }
    }

    fn run_request(&self, request: Request, context: EditContext) -> Result<Value, Failure> {
        match request {
            Request::Publish(header, changes, _, state) if header.replace && header.rollback => {
                self.restore_version(header, changes, state, context)
            }
            Request::Publish(header, changes, expressions, state) => {
                let annotations = decode_annotations(&state.unwrap_or_default())
                    .map_err(|error| Failure::Refused(format!("invalid annotations: {error}")))?;
                self.publish_changes(
                    header,
                    Contents::new(changes, expressions)?.with_annotations(annotations),
                    context,
                )
            }
            Request::Command(command) => self.run_command(command, context),
        }
    }

    fn publish_changes(
        &self,
        header: RequestHeader,
        contents: Contents,
        context: EditContext,
    ) -> Result<Value, Failure> {
        let guard = header.guard.unwrap_or_default();
        let options = ManualOptions {
            mode: match (header.replace, header.export) {
                (true, true) => ManualMode::ReplaceWithExport,
                (true, false) => ManualMode::Replace,
                (false, _) => ManualMode::Update,
            },
            hold_popular_sites: header.hold_popular_sites,
            has_feed_directory: self.has_feed_directory,
            size_overrides: select_overrides(guard.accept_size, guard.size_overrides),
            is_rolling_window: guard.rolling_window,
            lifetime_seconds: header.lifetime_seconds,
            files: guard.files,
        };
        let context = EditContext { dry_run: header.dry_run, ..context };
        let (report, omissions) =
            self.editor.edit_list(context, move |sources| sources.publish_manually(contents, &options))?;
        self.watcher.refresh_decisions(header.replace);
        Ok(json!(PublicationResult { report, omissions }))
    }

    fn restore_version(
        &self,
        header: RequestHeader,
        changes: Vec<Change>,
        state: Option<Vec<u8>>,
        context: EditContext,
    ) -> Result<Value, Failure> {
        let metadata = state.map(|bytes| Metadata::default().apply_changes(&bytes)).transpose();
        let metadata = metadata.map_err(|error| Failure::Refused(format!("invalid state of the rollback: {error}")))?;
        let target = RollbackTarget::new(&changes, metadata)?;
        drop(changes);
        let context = EditContext { dry_run: header.dry_run, ..context };
        let (report, details) = self.editor.edit_list(context, move |sources| match &header.rollback_feed {
            Some(name) => sources.restore_feed(&target, name),
            None => sources.restore_version(&target, header.hold_popular_sites),
        })?;
        self.watcher.refresh_decisions(true);
        Ok(json!(RollbackResult { report, details }))
    }

    fn run_command(&self, command: Command, context: EditContext) -> Result<Value, Failure> {
        let create_context = |dry_run| EditContext { dry_run, ..context.clone() };
        Ok(match command {
            Command::Allow { urls, dry_run, lifetime_seconds } => {
                let arguments = urls.clone();
                let (report, details) = self
                    .editor
                    .edit_list(create_context(dry_run), move |sources| sources.allow_urls(&urls, lifetime_seconds))?;
                self.watcher.refresh_decisions(false);
                // A `Failure` would state that the list is unchanged.
                let search = self.editor.query_list(move |sources| sources.find_narrower_entries(&arguments));
                let search_error = search.as_ref().err().map(Failure::to_string);
                let SearchResult { entries, unsearchable_count } = search.unwrap_or_default();
                let still_listed = entries.into_iter().filter_map(|entry| entry.provenance.url).collect();
                json!(AllowResult { report, details, still_listed, unsearchable_count, search_error })
            }
            Command::Disallow { urls, dry_run } => {
                json!(self.edit_list(create_context(dry_run), move |sources| sources.disallow_urls(&urls))?)
            }
            Command::AcceptEntry { url, dry_run } => {
                json!(self.edit_list(create_context(dry_run), move |sources| sources.accept_entry(&url))?)
            }
            Command::AcceptFeed { feed, dry_run } => {
                json!(self.watcher.accept_feed(&feed, create_context(dry_run))?)
            }
            Command::Reset { dry_run, accept_size, size_overrides } => {
                let overrides = select_overrides(accept_size == Some(true), size_overrides);
                json!(self.watcher.reset_list(create_context(dry_run), overrides)?)
            }
            Command::Freeze { is_frozen, dry_run } => {
                json!(self.editor.set_frozen(create_context(dry_run), is_frozen)?)
            }
            Command::Resize { max_records, dry_run } => {
                let geometry =
                    max_records.map(Geometry::new).transpose().map_err(|error| Failure::Refused(error.to_string()))?;
                let mode = if dry_run { RequestMode::DryRun } else { RequestMode::Write };
                json!(
                    self.submitter
                        .run_request(blindlist_server::Request::new_resize(geometry, mode), context.is_current)?
                )
            }
            Command::GetTableSize => json!(self.submitter.read_table_size()?),
            Command::GetAllowlist => json!(self.editor.query_list(|sources| Ok(sources.list_allowlist()))?),
            Command::GetAuditTrail => json!(self.editor.query_list(|sources| sources.list_audit_events())?),
            Command::GetStatus => {
                let report = self.read_leader_report()?;
                let entry_counts = self.editor.query_list(|sources| sources.count_entries())?;
                json!(SourcesStatus { report, entry_counts })
            }
            Command::Search { host } => json!(self.editor.query_list(move |sources| sources.search_host(&host))?),
            Command::FindSources { urls } => json!(self.editor.query_list(move |sources| {
                urls.iter().map(|url| sources.find_sources(url)).collect::<Result<Vec<_>, _>>()
            })?),
        })
    }

    /// Returns the report of the feeds, unless this publisher stays a standby and so does not know their faults.
    fn read_leader_report(&self) -> Result<FeedsReport, Failure> {
        let read_report = || {
            let report = self.watcher.read_report()?;
            let has_feeds = self.has_feed_directory || report.feeds.keys().any(|name| name != FEED_DIRECTORY_NAME);
            Ok::<_, Failure>((!has_feeds || self.submitter.get_term_start().is_some()).then_some(report))
        };
        if let Some(report) = read_report()? {
            return Ok(report);
        }
        // If the leader has just stopped, the next reading waits for its successor.
        std::thread::sleep(2 * self.submitter.get_command_status().silence_timeout);
        read_report()?.ok_or_else(|| {
            let index = self.submitter.get_command_status().leader_index;
            let leader = index.map_or("the leader".into(), |index| format!("publisher-{index}"));
            Failure::Unavailable(format!(
                "a standby does not know the faults of the feeds; run the command at {leader}"
            ))
        })
    }

    fn edit_list(
        &self,
        context: EditContext,
        operation: impl FnOnce(&Sources<'_>) -> Result<Update, SourceError> + Send + 'static,
    ) -> Result<PublishReport, Failure> {
        let (report, ()) = self.editor.edit_list(context, |sources| Ok((operation(sources)?, ())))?;
        self.watcher.refresh_decisions(false);
        Ok(report)
    }
}

fn select_overrides(accept_size: bool, overrides: Option<SizeOverrides>) -> SizeOverrides {
    if accept_size { SizeOverrides::ALL } else { overrides.unwrap_or_default() }
}
