//! Runs [`Node`](crate::Node)s on virtual time, with a network, disks and jobs that fail as one seed decides.
//!
//! The network, and each host's node, jobs and disk, draw from separate random streams. Two runs of one seed that
//! differ only in what a node computes therefore see the same delays and losses.

mod clock;
mod disk;
mod faults;
mod host;
mod network;
mod world;

use std::ops::RangeInclusive;
use std::time::Duration;

pub use disk::{DiskImage, SimulatedDisk};
pub use host::{Crash, HostContext, HostState};
pub use network::{HostId, NetworkConditions, SentDatagrams};
pub use world::World;

use crate::Random;

/// The wall clock of every host at the start of a simulation: 2027-01-15.
pub const START_UNIX_SECONDS: u64 = 1_800_000_000;

/// Returns a uniform duration in `range`.
pub fn draw_duration(random: &mut dyn Random, range: &RangeInclusive<Duration>) -> Duration {
    let width = range.end().saturating_sub(*range.start());
    *range.start() + Duration::from_nanos(random.next_below(width.as_nanos() as u64 + 1))
}

/// Returns `true` with `probability`.
pub fn draw_bool(random: &mut dyn Random, probability: f64) -> bool {
    probability > 0.0 && (random.next_u64() as f64) <= probability * u64::MAX as f64
}
