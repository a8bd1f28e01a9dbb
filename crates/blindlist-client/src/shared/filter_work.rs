//! The work that touches the prefilter or the store: applying files, saving, and planning checks again.
//!
//! It runs on the node's executor.

use std::mem;

use blindlist_protocol::SavedVersion;
use blindlist_runtime::{Now, lock};

use super::Shared;

impl Shared {
    /// Does all the work that the link thread has left in the queue's state.
    pub fn run_filter_work(&self, read_clock: impl Fn() -> Now) {
        let (files, directories, statements) = {
            let mut state = lock(&self.state);
            state.queue.run_deferred_work(read_clock().time);
            (
                mem::take(&mut state.filter_updates),
                mem::take(&mut state.unsaved_directories),
                mem::take(&mut state.unsaved_statements),
            )
        };
        let mut filter = lock(&self.view).get_filter().cloned();
        let previous_version = filter.as_ref().map(|filter| filter.version.clone());
        let has_change = !files.is_empty();
        if has_change {
            let expected_number = files.last().map(|file| file.get_version_number());
            // Checks use the previous prefilter meanwhile, and keep it if a delta fails.
            for file in files {
                filter = self.filters.apply_file(|| self.store.create_snapshot(None), filter.as_ref(), file).or(filter);
            }
            let mut state = lock(&self.state);
            let previous = lock(&self.view).replace_filter(filter.clone(), !state.filter_updates.is_empty());
            state.queue.unplan_queued_lookups();
            drop(state);
            drop(previous);
            self.update_protection(read_clock().time);
            // After a failed delta, the link thread must ask for a snapshot.
            if filter.as_ref().map(|filter| filter.version.id().number) != expected_number {
                self.link_thread.notify_thread();
            }
            self.filter_loader.notify_thread();
        }
        self.restart_checks(read_clock);
        statements.iter().for_each(|statement| self.store.save_key_statement(statement));
        if let Some(filter) =
            filter.filter(|filter| has_change && self.may_save(previous_version.as_deref(), &filter.version))
        {
            let fault = self.store.save_filter(&filter).err();
            self.set_faults(|faults| faults.storage = fault);
        }
        directories.iter().for_each(|(operator, directory)| self.store.save_directory(*operator, directory));
    }

    /// Returns false if another connection has saved a newer prefilter. One may replace its own `previous` by an older one.
    fn may_save(&self, previous: Option<&SavedVersion>, next: &SavedVersion) -> bool {
        self.store.get_saved_version().is_none_or(|saved| {
            previous.into_iter().chain([next]).any(|version| !saved.manifest().is_newer_than(version.manifest()))
        })
    }
}
