//! Which files a publisher imports after a takeover, and when a standby takes over for one.
//!
//! A leader *inherits* a file that precedes its term, unless its host has had the imported file before that one. It
//! cannot tell such a file from an old copy, so it only saves the file's digest. A standby whose host has had the
//! imported file, and then one with that digest, takes over and imports it.

use std::collections::BTreeMap;

use blindlist_runtime::lock;

use super::{FeedWatcher, LocalState, Snapshot};
use crate::catalog::Catalog;
use crate::feed_files::{FeedFile, SETTINGS_FILE_NAME};
use crate::feed_state::{FileDigest, ImportStamp};
use crate::{EditContext, Failure, Update};

/// Returns the stamp of the last import of `name`, which is a feed or the settings.
fn get_stamp(catalog: &Catalog, name: &str) -> Option<ImportStamp> {
    let settings_stamp = Some(catalog.settings.stamp).filter(|_| name == SETTINGS_FILE_NAME);
    settings_stamp.or(catalog.feeds.get(name).map(|feed| feed.stamp)).or(catalog.removed_feeds.get(name).copied())
}

impl FeedWatcher {
    /// Returns the other publisher that has imported `name` last, if this one has inherited `file`. For a new name,
    /// that is the publisher of any feed.
    pub(super) fn find_predecessor(
        &self,
        local: &LocalState,
        catalog: &Catalog,
        name: &str,
        file: &FeedFile,
    ) -> Option<u64> {
        local.initial_files.iter().flatten().find(|initial| *initial == file)?;
        let stamp = get_stamp(catalog, name);
        if self.directory.history.follows_import(name, file, &stamp.unwrap_or_default()) {
            return None;
        }
        match stamp.filter(|stamp| name != SETTINGS_FILE_NAME || stamp.publisher_id.is_some()) {
            Some(stamp) => self.directory.get_other_publisher(&stamp),
            None => catalog.feeds.values().find_map(|feed| self.directory.get_other_publisher(&feed.stamp)),
        }
    }

    /// Returns the digest of each inherited file that differs from the imported one.
    pub(super) fn list_inherited_files(&self, local: &LocalState, snapshot: &Snapshot) -> BTreeMap<String, FileDigest> {
        let catalog = &snapshot.catalog;
        let find_digest = |(name, file): (&str, &FeedFile)| {
            self.find_predecessor(local, catalog, name, file)?;
            let digest = self.directory.history.get_digest(name, file)?;
            let is_imported = get_stamp(catalog, name).is_some_and(|stamp| stamp.file_digest == Some(digest));
            let is_ignored = catalog.feeds.get(name).is_some_and(|feed| feed.is_rolled_back);
            (!is_imported && !is_ignored).then(|| (name.to_owned(), digest))
        };
        snapshot.listing.iter_files().filter_map(find_digest).collect()
    }

    /// Makes a standby the leader, if it would import a file that the leader has inherited.
    pub(super) fn take_over_inherited_files(
        &self,
        Snapshot { catalog, listing, .. }: &Snapshot,
    ) -> Result<(), Failure> {
        let (history, inherited) = (&self.directory.history, &catalog.inherited_files);
        let is_successor = |(name, file): (&str, &FeedFile)| {
            let stamp = get_stamp(catalog, name).unwrap_or_default();
            // The importer also applies a revert, as it would have done without the takeover.
            let is_importer = stamp.publisher_id.is_some() && self.directory.get_other_publisher(&stamp).is_none();
            history.get_digest(name, file).is_some_and(|digest| inherited.get(name) == Some(&digest))
                && (history.follows_import(name, file, &stamp)
                    || is_importer && history.has_replaced_import(name, &stamp))
        };
        // Two standbys would otherwise depose each other for as long as the import takes.
        let mut taken_files = lock(&self.taken_files);
        taken_files.take_if(|files| files != inherited);
        if taken_files.is_none() && !catalog.is_frozen && listing.iter_files().any(is_successor) {
            tracing::info!("taking over: the leader cannot tell {:?} from old copies", inherited.keys());
            self.take_over()?;
            *taken_files = Some(inherited.clone());
        }
        Ok(())
    }

    /// Any write makes a standby the leader.
    pub(super) fn take_over(&self) -> Result<(), Failure> {
        self.editor.edit_list(EditContext::default(), |_| Ok((Update::default(), ()))).map(drop)
    }
}
