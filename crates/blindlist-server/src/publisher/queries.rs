//! Reads of the newest saved version, which do not wait for the version that is being saved.

use blindlist_runtime::{Now, Time};
use blindlist_table::{Applied, Metadata, Seed, Table};

use super::Publisher;

/// More than the connections of the local API, each of which has at most one query.
const MAX_QUERY_COUNT: usize = 256;

/// Receives a table, the staged change that the saved version lacks in comparison with it, and the saved metadata.
pub type Query = Box<dyn FnOnce(&Table, Option<&Applied>, &Metadata) + Send>;

impl Publisher {
    /// Runs `query` in a job once later reports of the stores show that the publisher is current.
    ///
    /// It is dropped if too many are waiting or the publisher exits.
    pub fn submit_query(&mut self, query: Query) {
        if self.queries.len() < MAX_QUERY_COUNT && self.exit_reason.is_none() {
            self.queries.push((query, None));
        }
    }

    /// Returns whether the publisher leads or follows a leader, and has the newest version by the reports after `since`.
    pub(super) fn may_read(&self, since: Time, now: Now) -> bool {
        (self.get_leader_epoch().is_some() || self.is_following())
            && self.replica.get_conflict().is_none()
            && self.replica.holds_newest_version(since, now)
    }

    pub(super) fn start_queries(&mut self, now: Now) {
        let (has_saved_version, geometry) =
            (self.replica.get_saved_number() > 0, self.replica.trust().initial_geometry());
        for (query, time) in std::mem::take(&mut self.queries) {
            let since = time.unwrap_or(now.time);
            if !self.may_read(since, now) {
                self.queries.push((query, Some(since)));
                continue;
            }
            self.replica.spawn_list_job(move |list| match list.as_ref().filter(|_| has_saved_version) {
                Some(list) => query(list.table(), list.get_staged_change(), list.get_base_metadata()),
                None => query(&Table::new(geometry, Seed::default()), None, &Metadata::default()),
            });
        }
    }
}
