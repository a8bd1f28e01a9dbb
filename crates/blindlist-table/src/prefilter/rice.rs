//! Rice coding of the gaps of a strictly increasing sequence.
//!
//! The encoding is a `u32` count, the parameter `k`, a `u32` byte size, and the bits. Each gap (the value minus its
//! predecessor minus 1; the first value itself) is `gap >> k` zeros, a one, and the low `k` bits of the gap. A dense
//! sequence has `k = 0`, for which the bits are a bitmap of the values.

use super::bits::{WORD_BITS, Word, get_low_mask, read_field, write_field};
use crate::encoding::{DecodeError, Reader};

/// A strictly increasing sequence. It stays encoded, because 8 bytes per value would be 32 times a reseed's bitmap.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct Sequence {
    count: usize,
    last: Option<u64>,
    parameter: u32,
    bit_count: usize,
    words: Vec<Word>,
}

impl Sequence {
    /// Encodes `values`, which must be strictly increasing.
    pub(super) fn new(values: &[u64]) -> Self {
        let (count, last) = (values.len(), values.last().copied());
        let (bit_count, parameter) = choose_parameter(values.iter().copied(), count, last);
        let mut words = vec![Word::default(); bit_count.div_ceil(WORD_BITS)];
        let mut position = 0;
        for gap in iter_gaps(values.iter().copied()) {
            position += (gap >> parameter) as usize;
            write_field(&mut words, position, ((gap & get_low_mask(parameter)) << 1) | 1);
            position += 1 + parameter as usize;
        }
        Self { count, last, parameter, bit_count, words }
    }

    /// Reads a sequence of at most `max_count` values. Only the output of [`Sequence::write_to`] is accepted.
    pub(super) fn read_from(reader: &mut Reader<'_>, max_count: u64) -> Result<Self, DecodeError> {
        const INVALID: DecodeError = DecodeError::Invalid("sequence is not a canonical Rice code");
        let (count, parameter) = (reader.read_u32()? as usize, u32::from(reader.read_u8()?));
        let size = reader.read_u32()? as usize;
        let bytes = reader.read_bytes(size)?;
        if parameter >= u64::BITS || count as u64 > max_count {
            return Err(INVALID);
        }
        let mut words = vec![Word::default(); size.div_ceil(size_of::<Word>())];
        words.as_flattened_mut()[..size].copy_from_slice(bytes);
        let mut sequence = Self { count, last: None, parameter, bit_count: 0, words };
        let (decoded_count, last) = sequence.iter().fold((0, None), |(count, _), value| (count + 1, Some(value)));
        if decoded_count != count {
            return Err(INVALID);
        }
        let (bit_count, best_parameter) = choose_parameter(sequence.iter(), count, last);
        if best_parameter != parameter || bit_count.div_ceil(8) != size || read_field(&sequence.words, bit_count) != 0 {
            return Err(INVALID);
        }
        (sequence.last, sequence.bit_count) = (last, bit_count);
        Ok(sequence)
    }

    pub(super) fn write_to(&self, output: &mut Vec<u8>) {
        let size = self.bit_count.div_ceil(8);
        output.extend((self.count as u32).to_le_bytes());
        output.push(self.parameter as u8);
        output.extend((size as u32).to_le_bytes());
        output.extend_from_slice(&self.words.as_flattened()[..size]);
    }

    pub(super) fn len(&self) -> usize {
        self.count
    }

    pub(super) fn last(&self) -> Option<u64> {
        self.last
    }

    /// Returns the values. For unvalidated bits, it ends early at the end of the bits or at a value above `u64::MAX`.
    pub(super) fn iter(&self) -> impl Iterator<Item = u64> {
        let (mut position, mut minimum) = (0, 0_u128);
        (0..self.count).map_while(move |_| {
            let quotient = count_zeros(&self.words, position)?;
            let remainder = read_field(&self.words, position + quotient + 1) & get_low_mask(self.parameter);
            position += quotient + 1 + self.parameter as usize;
            let value = minimum + ((quotient as u128) << self.parameter) + u128::from(remainder);
            minimum = value + 1;
            u64::try_from(value).ok()
        })
    }
}

fn iter_gaps(values: impl Iterator<Item = u64>) -> impl Iterator<Item = u64> {
    values.scan(0, |minimum, value| Some(value - std::mem::replace(minimum, value.wrapping_add(1))))
}

/// Returns the smallest bit count, and its parameter, among the three parameters around log2 of the mean gap.
fn choose_parameter(values: impl Iterator<Item = u64>, count: usize, last: Option<u64>) -> (usize, u32) {
    let estimate = last.map_or(0, |last| (last / count as u64).max(1).ilog2());
    let parameters = [estimate.saturating_sub(1), estimate, (estimate + 1).min(u64::BITS - 1)];
    let mut candidates = parameters.map(|parameter| (0, parameter));
    for gap in iter_gaps(values) {
        for (bit_count, parameter) in &mut candidates {
            *bit_count += (gap >> *parameter) as usize + 1 + *parameter as usize;
        }
    }
    candidates.into_iter().fold((usize::MAX, 0), Ord::min)
}

/// Returns the number of zeros between bit `position` and the next one.
fn count_zeros(words: &[Word], position: usize) -> Option<usize> {
    (position..words.len() * WORD_BITS).step_by(WORD_BITS).find_map(|start| {
        let field = read_field(words, start);
        (field != 0).then(|| start - position + field.trailing_zeros() as usize)
    })
}
