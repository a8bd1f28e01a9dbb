//! The kernel for any CPU: one AND and one XOR for each key and word, in loops that the compiler vectorizes.

use blindlist_dpf::{KeyView, Prg};
use blindlist_table::LEAF_LEVELS;

use super::{Kernel, Key, KeyBlock, get_path_steps};
use crate::buffer::Buffer;
use crate::layout::{GROUP_ROW_COUNT, LEAF_GROUP_COUNT, STRIPE_WIDTH, TOP_LEVEL, Word};
use crate::overlay::{Band, split_groups};
use crate::{Overlay, Slice};

pub(crate) struct Portable;

impl Kernel for Portable {
    fn scan_block(&self, block: &KeyBlock, leaves: &mut dyn Iterator<Item = usize>, _scratch: &mut Buffer) {
        let (answer_size, path_length) = (block.answer_size(), block.level_count() + 1);
        let keys: Vec<&Key> = block.chunks.iter().flat_map(|chunk| &chunk.keys).collect();
        let mut paths: Vec<Vec<u128>> =
            keys.iter().map(|key| vec![u128::from_le_bytes(*key.view.root); path_length]).collect();
        let mut answers = vec![0; keys.len() * answer_size];
        let mut previous_leaf = None;
        for leaf in leaves {
            for ((Key { prg, overlays, view: key }, path), answer) in
                keys.iter().zip(&mut paths).zip(answers.chunks_mut(answer_size))
            {
                for (level, is_right) in get_path_steps(key.correction_words.len(), previous_leaf, leaf) {
                    let seed = path[level];
                    let left = apply_correction(prg.hash_nodes([seed])[0], &key.correction_words[level], seed);
                    path[level + 1] = if is_right { left ^ seed } else { left };
                }
                multiply_leaf(block.slice, overlays, leaf, expand_masks(prg, key, path[path_length - 1]), answer);
            }
            previous_leaf = Some(leaf);
        }
        let mut answers = &answers[..];
        for chunk in block.chunks {
            let (chunk_answers, remaining) = answers.split_at(chunk.keys.len() * answer_size);
            chunk.answers.add_answers(chunk_answers, answer_size);
            answers = remaining;
        }
    }
}

fn apply_correction(value: u128, correction: &[u8; 16], seed: u128) -> u128 {
    value ^ u128::from_le_bytes(*correction) & (seed & 1).wrapping_neg()
}

/// Returns a mask for each group of a leaf: byte `r` is 0xff if the key selects row `r` of the group, and 0 otherwise.
fn expand_masks(prg: &Prg, key: &KeyView, seed: u128) -> [u64; LEAF_GROUP_COUNT] {
    let [blocks] = prg.expand_leaves([seed]);
    let bytes = blocks
        .into_iter()
        .zip(key.leaf_correction)
        .flat_map(|(block, word)| apply_correction(block, word, seed).to_le_bytes());
    let mut masks = [0; LEAF_GROUP_COUNT];
    for (mask, byte) in masks.iter_mut().zip(bytes) {
        let isolated_bits = (u64::from(byte) * 0x0101_0101_0101_0101) & 0x8040_2010_0804_0201;
        *mask = ((isolated_bits + 0x7f7f_7f7f_7f7f_7f7f) >> 7 & 0x0101_0101_0101_0101) * 0xff;
    }
    masks
}

fn multiply_leaf(
    slice: &Slice,
    overlays: &[&Overlay],
    leaf: usize,
    mut masks: [u64; LEAF_GROUP_COUNT],
    answer: &mut [u8],
) {
    let node_words = slice.layout().inner_node_words();
    for segment in &slice.layout().segments {
        let masks = &mut masks[..segment.group_count()];
        let nodes =
            overlays.iter().filter(|overlay| overlay.has_dense_nodes() && node_words.contains(&segment.word_offset));
        let node_differences = nodes.map(|overlay| (overlay.get_nodes(leaf), node_words.start));
        for (words, first_word) in [(slice.get_leaf(leaf), 0)].into_iter().chain(node_differences) {
            for stripe in segment.stripes() {
                let words = &words[segment.get_word_index(0, stripe.start) - first_word..];
                // The constant width lets the compiler keep the sums in registers.
                let sums = match stripe.len() {
                    STRIPE_WIDTH => multiply_stripe(words, masks, STRIPE_WIDTH),
                    width => multiply_stripe(words, masks, width),
                };
                for (byte, sum) in answer[segment.answer_offset..][stripe].iter_mut().zip(sums) {
                    *byte ^= fold_bytes(sum);
                }
            }
        }
        for overlay in overlays {
            for band in overlay.bands().iter().filter(|band| band.level.min(TOP_LEVEL) == segment.level) {
                multiply_band(overlay, band, leaf, masks, answer);
            }
        }
        let (low_half, high_half) = masks.split_at_mut(masks.len() / 2);
        low_half.iter_mut().zip(high_half).for_each(|(low, high)| *low ^= *high);
    }
}

fn multiply_band(overlay: &Overlay, band: &Band, leaf: usize, masks: &[u64], answer: &mut [u8]) {
    let get_mask = |row: usize| match band.level {
        LEAF_LEVELS => fold_bytes(masks[0] ^ masks[1]),
        _ => masks[row / GROUP_ROW_COUNT].to_le_bytes()[row % GROUP_ROW_COUNT],
    };
    for (group, positions) in split_groups(band.get_positions(leaf)) {
        let mut mask = [0; GROUP_ROW_COUNT];
        positions.for_each(|position| mask[position % GROUP_ROW_COUNT] = get_mask(band.get_row(position)));
        let mask = u64::from_le_bytes(mask);
        for (byte, &word) in answer[band.answer_offset..].iter_mut().zip(overlay.get_group(band, group)) {
            *byte ^= fold_bytes(u64::from_le_bytes(word) & mask);
        }
    }
}

fn fold_bytes(sum: u64) -> u8 {
    [32, 16, 8].iter().fold(sum, |sum, shift| sum ^ sum >> shift) as u8
}

#[inline(always)]
fn multiply_stripe(words: &[Word], masks: &[u64], width: usize) -> [u64; STRIPE_WIDTH] {
    let mut sums = [0; STRIPE_WIDTH];
    for (group, mask) in words.chunks_exact(width).zip(masks) {
        for (sum, &word) in sums.iter_mut().zip(group) {
            *sum ^= u64::from_le_bytes(word) & mask;
        }
    }
    sums
}
