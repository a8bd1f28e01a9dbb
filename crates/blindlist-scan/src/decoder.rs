//! Combines the shard answers of one partition, and finds wrong ones.

use std::collections::BTreeMap;

use blindlist_table::NODE_SIZE;

use crate::reed_solomon::{Interpolator, locate_errors};
use crate::{Coding, xor_into};

/// Sets of present shards whose plans are kept. With 13 + 3 coding there are 697 decodable sets.
const PLAN_CAPACITY: usize = 1024;
/// Shards are padded to a multiple of this, so that the Reed-Solomon kernel handles only whole vectors.
const SHARD_ALIGNMENT: usize = 64;

/// A successful result of [`Decoder::decode`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Decoded {
    /// Bit mask of the shards whose answers were wrong and were left out.
    pub faulty_shards: u64,
}

/// Why [`Decoder::decode`] gave no result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// Fewer than `k` shards are present.
    #[error("fewer shard answers are present than there are data shards")]
    TooFewShards,
    /// The answers contradict each other, and there are too few spare answers to identify the wrong ones.
    #[error("shard answers are inconsistent, and too few are present to identify the wrong ones")]
    Inconsistent,
}

/// How to decode from one set of present shards.
struct Plan {
    /// The present shards in ascending order. The first `k` are the sources, and the rest are spares.
    present: Vec<u8>,
    /// Computes the spares and then the missing data shards, if there are any.
    interpolator: Option<Interpolator>,
    /// For each data shard, its index among the sources followed by the interpolated shards.
    data_positions: Vec<usize>,
}

impl Plan {
    fn new(data_shard_count: usize, mask: u64) -> Self {
        let present = list_shards(mask);
        let missing = (0..data_shard_count as u8).filter(|shard| mask >> shard & 1 == 0);
        let order: Vec<u8> = present.iter().copied().chain(missing).collect();
        let (sources, targets) = order.split_at(data_shard_count);
        let mut positions: Vec<usize> = (0..order.len()).collect();
        positions.sort_unstable_by_key(|&position| order[position]);
        positions.truncate(data_shard_count);
        let interpolator = (!targets.is_empty()).then(|| Interpolator::new(sources, targets));
        Self { present, interpolator, data_positions: positions }
    }
}

fn list_shards(mask: u64) -> Vec<u8> {
    (0..u64::BITS as u8).filter(|shard| mask >> shard & 1 == 1).collect()
}

/// Decodes the answers of any partition of one [`Coding`].
pub struct Decoder {
    coding: Coding,
    plans: BTreeMap<u64, Plan>,
    /// The sources and the interpolated shards, then `NODE_SIZE` bytes that `join_shards` may read.
    shards: Vec<u8>,
    /// The decoded answer, then `NODE_SIZE` bytes that `join_shards` may overwrite.
    answer: Vec<u8>,
}

impl Decoder {
    /// Allocates the buffers. Plans are built on first use.
    pub fn new(coding: Coding) -> Self {
        let stride = coding.slice_answer_size().next_multiple_of(SHARD_ALIGNMENT);
        let shards = vec![0; coding.shard_count() * stride + NODE_SIZE];
        let answer = vec![0; coding.row_answer_size() + NODE_SIZE];
        Self { coding, plans: BTreeMap::new(), shards, answer }
    }

    /// Decodes one partition's answer to one key and XORs it into `output`, which joins the ranges of a sub-table.
    ///
    /// `shard_answers` holds `k + m` consecutive slice answers; only those whose bit is set in `present` are read.
    /// With `s` answers beyond `k`, up to `s / 2` wrong ones are named and left out, and up to `s - s / 2` are
    /// detected. On an error `output` is unchanged.
    ///
    /// # Panics
    /// If `shard_answers` or `output` ([`Coding::row_answer_size`]) has the wrong length.
    pub fn decode(&mut self, shard_answers: &[u8], present: u64, output: &mut [u8]) -> Result<Decoded, DecodeError> {
        let (shard_count, answer_size) = (self.coding.shard_count(), self.coding.slice_answer_size());
        assert_eq!(shard_answers.len(), shard_count * answer_size, "wrong length of shard_answers");
        assert_eq!(output.len(), self.coding.row_answer_size(), "wrong length of output");
        let present = present & u64::MAX >> (u64::BITS as usize - shard_count);
        let spare_count = (present.count_ones() as usize)
            .checked_sub(self.coding.data_shard_count())
            .ok_or(DecodeError::TooFewShards)?;
        let mut faulty_shards = 0;
        while let Err(offset) = self.decode_consistent(shard_answers, present & !faulty_shards) {
            let shards = list_shards(present);
            let values: Vec<u8> =
                shards.iter().map(|&shard| shard_answers[usize::from(shard) * answer_size + offset]).collect();
            let located = faulty_shards | locate_errors(&shards, &values, spare_count);
            if located == faulty_shards || located.count_ones() as usize > spare_count / 2 {
                return Err(DecodeError::Inconsistent);
            }
            faulty_shards = located;
        }
        xor_into(output, &self.answer);
        Ok(Decoded { faulty_shards })
    }

