//! The hand-over of requests from the publisher's API and feed threads to its link thread.

use std::mem;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use blindlist_server::{Outcome, PublishError, Publisher, Request, RequestMode};

/// Setting the value wakes the waiting thread, and neither blocks nor spins.
type ResultSlot = Arc<OnceLock<Result<Outcome, Failure>>>;

/// Why a request has no result.
#[derive(Clone, Debug, thiserror::Error)]
pub(super) enum Failure {
    /// The list is unchanged.
    #[error("{0}")]
    Refused(String),
    /// The request may be repeated.
    #[error("{0}")]
    Unavailable(String),
}

impl From<PublishError> for Failure {
    fn from(error: PublishError) -> Self {
        match error {
            PublishError::Interrupted | PublishError::QueueFull { .. } => Self::Unavailable(error.to_string()),
            _ => Self::Refused(error.to_string()),
        }
    }
}

/// Passes requests to the link thread: queries at once, and the others one at a time.
#[derive(Default)]
pub(super) struct Submitter {
    /// The link thread only tries this lock.
    queue: Arc<Mutex<Vec<(Request, ResultSlot)>>>,
    /// Held until the result, so that a request whose sender disconnects before its turn has no effect.
    turn: Mutex<()>,
}

impl Submitter {
    /// Also returns the function that the link thread calls between its steps.
    pub fn new() -> (Self, impl FnMut(&mut Publisher)) {
        let submitter = Self::default();
        let (queue, mut pending) = (Arc::clone(&submitter.queue), Vec::new());
        let exchange_requests = move |publisher: &mut Publisher| {
            for (request, slot) in queue.try_lock().map(|mut queue| mem::take(&mut *queue)).unwrap_or_default() {
                pending.push((publisher.submit_request(request), slot));
            }
            while let Some((id, result)) = publisher.poll_outcome() {
                if let Some((_, slot)) = pending.extract_if(.., |(pending_id, _)| *pending_id == id).next() {
                    slot.get_or_init(|| Ok(result?));
                }
            }
        };
        (submitter, exchange_requests)
    }

    /// Waits for the result of `request`, unless `is_current` is false by its turn.
    pub fn submit_request(&self, request: Request, is_current: &dyn Fn() -> bool) -> Result<Outcome, Failure> {
        let _turn =
            (request.mode != RequestMode::Query).then(|| self.turn.lock().unwrap_or_else(PoisonError::into_inner));
        if !is_current() {
            return Err(Failure::Unavailable("the request was withdrawn".into()));
        }
        let slot = ResultSlot::default();
        self.queue.lock().unwrap_or_else(PoisonError::into_inner).push((request, Arc::clone(&slot)));
        slot.wait().clone()
    }
}
