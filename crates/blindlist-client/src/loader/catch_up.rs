//! Chooses the files that lead from a client's prefilter to the served version, and applies them in one pass.

use std::cmp::Reverse;
use std::time::Duration;

use blindlist_protocol::{
    DeltaEntry, FileId, FilterFile, FilterPointer, MAX_DELTA_SPAN, MAX_LIVE_VERSIONS, MIN_RESTORE_DISTANCE,
    SnapshotEntry, VersionId,
};
use blindlist_runtime::{Now, Time};
use blindlist_table::PrefilterDelta;

use super::download::Download;
use crate::prefilter::{DownloadError, DownloadFault, VersionedFilter};

/// How long sources may answer without a delta that their pointer names before a snapshot replaces it.
const MISSING_DELTA_TIMEOUT: Duration = Duration::from_secs(600);
/// Without links, a prefilter that is this much older than the pointer does not wait for [`MISSING_DELTA_TIMEOUT`].
const MAX_FILTER_LAG_SECONDS: u64 = 86_400;
/// The first of these retries asks for the deltas again, so that one corrupted transfer costs no snapshot.
const MAX_IMMEDIATE_RETRY_COUNT: u8 = 2;
/// Without a served version to compare it with, a pointer is old from this age.
const MAX_POINTER_AGE_SECONDS: u64 = 3600;
/// One step holds no further delta in memory beyond this many bytes, which keeps a client below 15 MB.
const MAX_STEP_BYTES: u64 = 7 << 20;
/// A snapshot, which can resume and needs no memory, replaces deltas above half its size and above this.
const MIN_LARGE_ROUTE_BYTES: u64 = 1 << 20;

/// What a client has and needs.
pub(super) struct Need {
    /// The prefilter that the links have accepted.
    pub filter: Option<VersionedFilter>,
    /// With links, the version of the prefilter that checks use, unless it is above a served one. Even if it is damaged
    /// or lost, it suspects URLs that an older one lacks.
    pub held_number: Option<u64>,
    /// The newest version that both operators serve. Without one the target is the pointer's version.
    pub served_number: Option<u64>,
    /// A served version whose digest the client knows.
    pub served_id: Option<VersionId>,
    /// Whether the links may learn `served_number` soon. Deltas are then fetched, but not applied: they could lead
    /// past the served version.
    pub is_listing_expected: bool,
    pub has_links: bool,
}

enum StepPlan {
    /// The source has nothing newer than this prefilter.
    Keep(VersionedFilter),
    /// The start, the batch and, if a delta is overdue, the route from the snapshot.
    Deltas(VersionedFilter, Vec<DeltaEntry>, Vec<DeltaEntry>),
    Snapshot(SnapshotEntry),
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
    /// The pointer of a step that awaits the listing.
    pub pointer: Option<FilterPointer>,
    /// Whether the pointer of the last step was old, so that another source may have a newer one.
    pub is_pointer_old: bool,
    /// A prefilter to which authentic deltas did not apply.
    damaged_version: Option<VersionId>,
    /// Since when sources have answered without a needed delta.
    pub missing_since: Option<Time>,
    /// Whether the last of those answers was a damaged file, which each retry would charge to the budget.
    has_invalid_file: bool,
    /// The delta of which a source has last sent a damaged copy, or which it has lost. A route that avoids it is preferred.
    pub failed_delta: Option<FileId>,
    /// Whether the prefilter of the last step was beyond [`MAX_FILTER_LAG_SECONDS`].
    is_filter_old: bool,
    immediate_retry_count: u8,
}

impl CatchUp {
    /// Keeps only the prefilter that has been reached, `missing_since` and `failed_delta`.
    pub fn restart(&mut self) {
        *self = Self {
            newest: self.newest.take(),
            missing_since: self.missing_since,
            failed_delta: self.failed_delta,
            ..Self::default()
        };
    }

