//! The products for which a leaf has only a few groups: the bands of overlays, and the top segment of wide rows.
//!
//! A product loads and stores all its sums, so the selections of several leaves are collected and multiplied together.

use std::ops::Range;

use super::multiply::Multiplication;
use super::overlay_keys::{KeyMasks, OverlayKeys};
use super::prefetch::prefetch_line;
use super::sums::Sums;
use super::{Simd, TILE_VECTOR_COUNT, build_array};
use crate::Slice;
use crate::layout::{GROUP_ROW_COUNT, LEAF_GROUP_COUNT, STRIPE_WIDTH, Segment, TOP_LEVEL, Word};
use crate::overlay::Band;
use crate::packing::WordFormat;

/// A band is multiplied when it has collected this many groups.
const MIN_PRODUCT_GROUP_COUNT: usize = 64;
const TOP_GROUP_COUNT: usize = LEAF_GROUP_COUNT >> TOP_LEVEL;

#[derive(Clone, Copy)]
enum Source<'a> {
    /// The top segment up to `Layout::ancestor_column`.
    Top(&'a Slice, &'a Segment),
    /// Its other columns, whose rows are equal within a leaf. A group has one row of each of 8 leaves.
    Ancestors(&'a Slice, &'a Segment),
    Overlay(&'a Band),
}

impl Source<'_> {
    /// Returns the most groups that a key vector collects, the padding to an even number included.
    fn get_capacity(self, tile_leaf_count: usize) -> usize {
        let leaf_group_count = match self {
            Self::Top(..) | Self::Ancestors(..) => TOP_GROUP_COUNT,
            Self::Overlay(band) => band.max_leaf_group_count,
        };
        MIN_PRODUCT_GROUP_COUNT + tile_leaf_count * leaf_group_count
    }

    fn has_rows(self, leaf: usize) -> bool {
        !matches!(self, Self::Overlay(band) if band.get_rows(leaf).is_empty())
    }

    /// Returns the columns in an answer. Those of the last stripe that lie beyond them are zero.
    fn answer_columns(self) -> Range<usize> {
        match self {
            Self::Top(slice, segment) => segment.answer_offset..segment.answer_offset + slice.layout().ancestor_column,
            Self::Ancestors(slice, segment) => {
                segment.answer_offset + slice.layout().ancestor_column..segment.answer_offset + segment.width
            }
            Self::Overlay(band) => band.answer_offset..band.answer_offset + band.stored_width(),
        }
    }

    /// Appends the groups of `leaves` in one `stripe` to `groups`.
    #[inline(always)]
    fn copy_stripe(self, format: WordFormat, leaves: &[usize], stripe: usize, groups: &mut Vec<[Word; STRIPE_WIDTH]>) {
        match self {
            Self::Top(slice, segment) => {
                for &leaf in leaves {
                    for group in 0..TOP_GROUP_COUNT {
                        groups.push(read_group(slice.get_leaf(leaf), segment, group, stripe * STRIPE_WIDTH));
                    }
                }
            }
            Self::Ancestors(slice, segment) => {
                let column = slice.layout().ancestor_column + stripe * STRIPE_WIDTH;
                merge_ancestors(format, leaves, groups, |leaf| read_group(slice.get_leaf(leaf), segment, 0, column));
            }
            Self::Overlay(band) if band.has_ancestors => merge_ancestors(format, leaves, groups, |leaf| {
                band.get_words(leaf).as_chunks().0.get(stripe).copied().unwrap_or_default()
            }),
            Self::Overlay(band) => {
                for &leaf in leaves {
                    let words = band.get_words(leaf).as_chunks().0;
                    groups.extend(words.chunks_exact(band.stripe_count).map(|group| group[stripe]));
                }
            }
        }
    }
}

/// Appends a group for every 8 `leaves` to `groups`, with one of the equal rows of each leaf's `get_group`.
#[inline(always)]
fn merge_ancestors(
    format: WordFormat,
    leaves: &[usize],
    groups: &mut Vec<[Word; STRIPE_WIDTH]>,
    get_group: impl Fn(usize) -> [Word; STRIPE_WIDTH],
) {
    for leaves in leaves.chunks(GROUP_ROW_COUNT) {
        let mut group = [0; STRIPE_WIDTH];
        for (row, &leaf) in leaves.iter().enumerate() {
            let mask = format.pack_byte(row, u8::MAX);
            for (sum, word) in group.iter_mut().zip(get_group(leaf)) {
                *sum |= u64::from_le_bytes(word) & mask;
            }
        }
        groups.push(group.map(u64::to_le_bytes));
    }
}

