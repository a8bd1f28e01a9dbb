//! The agent's part of its status document.

use blindlist_client::{DownloadFault, Protection, SlotCounters, StorageFault};
use serde::{Deserialize, Serialize};

/// A [`ClientStatus`](blindlist_client::ClientStatus) without `queued_lookups`, which shows the user's activity: every
/// local user can read the endpoint.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are those of ClientStatus")]
pub struct AgentReport {
    pub protection: Protection,
    pub list_age_seconds: Option<u64>,
    pub download_fault: Option<DownloadFault>,
    pub storage_fault: Option<StorageFault>,
    pub is_connected: bool,
    pub link_profile_serial: u32,
    pub stream_count: usize,
    pub queue_capacity: usize,
    pub operator_versions: [Option<u64>; 2],
    pub operator_key_serials: [Option<u64>; 2],
    pub filter_version: Option<u64>,
    pub needs_filter_file: bool,
    pub slots: SlotCounters,
    /// The number of the configuration generation.
    pub generation: u32,
    /// Present if the agent is a canary.
    pub canary: Option<CanaryReport>,
}

/// A canary's results so far.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CanaryReport {
    /// Checks of URLs that must be listed.
    pub listed: ResultCounts,
    /// Checks of URLs that must not be listed.
    pub unlisted: ResultCounts,
    /// Why a new client could download no current prefilter.
    #[serde(default)]
    pub source_fault: Option<DownloadFault>,
}

/// Canary checks by result.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names are the results")]
pub struct ResultCounts {
    pub correct: u64,
    pub wrong: u64,
    pub refused: u64,
}
