//! The products for which a leaf has only a few rows: the bands of overlays, and the top segment of wide rows.
//!
//! A product loads and stores all its sums, so the selections of several leaves are collected and multiplied together.

use std::ops::Range;

use blindlist_table::LEAF_LEVELS;

use super::band_source::BandSource;
use super::multiply::Multiplication;
use super::overlay_keys::{KeyMasks, OverlayKeys};
use super::prefetch::{Region, prefetch_line};
use super::sums::Sums;
use super::{Simd, TILE_VECTOR_COUNT, build_array};
use crate::Slice;
use crate::layout::{GROUP_ROW_COUNT, STRIPE_WIDTH, TOP_LEVEL, Word};
use crate::overlay::split_groups;
use crate::packing::WordFormat;

/// A band is multiplied when it has collected this many groups.
const MIN_PRODUCT_GROUP_COUNT: usize = 64;

/// One source, and the consecutive key vectors that it applies to.
struct BandProduct<'a, S: Simd> {
    source: BandSource<'a>,
    vectors: Range<usize>,
    masks: KeyMasks<S>,
    /// The start of its part of [`BandProducts::selections`], which is `[key vector][element of groups][digit]`.
    offset: usize,
    /// The length of that part for one key vector.
    stride: usize,
    /// The groups of the source whose selections have been collected.
    groups: Vec<usize>,
}

/// The products of one block of keys.
pub(super) struct BandList<'a, S: Simd> {
    products: Vec<BandProduct<'a, S>>,
    storage_length: usize,
    format: WordFormat,
}

impl<'a, S: Simd> BandList<'a, S> {
    /// A tile has at most `tile_leaf_count` leaves.
    pub fn new(
        slice: &'a Slice,
        vector_count: usize,
        overlay_keys: &[OverlayKeys<'a, S>],
        tile_leaf_count: usize,
    ) -> Self {
        let (mut products, mut storage_length) = (Vec::new(), 0);
        let mut add_product = |source: BandSource<'a>, vectors: Range<usize>, masks| {
            // A leaf's rows may start within a group. The sum leaves room for the padding to an even number.
            let leaf_group_count = source.max_leaf_row_count().div_ceil(GROUP_ROW_COUNT) + 1;
            let stride = (MIN_PRODUCT_GROUP_COUNT + tile_leaf_count * leaf_group_count) * S::DIGIT_COUNT;
            let offset = storage_length;
            storage_length += vectors.len() * stride;
            products.push(BandProduct { source, vectors, masks, offset, stride, groups: Vec::new() });
        };
        if slice.layout().is_wide() {
            for source in [BandSource::Top(slice), BandSource::Ancestors(slice)] {
                add_product(source, 0..vector_count, vec![None; vector_count]);
            }
        }
        for OverlayKeys { overlay, vectors, masks } in overlay_keys {
            for band in overlay.bands() {
                add_product(BandSource::Overlay(overlay, band), vectors.clone(), masks.clone());
            }
        }
        Self { products, storage_length, format: slice.backend().word_format() }
    }

    /// Returns the length of the `storage` of [`BandProducts::new`].
    pub fn get_storage_length(&self) -> usize {
        self.storage_length
    }
}

/// Forms the selection of one group of a band from the expansion of one leaf, for any key vector.
struct Gather<S: Simd> {
    /// The selection is the sum of the products of these vectors of the expansion and `operands`.
    sources: [u16; GROUP_ROW_COUNT],
    operands: [S::Operand; GROUP_ROW_COUNT],
    /// Whether `sources` are indices into the selections of the Merkle levels.
    is_folded: bool,
    /// Whether an earlier leaf has rows in the same group.
    is_continuation: bool,
    vectors: Range<usize>,
    /// The index in [`BandProducts::selections`] for the first of `vectors`, and the distance to the next.
    offset: usize,
    stride: usize,
}

impl<S: Simd> Gather<S> {
    #[inline(always)]
    fn get_target_index(&self, vector: usize) -> Option<usize> {
        self.vectors.contains(&vector).then(|| self.offset + (vector - self.vectors.start) * self.stride)
    }
}

