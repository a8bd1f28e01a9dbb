//! A cluster directory with the keys of all three parties, and control of its processes, for tests and benchmarks.

#![forbid(unsafe_code)]

mod cluster;
mod error;
mod generate;
mod layout;
mod ports;
mod status;
pub mod synthetic;

pub use blindlist_deploy::config::LOOPBACK_DATAGRAM_SIZE;
pub use cluster::{LocalCluster, Resize};
pub use error::ClusterError;
pub use generate::{ClusterOptions, InitialList};
pub use ports::find_free_ports;
pub use status::{ClusterStatus, ProcessStatus};
