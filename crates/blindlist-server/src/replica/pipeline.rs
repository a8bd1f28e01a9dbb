//! Moves a node's table and files from one version to the next: apply, write, and save once it is certified.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use blindlist_protocol::{Delegated, Manifest, Trust, VersionId};
use blindlist_runtime::{Task, Time};
use blindlist_table::RECORD_SIZE;

use super::archive::{Archive, HistoryWrite};
use super::files::{FileKind, FileName, VersionFile, encode_certificate_file};
use super::jobs::Jobs;
use super::list::{List, ListSummary};
use super::transfer::VerifiedFile;

/// Every node takes a snapshot at the multiples of this version number, so that they hold the same ones.
const SNAPSHOT_INTERVAL: u64 = 512;
/// A snapshot is also taken when the deltas since the last one reach the size of a full table divided by this.
const REPLAY_SIZE_DIVISOR: u64 = 4;

/// The list, which only the jobs of the compute executor lock.
#[derive(Clone, Default)]
pub(crate) struct SharedList(Arc<Mutex<Option<List>>>);

impl SharedList {
    pub fn lock_list(&self) -> MutexGuard<'_, Option<List>> {
        self.0.lock().expect("no job panics while it holds the list")
    }
}

/// A version that the list holds and that is not saved at this node.
#[derive(Clone)]
pub(crate) struct Staged {
    pub id: VersionId,
    pub signed: Delegated<Manifest>,
    pub file: FileName,
    pub file_size: usize,
}

/// A version that a job has staged in the list, and the contents of its file.
pub(crate) struct Staging {
    staged: Staged,
    bytes: Vec<u8>,
}

impl Staging {
    pub fn new(signed: Delegated<Manifest>, kind: FileKind, bytes: Vec<u8>) -> Self {
        let id = signed.get_unverified().compute_id();
        Self { staged: Staged { id, signed, file: FileName::new(id, kind), file_size: bytes.len() }, bytes }
    }
}

enum PipelineState {
    Idle,
    Applying(Task<(Option<Staging>, ListSummary)>),
    Staging(HistoryWrite, Box<Staged>),
    Saving(HistoryWrite),
}

enum SnapshotJob {
    Encoding(FileName, Task<Option<Vec<u8>>>),
    Writing(HistoryWrite),
}

pub(crate) struct Pipeline {
    trust: Arc<Trust>,
    pub list: SharedList,
    /// The number of the newest version that is certified, durable and in the list, or 0.
    pub saved: u64,
    /// The version whose file is durable and that the list has applied.
    pub staged: Option<Staged>,
    pub summary: ListSummary,
    /// A version with a valid signature whose contents do not match its manifest.
    rejected: Arc<Mutex<Option<VersionId>>>,
    /// Downloaded files that wait for their turn.
    pending_files: BTreeMap<VersionId, VerifiedFile>,
    state: PipelineState,
    commit: Option<Task<ListSummary>>,
    snapshot: Option<SnapshotJob>,
}

impl Pipeline {
    pub fn new(trust: Arc<Trust>) -> Self {
        Self {
            trust,
            list: SharedList::default(),
            saved: 0,
            staged: None,
            summary: ListSummary::default(),
            rejected: Arc::default(),
            pending_files: BTreeMap::new(),
            state: PipelineState::Idle,
            commit: None,
            snapshot: None,
        }
    }

