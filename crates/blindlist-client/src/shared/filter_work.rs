//! The work that touches the prefilter or the store: applying files, saving, and planning checks again.
//!
//! It runs on the node's executor.

use std::mem;

use blindlist_runtime::{Now, lock};

use super::ClientState;

impl ClientState {
    /// Does all the work that the link thread has left in the queue's state.
    pub fn run_filter_work(&self, read_clock: impl Fn() -> Now) {
        let (files, statements) = {
            let mut state = lock(&self.state);
            state.queue.run_deferred_work(read_clock().time);
            (mem::take(&mut state.filter_updates), mem::take(&mut state.unsaved_statements))
        };
        let mut filter = lock(&self.view).get_filter().cloned();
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
        if let Some(filter) = filter.filter(|_| has_change) {
            let fault = self.store.save_filter(&filter).err();
            self.set_faults(|faults| faults.storage = fault);
        }
    }
}
