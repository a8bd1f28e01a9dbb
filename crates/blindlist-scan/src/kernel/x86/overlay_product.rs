//! The product of key vectors and their overlays.
//!
//! After the expansion of a leaf, the selection bits of its changed rows are gathered into dense groups. The groups of
//! several leaves are multiplied together, since each product loads and stores all the sums of a band.

use std::ops::Range;

use super::multiply::{Multiplication, Prefetch};
use super::{Simd, TILE_VECTOR_COUNT};
use crate::Overlay;
use crate::layout::{GROUP_ROW_COUNT, LEAF_GROUP_COUNT, STRIPE_WIDTH, Word};
use crate::overlay::Band;

/// A band is multiplied when it has gathered this many groups.
const MIN_PRODUCT_GROUP_COUNT: usize = 32;

/// The state of all overlay products of one block of keys.
pub(super) struct OverlayProduct<'a, S: Simd> {
    bands: Vec<BandProduct<'a, S>>,
    /// For each key vector, the indices of its `bands`.
    vector_bands: Vec<Range<usize>>,
    /// Operand `8 * target + source` moves bit `source` of a selection byte to bit `target`, and clears the others.
    bit_moves: Vec<S::Operand>,
    stripe_words: Vec<Word>,
    operand_buffer: Vec<S::Operand>,
}

/// One band of an overlay, and the consecutive key vectors that have this overlay.
struct BandProduct<'a, S: Simd> {
    band: &'a Band,
    first_vector: usize,
    /// `[key vector][group][digit]`, with room for `capacity` groups.
    selections: &'a mut [S::Vector],
    capacity: usize,
    /// For each key vector, the number of groups in `selections`. They are equal between tiles.
    group_counts: Vec<usize>,
    /// The leaves of these groups.
    leaves: Vec<usize>,
}

impl<'a, S: Simd> OverlayProduct<'a, S> {
    /// Returns the length of the `storage` of [`OverlayProduct::new`].
    pub fn get_storage_length(vector_overlays: &[Option<&Overlay>], tile_leaf_count: usize) -> usize {
        let bands = vector_overlays.iter().flatten().flat_map(|overlay| overlay.bands());
        bands.map(|band| get_capacity(band, tile_leaf_count) * S::DIGIT_COUNT).sum()
    }

