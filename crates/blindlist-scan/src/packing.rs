//! Converts between consecutive rows and the [`Word`]s that the kernels multiply.

use std::ops::Range;

use crate::layout::{GROUP_ROW_COUNT, STRIPE_WIDTH, Segment, Word};
use crate::{Backend, PatchLevel, xor_into};

/// How a [`Word`] represents its 8 bytes. Both forms are linear, so words of one form can be XORed.
#[derive(Clone, Copy)]
pub(crate) enum WordFormat {
    /// Byte `r` belongs to row `r`.
    Plain,
    /// Bit `r` of byte `7 - b` is bit `b` of row `r`: the matrix operand of `gf2p8affineqb`.
    BitMatrix,
}

/// The 8 rows or the 8 words of one group of a stripe.
type Square = [u64; 8];

impl Backend {
    pub(crate) fn word_format(self) -> WordFormat {
        match self {
            Self::Portable | Self::Avx2 => WordFormat::Plain,
            Self::Avx2Gfni | Self::Avx512Gfni => WordFormat::BitMatrix,
        }
    }
}

impl WordFormat {
    /// Returns the word in which `row` is `byte` and the other rows are zero.
    #[inline(always)]
    pub fn pack_byte(self, row: usize, byte: u8) -> u64 {
        match self {
            Self::Plain => u64::from(byte) << (8 * row),
            // The factor puts copies of the byte 9 bits apart, so that bit `b` of one is the top bit of byte `7 - b`.
            Self::BitMatrix => {
                (u64::from(byte).wrapping_mul(0x8040_2010_0804_0201) & 0x8080_8080_8080_8080) >> (7 - row)
            }
        }
    }

    /// XORs each of `bytes` into `row` of one of `words`.
    #[inline(always)]
    fn xor_bytes(self, row: usize, bytes: &[u8], words: &mut [Word]) {
        for (word, &byte) in words.iter_mut().zip(bytes) {
            *word = (u64::from_le_bytes(*word) ^ self.pack_byte(row, byte)).to_le_bytes();
        }
    }

    /// Returns `row` of `word`.
    #[inline(always)]
    fn unpack_byte(self, row: usize, word: u64) -> u8 {
        match self {
            Self::Plain => (word >> (8 * row)) as u8,
            // The factor moves the bit of byte `7 - b` to bit `b` of the top byte.
            Self::BitMatrix => {
                (((word >> row) & 0x0101_0101_0101_0101).wrapping_mul(0x8040_2010_0804_0201) >> 56) as u8
            }
        }
    }

    /// Returns `row` of each of `words`.
    #[inline(always)]
    fn unpack_bytes(self, row: usize, words: &[Word; STRIPE_WIDTH]) -> [u8; STRIPE_WIDTH] {
        let mut bytes = [0; STRIPE_WIDTH];
        for (byte, &word) in bytes.iter_mut().zip(words) {
            *byte = self.unpack_byte(row, u64::from_le_bytes(word));
        }
        bytes
    }

    /// XORs `row` of each of `words` into one of `bytes`.
    pub fn xor_unpacked_row(self, row: usize, words: &[Word], bytes: &mut [u8]) {
        run_vectorized(
            #[inline(always)]
            || {
                for (byte, &word) in bytes.iter_mut().zip(words) {
                    *byte ^= self.unpack_byte(row, u64::from_le_bytes(word));
                }
            },
        );
    }

    /// Fills `words`, at most a stripe, from `first_column` on of the 8 rows in `group`. Columns after a row's end are zero.
    #[inline(always)]
    pub fn pack_stripe(self, group: &[u8], first_column: usize, words: &mut [Word]) {
        let (width, columns) = locate_stripe(group, first_column);
        // A whole stripe stays in registers.
        if columns.len() == STRIPE_WIDTH && words.len() == STRIPE_WIDTH {
            let mut square = [0; 8];
            for (row, value) in square.iter_mut().enumerate() {
                *value = u64::from_le_bytes(*group[row * width + first_column..].first_chunk().expect("columns fit"));
            }
            return words
                .iter_mut()
                .zip(self.pack_square(square))
                .for_each(|(word, value)| *word = value.to_le_bytes());
        }
        let mut rows = [[0; STRIPE_WIDTH]; GROUP_ROW_COUNT];
        for (bytes, row) in rows.iter_mut().zip(group.chunks(width)) {
            bytes[..columns.len()].copy_from_slice(&row[columns.clone()]);
        }
        let packed = self.pack_square(rows.map(u64::from_le_bytes));
        words.iter_mut().zip(packed).for_each(|(word, value)| *word = value.to_le_bytes());
    }

