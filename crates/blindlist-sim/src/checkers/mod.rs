//! One checker per promise. Each judges the system by what clients, disks and the network show.

mod answers;
mod durability;
mod liveness;
mod overload;
mod privacy;
mod provisional;
mod traffic;

use std::collections::BTreeMap;
use std::fmt;

use blindlist_runtime::Time;

pub(crate) use self::answers::{VersionOrderChecker, check_answer, check_freshness, check_listed_validity};
pub(crate) use self::durability::{check_durable_copies, check_stored_history, list_durable_copies};
pub(crate) use self::liveness::{check_no_refusal, count_failed_slots, list_unrecovered_hosts};
pub(crate) use self::overload::check_queues;
pub(crate) use self::privacy::PrivacyChecker;
pub use self::privacy::Trace;
pub(crate) use self::provisional::check_provisional_results;
pub(crate) use self::traffic::TrafficChecker;

/// What a checker protects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// P1: nothing observable depends on the checked sites or on activity.
    Privacy,
    /// P2: an answer is exact for the version that it names.
    ExactAnswers,
    /// P3: saved versions survive.
    Durability,
    /// P4: no answer is from a version whose successor was saved longer ago than the freshness bound.
    Freshness,
    /// P5: every running process sends the same count and bytes on each link in every tick.
    ConstantTraffic,
    /// P6: every check ends with one result in bounded time, and queues are bounded.
    Overload,
    /// Tolerated faults cause no refusal, and the system recovers from all others by itself.
    Liveness,
}

/// A broken promise.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{promise:?} violated at {:.3} s: {message}", time.0 as f64 / 1e9)]
pub struct Violation {
    /// The promise.
    pub promise: Promise,
    /// The simulation's time when the checker noticed.
    pub time: Time,
    /// The evidence.
    pub message: String,
}

/// Named counts of what was exercised and checked.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Statistics(BTreeMap<String, u64>);

impl Statistics {
    /// Returns the count `name`, which is 0 if it was never added to.
    pub fn get_count(&self, name: &str) -> u64 {
        self.0.get(name).copied().unwrap_or(0)
    }

    /// Adds every count of `other`.
    pub(crate) fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(name, &count)| self.add_count(name, count));
    }

    /// Adds `count`, or keeps the larger value if `name` starts with `max `.
    pub(crate) fn add_count(&mut self, name: &str, count: u64) {
        match self.0.get_mut(name) {
            Some(total) if name.starts_with("max ") => *total = count.max(*total),
            Some(total) => *total += count,
            None => _ = self.0.insert(name.to_owned(), count),
        }
    }
}

impl fmt::Display for Statistics {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(name, count)| writeln!(formatter, "{count:>14}  {name}"))
    }
}