/// Returns `group` of the stripe at `column`, padded with zeros.
#[inline(always)]
fn read_group(leaf: &[Word], segment: &Segment, group: usize, column: usize) -> [Word; STRIPE_WIDTH] {
    let words = &leaf[segment.get_word_index(group, column)..][..STRIPE_WIDTH.min(segment.width - column)];
    words.try_into().unwrap_or_else(|_| std::array::from_fn(|index| words.get(index).copied().unwrap_or_default()))
}

/// The state of all band products of one block of keys.
pub(super) struct BandProducts<'a, S: Simd> {
    products: Vec<BandProduct<'a, S>>,
    /// How many `products`, from the first on, have rows in the current tile. With a small overlay most have none.
    active_count: usize,
    /// Operand `8 * target + source` moves bit `source` of a selection byte to bit `target`, and clears the others.
    bit_moves: Vec<S::Operand>,
    /// Operand `target` puts the parity of a selection byte in bit `target`, and clears the others.
    parities: Vec<S::Operand>,
    format: WordFormat,
    stripe_groups: Vec<[Word; STRIPE_WIDTH]>,
    operand_buffer: Vec<S::Operand>,
}

/// One source, and the consecutive key vectors that it applies to.
struct BandProduct<'a, S: Simd> {
    source: Source<'a>,
    vectors: Range<usize>,
    masks: KeyMasks<S>,
    /// `[key vector][group][digit]`, with room for `capacity` groups.
    selections: &'a mut [S::Vector],
    capacity: usize,
    /// For each key vector, the number of rows in `selections`. They are equal between tiles.
    row_counts: Vec<usize>,
    /// The leaves of these groups.
    leaves: Vec<usize>,
}

/// The sources of one block of keys, each with its key vectors.
pub(super) struct BandList<'a, S: Simd> {
    sources: Vec<(Source<'a>, Range<usize>, KeyMasks<S>)>,
    tile_leaf_count: usize,
    slice: &'a Slice,
}

impl<'a, S: Simd> BandList<'a, S> {
    /// A tile has at most `tile_leaf_count` leaves.
    pub fn new(
        slice: &'a Slice,
        vector_count: usize,
        overlay_keys: &[OverlayKeys<'a, S>],
        tile_leaf_count: usize,
    ) -> Self {
        let (top, mut sources) = (&slice.layout().segments[TOP_LEVEL as usize], Vec::new());
        if slice.layout().is_wide() {
            let top_sources = [Source::Top(slice, top), Source::Ancestors(slice, top)];
            sources.extend(top_sources.map(|source| (source, 0..vector_count, vec![None; vector_count])));
        }
        for OverlayKeys { overlay, vectors, masks } in overlay_keys {
            sources.extend(overlay.bands().iter().map(|band| (Source::Overlay(band), vectors.clone(), masks.clone())));
        }
        Self { sources, tile_leaf_count, slice }
    }

    /// Returns the length of the `storage` of [`BandProducts::new`].
    pub fn get_storage_length(&self) -> usize {
        let group_counts =
            self.sources.iter().map(|(source, vectors, _)| source.get_capacity(self.tile_leaf_count) * vectors.len());
        group_counts.sum::<usize>() * S::DIGIT_COUNT
    }
}

impl<'a, S: Simd> BandProducts<'a, S> {
    pub fn new(simd: S, list: BandList<'a, S>, mut storage: &'a mut [S::Vector]) -> Self {
        let create_product = |(source, vectors, masks): (Source<'a>, Range<usize>, _)| {
            let capacity = source.get_capacity(list.tile_leaf_count);
            let selections =
                storage.split_off_mut(..vectors.len() * capacity * S::DIGIT_COUNT).expect("storage is long enough");
            BandProduct {
                source,
                selections,
                capacity,
                row_counts: vec![0; vectors.len()],
                vectors,
                masks,
                leaves: Vec::new(),
            }
        };
        let format = list.slice.backend().word_format();
        let words: [Word; 64] =
            std::array::from_fn(|index| format.pack_byte(index % 8, 1 << (index / 8)).to_le_bytes());
        let parities: [Word; 8] = std::array::from_fn(|target| {
            (0..GROUP_ROW_COUNT).map(|row| format.pack_byte(row, 1 << target)).sum::<u64>().to_le_bytes()
        });
        Self {
            parities: simd.prepare_operands(&parities, &mut Vec::new()).to_vec(),
            products: list.sources.into_iter().map(create_product).collect(),
            bit_moves: simd.prepare_operands(&words, &mut Vec::new()).to_vec(),
            active_count: 0,
            format,
            stripe_groups: Vec::new(),
            operand_buffer: Vec::new(),
        }
    }