    pub fn get_staged_id(&self) -> Option<VersionId> {
        self.staged.as_ref().map(|staged| staged.id)
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.state, PipelineState::Idle)
    }

    pub fn is_rejected(&self, version: VersionId) -> bool {
        *self.rejected.lock().expect("no code panics while it holds the lock") == Some(version)
    }

    /// Replaces the files that wait to be applied.
    pub fn set_pending_files(&mut self, jobs: &Jobs, files: Vec<VerifiedFile>) {
        jobs.drop_value(std::mem::replace(
            &mut self.pending_files,
            files.into_iter().map(|file| (file.id, file)).collect(),
        ));
    }

    /// Discards the staged version, runs `stage` on the list, and writes the version that it has staged, if any.
    pub fn start_staging(
        &mut self,
        jobs: &Jobs,
        stage: impl FnOnce(&mut Option<List>) -> Option<Staging> + Send + 'static,
    ) {
        assert!(self.is_idle(), "one version is staged at a time");
        let (list, has_saved_version) = (self.list.clone(), self.saved > 0);
        self.staged = None;
        self.state = PipelineState::Applying(jobs.spawn_compute(move || {
            let mut list = list.lock_list();
            list.take_if(|_| !has_saved_version);
            list.iter_mut().for_each(List::discard_staged);
            (stage(&mut list), list.as_ref().map(List::summarize).unwrap_or_default())
        }));
    }

    /// Writes the staged version's file again if `file` is that file. No peer may have a copy yet.
    pub fn handle_lost_file(&mut self, jobs: &Jobs, file: FileName) {
        let is_idle = self.is_idle();
        let Some(staged) = self.staged.take_if(|staged| is_idle && staged.file == file) else { return };
        let (list, summary) = (self.list.clone(), self.summary);
        self.state = PipelineState::Applying(jobs.spawn_compute(move || {
            (list.lock_list().as_ref().map(|list| Staging { staged, bytes: list.encode_newest_file() }), summary)
        }));
    }

    /// Collects the results of finished jobs.
    pub fn collect_results(&mut self, jobs: &mut Jobs, archive: &mut Archive, now: Time) {
        if let Some(summary) = Task::take_finished(&mut self.commit) {
            self.summary = summary;
        }
        self.advance_snapshot(jobs, archive, now);
        match &mut self.state {
            PipelineState::Idle => {}
            PipelineState::Applying(task) => {
                let Some((staging, summary)) = task.take_result() else { return };
                (self.summary, self.commit) = (summary, None);
                self.state = staging.map_or(PipelineState::Idle, |Staging { staged, bytes }| {
                    PipelineState::Staging(HistoryWrite::start(jobs, now, vec![(staged.file, bytes)]), Box::new(staged))
                });
            }
            PipelineState::Staging(write, staged) => {
                if write.poll_completion(jobs, &mut archive.history, now) {
                    self.staged = Some((**staged).clone());
                    self.state = PipelineState::Idle;
                }
            }
            PipelineState::Saving(write) => {
                if write.poll_completion(jobs, &mut archive.history, now) {
                    self.finish_saving(jobs, archive);
                }
            }
        }
    }

    fn finish_saving(&mut self, jobs: &Jobs, archive: &mut Archive) {
        let staged = self.staged.take().expect("only the staged version is saved");
        tracing::info!(version = staged.id.number, "saved");
        archive.history.set_file_size(staged.file, Some(staged.file_size));
        (self.saved, self.state) = (staged.id.number, PipelineState::Idle);
        let list = self.list.clone();
        self.commit = Some(jobs.spawn_compute(move || {
            let mut list = list.lock_list();
            list.iter_mut().for_each(List::commit_staged);
            list.as_ref().map(List::summarize).unwrap_or_default()
        }));
    }

    /// Starts the next step towards `next`, the certified or proposed successor of the saved version.
    pub fn start_next_step(&mut self, jobs: &Jobs, archive: &Archive, now: Time, next: Option<VersionId>) {
        if !self.is_idle() {
            return;
        }
        if let Some(staged) = &self.staged {
            if let Some(entry) = archive.history.get_entry(staged.id.number).filter(|entry| entry.id == staged.id) {
                let file = (FileName::new(entry.id, FileKind::Certificate), encode_certificate_file(&entry.certified));
                self.state = PipelineState::Saving(HistoryWrite::start(jobs, now, vec![file]));
                return;
            }
        } else {
            self.start_snapshot(jobs, archive);
        }
        let is_usable = |file: &VerifiedFile| {
            let is_saved_snapshot = file.list.is_some() && archive.history.get_id(file.id.number) == Some(file.id);
            (Some(file.id) == next || is_saved_snapshot)
                && file.id.number > self.saved
                && Some(file.id) != self.get_staged_id()
        };
        match self.pending_files.values().find(|file| is_usable(file)).map(|file| file.id) {
            Some(id) => self.stage_download(jobs, id),
            None if self.pending_files.is_empty() => {}
            None => self.set_pending_files(jobs, Vec::new()),
        }
    }

    fn stage_download(&mut self, jobs: &Jobs, id: VersionId) {
        let Some(VerifiedFile { signed, bytes, list: snapshot, .. }) = self.pending_files.remove(&id) else { return };
        let (trust, rejected) = (Arc::clone(&self.trust), Arc::clone(&self.rejected));
        self.start_staging(jobs, move |list| {
            if snapshot.is_some() {
                *list = snapshot;
                return Some(Staging::new(signed, FileKind::Snapshot, bytes));
            }
            let list = list.as_mut()?;
            if let Err(error) =
                VersionFile::decode(&trust, FileKind::Delta, &bytes).and_then(|file| list.stage_file(&file))
            {
                tracing::error!(version = id.number, "the publisher signed an invalid version: {error}");
                *rejected.lock().expect("no code panics while it holds the lock") = Some(id);
                return None;
            }
            Some(Staging::new(signed, FileKind::Delta, bytes))
        });
    }

    fn start_snapshot(&mut self, jobs: &Jobs, archive: &Archive) {
        let max_replay_size = self.trust.geometry().max_records() * RECORD_SIZE as u64 / REPLAY_SIZE_DIVISOR;
        let is_due = archive.coverage.snapshots.last().is_none_or(|last| {
            last / SNAPSHOT_INTERVAL != self.saved / SNAPSHOT_INTERVAL
                || archive.coverage.replay_size as u64 >= max_replay_size
        });
        let entry = archive.history.get_entry(self.saved).filter(|entry| !entry.has_file(FileKind::Snapshot));
        if let Some(entry) = entry.filter(|_| is_due && self.snapshot.is_none()) {
            let list = self.list.clone();
            let task = jobs.spawn_compute(move || list.lock_list().as_ref()?.encode_snapshot_file());
            self.snapshot = Some(SnapshotJob::Encoding(FileName::new(entry.id, FileKind::Snapshot), task));
        }
    }

    fn advance_snapshot(&mut self, jobs: &mut Jobs, archive: &mut Archive, now: Time) {
        self.snapshot.take_if(|job| match job {
            SnapshotJob::Encoding(..) => false,
            SnapshotJob::Writing(write) => write.poll_completion(jobs, &mut archive.history, now),
        });
        if let Some(SnapshotJob::Encoding(file, task)) = &self.snapshot
            && let Some(bytes) = task.take_result()
        {
            self.snapshot =
                bytes.map(|bytes| SnapshotJob::Writing(HistoryWrite::start(jobs, now, vec![(*file, bytes)])));
        }
    }
}
