//! The versions that a worker holds, and how it obtains the ones that the stores assign.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use blindlist_dpf::Prg;
use blindlist_link::{FrameWriter, UnverifiedObject};
use blindlist_protocol::messages::control::SliceAssignment;
use blindlist_protocol::messages::{Fetcher, ObjectName};
use blindlist_protocol::{Generation, MAX_LIVE_VERSIONS, OperatorSettings, STORE_COUNT, VersionId, VersionKey, decode};
use blindlist_runtime::{Executor, Task, Time};
use blindlist_scan::{Backend, Scanner, Slice, SliceSpec};

use super::slice_file::SliceFile;

/// The live versions and one that is being staged.
const MAX_HELD_VERSIONS: usize = MAX_LIVE_VERSIONS + 1;
/// Bounds the size of a download. It is more versions than a store keeps patches for.
const MAX_PATCH_COUNT: usize = 64;
/// The workers of a cell spread their writes of a new version over this time, so that parity hides the cost.
const SAVE_WINDOW: Duration = Duration::from_secs(60);
/// The control ticks after which a silent store's assignment, or a download without chunks, is given up.
const TIMEOUT_TICKS: u32 = 10;

/// The worker's slices of one version: one in a coded cell, and every partition in a pool.
pub(super) struct VersionSlices {
    pub id: VersionId,
    slices: Vec<Slice>,
    pub prg: Prg,
}

impl VersionSlices {
    fn new(id: VersionId, slices: Vec<Slice>) -> Self {
        Self { id, slices, prg: Prg::derive(&id.digest.0) }
    }

    /// Parses the concatenated slices of `specs`.
    fn load(id: VersionId, backend: Backend, specs: &[SliceSpec], mut encoded: &[u8]) -> Option<Self> {
        let load_slice = |&spec: &SliceSpec| Slice::load(backend, spec, encoded.split_off(..spec.encoded_size())?).ok();
        let slices = specs.iter().map(load_slice).collect::<Option<_>>()?;
        encoded.is_empty().then(|| Self::new(id, slices))
    }
}

/// Keys for one version, and the room for their answers.
pub(super) struct KeyRun<'a> {
    pub version: &'a VersionSlices,
    pub keys: &'a [u8],
    pub answers: &'a mut [u8],
}

/// Answers the keys of all `runs` from the worker's slice at `slice_index`.
pub(super) fn scan_slice(scanner: &Scanner, slice_index: usize, runs: Vec<KeyRun<'_>>) {
    for KeyRun { version, keys, answers } in runs {
        scanner.scan(&version.slices[slice_index], &version.prg, keys, answers);
    }
}

pub(super) struct SliceSet {
    file: SliceFile,
    executor: Arc<dyn Executor>,
    backend: Backend,
    specs: Vec<SliceSpec>,
    /// The fraction of [`SAVE_WINDOW`] after which this worker writes its file.
    save_position: f64,
    lane_bytes: usize,
    timeout: Duration,
    rollout_timeout: Duration,
    /// The last control tick in which the newest saved version was held. It is `None` until the process has also held
    /// every older live version that a store can supply, which clients may still use.
    up_to_date_time: Option<Time>,
    /// In ascending order of ID.
    held: Vec<Arc<VersionSlices>>,
    assignments: [Option<(Time, SliceAssignment)>; STORE_COUNT],
    fetcher: Fetcher,
    last_progress: Time,
    load_task: Option<Task<io::Result<Option<VersionSlices>>>>,
    build_task: Option<Task<Option<VersionSlices>>>,
    save_task: Option<Task<io::Result<VersionId>>>,
    stored_version: Option<VersionId>,
    /// When to write the slice file, if it is out of date.
    save_time: Option<Time>,
    pub disk_error_count: u64,
}

impl SliceSet {
    pub fn new(
        file: SliceFile,
        executor: Arc<dyn Executor>,
        backend: Backend,
        (worker_index, specs): (usize, Vec<SliceSpec>),
        generation: &Generation,
        settings: &OperatorSettings,
    ) -> Self {
        let (source, source_specs) = (file.clone(), specs.clone());
        let load_task = Task::spawn(&*executor, move || {
            source.load(|id, bytes| VersionSlices::load(id, backend, &source_specs, bytes))
        });
        Self {
            file,
            executor,
            backend,
            specs,
            save_position: (worker_index + 1) as f64 / settings.get_worker_count() as f64,
            lane_bytes: settings.worker_lane_bytes,
            timeout: TIMEOUT_TICKS * settings.control_interval(),
            rollout_timeout: settings.get_rollout_timeout(generation),
            up_to_date_time: None,
            held: Vec::new(),
            assignments: Default::default(),
            fetcher: Fetcher::default(),
            last_progress: Time::default(),
            load_task: Some(load_task),
            build_task: None,
            save_task: None,
            stored_version: None,
            save_time: None,
            disk_error_count: 0,
        }
    }