/// The state of all band products of one block of keys.
pub(super) struct BandProducts<'a, S: Simd> {
    products: Vec<BandProduct<'a, S>>,
    selections: &'a mut [S::Vector],
    /// Those of each leaf of the current tile.
    gathers: Vec<Vec<Gather<S>>>,
    /// Operand `[source][target]` moves bit `source` of a digit to bit `target`, and clears the others.
    bit_moves: [[S::Operand; GROUP_ROW_COUNT]; GROUP_ROW_COUNT],
    /// Operand `target` puts the parity of a digit in bit `target`, and clears the others.
    parities: [S::Operand; GROUP_ROW_COUNT],
    zero_operand: S::Operand,
    stripe_groups: Vec<[Word; STRIPE_WIDTH]>,
    operand_buffer: Vec<S::Operand>,
}

impl<'a, S: Simd> BandProducts<'a, S> {
    pub fn new(simd: S, list: BandList<'a, S>, storage: &'a mut [S::Vector]) -> Self {
        let create_operand = |word: u64| simd.prepare_operands(&[word.to_le_bytes(); 2], &mut Vec::new())[0];
        let pack_bit = |source: usize, target: usize| list.format.pack_byte(source, 1 << target);
        Self {
            bit_moves: std::array::from_fn(|source| {
                std::array::from_fn(|target| create_operand(pack_bit(source, target)))
            }),
            parities: std::array::from_fn(|target| {
                create_operand((0..GROUP_ROW_COUNT).map(|source| pack_bit(source, target)).sum())
            }),
            zero_operand: create_operand(0),
            products: list.products,
            selections: storage,
            gathers: Vec::new(),
            stripe_groups: Vec::new(),
            operand_buffer: Vec::new(),
        }
    }

    /// Starts a tile. Every key vector then collects its `leaves` in this order.
    #[inline(always)]
    pub fn start_tile(&mut self, leaves: &[usize]) {
        let digit_row_count = GROUP_ROW_COUNT / S::DIGIT_COUNT;
        self.gathers.resize_with(self.gathers.len().max(leaves.len()), Vec::new);
        for (gathers, &leaf) in self.gathers.iter_mut().zip(leaves) {
            gathers.clear();
            for BandProduct { source, vectors, offset, stride, groups, .. } in &mut self.products {
                let level = source.level();
                let level_length = S::SELECTION_LENGTH >> level.min(TOP_LEVEL);
                let level_start = if level == 0 { 0 } else { level_length };
                for (group, positions) in split_groups(source.get_positions(leaf)) {
                    let (mut sources, mut operands) = ([level_start as u16; _], [self.zero_operand; _]);
                    for position in positions {
                        let target = position % GROUP_ROW_COUNT;
                        if level == LEAF_LEVELS {
                            sources = std::array::from_fn(|index| (level_start + index % level_length) as u16);
                            operands[..level_length].fill(self.parities[target]);
                        } else {
                            let row = source.get_row(position);
                            // The mask changes no index, and keeps all within the level.
                            sources[target] = (level_start + ((row / digit_row_count) & (level_length - 1))) as u16;
                            operands[target] = self.bit_moves[row % digit_row_count][target];
                        }
                    }
                    let is_continuation = groups.last() == Some(&group);
                    groups.extend((!is_continuation).then_some(group));
                    gathers.push(Gather {
                        sources,
                        operands,
                        is_folded: level > 0,
                        is_continuation,
                        vectors: vectors.clone(),
                        offset: *offset + (groups.len() - 1) * S::DIGIT_COUNT,
                        stride: *stride,
                    });
                }
            }
        }
    }

    /// Fetches the incomplete groups that key vector `vector` continues with the leaf at `position` of the tile.
    #[inline(always)]
    pub fn prefetch_selections(&self, vector: usize, position: usize) {
        for gather in self.gathers[position].iter().filter(|gather| gather.is_continuation) {
            if let Some(index) = gather.get_target_index(vector) {
                prefetch_line(self.selections.as_ptr().wrapping_add(index).cast());
            }
        }
    }

    /// Collects the bits of key vector `vector` from the results of its expansion for the leaf at `position` of the tile.
    #[inline(always)]
    pub fn collect_selection(
        &mut self,
        simd: S,
        vector: usize,
        position: usize,
        selection: &[S::Vector],
        folded: &[S::Vector],
    ) {
        let (selection, folded) = (&selection[..S::SELECTION_LENGTH], &folded[..S::SELECTION_LENGTH]);
        let selections = &mut *self.selections;
        for gather in &self.gathers[position] {
            let Some(index) = gather.get_target_index(vector) else { continue };
            let source = if gather.is_folded { folded } else { selection };
            let bits = build_array!([0 1 2 3 4 5 6 7], |term| {
                // SAFETY: `start_tile` takes each index from one level, and all levels end within `SELECTION_LENGTH`.
                let digits = unsafe { *source.get_unchecked(usize::from(gather.sources[term])) };
                simd.multiply(digits, &gather.operands[term], 0)
            });
            let sums = [simd.xor3(bits[0], bits[1], bits[2]), simd.xor3(bits[3], bits[4], bits[5])];
            let bytes = simd.xor3(sums[0], sums[1], simd.xor(bits[6], bits[7]));
            for (digit, target) in selections[index..][..S::DIGIT_COUNT].iter_mut().enumerate() {
                let digits = simd.get_digit(bytes, digit);
                *target = if gather.is_continuation { simd.xor(*target, digits) } else { digits };
            }
        }
    }

