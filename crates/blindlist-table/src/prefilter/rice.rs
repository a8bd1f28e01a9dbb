//! Rice coding of the gaps of a strictly increasing sequence.
//!
//! The encoding is a `u32` count, the parameter `k`, a `u32` byte size, and the bits. Each gap (the value minus its
//! predecessor minus 1; the first value itself) is `gap >> k` zeros, a one, and the low `k` bits of the gap.

use super::bits::{WORD_BITS, Word, get_low_mask, read_field, write_field};
use crate::encoding::{DecodeError, Reader};

/// Size of an encoded sequence without its bits.
pub(super) const SEQUENCE_HEADER_SIZE: usize = 9;

pub(super) fn write_sequence(values: &[u64], output: &mut Vec<u8>) {
    let (bit_count, parameter) = choose_parameter(values);
    let mut words = vec![Word::default(); bit_count.div_ceil(WORD_BITS)];
    let mut position = 0;
    for gap in iter_gaps(values) {
        position += (gap >> parameter) as usize;
        write_field(&mut words, position, ((gap & get_low_mask(parameter)) << 1) | 1);
        position += 1 + parameter as usize;
    }
    let size = bit_count.div_ceil(8);
    output.extend((values.len() as u32).to_le_bytes());
    output.push(parameter as u8);
    output.extend((size as u32).to_le_bytes());
    output.extend_from_slice(&words.as_flattened()[..size]);
}

/// Reads a sequence of at most `max_count` values. Only the output of [`write_sequence`] is accepted.
pub(super) fn read_sequence(reader: &mut Reader<'_>, max_count: u64) -> Result<Vec<u64>, DecodeError> {
    const INVALID: DecodeError = DecodeError::Invalid("sequence is not a canonical Rice code");
    let (count, parameter) = (reader.read_u32()? as usize, u32::from(reader.read_u8()?));
    let size = reader.read_u32()? as usize;
    let bytes = reader.read_bytes(size)?;
    if parameter >= u64::BITS || count as u64 > max_count || count > 8 * size / (1 + parameter as usize) {
        return Err(INVALID);
    }
    let mut words = vec![Word::default(); size.div_ceil(size_of::<Word>())];
    words.as_flattened_mut()[..size].copy_from_slice(bytes);
    let mut values: Vec<u64> = Vec::with_capacity(count);
    let mut position = 0;
    for _ in 0..count {
        let quotient = count_zeros(&words, position).ok_or(INVALID)?;
        let remainder = read_field(&words, position + quotient + 1) & get_low_mask(parameter);
        position += quotient + 1 + parameter as usize;
        let minimum = values.last().map_or(0, |&previous| u128::from(previous) + 1);
        let value = minimum + ((quotient as u128) << parameter) + u128::from(remainder);
        values.push(u64::try_from(value).map_err(|_| INVALID)?);
    }
    let is_canonical =
        position.div_ceil(8) == size && read_field(&words, position) == 0 && choose_parameter(&values).1 == parameter;
    if is_canonical { Ok(values) } else { Err(INVALID) }
}

fn iter_gaps(values: &[u64]) -> impl Iterator<Item = u64> {
    values.first().copied().into_iter().chain(values.windows(2).map(|pair| pair[1] - pair[0] - 1))
}

/// Returns the smallest bit count, and its parameter, among the three parameters around log2 of the mean gap.
fn choose_parameter(values: &[u64]) -> (usize, u32) {
    let estimate = values.last().map_or(0, |last| (last / values.len() as u64).max(1).ilog2());
    let count_bits =
        |parameter| iter_gaps(values).map(|gap| (gap >> parameter) as usize + 1 + parameter as usize).sum();
    [estimate.saturating_sub(1), estimate, (estimate + 1).min(u64::BITS - 1)]
        .map(|parameter| (count_bits(parameter), parameter))
        .into_iter()
        .fold((usize::MAX, 0), Ord::min)
}

/// Returns the number of zeros between bit `position` and the next one.
fn count_zeros(words: &[Word], position: usize) -> Option<usize> {
    (position..words.len() * WORD_BITS).step_by(WORD_BITS).find_map(|start| {
        let field = read_field(words, start);
        (field != 0).then(|| start - position + field.trailing_zeros() as usize)
    })
}
