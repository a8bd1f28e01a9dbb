//! When a store's vote waits for its workers, so that they always hold a version that it vouches for.
//!
//! An update that would take one of a worker's lanes over half of `freshness_ms`, such as a reseed of a full pool, goes
//! to the workers first: a store votes once every partition or pool that can serve the parent can serve the new
//! version. Any other update is saved at once, and lookups use an older version until the workers have it. Its vote
//! waits only if it would leave them none of the newest three versions, or replaces the table before they can serve its
//! parent. Each wait ends after 10 s plus three times the transfer time of one lane. In a pool, a second new table also
//! waits until clients have had the time to follow the first.

use std::time::Duration;

use blindlist_protocol::{MIN_LIVE_VERSIONS, TableLayout, VersionId};
use blindlist_runtime::{Now, Time};

use super::cells::Cells;
use super::slices::SliceServer;
use crate::replica::Replica;

/// An update is large if one lane needs more than the freshness bound divided by this to carry it to a worker.
///
/// Two stores are up whenever lookups are answered, so any other update arrives within a quarter of the bound.
const LARGE_UPDATE_DIVISOR: u32 = 2;
/// Workers get this long for an update, plus its transfer time multiplied by [`STAGING_TIMEOUT_FACTOR`].
const MIN_STAGING_TIMEOUT: Duration = Duration::from_secs(10);
const STAGING_TIMEOUT_FACTOR: u32 = 3;

struct Wait {
    version: VersionId,
    is_large: bool,
    replaces_table: bool,
    /// Whether the workers would drop a table that clients may still use.
    is_held_back: bool,
    /// When the wait ends, or ended.
    deadline: Time,
}

#[derive(Clone, Copy)]
struct Replacement {
    parent: VersionId,
    version: VersionId,
}

/// Returns false if the staged version resizes the table beyond what the operator's configuration allows.
///
/// The stripes take no part: new link profiles may arrive after the version was built, and would stop it for ever.
fn is_within_limits(replica: &Replica) -> bool {
    let get_geometry = |layout: Option<TableLayout>| layout.map(|layout| layout.geometry);
    let new_geometry =
        get_geometry(replica.summary().layout).filter(|&new| Some(new) != get_geometry(replica.get_saved_layout()));
    new_geometry.is_none_or(|geometry| {
        replica.get_layout_limits().check_geometry(geometry).is_ok()
            && replica.trust().get_link_profiles().iter().all(|profile| geometry.depth() <= profile.max_depth)
    })
}

pub(super) struct StagingTracker {
    start_time: Time,
    wait: Option<Wait>,
    /// When the workers have had their time for every version so far.
    rollout_deadline: Time,
    /// The last version that replaced the table, until it is saved and the workers can serve it.
    replacement: Option<Replacement>,
    /// Until this time, clients may use the table before that one.
    old_table_deadline: Time,
}

impl StagingTracker {
    pub fn new(now: Time) -> Self {
        Self { start_time: now, wait: None, rollout_deadline: now, replacement: None, old_table_deadline: now }
    }

    pub fn is_waiting(&self, now: Time) -> bool {
        self.wait.as_ref().is_some_and(|wait| now < wait.deadline || wait.is_held_back)
    }

    /// Returns the staged version, if the workers should fetch it before it is saved.
    ///
    /// A worker may drop an older table for a new one, which is safe once both operators can serve the parent.
    pub fn get_announced_version(&self) -> Option<VersionId> {
        self.wait
            .as_ref()
            .filter(|wait| wait.is_large && !wait.is_held_back || !wait.replaces_table)
            .map(|wait| wait.version)
    }

