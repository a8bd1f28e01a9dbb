//! The loop nest that all vector backends share.

use super::bands::{BandList, BandProducts};
use super::expand::KeyVector;
use super::overlay_keys::group_keys_by_overlay;
use super::plan::Plan;
use super::prefetch::{LookaheadPrefetch, Prefetch, Region, get_region};
use super::rows::multiply_leaf;
use super::strassen::StrassenProduct;
use super::sums::Sums;
use super::tail::{TailBuffers, TailList};
use super::workspace::allocate_vectors;
use super::{Simd, TILE_VECTOR_COUNT};
use crate::Slice;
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
                        scan.bands.start_tile(tile_leaves);
                        scan.list_next_regions(block.slice, tile_leaves);
                        scan.expand_tile(tile_leaves, &words);
                        scan.multiply_rows(&words);
                        scan.bands.finish_tile(*self, &mut scan.sums);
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
    /// `[key vector][leaf][group][digit]`. Unless [`Plan::keeps_selections`], all key vectors take turns in
    /// [`TILE_VECTOR_COUNT`] elements, which stay in the cache.
    selections: &'a mut [S::Vector],
    /// The selections of the Merkle levels, for the key vectors that are being expanded.
    folded: &'a mut [S::Vector],
    sums: Sums<'a, S>,
    strassen: Option<StrassenProduct<'a, S>>,
    bands: BandProducts<'a, S>,
    tail_list: TailList<'a, S>,
    /// One for each leaf of a tile.
    tail_buffers: Vec<TailBuffers<S>>,
    /// The operands of one stripe of the row product, for backends that convert them.
    stripe_buffer: Vec<S::Operand>,
    lookahead: LookaheadPrefetch,
}

impl<'a, S: Simd> BlockScan<'a, S> {
    #[inline(always)]
    fn new(simd: S, block: &KeyBlock<'a, '_>, scratch: &'a mut Buffer) -> Self {
        let layout = block.slice.layout();
        let vector_keys = Vec::from_iter(block.chunks.iter().flat_map(|chunk| chunk.keys.chunks(S::KEY_COUNT)));
        let overlay_keys = group_keys_by_overlay(simd, &vector_keys);
        let plan = Plan::new::<S>(vector_keys.len(), block.thread_leaf_count, layout);
        let key_length = KeyVector::<S>::get_storage_length(block.level_count());
        let band_list = BandList::new(block.slice, vector_keys.len(), &overlay_keys, plan.tile_leaf_count);
        let stride = plan.tile_leaf_count * S::SELECTION_LENGTH;
        let lengths = [
            plan.vector_count * key_length,
            stride * if plan.keeps_selections() { plan.vector_count } else { TILE_VECTOR_COUNT },
            TILE_VECTOR_COUNT * S::SELECTION_LENGTH,
            Sums::<S>::get_storage_length(plan, block.answer_size()),
            StrassenProduct::<S>::get_storage_length(plan),
            band_list.get_storage_length(),
        ];
        let [key_storage, selections, folded, sums, strassen_storage, band_storage] =
            allocate_vectors::<S, _>(scratch, lengths);
        // Arbitrary padding would not cancel, because `pshufb` is not linear in indices above 15.
        selections.get_mut(vector_keys.len() * stride..).unwrap_or_default().fill(simd.zero());
        let tail_list = TailList::new(vector_keys.len(), &overlay_keys);
        let key_vectors = vector_keys.iter().zip(key_storage.chunks_mut(key_length));
        Self {
            simd,
            plan,
            layout,
            key_vectors: key_vectors
                .map(|(keys, storage)| KeyVector::new(simd, block.level_count(), keys, storage))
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
            tail_buffers: (0..plan.tile_leaf_count).map(|_| tail_list.create_buffers()).collect(),
            tail_list,
            stripe_buffer: Vec::new(),
            lookahead: LookaheadPrefetch::default(),
        }
    }

