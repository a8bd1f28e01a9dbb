//! Checks of a slice of whole rows against the Merkle root of its sub-table, and checksums for other slices.
//!
//! A slice holds every ancestor of its rows, so each leaf can be checked without any other.

use std::ops::Range;

use blindlist_scan::{PatchLevel, Slice, SliceSpec, parse_patches};
use blindlist_table::{LEAF_LEVELS, LEAF_ROWS, Node, compute_root};
use rayon::prelude::*;
use twox_hash::XxHash3_64;

/// The fewest leaves that one thread checks. Less than twice as many are checked on the calling thread.
const MIN_TASK_LEAF_COUNT: usize = 8;

/// Returns a checksum of the memory of each of `leaves`.
pub(super) fn compute_checksums(slice: &Slice, leaves: Range<usize>) -> Vec<u64> {
    leaves.map(|leaf| XxHash3_64::oneshot(slice.get_leaf_bytes(leaf))).collect()
}

/// Returns whether all rows of `leaves`, and all their ancestors, match `root`.
///
/// The slice's first leaf includes the check of the redundant copies of its upper nodes.
pub(super) fn verify_leaves(slice: &Slice, leaves: Range<usize>, root: &Node) -> bool {
    let is_valid = |levels: &mut Vec<Vec<u8>>, leaf: usize| {
        let read_values = |level, first_index, values: &mut [u8]| slice.read_values(level, first_index, values);
        verify_rows(slice.spec(), read_values, levels, &Vec::from_iter(leaf * LEAF_ROWS..(leaf + 1) * LEAF_ROWS), root)
    };
    (leaves.start != slice.spec().leaves().start || slice.has_consistent_copies())
        && leaves
            .into_par_iter()
            .with_min_len(MIN_TASK_LEAF_COUNT)
            .map_init(Vec::new, is_valid)
            .all(|is_valid| is_valid)
}

/// Returns whether the rows that `patches` change, and their ancestors, match `root`. `read_values` reads the patched
/// slice, as [`Slice::read_values`] does.
pub(super) fn verify_patches(
    spec: SliceSpec,
    read_values: impl Fn(u32, usize, &mut [u8]),
    patches: &[&[u8]],
    root: &Node,
) -> bool {
    let Ok(patch_levels) = parse_patches(&spec, patches) else { return false };
    // One row is always checked, since the upper nodes change with the rows of other slices too.
    let (mut indices, mut levels) = (vec![spec.get_index_range(0).start], Vec::new());
    let row_entries = patch_levels.iter().filter(|level| level.level == 0).flat_map(PatchLevel::entries);
    indices.extend(row_entries.map(|entry| entry.0));
    indices.sort_unstable();
    indices.dedup();
    // One thread, since all would take half of the CPUs from the scan for as long as a large update needs.
    indices
        .chunk_by(|left, right| left / LEAF_ROWS == right / LEAF_ROWS)
        .all(|rows| verify_rows(spec, &read_values, &mut levels, rows, root))
}

/// Checks the rows with the distinct indices `rows`, which are in one leaf. `levels` are buffers for that leaf's values.
fn verify_rows(
    spec: SliceSpec,
    read_values: impl Fn(u32, usize, &mut [u8]),
    levels: &mut Vec<Vec<u8>>,
    rows: &[usize],
    root: &Node,
) -> bool {
    let get_first_index = |level: u32| (rows[0] / LEAF_ROWS * LEAF_ROWS) >> level;
    levels.resize(spec.levels().len(), Vec::new());
    for (level, values) in spec.levels().zip(levels.iter_mut()) {
        values.resize((LEAF_ROWS >> level.min(LEAF_LEVELS)) * spec.coding().get_width(level), 0);
        read_values(level, get_first_index(level), values);
    }
    let (stripe, row_size) = (spec.coding().stripe(), spec.coding().get_width(0));
    let rows = rows.iter().map(|&row| (row as u32, &levels[0][row % LEAF_ROWS * row_size..][..row_size]));
    let get_stored_value =
        |level: u32, index: u32| levels[level as usize].as_chunks().0[index as usize - get_first_index(level)];
    compute_root(spec.coding().geometry(), stripe, spec.subtable(), rows, get_stored_value) == Some(*root)
}
