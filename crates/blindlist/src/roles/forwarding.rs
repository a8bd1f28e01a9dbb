//! Repeats each change in the next generation, so that clients lose none when they move there.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use blindlist_api::ApiError;
use blindlist_api::publisher_api::{AllowResult, Command, PublishOptions, Request, send_command, send_publication};
use blindlist_deploy::config::PublisherSection;
use blindlist_runtime::{OsRandom, Random, lock};
use blindlist_sources::{EditContext, Failure, FeedDigests, FeedWatcher, ListEditor, RollbackState};
use blindlist_table::Change;
use serde::Deserialize;
use serde_json::{Value, json};

use super::next_generation::describe_missing_site;

pub(super) struct RequestForwarder {
    pub config_path: PathBuf,
    pub generation: u32,
    pub editor: ListEditor,
    pub watcher: Arc<FeedWatcher>,
    /// Set once the last applied request has been forwarded. Locked while this generation applies a request,
    /// but never while the next one does.
    pub last_request: Mutex<Option<Arc<OnceLock<()>>>>,
    /// A random number that is drawn again before a change is confirmed. `init seed` compares it.
    pub export_token: Mutex<u64>,
}

impl RequestForwarder {
    /// Calls `apply_request`, and confirms a change only once the next generation has saved it too.
    pub fn run_request(
        &self,
        request: Request,
        context: EditContext,
        apply_request: impl FnOnce(Request) -> Result<Value, Failure>,
    ) -> Result<Value, Failure> {
        let (is_write, depends_on_feeds) = match &request {
            Request::Publish(header, ..) => (!header.dry_run, header.replace),
            Request::Command(Command::EndForwarding { .. }) => (false, false),
            Request::Command(command) => {
                (json!(command)["dry_run"] == false, matches!(command, Command::AcceptEntry { .. }))
            }
        };
        if !is_write {
            return apply_request(request);
        }
        let Some(successor) = self.find_successor()? else {
            let result = apply_request(request);
            if let Ok(_) | Err(Failure::NothingToChange(_)) = result {
                self.check_next_generation(None, &result)?;
                // The site of an abandoned generation may return with its export.
                *lock(&self.export_token) = OsRandom.next_u64();
            }
            return result;
        };
        self.record_successor(&successor, context)?;
        // A rollback, replacement or acceptance affects only the reports that its publisher has imported.
        let digests = depends_on_feeds.then(|| self.watcher.poll_feed_digests()).transpose()?;

        let mut last_request = lock(&self.last_request);
        // A rollback or replacement leaves no state for a restored record that it removes.
        let previous_overrides = match &request {
            Request::Publish(header, ..) if header.replace => {
                self.editor.query_list(|sources| sources.list_temporary_records())?
            }
            _ => Vec::new(),
        };
        let result = match apply_request(request.clone()) {
            // An earlier attempt may have reached only this generation.
            result @ (Ok(_) | Err(Failure::NothingToChange(_))) => result,
            Err(failure) => return Err(failure),
        };
        let is_recorded = self.check_next_generation(Some(successor.generation), &result)?;
        let request = self.convert_request(request, previous_overrides)?;
        let completion = Arc::new(OnceLock::new());
        let previous_request = last_request.replace(Arc::clone(&completion));
        let deadline = Instant::now() + PublishOptions::default().timeout;
        drop(last_request);

        // That request has an earlier deadline.
        if let Some(previous_request) = previous_request {
            previous_request.wait();
        }
        // An export that starts after this test has the change.
        let outcome = successor.find_publisher(is_recorded).and_then(|section| {
            section.map_or(Ok(Outcome::Unchanged), |section| send_request(section, &request, digests, deadline))
        });
        completion.get_or_init(|| ());
        if outcome.is_ok() {
            *lock(&self.export_token) = OsRandom.next_u64();
        }
        // The last export lacks this change, which an attempt that has failed may have saved too.
        let invalidation = successor.invalidate_export(matches!(outcome, Ok(Outcome::Saved(_))));
        let outcome = outcome.and_then(|outcome| invalidation.map(|()| outcome));
        let generation = self.generation;
        match (result, outcome) {
            (Ok(report), Ok(Outcome::Saved(next_report))) => Ok(merge_reports(report, &next_report)),
            (Err(_), Ok(Outcome::Saved(report))) => Ok(report),
            (result, Ok(Outcome::Unchanged)) | (result @ Err(_), Err(ApiError::Refused(_))) => result,
            (_, Ok(Outcome::DifferentFeed(name))) => Err(Failure::Unavailable(format!(
                "generation {generation} and the next one have saved the change, but had imported different entries of \
                 the feed {name:?}, so their lists may differ; resolve any fault in `feeds status` of either, and \
                 repeat the command"
            ))),
            (result, Err(error)) => Err(Failure::Unavailable(format!(
                "generation {generation} has {}, but the next one has not confirmed it ({error}); repeat the command \
                 once its publisher runs on this host and can accept it",
                describe_result(&result)
            ))),
        }
    }

