//! The key format, key generation and the reference evaluation.

use subtle::{Choice, ConditionallySelectable, ConstantTimeEq};

use crate::{BLOCK_SIZE, LEAF_BLOCK_COUNT, LEAF_ROW_COUNT, Prg};

/// Returns the number of tree levels between the root and the leaves, each of which has one correction word.
pub fn get_level_count(row_count: u32) -> usize {
    get_leaf_count(row_count).next_power_of_two().trailing_zeros() as usize
}

/// Returns the bytes in one party's key for a domain of `row_count` rows.
pub fn get_key_size(row_count: u32) -> usize {
    (1 + get_level_count(row_count) + LEAF_BLOCK_COUNT) * BLOCK_SIZE
}

fn get_leaf_count(row_count: u32) -> usize {
    (row_count as usize).div_ceil(LEAF_ROW_COUNT)
}

/// The fields of a key, in wire order. Every byte string of the key size is a valid key.
#[derive(Clone, Copy)]
pub struct KeyView<'a> {
    /// The root seed. Bit 0 of any seed is its control bit.
    pub root: &'a [u8; BLOCK_SIZE],
    /// One correction word for each level, from the root down.
    pub correction_words: &'a [[u8; BLOCK_SIZE]],
    /// The correction of the output of a leaf whose control bit is 1.
    pub leaf_correction: &'a [[u8; BLOCK_SIZE]],
}

impl<'a> KeyView<'a> {
    /// Splits `key` into its fields.
    ///
    /// # Panics
    /// If `key.len()` is not [`get_key_size`] of `row_count`.
    pub fn new(row_count: u32, key: &'a [u8]) -> Self {
        assert_eq!(key.len(), get_key_size(row_count), "key length does not match row_count={row_count}");
        let (blocks, _) = key.as_chunks();
        let (correction_words, leaf_correction) = blocks[1..].split_at(get_level_count(row_count));
        Self { root: &blocks[0], correction_words, leaf_correction }
    }
}

/// Writes the two parties' keys for `row` to `keys`, in time independent of `row` and `seeds`.
///
/// `seeds` must be secret, uniformly random and never reused: two keys from the same seeds reveal how their
/// rows differ.
///
/// # Panics
/// If `row >= row_count`, or a key's length is not [`get_key_size`] of `row_count`.
pub fn generate_keys(prg: &Prg, row_count: u32, row: u32, seeds: &[[u8; 16]; 2], keys: [&mut [u8]; 2]) {
    assert!(row < row_count, "row is not below row_count={row_count}");
    let [first_key, second_key] = keys;
    let key_size = get_key_size(row_count);
    assert!(first_key.len() == key_size && second_key.len() == key_size, "key length is not {key_size}");
    let level_count = get_level_count(row_count);
    let (blocks, _) = first_key.as_chunks_mut::<BLOCK_SIZE>();

    // Invariant: the parties' seeds differ by `offset` on the path to `row` and are equal off it.
    let [first_root, second_root] = seeds.map(u128::from_le_bytes);
    let offset = (first_root ^ second_root) | 1;
    let mut seed = first_root;
    blocks[0] = first_root.to_le_bytes();
    let leaf = row / LEAF_ROW_COUNT as u32;
    for level in 0..level_count {
        let is_right = Choice::from((leaf >> (level_count - 1 - level)) as u8 & 1);
        let [first_hash, second_hash] = prg.hash_nodes([seed, seed ^ offset]);
        let correction_word = first_hash ^ second_hash ^ select_or_zero(offset, !is_right);
        seed = first_hash ^ select_or_zero(correction_word, get_control_bit(seed)) ^ select_or_zero(seed, is_right);
        blocks[1 + level] = correction_word.to_le_bytes();
    }

    let [first_output, second_output] = prg.expand_leaves([seed, seed ^ offset]);
    let point = get_unit_block(row % u128::BITS);
    let point_block = row % LEAF_ROW_COUNT as u32 / u128::BITS;
    for (index, block) in blocks[1 + level_count..].iter_mut().enumerate() {
        let expected = select_or_zero(point, point_block.ct_eq(&(index as u32)));
        *block = (first_output[index] ^ second_output[index] ^ expected).to_le_bytes();
    }
    second_key.copy_from_slice(first_key);
    second_key[..BLOCK_SIZE].copy_from_slice(&(first_root ^ offset).to_le_bytes());
}

/// Evaluates `key` on every row. The bit of row `r` is bit `r % 8` of byte `r / 8`; the result covers whole leaves.
///
/// This is the plain reference that the scan kernels are tested against.
///
/// # Panics
/// If `key.len()` is not [`get_key_size`] of `row_count`.
pub fn evaluate_key(prg: &Prg, row_count: u32, key: &[u8]) -> Vec<u8> {
    let key = KeyView::new(row_count, key);
    let mut seeds = vec![u128::from_le_bytes(*key.root)];
    for correction_word in key.correction_words {
        seeds = seeds.into_iter().flat_map(|seed| expand_node(prg, seed, correction_word)).collect();
    }
    let mut bits = Vec::new();
    for &seed in &seeds[..get_leaf_count(row_count)] {
        let [output] = prg.expand_leaves([seed]);
        for (block, correction) in output.into_iter().zip(key.leaf_correction) {
            bits.extend(apply_correction(block, correction, seed).to_le_bytes());
        }
    }
    bits
}

/// Returns the left and the right child of `seed`.
pub(crate) fn expand_node(prg: &Prg, seed: u128, correction_word: &[u8; BLOCK_SIZE]) -> [u128; 2] {
    let left = apply_correction(prg.hash_nodes([seed])[0], correction_word, seed);
    [left, left ^ seed]
}

fn apply_correction(value: u128, correction: &[u8; BLOCK_SIZE], seed: u128) -> u128 {
    value ^ select_or_zero(u128::from_le_bytes(*correction), get_control_bit(seed))
}

fn get_control_bit(seed: u128) -> Choice {
    Choice::from(seed as u8 & 1)
}

fn select_or_zero(value: u128, condition: Choice) -> u128 {
    let mask = u128::from(u64::conditional_select(&0, &u64::MAX, condition));
    value & (mask << 64 | mask)
}

/// Returns `1 << bit_index`. A variable 128-bit shift may compile to a branch, so each step is a masked selection.
fn get_unit_block(bit_index: u32) -> u128 {
    (0..u128::BITS.ilog2()).fold(1, |block, step| {
        let shifted = block << (1 << step);
        block ^ select_or_zero(block ^ shifted, Choice::from((bit_index >> step) as u8 & 1))
    })
}