    /// The inverse of [`WordFormat::pack_stripe`].
    #[inline(always)]
    pub fn unpack_stripe(self, words: &[Word], first_column: usize, group: &mut [u8]) {
        let (width, columns) = locate_stripe(group, first_column);
        if columns.len() == STRIPE_WIDTH && words.len() == STRIPE_WIDTH {
            let mut square = [0; 8];
            square.iter_mut().zip(words).for_each(|(value, word)| *value = u64::from_le_bytes(*word));
            for (row, value) in self.unpack_square(square).into_iter().enumerate() {
                group[row * width + first_column..][..STRIPE_WIDTH].copy_from_slice(&value.to_le_bytes());
            }
            return;
        }
        let padded = std::array::from_fn(|column| words.get(column).map_or(0, |word| u64::from_le_bytes(*word)));
        for (row, value) in group.chunks_mut(width).zip(self.unpack_square(padded)) {
            row[columns.clone()].copy_from_slice(&value.to_le_bytes()[..columns.len()]);
        }
    }

    #[inline(always)]
    fn pack_square(self, rows: Square) -> Square {
        let mut words = transpose_bytes(rows);
        if let Self::BitMatrix = self {
            words.iter_mut().for_each(|word| *word = transpose_bits(*word).swap_bytes());
        }
        words
    }

    #[inline(always)]
    fn unpack_square(self, mut words: Square) -> Square {
        if let Self::BitMatrix = self {
            words.iter_mut().for_each(|word| *word = transpose_bits(word.swap_bytes()));
        }
        transpose_bytes(words)
    }
}

/// Returns the width of the rows in `group`, and their columns in the stripe that starts at `first_column`.
#[inline(always)]
fn locate_stripe(group: &[u8], first_column: usize) -> (usize, Range<usize>) {
    let width = group.len() / GROUP_ROW_COUNT;
    (width, first_column..width.min(first_column + STRIPE_WIDTH))
}

/// Exchanges byte `i` of element `j` with byte `j` of element `i`.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn transpose_bytes(square: Square) -> Square {
    use std::arch::x86_64::{__m128i, _mm_unpackhi_epi8 as interleave_high, _mm_unpacklo_epi8 as interleave_low};
    // SAFETY: SSE2 is part of x86-64, both types have 64 bytes, and every bit pattern is valid for both.
    unsafe {
        let mut vectors = std::mem::transmute::<Square, [__m128i; 4]>(square);
        for _ in 0..3 {
            let [a, b, c, d] = vectors;
            vectors = [interleave_low(a, c), interleave_high(a, c), interleave_low(b, d), interleave_high(b, d)];
        }
        std::mem::transmute::<[__m128i; 4], Square>(vectors)
    }
}

#[cfg(not(target_arch = "x86_64"))]
#[inline(always)]
fn transpose_bytes(square: Square) -> Square {
    std::array::from_fn(|column| u64::from_le_bytes(square.map(|row| row.to_le_bytes()[column])))
}

/// Exchanges bit `i` of byte `j` with bit `j` of byte `i` (Warren, "Hacker's Delight", section 7-3).
#[inline(always)]
fn transpose_bits(mut word: u64) -> u64 {
    for (shift, mask) in [(7, 0x00aa_00aa_00aa_00aa), (14, 0x0000_cccc_0000_cccc), (28, 0x0000_0000_f0f0_f0f0)] {
        let swapped = (word ^ word >> shift) & mask;
        word ^= swapped ^ swapped << shift;
    }
    word
}

/// Calls `function` with the widest vectors of this CPU, for which the compiler vectorizes what is inlined into it.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512dq+avx512vl", "x86_64+avx2"))]
fn run_vectorized<F: FnOnce()>(function: F) {
    function();
}

/// Groups that are converted together: their rows stay in the cache, and their words are long enough to be prefetched.
const BLOCK_GROUP_COUNT: usize = 32;

impl Segment {
    /// XORs the consecutive `rows` of the whole segment into the `words` of a leaf.
    pub fn xor_rows(&self, format: WordFormat, rows: &[u8], words: &mut [Word]) {
        self.visit_squares(
            #[inline(always)]
            |group, first_column, word_range| {
                let mut packed = [Word::default(); STRIPE_WIDTH];
                format.pack_stripe(&rows[group], first_column, &mut packed);
                xor_into(words[word_range].as_flattened_mut(), packed.as_flattened());
            },
        );
    }

