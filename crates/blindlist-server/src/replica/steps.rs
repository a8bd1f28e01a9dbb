//! The recent saved versions of a list with their differences, and how long those stay in memory.
//!
//! | Kept | For | At most |
//! |---|---|---|
//! | A replaced table | The versions that the workers should hold | One, or one for each of the newest three versions |
//! | A diff | Those, the valid versions, and each worker's newest version or download | The size of the table's rows |
//! | Any other diff | The newest 16 versions | A sixteenth of that, or half for a short list |

use std::collections::VecDeque;

use blindlist_protocol::messages::control::SliceAssignment;
use blindlist_protocol::{MIN_LIVE_VERSIONS, Manifest, VersionId};
use blindlist_table::{Applied, Geometry, Table, TableDiff};

/// The saved versions whose prefilter deltas, and whose diffs if they are small, are always kept.
pub(crate) const RECENT_VERSION_COUNT: u64 = SliceAssignment::MAX_PATCH_BASE_COUNT as u64;
/// Bounds the versions that a worker without progress keeps in memory.
const MAX_STEP_COUNT: usize = 1024;
/// The diffs of a short list may exceed its table, since a few entries change a large share of it.
const MIN_DIFF_SIZE_LIMIT: usize = 64 << 20;
/// The diffs that no worker needs stay up to this size, but between a sixteenth and half of the table's.
const UNUSED_DIFF_SIZE: usize = 16 << 20;

/// Returns the most bytes that the diffs of a store's saved versions take, unless the newest alone is larger.
pub fn get_diff_size_limit(geometry: Geometry) -> usize {
    geometry.get_row_bytes().max(MIN_DIFF_SIZE_LIMIT)
}

/// The oldest versions that workers need.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct StepRetention {
    /// The lowest version number whose table a worker may download.
    pub first_table_number: u64,
    /// The lowest version number from which a worker may request patches.
    pub first_base_number: u64,
}

impl StepRetention {
    /// The retention of a node without workers.
    pub const NONE: Self = Self::from_number(u64::MAX);

    pub const fn from_number(number: u64) -> Self {
        Self { first_table_number: number, first_base_number: number }
    }
}

/// How a saved or staged version differs from its parent.
#[derive(Clone, Copy, Debug)]
pub(crate) struct StepSummary {
    pub id: VersionId,
    /// The changed rows, or `None` if the version has a table of its own.
    pub row_count: Option<usize>,
    /// The bytes of its cell patch, or 0 if the version has a table of its own.
    pub cell_patch_size: usize,
    /// Whether its diff is in memory.
    pub has_diff: bool,
}

impl StepSummary {
    pub fn new(id: VersionId, diff: Option<&TableDiff>) -> Self {
        let cell_patch_size = diff.map_or(0, |diff| diff.cells.len());
        Self { id, row_count: diff.map(|diff| diff.rows.len()), cell_patch_size, has_diff: diff.is_some() }
    }
}

/// A saved version and its differences from its parent.
pub(super) struct Step {
    pub id: VersionId,
    pub manifest: Manifest,
    row_count: Option<usize>,
    cell_patch_size: usize,
    pub diff: Option<TableDiff>,
    /// Holds the parent's table if the version replaced it.
    replacement: Option<Applied>,
    pub filter_delta: Option<Vec<u8>>,
}

/// Consecutive versions, never empty. An unsaved version 1 is a step too, since it has no parent to return to.
pub(super) struct Steps(VecDeque<Step>);

impl Steps {
    pub fn new(manifest: Manifest) -> Self {
        let id = manifest.compute_id();
        Self(
            [Step {
                id,
                manifest,
                row_count: None,
                cell_patch_size: 0,
                diff: None,
                replacement: None,
                filter_delta: None,
            }]
            .into(),
        )
    }

