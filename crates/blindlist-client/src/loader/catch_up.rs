//! Chooses the files that lead from a client's prefilter to the served version, and applies them in one pass.

use std::cmp::Reverse;

use blindlist_protocol::{
    DeltaEntry, FilterFile, FilterPointer, MAX_DELTA_SPAN, MAX_LIVE_VERSIONS, MIN_RESTORE_DISTANCE, SnapshotEntry,
    VersionId,
};
use blindlist_runtime::Now;
use blindlist_table::PrefilterDelta;

use super::backoff::SnapshotLimit;
use super::download::Download;
use super::plan::{Catalog, Holdings, Plan, is_file_overdue, plan_download};
use crate::prefilter::{DownloadError, DownloadFault, VersionedFilter};

/// Without links, a prefilter that is this much older than the pointer does not wait for a missing delta.
const MAX_FILTER_LAG_SECONDS: u64 = 86_400;
/// Without a served version to compare it with, a pointer is old from this age.
const MAX_POINTER_AGE_SECONDS: u64 = 3600;
/// One step holds no further delta in memory beyond this many bytes, which keeps a client below 15 MB.
const MAX_STEP_BYTES: u64 = 7 << 20;

/// What a client has and needs.
pub(super) struct DownloadTarget {
    /// The prefilter that the links have accepted.
    pub filter: Option<VersionedFilter>,
    /// With links, the version of the prefilter that checks use, unless it is above a served one. Even if it is damaged
    /// or lost, it suspects URLs that an older one lacks.
    pub held_number: Option<u64>,
    /// The newest version that both operators serve. Without one the target is the pointer's version.
    pub served_number: Option<u64>,
    /// A served version whose digest the client knows.
    pub served_id: Option<VersionId>,
    /// The newest version that any responding operator lists.
    pub listed_number: Option<u64>,
    /// Whether the links may learn `served_number` soon. Deltas are then fetched, but not applied: they could lead
    /// past the served version.
    pub is_listing_expected: bool,
    pub has_links: bool,
}

impl DownloadTarget {
    /// Returns whether the links serve no version that would show that a source has stopped copying.
    fn is_outage_poll(&self) -> bool {
        self.has_links && self.served_number.is_none() && self.filter.is_some()
    }

    /// Returns whether further sources must be asked after one has led to `filter`.
    pub fn may_be_behind(&self, filter: &VersionedFilter) -> bool {
        let is_kept = self.filter.as_ref().is_some_and(|kept| kept.version.id() == filter.version.id());
        self.is_outage_poll() || !self.has_links && is_kept
    }

    pub fn is_served(&self, filter: &VersionedFilter) -> bool {
        self.served_number == Some(filter.get_number())
            && self.served_id.is_none_or(|id| id.number < filter.get_number() || id == filter.version.id())
    }
}

enum StepPlan {
    /// The source has nothing newer than this prefilter.
    Keep(VersionedFilter),
    /// The start and the batch.
    Deltas(VersionedFilter, Vec<DeltaEntry>),
    /// If it replaces deltas, with the batch that follows it.
    Snapshot(SnapshotEntry, Option<Vec<DeltaEntry>>),
}

/// The result of one step.
pub(super) enum StepOutcome {
    /// The step must be repeated once the listing is known or overdue.
    AwaitingListing,
    /// The next step starts from this prefilter.
    Advanced(VersionedFilter),
    Complete(VersionedFilter),
}

/// The state of a catch-up between its steps.
#[derive(Default)]
pub(super) struct CatchUp {
    /// The result of the last step, which the client may not have adopted.
    pub newest: Option<VersionedFilter>,
    /// The pointer of a step that awaits the listing, and its time by the publisher's clock.
    pub pointer: Option<(FilterPointer, Now)>,
    /// Whether the pointer of the last step was old, so that another source may have a newer one.
    pub is_pointer_old: bool,
    /// A prefilter to which authentic deltas did not apply.
    damaged_version: Option<VersionId>,
}

