//! How many leases a group grants: its own, and its share of those of the groups that the stores do not hear.
//!
//! The operator then admits as many clients as with all groups, and only when a group is really missing. The links to the
//! workers keep their size, and drop what exceeds it by priority, so that every client loses the same share.
//!
//! When a group returns, its clients get time to move back. The leases that still exceed the limit then end.
//!
//! A frontend that has lost the stores, while its workers still get new versions, is such a group. It grants no lease, since
//! a new client may already have one of those versions. All clients are refused alike, so that marks no device.
//! A frontend that has not served a version yet grants none either, if another cell exists.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use blindlist_protocol::messages::control::GroupCounts;
use blindlist_protocol::{LinkProfile, OperatorSettings, STORE_COUNT, VersionKey};
use blindlist_runtime::Time;

/// A group holds at most this many times `leases_per_group`. More would saturate the frontend's thread.
const MAX_LEASE_FACTOR: usize = 2;
/// A store's counts are ignored once another store's are this many control ticks newer.
const MAX_AGE_TICKS: u32 = 10;
/// A client tries to return to its first group within half of that group's absence, and within this range of its ticks.
const RETURN_TICKS: (u32, u32) = (6, 120);

/// One pass over the lease indices after the limit has fallen, which ends the surplus leases.
///
/// It starts at the highest index, so that both members end the same leases, and those that were taken over go first.
pub(super) struct SurplusSweep {
    limit: usize,
    max_count: usize,
    /// When the limit last rose.
    raise_time: Time,
    start_time: Time,
    /// The indices from here on have been visited.
    next_index: usize,
    /// The pass takes about one client tick.
    step: usize,
    request_interval: Duration,
    lease_timeout: Duration,
}

impl SurplusSweep {
    /// Tickets can restore up to `max_count` leases after a start, so that counts as the first limit.
    pub fn new(link_profile: &LinkProfile, settings: &OperatorSettings, max_count: usize, now: Time) -> Self {
        Self {
            limit: max_count,
            max_count,
            raise_time: now,
            start_time: now,
            next_index: 0,
            step: settings.get_leases_per_batch(link_profile),
            request_interval: link_profile.request_interval(),
            lease_timeout: link_profile.get_lease_timeout(),
        }
    }

    /// Returns whether the limit has fallen, and the pass has not started yet.
    pub fn is_waiting(&self, now: Time) -> bool {
        now < self.start_time
    }

    /// Returns the lease indices to visit in this batch tick.
    pub fn advance_tick(&mut self, now: Time, limit: usize) -> Range<usize> {
        if limit > self.limit {
            self.raise_time = now;
        } else if limit < self.limit {
            let (min_time, max_time) = (self.request_interval * RETURN_TICKS.0, self.request_interval * RETURN_TICKS.1);
            // The move takes up to three ticks, and the lease that it leaves behind has to time out.
            self.start_time = now + ((now - self.raise_time) / 2).clamp(min_time, max_time) + 2 * self.lease_timeout;
            self.next_index = self.max_count;
        }
        self.limit = limit;
        let end = self.next_index;
        if !self.is_waiting(now) && end > limit {
            self.next_index = end.saturating_sub(self.step);
        }
        self.next_index..end
    }
}

pub(super) struct LeaseLimit {
    own_count: usize,
    /// The highest value of [`update_limit`](Self::update_limit).
    pub max_count: usize,
    max_age: Duration,
    /// The newest counts of each store, and when they arrived.
    reports: [Option<(Time, GroupCounts)>; STORE_COUNT],
    /// While no store reports, the versions that the workers held when that began.
    last_held_versions: Option<BTreeSet<VersionKey>>,
    /// Whether the frontend has listed a version since its start.
    pub has_served: bool,
    /// The groups of the frontend's cell.
    pub cell_group_count: usize,
}

impl LeaseLimit {
    pub fn new(settings: &OperatorSettings) -> Self {
        let own_count = settings.leases_per_group as usize;
        // The links of a coded cell carry every slot of a batch, and can drop none.
        let factor = if settings.get_assignment().is_pool() { MAX_LEASE_FACTOR } else { 1 };
        let max_age = settings.control_interval() * MAX_AGE_TICKS;
        Self {
            own_count,
            max_count: factor * own_count,
            max_age,
            reports: [None; STORE_COUNT],
            last_held_versions: None,
            has_served: false,
            cell_group_count: settings.groups_per_cell,
        }
    }