    /// Fetches one snapshot or one batch of deltas.
    pub fn run_step(
        &mut self,
        download: &mut Download<'_>,
        need: &Need,
        now: Now,
    ) -> Result<StepOutcome, DownloadError> {
        let pointer = self.pointer.take().map_or_else(|| download.fetch_pointer(now), Ok)?;
        self.is_pointer_old = is_pointer_old(&pointer, need, now);
        let filter_time =
            need.filter.as_ref().filter(|_| !need.has_links).map(|filter| filter.version.manifest().issue_time);
        self.is_filter_old =
            filter_time.is_some_and(|time| pointer.get_issue_time().saturating_sub(time) > MAX_FILTER_LAG_SECONDS);
        let target = select_target(&pointer, need, self.is_pointer_old);
        let plan = self.plan_step(download, need, &pointer, target, now).and_then(|plan| {
            if let Some(StepPlan::Deltas(_, batch, snapshot_route)) = &plan {
                self.fetch_batch(download, batch, snapshot_route)?;
                batch.last().map_or(Ok(()), |entry| download.verify_delta_receipts(&pointer, entry))?;
            }
            Ok(plan)
        });
        let filter = match plan.inspect_err(|error| self.record_failure(error, now))? {
            Some(StepPlan::Keep(filter)) if need.served_number <= Some(filter.get_number()) => {
                return Ok(StepOutcome::Complete(filter));
            }
            Some(StepPlan::Keep(start)) if let Some(filter) = download.fetch_staged_successor(&start) => filter,
            None | Some(StepPlan::Keep(_)) => {
                let (location, number) = (download.location, pointer.version.number);
                let cause = format!("{location} does not have the served version; its pointer names version {number}");
                return Err(DownloadError::new(DownloadFault::Outdated, cause));
            }
            _ if need.is_listing_expected => {
                self.pointer = Some(pointer);
                return Ok(StepOutcome::AwaitingListing);
            }
            Some(StepPlan::Deltas(start, batch, _)) => apply_deltas(download, &start, &batch).inspect_err(|_| {
                (self.newest, self.damaged_version) = (None, Some(start.version.id()));
            })?,
            Some(StepPlan::Snapshot(entry)) => {
                check_pointer_order(download, need, &pointer)?;
                download.fetch_snapshot(&pointer, &entry).inspect_err(|error| {
                    // The delta may have been repaired since.
                    self.failed_delta.take_if(|_| error.is_answer());
                })?
            }
        };
        self.damaged_version.take_if(|id| *id == filter.version.id());
        (self.newest, self.missing_since, self.immediate_retry_count) = (Some(filter.clone()), None, 0);
        Ok(if filter.get_number() >= target { StepOutcome::Complete(filter) } else { StepOutcome::Advanced(filter) })
    }

    fn fetch_batch(
        &mut self,
        download: &mut Download<'_>,
        batch: &[DeltaEntry],
        snapshot_route: &[DeltaEntry],
    ) -> Result<(), DownloadError> {
        let result = download.fetch_deltas(batch.iter().map(|delta| (delta.get_name(), delta.file)).collect());
        let failed = batch.iter().find(|delta| !download.progress.deltas.contains_key(&delta.file));
        if let (Err(error), Some(failed)) = (&result, failed)
            && error.is_answer()
            && self.failed_delta != Some(failed.file)
            && (error.fault == DownloadFault::Invalid || has_covering_delta(download, snapshot_route, failed))
        {
            self.failed_delta = Some(failed.file);
        }
        result
    }

    fn has_failed_delta(&self, route: &[DeltaEntry]) -> bool {
        route.iter().any(|delta| Some(delta.file) == self.failed_delta)
    }

