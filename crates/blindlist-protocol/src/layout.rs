//! The dimensions of a version's table, and an operator's limits on them.

use blindlist_table::{BOTH_STRIPE_COUNTS, Geometry};
use serde::{Deserialize, Serialize};

use crate::ConfigError;

/// The dimensions of a version's table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableLayout {
    /// The rows, which follow from `max_records`.
    #[serde(rename = "max_records")]
    pub geometry: Geometry,
    /// The tables that slots read: 1 for whole records, 4 for the narrow ones, or [`BOTH_STRIPE_COUNTS`].
    pub stripe_count: u8,
}

impl TableLayout {
    /// Returns whether the workers hold the tables that slots with `stripe_count` read.
    pub fn has_stripes(self, stripe_count: u8) -> bool {
        [stripe_count, BOTH_STRIPE_COUNTS].contains(&self.stripe_count)
    }
}

/// The tables that an operator's configuration allows. A store votes for no resize beyond them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayoutLimits {
    /// The operator's `row_ranges`, each of which needs a leaf.
    pub min_leaf_count: u32,
    /// See [`OperatorSettings::max_records_limit`](crate::OperatorSettings::max_records_limit).
    pub max_records_limit: Option<u64>,
    /// The serial of the [`LinkProfiles`](crate::LinkProfiles) that the table must fit.
    pub profiles_serial: u32,
}

impl LayoutLimits {
    /// Like [`check_geometry`](Self::check_geometry), for a publisher whose link profiles have `profiles_serial`.
    pub fn check_resize(self, geometry: Geometry, profiles_serial: u32) -> Result<(), ConfigError> {
        if self.profiles_serial != profiles_serial {
            return Err(ConfigError::Invalid(format!(
                "the link profiles have serial {}; the publisher's have {profiles_serial}",
                self.profiles_serial
            )));
        }
        self.check_geometry(geometry)
    }

    /// Fails with the reason if `geometry` is outside the limits.
    pub fn check_geometry(self, geometry: Geometry) -> Result<(), ConfigError> {
        let (max_records, leaf_count, range_count) =
            (geometry.max_records(), geometry.leaf_count(), self.min_leaf_count);
        if let Some(limit) = self.max_records_limit.filter(|&limit| max_records > limit) {
            return Err(ConfigError::Invalid(format!("max_records is {max_records}; max_records_limit is {limit}")));
        }
        if leaf_count < range_count {
            return Err(ConfigError::Invalid(format!(
                "max_records {max_records} gives leaf_count {leaf_count}, which is below row_ranges {range_count}"
            )));
        }
        Ok(())
    }
}
