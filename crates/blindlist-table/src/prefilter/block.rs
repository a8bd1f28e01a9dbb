//! One block of the member set: an Elias-Fano encoding of the suffixes that share a block index.
//!
//! The set is split by its leading bits into the smallest power of two of blocks that averages at most 1,024 members
//! each. A block of `n` suffixes of `b` bits is an Elias-Fano code with `h = min(ceil(log2 n), b)` high bits: a vector
//! of `n + 2^h` bits in which entry `i` sets bit `i + (suffix >> (b - h))`, and then the low `b - h` bits of each
//! entry. Each part is padded with zeros to 64-bit words. An empty block has no words.

use std::io;
use std::ops::{Deref, RangeInclusive};
use std::sync::Arc;

use super::bits::{WORD_BITS, Word, get_low_mask, load_word, pack_fields, read_field, select_bit, set_bits};
use crate::encoding::DecodeError;

const DIGEST_DOMAIN: &[u8; 28] = b"blindlist prefilter block v1";
pub(super) const NOT_CANONICAL: DecodeError = DecodeError::Invalid("block is not a canonical Elias-Fano set");

/// The sizes that follow from a block's entry count and suffix width.
#[derive(Clone, Copy)]
struct BlockLayout {
    /// Number of low bits that each entry stores verbatim.
    low_bits: u32,
    /// Number of words in the unary vector of the remaining, high bits.
    high_word_count: usize,
    word_count: usize,
}

impl BlockLayout {
    fn new(count: u32, suffix_bits: u32) -> Self {
        if count == 0 {
            return Self { low_bits: 0, high_word_count: 0, word_count: 0 };
        }
        let count = count as usize;
        let high_bits = count.next_power_of_two().ilog2().min(suffix_bits);
        let low_bits = suffix_bits - high_bits;
        let high_word_count = (count + (1 << high_bits)).div_ceil(WORD_BITS);
        let low_word_count = (count * low_bits as usize).div_ceil(WORD_BITS);
        Self { low_bits, high_word_count, word_count: high_word_count + low_word_count }
    }
}

/// A result of [`Block::iter_range`].
pub(super) struct Entry {
    pub(super) index: usize,
    pub(super) value: u64,
}

/// A sorted set of integers below `2^suffix_bits`. The owner stores `suffix_bits`, which all blocks share.
#[derive(Clone, Default)]
pub(super) struct Block<Words = Arc<[Word]>> {
    count: u32,
    /// The high vector, in which entry `i` sets bit `i + (suffix >> low_bits)`, and then the packed low bits.
    words: Words,
}

impl Block {
    /// Encodes the low `suffix_bits` bits of `values`, which must be strictly increasing.
    pub(super) fn new(values: &[u64], suffix_bits: u32) -> Self {
        let count = u32::try_from(values.len()).expect("a filter has at most MAX_RECORDS members");
        let layout = BlockLayout::new(count, suffix_bits);
        let mut words = vec![Word::default(); layout.word_count];
        let (high_words, low_words) = words.split_at_mut(layout.high_word_count);
        let (suffix_mask, low_mask) = (get_low_mask(suffix_bits), get_low_mask(layout.low_bits));
        let get_position =
            |(index, value): (usize, &u64)| index + (value & suffix_mask).unbounded_shr(layout.low_bits) as usize;
        set_bits(high_words, values.iter().enumerate().map(get_position));
        pack_fields(low_words, layout.low_bits, values.iter().map(|value| value & low_mask));
        Self { count, words: words.into() }
    }
}

/// Returns the number of words in a block of `count` entries.
pub(super) fn count_words(count: u32, suffix_bits: u32) -> usize {
    BlockLayout::new(count, suffix_bits).word_count
}

impl Block<Vec<Word>> {
    /// Returns the unchecked block of `count` entries whose bytes `fill_bytes` supplies.
    pub(super) fn read(
        count: u32,
        suffix_bits: u32,
        fill_bytes: impl FnOnce(&mut [u8]) -> io::Result<()>,
    ) -> io::Result<Self> {
        let mut words = vec![Word::default(); count_words(count, suffix_bits)];
        fill_bytes(words.as_flattened_mut())?;
        Ok(Self { count, words })
    }