    /// Fills `self.answer`, or returns a byte offset at which the `present` shards are inconsistent.
    fn decode_consistent(&mut self, shard_answers: &[u8], present: u64) -> Result<(), usize> {
        let (data_shard_count, answer_size) = (self.coding.data_shard_count(), self.coding.slice_answer_size());
        if self.plans.len() == PLAN_CAPACITY && !self.plans.contains_key(&present) {
            self.plans.clear();
        }
        let plan = self.plans.entry(present).or_insert_with(|| Plan::new(data_shard_count, present));
        let get_answer = |shard: u8| &shard_answers[usize::from(shard) * answer_size..][..answer_size];
        let stride = answer_size.next_multiple_of(SHARD_ALIGNMENT);
        let (sources, targets) = self.shards.split_at_mut(data_shard_count * stride);
        for (source, &shard) in sources.chunks_mut(stride).zip(&plan.present) {
            source[..answer_size].copy_from_slice(get_answer(shard));
        }
        if let Some(interpolator) = &plan.interpolator {
            interpolator.interpolate(stride, sources, targets);
        }
        for (target, &shard) in targets.chunks(stride).zip(&plan.present[data_shard_count..]) {
            let (expected, actual) = (&target[..answer_size], get_answer(shard));
            if expected != actual {
                return Err(expected.iter().zip(actual).take_while(|(expected, actual)| expected == actual).count());
            }
        }
        let data_shards = plan.data_positions.iter().map(|position| &self.shards[position * stride..]);
        join_shards(&self.coding, data_shards, &mut self.answer);
        Ok(())
    }
}

impl std::fmt::Debug for Decoder {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Decoder").field("coding", &self.coding).finish_non_exhaustive()
    }
}

/// Interleaves the data shards into a row followed by its nodes.
fn join_shards<'a>(coding: &Coding, data_shards: impl Iterator<Item = &'a [u8]>, answer: &mut [u8]) {
    let (row_width, node_width) = (coding.get_width(0), coding.get_width(1));
    let (row, path) = answer.split_at_mut(coding.stripe().row_size());
    let mut row_parts = row.chunks_mut(row_width);
    let mut node_parts: [&[u8]; NODE_SIZE] = [&[]; _];
    for (shard, bytes) in data_shards.enumerate() {
        if let Some(part) = row_parts.next() {
            part.copy_from_slice(&bytes[..part.len()]);
        }
        if let Some(part) = node_parts.get_mut(shard) {
            *part = &bytes[row_width..];
        }
    }
    let node_parts = &node_parts[..NODE_SIZE.div_ceil(node_width)];
    let depth = coding.geometry().depth() as usize;
    match node_width {
        ..=4 => join_nodes::<4>(node_parts, node_width, depth, path),
        _ => join_nodes::<NODE_SIZE>(node_parts, node_width, depth, path),
    }
}

/// Copies of a constant `SIZE`, at least `width`, are single instructions. The next copy overwrites the excess.
fn join_nodes<const SIZE: usize>(parts: &[&[u8]], width: usize, depth: usize, path: &mut [u8]) {
    for level in 0..depth {
        let (source, mut target) = (level * width, level * NODE_SIZE);
        for part in parts {
            path[target..target + SIZE].copy_from_slice(&part[source..source + SIZE]);
            target += width;
        }
    }
}