impl CatchUp {
    /// Keeps only the prefilter that has been reached.
    pub fn restart(&mut self) {
        *self = Self { newest: self.newest.take(), ..Self::default() };
    }

    /// Fetches one snapshot or one batch of deltas.
    pub fn run_step(
        &mut self,
        download: &mut Download<'_>,
        target: &DownloadTarget,
        pointer: &FilterPointer,
        snapshot_limit: &mut SnapshotLimit,
        now: Now,
    ) -> Result<StepOutcome, DownloadError> {
        self.is_pointer_old = is_pointer_old(pointer, target, now);
        let target_number = select_target_number(pointer, target, self.is_pointer_old);
        let plan = self.plan_step(download, target, pointer, target_number, *snapshot_limit)?;
        // A source that lacks the deltas after a snapshot shows that before the snapshot is downloaded.
        if let Some(StepPlan::Deltas(_, batch) | StepPlan::Snapshot(_, Some(batch))) = &plan {
            download.fetch_deltas(batch.iter().map(|delta| (delta.get_name(), delta.file)).collect())?;
            batch.last().map_or(Ok(()), |entry| download.verify_delta_receipts(pointer, entry))?;
        }
        let filter = match plan {
            Some(StepPlan::Keep(filter)) if target.served_number <= Some(filter.get_number()) => {
                return Ok(StepOutcome::Complete(filter));
            }
            Some(StepPlan::Keep(start)) if let Some(filter) = download.fetch_staged_successor(&start) => filter,
            None | Some(StepPlan::Keep(_)) => {
                let (location, number) = (download.location, pointer.version.number);
                let cause = format!("{location} does not have the served version; its pointer names version {number}");
                return Err(DownloadError::new(DownloadFault::Outdated, cause));
            }
            _ if target.is_listing_expected => {
                self.pointer = Some((pointer.clone(), now));
                return Ok(StepOutcome::AwaitingListing);
            }
            Some(StepPlan::Deltas(start, batch)) => apply_deltas(download, &start, &batch).inspect_err(|_| {
                (self.newest, self.damaged_version) = (None, Some(start.version.id()));
            })?,
            Some(StepPlan::Snapshot(entry, batch)) => {
                check_pointer_order(download, target, pointer)?;
                let filter = download.fetch_snapshot(pointer, &entry)?;
                batch.inspect(|_| snapshot_limit.record_snapshot(download.round_start));
                filter
            }
        };
        self.damaged_version.take_if(|id| *id == filter.version.id());
        self.newest = Some(filter.clone());
        Ok(if filter.get_number() >= target_number {
            StepOutcome::Complete(filter)
        } else {
            StepOutcome::Advanced(filter)
        })
    }