    /// Appends the version of `manifest`, which `applied` has made of the last one.
    pub fn push_version(&mut self, manifest: Manifest, applied: Applied, filter_delta: Option<Vec<u8>>) {
        let StepSummary { id, row_count, cell_patch_size, has_diff } =
            StepSummary::new(manifest.compute_id(), applied.diff());
        let (diff, replacement) = if has_diff { (applied.into_diff(), None) } else { (None, Some(applied)) };
        self.0.push_back(Step { id, manifest, row_count, cell_patch_size, diff, replacement, filter_delta });
    }

    /// Frees what `retention` does not need, and what exceeds the limits for a table with `geometry`.
    pub fn trim_differences(&mut self, retention: StepRetention, geometry: Geometry) {
        let (max_size, row_bytes) = (get_diff_size_limit(geometry), geometry.get_row_bytes());
        let max_unused_size = UNUSED_DIFF_SIZE.clamp(row_bytes / 16, row_bytes / 2);
        let (mut size, mut replacement_count, mut is_reachable) = (0, 0, true);
        let mut kept_count = RECENT_VERSION_COUNT as usize;
        for (parent_age, step) in (1..).zip(self.0.iter_mut().rev()) {
            let parent_number = step.manifest.parent.number;
            let is_base = parent_number >= retention.first_base_number;
            size += step.diff.as_ref().map_or(0, TableDiff::get_memory_size);
            replacement_count += usize::from(step.row_count.is_none());
            is_reachable &= match step.row_count {
                Some(_) if is_base => step.diff.is_some() && (size <= max_size || parent_age == 1),
                Some(_) => step.diff.is_some() && size <= max_unused_size,
                // A pool's worker has room for one replaced table.
                None => {
                    step.replacement.is_some()
                        && parent_number >= retention.first_table_number
                        && (replacement_count == 1 || parent_age < MIN_LIVE_VERSIONS)
                }
            };
            if !is_reachable {
                (step.diff, step.replacement) = (None, None);
            } else if is_base {
                kept_count = kept_count.max(parent_age + 1);
            }
        }
        self.0.drain(..self.0.len().saturating_sub(kept_count.min(MAX_STEP_COUNT)));
    }

    pub fn get_last_id(&self) -> VersionId {
        self.0.back().expect("there is always a step").id
    }

    pub fn find_step(&self, number: u64) -> Option<&Step> {
        self.0.get(self.0.binary_search_by_key(&number, |step| step.id.number).ok()?)
    }

    pub fn contains(&self, version: VersionId) -> bool {
        self.find_step(version.number).is_some_and(|step| step.id == version)
    }

    /// Returns the diff, or else the replaced table, of each version after `number`.
    pub fn iter_differences(&self, number: u64) -> impl Iterator<Item = (u64, Option<&TableDiff>, Option<&Table>)> {
        self.0.iter().filter(move |step| step.id.number > number).map(|step| {
            (step.id.number, step.diff.as_ref(), step.replacement.as_ref().and_then(Applied::previous_table))
        })
    }

    /// Returns the lowest version number whose table can be reconstructed.
    pub fn get_slice_floor(&self) -> u64 {
        self.0.iter().rfind(|step| step.diff.is_none() && step.replacement.is_none()).unwrap_or(&self.0[0]).id.number
    }

    /// Returns the bytes of the diffs and of the rows of the replaced tables.
    pub fn get_memory_size(&self) -> usize {
        let get_size = |(_, diff, table): (u64, Option<&TableDiff>, Option<&Table>)| {
            diff.map_or(0, TableDiff::get_memory_size) + table.map_or(0, |table| table.geometry().get_row_bytes())
        };
        self.iter_differences(0).map(get_size).sum()
    }

    pub fn iter_summaries(&self) -> impl Iterator<Item = StepSummary> {
        self.0.iter().map(|step| StepSummary {
            id: step.id,
            row_count: step.row_count,
            cell_patch_size: step.cell_patch_size,
            has_diff: step.diff.is_some(),
        })
    }
}
