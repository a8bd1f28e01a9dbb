//! Reads the prefilter for checks on a separate thread, so that a stalled disk blocks no caller beyond a timeout.

use std::sync::{Arc, Mutex, Weak, mpsc};
use std::time::Duration;

use blindlist_runtime::lock;
use blindlist_table::Location;

use crate::prefilter::VersionedFilter;
use crate::queue::Hash;

/// The bounds of the timeout of a read, which is a third of that of a check. The upper one lets a disk spin up.
const MIN_READ_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_READ_TIMEOUT: Duration = Duration::from_secs(10);
/// The timeout passes in this many waits. A pause of the whole process ends only one of them.
const WAIT_COUNT: u32 = 10;

struct ReadRequest {
    filter: VersionedFilter,
    hashes: Vec<Hash>,
    reply: Arc<mpsc::Sender<Vec<Location>>>,
}

#[derive(Clone)]
pub(crate) struct FilterReader {
    requests: mpsc::Sender<ReadRequest>,
    /// The `reply` of the last request that has timed out. It exists until the thread has finished that request.
    overdue_reply: Arc<Mutex<Weak<mpsc::Sender<Vec<Location>>>>>,
    timeout: Duration,
}

impl FilterReader {
    /// Returns a reader and the body of its thread, which ends when the last clone of the reader is dropped.
    pub fn new(check_timeout: Duration) -> (Self, impl FnOnce() + Send + 'static) {
        let (requests, receiver) = mpsc::channel();
        let serve_requests = move || {
            for ReadRequest { filter, hashes, reply } in receiver {
                // Ignore `SendError`: the request has timed out.
                let _ = reply.send(locate_hashes(&filter, &hashes));
            }
        };
        let timeout = (check_timeout / 3).clamp(MIN_READ_TIMEOUT, MAX_READ_TIMEOUT);
        (Self { requests, overdue_reply: Arc::default(), timeout }, serve_requests)
    }

    /// Returns the result of [`locate_hashes`], or `None` after the timeout, and at once while a read is overdue.
    pub fn read_locations(&self, filter: &VersionedFilter, hashes: &[Hash]) -> Option<Vec<Location>> {
        if lock(&self.overdue_reply).strong_count() > 0 {
            return None;
        }
        let (sender, receiver) = mpsc::channel();
        let request = ReadRequest { filter: filter.clone(), hashes: hashes.to_vec(), reply: Arc::new(sender) };
        let reply = Arc::downgrade(&request.reply);
        self.requests.send(request).ok()?;
        let locations = (0..WAIT_COUNT).find_map(|_| receiver.recv_timeout(self.timeout / WAIT_COUNT).ok());
        if locations.is_none() {
            *lock(&self.overdue_reply) = reply;
        }
        locations
    }
}

/// A damaged block may hold any prefix. A repair now would show the check, so that is left to the scrub.
pub(super) fn locate_hashes(filter: &VersionedFilter, hashes: &[Hash]) -> Vec<Location> {
    hashes.iter().map(|hash| filter.contents.filter.locate(hash).unwrap_or(Location::Unknown)).collect()
}