    /// Overwrites the segment in the `words` of a leaf with consecutive `rows`.
    pub fn pack_rows(&self, format: WordFormat, rows: &[u8], words: &mut [Word]) {
        self.visit_squares(
            #[inline(always)]
            |group, first_column, word_range| format.pack_stripe(&rows[group], first_column, &mut words[word_range]),
        );
    }

    /// The inverse of [`Segment::pack_rows`].
    pub fn unpack_rows(&self, format: WordFormat, words: &[Word], rows: &mut [u8]) {
        self.visit_squares(
            #[inline(always)]
            |group, first_column, word_range| format.unpack_stripe(&words[word_range], first_column, &mut rows[group]),
        );
    }

    /// Fills `value` from `first_column` on of `row` of the segment in the `words` of a leaf.
    pub fn read_row(&self, format: WordFormat, words: &[Word], row: usize, first_column: usize, value: &mut [u8]) {
        let (group, row) = (row / GROUP_ROW_COUNT, row % GROUP_ROW_COUNT);
        let stripe_count = if first_column.is_multiple_of(STRIPE_WIDTH) { value.len() / STRIPE_WIDTH } else { 0 };
        let (stripes, remainder) = value.split_at_mut(stripe_count * STRIPE_WIDTH);
        for (column, byte) in (first_column + stripes.len()..).zip(remainder) {
            *byte = format.unpack_byte(row, u64::from_le_bytes(words[self.get_word_index(group, column)]));
        }
        run_vectorized(
            #[inline(always)]
            || {
                for (column, bytes) in (first_column..).step_by(STRIPE_WIDTH).zip(stripes.as_chunks_mut().0) {
                    let words = words[self.get_word_index(group, column)..].first_chunk().expect("the stripe is whole");
                    *bytes = format.unpack_bytes(row, words);
                }
            },
        );
    }

    /// XORs the entries that `patch_level`, which has the segment's level, has for `leaf` into the `words` of that leaf.
    pub fn xor_entries(&self, format: WordFormat, leaf: usize, patch_level: &PatchLevel, words: &mut [Word]) {
        let first_index = leaf * self.row_count();
        for (index, difference) in patch_level.select_entries(first_index..first_index + self.row_count()) {
            self.xor_row(format, index - first_index, difference, words);
        }
    }

    /// XORs `difference` into `row` of the segment in the `words` of a leaf.
    pub fn xor_row(&self, format: WordFormat, row: usize, difference: &[u8], words: &mut [Word]) {
        let (group, row) = (row / GROUP_ROW_COUNT, row % GROUP_ROW_COUNT);
        run_vectorized(
            #[inline(always)]
            || {
                let (stripes, remainder) = difference.as_chunks::<STRIPE_WIDTH>();
                for (column, &bytes) in (0..).step_by(STRIPE_WIDTH).zip(stripes) {
                    // Most changes affect one record of a row, and the other stripes would only cause cache misses.
                    if bytes != [0; STRIPE_WIDTH] {
                        format.xor_bytes(row, &bytes, &mut words[self.get_word_index(group, column)..][..STRIPE_WIDTH]);
                    }
                }
                if !remainder.is_empty() {
                    format.xor_bytes(
                        row,
                        remainder,
                        &mut words[self.get_word_index(group, stripes.len() * STRIPE_WIDTH)..],
                    );
                }
            },
        );
    }

    /// Calls `visit` for each group of each stripe, with the group's bytes in consecutive rows, the stripe's first
    /// column, and the words.
    #[inline(always)]
    fn visit_squares(&self, mut visit: impl FnMut(Range<usize>, usize, Range<usize>)) {
        let group_size = GROUP_ROW_COUNT * self.width;
        run_vectorized(
            #[inline(always)]
            || {
                for first_group in (0..self.group_count()).step_by(BLOCK_GROUP_COUNT) {
                    for stripe in self.stripes() {
                        for group in first_group..self.group_count().min(first_group + BLOCK_GROUP_COUNT) {
                            let word_index = self.get_word_index(group, stripe.start);
                            visit(
                                group * group_size..(group + 1) * group_size,
                                stripe.start,
                                word_index..word_index + stripe.len(),
                            );
                        }
                    }
                }
            },
        );
    }
}

/// Returns whether all `bytes` are zero. A loop without an early exit is vectorized.
#[inline(always)]
pub(crate) fn is_zero(bytes: &[u8]) -> bool {
    bytes.iter().fold(0, |union, byte| union | byte) == 0
}
