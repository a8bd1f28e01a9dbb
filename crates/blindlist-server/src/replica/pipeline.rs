//! Moves a node's table and files from one version to the next: apply, write, and save once it is certified.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;

use blindlist_protocol::{Delegated, MAX_LIVE_VERSIONS, Manifest, Trust, VersionId};
use blindlist_runtime::{ExitReason, Task, Time};
use blindlist_table::RECORD_SIZE;

use super::archive::{Archive, HistoryWrite};
use super::files::{FileKind, FileName, HistoryError, Staged, VersionFile, encode_certificate_file};
use super::jobs::Jobs;
use super::list::{List, ListSummary, SharedList};
use super::scrub::MemoryScrub;
use super::startup::reload_list;
use super::steps::StepRetention;
use super::transfer::VerifiedFile;

/// Every node takes a snapshot at the multiples of this version number, so that they hold the same ones.
const SNAPSHOT_INTERVAL: u64 = 512;
/// A snapshot is also taken when the deltas since the last one reach the size of a full table divided by this.
const REPLAY_SIZE_DIVISOR: u64 = 4;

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

/// Why a job has staged no version.
pub(crate) enum StagingError {
    /// The version does not follow from the list in memory, so one of the two is wrong.
    Mismatch(VersionId, HistoryError),
    /// The list in memory is corrupt.
    CorruptMemory(HistoryError),
}

enum PipelineState {
    Idle,
    Applying(Task<(Result<Option<Staging>, StagingError>, ListSummary)>),
    Reloading(Task<Result<(ListSummary, bool), ExitReason>>),
    Staging(HistoryWrite, Box<Staged>),
    Saving(HistoryWrite),
}

