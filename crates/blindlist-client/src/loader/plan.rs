//! Chooses the cheapest route to a version among the files that may be requested. It has no state and does no I/O.

use std::time::Duration;

use blindlist_protocol::{DeltaEntry, FileId, ShortVersionId, SnapshotEntry};
use blindlist_runtime::Time;

use super::backoff::BackoffTable;
use crate::prefilter::DownloadError;

/// A source that lags soon has a missing delta, so no snapshot replaces that before this time.
const MISSING_DELTA_TIMEOUT: Duration = Duration::from_secs(600);
/// A snapshot can resume and needs no memory, so it costs half its size, and at least this.
const MIN_SNAPSHOT_COST: u64 = 1 << 20;

/// The files of one source.
pub(super) struct Catalog<'a> {
    /// Oldest first, each with the bytes that the client has of it.
    pub snapshots: &'a [(SnapshotEntry, u64)],
    pub deltas: &'a [DeltaEntry],
    /// The version to reach.
    pub end_number: u64,
}

/// What the client has.
pub(super) struct Holdings<'a> {
    /// The versions of its intact prefilters, newest first.
    pub versions: &'a [ShortVersionId],
    /// Whether it has replaced deltas by a snapshot within a day.
    pub has_recent_snapshot: bool,
    /// Whether two failures of a delta count as [`MISSING_DELTA_TIMEOUT`], which a short process never reaches.
    pub is_urgent: bool,
}

#[derive(Debug)]
pub(super) enum Plan {
    /// The route from one of the held versions, which is empty if that is the end.
    Deltas(ShortVersionId, Vec<DeltaEntry>),
    /// A snapshot for a client that no delta helps.
    FirstSnapshot(SnapshotEntry),
    /// A snapshot that replaces deltas, and the route that follows it.
    ReplacingSnapshot(SnapshotEntry, Vec<DeltaEntry>),
    /// The route that is worth waiting for has a file with this error.
    Wait(DownloadError),
    /// No file leads closer to the end.
    Unavailable,
}

pub(super) fn plan_download(catalog: &Catalog<'_>, held: &Holdings<'_>, backoff: &BackoffTable, now: Time) -> Plan {
    let find_error = |file: FileId| backoff.check_file(file, now).err();
    let get_wasted_bytes = |file| backoff.get_file(file).map_or(0, |backoff| backoff.wasted_bytes);
    let sum_costs =
        |route: &[DeltaEntry]| route.iter().map(|delta| delta.file.size + get_wasted_bytes(delta.file)).sum::<u64>();
    let eligible_deltas =
        Vec::from_iter(catalog.deltas.iter().copied().filter(|delta| find_error(delta.file).is_none()));
    let find_route = |deltas, start| DeltaEntry::find_route(deltas, start, catalog.end_number);
    let find_held_route = |deltas| {
        let routes = held.versions.iter().filter_map(|&start| Some((start, find_route(deltas, start)?)));
        routes.min_by_key(|(_, route)| sum_costs(route))
    };
    let find_snapshot_error = |entry: &SnapshotEntry| find_error(entry.chunks).or(find_error(entry.file));
    let get_snapshot_cost = |(entry, stored_bytes): &(SnapshotEntry, u64)| {
        let remaining_share = 1.0 - (*stored_bytes as f64 / entry.file.size as f64).min(1.0);
        ((entry.file.size / 2).max(MIN_SNAPSHOT_COST) as f64 * remaining_share) as u64 + get_wasted_bytes(entry.file)
    };
    // Newest first, and only those after a held one, which would otherwise be fetched in turns.
    let snapshots = catalog.snapshots.iter().rev().take_while(|(entry, _)| !held.versions.contains(&entry.version));
    let eligible_snapshots = snapshots.clone().filter(|(entry, _)| find_snapshot_error(entry).is_none());

    let Some((_, shortest_route)) = find_held_route(catalog.deltas) else {
        // Even an old prefilter suspects URLs, so the deltas after it need not be eligible.
        let get_route_cost = |start| find_route(catalog.deltas, start).map_or(u64::MAX / 2, |route| sum_costs(&route));
        let cheapest = eligible_snapshots.min_by_key(|pair| get_snapshot_cost(pair) + get_route_cost(pair.0.version));
        let error = || snapshots.clone().find_map(|(entry, _)| find_snapshot_error(entry)).cloned();
        return cheapest
            .map_or_else(|| error().map_or(Plan::Unavailable, Plan::Wait), |pair| Plan::FirstSnapshot(pair.0));
    };
    let (delta_cost, delta_plan) = match find_held_route(&eligible_deltas) {
        Some((start, route)) => (sum_costs(&route), Plan::Deltas(start, route)),
        None => {
            let mut waiting = shortest_route.iter().filter(|delta| find_error(delta.file).is_some());
            let error = waiting.clone().find_map(|delta| find_error(delta.file)).expect("the route is not eligible");
            let is_overdue = waiting.any(|delta| is_file_overdue(backoff, delta.file, held.is_urgent, now));
            (if is_overdue { u64::MAX } else { sum_costs(&shortest_route) }, Plan::Wait(error.clone()))
        }
    };
    let replacements = eligible_snapshots.filter(|_| !held.has_recent_snapshot).filter_map(|pair| {
        let route = find_route(&eligible_deltas, pair.0.version)?;
        Some((get_snapshot_cost(pair) + sum_costs(&route), Plan::ReplacingSnapshot(pair.0, route)))
    });
    [(delta_cost, delta_plan)].into_iter().chain(replacements).min_by_key(|(cost, _)| *cost).expect("it has one plan").1
}

/// Returns whether the source has answered without `file` for so long that a snapshot may replace it.
pub(super) fn is_file_overdue(backoff: &BackoffTable, file: FileId, is_urgent: bool, now: Time) -> bool {
    backoff.get_file(file).is_some_and(|backoff| {
        let is_overdue = |time| now - time >= MISSING_DELTA_TIMEOUT || is_urgent && backoff.failure_count > 1;
        backoff.missing_since.is_some_and(is_overdue)
    })
}

#[cfg(test)]
mod tests;
