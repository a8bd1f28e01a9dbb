//! The versions that the current links have fetched.
//!
//! An operator can list a version to one device alone. So links name and request versions as if the client had kept
//! none that is as new as their first: they fetch the newest common version's manifest and the prefilter updates of all
//! common versions, name no older version in a slot, and name a later one that the client has kept only once they have
//! fetched it too.

use std::collections::BTreeSet;
use std::sync::Arc;

use blindlist_protocol::SavedVersion;
use blindlist_protocol::messages::ObjectName;

/// It exists from the first manifest of the links.
pub(super) struct LinkProgress {
    pub first_number: u64,
    /// The common versions up to `first_number` whose prefilter updates have not been fetched.
    pending_numbers: BTreeSet<u64>,
    pub newest: Arc<SavedVersion>,
    /// The newest version that the client had before the first manifest.
    kept_number: u64,
}

impl LinkProgress {
    pub fn new(first: Arc<SavedVersion>, kept_number: u64, older_numbers: impl Iterator<Item = u64>) -> Self {
        let (first_number, has_filter) = (first.id().number, first.manifest().filter.is_some());
        let pending_numbers = older_numbers.chain([first_number]).filter(|_| has_filter).collect();
        Self { first_number, pending_numbers, newest: first, kept_number }
    }

    pub fn record_object(&mut self, name: ObjectName, version: &Arc<SavedVersion>) {
        self.pending_numbers.retain(|&number| name != ObjectName::FilterUpdate(number));
        if version.id().number >= self.newest.id().number {
            self.newest = Arc::clone(version);
        }
    }

    /// Call it when version numbers have changed their meaning.
    pub fn clear_kept_number(&mut self) {
        self.kept_number = 0;
    }

    /// Returns whether the client has kept a later version than the links have fetched.
    pub fn is_behind_client(&self) -> bool {
        self.newest.id().number < self.kept_number
    }

    /// Drops the pending updates below `first_number` that are not in `served_numbers`.
    pub fn retain_served_updates(&mut self, served_numbers: &BTreeSet<u64>) {
        self.pending_numbers.retain(|number| *number == self.first_number || served_numbers.contains(number));
    }

    /// Returns the newest version whose update is still to be fetched. A common version above `first_number` takes priority.
    pub fn get_pending_number(&self, newest_common_number: Option<u64>) -> Option<u64> {
        self.pending_numbers.last().copied().filter(|_| newest_common_number == Some(self.first_number))
    }
}
