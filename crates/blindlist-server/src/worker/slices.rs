//! How a worker obtains the versions that the stores assign.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use blindlist_link::{FrameWriter, UnverifiedObject};
use blindlist_protocol::messages::control::{AssignmentDetails, HighestVersion, SliceAssignment};
use blindlist_protocol::messages::{Fetcher, ObjectName};
use blindlist_protocol::{OperatorSettings, STORE_COUNT, Trust, VersionId, VersionKey};
use blindlist_runtime::{Executor, Task, Time};
use blindlist_scan::Slice;

use super::assignments::Assignments;
use super::expansion::expand_version;
use super::file_writer::FileWriter;
use super::held_versions::{HeldVersions, drop_in_job};
use super::maintenance::{Corruption, Maintenance};
use super::table::{VersionLabel, VersionSlices};
use super::table_files::LoadResult;
use super::table_format::TableError;
use super::throttle::Throttle;
use crate::SliceObject;

/// Bounds the size of a download, in patches that change every row. A store keeps far smaller diffs.
const MAX_PATCH_COUNT: usize = 64;
/// The control ticks after which a silent store's assignment, or a download without chunks, is given up.
const TIMEOUT_TICKS: u32 = 10;

/// A table whose slices are being downloaded in turn.
struct PartialTable {
    version: VersionId,
    slices: Vec<Slice>,
    /// The slices of the whole table. It is an estimate until the first one brings the manifest.
    slice_count: usize,
}

/// What a downloaded object has yielded.
enum BuildResult {
    Slice(Box<VersionLabel>, Box<Slice>),
    Version(Arc<VersionSlices>),
    Invalid(ObjectName, TableError),
    Corrupt(Corruption),
}

/// A download, and when its last chunk arrived.
#[derive(Default)]
struct Transfer {
    fetcher: Fetcher,
    last_progress: Time,
}

pub(super) struct SliceSet {
    executor: Arc<dyn Executor>,
    /// The lane room of each store.
    lane_bytes: [usize; STORE_COUNT],
    timeout: Duration,
    rollout_timeout: Duration,
    /// The last control tick in which the newest saved version was held. It is `None` until the process has also held
    /// every older live version that a store can supply, which clients may still use.
    up_to_date_time: Option<Time>,
    held: HeldVersions,
    partial: Option<PartialTable>,
    assignments: Assignments,
    /// It has the lanes whenever it has a target, so that a new version never waits for a whole slice.
    patch_transfer: Transfer,
    slice_transfer: Transfer,
    /// The newest saved version that a store has listed, or that the files have held.
    highest_version: VersionId,
    build_task: Option<Task<BuildResult>>,
    pub maintenance: Maintenance,
    pub table_mismatch_count: u64,
}

impl SliceSet {
    pub fn new(
        mut writer: FileWriter,
        throttle: Throttle,
        executor: Arc<dyn Executor>,
        trust: &Trust,
        settings: &OperatorSettings,
        position: f64,
        now: Time,
    ) -> Self {
        let source_trust = trust.clone();
        writer.start_load(move |source| {
            let owner_error = source.save_owner().err();
            let seed_error = source.import_seed_file(&source_trust).err();
            let LoadResult { table, error } = source.load_table();
            LoadResult { table, error: seed_error.or(error).or(owner_error) }
        });
        let rollout_timeout = settings.get_rollout_timeout(trust.link_profile());
        let follow_time = rollout_timeout + trust.get_link_profiles().get_slowest().get_follow_time();
        Self {
            maintenance: Maintenance::new(writer, throttle, Arc::clone(&executor), position, now),
            held: HeldVersions::new(Arc::clone(&executor), settings.get_assignment(), follow_time),
            executor,
            lane_bytes: [settings.worker_lane_bytes; STORE_COUNT],
            timeout: TIMEOUT_TICKS * settings.control_interval(),
            rollout_timeout,
            up_to_date_time: None,
            partial: None,
            assignments: Assignments::default(),
            patch_transfer: Transfer::default(),
            slice_transfer: Transfer::default(),
            highest_version: VersionId::default(),
            build_task: None,
            table_mismatch_count: 0,
        }
    }

    pub fn find_version(&self, key: VersionKey) -> Option<&Arc<VersionSlices>> {
        self.held.as_slice().iter().find(|held| held.id.get_key() == key)
    }

    pub fn get_held_keys(&self) -> Vec<VersionKey> {
        self.held.as_slice().iter().map(|held| held.id.get_key()).collect()
    }

