//! Ends the wait of a command that the publisher cannot serve. The publisher's own requests, such as imports, keep waiting.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use blindlist_server::{CommandStatus, PublishError};
use blindlist_sources::Failure;

use crate::submitter::convert_error;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the result of `command`, unless the publisher has a conflict or stays isolated for `isolation_timeout`.
///
/// `command` runs in a thread that may outlast the call. It does not start during an isolation, which bounds those threads.
#[expect(clippy::disallowed_methods, reason = "neither end of the channel is the link thread")]
pub(crate) fn supervise_command<T: Send + 'static>(
    get_status: impl Fn() -> CommandStatus,
    isolation_timeout: Duration,
    command: impl FnOnce() -> Result<T, Failure> + Send + 'static,
) -> Result<T, Failure> {
    let (sender, result) = mpsc::channel();
    let (mut unstarted, mut isolation_time) = (Some(move || drop(sender.send(command()))), None);
    loop {
        let CommandStatus { is_isolated, conflict, .. } = get_status();
        isolation_time = is_isolated.then(|| isolation_time.unwrap_or_else(Instant::now));
        if let Some(conflict) = conflict {
            return Err(convert_error(PublishError::HistoryConflict(conflict)));
        }
        if isolation_time.is_some_and(|time| time.elapsed() >= isolation_timeout) {
            let effect = if unstarted.is_some() { "nothing has changed" } else { "a change may still be saved" };
            return Err(Failure::Unavailable(format!(
                "the publisher has heard no quorum of the stores for {} s, and {effect}; repeat the command at another publisher",
                isolation_timeout.as_secs()
            )));
        }
        if let Some(job) = unstarted.take_if(|_| !is_isolated) {
            let spawned = thread::Builder::new().name("command".into()).spawn(job);
            spawned.map_err(|error| Failure::Unavailable(format!("cannot start a thread for the command: {error}")))?;
        }
        match result.recv_timeout(POLL_INTERVAL) {
            Err(RecvTimeoutError::Timeout) => {}
            result => return result.map_err(|_| mpsc::RecvError)?,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::sync::{Arc, OnceLock};

    use blindlist_server::HistoryConflict;

    use super::*;

    /// Returns the result of a command that ends after the last of `statuses` has been read, which then repeats.
    fn run_command(statuses: &[CommandStatus], isolation_timeout: Duration, does_end: bool) -> Result<(), String> {
        let (index, end) = (Cell::new(0), Arc::new(OnceLock::new()));
        let get_status = || {
            let status = statuses.get(index.replace(index.get() + 1));
            if status.is_none() && does_end {
                end.get_or_init(|| ());
            }
            *status.or(statuses.last()).unwrap()
        };
        let awaited = Arc::clone(&end);
        let result = supervise_command(get_status, isolation_timeout, move || {
            awaited.wait();
            Ok(())
        });
        end.get_or_init(|| ());
        result.map_err(|failure| failure.to_string())
    }

    #[test]
    fn command_fails_only_in_a_lasting_isolation_or_a_conflict_and_names_its_effect() {
        let healthy = CommandStatus::default();
        let isolated = CommandStatus { is_isolated: true, ..healthy };
        let conflicting = CommandStatus { conflict: Some(HistoryConflict { witness: None, number: 7 }), ..healthy };
        assert_eq!(run_command(&[isolated, healthy, isolated, healthy], Duration::MAX, true), Ok(()));
        for (statuses, expected) in [
            (&[isolated][..], "nothing has changed"),
            (&[healthy, isolated], "may still be saved"),
            (&[healthy, conflicting], "saved version 7"),
        ] {
            let message = run_command(statuses, POLL_INTERVAL, false).unwrap_err();
            assert!(message.contains(expected), "{message}");
        }
    }
}
