//! The local APIs of the processes, and the agent's configuration file. `docs/agent.md` and `docs/feeds.md`
//! describe the APIs.

#![forbid(unsafe_code)]

pub mod agent_api;
pub mod agent_report;
pub mod config;
pub mod error;
pub mod local_socket;
pub mod management;
mod process_name;
#[cfg(feature = "publisher")]
pub mod publisher_api;

pub use error::ApiError;
pub use process_name::ProcessName;
