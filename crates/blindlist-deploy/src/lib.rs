//! Configuration files, keys, placement and restart safety. `docs/configuration.md` describes the files.

#![forbid(unsafe_code)]

pub mod config;
pub mod durable_file;
pub mod placement;
pub mod reports;
mod restart;
mod saved_versions;
pub mod site;

pub use placement::{Host, Placement, matches_pattern};
pub use restart::RestartChecker;
pub use saved_versions::StoreDirectories;