    /// Returns `None` if the files of `pointer` lead no closer to the version `target`.
    fn plan_step(
        &self,
        download: &mut Download<'_>,
        target: &DownloadTarget,
        pointer: &FilterPointer,
        target_number: u64,
        snapshot_limit: SnapshotLimit,
    ) -> Result<Option<StepPlan>, DownloadError> {
        let is_lost = |filter: &VersionedFilter| {
            !target.has_links && filter.get_number() > pointer.version.number && !is_number_binding(download, filter)
        };
        // An old pointer must not undo the steps at another source.
        let keeps_newest = self.is_pointer_old && !target.has_links || target.is_outage_poll();
        let mut reached = self.newest.iter().filter(|_| keeps_newest).chain(&target.filter);
        if let Some(filter) = reached.find(|filter| filter.get_number() > target_number && !is_lost(filter)) {
            return Ok(Some(StepPlan::Keep(filter.clone())));
        }
        let mut starts: Vec<_> = self.newest.iter().chain(&target.filter).collect();
        starts.retain(|start| Some(start.version.id()) != self.damaged_version);
        starts.sort_by_key(|start| Reverse(start.get_number()));
        let is_urgent = !target.has_links
            && target.filter.as_ref().is_some_and(|filter| {
                pointer.get_issue_time().saturating_sub(filter.version.manifest().issue_time) > MAX_FILTER_LAG_SECONDS
            });
        let snapshots = list_snapshots(download, pointer, target_number);
        let numbers = Vec::from_iter(starts.iter().flat_map(|start| [start.get_number(), target_number]));
        let deltas = list_deltas(download, pointer, &numbers, &snapshots, is_urgent)?;
        let is_of_other_history = |id: VersionId| {
            let mut named = deltas.iter().flat_map(|delta| [delta.parent, delta.version]).chain([pointer.version]);
            named.any(|other| other.number == id.number && other != id.into())
        };
        if target.served_id.is_some_and(is_of_other_history) {
            return Ok(None);
        }
        starts.retain(|start| !is_of_other_history(start.version.id()));
        // A publisher that has missed versions has no file that leads to them.
        let end_number =
            deltas.iter().map(|delta| delta.version.number).filter(|&number| number <= target_number).max();
        let catalog =
            Catalog { snapshots: &snapshots, deltas: &deltas, end_number: end_number.unwrap_or(target_number) };
        let (versions, now) =
            (Vec::from_iter(starts.iter().map(|start| start.version.id().into())), download.round_start);
        let held =
            Holdings { versions: &versions, has_recent_snapshot: snapshot_limit.is_reached(now.time), is_urgent };
        // The served version would need another snapshot.
        let is_useless = target.held_number.zip(target.served_number).is_some_and(|(held_number, served_number)| {
            target_number < held_number || served_number.saturating_sub(target_number) >= MIN_RESTORE_DISTANCE
        });
        Ok(match plan_download(&catalog, &held, download.backoff, now.time) {
            Plan::Deltas(version, route) => {
                let start = starts.into_iter().find(|start| version == start.version.id().into()).cloned();
                start.map(|start| {
                    if route.is_empty() { StepPlan::Keep(start) } else { StepPlan::Deltas(start, take_batch(route)) }
                })
            }
            Plan::FirstSnapshot(entry) => (!is_useless).then_some(StepPlan::Snapshot(entry, None)),
            Plan::ReplacingSnapshot(entry, route) => Some(StepPlan::Snapshot(entry, Some(take_batch(route)))),
            Plan::Wait(error) => return Err(error),
            Plan::Unavailable => None,
        })
    }
}

/// Returns the deltas of the routes from or to the versions `numbers`, and those of other routes that the planner may take.
fn list_deltas(
    download: &mut Download<'_>,
    pointer: &FilterPointer,
    numbers: &[u64],
    snapshots: &[(SnapshotEntry, u64)],
    is_urgent: bool,
) -> Result<Vec<DeltaEntry>, DownloadError> {
    pointer.list_deltas(numbers, |name, file| match download.fetch_index::<Vec<DeltaEntry>>(name, file) {
        Err(_) if is_file_overdue(download.backoff, file, is_urgent, download.round_start.time) => Ok(Vec::new()),
        result => result,
    })?;
    let has_failed = |delta: &DeltaEntry| download.backoff.get_file(delta.file).is_some();
    let failed_ranges = pointer.ranges.iter().map(|range| range.delta).filter(has_failed);
    let snapshot_numbers = snapshots.iter().map(|(entry, _)| entry.version.number);
    let other_numbers = failed_ranges.map(|delta| delta.parent.number + 1).chain(snapshot_numbers);
    let numbers = Vec::from_iter(other_numbers.chain(numbers.iter().copied()));
    pointer.list_deltas(&numbers, |name, file| match download.fetch_index(name, file) {
        Err(error) if error.is_answer() => Ok(Vec::new()),
        result => result,
    })
}