    /// Returns `None` if the files of `pointer` lead no closer to the version `target`.
    fn plan_step(
        &self,
        download: &mut Download<'_>,
        need: &Need,
        pointer: &FilterPointer,
        target: u64,
        now: Now,
    ) -> Result<Option<StepPlan>, DownloadError> {
        let is_lost = |filter: &VersionedFilter| {
            !need.has_links && filter.get_number() > pointer.version.number && !is_number_binding(download, filter)
        };
        // An old pointer must not undo the steps at another source.
        let mut reached = self.newest.iter().filter(|_| self.is_pointer_old && !need.has_links).chain(&need.filter);
        if let Some(filter) = reached.find(|filter| filter.get_number() > target && !is_lost(filter)) {
            return Ok(Some(StepPlan::Keep(filter.clone())));
        }
        let mut starts: Vec<_> = self.newest.iter().chain(&need.filter).collect();
        starts.retain(|start| Some(start.version.id()) != self.damaged_version);
        starts.sort_by_key(|start| Reverse(start.get_number()));
        let is_overdue = self.is_delta_overdue(now);
        download.progress.is_replacing_delta = self.missing_since.is_some() && self.has_invalid_file;
        let snapshot = select_snapshot(download, pointer, target);
        let mut numbers: Vec<_> = starts.iter().flat_map(|start| [start.get_number(), target]).collect();
        numbers.extend(snapshot.filter(|_| is_overdue).map(|snapshot| snapshot.version.number));
        let deltas = pointer.list_deltas(&numbers, |name, file| match download.fetch_index(name, file) {
            Err(error) if is_overdue && error.is_answer() => Ok(Vec::new()),
            result => result,
        })?;
        let is_of_other_history = |id: VersionId| {
            let mut named = deltas.iter().flat_map(|delta| [delta.parent, delta.version]).chain([pointer.version]);
            named.any(|other| other.number == id.number && other != id.into())
        };
        let Some(snapshot) = snapshot.filter(|_| !need.served_id.is_some_and(is_of_other_history)) else {
            return Ok(None);
        };
        starts.retain(|start| !is_of_other_history(start.version.id()));
        // A publisher that has missed versions has no file that leads to them.
        let end_number = deltas.iter().map(|delta| delta.version.number).filter(|&number| number <= target).max();
        let find_route = |start| DeltaEntry::find_route(&deltas, start, end_number.unwrap_or(target));
        let routes = starts.iter().filter_map(|&start| Some((start.clone(), find_route(start.version.id().into())?)));
        let Some((start, route)) = routes.min_by_key(|(_, route)| self.has_failed_delta(route)) else {
            let is_new = starts.iter().all(|start| snapshot.version != start.version.id().into());
            // Its download would leave no budget for the snapshot that the served version needs.
            let is_useless = need.held_number.zip(need.served_number).is_some_and(|(held_number, served_number)| {
                target < held_number || served_number.saturating_sub(target) >= MIN_RESTORE_DISTANCE
            });
            return Ok((is_new && !is_useless).then_some(StepPlan::Snapshot(snapshot)));
        };
        let replaced = route.iter().filter(|delta| delta.version.number <= snapshot.version.number);
        let replaced_size = replaced.map(|delta| delta.file.size).sum::<u64>();
        let is_large = replaced_size > (snapshot.file.size / 2).max(MIN_LARGE_ROUTE_BYTES)
            // Another failure would leave no budget for the snapshot.
            || download.progress.is_replacing_delta && !download.budget.allows_snapshot(snapshot.file.size + replaced_size);
        // The merged deltas after an older snapshot may skip the failed one.
        let snapshot_route = find_route(snapshot.version).filter(|_| is_overdue);
        let is_bypass =
            self.has_failed_delta(&route) && snapshot_route.as_ref().is_some_and(|route| !self.has_failed_delta(route));
        let is_useful = is_bypass || start.get_number() < snapshot.version.number && (is_overdue || is_large);
        Ok(Some(match route[..] {
            [] => StepPlan::Keep(start),
            _ if is_useful && download.allows_snapshot(snapshot.file.size) => StepPlan::Snapshot(snapshot),
            _ => StepPlan::Deltas(start, take_batch(route), snapshot_route.unwrap_or_default()),
        }))
    }

