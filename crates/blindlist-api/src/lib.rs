//! The local APIs of the processes, and the agent's configuration file. `docs/configuration.md` describes them.

pub mod agent_api;
pub mod config;
pub mod error;
pub mod local_socket;
pub mod management;
pub mod process;
mod process_name;

pub use error::ClusterError;
pub use process::{OWNER_VARIABLE, ProcessIdentity, ProcessState};
pub use process_name::ProcessName;
