//! Seeded tests of the public API over a simulated network.

mod client;
mod framing;
mod lane;
mod listener;
mod peer;
mod support;