    /// Returns whether the store may vote for `staged`.
    ///
    /// The first receipt starts the expiry of the parent, so a large update reaches the workers before that. Any other
    /// waits only if it would retire the last live version that they hold, or replaces a table that they still fetch
    /// or that clients are still leaving.
    pub fn update_wait(
        &mut self,
        now: Now,
        staged: Option<VersionId>,
        replica: &Replica,
        cells: &Cells,
        slices: &SliceServer,
    ) -> bool {
        self.wait.take_if(|wait| Some(wait.version) != staged);
        self.track_replacement(now, replica, cells);
        // The transfer of a version that was held back gets its whole time.
        self.wait.take_if(|wait| wait.is_held_back && now.time >= self.old_table_deadline);
        let get_ancestor =
            |age: u64| Some(replica.history().iter_ancestors(replica.get_saved_number()).nth(age as usize)?.id);
        let (Some(staged), Some(parent)) = (staged, get_ancestor(0)) else { return true };
        if !is_within_limits(replica) {
            return false;
        }
        let wait = self.wait.get_or_insert_with(|| {
            let transfer_time = slices.estimate_transfer_time(replica.summary());
            let deadline = now.time + MIN_STAGING_TIMEOUT + transfer_time * STAGING_TIMEOUT_FACTOR;
            self.rollout_deadline = self.rollout_deadline.max(deadline);
            let is_large = transfer_time > replica.trust().link_profile().freshness() / LARGE_UPDATE_DIVISOR;
            let replaces_table = replica.summary().staged_row_count.is_none();
            Wait {
                version: staged,
                is_large,
                replaces_table,
                is_held_back: replaces_table && now.time < self.old_table_deadline,
                deadline: if is_large { deadline } else { self.rollout_deadline },
            }
        });
        if wait.is_held_back {
            return false;
        }
        if wait.replaces_table && cells.settings.get_assignment().is_pool() {
            self.replacement = Some(Replacement { parent, version: staged });
        }
        let are_workers_ready = || {
            let can_serve = |held, successor| cells.can_serve_successor(held, successor, now);
            if wait.is_large {
                // A store that has just started has not heard its workers yet.
                return now.time - self.start_time > cells.get_silence_timeout() && can_serve(parent, staged);
            }
            let oldest_age = MIN_LIVE_VERSIONS as u64 - 1;
            if wait.replaces_table {
                return (1..=oldest_age).filter_map(get_ancestor).all(|ancestor| can_serve(ancestor, parent));
            }
            let mut successors = (0..oldest_age).filter_map(get_ancestor).chain([staged]);
            get_ancestor(oldest_age).is_none_or(|oldest| successors.any(|successor| can_serve(oldest, successor)))
        };
        if now.time < wait.deadline && are_workers_ready() {
            wait.deadline = now.time;
        }
        now.time >= wait.deadline
    }

    /// A pool's worker holds two tables, so the next replacement drops the one before the last. Clients learn of the
    /// last one only when the frontends list it, at most a rollout timeout after they have its manifest and the workers
    /// can serve it.
    fn track_replacement(&mut self, now: Now, replica: &Replica, cells: &Cells) {
        // The grant, the request for the manifest, the manifest, and the start and the end of the frontend's timeout.
        const LISTING_TICK_COUNT: u32 = 5;
        let (history, saved_number) = (replica.history(), replica.get_saved_number());
        let is_saved =
            |version: VersionId| version.number <= saved_number && history.get_id(version.number) == Some(version);
        let Some(Replacement { parent, version }) = self.replacement.filter(|last| is_saved(last.version)) else {
            return;
        };
        let link_profile = replica.trust().link_profile();
        let listing_time =
            cells.settings.get_rollout_timeout(link_profile) + LISTING_TICK_COUNT * cells.settings.control_interval();
        self.old_table_deadline = now.time + listing_time + replica.get_table_follow_time(version.number);
        let mut successors = history.iter_entries(version.number..=saved_number).map(|entry| entry.id);
        if now.time >= self.rollout_deadline
            || successors.any(|successor| cells.can_serve_successor(parent, successor, now))
        {
            self.replacement = None;
        }
    }
}
