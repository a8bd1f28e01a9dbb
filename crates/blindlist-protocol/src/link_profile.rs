//! The parameters that fix the sizes and times of all messages on a client link.

use std::time::Duration;

use blindlist_table::{Geometry, LEAF_LEVELS, MAX_DEPTH, MAX_STRIPE_COUNT, PrefilterFormat};
use serde::{Deserialize, Serialize};

use crate::error::check_range;
use crate::{ConfigError, DeploymentId, SlotFormat, SlotKind, TableLayout};

/// The largest UDP payload on a client link.
pub const CLIENT_DATAGRAM_SIZE: usize = 1200;

/// The sizes and times of a client link. No list version affects them.
///
/// The [profiles](crate::LinkProfiles) of one deployment differ only in their serial, tick, stripes and depth.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkProfile {
    /// The deployment that the profile belongs to.
    pub deployment: DeploymentId,
    /// Counts the profiles of the deployment from 0.
    pub serial: u32,
    /// What a slot asks for.
    pub slot_kind: SlotKind,
    /// The narrow tables among which consecutive slots rotate, or 1 if a slot holds whole records.
    pub stripe_count: u8,
    /// The depth of the largest table. Keys and shares of a smaller one are padded with zeros.
    pub max_depth: u32,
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
    /// The width of the prefilter's hash prefixes, if there is a prefilter.
    pub prefilter_bits: Option<u8>,
    /// How long a version may still be used after a newer one has been saved.
    pub freshness_ms: u32,
}

impl LinkProfile {
    /// Returns the `max_depth` for a table with `geometry`. It has one spare level, so the table can double within it.
    pub fn choose_max_depth(geometry: Geometry) -> u32 {
        MAX_DEPTH.min(geometry.depth() + 1)
    }

    /// Returns the values that can change, for a message.
    pub fn describe(&self) -> String {
        let Self { request_interval_ms, stripe_count, max_depth, .. } = self;
        format!("request_interval_ms {request_interval_ms}, stripe_count {stripe_count} and max_depth {max_depth}")
    }

    /// Returns the layout of a slot.
    pub fn get_slot_format(&self) -> SlotFormat {
        SlotFormat { kind: self.slot_kind, stripe_count: self.stripe_count, max_depth: self.max_depth }
    }

    /// Returns the largest table that the slots have room for.
    pub fn get_max_geometry(&self) -> Geometry {
        Geometry::with_depth(self.max_depth)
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

    /// Returns how long a client waits, without slots, for a group that drains to restart in another profile.
    pub fn get_move_timeout(&self) -> Duration {
        2 * (self.request_interval() + self.deadline())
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

    /// Returns the time in which two lanes should carry a table, so that clients can follow before its parent expires.
    pub fn get_max_table_transfer_time(&self) -> Duration {
        self.freshness() - self.get_follow_time().min(self.freshness() / 2)
    }

    /// Returns what the lanes of both operators carry to one client in a tick.
    pub(crate) fn count_lane_bytes_per_tick(&self) -> u64 {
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

    /// Returns the format of a new version's prefilter, or `None` if the deployment has no prefilter.
    pub fn get_prefilter_format(&self) -> Option<PrefilterFormat> {
        self.prefilter_bits.map(|prefix_bits| PrefilterFormat {
            prefix_bits,
            is_located: self.slot_kind == SlotKind::Located,
            is_typed: true,
        })
    }

    /// Checks every value.
    pub fn validate(&self) -> Result<(), ConfigError> {
        let stripe_count = self.stripe_count;
        if stripe_count != 1 && (stripe_count, self.slot_kind) != (MAX_STRIPE_COUNT, SlotKind::Located) {
            let message =
                format!("stripe_count is {stripe_count}; expected 1, or {MAX_STRIPE_COUNT} with located slots");
            return Err(ConfigError::Invalid(message));
        }
        check_range("max_depth", self.max_depth, LEAF_LEVELS..=MAX_DEPTH)?;
        check_range("request_interval_ms", self.request_interval_ms, 1..=600_000)?;
        check_range("slots_per_request", self.slots_per_request, 1..=4096)?;
        check_range("deadline_ms", self.deadline_ms, 1..=600_000)?;
        check_range("frontends_per_client", self.frontends_per_client, 1..=2)?;
        check_range("client_lane_bytes", self.client_lane_bytes, 128..=1 << 20)?;
        check_range("prefilter_bits", self.prefilter_bits.unwrap_or(40), 16..=56)?;
        check_range("freshness_ms", self.freshness_ms, 2 * self.request_interval_ms + self.deadline_ms..=u32::MAX)?;
        if self.slot_kind == SlotKind::Located && self.prefilter_bits.is_none() {
            return Err(ConfigError::Invalid("located slots need prefilter_bits; paired slots do not".into()));
        }
        Ok(())
    }

    /// Returns whether the slots can read a table with `layout`.
    pub fn can_read(&self, layout: TableLayout) -> bool {
        self.get_slot_format().can_read(layout)
    }

    /// Checks that the slots have room for the keys and shares of a table with `layout`.
    pub fn check_layout(&self, layout: TableLayout) -> Result<(), ConfigError> {
        if layout.geometry.depth() > self.max_depth {
            return Err(ConfigError::Invalid(format!(
                "max_records is {}; the link profile has max_depth {}, which allows {}; see --max-depth",
                layout.geometry.max_records(),
                self.max_depth,
                self.get_max_geometry().max_records()
            )));
        }
        if !layout.has_stripes(self.stripe_count) {
            let (actual, expected) = (layout.stripe_count, self.stripe_count);
            return Err(ConfigError::Invalid(format!("stripe_count is {actual}; the link profile has {expected}")));
        }
        Ok(())
    }

    /// Returns the lanes of one operator that a delta can count on. Only located slots have lanes as small as that needs.
    fn count_lanes_per_operator(&self) -> u64 {
        if self.slot_kind == SlotKind::Located { self.frontends_per_client.into() } else { 1 }
    }
}
