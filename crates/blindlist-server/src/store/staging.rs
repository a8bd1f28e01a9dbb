//! When a store's vote waits for its workers, so that they always hold a version that it vouches for.
//!
//! An update that would take one of a worker's lanes over half of `freshness_ms`, such as a reseed of a full pool, goes
//! to the workers first: a store votes once every partition or pool that can serve the parent can serve the new
//! version. Any other update is saved at once, and lookups use an older version until the workers have it. Its vote
//! waits only if it would leave them none of the newest three versions, or replaces the table before they can serve its
//! parent. Each wait ends after 10 s plus three times the transfer time of one lane.

use std::time::Duration;

use blindlist_protocol::{MIN_LIVE_VERSIONS, VersionId};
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
    /// When the wait ends, or ended.
    deadline: Time,
}

pub(super) struct Staging {
    start_time: Time,
    wait: Option<Wait>,
    /// When the workers have had their time for every version so far.
    rollout_deadline: Time,
}

impl Staging {
    pub fn new(now: Time) -> Self {
        Self { start_time: now, wait: None, rollout_deadline: now }
    }

    pub fn is_waiting(&self, now: Time) -> bool {
        self.wait.as_ref().is_some_and(|wait| now < wait.deadline)
    }

    /// Returns the staged version, if the workers should fetch it before it is saved.
    ///
    /// A worker may drop an older table for a new one, which is safe once both operators can serve the parent.
    pub fn get_announced_version(&self) -> Option<VersionId> {
        self.wait.as_ref().filter(|wait| wait.is_large || !wait.replaces_table).map(|wait| wait.version)
    }

    /// Returns whether the store may vote for `staged`.
    ///
    /// The first receipt starts the expiry of the parent, so a large update reaches the workers before that. Any other
    /// waits only if it would retire the last live version that they hold, or replaces a table that they still fetch.
    pub fn update_wait(
        &mut self,
        now: Now,
        staged: Option<VersionId>,
        replica: &Replica,
        cells: &Cells,
        slices: &SliceServer,
    ) -> bool {
        self.wait.take_if(|wait| Some(wait.version) != staged);
        let get_ancestor = |age: u64| replica.history().get_id(replica.get_saved_number().checked_sub(age)?);
        let (Some(staged), Some(parent)) = (staged, get_ancestor(0)) else { return true };
        let wait = self.wait.get_or_insert_with(|| {
            let transfer_time = slices.estimate_transfer_time(&cells.settings, replica.summary());
            let deadline = now.time + MIN_STAGING_TIMEOUT + transfer_time * STAGING_TIMEOUT_FACTOR;
            self.rollout_deadline = self.rollout_deadline.max(deadline);
            let is_large = transfer_time > replica.trust().generation().freshness() / LARGE_UPDATE_DIVISOR;
            let replaces_table = replica.summary().staged_row_count.is_none();
            Wait {
                version: staged,
                is_large,
                replaces_table,
                deadline: if is_large { deadline } else { self.rollout_deadline },
            }
        });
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
}
