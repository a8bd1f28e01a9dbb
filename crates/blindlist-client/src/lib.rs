//! Client library for private blocklist lookups.
//!
//! A [`Client`] holds constant-rate links to both operators for as long as it lives, so start it at boot and not
//! when a link is to be checked. Every result is exact for one named version of the list, or an explicit refusal.
//!
//! ```no_run
//! use blindlist_client::{CallerId, CheckResult, Client, ClientConfig, ClientOptions};
//!
//! # fn check(config: &ClientConfig) -> Result<(), blindlist_client::StartError> {
//! let options = ClientOptions {
//!     state_directory: Some("profile/blindlist".into()),
//!     filter_sources: vec!["https://filters.example/blindlist".into()],
//!     ..ClientOptions::default()
//! };
//! let client = Client::start(config, options)?;
//! // This blocks. A UI thread calls `Checker::submit_check` instead.
//! match client.check_url(CallerId(0), "https://example.com/login") {
//!     CheckResult::Listed { matches, .. } => println!("listed as {}", matches[0].threat_type),
//!     CheckResult::NotListed { version } => println!("not listed in version {version}"),
//!     CheckResult::Refused { reason, .. } => println!("no answer: {reason}"),
//! }
//! # Ok(())
//! # }
//! ```
//!
//! A program with its own event loop drives a [`ClientNode`] instead, runs a [`FilterLoader`], and submits checks
//! through its [`Checker`].

#![forbid(unsafe_code)]
#![cfg_attr(not(feature = "system"), allow(dead_code, reason = "only `system` has threads and files"))]

mod answered_version;
mod checker;
mod config;
mod directories;
mod keys;
mod loader;
mod node;
mod operator_link;
mod options;
mod prefilter;
mod profiles;
mod protection;
mod queue;
mod result;
mod shared;
mod silence;
mod slots;
mod status;
mod stripe_health;
#[cfg(feature = "system")]
mod system;
#[cfg(test)]
mod test_deployment;
mod versions;
mod view;
mod without_links;

pub use blindlist_protocol::ClientConfig;
#[cfg(feature = "system")]
pub use blindlist_runtime::read_clock;
pub use blindlist_table::ThreatType;
pub use checker::Checker;
pub use config::VerifiedConfig;
pub use loader::{FilterLoader, is_url};
pub use node::ClientNode;
pub use options::ClientOptions;
pub use prefilter::{
    DiskFetcher, DownloadError, DownloadFault, FetchRequest, FetchResponse, Fetcher, SharedFilters, StorageFault,
    VerifiedFilterFile,
};
pub use protection::{Protection, ProtectionCause, ProtectionSink};
pub use result::{
    CallerId, CheckEvent, CheckProgress, CheckReport, CheckResult, CheckStatus, CheckUpdate, Decision, EventSink,
    Match, Refusal, RefusalCode, Suspicion,
};
pub use slots::SlotCounters;
pub use status::ClientStatus;
#[cfg(feature = "system")]
pub use system::{CheckBatch, Client, StartError, SystemFetcher};