    pub fn find_version(&self, key: VersionKey) -> Option<&Arc<VersionSlices>> {
        self.held.iter().find(|held| held.id.get_key() == key)
    }

    pub fn get_held_keys(&self) -> Vec<VersionKey> {
        self.held.iter().map(|held| held.id.get_key()).collect()
    }

    pub fn get_held_numbers(&self) -> Vec<u64> {
        self.held.iter().map(|held| held.id.number).collect()
    }

    pub fn get_missing_size(&self) -> u64 {
        self.fetcher.get_missing_size()
    }

    /// Returns whether the newest saved version is held, or is so new that the frontends still wait for this worker.
    pub fn is_caught_up(&self, now: Time) -> bool {
        let has_live_version = || self.get_live_versions().iter().any(|&id| self.is_held(id));
        self.up_to_date_time
            .is_some_and(|time| self.is_newest_held() || now - time <= self.rollout_timeout && has_live_version())
    }

    pub fn handle_assignment(&mut self, now: Time, store_index: usize, assignment: SliceAssignment) {
        self.assignments[store_index] = Some((now, assignment));
    }

    pub fn handle_chunk(&mut self, now: Time, store_index: usize, body: &[u8]) {
        self.last_progress = now;
        self.fetcher.handle_chunk(store_index, body);
    }

    pub fn write_request(&mut self, writer: &mut FrameWriter<'_>, store_index: usize) {
        if self.assignments[store_index].is_some() && self.build_task.is_none() {
            self.fetcher.write_request(writer, store_index, self.lane_bytes);
        }
    }

    /// Collects finished jobs and starts the next download or job. Runs once in every control tick.
    pub fn advance_transfers(&mut self, now: Time) {
        for assignment in &mut self.assignments {
            assignment.take_if(|(receive_time, _)| now - *receive_time > self.timeout);
        }
        self.collect_results();
        if self.load_task.is_some() {
            return;
        }
        if self.is_newest_held()
            && (self.up_to_date_time.is_some() || self.select_object(&self.get_live_versions()).is_none())
        {
            self.up_to_date_time = Some(now);
        }
        let assigned = self.get_assigned_versions();
        self.retire_versions(&assigned);
        if self.build_task.is_none() {
            if let Some((name, object)) = self.fetcher.take_complete() {
                self.start_build(name, object);
            } else if self.fetcher.get_name().is_none() || now - self.last_progress > self.timeout {
                // A download that progresses is finished even if its version retires, since it is a base for patches.
                let max_size = MAX_PATCH_COUNT * self.specs.iter().map(SliceSpec::max_patch_size).sum::<usize>();
                self.fetcher.set_target(self.select_object(&assigned).map(|name| (name, max_size)));
                self.last_progress = now;
            }
        }
        self.start_save(now);
    }

    fn find_held(&self, id: VersionId) -> Option<&Arc<VersionSlices>> {
        self.held.iter().find(|held| held.id == id)
    }

    fn is_held(&self, id: VersionId) -> bool {
        self.find_held(id).is_some()
    }

    fn is_newest_held(&self) -> bool {
        self.get_live_versions().first().is_some_and(|&newest| self.is_held(newest))
    }

    fn iter_assignments(&self) -> impl Iterator<Item = &SliceAssignment> {
        self.assignments.iter().flatten().map(|(_, assignment)| assignment)
    }

    /// Returns the newest saved versions that any store lists, newest first.
    fn get_live_versions(&self) -> Vec<VersionId> {
        let all: BTreeSet<_> = self.iter_assignments().flat_map(|assignment| &assignment.live).collect();
        all.into_iter().rev().take(MAX_LIVE_VERSIONS).copied().collect()
    }

    /// Returns the versions to hold, most urgent first: the newest saved one, the staged one, then the older ones.
    fn get_assigned_versions(&self) -> Vec<VersionId> {
        let mut versions = self.get_live_versions();
        let newest_number = versions.first().map_or(0, |version| version.number);
        let staged = self.iter_assignments().filter_map(|assignment| assignment.staged).max();
        if let Some(staged) = staged.filter(|staged| staged.number > newest_number) {
            versions.insert(versions.len().min(1), staged);
        }
        versions
    }

    /// Drops unassigned versions once the newest saved one is held, or when the set is over its limit.
    fn retire_versions(&mut self, assigned: &[VersionId]) {
        // A version newer than every assignment stays: the stores that are heard may lag behind the others.
        let retire_below = if self.is_newest_held() { self.get_live_versions()[0].number } else { 0 };
        let mut index = 0;
        while index < self.held.len() {
            let id = self.held[index].id;
            if !assigned.contains(&id) && (id.number <= retire_below || self.held.len() > MAX_HELD_VERSIONS) {
                // Unmapping a slice takes milliseconds, which the sending thread cannot spare.
                let retired = self.held.remove(index);
                self.executor.submit_job(Box::new(move || drop(retired)));
            } else {
                index += 1;
            }
        }
    }

