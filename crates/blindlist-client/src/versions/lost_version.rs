//! A saved version that the client knows of, and that the served history lacks although no restore is declared.
//!
//! That takes a rollback of both operators and the publisher, so no single party can single out a device with it.

use std::sync::Arc;

use blindlist_protocol::{SavedVersion, Trust};

fn get_serial(version: &SavedVersion) -> u32 {
    version.manifest().get_history_serial()
}

#[derive(Default)]
pub(super) struct LostVersion {
    /// A version that a served one has contradicted. It stays, since later versions no longer show that.
    contradicted: Option<Arc<SavedVersion>>,
    number: Option<u64>,
}

impl LostVersion {
    /// Compares the `known` versions with those that both operators serve. A revoked key proves nothing.
    pub fn compare_versions<'a>(
        &mut self,
        trust: &Trust,
        known: impl Iterator<Item = &'a Arc<SavedVersion>> + Clone,
        served: impl Iterator<Item = &'a Arc<SavedVersion>> + Clone,
    ) {
        let served_serial = served.clone().map(|version| get_serial(version)).max();
        let is_binding =
            |version: &SavedVersion| Some(get_serial(version)) >= served_serial && !trust.is_revoked(version.signer());
        let mut known = known.filter(|version| is_binding(version));
        let is_contradicted =
            |version: &&Arc<SavedVersion>| served.clone().any(|other| other.manifest().contradicts(version.manifest()));
        self.contradicted.take_if(|version| !is_binding(version));
        self.contradicted = self.contradicted.take().or_else(|| known.clone().find(is_contradicted).cloned());
        let restored = known.find(|version| served_serial.is_some_and(|serial| serial < get_serial(version)));
        self.number = self.contradicted.as_ref().or(restored).map(|version| version.id().number);
    }

    /// Returns the number of the version, for as long as checks must be refused.
    pub fn get_number(&self) -> Option<u64> {
        self.number
    }

    /// Returns whether `version` is another one of the history that has contradicted itself, or of an earlier history.
    pub fn excludes_version(&self, version: &SavedVersion) -> bool {
        self.contradicted.as_deref().is_some_and(|lost| lost != version && get_serial(version) <= get_serial(lost))
    }
}
