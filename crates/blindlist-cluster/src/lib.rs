//! Configuration files, the cluster launcher and clients of the local APIs.
//!
//! `docs/configuration.md` describes the files and the APIs.

mod cluster;
pub mod config;
pub mod durable_file;
mod generate;
mod layout;
mod placement;
mod ports;
pub mod publisher_api;
mod restart;
mod saved_versions;
pub mod site;
mod status;
pub mod synthetic;

use blindlist_api::error;
pub use blindlist_api::{
    ClusterError, OWNER_VARIABLE, ProcessIdentity, ProcessName, ProcessState, agent_api, local_socket, management,
};
pub use cluster::LocalCluster;
pub use generate::{ClusterOptions, InitialList, LOOPBACK_DATAGRAM_SIZE};
pub use placement::{Host, Placement, matches_pattern};
pub use ports::find_free_ports;
pub use restart::RestartChecker;
pub use saved_versions::StoreDirectories;
pub use status::{ClusterStatus, ProcessStatus};