    /// Expands every key for `leaves`, and multiplies it with the tails of their `words`.
    #[inline(always)]
    fn expand_tile(&mut self, leaves: &[usize], words: &[&[Word]]) {
        let Self { simd, plan, layout, .. } = *self;
        let (first_column, stride) = (plan.column_count(), plan.tile_leaf_count * S::SELECTION_LENGTH);
        let (mut tails, mut tail_buffers) = (Vec::new(), std::mem::take(&mut self.tail_buffers));
        let tail_count = self.tail_list.count_tails();
        for ((&leaf, &words), buffers) in leaves.iter().zip(words).zip(&mut tail_buffers) {
            self.tail_list.create_tails(simd, (layout, first_column), (leaf, words), buffers, &mut tails);
        }
        let pass_count = self.key_vectors.len().div_ceil(TILE_VECTOR_COUNT);
        let row_group_count = layout.segments[0].stored_width.div_ceil(STRIPE_WIDTH) * LEAF_GROUP_COUNT;
        let next_leaf = words[0].as_ptr_range().end.cast();
        let mut prefetch = Prefetch::new_spread(next_leaf, size_of_val(words[0]), pass_count * row_group_count);
        self.lookahead.set_call_count(pass_count);
        for pass in 0..pass_count {
            if first_column == 0 {
                self.lookahead.fetch_next();
            }
            let vectors = pass * TILE_VECTOR_COUNT..self.key_vectors.len().min((pass + 1) * TILE_VECTOR_COUNT);
            let start = if plan.keeps_selections() { vectors.start * stride } else { 0 };
            for (position, tails) in tails.chunks(tail_count).enumerate() {
                if pass == 0 && (first_column > 0 || pass_count == 1) {
                    let address = words[position]
                        .as_ptr()
                        .wrapping_add(first_column * LEAF_GROUP_COUNT + STREAM_PREFETCH_DISTANCE);
                    prefetch = Prefetch::new_stream(address.cast());
                } else if first_column > 0 && position == 0 {
                    // The memory that is written next: this pass's operands, or the next pass's selections.
                    prefetch = Prefetch::new_stream(match &self.strassen {
                        Some(strassen) if plan.level_count == 1 => strassen.get_pair_address(pass),
                        _ => self.selections.as_ptr().wrapping_add(vectors.end * stride).cast(),
                    });
                }
                let start = start + position * S::SELECTION_LENGTH;
                for (index, vector) in vectors.clone().enumerate() {
                    let regions = self.list_evicted_regions(vector, leaves, position);
                    let selection = &mut self.selections[start + index * stride..];
                    let folded = &mut self.folded[index * S::SELECTION_LENGTH..];
                    self.bands.prefetch_selections(vector, position);
                    self.key_vectors[vector].expand_leaf(simd, leaves[position], selection, folded, regions);
                    self.bands.collect_selection(simd, vector, position, selection, folded);
                }
                let get_selection = |index: usize| &self.selections[start + index * stride..][..S::SELECTION_LENGTH];
                let get_folded = |index: usize| &self.folded[index * S::SELECTION_LENGTH..][..S::SELECTION_LENGTH];
                let last = vectors.len() - 1;
                let expansions = [[get_selection(0), get_selection(last)], [get_folded(0), get_folded(last)]];
                self.tail_list.multiply_tails(simd, tails, vectors.clone(), expansions, &mut self.sums, &mut prefetch);
            }
            if let Some(strassen) = self.strassen.as_mut().filter(|_| plan.level_count == 1) {
                self.selections[vectors.len() * stride..].fill(simd.zero());
                strassen.add_pair(simd, pass, self.selections, leaves.len());
            }
        }
        self.tail_buffers = tail_buffers;
    }

    /// Returns what the expansion of `vector` for `leaves[position]` prefetches, because the row product has evicted it
    /// from the L2 cache: its sums of the Merkle levels, and the keys that follow it in the next pass.
    #[inline(always)]
    fn list_evicted_regions(&self, vector: usize, leaves: &[usize], position: usize) -> [Region; 2] {
        let (mut regions, first_column) = ([(std::ptr::null(), 0); 2], self.plan.column_count());
        if first_column > 0 && position == 0 {
            regions[0] = self.sums.get_tail_region(vector, self.layout.segments[TOP_LEVEL as usize].answer_offset);
        }
        let next_keys = self.key_vectors.get(vector + TILE_VECTOR_COUNT);
        if let Some(keys) = next_keys.filter(|_| first_column > 0 && position == leaves.len() - 1) {
            regions[1] = keys.get_region(leaves[0]);
        }
        regions
    }

    /// Chooses what the tile of `leaves` prefetches: the bands that are due, and the next tile's tails.
    fn list_next_regions(&mut self, slice: &Slice, leaves: &[usize]) {
        let (regions, first_column) = (&mut self.lookahead.regions, self.plan.column_count());
        regions.clear();
        for leaf in (leaves[leaves.len() - 1] + 1..slice.spec().leaves().end).take(self.plan.tile_leaf_count) {
            regions.extend(self.tail_list.iter_dense_nodes(leaf).map(get_region));
            // Without a row product, the tails prefetch the whole next leaf.
            if first_column > 0 {
                let words = first_column * LEAF_GROUP_COUNT..self.layout.inner_node_words().end;
                regions.push(get_region(&slice.get_leaf(leaf)[words]));
            }
        }
        self.bands.list_due_regions(regions);
    }

    #[inline(always)]
    fn multiply_rows(&mut self, leaves: &[&[Word]]) {
        let Self { simd, plan, .. } = *self;
        if let Some(strassen) = &mut self.strassen {
            simd.run(
                #[inline(always)]
                || strassen.add_tile(simd, leaves, self.selections, &mut self.stripe_buffer, &mut self.lookahead),
            );
        } else if plan.panel_count > 0 {
            simd.run(
                #[inline(always)]
                || {
                    multiply_leaf(
                        simd,
                        plan,
                        leaves[0],
                        self.selections,
                        self.sums.stripes,
                        &mut self.stripe_buffer,
                        &mut self.lookahead,
                    )
                },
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
            vectors = vectors.end..vectors.end + chunk.keys.len().div_ceil(S::KEY_COUNT);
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
