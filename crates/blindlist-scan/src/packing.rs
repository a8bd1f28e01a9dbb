//! Converts between consecutive rows and the [`Word`]s that the kernels multiply.

use std::ops::Range;

use crate::layout::{GROUP_ROW_COUNT, STRIPE_WIDTH, Segment, Word};
use crate::xor_into;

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

    /// Fills `words`, at most a stripe, from `first_column` on of the 8 rows in `group`. Columns after a row's end are zero.
    #[inline(always)]
    pub fn pack_stripe(self, group: &[u8], first_column: usize, words: &mut [Word]) {
        let (width, columns) = locate_stripe(group, first_column);
        let mut square = [0; 8];
        for (row, value) in square.iter_mut().enumerate() {
            let mut bytes = [0; STRIPE_WIDTH];
            copy_prefix(&mut bytes, &group[row * width..][columns.clone()]);
            *value = u64::from_le_bytes(bytes);
        }
        if let Self::BitMatrix = self {
            transpose_fields::<1>(&mut square);
            square.reverse();
        }
        transpose_fields::<8>(&mut square);
        copy_prefix(words, &square.map(u64::to_le_bytes));
    }

    /// The inverse of [`WordFormat::pack_stripe`].
    #[inline(always)]
    pub fn unpack_stripe(self, words: &[Word], first_column: usize, group: &mut [u8]) {
        let (width, columns) = locate_stripe(group, first_column);
        let mut padded_words = [Word::default(); STRIPE_WIDTH];
        copy_prefix(&mut padded_words, words);
        let mut square = padded_words.map(u64::from_le_bytes);
        transpose_fields::<8>(&mut square);
        if let Self::BitMatrix = self {
            square.reverse();
            transpose_fields::<1>(&mut square);
        }
        for (row, value) in square.iter().enumerate() {
            copy_prefix(&mut group[row * width..][columns.clone()], &value.to_le_bytes());
        }
    }
}

/// Returns the width of the rows in `group`, and their columns in the stripe that starts at `first_column`.
#[inline(always)]
fn locate_stripe(group: &[u8], first_column: usize) -> (usize, Range<usize>) {
    let width = group.len() / GROUP_ROW_COUNT;
    (width, first_column..width.min(first_column + STRIPE_WIDTH))
}

/// Copies up to the shorter length, which is at most a stripe. A whole stripe needs no call of `memcpy`.
#[inline(always)]
fn copy_prefix<T: Copy>(target: &mut [T], source: &[T]) {
    match target.len().min(source.len()) {
        STRIPE_WIDTH => target[..STRIPE_WIDTH].copy_from_slice(&source[..STRIPE_WIDTH]),
        length => target[..length].copy_from_slice(&source[..length]),
    }
}

/// Exchanges field `i` of element `j` with field `j` of element `i`, in every run of 8 fields of `BITS` bits (Warren,
/// "Hacker's Delight", section 7-3).
#[inline(always)]
fn transpose_fields<const BITS: usize>(square: &mut Square) {
    for (distance, indices) in [(4, [0, 1, 2, 3]), (2, [0, 1, 4, 5]), (1, [0, 2, 4, 6])] {
        let shift = distance * BITS;
        let mask = u64::MAX / ((1 << shift) + 1);
        for index in indices {
            let swapped = (square[index] >> shift ^ square[index + distance]) & mask;
            square[index + distance] ^= swapped;
            square[index] ^= swapped << shift;
        }
    }
}

/// Groups that are converted together: their rows stay in the L1 cache, and their words are consecutive.
const BLOCK_GROUP_COUNT: usize = 4;

impl Segment {
    /// XORs the consecutive `rows` of the whole segment into the `words` of a leaf.
    pub fn xor_rows(&self, format: WordFormat, rows: &[u8], words: &mut [Word]) {
        self.visit_squares(|group, first_column, word_range| {
            let mut packed = [Word::default(); STRIPE_WIDTH];
            format.pack_stripe(&rows[group], first_column, &mut packed);
            xor_into(words[word_range].as_flattened_mut(), packed.as_flattened());
        });
    }

    /// Overwrites the segment in the `words` of a leaf with consecutive `rows`.
    pub fn pack_rows(&self, format: WordFormat, rows: &[u8], words: &mut [Word]) {
        self.visit_squares(|group, first_column, word_range| {
            format.pack_stripe(&rows[group], first_column, &mut words[word_range])
        });
    }

    /// The inverse of [`Segment::pack_rows`].
    pub fn unpack_rows(&self, format: WordFormat, words: &[Word], rows: &mut [u8]) {
        self.visit_squares(|group, first_column, word_range| {
            format.unpack_stripe(&words[word_range], first_column, &mut rows[group])
        });
    }

    /// XORs `difference` into `row` of the segment in the `words` of a leaf.
    pub fn xor_row(&self, format: WordFormat, row: usize, difference: &[u8], words: &mut [Word]) {
        for (stripe, bytes) in self.stripes().zip(difference.chunks(STRIPE_WIDTH)) {
            // Most changes affect one record of a row, and the other stripes would only cause cache misses.
            if !is_zero(bytes) {
                let words = &mut words[self.get_word_index(row / GROUP_ROW_COUNT, stripe.start)..];
                for (word, &byte) in words.iter_mut().zip(bytes) {
                    *word = (u64::from_le_bytes(*word) ^ format.pack_byte(row % GROUP_ROW_COUNT, byte)).to_le_bytes();
                }
            }
        }
    }

    /// Calls `visit` for each group of each stripe, with the group's bytes in consecutive rows, the stripe's first
    /// column, and the words.
    #[inline(always)]
    fn visit_squares(&self, mut visit: impl FnMut(Range<usize>, usize, Range<usize>)) {
        let group_size = GROUP_ROW_COUNT * self.width;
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
    }
}

/// Returns whether all `bytes` are zero. A loop without an early exit is vectorized.
#[inline(always)]
pub(crate) fn is_zero(bytes: &[u8]) -> bool {
    bytes.iter().fold(0, |union, byte| union | byte) == 0
}
