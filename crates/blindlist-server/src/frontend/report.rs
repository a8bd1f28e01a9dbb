//! What a frontend reports to its operator.

use blindlist_link::LinkCounters;
use blindlist_protocol::LinkProfile;
use blindlist_protocol::messages::control::VersionValidity;
use blindlist_runtime::Now;
use serde::{Deserialize, Serialize};

use super::requests::Slot;
use super::workers::Workers;
use super::{Frontend, MarginHistogram};
use crate::peer_traffic::{PeerTraffic, list_peer_traffic};

/// What became of the slots that a frontend answered.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct FrontendCounters {
    /// Slots that got a share.
    pub answered: u64,
    /// Those of `answered` whose request reached only the other member.
    pub adopted: u64,
    /// Slots that got a refusal.
    pub refused: u64,
    /// The slots of `refused` by reason.
    pub refusals: RefusalCounters,
    /// Authenticated frames that could not be decoded.
    pub malformed_frames: u64,
}

/// Refused slots, each under the first reason that applies. No reason depends on the contents of a slot's keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RefusalCounters {
    /// The slot named a version for which the frontend has no freshness lease.
    pub version_not_served: u64,
    /// The workers' answers disagreed.
    pub inconsistent: u64,
    /// Too few workers were usable.
    pub too_few_workers: u64,
    /// The answers did not arrive within `reply_timeout_ms`.
    pub timeout: u64,
}

impl FrontendCounters {
    pub(super) fn record_refusal(&mut self, slot: &Slot, workers: &Workers) {
        self.refused += 1;
        if !slot.is_served {
            self.refusals.version_not_served += 1;
        } else if workers.is_complete(&slot.answers) {
            self.refusals.inconsistent += 1;
        } else if workers.health.count_spare_workers() < 0 {
            self.refusals.too_few_workers += 1;
        } else {
            self.refusals.timeout += 1;
        }
    }
}

/// The directory that a frontend passes on to clients.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DirectorySummary {
    /// Its serial.
    pub serial: u32,
    /// The last Unix second at which it is valid.
    pub not_after: u64,
    /// Whether it lists the frontend's own group. Clients leave a group that is not listed.
    pub has_own_group: bool,
}

/// A version that a frontend lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServedVersion {
    /// The version number.
    pub number: u64,
    /// The remaining freshness lease.
    pub validity_ms: u32,
}

impl From<VersionValidity> for ServedVersion {
    fn from(validity: VersionValidity) -> Self {
        Self { number: validity.version.number, validity_ms: validity.validity_ms }
    }
}

/// A frontend's state for its operator. Real and dummy slots count alike, so nothing here depends on demand.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FrontendReport {
    /// The versions that the frontend serves, with the remaining freshness lease of each.
    pub versions: Vec<ServedVersion>,
    /// The Unix time at which the publisher issued the newest of `versions`.
    pub issue_time: Option<u64>,
    /// The directory that clients receive.
    pub directory: DirectorySummary,
    /// The link profile that the frontend has started with.
    pub link_profile: LinkProfile,
    /// The admitted clients. In a group that is not listed, joining ones do not count: clients with an old file pass through it.
    pub lease_count: usize,
    /// The open connections of clients without UDP. The process around the state machine sets it.
    pub stream_count: usize,
    /// Those of `lease_count` that have sent slots for a deadline and present the ticket of their lease, counted once a second, or ten times per tick.
    pub confirmed_lease_count: usize,
    /// The lowest of `versions` that one of those clients uses.
    // Required even if it is `None`, which permits a restart.
    #[serde(deserialize_with = "Option::deserialize")]
    pub oldest_used_version: Option<u64>,
    /// The most clients that the group admits.
    pub lease_capacity: u32,
    /// The usable workers beyond `k` in the weakest partition, or beyond those that a full pool needs. It is negative if
    /// every slot is refused.
    pub spare_shard_count: i64,
    /// Whether enough of the usable workers receive the frontend's datagrams and scan, apart from a short stall.
    pub has_answering_workers: bool,
    /// The node indices of the workers that are left out for wrong data.
    pub excluded_workers: Vec<usize>,
    /// The node indices of the workers that are silent, empty, late or left out.
    pub unusable_workers: Vec<usize>,
    /// How long before `reply_timeout_ms` the slots became decodable.
    pub deadline_margin: MarginHistogram,
    /// The bytes of the current download that have not arrived.
    pub lane_backlog_bytes: u64,
    /// Slots or probes whose answers disagreed, with too few spares to name the wrong one.
    pub inconsistent_slot_count: u64,
    /// Keys that went to a second worker of the pool because the first would not answer them in time.
    pub repeated_key_count: u64,
    /// Requests that were ignored because their session sent more than one in each tick.
    pub over_rate_request_count: u64,
    /// Requests that found no batch with room within the deadline, as when many arrive very late together. Their slots get no refusal.
    #[serde(default)]
    pub unscheduled_request_count: u64,
    /// The stores that were heard recently.
    pub responsive_store_count: usize,
    /// The node indices of the others.
    #[serde(default)]
    pub silent_stores: Vec<usize>,
    /// Slots and frames.
    pub counters: FrontendCounters,
    /// Batch ticks that were skipped because the process ran late.
    pub skipped_tick_count: u64,
    /// Dropped datagrams and handshakes on the operator's own links.
    pub links: LinkCounters,
    /// What each of those links has delivered.
    pub peer_traffic: Vec<PeerTraffic>,
    /// Dropped datagrams and handshakes on the public socket.
    pub client_links: LinkCounters,
}

impl Frontend {
    /// Returns the frontend's state.
    pub fn get_status(&self, now: Now) -> FrontendReport {
        FrontendReport {
            versions: self.versions.list_versions(now.time).validities.into_iter().map(ServedVersion::from).collect(),
            issue_time: self.versions.get_issue_time(now.time),
            directory: self.directories.summary,
            link_profile: self.keys.trust().link_profile().clone(),
            stream_count: 0,
            lease_count: match self.directories.summary.has_own_group {
                true => self.clients.leases.count_leases(),
                false => self.clients.phases.count_sessions(),
            },
            confirmed_lease_count: self.clients.confirmed_leases.lease_count,
            oldest_used_version: self.clients.confirmed_leases.oldest_version.map(u64::from),
            lease_capacity: self.lease_capacity,
            spare_shard_count: self.workers.health.count_spare_workers(),
            has_answering_workers: self.workers.health.has_answering_workers(),
            excluded_workers: self.workers.health.get_excluded_workers(),
            unusable_workers: self.workers.health.get_unusable_workers(),
            deadline_margin: self.deadline_margin,
            lane_backlog_bytes: self.versions.get_missing_size(),
            inconsistent_slot_count: self.workers.health.inconsistency_count,
            repeated_key_count: self.workers.get_repeated_key_count(),
            over_rate_request_count: self.clients.over_rate_count,
            unscheduled_request_count: self.clients.unscheduled_count,
            responsive_store_count: self.links.count_responsive_stores(now),
            silent_stores: self.links.list_silent_stores(now),
            counters: self.counters,
            skipped_tick_count: self.links.batch_schedule.get_skipped_tick_count(),
            links: *self.links.peers.get_counters(),
            peer_traffic: list_peer_traffic(&self.links.peers),
            client_links: *self.listener.get_counters(),
        }
    }
}
