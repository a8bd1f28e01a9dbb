//! Runs operations on the [`Sources`] of the newest saved version, and puts all that are queued into one version.

use std::iter::once;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, UNIX_EPOCH};

use blindlist_runtime::lock;
use blindlist_table::{Applied, ChangeCounts, Metadata, Table};
use serde::{Deserialize, Serialize};

use crate::{AuditNote, PopularHosts, SourceError, Sources, Update};

/// Why a request has no result.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Failure {
    /// The list is unchanged.
    #[error("{0}")]
    Refused(String),
    /// The request may be repeated.
    #[error("{0}")]
    Unavailable(String),
}

impl From<SourceError> for Failure {
    fn from(error: SourceError) -> Self {
        Self::Refused(error.to_string())
    }
}

impl From<mpsc::RecvError> for Failure {
    fn from(_: mpsc::RecvError) -> Self {
        Self::Unavailable("the publisher has discarded the request".into())
    }
}

/// The effect of a publication.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishReport {
    /// The saved version; after a dry run, the version that the counts are relative to.
    pub version: u64,
    /// The records with a new hash.
    pub added: u64,
    /// The records with a new threat type or detail.
    pub changed: u64,
    /// The records that are no longer listed.
    pub removed: u64,
    /// The records in the resulting list.
    pub record_count: u64,
}

impl PublishReport {
    /// Returns whether the publication adds, changes or removes a record.
    pub fn has_changes(&self) -> bool {
        self.added + self.changed + self.removed > 0
    }
}

/// Computes the next version from the newest saved one, or returns why there is none.
pub type Planner = Box<dyn FnOnce(&Table, &Metadata) -> Result<Update, String> + Send>;

/// Reads the newest saved version, in the form that [`Sources::open`] takes.
pub type Query = Box<dyn FnOnce(&Table, Option<&Applied>, &Metadata) + Send>;

/// Returns whether the requester of an edit still waits for it. It must not block.
pub type IsCurrent = Arc<dyn Fn() -> bool + Send + Sync>;

/// The node that holds the list and saves versions.
pub trait VersionWriter: Send + Sync {
    /// Runs `planner` when the next version starts, and returns its number once it is saved. A dry run returns the
    /// number of the version that `planner` has read.
    ///
    /// It may fail without running `planner` once `is_current` returns `false`.
    fn write_version(&self, planner: Planner, dry_run: bool, is_current: IsCurrent) -> Result<u64, Failure>;

    /// Runs `query` without waiting for a version that is being saved, or drops it.
    fn submit_query(&self, query: Query);

    /// Returns the Unix time since which the node has been the leader or a candidate, or `None` while it is a standby.
    fn get_term_start(&self) -> Option<Duration>;

    /// Tells the node whether the feed directory has stopped responding, so that it leaves the leadership to another.
    fn set_input_stalled(&self, _is_stalled: bool) {}

    /// Returns the time of an operation that starts now.
    fn read_unix_seconds(&self) -> u64 {
        UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
    }

    /// Returns the time by which intervals are measured.
    fn read_monotonic_time(&self) -> Instant {
        Instant::now()
    }
}

/// Whether an edit is saved, and whether its requester still waits for it.
#[derive(Clone)]
pub struct EditContext {
    /// Reports the effect without writing a version.
    pub dry_run: bool,
    /// An edit has no effect if this returns `false` when its version starts.
    pub is_current: IsCurrent,
    /// Is saved with the edit.
    pub audit_note: Option<AuditNote>,
}

impl Default for EditContext {
    fn default() -> Self {
        Self { dry_run: false, is_current: Arc::new(|| true), audit_note: None }
    }
}

/// The lock is held only to copy or replace the pointer.
type SharedHosts = Arc<Mutex<Arc<PopularHosts>>>;

type VersionSender = Sender<Result<u64, Failure>>;

