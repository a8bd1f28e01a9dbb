//! The parameters that clients and both operators must share.

use std::time::Duration;

use blindlist_table::{CELLS_PER_ROW, Geometry, PrefilterFormat};
use serde::{Deserialize, Serialize};

use crate::error::check_range;
use crate::{ConfigError, Delegated, Manifest, Signable, SlotFormat, SlotKind, encode};

/// The largest UDP payload on a client link.
pub const CLIENT_DATAGRAM_SIZE: usize = 1200;

/// A configuration generation. Its values change only by serving a second generation beside the first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Generation {
    /// Counts the generations of one publisher from 1.
    pub number: u32,
    /// Identifies the row width and the kind of slot: [`Generation::PAIRED_SUITE`] or [`Generation::LOCATED_SUITE`].
    pub suite: u8,
    /// Fixes the table geometry, and so every message size.
    pub max_records: u64,
    /// The tick of a client link: one request to each frontend, and one response from it.
    pub request_interval_ms: u32,
    /// The slots, real or dummy, in every request.
    pub slots_per_request: u16,
    /// A slot is on time if the client has verified it this long after sending it.
    pub deadline_ms: u32,
    /// The size of a frontend group. A client sends every request to all members of its group.
    pub frontends_per_client: u8,
    /// The room for manifests, prefilter deltas and directories in every response.
    pub client_lane_bytes: u32,
    /// The width of the prefilter's hash prefixes, if the publisher maintains a prefilter.
    pub prefilter_bits: Option<u8>,
    /// How long a version may still be used after a newer one has been saved.
    pub freshness_ms: u32,
    /// The publisher issues a version at this interval even if nothing changed.
    pub publish_interval_ms: u32,
    /// The least time between two versions. A longer series is also limited to the rate that clients can follow.
    pub min_version_interval_ms: u32,
}

impl Signable for Generation {
    const CONTEXT: &'static str = "blindlist generation v1";
}

impl Generation {
    /// The suite of [`SlotKind::Paired`]. Suite 1 has rows of four 256-byte records and DPF leaves of 1,024 rows; a build
    /// with 2 or 8 records per row has that number.
    pub const PAIRED_SUITE: u8 = if CELLS_PER_ROW == 4 { 1 } else { CELLS_PER_ROW as u8 };
    /// The suite of [`SlotKind::Located`], with the same table.
    pub const LOCATED_SUITE: u8 = 16 + Self::PAIRED_SUITE;

    /// Returns what a slot asks for.
    pub fn get_slot_kind(&self) -> SlotKind {
        if self.suite == Self::LOCATED_SUITE { SlotKind::Located } else { SlotKind::Paired }
    }

    /// Checks every value and returns the layout of a slot.
    pub fn get_slot_format(&self) -> Result<SlotFormat, ConfigError> {
        Ok(SlotFormat { kind: self.get_slot_kind(), geometry: self.validate()? })
    }

    /// Returns how long after the first member of each group a client sends to the second.
    ///
    /// One burst of loss would otherwise take all four requests, or all responses.
    pub fn get_member_stagger(&self) -> Duration {
        (self.deadline() / 20).min(self.request_interval() / 8) * u32::from(self.frontends_per_client > 1)
    }

    /// Returns whether each response is due before the next request.
    pub fn has_long_tick(&self) -> bool {
        self.request_interval_ms > self.deadline_ms
    }

    /// Returns `request_interval_ms` as a duration.
    pub fn request_interval(&self) -> Duration {
        Duration::from_millis(self.request_interval_ms.into())
    }

    /// Returns `deadline_ms` as a duration.
    pub fn deadline(&self) -> Duration {
        Duration::from_millis(self.deadline_ms.into())
    }

    /// Returns `freshness_ms` as a duration.
    pub fn freshness(&self) -> Duration {
        Duration::from_millis(self.freshness_ms.into())
    }

    /// Returns the slots that a response has room for.
    ///
    /// If a late slot can still be on time a tick later, that is an eighth more than a request, so that a backlog drains.
    pub fn get_response_slot_count(&self) -> usize {
        let slot_count = usize::from(self.slots_per_request);
        slot_count + if self.request_interval_ms < self.deadline_ms { slot_count.div_ceil(8) } else { 0 }
    }

    /// Returns how long a slot lease outlives the last request of its client.
    pub fn get_lease_timeout(&self) -> Duration {
        (4 * self.request_interval()).max(Duration::from_secs(10))
    }

