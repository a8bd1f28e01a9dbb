//! Copies of slices for the newest version, while clients are several large updates apart.
//!
//! Three large overlays for half of the keys slow a scan by 30%, and a second pass by about 10%. One large overlay costs
//! no more than that pass (journal/worker-versions.md). Only scans read a copy, so it can be dropped at any time. No
//! scrub covers it: probes and clients detect a fault in it, and nothing is derived from it.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use blindlist_protocol::VersionId;
use blindlist_scan::Slice;
use blindlist_table::Stripe;

use super::difference::Difference;
use super::table::{Table, VersionSlices};
use super::table_format::TableFormat;

/// A version gets copies if its overlays exceed the size of the slices divided by this. An update of 2% has an eighth.
const MIN_OVERLAY_SIZE_DIVISOR: usize = 5;

/// One slice of `version`, without overlays.
pub(super) struct SliceCopy {
    pub version: VersionId,
    pub slice: Arc<Slice>,
    /// The steps from the table's base to `version`.
    pub difference: Difference,
}

/// Returns the bytes up to which copies fill the memory beside the overlays of a table of `table_size` bytes.
pub fn get_copy_size_limit(table_size: usize) -> usize {
    table_size / 4 * 5
}

/// Returns how many of the first slices may have a copy. Only the overlays of a pool's stripes cost enough for one.
pub(super) fn count_allowed_copies(format: &TableFormat, overlay_size: usize) -> usize {
    if !format.has_whole_rows || format.find_stripe_index(Stripe::WHOLE).is_some() {
        return 0;
    }
    let table_size = format.get_encoded_size();
    get_copy_size_limit(table_size).saturating_sub(overlay_size) * format.specs.len() / table_size
}

/// Removes and returns the copies beyond `allowed_count`, those that the base has reached, and those of retired versions.
pub(super) fn take_unneeded_copies(table: &Table, held: &[Arc<VersionSlices>], allowed_count: usize) -> Vec<SliceCopy> {
    let is_needed = |slice_index: usize, copy: &SliceCopy| {
        slice_index < allowed_count && copy.difference.is_large() && held.iter().any(|held| held.id == copy.version)
    };
    (0..table.format.specs.len())
        .filter_map(|index| table.take_copy_if(index, |copy| !is_needed(index, copy)))
        .collect()
}

/// Returns the next slice of `newest` to copy.
pub(super) fn select_slice_to_copy(newest: &VersionSlices, allowed_count: usize) -> Option<usize> {
    let (table, difference) = (&newest.table, newest.get_difference());
    let min_size = table.format.get_encoded_size() / MIN_OVERLAY_SIZE_DIVISOR;
    let is_distant = difference.is_large() && difference.get_memory_size() > min_size;
    if !is_distant || newest.has_copy_failed.load(Ordering::Relaxed) {
        return None;
    }
    (0..allowed_count.min(table.format.specs.len())).find(|&index| !table.has_copy(index))
}
