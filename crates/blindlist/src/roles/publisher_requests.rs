//! The server of the publisher's local API.

use std::io::{self, BufReader};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;

use blindlist_api::local_socket::write_message;
use blindlist_api::publisher_api::{
    AllowResult, Command, PublicationResult, PublishReport, Request, RequestHeader, Response, SourcesStatus,
    read_request,
};
use blindlist_runtime::lower_thread_priority;
use blindlist_server::RequestMode;
use blindlist_sources::{
    EditContext, Failure, FeedWatcher, ListEditor, ManualMode, ManualOptions, ParentIndex, RollbackState,
    SizeOverrides, SourceError, Sources, Update,
};
use blindlist_table::{Change, Geometry};
use rustix::event::{PollFd, PollFlags, Timespec};
use serde_json::{Value, json};

use blindlist_service::{LocalConnection, UploadLimit};

use super::submitter::Submitter;

const READ_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct RequestHandler {
    pub uploads: UploadLimit,
    pub editor: ListEditor,
    pub submitter: Arc<Submitter>,
    pub watcher: Arc<FeedWatcher>,
    pub has_feed_directory: bool,
    pub max_change_count: u64,
}

impl RequestHandler {
    pub fn serve_connection(&self, connection: &Arc<LocalConnection>) -> io::Result<()> {
        let mut stream = &connection.socket;
        lower_thread_priority();
        stream.set_read_timeout(Some(READ_TIMEOUT))?;
        let requester = Arc::downgrade(connection);
        let is_current = Arc::new(move || requester.upgrade().is_some_and(|connection| !is_closed(&connection.socket)));
        let context = EditContext { dry_run: false, is_current };
        let request = read_request(&mut BufReader::new(self.uploads.create_reader(connection)), self.max_change_count);
        let _guard = connection.begin_request();
        let result = match request {
            Ok(Request::Publish(header, changes, state, parent_index)) => {
                self.publish_changes(header, changes, state, parent_index, context)
            }
            Ok(Request::Command(command)) => self.run_command(command, context),
            Err(error) => Err(Failure::Refused(format!("invalid request: {error}"))),
        };
        let response = match result {
            Ok(value) => Response::Completed(value),
            Err(Failure::Refused(reason) | Failure::NothingToChange(reason)) => Response::Refused(reason),
            Err(Failure::Unavailable(reason)) => Response::Unavailable(reason),
        };
        write_message(&mut stream, &response)
    }

    fn publish_changes(
        &self,
        header: RequestHeader,
        changes: Vec<Change>,
        rollback_state: Option<RollbackState>,
        parent_index: ParentIndex,
        context: EditContext,
    ) -> Result<Value, Failure> {
        let mode = match header {
            RequestHeader { replace: false, .. } => ManualMode::Update,
            RequestHeader { rollback: false, .. } => ManualMode::Replace,
            RequestHeader { rollback: true, .. } => ManualMode::Rollback,
        };
        let guard = header.guard.unwrap_or_default();
        let options = ManualOptions {
            mode,
            rollback_state: rollback_state.map(Arc::new),
            parent_index,
            hold_popular_sites: header.hold_popular_sites,
            has_feed_directory: self.has_feed_directory,
            size_overrides: select_overrides(guard.accept_size, guard.size_overrides),
            is_rolling_window: guard.rolling_window,
            is_forwarded: false,
            has_different_feeds: false,
            restored_hashes: Default::default(),
            files: guard.files,
        };
        let context = EditContext { dry_run: header.dry_run, ..context };
        let (report, blocked) =
            self.editor.edit_list(context, move |sources| sources.publish_manually(changes, &options))?;
        self.watcher.refresh_held_entries();
        Ok(json!(PublicationResult { report, blocked }))
    }

    fn run_command(&self, command: Command, context: EditContext) -> Result<Value, Failure> {
        let create_context = |dry_run| EditContext { dry_run, ..context };
        Ok(match command {
            Command::Allow { urls, dry_run } => {
                let arguments = urls.clone();
                let (report, not_listed) =
                    self.editor.edit_list(create_context(dry_run), move |sources| sources.allow_urls(&urls))?;
                self.watcher.refresh_held_entries();
                // The change is saved, so a failed search is no `Failure`.
                let entries = self.watcher.find_narrower_entries(&arguments, dry_run);
                let search_error = entries.as_ref().err().map(Failure::to_string);
                json!(AllowResult { report, not_listed, still_listed: entries.unwrap_or_default(), search_error })
            }
            Command::Disallow { urls, dry_run } => {
                json!(self.edit_list(create_context(dry_run), move |sources| sources.disallow_urls(&urls))?)
            }
            Command::AcceptEntry { url, dry_run } => {
                json!(self.edit_list(create_context(dry_run), move |sources| sources.accept_entry(&url))?)
            }
            Command::AcceptFeed { feed, dry_run } => {
                json!(self.watcher.accept_feed(&feed, None, create_context(dry_run))?)
            }
            Command::Reset { dry_run, accept_size, size_overrides } => {
                let overrides = select_overrides(accept_size == Some(true), size_overrides);
                json!(self.watcher.reset_list(create_context(dry_run), overrides)?)
            }
            Command::Resize { max_records, dry_run } => {
                let geometry = Geometry::new(max_records).map_err(|error| Failure::Refused(error.to_string()))?;
                let mode = if dry_run { RequestMode::DryRun } else { RequestMode::Write };
                json!(self.submitter.run_request(blindlist_server::Request::new_resize(geometry, mode))?)
            }
            Command::GetTableSize => json!(self.submitter.read_table_size()?),
            Command::GetAllowlist => json!(self.editor.query_list(|sources| Ok(sources.list_allowlist()))?),
            Command::GetStatus => {
                let report = self.watcher.read_report()?;
                let entry_counts = self.editor.query_list(|sources| sources.count_entries())?;
                json!(SourcesStatus { report, entry_counts })
            }
            Command::FindSources { urls } => json!(self.editor.query_list(move |sources| {
                urls.iter().map(|url| sources.find_sources(url)).collect::<Result<Vec<_>, _>>()
            })?),
        })
    }

    fn edit_list(
        &self,
        context: EditContext,
        operation: impl FnOnce(&Sources<'_>) -> Result<Update, SourceError> + Send + 'static,
    ) -> Result<PublishReport, Failure> {
        let (report, ()) = self.editor.edit_list(context, |sources| Ok((operation(sources)?, ())))?;
        self.watcher.refresh_held_entries();
        Ok(report)
    }
}

fn select_overrides(accept_size: bool, overrides: Option<SizeOverrides>) -> SizeOverrides {
    if accept_size { SizeOverrides::ALL } else { overrides.unwrap_or_default() }
}

fn is_closed(stream: &UnixStream) -> bool {
    let mut descriptors = [PollFd::new(stream, PollFlags::empty())];
    rustix::event::poll(&mut descriptors, Some(&Timespec::default())).is_ok()
        && descriptors[0].revents().contains(PollFlags::HUP)
}
