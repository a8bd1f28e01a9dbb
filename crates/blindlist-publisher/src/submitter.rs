//! The hand-over of requests from the publisher's API and feed threads to its link thread.

use std::mem;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock, mpsc};
use std::time::{Duration, UNIX_EPOCH};

use blindlist_api::publisher_api::TableSize;
use blindlist_runtime::{lock, read_clock};
use blindlist_server::{CommandStatus, Edit, PublishError, Publisher, Request, RequestMode};
use blindlist_sources::{Failure, IsCurrent, Planner, Query, Update, VersionWriter};

/// Setting the value wakes the waiting thread, and neither blocks nor spins.
type ResultSlot = Arc<OnceLock<Result<u64, Failure>>>;

enum Submission {
    Request(Request, IsCurrent, ResultSlot),
    Query(Query),
}

pub(crate) fn convert_error(error: PublishError) -> Failure {
    match error {
        PublishError::Interrupted
        | PublishError::SeedRequired
        | PublishError::HistoryConflict(_)
        | PublishError::CorruptMemory
        | PublishError::SignerRevoked
        | PublishError::Withdrawn
        | PublishError::NotLeader { .. }
        | PublishError::QueueFull { .. } => Failure::Unavailable(error.to_string()),
        _ => Failure::Refused(error.to_string()),
    }
}

/// Passes requests to the link thread.
pub struct Submitter {
    /// The link thread only tries this lock.
    queue: Arc<Mutex<Vec<Submission>>>,
    /// Held during a dry run, so that dry runs never fill the publisher's queue.
    dry_run_lock: Mutex<()>,
    remove_marker: Box<dyn Fn() -> bool + Send + Sync>,
    /// Keeps later versions from waiting for the disk of the marker.
    is_marker_removed: AtomicBool,
    /// When the publisher drew its present epoch, in Unix nanoseconds, or 0 without one.
    term_start: Arc<AtomicU64>,
    has_version: Arc<OnceLock<()>>,
    is_input_stalled: Arc<AtomicBool>,
    /// The link thread only tries this lock.
    command_status: Arc<Mutex<CommandStatus>>,
}

impl Submitter {
    /// Also returns the function that the link thread calls between its steps.
    ///
    /// `remove_marker` removes what allows this publisher to start a new list, and returns whether it has succeeded.
    pub fn new(remove_marker: impl Fn() -> bool + Send + Sync + 'static) -> (Self, impl FnMut(&mut Publisher)) {
        let (queue, dry_run_lock, is_marker_removed, term_start, has_version, is_input_stalled) = Default::default();
        let (remove_marker, command_status) = (Box::new(remove_marker), Arc::default());
        let submitter = Self {
            queue,
            dry_run_lock,
            remove_marker,
            is_marker_removed,
            term_start,
            has_version,
            is_input_stalled,
            command_status,
        };
        let (queue, mut pending) = (Arc::clone(&submitter.queue), Vec::new());
        let (term_start, has_version) = (Arc::clone(&submitter.term_start), Arc::clone(&submitter.has_version));
        let (is_input_stalled, mut epoch) = (Arc::clone(&submitter.is_input_stalled), None);
        let command_status = Arc::clone(&submitter.command_status);
        let exchange_requests = move |publisher: &mut Publisher| {
            if let Ok(mut status) = command_status.try_lock() {
                *status = publisher.get_command_status();
            }
            if mem::replace(&mut epoch, publisher.get_epoch()) != epoch {
                let unix_time = epoch.and_then(|_| UNIX_EPOCH.elapsed().ok()).unwrap_or_default();
                term_start.store(unix_time.as_nanos() as u64, Ordering::Relaxed);
            }
            publisher.set_input_stalled(is_input_stalled.load(Ordering::Relaxed));
            if publisher.get_saved_number() > 0 {
                has_version.get_or_init(|| ());
            }
            for submission in queue.try_lock().map(|mut queue| mem::take(&mut *queue)).unwrap_or_default() {
                match submission {
                    Submission::Request(request, is_current, slot) => {
                        pending.push((publisher.submit_request(request), is_current, slot))
                    }
                    Submission::Query(query) => publisher.submit_query(query),
                }
            }
            for (id, ..) in pending.iter().filter(|(_, is_current, _)| !is_current()) {
                publisher.withdraw_request(*id);
            }
            while let Some((id, result)) = publisher.poll_outcome() {
                if let Some((.., slot)) = pending.extract_if(.., |(pending_id, ..)| *pending_id == id).next() {
                    slot.get_or_init(|| result.map(|outcome| outcome.version).map_err(convert_error));
                }
            }
        };
        (submitter, exchange_requests)
    }

    /// Returns the version that `request` has saved, or in a dry run the one that it was checked against.
    ///
    /// A request that has not started is withdrawn once `is_current` returns `false`.
    pub fn run_request(&self, request: Request, is_current: IsCurrent) -> Result<u64, Failure> {
        let slot = ResultSlot::default();
        self.push_submission(Submission::Request(request, is_current, Arc::clone(&slot)));
        slot.wait().clone()
    }

    pub(crate) fn get_command_status(&self) -> CommandStatus {
        *lock(&self.command_status)
    }

    /// Returns the size of the newest table, saved or staged.
    #[expect(clippy::disallowed_methods, reason = "neither end of the channel is the link thread")]
    pub fn read_table_size(&self) -> Result<TableSize, Failure> {
        let (sender, receiver) = mpsc::channel();
        self.push_submission(Submission::Query(Box::new(move |table, _, _| {
            // The requester may have left.
            let _ = sender.send(TableSize {
                max_records: table.geometry().max_records(),
                record_count: table.record_count(),
                stripe_count: table.stripe_count(),
            });
        })));
        receiver.recv().map_err(|_| Failure::Unavailable("the publisher has dropped the query".into()))
    }

    /// Removes the marker of a new list once any publisher has saved a version.
    pub fn wait_for_first_version(&self) {
        self.has_version.wait();
        self.remove_new_list_marker();
    }

    fn remove_new_list_marker(&self) {
        if !self.is_marker_removed.load(Ordering::Relaxed) && (self.remove_marker)() {
            self.is_marker_removed.store(true, Ordering::Relaxed);
        }
    }

    fn push_submission(&self, submission: Submission) {
        lock(&self.queue).push(submission);
    }
}

impl VersionWriter for Submitter {
    fn write_version(&self, planner: Planner, dry_run: bool, is_current: IsCurrent) -> Result<u64, Failure> {
        let _guard = dry_run.then(|| lock(&self.dry_run_lock));
        let request = Request {
            planner: Box::new(move |table, metadata| {
                let Update { changes, metadata_changes, reads_whole_table } = planner(table, metadata)?;
                Ok(Edit { changes, replace: false, metadata_changes, reads_whole_table, geometry: None })
            }),
            mode: if dry_run { RequestMode::DryRun } else { RequestMode::Write },
        };
        let version = self.run_request(request, is_current)?;
        if version > 0 {
            self.remove_new_list_marker();
        }
        Ok(version)
    }

    fn submit_query(&self, query: Query) {
        self.push_submission(Submission::Query(query));
    }

    fn set_input_stalled(&self, is_stalled: bool) {
        self.is_input_stalled.store(is_stalled, Ordering::Relaxed);
    }

    fn read_unix_seconds(&self) -> u64 {
        self.get_command_status().store_clocks.limit_unix_seconds(read_clock())
    }

    fn get_term_start(&self) -> Option<Duration> {
        Some(Duration::from_nanos(self.term_start.load(Ordering::Relaxed))).filter(|time| !time.is_zero())
    }
}