    /// Returns the cheapest object that yields the first missing version of `targets` that a store can supply.
    fn select_object(&self, targets: &[VersionId]) -> Option<ObjectName> {
        targets.iter().filter(|&&target| !self.is_held(target)).find_map(|&target| {
            let sources = || {
                self.iter_assignments()
                    .filter(move |source| source.live.contains(&target) || source.staged == Some(target))
            };
            let has_patches = |source: &SliceAssignment, base: VersionId| {
                source.patch_bases.contains(&base.get_key())
                    && (source.staged == Some(target) || source.patch_bases.contains(&target.get_key()))
            };
            let base = (self.held.iter().map(|held| held.id))
                .filter(|&base| sources().any(|source| has_patches(source, base)))
                .min_by_key(|base| base.number.abs_diff(target.number));
            match base {
                Some(base) => Some(ObjectName::SlicePatches { base, target }),
                None => {
                    sources().any(|source| source.slice_floor <= target.number).then_some(ObjectName::Slice(target))
                }
            }
        })
    }

    fn start_build(&mut self, name: ObjectName, object: UnverifiedObject) {
        let (backend, specs) = (self.backend, self.specs.clone());
        self.build_task = match name {
            ObjectName::SlicePatches { base, target } => self.find_held(base).cloned().map(|base| {
                Task::spawn(&*self.executor, move || {
                    Some(VersionSlices::new(target, apply_patches(&base.slices, &object.verify().ok()?)?))
                })
            }),
            ObjectName::Slice(target) => Some(Task::spawn(&*self.executor, move || {
                VersionSlices::load(target, backend, &specs, &object.verify().ok()?)
            })),
            _ => None,
        };
        if self.build_task.is_none() {
            self.fetcher.set_target(None);
        }
    }

    fn start_save(&mut self, now: Time) {
        let Some(newest) = self.get_live_versions().into_iter().find_map(|id| self.find_held(id)).cloned() else {
            return;
        };
        if self.stored_version == Some(newest.id) || self.save_task.is_some() {
            return;
        }
        let is_first_attempt = self.stored_version.is_none() && self.disk_error_count == 0;
        if now < *self.save_time.get_or_insert(now + SAVE_WINDOW.mul_f64(self.save_position)) && !is_first_attempt {
            return;
        }
        self.save_time = None;
        let file = self.file.clone();
        let job = move || {
            file.save(newest.id, &newest.slices.iter().flat_map(Slice::encode).collect::<Vec<_>>()).map(|()| newest.id)
        };
        self.save_task = Some(Task::spawn(&*self.executor, job));
    }

    fn collect_results(&mut self) {
        match Task::take_finished(&mut self.load_task) {
            Some(Ok(Some(data))) => {
                self.stored_version = Some(data.id);
                self.insert_version(data);
            }
            Some(Err(error)) => self.report_disk_error("read", &error),
            Some(Ok(None)) | None => {}
        }
        match Task::take_finished(&mut self.build_task) {
            Some(Some(data)) => {
                self.fetcher.set_target(None);
                self.insert_version(data);
            }
            Some(None) => {
                tracing::warn!("a downloaded slice or patch is invalid; fetching it again");
                self.fetcher.restart();
            }
            None => {}
        }
        match Task::take_finished(&mut self.save_task) {
            Some(Ok(id)) => self.stored_version = Some(id),
            Some(Err(error)) => self.report_disk_error("write", &error),
            None => {}
        }
    }

    fn insert_version(&mut self, data: VersionSlices) {
        tracing::info!(version = data.id.number, "holding the slice");
        let index = self.held.partition_point(|held| held.id < data.id);
        self.held.insert(index, Arc::new(data));
    }

    fn report_disk_error(&mut self, operation: &str, error: &io::Error) {
        tracing::warn!("cannot {operation} the slice file: {error}");
        self.disk_error_count += 1;
    }
}

/// Returns `base` with the encoded list of `patches` applied, or `None` if that is malformed.
///
/// The list has one patch for each slice in turn, for each version in between.
fn apply_patches(base: &[Slice], patches: &[u8]) -> Option<Vec<Slice>> {
    let patches: Vec<&[u8]> = decode(patches).ok()?;
    let patch_slice = |(index, slice): (usize, &Slice)| {
        slice.with_patches(&patches.iter().copied().skip(index).step_by(base.len()).collect::<Vec<_>>()).ok()
    };
    base.iter().enumerate().map(patch_slice).collect()
}