    pub fn get_held_numbers(&self) -> Vec<u64> {
        self.held.as_slice().iter().map(|held| held.id.number).collect()
    }

    pub fn get_highest_version(&self) -> HighestVersion {
        HighestVersion { version: self.highest_version }
    }

    fn record_saved_version(&mut self, version: VersionId) {
        if version.number > self.highest_version.number {
            self.highest_version = version;
        }
    }

    pub fn get_missing_size(&self) -> u64 {
        self.patch_transfer.fetcher.get_missing_size() + self.slice_transfer.fetcher.get_missing_size()
    }

    /// Returns whether the newest saved version is held, or is so new that the frontends still wait for this worker.
    pub fn is_caught_up(&self, now: Time) -> bool {
        let has_live_version = || self.assignments.get_live_versions().iter().any(|&id| self.held.contains(id));
        self.up_to_date_time
            .is_some_and(|time| self.is_newest_held() || now - time <= self.rollout_timeout && has_live_version())
    }

    pub fn handle_assignment(&mut self, now: Time, store_index: usize, assignment: SliceAssignment) {
        self.record_saved_version(assignment.live.last().copied().unwrap_or_default());
        self.assignments.set_assignment(now, store_index, assignment);
    }

    pub fn handle_details(&mut self, store_index: usize, details: AssignmentDetails) {
        self.lane_bytes[store_index] = details.lane_bytes as usize;
        self.assignments.set_details(store_index, details);
    }

    pub fn handle_chunk(&mut self, now: Time, store_index: usize, body: &[u8]) {
        for transfer in [&mut self.patch_transfer, &mut self.slice_transfer] {
            let missing_size = transfer.fetcher.get_missing_size();
            transfer.fetcher.handle_chunk(store_index, body);
            if transfer.fetcher.get_missing_size() != missing_size {
                transfer.last_progress = now;
            }
        }
    }

    pub fn write_request(&mut self, writer: &mut FrameWriter<'_>, store_index: usize) {
        let has_patch_target = self.patch_transfer.fetcher.get_name().is_some();
        let transfer = if has_patch_target { &mut self.patch_transfer } else { &mut self.slice_transfer };
        if self.assignments.can_request(store_index, transfer.fetcher.get_name()) {
            transfer.fetcher.write_request(writer, store_index, self.lane_bytes[store_index]);
        }
    }

    /// Collects finished jobs and starts the next download or job. Runs once in every control tick.
    pub fn advance_transfers(&mut self, now: Time) {
        self.assignments.expire_assignments(now, self.timeout);
        self.collect_results(now);
        if self.maintenance.writer.is_loading() {
            return;
        }
        let (live, assigned) = (self.assignments.get_live_versions(), self.assignments.get_assigned_versions());
        let is_obtainable = |&target: &VersionId| {
            !self.held.contains(target)
                && match self.select_patches(target) {
                    Some(_) => self.held.has_room_for_patches(),
                    None => self.can_download_table(target, &assigned),
                }
        };
        if self.is_newest_held() && (self.up_to_date_time.is_some() || !live.iter().any(is_obtainable)) {
            self.up_to_date_time = Some(now);
        }
        self.held.retire_versions(&assigned, self.is_newest_held());
        self.held.evict_version(now, &assigned);
        if self.build_task.is_none() {
            let complete = self.patch_transfer.fetcher.take_complete();
            match complete.or_else(|| self.slice_transfer.fetcher.take_complete()) {
                Some((name, object)) => self.start_build(name, object),
                None => self.select_downloads(now, &assigned),
            }
        }
        let saved = self.held.as_slice().iter().filter(|version| self.assignments.is_saved(version.id));
        let copy_limit = if self.partial.is_some() { 0 } else { self.held.count_allowed_copies() };
        let is_transferring = self.build_task.is_some() || self.patch_transfer.fetcher.get_name().is_some();
        let saved = Vec::from_iter(saved.cloned());
        self.maintenance.start_job(now, self.held.as_slice(), &saved, copy_limit, is_transferring);
    }

    fn is_newest_held(&self) -> bool {
        self.assignments.get_live_versions().first().is_some_and(|&newest| self.held.contains(newest))
    }

    /// Returns the next patches towards `target`, from the nearest held version for which a store has them.
    fn select_patches(&self, target: VersionId) -> Option<ObjectName> {
        let bases =
            self.held.as_slice().iter().map(|held| held.id).filter(|&base| self.assignments.has_patches(base, target));
        let base = bases.min_by_key(|base| base.number.abs_diff(target.number))?;
        Some(self.assignments.name_patch(base, self.assignments.limit_patch_target(base, target)))
    }

