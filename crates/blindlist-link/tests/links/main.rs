//! Seeded tests of the public API over a simulated network.

mod client;
mod framing;
mod lane;
mod listener;
mod pacing;
mod peer;
mod support;
