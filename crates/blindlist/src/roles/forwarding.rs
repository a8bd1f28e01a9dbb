//! Repeats each change in the next generation, so that clients lose none when they move there.

use std::path::PathBuf;

use blindlist_api::ApiError;
use blindlist_api::publisher_api::{PublishOptions, Request, send_command, send_publication};
use blindlist_deploy::site::Successor;
use blindlist_sources::{Failure, RollbackState};
use serde_json::{Value, json};

pub(super) struct RequestForwarder {
    pub config_path: PathBuf,
    pub generation: u32,
    /// Gives both generations the same order of changes.
    pub order_lock: std::sync::Mutex<()>,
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
        let _guard = blindlist_runtime::lock(&self.order_lock);
        let result = apply_request(request.clone())?;
        // An export that starts after this test has the change.
        let forwarded =
            successor.find_socket().and_then(|socket| socket.map_or(Ok(()), |socket| send_request(socket, &request)));
        forwarded.map(|()| result).map_err(|error| {
            Failure::Unavailable(format!(
                "generation {} has saved the change, but the next one has not ({error}); repeat it with --config {}",
                self.generation,
                successor.config_path.display()
            ))
        })
    }
}

fn send_request(socket: PathBuf, request: &Request) -> Result<(), ApiError> {
    let timeout = PublishOptions::default().timeout;
    match request {
        Request::Publish(header, changes, state) => {
            let state = state.as_ref().map(RollbackState::encode).unwrap_or_default();
            send_publication(&socket, header, changes, &state, timeout).map(drop)
        }
        Request::Command(command) => send_command::<Value>(&socket, command, timeout).map(drop),
    }
}
