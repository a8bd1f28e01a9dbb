//! Workload generation, replay, load generation and history verification. `docs/workloads.md` is the manual.

#![forbid(unsafe_code)]

mod clock;
mod error;
mod history;
mod limits;
mod load;
mod measurement;
mod options;
mod outputs;
mod replay;
mod runner;
mod sessions;
pub mod synthetic;
mod updater;
mod verify;
pub mod workload;

pub use error::LoadError;
pub use history::Milliseconds;
pub use limits::{Limits, Verdict};
pub use load::{LoadOptions, LoadSummary, MergeOptions, merge_load_records, run_load};
pub use measurement::Measurement;
pub use options::RunOptions;
pub use replay::{CheckSpec, ReplayOptions, ReplaySummary, run_replay};
pub use verify::{ExportFunction, Occurrences, Verification, VerifyOptions, Violation, export_version, verify_history};
