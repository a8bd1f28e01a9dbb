//! Combined keys, which select one row of one of two sub-tables of `row_count` rows each.
//!
//! A combined key is an ordinary key with one more tree level. The children of its root are the roots of an ordinary
//! key for each sub-table.

use crate::key::expand_node;
use crate::{BLOCK_SIZE, KeyView, LEAF_ROW_COUNT, Prg, generate_keys, get_key_size, get_level_count};

/// Returns the bytes in one party's combined key.
pub fn get_combined_key_size(row_count: u32) -> usize {
    get_key_size(row_count) + BLOCK_SIZE
}

/// Like [`generate_keys`], for `row` of `subtable`. The time does not depend on `subtable` either.
///
/// # Panics
/// If `subtable > 1`, `row >= row_count`, `row_count > 2^30`, or a key's length is not [`get_combined_key_size`].
pub fn generate_combined_keys(
    prg: &Prg,
    row_count: u32,
    subtable: u8,
    row: u32,
    seeds: &[[u8; 16]; 2],
    keys: [&mut [u8]; 2],
) {
    assert!(subtable < 2 && row < row_count, "subtable is not below 2, or row is not below row_count={row_count}");
    let domain_size = get_domain_size(row_count);
    generate_keys(prg, domain_size, u32::from(subtable) * (domain_size / 2) + row, seeds, keys);
}

/// Writes the ordinary key of `subtable` that one party's `combined_key` contains to `key`. It costs one AES block.
///
/// Both parties derive the same key for the sub-table that is not selected, so their answers for it cancel.
///
/// # Panics
/// If `subtable > 1`, `row_count > 2^30`, or the lengths are not [`get_combined_key_size`] and [`get_key_size`].
pub fn derive_subtable_key(prg: &Prg, row_count: u32, combined_key: &[u8], subtable: usize, key: &mut [u8]) {
    let view = KeyView::new(get_domain_size(row_count), combined_key);
    let children = expand_node(prg, u128::from_le_bytes(*view.root), &view.correction_words[0]);
    key.copy_from_slice(&combined_key[BLOCK_SIZE..]);
    key[..BLOCK_SIZE].copy_from_slice(&children[subtable].to_le_bytes());
}

/// Returns the number of rows in both sub-tables, each padded to a power of two of leaves.
fn get_domain_size(row_count: u32) -> u32 {
    assert!(row_count <= 1 << 30, "row_count={row_count} exceeds 2^30");
    (2 * LEAF_ROW_COUNT as u32) << get_level_count(row_count)
}
