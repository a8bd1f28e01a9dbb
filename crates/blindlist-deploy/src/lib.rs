//! Configuration files, keys, placement and restart safety. `docs/configuration.md` describes the files.

#![forbid(unsafe_code)]

pub mod config;
pub mod durable_file;
mod newest_version;
mod placement;
pub mod pool_size;
mod redundancy;
pub mod reports;
mod restart;
mod restore;
mod saved_versions;
pub mod site;

pub use newest_version::{confirm_newest_version, find_running_publisher};
pub use placement::{Host, Placement, matches_pattern};
pub use restart::RestartChecker;
pub use restore::{StoredHistory, create_restore_declaration};
pub use saved_versions::StoreDirectories;

/// Calls `operation` for each of `items` on a thread of its own, so that unresponsive peers cost one timeout in total.
pub fn map_in_parallel<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    operation: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| operation(item))).collect();
        threads
            .into_iter()
            .map(|thread| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    })
}
