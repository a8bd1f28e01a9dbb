//! Checks of a slice of whole rows against the Merkle root of its sub-table, and checksums for other slices.
//!
//! A slice holds every ancestor of its rows, so each leaf can be checked without any other.

use std::ops::Range;

use blindlist_scan::{PatchLevel, Slice, parse_patches};
use blindlist_table::{LEAF_LEVELS, LEAF_ROWS, Node, compute_root};
use rayon::prelude::*;
use twox_hash::XxHash3_64;

/// The fewest leaves that one thread checks. Less than twice as many are checked on the calling thread.
const MIN_TASK_LEAF_COUNT: usize = 8;

/// For each level, the XOR differences of rows or nodes with their indices, in index order.
type Changes<'a> = Vec<Vec<(usize, &'a [u8])>>;

/// Returns a checksum of the memory of each of `leaves`.
pub(super) fn compute_checksums(slice: &Slice, leaves: Range<usize>) -> Vec<u64> {
    leaves.map(|leaf| XxHash3_64::oneshot(slice.get_leaf_bytes(leaf))).collect()
}

/// Returns whether all rows of `leaves`, and all their ancestors, match `root`.
///
/// The slice's first leaf includes the check of the redundant copies of its upper nodes.
pub(super) fn verify_leaves(slice: &Slice, leaves: Range<usize>, root: &Node) -> bool {
    let is_valid = |leaf: usize| {
        verify_rows(slice, &Vec::from_iter(leaf * LEAF_ROWS..(leaf + 1) * LEAF_ROWS), &Changes::new(), root)
    };
    (leaves.start != slice.spec().leaves().start || slice.has_consistent_copies())
        && leaves.into_par_iter().with_min_len(MIN_TASK_LEAF_COUNT).all(is_valid)
}

/// Returns whether the rows that `new_patches` change, and their ancestors, match `root` once `patches` are applied.
pub(super) fn verify_patches(slice: &Slice, patches: &[&[u8]], new_patches: &[&[u8]], root: &Node) -> bool {
    let spec = slice.spec();
    let (Ok(patch_levels), Ok(new_levels)) = (parse_patches(&spec, patches), parse_patches(&spec, new_patches)) else {
        return false;
    };
    let mut changes: Changes = vec![Vec::new(); spec.levels().len()];
    for patch_level in &patch_levels {
        changes[patch_level.level as usize].extend(patch_level.entries());
    }
    changes.iter_mut().for_each(|entries| entries.sort_by_key(|&(index, _)| index));
    // One row is always checked, since the upper nodes change with the rows of other slices too.
    let mut indices = vec![spec.get_index_range(0).start];
    indices
        .extend(new_levels.iter().filter(|level| level.level == 0).flat_map(PatchLevel::entries).map(|entry| entry.0));
    indices.sort_unstable();
    indices.dedup();
    // One thread, since all would take half of the CPUs from the scan for as long as a large update needs.
    indices
        .chunk_by(|left, right| left / LEAF_ROWS == right / LEAF_ROWS)
        .all(|rows| verify_rows(slice, rows, &changes, root))
}

/// Checks the rows with the distinct indices `rows`, which are in one leaf.
fn verify_rows(slice: &Slice, rows: &[usize], changes: &Changes<'_>, root: &Node) -> bool {
    let (spec, leaf) = (slice.spec(), rows[0] / LEAF_ROWS);
    let get_first_index = |level: u32| (leaf * LEAF_ROWS) >> level;
    let read_level = |level: u32| {
        let (first_index, width) = (get_first_index(level), spec.coding().get_width(level));
        let mut values = vec![0; (LEAF_ROWS >> level.min(LEAF_LEVELS)) * width];
        slice.read_values(level, first_index, &mut values);
        let entries = changes.get(level as usize).map_or(&[][..], Vec::as_slice);
        for &(index, difference) in &entries[entries.partition_point(|entry| entry.0 < first_index)..] {
            let Some(value) = values.chunks_mut(width).nth(index - first_index) else { break };
            value.iter_mut().zip(difference).for_each(|(byte, other)| *byte ^= other);
        }
        values
    };
    let levels: Vec<Vec<u8>> = spec.levels().map(read_level).collect();
    let (stripe, row_size) = (spec.coding().stripe(), spec.coding().get_width(0));
    let rows = rows.iter().map(|&row| (row as u32, &levels[0][row % LEAF_ROWS * row_size..][..row_size]));
    let get_stored_value =
        |level: u32, index: u32| levels[level as usize].as_chunks().0[index as usize - get_first_index(level)];
    compute_root(spec.coding().geometry(), stripe, spec.subtable(), rows, get_stored_value) == Some(*root)
}
