//! Writes the static prefilter files after each saved version, and a large delta also before its proposal.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use blindlist_protocol::{CertifiedManifest, NodeSecret, ShortVersionId, Trust, VersionId, encode};
use blindlist_runtime::{Disk, Executor, Task, Time, lock};
use blindlist_table::Prefilter;

use super::filter_writer::{FOREIGN_DIRECTORY_ERROR, FilterVersion, FilterWriter};
use crate::replica::Replica;
use crate::replica::list::List;
use crate::replica::steps::RECENT_VERSION_COUNT;

const RETRY_DELAY: Duration = Duration::from_secs(2);
/// The next version waits this long for the files of an earlier one. One delta later covers the versions without files.
const MAX_VERSION_DELAY: Duration = Duration::from_secs(15);
/// A write that has not returned counts as one disk error in each such time.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);

/// Consecutive saved versions, and the prefilter of the last one.
type Update = (Vec<FilterVersion>, Prefilter);

enum PipelineState {
    /// Starts no earlier than the given time.
    Idle(Time),
    Copying(u64, Task<Option<Update>>),
    /// The task yields the directory's version if it has left that in place.
    Writing(u64, Task<io::Result<Option<ShortVersionId>>>),
}

pub(super) struct FilterFiles {
    disk: Arc<dyn Disk>,
    writer: Arc<Mutex<FilterWriter>>,
    /// The version whose files this process has written.
    pub written_version: u64,
    /// The version of the directory, if the last job has found that it does not precede the saved one.
    unknown_version: Option<ShortVersionId>,
    /// Whether a job has compared the directory with a saved version, or has failed to.
    is_checked: bool,
    activity: PipelineState,
    /// The write of the staged version's delta, and the time until which its proposal waits for it.
    staged_write: Option<(Task<io::Result<()>>, Time)>,
    /// Runs the writes, instead of the executor of the table's jobs.
    pub executor: Option<Arc<dyn Executor>>,
    write_start_time: Time,
    stall_time: Time,
    /// Whether the directory does not respond, or is another generation's.
    pub is_unusable: bool,
}

impl FilterFiles {
    pub fn new(disk: Arc<dyn Disk>, trust: Arc<Trust>, secret: NodeSecret) -> Self {
        let writer = Arc::new(Mutex::new(FilterWriter::new(Arc::clone(&disk), trust, secret)));
        Self {
            disk,
            writer,
            written_version: 0,
            unknown_version: None,
            is_checked: false,
            activity: PipelineState::Idle(Time(0)),
            staged_write: None,
            executor: None,
            write_start_time: Time(0),
            stall_time: Time::MAX,
            is_unusable: false,
        }
    }

    /// Writes the files of the newest saved version. It must run before the next version starts to be staged.
    ///
    /// A directory that is ahead of that version, or has another with its number, stays unless its history is an earlier one.
    pub fn update_files(&mut self, replica: &mut Replica, secret: &NodeSecret, now: Time) {
        if let PipelineState::Copying(number, task) = &mut self.activity
            && let Some(update) = task.take_result()
        {
            let (number, writer) = (*number, Arc::clone(&self.writer));
            self.activity = update.map_or(PipelineState::Idle(now), |(versions, filter)| {
                let clocks = replica.peers().iter_summaries().map(|summary| summary.unix_seconds);
                let (secret, max_unix_seconds) = (secret.clone(), clocks.max().unwrap_or(0));
                let (scope, saved) =
                    (replica.scope().clone(), replica.history().get_id(number).map(ShortVersionId::from));
                let is_first = self.written_version == 0;
                let write_files = move || {
                    let mut writer = lock(&writer);
                    (writer.secret, writer.max_unix_seconds) = (secret, max_unix_seconds);
                    let directory_version = writer.read_version()?;
                    // Another publisher shares the directory. Only a process's first write is also a repair.
                    if !is_first && directory_version == saved {
                        return Ok(None);
                    }
                    let unknown_version = directory_version.filter(|&version| {
                        version.number >= number && Some(version) != saved && !scope.is_earlier_number(version.number)
                    });
                    if unknown_version.is_some() {
                        return Ok(unknown_version);
                    }
                    writer.write_versions(&versions, &filter).map(|()| None)
                };
                let task = spawn_write(self.executor.as_deref(), replica, write_files);
                (self.write_start_time, self.stall_time) = (now, now + STALL_TIMEOUT);
                PipelineState::Writing(number, task)
            });
        }
        if let PipelineState::Writing(number, task) = &mut self.activity {
            let result = task.take_result();
            if result.is_some() {
                self.is_checked = true;
                let mut writer = lock(&self.writer);
                replica.jobs_mut().damaged_file_count += std::mem::take(&mut writer.damaged_file_count);
                self.is_unusable = matches!(&result, Some(Err(error)) if error.kind() == FOREIGN_DIRECTORY_ERROR);
            }
            match result {
                Some(Ok(None)) => {
                    (self.written_version, self.unknown_version, self.activity) =
                        (*number, None, PipelineState::Idle(now));
                }
                Some(Ok(version)) => {
                    (self.unknown_version, self.activity) = (version, PipelineState::Idle(now + RETRY_DELAY))
                }
                Some(Err(error)) => {
                    replica.jobs_mut().report_disk_error(&error);
                    self.activity = PipelineState::Idle(now + RETRY_DELAY);
                }
                None if now >= self.stall_time => {
                    let message =
                        format!("filter_directory has not responded for {} s", (now - self.write_start_time).as_secs());
                    replica.jobs_mut().report_disk_error(&io::Error::new(io::ErrorKind::TimedOut, message));
                    (self.stall_time, self.is_unusable) = (now + STALL_TIMEOUT, true);
                }
                None => {}
            }
        }
        let has_caught_up = self.unknown_version.is_some() && self.find_lost_number(replica).is_none();
        if matches!(self.activity, PipelineState::Idle(start_time) if now >= start_time || has_caught_up) {
            self.unknown_version.take_if(|_| has_caught_up);
            self.start_copying(replica);
        }
    }

