//! When a store's vote waits for its workers, so that they always hold a version that clients can use.
//!
//! A version may take an older one from the workers only after they can serve a newer one, and clients have followed.
//!
//! | The staged version | Waits |
//! |---|---|
//! | Takes one lane over half of `freshness_ms`, and starts its parent's expiry | Until the workers hold it |
//! | Leaves them none of the newest three versions | Until they hold one |
//! | Retires a version that clients use | Until the follow time after they could serve a newer one |
//! | Has a new table, which evicts the one before the present | The same, and in a coded cell without the follow time |
//!
//! Every tick decides anew. A wait for the workers ends after 10 s plus three times the transfer time of one lane. Only
//! the first kind may outlast the frontends' leases, since restarted stores need a new version to vouch again. The
//! others get half of `freshness_ms` at most, and none at a store that does not vouch for the parent.

use std::collections::BTreeMap;
use std::time::Duration;

use blindlist_protocol::messages::replication::Readiness;
use blindlist_protocol::{ConfigError, MAX_LIVE_VERSIONS, MIN_LIVE_VERSIONS, TableLayout, VersionId};
use blindlist_runtime::{Now, Time};

use super::cells::Cells;
use super::slices::estimate_transfer_time;
use crate::replica::Replica;

/// A transfer is long if one lane needs more than the freshness bound divided by this.
///
/// Two stores are up whenever lookups are answered, so any other arrives within a quarter of the bound.
const LONG_TRANSFER_DIVISOR: u32 = 2;
/// Workers get this long for progress, plus the transfer time multiplied by [`STAGING_TIMEOUT_FACTOR`].
const MIN_STAGING_TIMEOUT: Duration = Duration::from_secs(10);
const STAGING_TIMEOUT_FACTOR: u32 = 3;
/// The grant, the request for the manifest, the manifest, and the start and the end of the frontend's timeout.
const LISTING_TICK_COUNT: u32 = 5;

/// Fails with the reason if the staged version resizes the table beyond what the operator's configuration allows.
///
/// The stripes take no part: new link profiles may arrive after the version was built, and would stop it for ever.
fn check_limits(replica: &Replica) -> Result<(), ConfigError> {
    let get_geometry = |layout: Option<TableLayout>| layout.map(|layout| layout.geometry);
    let new_geometry =
        get_geometry(replica.summary().layout).filter(|&new| Some(new) != get_geometry(replica.get_saved_layout()));
    let Some(geometry) = new_geometry else { return Ok(()) };
    replica.get_layout_limits().check_geometry(geometry)?;
    match replica.trust().get_link_profiles().iter().find(|profile| geometry.depth() > profile.max_depth) {
        Some(profile) => Err(ConfigError::Invalid(format!(
            "the table has depth {}; max_depth is {}",
            geometry.depth(),
            profile.max_depth
        ))),
        None => Ok(()),
    }
}

/// What a store does with its staged version in one tick.
#[derive(Clone, Debug, Default)]
pub(super) struct StagingDecision {
    pub version: Option<VersionId>,
    pub readiness: Readiness,
    /// Whether the workers should fetch the version before it is saved.
    pub is_announced: bool,
    /// Why the operator's configuration does not allow the version.
    pub refusal: Option<String>,
}

#[derive(Default)]
pub(super) struct StagingTracker {
    pub decision: StagingDecision,
    /// The number of the newest version that the workers can serve, if there is one.
    served_number: Option<u64>,
    /// For each recent version, the last time at which the workers could serve it and no newer saved one.
    need_times: BTreeMap<u64, Time>,
    /// The highest number that the workers have reached.
    progress_number: u64,
    /// When they reached it, or last lacked no saved version.
    progress_time: Time,
    /// Whether they are too slow to wait for. It lasts until they progress.
    is_timed_out: bool,
    /// Since when the staged version has been announced.
    announcement_time: Time,
}

impl StagingTracker {
    /// Returns whether the workers had no version above `number` at some time within `duration` before `now`.
    fn is_needed(&self, number: u64, duration: Duration, now: Time) -> bool {
        self.need_times.range(..=number).any(|(_, &time)| now <= time + duration)
    }

    /// Returns the last saved version that has replaced the table, and the time in which clients leave the previous
    /// table once the workers can serve that version.
    fn find_last_replacement(replica: &Replica, cells: &Cells) -> Option<(u64, Duration)> {
        let steps = replica.summary().get_steps_until(replica.get_saved_number());
        let number = steps.iter().skip(1).rfind(|step| step.row_count.is_none())?.id.number;
        let listing_time = cells.settings.get_rollout_timeout(replica.trust().link_profile())
            + LISTING_TICK_COUNT * cells.settings.control_interval();
        Some((number, listing_time + replica.get_table_follow_time(number)))
    }

