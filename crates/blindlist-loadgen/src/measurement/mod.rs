//! What a run measures: the results of its checks, and samples of its sessions' counters.

mod counts;
mod monitor;
mod sample;
mod statistics;
mod submitter;

pub use self::counts::Measurement;
pub(crate) use self::counts::RunCounts;
pub(crate) use self::monitor::Monitor;
pub(crate) use self::sample::Sample;
pub(crate) use self::statistics::CheckOutcome;
pub(crate) use self::submitter::{Check, CheckStream, Submitter};
