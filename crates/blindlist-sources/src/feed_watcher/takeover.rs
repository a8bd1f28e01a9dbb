//! Which files a publisher imports after a takeover, and when a standby takes over for one.
//!
//! Neither contents nor times order the files of two hosts: `B` may precede or follow `A` in `A, B, A`. So a publisher
//! imports a file only if it has arrived during its own term, or if the last import of that name is its own too. Any
//! other file is *inherited*, and changes nothing.
//!
//! The last *importer* of a name therefore stays responsible for it as a standby, and takes over when its file changes.
//! A leader relieves it by importing the same entries, or a file of its own term.

use std::time::Duration;

use blindlist_runtime::lock;

use super::{FeedWatcher, LocalState, Snapshot};
use crate::catalog::Catalog;
use crate::feed_files::{DirectoryListing, FeedFile};
use crate::{EditContext, Failure, Update};

impl LocalState {
    /// Sets the `initial_names` of `listing`. For a standby those are all.
    pub(super) fn mark_initial_files(&mut self, listing: &mut DirectoryListing) {
        let term_start = self.term_start.unwrap_or(Duration::MAX);
        let mark_file = |(name, file): (&str, &FeedFile)| {
            if file.is_older_than(term_start) {
                self.initial_files.insert(name.to_owned(), file.clone());
            }
            self.initial_files.get(name)?.has_same_data(file).then(|| name.to_owned())
        };
        listing.initial_names = listing.iter_files().filter_map(mark_file).collect();
    }
}

impl FeedWatcher {
    /// Returns the publisher of the last import of `name`. Without one it is that of any feed, and preferably another.
    fn find_importer(&self, catalog: &Catalog, name: &str) -> Option<u64> {
        let importers = catalog.feeds.values().filter_map(|feed| feed.stamp.publisher_id);
        catalog.get_stamp(name).publisher_id.or(importers.max_by_key(|id| *id != self.directory.publisher_id))
    }

    /// Returns the importer of `name`, if this publisher has inherited its file.
    pub(super) fn find_predecessor(&self, Snapshot { catalog, listing, .. }: &Snapshot, name: &str) -> Option<u64> {
        self.find_importer(catalog, name)
            .filter(|id| *id != self.directory.publisher_id && listing.initial_names.contains(name))
    }

    /// Returns whether this publisher is the importer of a feed with a `url`.
    pub(super) fn is_download_importer(&self, catalog: &Catalog) -> bool {
        let own_id = Some(self.directory.publisher_id);
        catalog.feeds.values().any(|feed| feed.url_digest.is_some() && feed.stamp.publisher_id == own_id)
    }

    /// Makes a standby the leader, if it is the importer of a file that has changed. A file that it has polled as the
    /// leader does not count, so one that is refused moves the leadership only once.
    pub(super) fn take_over_changed_files(&self, Snapshot { catalog, listing, .. }: &Snapshot) -> Result<(), Failure> {
        let is_changed = |(name, file): &(&str, &FeedFile)| {
            self.find_importer(catalog, name) == Some(self.directory.publisher_id)
                && catalog.get_stamp(name).file_identity != file.identity
                && !catalog.feeds.get(*name).is_some_and(|feed| feed.is_rolled_back)
                && !lock(&self.polled_files).contains(file)
        };
        let Some((name, _)) = listing.iter_files().find(is_changed).filter(|_| !catalog.is_frozen) else {
            return Ok(());
        };
        tracing::info!("taking over: {name:?} has changed, and the leader has not imported it");
        self.take_over()
    }

    /// Any write makes a standby the leader.
    pub(super) fn take_over(&self) -> Result<(), Failure> {
        self.editor.edit_list(EditContext::default(), |_| Ok((Update::default(), ()))).map(drop)
    }
}
