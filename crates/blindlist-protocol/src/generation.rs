//! The parameters with which a deployment was created.

use blindlist_table::{CELLS_PER_ROW, Geometry, MAX_DEPTH, MAX_STRIPE_COUNT};
use serde::{Deserialize, Serialize};

use crate::error::check_range;
use crate::{ConfigError, LinkProfile, Signable, SlotKind, TableLayout};

/// The initial parameters of a deployment. They never change: a manifest states the present [`TableLayout`], and a
/// [`LinkProfile`] the present message sizes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Generation {
    /// It is 1, unless a release before 0.3.0 has moved the list from another deployment.
    pub number: u32,
    /// Identifies the row width and the kind of slot: [`Generation::PAIRED_SUITE`], [`Generation::LOCATED_SUITE`] or
    /// [`Generation::STRIPED_SUITE`].
    pub suite: u8,
    /// The capacity of the first table.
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
    /// The suite of located slots that rotate among four stripes.
    pub const STRIPED_SUITE: u8 = 32 + Self::PAIRED_SUITE;

    /// Returns the stripes of the first table.
    pub fn get_stripe_count(&self) -> u8 {
        if self.suite == Self::STRIPED_SUITE { MAX_STRIPE_COUNT } else { 1 }
    }

    /// Returns what a slot asks for.
    pub fn get_slot_kind(&self) -> SlotKind {
        if self.suite == Self::PAIRED_SUITE { SlotKind::Paired } else { SlotKind::Located }
    }

    /// Returns the layout of the first version, and of every manifest that states none.
    pub fn get_initial_layout(&self) -> Result<TableLayout, ConfigError> {
        Ok(TableLayout {
            geometry: Geometry::new(self.max_records).map_err(ConfigError::from_cause)?,
            stripe_count: self.get_stripe_count(),
        })
    }

    /// Returns the link profile with serial 0.
    pub fn create_link_profile(&self) -> LinkProfile {
        LinkProfile {
            deployment: self.compute_digest(),
            serial: 0,
            slot_kind: self.get_slot_kind(),
            stripe_count: self.get_stripe_count(),
            max_depth: Geometry::new(self.max_records).map_or(MAX_DEPTH, LinkProfile::choose_max_depth),
            request_interval_ms: self.request_interval_ms,
            slots_per_request: self.slots_per_request,
            deadline_ms: self.deadline_ms,
            frontends_per_client: self.frontends_per_client,
            client_lane_bytes: self.client_lane_bytes,
            prefilter_bits: self.prefilter_bits,
            freshness_ms: self.freshness_ms,
        }
    }

    /// Returns the parameters of a deployment that would start with the tick and the stripes of `link_profile`.
    pub fn with_link_profile(&self, link_profile: &LinkProfile) -> Self {
        let suite = match (link_profile.slot_kind, link_profile.stripe_count) {
            (SlotKind::Paired, _) => Self::PAIRED_SUITE,
            (SlotKind::Located, MAX_STRIPE_COUNT) => Self::STRIPED_SUITE,
            (SlotKind::Located, _) => Self::LOCATED_SUITE,
        };
        Self { suite, request_interval_ms: link_profile.request_interval_ms, ..self.clone() }
    }

    /// Checks that `link_profile` is valid and keeps the values that are fixed for the deployment's life.
    pub fn check_link_profile(&self, link_profile: &LinkProfile) -> Result<(), ConfigError> {
        link_profile.validate()?;
        let initial = self.create_link_profile();
        let LinkProfile { serial, request_interval_ms, stripe_count, max_depth, .. } = *link_profile;
        check_range("max_depth", max_depth, initial.max_depth..=MAX_DEPTH)?;
        // New links start in the first profile, and only a long tick has them join before they query.
        let ticks = if initial.has_long_tick() { self.deadline_ms + 1..=u32::MAX } else { 1..=self.deadline_ms };
        check_range("request_interval_ms, which stays on its side of deadline_ms,", request_interval_ms, ticks)?;
        if *link_profile != (LinkProfile { serial, request_interval_ms, stripe_count, max_depth, ..initial }) {
            let message = "a link profile differs from the first in more than its tick, stripe_count and max_depth";
            return Err(ConfigError::Invalid(message.into()));
        }
        Ok(())
    }

    /// Checks every value and returns the geometry of the first table.
    pub fn validate(&self) -> Result<Geometry, ConfigError> {
        let suites = [Self::PAIRED_SUITE, Self::LOCATED_SUITE, Self::STRIPED_SUITE];
        if !suites.contains(&self.suite) {
            return Err(ConfigError::Invalid(format!("suite is {}; expected one of {suites:?}", self.suite)));
        }
        self.create_link_profile().validate()?;
        check_range("publish_interval_ms", self.publish_interval_ms, self.min_version_interval_ms.max(1)..=u32::MAX)?;
        Ok(self.get_initial_layout()?.geometry)
    }
}
