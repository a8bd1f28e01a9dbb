//! The loop nest that all vector backends share.

use super::expand::KeyVector;
use super::multiply::{MAX_TERM_COUNT, Prefetch};
use super::overlay_product::OverlayProduct;
use super::plan::Plan;
use super::rows::{RowProduct, Tile};
use super::tail::Tail;
use super::workspace::allocate_vectors;
use super::{Simd, TILE_VECTOR_COUNT, get_block_index, transpose_bytes};
use crate::buffer::Buffer;
use crate::kernel::{CHUNK_KEY_COUNT, Kernel, KeyBlock};
use crate::layout::{LEAF_GROUP_COUNT, Layout, STRIPE_WIDTH, Word};

/// Words between the one that is multiplied and the one that is prefetched, when a leaf is read as a stream.
const STREAM_PREFETCH_DISTANCE: usize = 512;

impl<S: Simd> Kernel for S {
    fn scan_block(&self, block: &KeyBlock, leaves: &mut dyn Iterator<Item = usize>, scratch: &mut Buffer) {
        self.run(
            #[inline(always)]
            || {
                let mut scan = BlockScan::new(*self, block, scratch);
                let mut pending_leaves = Vec::new();
                loop {
                    pending_leaves.extend(leaves.take(scan.plan.tile_leaf_count() - pending_leaves.len()));
                    let Some(exponent) = pending_leaves.len().checked_ilog2() else { break };
                    let tile_leaves: Vec<usize> = pending_leaves.drain(..1 << exponent).collect();
                    let words: Vec<&[Word]> = tile_leaves.iter().map(|&leaf| block.slice.get_leaf(leaf)).collect();
                    scan.expand_tile(&tile_leaves, &words);
                    scan.overlays.add_leaves(*self, &tile_leaves, scan.sums, scan.column_count);
                    scan.multiply_rows(&words);
                }
                scan.write_answers(block);
            },
        );
    }
}

/// One thread's work on one block of keys.
struct BlockScan<'a, S: Simd> {
    simd: S,
    plan: Plan,
    layout: &'a Layout,
    key_vectors: Vec<KeyVector<'a, S>>,
    /// `[key vector][leaf of the tile][group][digit]`.
    selections: &'a mut [S::Vector],
    /// The selections of the Merkle levels, for the key vectors that are being expanded.
    folded: &'a mut [S::Vector],
    /// `[key vector][byte of an answer]`, with `column_count` columns.
    sums: &'a mut [S::Vector],
    column_count: usize,
    rows: RowProduct<'a, S>,
    overlays: OverlayProduct<'a, S>,
    /// The operands of each leaf's tail, for backends that convert them.
    operand_buffers: Vec<Vec<S::Operand>>,
}

impl<'a, S: Simd> BlockScan<'a, S> {
    #[inline(always)]
    fn new(simd: S, block: &KeyBlock<'a, '_>, scratch: &'a mut Buffer) -> Self {
        let layout = block.slice.layout();
        let chunk_keys: Vec<_> = block.chunks.iter().map(|chunk| (chunk, block.parse_keys(chunk))).collect();
        let vector_keys: Vec<_> =
            chunk_keys.iter().flat_map(|(chunk, keys)| keys.chunks(S::KEY_COUNT).map(|keys| (*chunk, keys))).collect();
        let vector_overlays: Vec<_> = vector_keys.iter().map(|(chunk, _)| chunk.overlay).collect();
        let plan = Plan::new::<S>(vector_keys.len() * S::KEY_COUNT, layout);
        let key_length = KeyVector::<S>::get_storage_length(block.level_count());
        // The last stripe of an overlay may end after the answer.
        let column_count = (block.answer_size() + STRIPE_WIDTH - 1).next_multiple_of(16);
        let lengths = [
            plan.vector_count() * key_length,
            plan.vector_count() * plan.tile_leaf_count() * S::SELECTION_LENGTH,
            TILE_VECTOR_COUNT * S::SELECTION_LENGTH,
            plan.vector_count() * column_count,
            RowProduct::<S>::get_storage_length(plan),
            OverlayProduct::<S>::get_storage_length(&vector_overlays, plan.tile_leaf_count()),
        ];
        let [key_storage, selections, folded, sums, row_storage, overlay_storage] =
            allocate_vectors::<S, _>(scratch, lengths);
        sums.fill(simd.zero());
        // Vectors without keys cancel out of Strassen's sums only if their digits are in range.
        selections[vector_keys.len() * plan.tile_leaf_count() * S::SELECTION_LENGTH..].fill(simd.zero());
        let key_vectors = vector_keys.iter().zip(key_storage.chunks_mut(key_length));
        Self {
            simd,
            plan,
            layout,
            key_vectors: key_vectors
                .map(|((chunk, keys), storage)| KeyVector::new(simd, chunk.prg, block.level_count(), keys, storage))
                .collect(),
            selections,
            folded,
            sums,
            column_count,
            rows: RowProduct::new(simd, plan, row_storage),
            overlays: OverlayProduct::new(simd, &vector_overlays, plan.tile_leaf_count(), overlay_storage),
            operand_buffers: vec![Vec::new(); plan.tile_leaf_count()],
        }
    }