    fn can_download_table(&self, target: VersionId, assigned: &[VersionId]) -> bool {
        self.assignments.count_slice_sources(target) > 0 && self.held.has_room_for_table(target, assigned)
    }

    /// A download that progresses is finished even if its version retires, since it is a base for patches, unless so
    /// few stores have that version that a new download would end sooner.
    fn select_downloads(&mut self, now: Time, assigned: &[VersionId]) {
        let missing: Vec<_> = assigned.iter().copied().filter(|&id| !self.held.contains(id)).collect();
        let timeout = self.timeout;
        let is_stalled = |transfer: &Transfer| now - transfer.last_progress > timeout;
        let is_slice_stalled = is_stalled(&self.slice_transfer) || self.slice_transfer.fetcher.get_missing_size() == 0;
        if self.patch_transfer.fetcher.get_name().is_none() || is_stalled(&self.patch_transfer) {
            let name = missing.iter().find_map(|&target| self.select_patches(target));
            self.set_target(now, true, name.filter(|_| self.held.has_room_for_patches()));
        }
        let needs_table =
            |&target: &VersionId| self.select_patches(target).is_none() && self.can_download_table(target, assigned);
        let target = missing.into_iter().find(needs_table);
        let is_useful = |partial: &PartialTable, target| {
            let missing_count = partial.slice_count - partial.slices.len();
            let [source_count, target_source_count] =
                [partial.version, target].map(|version| self.assignments.count_slice_sources(version));
            // A store that still has the last slice in its cache continues to send it.
            let source_count = source_count.max(usize::from(missing_count == 1 && !is_slice_stalled));
            // Half of the present slice counts as missing.
            let is_faster = (2 * missing_count - 1) * target_source_count <= 2 * partial.slice_count * source_count;
            (partial.version == target || self.assignments.has_patches(partial.version, target)) && is_faster
        };
        // Without any assignment nothing is known, so the slices that have arrived stay.
        let is_kept = self
            .partial
            .as_ref()
            .is_some_and(|partial| assigned.is_empty() || target.is_some_and(|target| is_useful(partial, target)));
        if !is_kept && let Some(abandoned) = self.partial.take() {
            drop_in_job(&*self.executor, abandoned);
        }
        if let Some(version) = target.filter(|_| !is_kept) {
            self.held.evict_table(assigned);
            let slice_count = self.maintenance.writer.files.formats.count_slices(None);
            self.partial = Some(PartialTable { version, slices: Vec::new(), slice_count });
        }
        let name = self
            .partial
            .as_ref()
            .map(|partial| ObjectName::Slice { version: partial.version, index: partial.slices.len() });
        self.set_target(now, false, name);
    }

    fn set_target(&mut self, now: Time, is_patch: bool, name: Option<ObjectName>) {
        // A cell patch names each cell once, however many versions it spans.
        let patch_count = if matches!(name, Some(ObjectName::CellPatch { .. })) { 1 } else { MAX_PATCH_COUNT };
        let get_max_size = || patch_count * self.maintenance.writer.files.formats.get_max_patch_size();
        let transfer = if is_patch { &mut self.patch_transfer } else { &mut self.slice_transfer };
        if transfer.fetcher.get_name() != name {
            let previous = mem::replace(transfer, Transfer { fetcher: Fetcher::default(), last_progress: now });
            transfer.fetcher.set_target(name.map(|name| (name, get_max_size())));
            if previous.fetcher.get_missing_size() > 0 {
                drop_in_job(&*self.executor, previous);
            }
        }
    }

    fn start_build(&mut self, name: ObjectName, object: UnverifiedObject) {
        self.build_task = match name {
            ObjectName::SlicePatches { base, target } | ObjectName::CellPatch { base, target } => {
                self.held.find_version(base).cloned().map(|base| {
                    let throttle = Arc::clone(&self.maintenance.throttle);
                    Task::spawn(&*self.executor, move || {
                        build_from_object(object, target, |object| {
                            let load_patches = |index, patches: &mut _| {
                                base.table.format.decompress_patches(&object.parts, index, patches).map(|()| None)
                            };
                            let version = match name {
                                ObjectName::CellPatch { .. } => expand_version(&base, object, &throttle),
                                _ => base.derive_version(object.manifest, &throttle, load_patches),
                            };
                            version.map(BuildResult::Version)
                        })
                        .unwrap_or_else(|error| match base.table.verify_all_leaves() {
                            Ok(()) => BuildResult::Invalid(name, error),
                            Err(error) => BuildResult::Corrupt(Corruption { table: Arc::clone(&base.table), error }),
                        })
                    })
                })
            }
            ObjectName::Slice { version, index } => {
                let formats = self.maintenance.writer.files.formats.clone();
                Some(Task::spawn(&*self.executor, move || {
                    let result = build_from_object(object, version, |object| {
                        let slice = formats.read_slice(index, &object)?;
                        Ok(BuildResult::Slice(Box::new(VersionLabel::new(object.manifest)), Box::new(slice)))
                    });
                    result.unwrap_or_else(|error| BuildResult::Invalid(name, error))
                }))
            }
            _ => None,
        };
        if self.build_task.is_none() {
            self.patch_transfer.fetcher.set_target(None);
        }
    }