    fn is_delta_overdue(&self, now: Now) -> bool {
        self.missing_since.is_some_and(|time| {
            now.time - time >= MISSING_DELTA_TIMEOUT || self.immediate_retry_count == MAX_IMMEDIATE_RETRY_COUNT
        })
    }

    /// Returns whether to try all sources again at once, after each has failed. The last such attempt takes a snapshot.
    ///
    /// The process may never last for [`MISSING_DELTA_TIMEOUT`], and a stored start of it could identify the device.
    pub fn take_immediate_retry(&mut self) -> bool {
        let is_due = self.is_filter_old
            && self.missing_since.is_some()
            && self.immediate_retry_count < MAX_IMMEDIATE_RETRY_COUNT;
        self.immediate_retry_count += u8::from(is_due);
        is_due
    }

    fn record_failure(&mut self, error: &DownloadError, now: Now) {
        if error.is_answer() {
            self.missing_since.get_or_insert(now.time);
            self.has_invalid_file = error.fault == DownloadFault::Invalid;
        }
    }
}

/// Returns whether the source has a merged delta of `route` that covers `missing`.
///
/// The publisher writes no such delta before `missing`, so that source has lost `missing`, and does not merely lag.
fn has_covering_delta(download: &mut Download<'_>, route: &[DeltaEntry], missing: &DeltaEntry) -> bool {
    let is_covering = |delta: &&DeltaEntry| {
        delta.file != missing.file
            && delta.parent.number <= missing.parent.number
            && missing.version.number <= delta.version.number
    };
    route.iter().find(is_covering).is_some_and(|delta| download.has_file(&delta.get_name(), delta.file))
}

/// Fails if a snapshot of `pointer` would take a client without links back to a history that a restore has abandoned.
fn check_pointer_order(download: &Download<'_>, need: &Need, pointer: &FilterPointer) -> Result<(), DownloadError> {
    let current = need.filter.as_ref().filter(|filter| !need.has_links && is_number_binding(download, filter));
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

pub(super) fn is_pointer_old(pointer: &FilterPointer, need: &Need, now: Now) -> bool {
    match need.served_number {
        Some(served) => served > pointer.version.number + MAX_LIVE_VERSIONS as u64,
        None => now.unix_seconds > pointer.get_issue_time().saturating_add(MAX_POINTER_AGE_SECONDS),
    }
}

/// Returns the version to catch up to.
///
/// By replaying an old pointer a mirror could leave one client at a version of its own, which the client's next
/// requests would show on any network. So an old pointer leads only to the start of one of the longest ranges.
fn select_target(pointer: &FilterPointer, need: &Need, is_pointer_old: bool) -> u64 {
    let number = pointer.version.number;
    if is_pointer_old {
        number / MAX_DELTA_SPAN * MAX_DELTA_SPAN
    } else {
        number.min(need.served_number.unwrap_or(number))
    }
}

/// Returns the first delta of `route`, and the next ones up to [`MAX_STEP_BYTES`].
fn take_batch(mut route: Vec<DeltaEntry>) -> Vec<DeltaEntry> {
    while route.len() > 1 && route.iter().map(|delta| delta.file.size).sum::<u64>() > MAX_STEP_BYTES {
        route.pop();
    }
    route
}

/// Returns the snapshot that the client has begun, or else the newest that is not past the version `target`.
fn select_snapshot(download: &Download<'_>, pointer: &FilterPointer, target: u64) -> Option<SnapshotEntry> {
    let is_begun = |entry: &&SnapshotEntry| {
        download.partial.as_ref().is_some_and(|partial| partial.file == entry.file)
            || download.shared.store.has_partial_snapshot(entry.file)
    };
    let is_candidate = |entry: &&SnapshotEntry| {
        entry.version.number <= target && !download.progress.rejected_snapshots.contains(&entry.chunks)
    };
    let mut candidates = pointer.snapshots.iter().filter(is_candidate);
    candidates.clone().find(is_begun).or(candidates.next_back()).or(pointer.snapshots.first()).copied()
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
