//! The versions that the current links have fetched.
//!
//! An operator can list a version to one device alone. So links name and request versions as if the client had kept
//! none that is as new as their first: they fetch the newest common version's manifest and prefilter update, name no
//! older version, and name a later one that the client has kept only once they have fetched it too.

use std::sync::Arc;

use blindlist_protocol::SavedVersion;
use blindlist_protocol::messages::ObjectName;

/// It exists from the first manifest of the links.
pub(super) struct LinkProgress {
    pub first_number: u64,
    /// Whether the prefilter update of `first_number` has been fetched.
    has_first_update: bool,
    pub newest: Arc<SavedVersion>,
    /// The newest version that the client had before the first manifest.
    kept_number: u64,
}

impl LinkProgress {
    pub fn new(first: Arc<SavedVersion>, kept_number: u64) -> Self {
        let has_first_update = first.manifest().filter.is_none();
        Self { first_number: first.id().number, has_first_update, newest: first, kept_number }
    }

    pub fn record_object(&mut self, name: ObjectName, version: &Arc<SavedVersion>) {
        self.has_first_update |= name == ObjectName::FilterUpdate(self.first_number);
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

    /// Returns whether the update of `first_number` is still to be fetched. A newer common version takes priority.
    pub fn needs_first_update(&self, newest_common_number: Option<u64>) -> bool {
        !self.has_first_update && newest_common_number == Some(self.first_number)
    }
}
