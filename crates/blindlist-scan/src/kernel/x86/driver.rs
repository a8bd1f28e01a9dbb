//! The loop nest that all vector backends share.

use super::expand::{Ciphers, KeyVector};
use super::multiply::multiply_stripe;
use super::{Simd, get_block_index, transpose_bytes};
use crate::kernel::{ANSWER_CHUNK_KEY_COUNT, Kernel, KeyBlock};
use crate::layout::{LEAF_GROUP_COUNT, STRIPE_WIDTH, Segment, Word};

/// Stripes that stay in the L2 cache while every key is multiplied with them.
const PANEL_STRIPE_COUNT: usize = 16;

/// The working memory of one vector of keys.
struct VectorState<S: Simd> {
    keys: KeyVector<S>,
    /// One vector for each group of the current segment.
    selection: Vec<S::Vector>,
    /// One vector for each byte of an answer, padded to a multiple of 16.
    sums: Vec<S::Vector>,
}

impl<S: Simd> Kernel for S {
    fn scan_block(&self, block: &KeyBlock, leaves: &mut dyn Iterator<Item = usize>) {
        self.run(
            #[inline(always)]
            || scan_block(*self, block, leaves),
        );
    }
}

#[inline(always)]
fn scan_block<S: Simd>(simd: S, block: &KeyBlock, leaves: &mut dyn Iterator<Item = usize>) {
    let ciphers = Ciphers::new(simd, block.prg);
    let mut states = Vec::new();
    for keys in block.parse_keys().chunks(S::KEY_COUNT) {
        states.push(VectorState {
            keys: KeyVector::new(simd, block.level_count(), keys),
            selection: vec![simd.zero(); LEAF_GROUP_COUNT],
            sums: vec![simd.zero(); block.answer_size().next_multiple_of(16)],
        });
    }
    for leaf in leaves {
        for state in &mut states {
            state.keys.expand_leaf(simd, &ciphers, leaf, &mut state.selection);
        }
        for segment in &block.slice.layout().segments {
            multiply_segment(simd, segment, block.slice.get_leaf(leaf), &mut states);
        }
    }
    for (index, state) in states.iter().enumerate() {
        write_answers(simd, block, index * S::KEY_COUNT, &state.sums);
    }
}

/// Multiplies every key's selection with `segment`, then folds the selection for the next level.
#[inline(always)]
fn multiply_segment<S: Simd>(simd: S, segment: &Segment, words: &[Word], states: &mut [VectorState<S>]) {
    let group_count = segment.group_count();
    for first_stripe in (0..segment.width.div_ceil(STRIPE_WIDTH)).step_by(PANEL_STRIPE_COUNT) {
        for pair in states.chunks_mut(2) {
            for stripe in segment.stripes().skip(first_stripe).take(PANEL_STRIPE_COUNT) {
                let words = &words[segment.get_word_index(0, stripe.start)..];
                let columns = segment.answer_offset + stripe.start..segment.answer_offset + stripe.end;
                match pair {
                    [first, second] => {
                        let selections = [&first.selection[..group_count], &second.selection[..group_count]];
                        multiply_stripe(
                            simd,
                            selections,
                            words,
                            [&mut first.sums[columns.clone()], &mut second.sums[columns]],
                        );
                    }
                    [only] => multiply_stripe(simd, [&only.selection[..group_count]], words, [&mut only.sums[columns]]),
                    _ => unreachable!("a chunk has one or two elements"),
                }
            }
        }
    }
    for state in states {
        let (low_half, high_half) = state.selection[..group_count].split_at_mut(group_count / 2);
        for (low, high) in low_half.iter_mut().zip(high_half) {
            *low = simd.xor(*low, *high);
        }
    }
}

/// Transposes `sums` and XORs them into the answers of the keys from `first_key` on.
#[inline(always)]
fn write_answers<S: Simd>(simd: S, block: &KeyBlock, first_key: usize, sums: &[S::Vector]) {
    let answer_size = block.answer_size();
    let mut chunk = block.lock_answers(first_key / ANSWER_CHUNK_KEY_COUNT);
    let answers = &mut chunk[first_key % ANSWER_CHUNK_KEY_COUNT * answer_size..];
    for (index, &columns) in sums.as_chunks().0.iter().enumerate() {
        let mut blocks = transpose_bytes(simd, columns);
        for (key, answer) in answers.chunks_exact_mut(answer_size).take(S::KEY_COUNT).enumerate() {
            let bytes = S::as_blocks(&mut blocks)[get_block_index::<S>(key)];
            match answer[16 * index..].first_chunk_mut::<16>() {
                Some(target) => *target = (u128::from_ne_bytes(*target) ^ u128::from_ne_bytes(bytes)).to_ne_bytes(),
                None => crate::xor_into(&mut answer[16 * index..], &bytes),
            }
        }
    }
}
