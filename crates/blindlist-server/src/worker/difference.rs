//! The difference between two versions of a table, as the overlays of the steps between them.
//!
//! An overlay is an XOR, so it serves the versions on either side of its step, whichever of them is the base. It is
//! therefore built once, and all versions share it (journal/worker-versions.md).

use std::sync::Arc;

use blindlist_scan::Overlay;
use blindlist_table::get_large_row_count;

/// What one downloaded object changes: an overlay for each slice.
pub(super) struct Step {
    overlays: Vec<Overlay>,
    pub memory_size: usize,
}

impl Step {
    pub fn new(overlays: Vec<Overlay>) -> Arc<Self> {
        Arc::new(Self { memory_size: overlays.iter().map(Overlay::memory_size).sum(), overlays })
    }
}

/// A set of steps. Their order and direction do not matter.
#[derive(Clone, Default)]
pub(super) struct Difference(pub Vec<Arc<Step>>);

impl Difference {
    pub fn contains(&self, step: &Arc<Step>) -> bool {
        self.0.iter().any(|own| Arc::ptr_eq(own, step))
    }

    /// Returns the XOR of both differences, without the steps that cancel.
    pub fn combine(&self, other: &Self) -> Self {
        let steps = self.0.iter().chain(&other.0);
        Self(steps.filter(|step| self.contains(step) != other.contains(step)).cloned().collect())
    }

    pub fn list_overlays(&self, slice_index: usize) -> Vec<&Overlay> {
        self.0.iter().map(|step| &step.overlays[slice_index]).collect()
    }

    pub fn get_memory_size(&self) -> usize {
        self.0.iter().map(|step| step.memory_size).sum()
    }

    pub fn is_large(&self) -> bool {
        let Some(first) = self.0.first() else { return false };
        let row_count: usize = self.0.iter().flat_map(|step| &step.overlays).map(Overlay::count_rows).sum();
        row_count >= get_large_row_count(first.overlays.iter().map(|overlay| overlay.spec().leaves().len()).sum())
    }
}