    /// Expands every key for `leaves`, and multiplies it with the tails of their `words`.
    #[inline(always)]
    fn expand_tile(&mut self, leaves: &[usize], words: &[&[Word]]) {
        let Self { simd, plan, layout, column_count, .. } = *self;
        let (first_column, stride) = (plan.column_count(), plan.tile_leaf_count() * S::SELECTION_LENGTH);
        let mut tails = Vec::new();
        for (words, buffer) in words.iter().zip(&mut self.operand_buffers) {
            let operands = simd.prepare_operands(&words[first_column * LEAF_GROUP_COUNT..], buffer);
            tails.push(Tail { layout, first_column, operands });
        }
        let pass_count = self.key_vectors.len().div_ceil(TILE_VECTOR_COUNT);
        let row_group_count = layout.segments[0].stored_width.div_ceil(STRIPE_WIDTH) * LEAF_GROUP_COUNT;
        let next_leaf = words[0].as_ptr_range().end.cast();
        let mut prefetch = Prefetch::new_spread(next_leaf, size_of_val(words[0]), pass_count * row_group_count);
        let all_sums = self.sums.chunks_mut(TILE_VECTOR_COUNT * column_count);
        for (pass, (key_vectors, sums)) in self.key_vectors.chunks_mut(TILE_VECTOR_COUNT).zip(all_sums).enumerate() {
            // Without a row product no selection is needed later, so the passes reuse the same cache lines.
            let first_selection = if first_column > 0 { pass * TILE_VECTOR_COUNT * stride } else { 0 };
            // With a row product, the state of a block exceeds the L2 cache. Each leaf prefetches an array of the next pass.
            let next_sums = sums.as_ptr_range().end.wrapping_add(first_column);
            let next_arrays: [*const u8; MAX_TERM_COUNT] = [
                next_sums.cast(),
                next_sums.wrapping_add(column_count).cast(),
                key_vectors[key_vectors.len() - 1].get_storage_end(),
                self.selections.as_ptr().wrapping_add(first_selection + TILE_VECTOR_COUNT * stride).cast(),
            ];
            for (position, (&leaf, tail)) in leaves.iter().zip(&tails).enumerate() {
                if first_column > 0 {
                    prefetch = Prefetch::new_stream(next_arrays[position]);
                } else if pass_count == 1 || layout.is_wide() {
                    prefetch = Prefetch::new_stream(words[0].as_ptr().wrapping_add(STREAM_PREFETCH_DISTANCE).cast());
                }
                let selections = &mut self.selections[first_selection + position * S::SELECTION_LENGTH..];
                for (index, (keys, folded)) in
                    key_vectors.iter_mut().zip(self.folded.chunks_mut(S::SELECTION_LENGTH)).enumerate()
                {
                    let selection = &mut selections[index * stride..];
                    keys.expand_leaf(simd, leaf, selection, folded);
                    self.overlays.gather_selection(simd, pass * TILE_VECTOR_COUNT + index, leaf, selection, folded);
                }
                let (first_sums, second_sums) = sums.split_at_mut(column_count);
                let (first_folded, second_folded) = self.folded.split_at(S::SELECTION_LENGTH);
                let first = &selections[..S::SELECTION_LENGTH];
                if key_vectors.len() == 2 {
                    let selections = [first, &selections[stride..][..S::SELECTION_LENGTH]];
                    tail.multiply(
                        simd,
                        selections,
                        [first_folded, second_folded],
                        [first_sums, second_sums],
                        &mut prefetch,
                    );
                } else {
                    tail.multiply(simd, [first], [first_folded], [first_sums], &mut prefetch);
                }
            }
        }
    }

    #[inline(always)]
    fn multiply_rows(&mut self, leaves: &[&[Word]]) {
        let tile = Tile { plan: self.plan, leaves, selections: self.selections };
        let (simd, rows) = (self.simd, &mut self.rows);
        if self.plan.column_count() > 0 {
            simd.run(
                #[inline(always)]
                || rows.add_tile(simd, &tile),
            );
        }
    }

    #[inline(always)]
    fn write_answers(self, block: &KeyBlock) {
        let Self { simd, column_count, .. } = self;
        self.rows.add_outputs(simd, self.sums, column_count);
        self.overlays.add_remainder(simd, self.sums, column_count);
        // Transposing into a private buffer keeps the scattered accesses away from the shared cache lines and the lock.
        let mut answers = vec![0; CHUNK_KEY_COUNT * column_count];
        let mut vector_sums = self.sums.chunks(column_count);
        for chunk in block.chunks {
            let vector_answers = answers.chunks_mut(S::KEY_COUNT * column_count);
            for (answers, sums) in
                vector_answers.take(block.count_keys(chunk).div_ceil(S::KEY_COUNT)).zip(&mut vector_sums)
            {
                transpose_sums(simd, sums, answers);
            }
            chunk.answers.add_answers(&answers, column_count);
        }
    }
}

/// Converts the `sums` of one key vector, a multiple of 16 columns, to `answers`, which is `[key][column]`.
#[inline(always)]
fn transpose_sums<S: Simd>(simd: S, sums: &[S::Vector], answers: &mut [u8]) {
    let (all_columns, answers) = (sums.as_chunks().0, answers.as_chunks_mut().0);
    for (index, &columns) in all_columns.iter().enumerate() {
        let mut blocks = transpose_bytes(simd, columns);
        for key in 0..S::KEY_COUNT {
            answers[key * all_columns.len() + index] = S::as_blocks(&mut blocks)[get_block_index::<S>(key)];
        }
    }
}
