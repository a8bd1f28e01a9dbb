//! The loop nest that all vector backends share.

use super::bands::{BandList, BandProducts};
use super::expand::KeyVector;
use super::plan::Plan;
use super::prefetch::Prefetch;
use super::rows::multiply_leaf;
use super::strassen::StrassenProduct;
use super::sums::Sums;
use super::tail::Tail;
use super::workspace::allocate_vectors;
use super::{Simd, TILE_VECTOR_COUNT};
use crate::buffer::Buffer;
use crate::kernel::{CHUNK_KEY_COUNT, DEFAULT_BLOCK_KEY_COUNT, Kernel, KeyBlock};
use crate::layout::{LEAF_GROUP_COUNT, Layout, STRIPE_WIDTH, TOP_LEVEL, Word};

/// Words between the one that is multiplied and the one that is prefetched, when a leaf is read as a stream.
const STREAM_PREFETCH_DISTANCE: usize = 512;
/// Two register tiles in each product of two levels of Strassen's algorithm. More keys are no faster and need more cache.
const MAX_WIDE_BLOCK_KEY_COUNT: usize = 1536;
/// Lookup tables are built once for each block, and the slower product leaves time to read selections from the L3 cache.
const MAX_LOOKUP_BLOCK_KEY_COUNT: usize = 3072;

impl<S: Simd> Kernel for S {
    fn scan_block(&self, block: &KeyBlock, leaves: &mut dyn Iterator<Item = usize>, scratch: &mut Buffer) {
        self.run(
            #[inline(always)]
            || {
                let mut scan = BlockScan::new(*self, block, scratch);
                loop {
                    let tile_leaves: Vec<usize> = leaves.take(scan.plan.tile_leaf_count).collect();
                    if tile_leaves.is_empty() {
                        break;
                    }
                    for tile_leaves in tile_leaves.chunks(1 << tile_leaves.len().ilog2()) {
                        let words: Vec<&[Word]> = tile_leaves.iter().map(|&leaf| block.slice.get_leaf(leaf)).collect();
                        scan.expand_tile(tile_leaves, &words);
                        scan.bands.add_leaves(*self, tile_leaves, &mut scan.sums);
                        scan.multiply_rows(&words);
                    }
                }
                scan.write_answers(block);
            },
        );
    }

    fn get_max_block_key_count(&self, layout: &Layout) -> usize {
        match (layout.is_wide(), S::HAS_LARGE_OPERANDS) {
            (false, _) => DEFAULT_BLOCK_KEY_COUNT,
            (true, false) => MAX_WIDE_BLOCK_KEY_COUNT,
            (true, true) => MAX_LOOKUP_BLOCK_KEY_COUNT,
        }
    }
}

/// One thread's work on one block of keys.
struct BlockScan<'a, S: Simd> {
    simd: S,
    plan: Plan,
    layout: &'a Layout,
    key_vectors: Vec<KeyVector<'a, S>>,
    /// `[key vector][leaf][group][digit]`. Without a row product, all key vectors take turns in the first
    /// [`TILE_VECTOR_COUNT`] elements, which stay in the cache.
    selections: &'a mut [S::Vector],
    /// The selections of the Merkle levels, for the key vectors that are being expanded.
    folded: &'a mut [S::Vector],
    sums: Sums<'a, S>,
    strassen: Option<StrassenProduct<'a, S>>,
    bands: BandProducts<'a, S>,
    /// The operands of each leaf's tail, for backends that convert them.
    operand_buffers: Vec<Vec<S::Operand>>,
    /// The same for one stripe of the row product.
    stripe_buffer: Vec<S::Operand>,
}