    /// Starts a tile. Every key vector then collects its `leaves` in this order.
    pub fn start_tile(&mut self, leaves: &[usize]) {
        self.active_count = 0;
        for index in 0..self.products.len() {
            if leaves.iter().any(|&leaf| self.products[index].source.has_rows(leaf)) {
                self.products[index].leaves.extend(leaves);
                self.products.swap(index, self.active_count);
                self.active_count += 1;
            }
        }
    }

    /// Fetches the memory to which key vector `vector` appends its next bits.
    #[inline(always)]
    pub fn prefetch_selections(&self, vector: usize) {
        for product in self.products[..self.active_count].iter().filter(|product| product.vectors.contains(&vector)) {
            let index = vector - product.vectors.start;
            let group = index * product.capacity + product.row_counts[index] / GROUP_ROW_COUNT;
            for offset in 0..TOP_GROUP_COUNT {
                prefetch_line(product.selections.as_ptr().wrapping_add((group + offset) * S::DIGIT_COUNT).cast());
            }
        }
    }

    /// Collects the bits of key vector `vector` for `leaf` from the results of its expansion.
    #[inline(always)]
    pub fn collect_selection(
        &mut self,
        simd: S,
        vector: usize,
        leaf: usize,
        selection: &[S::Vector],
        folded: &[S::Vector],
    ) {
        let get_level = |level: u32| if level == 0 { selection } else { &folded[S::SELECTION_LENGTH >> level..] };
        for product in self.products[..self.active_count].iter_mut().filter(|product| product.vectors.contains(&vector))
        {
            let band = match product.source {
                Source::Overlay(band) if !band.has_ancestors => band,
                source => {
                    let top = &get_level(TOP_LEVEL)[..TOP_GROUP_COUNT * S::DIGIT_COUNT];
                    match source {
                        Source::Top(..) => product.append_groups(vector, TOP_GROUP_COUNT).copy_from_slice(top),
                        _ => product.append_parity(simd, vector, top, &self.parities),
                    }
                    continue;
                }
            };
            let (source, groups) = (&get_level(band.level)[..S::SELECTION_LENGTH >> band.level], band.get_rows(leaf));
            let bit_moves = &self.bit_moves[..GROUP_ROW_COUNT * GROUP_ROW_COUNT];
            assert!(!source.is_empty());
            for (rows, digits) in
                groups.iter().zip(product.append_groups(vector, groups.len()).chunks_exact_mut(S::DIGIT_COUNT))
            {
                let bits = build_array!([0 1 2 3 4 5 6 7], |target| {
                    let row = usize::from(rows[target]);
                    // The mask changes no index, and lets the compiler remove the bounds check.
                    let index = (row * S::DIGIT_COUNT / GROUP_ROW_COUNT) & (source.len() - 1);
                    simd.multiply(source[index], &bit_moves[8 * target + row % GROUP_ROW_COUNT], index % S::DIGIT_COUNT)
                });
                let sums = [simd.xor3(bits[0], bits[1], bits[2]), simd.xor3(bits[3], bits[4], bits[5])];
                let bytes = simd.xor3(sums[0], sums[1], simd.xor(bits[6], bits[7]));
                for (digit, target) in digits.iter_mut().enumerate() {
                    *target = simd.get_digit(bytes, digit);
                }
            }
        }
    }