    /// Appends the memory of the sources that [`Self::finish_tile`] will read to `regions`.
    pub fn list_due_regions(&self, regions: &mut Vec<Region>) {
        for product in self.products.iter().filter(|product| product.groups.len() >= MIN_PRODUCT_GROUP_COUNT) {
            regions.extend(product.groups.iter().filter_map(|&group| product.source.get_region(group)));
        }
    }

    /// Ends a tile.
    pub fn finish_tile(&mut self, simd: S, sums: &mut Sums<S>) {
        self.multiply_bands(simd, MIN_PRODUCT_GROUP_COUNT, sums);
    }

    /// Ends the scan.
    pub fn add_remainder(&mut self, simd: S, sums: &mut Sums<S>) {
        self.multiply_bands(simd, 1, sums);
    }

    fn multiply_bands(&mut self, simd: S, min_group_count: usize, sums: &mut Sums<S>) {
        for product in self.products.iter_mut().filter(|product| product.groups.len() >= min_group_count) {
            let selections = &mut self.selections[product.offset..][..product.vectors.len() * product.stride];
            simd.run(
                #[inline(always)]
                || {
                    product.apply_masks(simd, selections);
                    for (stripe, column) in product.source.answer_columns().step_by(STRIPE_WIDTH).enumerate() {
                        let groups = &mut self.stripe_groups;
                        groups.resize(product.groups.len().next_multiple_of(2), Default::default());
                        groups[product.groups.len()..].fill(Default::default());
                        product.source.copy_stripe(&product.groups, stripe, groups);
                        let operands = simd.prepare_operands(groups.as_flattened(), &mut self.operand_buffer);
                        for vector in product.vectors.clone().step_by(TILE_VECTOR_COUNT) {
                            if vector + TILE_VECTOR_COUNT <= product.vectors.end {
                                product.multiply_stripe::<TILE_VECTOR_COUNT>(
                                    simd, selections, vector, operands, column, sums,
                                );
                            } else {
                                product.multiply_stripe::<1>(simd, selections, vector, operands, column, sums);
                            }
                        }
                    }
                },
            );
            product.groups.clear();
        }
    }
}

impl<S: Simd> BandProduct<'_, S> {
    /// Clears the bits of the keys that do not use the source in the product's `selections`.
    #[inline(always)]
    fn apply_masks(&self, simd: S, selections: &mut [S::Vector]) {
        for (selection, mask) in selections.chunks_mut(self.stride).zip(&self.masks) {
            let Some(mask) = *mask else { continue };
            for digits in &mut selection[..self.groups.len() * S::DIGIT_COUNT] {
                *digits = simd.and(*digits, mask);
            }
        }
    }

    #[inline(always)]
    fn multiply_stripe<const VECTORS: usize>(
        &self,
        simd: S,
        product_selections: &[S::Vector],
        first_vector: usize,
        operands: &[S::Operand],
        column: usize,
        sums: &mut Sums<S>,
    ) {
        let length = operands.len() / STRIPE_WIDTH * S::DIGIT_COUNT;
        let mut selections: [&[S::Vector]; VECTORS] = [&[]; _];
        for (index, selection) in (first_vector - self.vectors.start..).zip(&mut selections) {
            *selection = &product_selections[index * self.stride..][..length];
        }
        // The sums of the next call.
        if first_vector + 2 * VECTORS <= self.vectors.end {
            for stripe in sums.get_stripes_mut::<VECTORS>(first_vector + VECTORS, column) {
                stripe.iter().for_each(|sum| prefetch_line(std::ptr::from_ref(sum).cast()));
            }
        }
        let stripes = sums.get_stripes_mut::<VECTORS>(first_vector, column);
        Multiplication { selections, operands, sums: stripes }.compute_stripe::<STRIPE_WIDTH>(simd, None);
    }
}