    /// Returns how long clients may use a version after its successor is listed.
    ///
    /// A client may keep it for four ticks, so that its checks finish or its lanes carry the delta.
    pub fn get_follow_time(&self) -> Duration {
        5 * self.request_interval()
    }

    /// Returns how long clients may use the previous table after the version `signed`, which replaces it, is listed.
    ///
    /// Nothing but the end of that table makes them leave the lanes, which may need more than four ticks for the delta.
    pub fn get_table_follow_time(&self, signed: &Delegated<Manifest>) -> Duration {
        let delta_size = signed.get_unverified().filter.map(|filter| filter.delta_size);
        let lane_size = delta_size.filter(|&size| size <= self.get_max_lane_delta_size());
        let lane_size = lane_size.map_or(0, |size| size + encode(signed).len() as u64);
        let tick_count = lane_size.div_ceil(self.count_lane_bytes_per_tick()) as u32;
        self.get_follow_time().max((tick_count + 1) * self.request_interval())
    }

    /// Returns what the lanes of both operators carry to one client in a tick.
    fn count_lane_bytes_per_tick(&self) -> u64 {
        2 * self.count_lanes_per_operator() * u64::from(self.client_lane_bytes)
    }

    /// Returns a remaining validity as the receiver may count it: at most `freshness_ms`, less 0.4% for clock drift.
    pub fn discount_validity(&self, validity_ms: u32) -> Duration {
        Duration::from_millis(validity_ms.min(self.freshness_ms).into()) * 255 / 256
    }

    /// Returns the size of the largest prefilter delta that clients fetch through their lanes.
    ///
    /// It is what the lanes of both operators carry in a quarter of the freshness bound, and at most 1 MiB. That leaves
    /// another quarter for the listing, the manifest and lost datagrams before the next scheduled version.
    pub fn get_max_lane_delta_size(&self) -> u64 {
        let tick_count = (self.freshness_ms / 4 / self.request_interval_ms).max(1);
        (self.count_lane_bytes_per_tick() * u64::from(tick_count)).min(1 << 20)
    }

    /// Returns the format of the prefilter, or `None` if the generation has no prefilter.
    pub fn get_prefilter_format(&self) -> Option<PrefilterFormat> {
        self.prefilter_bits
            .map(|prefix_bits| PrefilterFormat { prefix_bits, is_located: self.get_slot_kind() == SlotKind::Located })
    }

    /// Checks every value and returns the table geometry.
    pub fn validate(&self) -> Result<Geometry, ConfigError> {
        self.check_suite()?;
        check_range("request_interval_ms", self.request_interval_ms, 1..=600_000)?;
        check_range("slots_per_request", self.slots_per_request, 1..=4096)?;
        check_range("deadline_ms", self.deadline_ms, 1..=600_000)?;
        check_range("frontends_per_client", self.frontends_per_client, 1..=2)?;
        check_range("client_lane_bytes", self.client_lane_bytes, 128..=1 << 20)?;
        check_range("prefilter_bits", self.prefilter_bits.unwrap_or(40), 16..=56)?;
        check_range("freshness_ms", self.freshness_ms, 2 * self.request_interval_ms + self.deadline_ms..=u32::MAX)?;
        check_range("publish_interval_ms", self.publish_interval_ms, self.min_version_interval_ms.max(1)..=u32::MAX)?;
        Geometry::new(self.max_records).map_err(ConfigError::from_cause)
    }

    /// Returns the lanes of one operator that a delta can count on. Only located slots have lanes as small as that needs.
    fn count_lanes_per_operator(&self) -> u64 {
        if self.get_slot_kind() == SlotKind::Located { self.frontends_per_client.into() } else { 1 }
    }

    fn check_suite(&self) -> Result<(), ConfigError> {
        let (suite, paired, located) = (self.suite, Self::PAIRED_SUITE, Self::LOCATED_SUITE);
        if suite != paired && suite != located {
            return Err(ConfigError::Invalid(format!("suite is {suite}; expected {paired} or {located}")));
        }
        if suite == located && (self.prefilter_bits.is_none() || self.frontends_per_client != 2) {
            let message =
                format!("suite {located} needs prefilter_bits and frontends_per_client = 2; suite {paired} does not");
            return Err(ConfigError::Invalid(message));
        }
        Ok(())
    }
}