    /// `vector_overlays` has an element for each key vector, and a tile has at most `tile_leaf_count` leaves.
    pub fn new(
        simd: S,
        vector_overlays: &[Option<&'a Overlay>],
        tile_leaf_count: usize,
        mut storage: &'a mut [S::Vector],
    ) -> Self {
        let (mut bands, mut vector_bands, mut bit_moves) = (Vec::new(), Vec::new(), Vec::new());
        for run in
            vector_overlays.chunk_by(|first, second| first.map(std::ptr::from_ref) == second.map(std::ptr::from_ref))
        {
            let first_band = bands.len();
            for band in run[0].into_iter().flat_map(Overlay::bands) {
                let capacity = get_capacity(band, tile_leaf_count);
                bands.push(BandProduct {
                    band,
                    first_vector: vector_bands.len(),
                    selections: storage
                        .split_off_mut(..run.len() * capacity * S::DIGIT_COUNT)
                        .expect("storage is long enough"),
                    capacity,
                    group_counts: vec![0; run.len()],
                    leaves: Vec::new(),
                });
            }
            vector_bands.extend(std::iter::repeat_n(first_band..bands.len(), run.len()));
        }
        if let Some(overlay) = vector_overlays.iter().flatten().next() {
            let format = overlay.backend().word_format();
            let words: [Word; 64] =
                std::array::from_fn(|index| format.pack_byte(index % 8, 1 << (index / 8)).to_le_bytes());
            bit_moves = simd.prepare_operands(&words, &mut Vec::new()).to_vec();
        }
        Self { bands, vector_bands, bit_moves, stripe_words: Vec::new(), operand_buffer: Vec::new() }
    }

    /// Gathers the bits of key vector `vector` for `leaf` from the results of its expansion.
    #[inline(always)]
    pub fn gather_selection(
        &mut self,
        simd: S,
        vector: usize,
        leaf: usize,
        selection: &[S::Vector],
        folded: &[S::Vector],
    ) {
        for product in &mut self.bands[self.vector_bands[vector].clone()] {
            let source = match product.band.level {
                0 => selection,
                level => &folded[(LEAF_GROUP_COUNT >> level) * S::DIGIT_COUNT..],
            };
            let (groups, vector) = (product.band.get_rows(leaf), vector - product.first_vector);
            let first_group = vector * product.capacity + product.group_counts[vector];
            product.group_counts[vector] += groups.len();
            let targets = product.selections[first_group * S::DIGIT_COUNT..].chunks_exact_mut(S::DIGIT_COUNT);
            for (rows, digits) in groups.iter().zip(targets) {
                let mut bytes = simd.zero();
                for (&row, bit_moves) in rows.iter().zip(self.bit_moves.as_chunks::<GROUP_ROW_COUNT>().0) {
                    let index = usize::from(row) * S::DIGIT_COUNT / GROUP_ROW_COUNT;
                    let bit_move = &bit_moves[usize::from(row) % GROUP_ROW_COUNT];
                    bytes = simd.xor(bytes, simd.multiply(source[index], bit_move, index % S::DIGIT_COUNT));
                }
                for (digit, target) in digits.iter_mut().enumerate() {
                    *target = simd.get_digit(bytes, digit);
                }
            }
        }
    }

    /// Ends a tile, after every key vector has gathered its `leaves` in this order. `sums` is `[key vector][column]`.
    pub fn add_leaves(&mut self, simd: S, leaves: &[usize], sums: &mut [S::Vector], column_count: usize) {
        self.bands.iter_mut().for_each(|product| product.leaves.extend(leaves));
        self.multiply_bands(simd, MIN_PRODUCT_GROUP_COUNT, sums, column_count);
    }

    /// Ends the scan.
    pub fn add_remainder(mut self, simd: S, sums: &mut [S::Vector], column_count: usize) {
        self.multiply_bands(simd, 1, sums, column_count);
    }

    fn multiply_bands(&mut self, simd: S, min_group_count: usize, sums: &mut [S::Vector], column_count: usize) {
        for product in self.bands.iter_mut().filter(|product| product.group_counts[0] >= min_group_count) {
            simd.run(
                #[inline(always)]
                || {
                    for stripe in 0..product.band.stripe_count {
                        product.copy_stripe(stripe, &mut self.stripe_words);
                        let operands = simd.prepare_operands(&self.stripe_words, &mut self.operand_buffer);
                        product.multiply_stripe(simd, stripe, operands, sums, column_count);
                    }
                },
            );
            product.group_counts.fill(0);
            product.leaves.clear();
        }
    }
}

impl<S: Simd> BandProduct<'_, S> {
    /// Replaces `words` with one `stripe` of the gathered groups, padded with zeros to an even number of groups.
    #[inline(always)]
    fn copy_stripe(&self, stripe: usize, words: &mut Vec<Word>) {
        words.clear();
        for &leaf in &self.leaves {
            for group in self.band.get_words(leaf).chunks_exact(self.band.stored_width()) {
                words.extend_from_slice(&group.as_chunks::<STRIPE_WIDTH>().0[stripe]);
            }
        }
        words.resize(words.len().next_multiple_of(2 * STRIPE_WIDTH), Word::default());
    }

    #[inline(always)]
    fn multiply_stripe(
        &self,
        simd: S,
        stripe: usize,
        operands: &[S::Operand],
        sums: &mut [S::Vector],
        column_count: usize,
    ) {
        let (length, stride) = (operands.len() / STRIPE_WIDTH * S::DIGIT_COUNT, self.capacity * S::DIGIT_COUNT);
        let first_column = self.band.answer_offset + stripe * STRIPE_WIDTH;
        let all_sums = sums[self.first_vector * column_count..].chunks_mut(TILE_VECTOR_COUNT * column_count);
        for (selections, sums) in self.selections.chunks(TILE_VECTOR_COUNT * stride).zip(all_sums) {
            let (first_sums, second_sums) = sums.split_at_mut(column_count);
            let first_sums = &mut first_sums[first_column..][..STRIPE_WIDTH];
            let prefetch = Prefetch::new_spread(first_sums.as_ptr().cast(), 0, 1);
            if selections.len() > stride {
                let selections = [&selections[..length], &selections[stride..][..length]];
                let sums = [first_sums, &mut second_sums[first_column..][..STRIPE_WIDTH]];
                Multiplication { selections, operands, sums }.compute_stripe::<STRIPE_WIDTH>(simd, prefetch);
            } else {
                Multiplication { selections: [&selections[..length]], operands, sums: [first_sums] }
                    .compute_stripe::<STRIPE_WIDTH>(simd, prefetch);
            }
        }
    }
}

/// Returns the most groups that a key vector holds for `band`, the padding to an even number included.
fn get_capacity(band: &Band, tile_leaf_count: usize) -> usize {
    MIN_PRODUCT_GROUP_COUNT + tile_leaf_count * band.max_leaf_group_count
}