    /// Ends a tile.
    pub fn finish_tile(&mut self, simd: S, sums: &mut Sums<S>) {
        self.multiply_bands(simd, MIN_PRODUCT_GROUP_COUNT * GROUP_ROW_COUNT, sums);
    }

    /// Ends the scan.
    pub fn add_remainder(&mut self, simd: S, sums: &mut Sums<S>) {
        self.multiply_bands(simd, 1, sums);
    }

    fn multiply_bands(&mut self, simd: S, min_row_count: usize, sums: &mut Sums<S>) {
        for product in self.products.iter_mut().filter(|product| product.row_counts[0] >= min_row_count) {
            simd.run(
                #[inline(always)]
                || {
                    product.apply_masks(simd);
                    for (stripe, column) in product.source.answer_columns().step_by(STRIPE_WIDTH).enumerate() {
                        let groups = &mut self.stripe_groups;
                        groups.clear();
                        product.source.copy_stripe(self.format, &product.leaves, stripe, groups);
                        groups.resize(groups.len().next_multiple_of(2), Default::default());
                        let operands = simd.prepare_operands(groups.as_flattened(), &mut self.operand_buffer);
                        for vector in product.vectors.clone().step_by(TILE_VECTOR_COUNT) {
                            if vector + TILE_VECTOR_COUNT <= product.vectors.end {
                                product.multiply_stripe::<TILE_VECTOR_COUNT>(simd, vector, operands, column, sums);
                            } else {
                                product.multiply_stripe::<1>(simd, vector, operands, column, sums);
                            }
                        }
                    }
                },
            );
            product.row_counts.fill(0);
            product.leaves.clear();
        }
    }
}

impl<S: Simd> BandProduct<'_, S> {
    /// Clears the collected bits of the keys that do not use the source.
    #[inline(always)]
    fn apply_masks(&mut self, simd: S) {
        for (selection, mask) in self.selections.chunks_mut(self.capacity * S::DIGIT_COUNT).zip(&self.masks) {
            let Some(mask) = *mask else { continue };
            for digits in selection {
                *digits = simd.and(*digits, mask);
            }
        }
    }

    /// Returns the memory for the next `group_count` groups of key vector `vector`.
    #[inline(always)]
    fn append_groups(&mut self, vector: usize, group_count: usize) -> &mut [S::Vector] {
        let index = vector - self.vectors.start;
        let first_group = index * self.capacity + self.row_counts[index] / GROUP_ROW_COUNT;
        self.row_counts[index] += group_count * GROUP_ROW_COUNT;
        &mut self.selections[first_group * S::DIGIT_COUNT..][..group_count * S::DIGIT_COUNT]
    }

    /// Appends one row for key vector `vector`, whose selection bit is the XOR of all bits of `top`.
    #[inline(always)]
    fn append_parity(&mut self, simd: S, vector: usize, top: &[S::Vector], parities: &[S::Operand]) {
        let index = vector - self.vectors.start;
        let (group, row) = (self.row_counts[index] / GROUP_ROW_COUNT, self.row_counts[index] % GROUP_ROW_COUNT);
        self.row_counts[index] += 1;
        let mut bytes = simd.zero();
        for (position, &digits) in top.iter().enumerate() {
            bytes = simd.xor(bytes, simd.multiply(digits, &parities[row], position % S::DIGIT_COUNT));
        }
        let targets = &mut self.selections[(index * self.capacity + group) * S::DIGIT_COUNT..][..S::DIGIT_COUNT];
        for (digit, target) in targets.iter_mut().enumerate() {
            *target = simd.xor(if row == 0 { simd.zero() } else { *target }, simd.get_digit(bytes, digit));
        }
    }

    #[inline(always)]
    fn multiply_stripe<const VECTORS: usize>(
        &self,
        simd: S,
        first_vector: usize,
        operands: &[S::Operand],
        column: usize,
        sums: &mut Sums<S>,
    ) {
        let (group_count, stride) = (operands.len() / STRIPE_WIDTH, self.capacity * S::DIGIT_COUNT);
        let mut selections: [&[S::Vector]; VECTORS] = [&[]; _];
        for (index, selection) in (first_vector - self.vectors.start..).zip(&mut selections) {
            *selection = &self.selections[index * stride..][..group_count * S::DIGIT_COUNT];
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