    /// Returns whether the `local_generation` on this host is the recorded one, and fails if it cannot reach that.
    /// It must follow the request that has `result`, since a publisher may lack the newest version until then.
    fn check_next_generation(
        &self,
        local_generation: Option<u32>,
        result: &Result<Value, Failure>,
    ) -> Result<bool, Failure> {
        match self.get_next_generation()? {
            Some(number) if local_generation != Some(number) => Err(Failure::Unavailable(format!(
                "generation {} has {}, but cannot forward it to {}; then repeat the command",
                self.generation,
                describe_result(result),
                describe_missing_site(number)
            ))),
            number => Ok(number.is_some()),
        }
    }

    /// Returns the request that gives the next generation the state that `request` has left in this one.
    /// `previous_overrides` has a delete for each record that was restored before `request`.
    fn convert_request(&self, request: Request, previous_overrides: Vec<Change>) -> Result<Request, Failure> {
        Ok(match request {
            // The effect of `allow --remove` depends on the allowlist, which may differ after a failed attempt.
            Request::Command(Command::Disallow { urls, dry_run }) => {
                let limits = self.editor.query_list(move |sources| sources.list_exclusions(&urls))?;
                Request::Command(Command::LimitExclusions { limits, dry_run })
            }
            // A publisher that sees no file would remove the feed.
            Request::Command(Command::AcceptFeed { feed, dry_run, .. }) => {
                let name = feed.clone();
                let has_feed = self.editor.query_list(move |sources| Ok(sources.has_feed(&name)))?;
                Request::Command(Command::AcceptFeed { feed, dry_run, is_removal: Some(!has_feed) })
            }
            // The next generation may have feeds that exceed the `max_records` of this one.
            Request::Publish(mut header, mut changes, state, parent_index) if header.replace => {
                let guard = header.guard.get_or_insert_default();
                // A request that is itself forwarded already starts with such deletes.
                let restored_count = guard.restored_count.unwrap_or(0) + previous_overrides.len();
                (guard.is_forwarded, guard.restored_count) = (true, Some(restored_count).filter(|count| *count > 0));
                changes.splice(..0, previous_overrides);
                changes.extend(self.editor.query_list(|sources| sources.list_temporary_deletes())?);
                header.change_count = changes.len() as u64;
                Request::Publish(header, changes, state, parent_index)
            }
            request => request,
        })
    }
}

fn describe_result(result: &Result<Value, Failure>) -> String {
    result.as_ref().map_or_else(|failure| format!("nothing to change ({failure})"), |_| "saved the change".into())
}

/// What the next generation has done with a request.
enum Outcome {
    /// The request has had its whole effect, with this report.
    Saved(Value),
    /// The result of this generation stands for both.
    Unchanged,
    /// It is saved, but the feed of this name had other entries than in this generation.
    DifferentFeed(String),
}

/// Returns `report`. That of `allow` also gets the narrower entries and the search error of `next_report`.
fn merge_reports(report: Value, next_report: &Value) -> Value {
    let [Ok(mut result), Ok(next)] = [&report, next_report].map(AllowResult::deserialize) else { return report };
    result.still_listed.extend(next.still_listed);
    result.still_listed.sort_unstable();
    result.still_listed.dedup();
    result.search_error =
        result.search_error.or(next.search_error.map(|error| format!("in the next generation, {error}")));
    json!(result)
}

fn get_timeout(deadline: Instant) -> Duration {
    // A socket accepts no timeout of 0.
    deadline.saturating_duration_since(Instant::now()).max(Duration::from_millis(1))
}

/// `digests` are those of this generation before it applied a `request` that depends on them.
fn send_request(
    section: PublisherSection,
    request: &Request,
    digests: Option<FeedDigests>,
    deadline: Instant,
) -> Result<Outcome, ApiError> {
    let socket = section.api_socket;
    let poll_feeds = || send_command::<FeedDigests>(&socket, &Command::PollFeeds, get_timeout(deadline));
    let find_different_feed = || -> Result<_, ApiError> {
        let Some(expected) = &digests else { return Ok(None) };
        let actual = poll_feeds()?;
        Ok(expected.keys().chain(actual.keys()).find(|&name| expected.get(name) != actual.get(name)).cloned())
    };
    match request {
        Request::Publish(header, changes, state, parent_index) => {
            let (mut state, index) =
                (state.as_ref().map(RollbackState::encode).unwrap_or_default(), parent_index.encode());
            let different_feed = find_different_feed()?;
            let mut header = header.clone();
            header.parent_index_size = Some(index.len() as u64).filter(|size| *size > 0);
            state.extend(index);
            if let Some(guard) = &mut header.guard {
                guard.has_different_feeds = different_feed.is_some();
            }
            let result = send_publication(&socket, &header, changes, &state, get_timeout(deadline))?;
            // A periodic poll may have come between the two requests.
            let different_feed = different_feed.or(find_different_feed()?);
            Ok(different_feed.map_or(Outcome::Saved(json!(result)), Outcome::DifferentFeed))
        }
        Request::Command(command @ Command::LimitExclusions { limits, .. }) => {
            let (report, has_effect): (Value, bool) = send_command(&socket, command, get_timeout(deadline))?;
            let is_complete = has_effect && !limits.iter().any(|limit| limit.is_removable());
            Ok(if is_complete { Outcome::Saved(report) } else { Outcome::Unchanged })
        }
        Request::Command(command) => {
            if let Command::AcceptEntry { .. } = command {
                // An entry is held only once its feed is imported.
                poll_feeds()?;
            }
            send_command(&socket, command, get_timeout(deadline)).map(Outcome::Saved)
        }
    }
}
