//! Simulated stores and publishers.

mod cluster;
mod publishing;
mod recovery;
