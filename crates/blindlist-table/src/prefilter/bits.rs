//! Bit fields in arrays of little-endian words. Bit `i` of an array is bit `i % 8` of byte `i / 8`.

/// A little-endian `u64`, stored as bytes so that an array of words is its own encoding.
pub(super) type Word = [u8; 8];

pub(super) const WORD_BITS: usize = 64;

/// Returns a mask of the low `width` (0 to 64) bits.
pub(super) fn get_low_mask(width: u32) -> u64 {
    !u64::MAX.unbounded_shl(width)
}

/// Returns word `index`, or zero beyond the end.
pub(super) fn load_word(words: &[Word], index: usize) -> u64 {
    words.get(index).map_or(0, |word| u64::from_le_bytes(*word))
}

/// Returns the 64 bits that start at bit `position`; bits beyond the end are zero.
pub(super) fn read_field(words: &[Word], position: usize) -> u64 {
    let index = position / WORD_BITS;
    let pair = u128::from(load_word(words, index)) | (u128::from(load_word(words, index + 1)) << WORD_BITS);
    (pair >> (position % WORD_BITS)) as u64
}

/// ORs `value` into the bits that start at bit `position`. Bits of `value` beyond the end must be zero.
pub(super) fn write_field(words: &mut [Word], position: usize, value: u64) {
    let pair = u128::from(value) << (position % WORD_BITS);
    for (offset, bits) in [(0, pair as u64), (1, (pair >> WORD_BITS) as u64)] {
        if let Some(word) = words.get_mut(position / WORD_BITS + offset) {
            *word = (u64::from_le_bytes(*word) | bits).to_le_bytes();
        }
    }
}

/// Returns the position of the bit that equals `bit` and has `rank` such bits before it.
pub(super) fn select_bit(words: &[Word], bit: bool, mut rank: usize) -> Option<usize> {
    for (index, word) in words.iter().enumerate() {
        let mut matches = u64::from_le_bytes(*word) ^ if bit { 0 } else { u64::MAX };
        match rank.checked_sub(matches.count_ones() as usize) {
            Some(remaining) => rank = remaining,
            None => {
                (0..rank).for_each(|_| matches &= matches - 1);
                return Some(index * WORD_BITS + matches.trailing_zeros() as usize);
            }
        }
    }
    None
}

/// Sets the bits at the increasing `positions` of the zeroed `words`. The current word stays in a register.
pub(super) fn set_bits(words: &mut [Word], positions: impl Iterator<Item = usize>) {
    let (mut index, mut word) = (0, 0_u64);
    for position in positions {
        word = if position / WORD_BITS == index { word } else { 0 } | (1 << (position % WORD_BITS));
        index = position / WORD_BITS;
        words[index] = word.to_le_bytes();
    }
}

/// Fills `words` with consecutive `width`-bit `fields`. The current word stays in a register.
pub(super) fn pack_fields(words: &mut [Word], width: u32, fields: impl Iterator<Item = u64>) {
    let (mut index, mut word, mut used_bits) = (0, 0_u64, 0);
    for field in fields {
        word |= field << used_bits;
        used_bits += width;
        if used_bits >= u64::BITS {
            words[index] = word.to_le_bytes();
            index += 1;
            used_bits -= u64::BITS;
            word = field.unbounded_shr(width - used_bits);
        }
    }
    if used_bits > 0 {
        words[index] = word.to_le_bytes();
    }
}