/// Applies one operation, and returns who waits for the version unless the operation is refused.
type QueuedEdit = Box<dyn FnOnce(&mut Result<Sources<'_>, Failure>) -> Option<VersionSender> + Send>;

/// The entry point of all changes to the list.
#[derive(Clone)]
pub struct ListEditor {
    writer: Arc<dyn VersionWriter>,
    popular_hosts: SharedHosts,
    queue: Sender<(QueuedEdit, IsCurrent)>,
}

/// Writes one version with `first_edit`, and the edits that `take_later_edits` returns when it starts.
fn write_edits(
    writer: &Arc<dyn VersionWriter>,
    popular_hosts: &SharedHosts,
    dry_run: bool,
    (first_edit, is_current): (QueuedEdit, IsCurrent),
    take_later_edits: impl FnOnce() -> Vec<QueuedEdit> + Send + 'static,
) {
    let ((requester_sender, requesters), popular_hosts) = (mpsc::channel(), Arc::clone(popular_hosts));
    let (clock, unstarted) = (Arc::clone(writer), Arc::new(Mutex::new(Some((first_edit, take_later_edits)))));
    let planned = Arc::clone(&unstarted);
    let planner: Planner = Box::new(move |table, metadata| {
        let popular_hosts = Arc::clone(&lock(&popular_hosts));
        let mut sources =
            Sources::open(table, None, metadata, &popular_hosts, clock.read_unix_seconds()).map_err(Failure::from);
        let edits = lock(&planned).take().into_iter().flat_map(|(first, take_later)| once(first).chain(take_later()));
        let requesters: Vec<_> = edits.filter_map(|edit| edit(&mut sources)).collect();
        let sources = sources.ok().filter(|_| !requesters.is_empty()).ok_or("every edit is refused")?;
        let _ = requester_sender.send(requesters);
        Ok(sources.into_update())
    });
    let result = writer.write_version(planner, dry_run, Arc::clone(&is_current));
    // The node has refused the request without running the planner.
    if let (Err(failure), Some((first_edit, take_later_edits))) = (&result, lock(&unstarted).take()) {
        // The withdrawal of the first edit does not concern the later ones.
        let later_edits = if is_current() { take_later_edits() } else { Vec::new() };
        once(first_edit).chain(later_edits).for_each(|edit| drop(edit(&mut Err(failure.clone()))));
    }
    for requester in requesters.try_iter().flatten() {
        let _ = requester.send(result.clone());
    }
}

impl ListEditor {
    /// Also returns the body of the thread that writes versions. It ends when every clone of the editor is dropped.
    pub fn new(writer: Arc<dyn VersionWriter>, popular_hosts: PopularHosts) -> (Self, impl FnOnce() + Send) {
        let ((queue, receiver), popular_hosts) = (mpsc::channel(), Arc::new(Mutex::new(Arc::new(popular_hosts))));
        let editor = Self { writer: Arc::clone(&writer), popular_hosts: Arc::clone(&popular_hosts), queue };
        let receiver: Arc<Mutex<Receiver<(QueuedEdit, IsCurrent)>>> = Arc::new(Mutex::new(receiver));
        (editor, move || {
            let wait_for_edit = || lock(&receiver).recv();
            while let Ok(first_edit) = wait_for_edit() {
                let receiver = Arc::clone(&receiver);
                write_edits(&writer, &popular_hosts, false, first_edit, move || {
                    // If the version has been interrupted already, `wait_for_edit` holds the lock until the next edit.
                    let receiver = receiver.try_lock();
                    receiver.iter().flat_map(|receiver| receiver.try_iter()).map(|(edit, _)| edit).collect()
                });
            }
        })
    }

    /// Replaces the popular hosts for the edits and queries that start later.
    pub fn set_popular_hosts(&self, popular_hosts: PopularHosts) {
        *lock(&self.popular_hosts) = Arc::new(popular_hosts);
    }

    pub(crate) fn get_term_start(&self) -> Option<Duration> {
        self.writer.get_term_start()
    }

    pub(crate) fn set_input_stalled(&self, is_stalled: bool) {
        self.writer.set_input_stalled(is_stalled);
    }

    /// Returns the context of an edit that the node plans by itself, which lapses with the term of `term_start`.
    pub(crate) fn create_term_context(&self, term_start: Option<Duration>) -> EditContext {
        let writer = Arc::clone(&self.writer);
        EditContext { is_current: Arc::new(move || writer.get_term_start() == term_start), ..EditContext::default() }
    }

    pub(crate) fn read_monotonic_time(&self) -> Instant {
        self.writer.read_monotonic_time()
    }

    /// Saves the update that `operation` returns, and passes its other result on. Fails while the list is frozen.
    pub fn edit_list<T: Send + 'static>(
        &self,
        context: EditContext,
        operation: impl FnOnce(&Sources<'_>) -> Result<(Update, T), SourceError> + Send + 'static,
    ) -> Result<(PublishReport, T), Failure> {
        self.save_update(
            context,
            |sources| if sources.catalog.is_frozen { Err(SourceError::Frozen) } else { operation(sources) },
        )
    }

    /// Starts or ends the refusal of all other edits.
    pub fn set_frozen(&self, context: EditContext, is_frozen: bool) -> Result<PublishReport, Failure> {
        Ok(self.save_update(context, move |sources| Ok((sources.set_frozen(is_frozen), ())))?.0)
    }

    fn save_update<T: Send + 'static>(
        &self,
        EditContext { dry_run, is_current, audit_note }: EditContext,
        operation: impl FnOnce(&Sources<'_>) -> Result<(Update, T), SourceError> + Send + 'static,
    ) -> Result<(PublishReport, T), Failure> {
        let is_awaited = Arc::clone(&is_current);
        let apply_operation = move |sources: &mut Sources<'_>| {
            if !is_awaited() {
                return Err(Failure::Unavailable("the request was withdrawn".into()));
            }
            let (counts, value) = sources.apply_operation(|sources| {
                let (mut update, value) = operation(sources)?;
                audit_note.map_or(Ok(()), |note| sources.append_audit_event(&mut update, note))?;
                Ok((update, value))
            })?;
            Ok((counts, sources.record_count, value))
        };
        let ((result_sender, result), (version_sender, version)) = (mpsc::channel(), mpsc::channel());
        let edit: QueuedEdit = Box::new(move |sources| {
            let result = sources.as_mut().map_err(|failure| failure.clone()).and_then(apply_operation);
            let version_sender = result.is_ok().then_some(version_sender);
            let _ = result_sender.send(result);
            version_sender
        });
        if dry_run {
            write_edits(&self.writer, &self.popular_hosts, true, (edit, is_current), Vec::new);
        } else {
            // A failure drops the edit, which ends the wait below.
            let _ = self.queue.send((edit, is_current));
        }
        let (ChangeCounts { added, changed, removed }, record_count, value) = result.recv()??;
        Ok((PublishReport { version: version.recv()??, added, changed, removed, record_count }, value))
    }

    /// Returns the result of `query` on the newest saved version.
    pub fn query_list<T: Send + 'static>(
        &self,
        query: impl FnOnce(&Sources<'_>) -> Result<T, SourceError> + Send + 'static,
    ) -> Result<T, Failure> {
        let ((sender, result), popular_hosts) = (mpsc::channel(), Arc::clone(&self.popular_hosts));
        let clock = Arc::clone(&self.writer);
        self.writer.submit_query(Box::new(move |table, staged, metadata| {
            let popular_hosts = Arc::clone(&lock(&popular_hosts));
            let sources = Sources::open(table, staged, metadata, &popular_hosts, clock.read_unix_seconds());
            let _ = sender.send(sources.and_then(|sources| query(&sources)));
        }));
        Ok(result.recv()??)
    }
}