    fn collect_results(&mut self, now: Time) {
        if let Some(version) = self.maintenance.writer.collect_table(now) {
            self.add_loaded_table(now, version);
        }
        match Task::take_finished(&mut self.build_task) {
            Some(BuildResult::Slice(label, slice)) => self.add_slice(now, *label, *slice),
            Some(BuildResult::Version(version)) => {
                self.patch_transfer.fetcher.set_target(None);
                // The table may have been dropped while the job ran.
                if self.held.has_table(&version.table) {
                    self.held.insert_version(now, version);
                } else {
                    drop_in_job(&*self.executor, version);
                }
            }
            Some(BuildResult::Invalid(name, error)) => {
                tracing::warn!("the download of {name:?} is invalid and is repeated: {error}");
                let is_slice = matches!(name, ObjectName::Slice { .. });
                if is_slice { &mut self.slice_transfer } else { &mut self.patch_transfer }.fetcher.restart();
            }
            Some(BuildResult::Corrupt(corruption)) => {
                self.patch_transfer.fetcher.set_target(None);
                self.handle_corruption(now, corruption);
            }
            None => {}
        }
        if let Some(corruption) = self.maintenance.collect_result(now) {
            self.handle_corruption(now, corruption);
        }
    }

    /// After a stall, the first table that is complete stays.
    fn add_loaded_table(&mut self, now: Time, version: Arc<VersionSlices>) {
        // A first version may be from a seed file that is never saved.
        if version.has_parent() {
            self.record_saved_version(version.id);
        }
        if !self.held.as_slice().is_empty() {
            return drop_in_job(&*self.executor, version);
        }
        if let Some(partial) = self.partial.take() {
            drop_in_job(&*self.executor, (partial, self.build_task.take()));
            self.set_target(now, false, None);
        }
        self.held.insert_version(now, version);
    }

    fn add_slice(&mut self, now: Time, label: VersionLabel, slice: Slice) {
        self.slice_transfer.fetcher.set_target(None);
        let formats = &self.maintenance.writer.files.formats;
        let partial = self.partial.as_mut().expect("the partial table is not replaced while its slice is built");
        partial.slices.push(slice);
        partial.slice_count = formats.count_slices(label.manifest.as_ref());
        if let Some(complete) = self.partial.take_if(|partial| partial.slices.len() == partial.slice_count) {
            self.held.insert_version(
                now,
                VersionSlices::create_table(formats.describe_slices(&complete.slices), label, complete.slices),
            );
        }
    }

    /// Stops serving the table. The files are tried before the stores, unless another table is in memory or the
    /// disk has stalled.
    fn handle_corruption(&mut self, now: Time, Corruption { table, error }: Corruption) {
        if !self.held.has_table(&table) {
            return drop_in_job(&*self.executor, table);
        }
        tracing::error!("the table in memory is corrupt; its versions are withdrawn until it is loaded again: {error}");
        (self.table_mismatch_count, self.up_to_date_time) = (self.table_mismatch_count + 1, None);
        self.held.drop_table(table);
        if self.held.as_slice().is_empty() && !self.maintenance.writer.is_stalled(now) {
            self.maintenance.writer.start_load(|files| files.load_table());
        }
    }
}

/// Passes the contents of `object` to `build` if they have their checksum and the manifest of `version`.
fn build_from_object(
    object: UnverifiedObject,
    version: VersionId,
    build: impl FnOnce(SliceObject<'_>) -> Result<BuildResult, TableError>,
) -> Result<BuildResult, TableError> {
    let bytes = object.verify().map_err(|_| TableError::Malformed)?;
    let object = SliceObject::decode(&bytes).filter(|object| object.manifest.compute_id() == version);
    build(object.ok_or(TableError::Malformed)?)
}