enum SnapshotJob {
    Encoding(FileName, Task<Result<Option<Vec<u8>>, HistoryError>>),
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
    pub rejected: Option<VersionId>,
    /// The last version that did not match some node's list. This node has loaded its own again to find out which is wrong.
    disputed: Option<VersionId>,
    needs_reload: bool,
    scrub: MemoryScrub,
    pub table_mismatch_count: u64,
    /// Whether a reload has found the staged version invalid, until the publisher takes note.
    pub has_withdrawn_staged: bool,
    pub exit_reason: Option<ExitReason>,
    /// Downloaded files that wait for their turn.
    pending_files: BTreeMap<VersionId, VerifiedFile>,
    state: PipelineState,
    /// Commits the saved version, or only trims the list's steps.
    commit: Option<Task<ListSummary>>,
    /// What the list's steps are kept for, or `None` while a store has not heard its cells.
    pub retention: Option<StepRetention>,
    applied_retention: Option<StepRetention>,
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
            rejected: None,
            disputed: None,
            needs_reload: false,
            scrub: MemoryScrub::default(),
            table_mismatch_count: 0,
            has_withdrawn_staged: false,
            exit_reason: None,
            pending_files: BTreeMap::new(),
            state: PipelineState::Idle,
            commit: None,
            retention: None,
            applied_retention: None,
            snapshot: None,
        }
    }

    pub fn get_staged_id(&self) -> Option<VersionId> {
        self.staged.as_ref().map(|staged| staged.id)
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.state, PipelineState::Idle) && !self.needs_reload
    }

    /// Checks the staged version against a list from the files, once, because a store has rejected it.
    pub fn dispute_staged(&mut self) {
        if self.disputed != self.get_staged_id() {
            tracing::warn!("a store has rejected the proposed version; loading the list again to check it");
            (self.disputed, self.needs_reload) = (self.get_staged_id(), true);
        }
    }

    fn report_corruption(&mut self, evidence: impl Display) {
        self.table_mismatch_count += 1;
        tracing::error!("the list in this process's memory was corrupt, and is replaced from its files: {evidence}");
    }

    fn handle_corruption(&mut self, error: HistoryError) {
        if !self.needs_reload && !matches!(self.state, PipelineState::Reloading(_)) {
            self.report_corruption(error);
            self.needs_reload = true;
        }
    }

    fn handle_staging_error(&mut self, error: StagingError) {
        match error {
            StagingError::CorruptMemory(error) => self.handle_corruption(error),
            StagingError::Mismatch(version, error) if self.disputed == Some(version) => {
                tracing::error!(version = version.number, "the publisher signed an invalid version: {error}");
                self.rejected = Some(version);
            }
            StagingError::Mismatch(version, error) => {
                tracing::warn!(version = version.number, "loading the list again to rule out a memory fault: {error}");
                (self.disputed, self.needs_reload) = (Some(version), true);
            }
        }
    }

    fn start_reload(&mut self, jobs: &Jobs) {
        let (disk, trust, list, saved) = (jobs.get_disk(), Arc::clone(&self.trust), self.list.clone(), self.saved);
        let staged = self.staged.as_ref().map(|staged| (staged.id, staged.file.kind));
        let task = jobs.spawn_compute(move || reload_list(&*disk, &trust, &mut list.lock_list(), saved, staged));
        (self.state, self.needs_reload) = (PipelineState::Reloading(task), false);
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
        stage: impl FnOnce(&mut Option<List>) -> Result<Option<Staging>, StagingError> + Send + 'static,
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
        let (list, summary) = (self.list.clone(), self.summary.clone());
        self.state = PipelineState::Applying(jobs.spawn_compute(move || {
            (Ok(list.lock_list().as_ref().map(|list| Staging { staged, bytes: list.encode_newest_file() })), summary)
        }));
    }

    /// Collects the results of finished jobs.
    pub fn collect_results(&mut self, jobs: &mut Jobs, archive: &mut Archive, now: Time) {
        if let Some(summary) = Task::take_finished(&mut self.commit) {
            self.summary = summary;
        }
        self.advance_snapshot(jobs, archive, now);
        if let Some(error) = self.scrub.poll_fault(jobs, &self.list, now) {
            self.handle_corruption(error);
        }
        match &mut self.state {
            PipelineState::Idle if self.needs_reload => self.start_reload(jobs),
            PipelineState::Idle if self.commit.is_none() && self.applied_retention != self.retention => {
                self.start_commit(jobs, false);
            }
            PipelineState::Idle => {}
            PipelineState::Applying(task) => {
                let Some((staging, summary)) = task.take_result() else { return };
                (self.summary, self.commit) = (summary, None);
                let staging = staging.map_err(|error| self.handle_staging_error(error)).unwrap_or_default();
                self.state = staging.map_or(PipelineState::Idle, |Staging { staged, bytes }| {
                    PipelineState::Staging(HistoryWrite::start(jobs, now, vec![(staged.file, bytes)]), Box::new(staged))
                });
                if let PipelineState::Staging(_, staged) = &self.state
                    && let Some(version) = self.disputed.take_if(|disputed| *disputed == staged.id)
                {
                    self.report_corruption(format_args!("version {} applied only after that", version.number));
                }
            }
            PipelineState::Reloading(task) => match task.take_result() {
                None => {}
                Some(Err(reason)) => self.exit_reason = Some(reason),
                Some(Ok((summary, is_staged))) => {
                    (self.summary, self.commit, self.state) = (summary, None, PipelineState::Idle);
                    (self.scrub, self.applied_retention) = Default::default();
                    let withdrawn = self.staged.take_if(|_| !is_staged);
                    self.has_withdrawn_staged = withdrawn.is_some();
                    if let Some(staged) = withdrawn.filter(|staged| self.disputed == Some(staged.id)) {
                        self.report_corruption(format_args!(
                            "version {} was built from it and is invalid",
                            staged.id.number
                        ));
                    }
                }
            },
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
        self.start_commit(jobs, true);
    }

    /// Trims the list's steps, after adding the staged version to them if that `is_saved`.
    fn start_commit(&mut self, jobs: &Jobs, is_saved: bool) {
        let oldest_live = self.summary.steps.iter().rev().take(MAX_LIVE_VERSIONS).next_back();
        let default_retention = StepRetention::from_number(oldest_live.map_or(0, |step| step.id.number));
        let (list, retention) = (self.list.clone(), self.retention.unwrap_or(default_retention));
        self.applied_retention = self.retention;
        self.commit = Some(jobs.spawn_compute(move || {
            let Some(list) = &mut *list.lock_list() else { return ListSummary::default() };
            if is_saved {
                list.commit_staged();
            }
            list.trim_steps(retention);
            list.summarize()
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
            let has_parent =
                file.signed.get_unverified().parent == archive.history.get_id(self.saved).unwrap_or_default();
            (Some(file.id) == next && has_parent || is_saved_snapshot)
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
        let trust = Arc::clone(&self.trust);
        self.start_staging(jobs, move |list| {
            if snapshot.is_some() {
                *list = snapshot;
                return Ok(Some(Staging::new(signed, FileKind::Snapshot, bytes)));
            }
            let Some(list) = list else { return Ok(None) };
            let result =
                VersionFile::decode(&trust, FileKind::Delta, &bytes).and_then(|file| list.stage_file(&trust, &file));
            result.map_err(|error| StagingError::Mismatch(id, error))?;
            Ok(Some(Staging::new(signed, FileKind::Delta, bytes)))
        });
    }

    fn start_snapshot(&mut self, jobs: &Jobs, archive: &Archive) {
        let max_records =
            self.summary.layout.map_or(self.trust.initial_geometry(), |layout| layout.geometry).max_records();
        let max_replay_size = max_records * RECORD_SIZE as u64 / REPLAY_SIZE_DIVISOR;
        let is_due = archive.coverage.snapshots.last().is_none_or(|last| {
            last / SNAPSHOT_INTERVAL != self.saved / SNAPSHOT_INTERVAL
                || archive.coverage.replay_size as u64 >= max_replay_size
        });
        let entry = archive.history.get_entry(self.saved).filter(|entry| !entry.has_file(FileKind::Snapshot));
        if let Some(entry) = entry.filter(|_| is_due && self.snapshot.is_none()) {
            let list = self.list.clone();
            let task = jobs.spawn_compute(move || {
                let Some(list) = &*list.lock_list() else { return Ok(None) };
                // The file would have a valid checksum, and replace those from which the list can be repaired.
                list.verify_memory(0..list.table().get_part_count()).map(|()| list.encode_snapshot_file())
            });
            self.snapshot = Some(SnapshotJob::Encoding(FileName::new(entry.id, FileKind::Snapshot), task));
        }
    }

    fn advance_snapshot(&mut self, jobs: &mut Jobs, archive: &mut Archive, now: Time) {
        self.snapshot.take_if(|job| match job {
            SnapshotJob::Encoding(..) => false,
            SnapshotJob::Writing(write) => write.poll_completion(jobs, &mut archive.history, now),
        });
        if let Some(SnapshotJob::Encoding(file, task)) = &self.snapshot
            && let Some(result) = task.take_result()
        {
            let file = *file;
            let bytes = result.map_err(|error| self.handle_corruption(error)).unwrap_or_default();
            self.snapshot =
                bytes.map(|bytes| SnapshotJob::Writing(HistoryWrite::start(jobs, now, vec![(file, bytes)])));
        }
    }
}
