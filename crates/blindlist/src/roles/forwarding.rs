//! Repeats each change in the next generation, so that clients lose none when they move there.

use std::path::PathBuf;

use blindlist_api::ApiError;
use blindlist_api::publisher_api::{Command, PublishOptions, Request, send_command, send_publication};
use blindlist_deploy::config::PublisherSection;
use blindlist_deploy::site::Successor;
use blindlist_sources::{Failure, RollbackState};
use serde_json::{Value, json};

pub(super) struct RequestForwarder {
    pub config_path: PathBuf,
    pub generation: u32,
}

impl RequestForwarder {
    /// Calls `apply_request`, and confirms a change only once the next generation has saved it too.
    pub fn run_request(
        &self,
        request: Request,
        apply_request: impl FnOnce(Request) -> Result<Value, Failure>,
    ) -> Result<Value, Failure> {
        let is_write = match &request {
            Request::Publish(header, ..) => !header.dry_run,
            Request::Command(command) => json!(command)["dry_run"] == false,
        };
        let successor = is_write.then(|| Successor::find(&self.config_path, self.generation)).transpose();
        let Some(successor) = successor.map_err(|error| Failure::Unavailable(error.to_string()))?.flatten() else {
            return apply_request(request);
        };
        let result = apply_request(request.clone())?;
        // An export that starts after this test has the change.
        let forwarded = successor
            .find_publisher()
            .and_then(|section| section.map_or(Ok(()), |section| send_request(section, &request)));
        forwarded.map(|()| result).map_err(|error| {
            Failure::Unavailable(format!(
                "generation {} has saved the change, but the next one has not ({error}); repeat it with --config {}",
                self.generation,
                successor.config_path.display()
            ))
        })
    }
}

fn send_request(section: PublisherSection, request: &Request) -> Result<(), ApiError> {
    let (socket, timeout) = (section.api_socket, PublishOptions::default().timeout);
    match request {
        // A publisher that sees no file would remove the feed.
        Request::Command(Command::AcceptFeed { .. }) if section.feed_directory.is_none() => {
            Err(ApiError::InvalidRequest("its publisher has no feed_directory".into()))
        }
        Request::Publish(header, changes, state) => {
            let state = state.as_ref().map(RollbackState::encode).unwrap_or_default();
            send_publication(&socket, header, changes, &state, timeout).map(drop)
        }
        Request::Command(command) => send_command::<Value>(&socket, command, timeout).map(drop),
    }
}