    /// Copies the block if it is the canonical encoding of a set. `values` is overwritten.
    pub(super) fn copy_canonical(&self, suffix_bits: u32, values: &mut Vec<u64>) -> Result<Block, DecodeError> {
        values.clear();
        self.append_values(suffix_bits, 0, values);
        let copy = self.is_set(suffix_bits, values).then(|| Block::new(values, suffix_bits));
        copy.filter(|copy| *copy.words == *self.words).ok_or(NOT_CANONICAL)
    }
}

impl<Words: Deref<Target = [Word]>> Block<Words> {
    pub(super) fn len(&self) -> usize {
        self.count as usize
    }

    pub(super) fn words(&self) -> &[Word] {
        &self.words
    }

    pub(super) fn compute_digest(&self) -> [u8; 32] {
        let mut key = [0; 32];
        key[..28].copy_from_slice(DIGEST_DOMAIN);
        key[28..].copy_from_slice(&self.count.to_le_bytes());
        blake3::keyed_hash(&key, self.words.as_flattened()).into()
    }

    /// Appends `base | suffix` for each entry to `values`, in increasing order.
    pub(super) fn append_values(&self, suffix_bits: u32, base: u64, values: &mut Vec<u64>) {
        let layout = BlockLayout::new(self.count, suffix_bits);
        let (high_words, low_words) = self.words.split_at(layout.high_word_count);
        let low_mask = get_low_mask(layout.low_bits);
        let mut index = 0;
        values.reserve(self.len());
        for word_index in 0..high_words.len() {
            let mut word = load_word(high_words, word_index);
            while word != 0 {
                let high = word_index * WORD_BITS + word.trailing_zeros() as usize - index;
                let low = read_field(low_words, index * layout.low_bits as usize) & low_mask;
                values.push(base | (high as u64).unbounded_shl(layout.low_bits) | low);
                word &= word - 1;
                index += 1;
            }
        }
    }

    /// Returns the entries in `range`, whose ends must be equal above their low `suffix_bits` bits.
    pub(super) fn iter_range(&self, suffix_bits: u32, range: RangeInclusive<u64>) -> impl Iterator<Item = Entry> {
        let BlockLayout { low_bits, high_word_count, .. } = BlockLayout::new(self.count, suffix_bits);
        let (high_words, low_words) = self.words.split_at(high_word_count);
        let (suffix_mask, low_mask) = (get_low_mask(suffix_bits), get_low_mask(low_bits));
        let base = range.start() & !suffix_mask;
        let [mut high, last_high] = [range.start(), range.end()].map(|end| (end & suffix_mask).unbounded_shr(low_bits));
        // The entries with the high bits `high` are the run of ones that follows `high` zeros.
        let mut index = match (high as usize).checked_sub(1) {
            Some(zero_rank) => select_bit(high_words, false, zero_rank).map_or(self.len(), |bit| bit - zero_rank),
            None => 0,
        };
        std::iter::from_fn(move || {
            while index < self.len() && high <= last_high {
                if read_field(high_words, index + high as usize) & 1 == 0 {
                    high += 1;
                    continue;
                }
                let low = read_field(low_words, index * low_bits as usize) & low_mask;
                let entry = Entry { index, value: base | high.unbounded_shl(low_bits) | low };
                index += 1;
                if range.contains(&entry.value) {
                    return Some(entry);
                }
            }
            None
        })
    }

    /// Returns the entry with `index`, which must be below the block's length.
    pub(super) fn get_suffix(&self, suffix_bits: u32, index: usize) -> u64 {
        let layout = BlockLayout::new(self.count, suffix_bits);
        let (high_words, low_words) = self.words.split_at(layout.high_word_count);
        let high = select_bit(high_words, true, index).expect("each entry sets one bit") - index;
        let low = read_field(low_words, index * layout.low_bits as usize) & get_low_mask(layout.low_bits);
        (high as u64).unbounded_shl(layout.low_bits) | low
    }

    /// Returns whether `values`, which [`Block::append_values`] produced, are the entries of a valid block.
    pub(super) fn is_set(&self, suffix_bits: u32, values: &[u64]) -> bool {
        let layout = BlockLayout::new(self.count, suffix_bits);
        let max_high = get_low_mask(suffix_bits - layout.low_bits);
        let last_bit = || select_bit(&self.words[..layout.high_word_count], true, self.len() - 1);
        values.len() == self.len()
            && values.is_sorted_by(|left, right| left < right)
            && (values.is_empty() || last_bit().is_some_and(|bit| (bit + 1 - self.len()) as u64 <= max_high))
    }
}