impl<'a, S: Simd> BlockScan<'a, S> {
    #[inline(always)]
    fn new(simd: S, block: &KeyBlock<'a, '_>, scratch: &'a mut Buffer) -> Self {
        let layout = block.slice.layout();
        let chunk_keys: Vec<_> = block.chunks.iter().map(|chunk| (chunk, block.parse_keys(chunk))).collect();
        let vector_keys: Vec<_> =
            chunk_keys.iter().flat_map(|(chunk, keys)| keys.chunks(S::KEY_COUNT).map(|keys| (*chunk, keys))).collect();
        let vector_overlays: Vec<_> = vector_keys.iter().map(|(chunk, _)| chunk.overlay).collect();
        let plan = Plan::new::<S>(vector_keys.len(), block.thread_leaf_count, layout);
        let key_length = KeyVector::<S>::get_storage_length(block.level_count());
        let band_list = BandList::new(block.slice, &vector_overlays, plan.tile_leaf_count);
        let stride = plan.tile_leaf_count * S::SELECTION_LENGTH;
        let lengths = [
            plan.vector_count * key_length,
            stride * if plan.panel_count > 0 { plan.vector_count } else { TILE_VECTOR_COUNT },
            TILE_VECTOR_COUNT * S::SELECTION_LENGTH,
            Sums::<S>::get_storage_length(plan, block.answer_size()),
            StrassenProduct::<S>::get_storage_length(plan),
            band_list.get_storage_length::<S>(),
        ];
        let [key_storage, selections, folded, sums, strassen_storage, band_storage] =
            allocate_vectors::<S, _>(scratch, lengths);
        // Arbitrary padding would not cancel, because `pshufb` is not linear in indices above 15.
        selections.get_mut(vector_keys.len() * stride..).unwrap_or_default().fill(simd.zero());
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
            sums: Sums::new(simd, plan, block.answer_size(), sums),
            strassen: if plan.level_count > 0 {
                Some(StrassenProduct::new(simd, plan, strassen_storage))
            } else {
                None
            },
            bands: BandProducts::new(simd, band_list, band_storage),
            operand_buffers: vec![Vec::new(); plan.tile_leaf_count],
            stripe_buffer: Vec::new(),
        }
    }

    /// Expands every key for `leaves`, and multiplies it with the tails of their `words`.
    #[inline(always)]
    fn expand_tile(&mut self, leaves: &[usize], words: &[&[Word]]) {
        let Self { simd, plan, layout, .. } = *self;
        let (first_column, stride) = (plan.column_count(), plan.tile_leaf_count * S::SELECTION_LENGTH);
        let tail_end =
            if layout.is_wide() { layout.segments[TOP_LEVEL as usize].word_offset } else { layout.leaf_word_count };
        let tail_words = first_column * LEAF_GROUP_COUNT..tail_end;
        let mut tails = Vec::new();
        for (words, buffer) in words.iter().zip(&mut self.operand_buffers) {
            tails.push(Tail {
                layout,
                first_column,
                operands: simd.prepare_operands(&words[tail_words.clone()], buffer),
            });
        }
        let pass_count = self.key_vectors.len().div_ceil(TILE_VECTOR_COUNT);
        let row_group_count = layout.segments[0].stored_width.div_ceil(STRIPE_WIDTH) * LEAF_GROUP_COUNT;
        let next_leaf = words[0].as_ptr_range().end.cast();
        let mut prefetch = Prefetch::new_spread(next_leaf, size_of_val(words[0]), pass_count * row_group_count);
        for (pass, key_vectors) in self.key_vectors.chunks_mut(TILE_VECTOR_COUNT).enumerate() {
            let first_vector = pass * TILE_VECTOR_COUNT;
            let start = if first_column > 0 { first_vector * stride } else { 0 };
            for (position, (&leaf, tail)) in leaves.iter().zip(&tails).enumerate() {
                if pass == 0 && (first_column > 0 || pass_count == 1) {
                    let address = words[position].as_ptr().wrapping_add(tail_words.start + STREAM_PREFETCH_DISTANCE);
                    prefetch = Prefetch::new_stream(address.cast());
                } else if first_column > 0 && position == 0 {
                    // The row product has evicted the keys from the L2 cache, so each pass prefetches those of the next.
                    prefetch = Prefetch::new_stream(key_vectors[key_vectors.len() - 1].get_storage_end());
                }
                let selections = &mut self.selections[start + position * S::SELECTION_LENGTH..];
                for (index, (keys, folded)) in
                    key_vectors.iter_mut().zip(self.folded.chunks_mut(S::SELECTION_LENGTH)).enumerate()
                {
                    let selection = &mut selections[index * stride..];
                    // It has also evicted the sums of the Merkle levels.
                    let [sums] = self.sums.get_tails_mut(first_vector + index);
                    let prefetch =
                        (first_column > 0 && position == 0).then(|| Prefetch::new_stream(sums.as_ptr().cast()));
                    keys.expand_leaf(simd, leaf, selection, folded, prefetch);
                    self.bands.collect_selection(simd, first_vector + index, leaf, selection, folded);
                }
                let (first_folded, second_folded) = self.folded.split_at(S::SELECTION_LENGTH);
                let first = &selections[..S::SELECTION_LENGTH];
                if key_vectors.len() == 2 {
                    let (selections, folded) =
                        ([first, &selections[stride..][..S::SELECTION_LENGTH]], [first_folded, second_folded]);
                    tail.multiply(simd, selections, folded, self.sums.get_tails_mut(first_vector), &mut prefetch);
                } else {
                    tail.multiply(simd, [first], [first_folded], self.sums.get_tails_mut(first_vector), &mut prefetch);
                }
            }
        }
    }

    #[inline(always)]
    fn multiply_rows(&mut self, leaves: &[&[Word]]) {
        let Self { simd, plan, .. } = *self;
        if let Some(strassen) = &mut self.strassen {
            simd.run(
                #[inline(always)]
                || strassen.add_tile(simd, leaves, self.selections, &mut self.stripe_buffer),
            );
        } else if plan.panel_count > 0 {
            simd.run(
                #[inline(always)]
                || multiply_leaf(simd, plan, leaves[0], self.selections, self.sums.stripes, &mut self.stripe_buffer),
            );
        }
    }

    #[inline(always)]
    fn write_answers(mut self, block: &KeyBlock) {
        let (simd, column_count) = (self.simd, self.sums.column_count());
        self.bands.add_remainder(simd, &mut self.sums);
        // Transposing into a private buffer keeps the scattered accesses away from the shared cache lines and the lock.
        let mut answers = vec![0; CHUNK_KEY_COUNT * column_count];
        let mut vectors = 0..0;
        for chunk in block.chunks {
            vectors = vectors.end..vectors.end + block.count_keys(chunk).div_ceil(S::KEY_COUNT);
            for (vector, answers) in vectors.clone().zip(answers.chunks_mut(S::KEY_COUNT * column_count)) {
                if let Some(strassen) = self.strassen.as_ref().filter(|_| vector % self.plan.part_count() == 0) {
                    strassen.add_to_answers(simd, vector / self.plan.part_count(), self.sums.stripes);
                }
                self.sums.transpose_vector(simd, vector, answers);
            }
            chunk.answers.add_answers(&answers, column_count);
        }
    }
}