    pub fn handle_counts(&mut self, now: Time, store_index: usize, counts: GroupCounts) {
        self.reports[store_index] = Some((now, counts));
        self.reports.iter_mut().for_each(|report| _ = report.take_if(|(time, _)| now - *time > self.max_age));
    }

    /// Returns the limit, given the versions that the workers hold. Runs in every control tick.
    pub fn update_limit(&mut self, now: Time, mut held_versions: impl Iterator<Item = VersionKey> + Clone) -> usize {
        let mut reports = self.reports.iter().flatten();
        if !self.has_served && reports.clone().any(|(_, counts)| counts.total_count as usize > self.cell_group_count) {
            return 0;
        }
        if reports.clone().any(|(time, _)| now - *time <= self.max_age) {
            self.last_held_versions = None;
        } else if reports.any(|(_, counts)| counts.total_count > 1) {
            let last_versions = self.last_held_versions.get_or_insert_with(|| held_versions.clone().collect());
            if held_versions.any(|version| !last_versions.contains(&version)) {
                return 0;
            }
        }
        self.get_limit()
    }

    /// Follows the store that hears the most groups, since another may itself be cut off.
    pub fn get_limit(&self) -> usize {
        let limits = self.reports.iter().flatten().map(|(_, counts)| {
            (self.own_count * counts.total_count as usize).div_ceil(counts.responsive_count.max(1) as usize)
        });
        limits.min().unwrap_or(0).clamp(self.own_count, self.max_count)
    }
}

#[cfg(test)]
mod tests {
    use blindlist_protocol::{DeploymentSpec, Profile};

    use super::*;

    #[test]
    fn frontend_without_stores_grants_no_lease_once_its_workers_advance_and_another_group_exists() {
        let settings = DeploymentSpec::new(Profile::Fleet, 1000).unwrap().settings;
        let get_time = |seconds| Time(0) + Duration::from_secs(seconds);
        for (total_count, expected) in [(2, [true, true, false, true]), (1, [true; 4])] {
            let (mut limit, counts) =
                (LeaseLimit::new(&settings), GroupCounts { total_count, responsive_count: total_count });
            limit.has_served = true;
            limit.handle_counts(get_time(0), 0, counts);
            let is_granting = [(0, 1), (2, 2), (3, 3), (4, 3)].map(|(seconds, version)| {
                if seconds == 4 {
                    limit.handle_counts(get_time(seconds), 0, counts);
                }
                limit.update_limit(get_time(seconds), [[version; 8]].into_iter()) > 0
            });
            assert_eq!(is_granting, expected);
        }
    }

    #[test]
    fn frontend_that_has_never_served_grants_no_lease_if_another_cell_exists() {
        let settings = DeploymentSpec::new(Profile::Fleet, 1000).unwrap().settings;
        for (has_served, cell_count, expected) in [(false, 1, true), (false, 2, false), (true, 2, true)] {
            let mut limit = LeaseLimit { has_served, ..LeaseLimit::new(&settings) };
            let total_count = cell_count * settings.groups_per_cell as u32;
            limit.handle_counts(Time(0), 0, GroupCounts { total_count, responsive_count: total_count });
            let is_granting = limit.update_limit(Time(0), std::iter::empty()) > 0;
            assert_eq!(is_granting, expected, "has_served={has_served} cell_count={cell_count}");
        }
    }

    #[test]
    fn limit_follows_the_running_store_that_hears_the_most_groups() {
        let mut settings = DeploymentSpec::new(Profile::Fleet, 1000).unwrap().settings;
        settings.leases_per_group = 100;
        let mut limit = LeaseLimit::new(&settings);
        assert_eq!(limit.get_limit(), 100);
        for (seconds, store_index, responsive_count, expected) in
            [(0, 0, 4, 150), (0, 1, 6, 100), (2, 0, 4, 150), (2, 0, 1, 200), (2, 0, 0, 200), (2, 2, 5, 120)]
        {
            let counts = GroupCounts { total_count: 6, responsive_count };
            limit.handle_counts(Time(0) + Duration::from_secs(seconds), store_index, counts);
            assert_eq!(limit.get_limit(), expected, "seconds={seconds} store_index={store_index} {counts:?}");
        }
    }
}