    /// Returns the number of the directory's version, if the history lacks that.
    pub fn find_lost_number(&self, replica: &Replica) -> Option<u64> {
        // A standby that shares the directory may save the leader's proposal first.
        let staged = replica.get_staged_id().map(ShortVersionId::from);
        let is_lost = |version: &ShortVersionId| {
            version.number > replica.get_saved_number() && Some(*version) != staged
                || replica.history().excludes_key(version.number, version.key)
        };
        self.unknown_version.filter(is_lost).map(|version| version.number)
    }

    /// Starts again, because the publisher has entered a later history.
    pub fn forget_versions(&mut self) {
        (self.written_version, self.unknown_version, self.activity) = (0, None, PipelineState::Idle(Time(0)));
    }

    /// Returns whether the successor of the version `saved` waits for the files of an earlier one, or for the first
    /// comparison with the directory.
    pub fn is_behind(&self, saved: u64, now: Time) -> bool {
        let is_awaited = |number| number < saved || !self.is_checked;
        match self.activity {
            PipelineState::Idle(_) => false,
            PipelineState::Copying(number, _) => is_awaited(number),
            PipelineState::Writing(number, _) => is_awaited(number) && now - self.write_start_time < MAX_VERSION_DELAY,
        }
    }

    /// Starts to write the result of [`encode_staged_delta`]. The stores can save `version` without the publisher.
    pub fn start_staged_write(&mut self, replica: &Replica, version: VersionId, contents: Vec<u8>, now: Time) {
        let disk = Arc::clone(&self.disk);
        let write_file = move || disk.save_file(&version.get_staged_delta_name(), &[&contents]);
        // A directory that has stalled delays no further version, and collects no queue of files.
        let has_stalled =
            matches!(self.activity, PipelineState::Writing(..)) && now - self.write_start_time >= MAX_VERSION_DELAY;
        self.staged_write = (!self.is_unusable && !has_stalled)
            .then(|| (spawn_write(self.executor.as_deref(), replica, write_file), now + MAX_VERSION_DELAY));
    }

    /// Runs `job` on the directory, in order with the other writes.
    pub fn spawn_disk_job<T: Send + 'static>(
        &self,
        replica: &Replica,
        job: impl FnOnce(&dyn Disk) -> T + Send + 'static,
    ) -> Task<T> {
        let disk = Arc::clone(&self.disk);
        spawn_write(self.executor.as_deref(), replica, move || job(&*disk))
    }

    /// Returns whether the proposal of the staged version still waits for its delta file.
    pub fn poll_staged_write(&mut self, replica: &mut Replica, now: Time) -> bool {
        let result = self.staged_write.as_ref().and_then(|(task, _)| task.take_result());
        if let Some(Err(error)) = &result {
            replica.jobs_mut().report_disk_error(error);
        }
        self.staged_write.take_if(|(_, deadline)| result.is_some() || now >= *deadline);
        self.staged_write.is_some()
    }

    fn start_copying(&mut self, replica: &Replica) {
        let saved = replica.get_saved_number();
        if saved <= self.written_version || replica.get_staged_id().is_some() || !replica.is_idle() {
            return;
        }
        let recent = replica.iter_newest_entries(RECENT_VERSION_COUNT as usize + 1);
        let entries = recent.filter(|entry| entry.id.number > self.written_version);
        let versions: Vec<_> = entries.map(|entry| Arc::clone(&entry.certified)).collect();
        let task = replica.spawn_list_job(move |list| copy_update(list.as_ref()?, versions));
        self.activity = PipelineState::Copying(saved, task);
    }
}

fn spawn_write<T: Send + 'static>(
    executor: Option<&dyn Executor>,
    replica: &Replica,
    write: impl FnOnce() -> T + Send + 'static,
) -> Task<T> {
    match executor {
        Some(executor) => Task::spawn(executor, write),
        None => replica.jobs().spawn_disk(|_| write()),
    }
}

/// Returns the signed manifest and the prefilter delta of the staged version, if that exceeds `max_lane_delta_size`.
pub(super) fn encode_staged_delta(list: Option<&List>, max_lane_delta_size: u64) -> Option<Vec<u8>> {
    let delta = list?.get_staged_filter_delta().filter(|delta| delta.len() as u64 > max_lane_delta_size)?;
    Some([&encode(list?.get_staged_manifest()?), delta].concat())
}

/// Returns `None` unless `list` is at the last of `versions`. The copy of the prefilter shares its blocks.
fn copy_update(list: &List, versions: Vec<Arc<CertifiedManifest>>) -> Option<Update> {
    versions.last().filter(|version| version.manifest.get_unverified().compute_id() == list.get_base_id())?;
    let add_delta = |version: Arc<CertifiedManifest>| {
        let delta = list.get_filter_delta(version.manifest.get_unverified().number).map(<[u8]>::to_vec);
        (version, delta)
    };
    Some((versions.into_iter().map(add_delta).collect(), list.get_base_prefilter()?.filter().clone()))
}