    /// Returns the lowest number of the present table, once the workers serve it and clients have had time to follow.
    pub fn find_sole_table_number(&self, replica: &Replica, cells: &Cells, now: Time) -> Option<u64> {
        let (number, follow_time) = Self::find_last_replacement(replica, cells)?;
        (self.served_number >= Some(number) && !self.is_needed(number - 1, follow_time, now)).then_some(number)
    }

    /// Follows the workers, and decides on `staged`. `is_vouching` is whether the store vouches for its parent.
    pub fn update_decision(
        &mut self,
        now: Now,
        staged: Option<VersionId>,
        is_vouching: bool,
        replica: &Replica,
        cells: &Cells,
    ) {
        let (saved_number, summary) = (replica.get_saved_number(), replica.summary());
        let live = Vec::from_iter(replica.iter_newest_entries(MAX_LIVE_VERSIONS).map(|entry| entry.id));
        self.served_number = cells.find_served_number(&live, staged, now);
        if let Some(number) = self.served_number.filter(|_| !self.is_timed_out) {
            self.need_times.insert(number.min(saved_number), now.time);
        }
        if self.need_times.len() > 2 * MAX_LIVE_VERSIONS {
            self.need_times.pop_first();
        }
        // Workers that hold nothing may be restarting with the newest version on their disks.
        let base_number = self.served_number.unwrap_or(saved_number);
        let replaces_table = staged.is_some_and(|staged| summary.replaces_table(staged));
        let evicts_needed_table = replaces_table
            && Self::find_last_replacement(replica, cells).is_some_and(|(number, follow_time)| {
                let is_pool = cells.settings.get_assignment().is_pool();
                self.is_needed(number - 1, if is_pool { follow_time } else { Duration::ZERO }, now.time)
            });
        // Workers that hold the table have the memory for it.
        let refusal = staged.filter(|staged| base_number < staged.number).and_then(|_| check_limits(replica).err());
        let target = staged.filter(|_| !evicts_needed_table && refusal.is_none());
        let target_number = target.map_or(saved_number, |target| target.number);
        let uses_cell_patches = cells.uses_cell_patches(now);
        let estimate_time =
            |first, last| estimate_transfer_time(&cells.settings, summary, first, last, uses_cell_patches);
        let max_time = replica.trust().link_profile().freshness() / LONG_TRANSFER_DIVISOR;
        let is_long = estimate_time(saved_number, target_number) > max_time;
        self.follow_progress(base_number, estimate_time(base_number, saved_number), max_time, now.time);
        if !self.decision.is_announced || self.decision.version != staged {
            self.announcement_time = now.time;
        }
        let long_timeout = MIN_STAGING_TIMEOUT + estimate_time(base_number, target_number) * STAGING_TIMEOUT_FACTOR;
        let awaits_transfer = is_long && base_number < target_number && !cells.lacks_workers(now);

        let find_oldest = |count: usize| Some(live[live.len().checked_sub(count)?].number);
        let is_last_held = |&number: &u64| self.is_needed(number, Duration::ZERO, now.time);
        let follow_time = replica.trust().get_link_profiles().get_slowest().get_follow_time();
        let is_used = |&number: &u64| {
            cells.get_oldest_used_number().is_some_and(|used| used <= number)
                && self.is_needed(number, follow_time, now.time)
        };
        let retires_needed_version = find_oldest(MIN_LIVE_VERSIONS).filter(is_last_held).is_some()
            || find_oldest(MAX_LIVE_VERSIONS).filter(is_used).is_some();
        let readiness = match target {
            // The first version has no parent, so nothing waits for it.
            _ if live.is_empty() => Readiness::Ready,
            None => Readiness::Waiting,
            Some(_) if retires_needed_version && is_vouching => Readiness::Waiting,
            Some(_) if !awaits_transfer => Readiness::Ready,
            Some(_) if now.time < self.announcement_time + long_timeout => Readiness::Waiting,
            Some(_) => Readiness::TimedOut,
        };
        // A worker drops an older table for a new one, which the other operator's clients may need until it is saved.
        let is_announced = target.is_some() && (!replaces_table || is_long);
        let refusal = refusal.map(|error| error.to_string());
        if let Some(reason) = refusal.as_ref().filter(|_| refusal != self.decision.refusal) {
            tracing::warn!("the store does not vote for the staged version: {reason}");
        }
        self.decision = StagingDecision { version: staged, readiness, is_announced, refusal };
    }

    /// Records that the workers have the version `base_number`, and that one lane needs `backlog` for the saved ones.
    fn follow_progress(&mut self, base_number: u64, backlog: Duration, max_time: Duration, now: Time) {
        if base_number > self.progress_number || backlog.is_zero() {
            (self.progress_number, self.progress_time, self.is_timed_out) = (base_number, now, false);
        }
        let timeout = MIN_STAGING_TIMEOUT + max_time.min(backlog * STAGING_TIMEOUT_FACTOR);
        self.is_timed_out |= now >= self.progress_time + timeout;
    }
}
