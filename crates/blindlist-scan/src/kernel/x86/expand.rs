//! Depth-first DPF expansion of one vector of keys.

use std::arch::x86_64::*;

use blindlist_dpf::{KeyView, LEAF_BLOCK_COUNT, Prg};

use super::{Blocks, Simd, get_block_index, transpose_bytes};
use crate::kernel::get_path_steps;
use crate::layout::LEAF_GROUP_COUNT;

type RoundKeys = [__m128i; 11];

/// The AES key schedules of a [`Prg`].
pub(super) struct Ciphers {
    tree: RoundKeys,
    leaf: RoundKeys,
}

impl Ciphers {
    pub fn new(_simd: impl Simd, prg: &Prg) -> Self {
        // SAFETY: every implementation of `Simd` requires AES-NI and SSSE3.
        unsafe { Self { tree: expand_aes_key(prg.tree_key()), leaf: expand_aes_key(prg.leaf_key()) } }
    }
}

/// The AES-128 key schedule. With four equal columns, `aesenclast` applies only the S-box and the round constant.
#[target_feature(enable = "aes,ssse3")]
fn expand_aes_key(key: &[u8; 16]) -> RoundKeys {
    let mut round_keys = [to_block(u128::from_le_bytes(*key)); 11];
    for (round, constant) in [0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36].into_iter().enumerate() {
        let mut words = round_keys[round];
        let rotated = _mm_shuffle_epi8(words, _mm_set1_epi32(0x0c0f_0e0d));
        words = _mm_xor_si128(words, _mm_slli_si128::<4>(words));
        words = _mm_xor_si128(words, _mm_slli_si128::<8>(words));
        round_keys[round + 1] = _mm_xor_si128(words, _mm_aesenclast_si128(rotated, _mm_set1_epi32(constant)));
    }
    round_keys
}

#[inline(always)]
fn to_block(value: u128) -> __m128i {
    // SAFETY: both types are 16 bytes, and every bit pattern is valid for both.
    unsafe { std::mem::transmute(value) }
}

/// The keys of one vector, and their seeds on the path to the most recent leaf.
pub(super) struct KeyVector<S: Simd> {
    /// From the root to the leaf.
    path: Vec<Blocks<S>>,
    /// One correction word for each level, then the leaf correction.
    corrections: Vec<Blocks<S>>,
    leaf: Option<usize>,
}

impl<S: Simd> KeyVector<S> {
    /// Lanes beyond the end of `keys` evaluate an all-zero key.
    pub fn new(simd: S, level_count: usize, keys: &[KeyView]) -> Self {
        let mut path = vec![[simd.zero(); 16]; level_count + 1];
        let mut corrections = vec![[simd.zero(); 16]; level_count + LEAF_BLOCK_COUNT];
        for (index, key) in keys.iter().enumerate() {
            let block_index = get_block_index::<S>(index);
            S::as_blocks(&mut path[0])[block_index] = *key.root;
            for (blocks, word) in corrections.iter_mut().zip(key.correction_words.iter().chain(key.leaf_correction)) {
                S::as_blocks(blocks)[block_index] = *word;
            }
        }
        Self { path, corrections, leaf: None }
    }

    /// Writes the selection byte of every key for each group of `leaf`.
    #[inline(always)]
    pub fn expand_leaf(&mut self, simd: S, ciphers: &Ciphers, leaf: usize, selection: &mut [S::Vector]) {
        let level_count = self.path.len() - 1;
        let high_half = simd.broadcast_block(to_block(u128::MAX << 64));
        for (level, is_right) in get_path_steps(level_count, self.leaf.replace(leaf), leaf) {
            let seeds = self.path[level];
            let mut inputs = seeds;
            for input in &mut inputs {
                *input = simd.xor(simd.swap_halves(*input), simd.and(*input, high_half));
            }
            let mut children = hash_blocks(simd, &ciphers.tree, &inputs, 0, &seeds, &self.corrections[level]);
            if is_right {
                for index in 0..16 {
                    children[index] = simd.xor(children[index], seeds[index]);
                }
            }
            self.path[level + 1] = children;
        }
        let seeds = &self.path[level_count];
        for (block, output) in selection[..LEAF_GROUP_COUNT].as_chunks_mut().0.iter_mut().enumerate() {
            let correction = &self.corrections[level_count + block];
            *output =
                transpose_bytes(simd, hash_blocks(simd, &ciphers.leaf, seeds, 2 * block as u128, seeds, correction));
        }
    }
}

/// Returns `AES(input ^ tweak) ^ input`, with `correction` added where the control bit of the seed is 1.
#[inline(always)]
fn hash_blocks<S: Simd>(
    simd: S,
    round_keys: &RoundKeys,
    inputs: &Blocks<S>,
    tweak: u128,
    seeds: &Blocks<S>,
    correction: &Blocks<S>,
) -> Blocks<S> {
    let first_key = simd.xor(simd.broadcast_block(round_keys[0]), simd.broadcast_block(to_block(tweak)));
    let mut states = *inputs;
    for state in &mut states {
        *state = simd.xor(*state, first_key);
    }
    for &round_key in &round_keys[1..10] {
        for state in &mut states {
            *state = simd.encrypt_round(*state, simd.broadcast_block(round_key));
        }
    }
    for index in 0..16 {
        let encrypted = simd.encrypt_last_round(states[index], simd.broadcast_block(round_keys[10]));
        states[index] =
            simd.xor3(encrypted, inputs[index], simd.and(correction[index], simd.get_control_mask(seeds[index])));
    }
    states
}
