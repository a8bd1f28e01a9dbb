//! Derives a version from the cell patch that a pool's worker has downloaded.
//!
//! Beside the overlays, this takes 24 bytes for each changed cell, and the raw differences of one sub-table of one stripe
//! at a time. Each is checked against its root before the next is expanded, so a false patch takes no more than that.

use std::sync::Arc;

use blindlist_scan::PatchExpander;
use blindlist_table::CellPatch;

use super::table::{SliceView, VersionSlices};
use super::table_format::TableError;
use super::throttle::Throttle;
use crate::slice_object::SliceObject;

/// Returns the version that the cell patch in `object` makes of `parent`, after verifying its roots.
pub(super) fn expand_version(
    parent: &VersionSlices,
    object: SliceObject<'_>,
    throttle: &Throttle,
) -> Result<Arc<VersionSlices>, TableError> {
    let (format, number) = (&parent.table.format, object.manifest.number);
    let ([bytes], true) = (&object.parts[..], format.has_whole_rows) else { return Err(TableError::Malformed) };
    let patch = CellPatch::decode(format.get_geometry(), bytes).map_err(|_| TableError::Malformed)?;
    let mut expander = PatchExpander::new(patch);
    parent.derive_version(object.manifest, throttle, |slice_index, patches| {
        let spec = &format.specs[slice_index];
        // A record may move between any two partitions.
        let stripe_indices = (slice_index - spec.partition()..).take(spec.coding().partition_count());
        let views = Vec::from_iter(stripe_indices.map(|index| parent.read_slice(index)));
        patches.resize(1, Vec::new());
        let partitions = Vec::from_iter(views.iter().map(SliceView::get_patched_slice));
        let root = expander.expand_slice(spec, &partitions, &mut patches[0]);
        root.map(Some).ok_or(TableError::Mismatch { slice_index, number })
    })
}