/// Fails if a snapshot of `pointer` would take a client without links back to a history that a restore has abandoned.
fn check_pointer_order(
    download: &Download<'_>,
    target: &DownloadTarget,
    pointer: &FilterPointer,
) -> Result<(), DownloadError> {
    let current = target.filter.as_ref().filter(|filter| !target.has_links && is_number_binding(download, filter));
    let (current_number, number) = (current.map_or(0, VersionedFilter::get_number), pointer.version.number);
    if current_number > number {
        let cause =
            format!("{} has version {number} of a history that version {current_number} replaces", download.location);
        return Err(DownloadError::new(DownloadFault::Outdated, cause));
    }
    Ok(())
}

/// Returns whether every later version has a higher number than `filter`. A revoked key may have chosen any, and a
/// restore by a release that wrote manifest format 1 may have used numbers again.
fn is_number_binding(download: &Download<'_>, filter: &VersionedFilter) -> bool {
    filter.version.manifest().extension.is_some() && !download.shared.trust.is_revoked(filter.version.signer())
}

pub(super) fn is_pointer_old(pointer: &FilterPointer, target: &DownloadTarget, now: Now) -> bool {
    let is_behind = |number: u64| number > pointer.version.number + MAX_LIVE_VERSIONS as u64;
    let is_aged = now.unix_seconds > pointer.get_issue_time().saturating_add(MAX_POINTER_AGE_SECONDS);
    target.served_number.map_or(is_aged && target.listed_number.is_none_or(is_behind), is_behind)
}

/// Returns the version to catch up to.
///
/// By replaying an old pointer a mirror could leave one client at a version of its own, which the client's next
/// requests would show on any network. So an old pointer leads only to the start of one of the longest ranges.
fn select_target_number(pointer: &FilterPointer, target: &DownloadTarget, is_pointer_old: bool) -> u64 {
    let number = pointer.version.number;
    if is_pointer_old {
        number / MAX_DELTA_SPAN * MAX_DELTA_SPAN
    } else {
        number.min(target.served_number.unwrap_or(number))
    }
}

/// Returns the first delta of `route`, and the next ones up to [`MAX_STEP_BYTES`].
fn take_batch(mut route: Vec<DeltaEntry>) -> Vec<DeltaEntry> {
    while route.len() > 1 && route.iter().map(|delta| delta.file.size).sum::<u64>() > MAX_STEP_BYTES {
        route.pop();
    }
    route
}

/// Returns the snapshots that are not past the version `target`, or else the oldest, each with its stored bytes.
fn list_snapshots(download: &Download<'_>, pointer: &FilterPointer, target_number: u64) -> Vec<(SnapshotEntry, u64)> {
    let count = pointer.snapshots.iter().filter(|entry| entry.version.number <= target_number).count().max(1);
    let get_stored_bytes = |file| match download.partials.get(&file) {
        Some(partial) => partial.verified_bytes,
        None => download.shared.store.get_partial_size(file),
    };
    pointer.snapshots.iter().take(count).map(|entry| (*entry, get_stored_bytes(entry.file))).collect()
}

/// Returns the prefilter after the fetched `batch`, which is not empty.
fn apply_deltas(
    download: &mut Download<'_>,
    start: &VersionedFilter,
    batch: &[DeltaEntry],
) -> Result<VersionedFilter, DownloadError> {
    let (mut deltas, mut version) = (Vec::new(), None);
    for entry in batch {
        let contents = download.progress.deltas.remove(&entry.file).unwrap_or_default();
        let file = FilterFile::decode(&contents).map_err(DownloadError::new_invalid)?;
        deltas.push(PrefilterDelta::decode(file.payload).map_err(DownloadError::new_invalid)?);
        version = Some(file.version);
    }
    let (shared, deltas) = (download.shared, Vec::from_iter(&deltas));
    VersionedFilter::verify(&shared.trust, version.expect("batch is not empty"), |version| {
        start.contents.apply_deltas(|| shared.store.create_snapshot(None), version, &deltas)
    })
}

#[cfg(all(test, feature = "system"))]
mod tests;
