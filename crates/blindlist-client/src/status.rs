//! What a client reports about itself.

use serde::{Deserialize, Serialize};

use crate::{DownloadFault, Protection, SlotCounters, StorageFault};

/// A client's state. `queued_lookups` and `pending_details` depend on the user's activity and must stay on the device.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClientStatus {
    /// What the client can do for its user. The other fields are its details.
    pub protection: Protection,
    /// The version that checks are answered from, if there is a fresh one.
    pub version: Option<u64>,
    /// The Unix time at which the publisher issued the version that slots name, or else the prefilter's.
    pub issue_time: Option<u64>,
    /// The time since `issue_time`, by the wall clocks. It grows while an operator holds back new versions.
    pub list_age_seconds: Option<u64>,
    /// Whether every frontend of the client's groups has admitted it and is responding.
    pub is_connected: bool,
    /// The serial of the links' profile. It is 0 until the deployment has changed its tick, stripes or depth.
    pub link_profile_serial: u32,
    /// The tick of that profile, or 0 without links.
    pub tick_ms: u32,
    /// The frontends that the client reaches by a stream, because UDP is not answered.
    pub stream_count: usize,
    /// The lookups that wait for a slot.
    pub queued_lookups: usize,
    /// The listed records whose detail needs further striped slots.
    pub pending_details: usize,
    /// The most lookups that may wait.
    pub queue_capacity: usize,
    /// The newest version that both operators serve.
    pub served_version: Option<u64>,
    /// The newest version that each operator says it serves. It is not verified.
    #[serde(default)]
    pub operator_versions: [Option<u64>; 2],
    /// The sum of the serials of the key statements that each operator announces. It is not verified.
    #[serde(default)]
    pub operator_key_serials: [Option<u64>; 2],
    /// The version of the prefilter.
    pub filter_version: Option<u64>,
    /// Whether the lane cannot bring the prefilter up to date, so that the client downloads static files.
    pub needs_filter_file: bool,
    /// Why the last attempt at a needed download has failed.
    pub download_fault: Option<DownloadFault>,
    /// Why the state directory is not written.
    pub storage_fault: Option<StorageFault>,
    /// What became of the slots, real and dummy.
    pub slots: SlotCounters,
}
