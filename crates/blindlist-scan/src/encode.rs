//! Produces one worker's slice of a table, or of a difference between two tables.

use blindlist_table::{Node, ROW_SIZE, Table, TableDiff};
use rayon::prelude::*;

use crate::coding::HEADER_SIZE;
use crate::format::{PATCH_MAGIC, SLICE_MAGIC, encode_header, parse_patch, parse_slice};
use crate::packing::is_zero;
use crate::reed_solomon::Interpolator;
use crate::{SliceError, SliceSpec};

/// Rows or nodes per Reed-Solomon call; their data shards stay in the L2 cache.
const CHUNK_VALUE_COUNT: usize = 256;
/// Levels with fewer values are encoded on the calling thread.
const MIN_PARALLEL_VALUE_COUNT: usize = 1 << 15;

/// Serializes the part of `table` that `spec` names. The result is the same on every machine.
///
/// # Panics
/// If `table` does not have the geometry and the stripe of `spec`.
pub fn encode_slice(table: &Table, spec: &SliceSpec) -> Vec<u8> {
    assert_eq!(table.geometry(), spec.coding().geometry(), "table geometry differs from the slice specification");
    let (encoder, stripe) = (ShardEncoder::new(spec), spec.coding().stripe());
    let (rows, _) = table.get_rows(spec.subtable()).as_chunks::<ROW_SIZE>();
    let mut encoded = vec![0; spec.encoded_size()];
    let (header, mut body) = encoded.split_at_mut(HEADER_SIZE);
    header.copy_from_slice(&encode_header(SLICE_MAGIC, spec));
    for level in spec.levels() {
        let (width, range) = (spec.coding().get_width(level), spec.get_index_range(level));
        let encode_chunk = |(chunk_index, output): (usize, &mut [u8])| {
            let start = range.start + chunk_index * CHUNK_VALUE_COUNT;
            let indices = start..start + output.len() / width;
            if level == 0 {
                let mut bytes = vec![0; indices.len() * stripe.row_size()];
                rows[indices]
                    .iter()
                    .zip(bytes.chunks_mut(stripe.row_size()))
                    .for_each(|(row, bytes)| stripe.write_row(row, bytes));
                return encoder.encode_values(&Vec::from_iter(bytes.chunks(stripe.row_size())), width, output);
            }
            let nodes: Vec<Node> =
                indices.map(|index| table.get_node(stripe, spec.subtable(), level, index as u32)).collect();
            encoder.encode_values(&nodes, width, output);
        };
        let output = body.split_off_mut(..spec.get_level_size(level)).expect("encoded_size covers every level");
        if range.len() < MIN_PARALLEL_VALUE_COUNT {
            output.chunks_mut(CHUNK_VALUE_COUNT * width).enumerate().for_each(encode_chunk);
        } else {
            output.par_chunks_mut(CHUNK_VALUE_COUNT * width).enumerate().for_each(encode_chunk);
        }
    }
    encoded
}

/// Serializes the part of `diff` that `spec` names, for [`Slice::with_patch`](crate::Slice::with_patch).
///
/// A patch is an XOR difference, so applying it to the new slice gives the old one.
pub fn encode_slice_patch(diff: &TableDiff, spec: &SliceSpec) -> Vec<u8> {
    let mut levels: Vec<Vec<(u32, &[u8])>> = spec.levels().map(|_| Vec::new()).collect();
    for (level, index, difference) in diff.iter_changes(spec.coding().stripe(), spec.subtable()) {
        if spec.get_index_range(level).contains(&(index as usize)) {
            levels[level as usize].push((index, difference));
        }
    }
    let encoder = ShardEncoder::new(spec);
    let mut builder = PatchBuilder::default();
    for (level, mut entries) in spec.levels().zip(levels) {
        entries.sort_unstable_by_key(|&(index, _)| index);
        let (indices, differences): (Vec<u32>, Vec<&[u8]>) = entries.into_iter().unzip();
        let width = spec.coding().get_width(level);
        for (indices, values) in indices.chunks(CHUNK_VALUE_COUNT).zip(differences.chunks(CHUNK_VALUE_COUNT)) {
            let mut shard = vec![0; values.len() * width];
            encoder.encode_values(values, width, &mut shard);
            indices.iter().zip(shard.chunks(width)).for_each(|(&index, bytes)| builder.add_entry(level, index, bytes));
        }
    }
    let mut patch = Vec::new();
    builder.write_patch(spec, &mut patch);
    patch
}

/// The changed rows and nodes of one shard of a sub-table, from which it encodes the patch of any partition.
#[derive(Default)]
pub(crate) struct PatchBuilder {
    /// For each level, the ascending indices and their differences.
    levels: Vec<(Vec<[u8; 4]>, Vec<u8>)>,
}

impl PatchBuilder {
    /// Adds the `difference` of the row or node `index`, which follows all earlier ones of `level`, unless it is zero.
    pub fn add_entry(&mut self, level: u32, index: u32, difference: &[u8]) {
        // A changed record touches only some of a row's data shards and stripes.
        if is_zero(difference) {
            return;
        }
        self.levels.resize_with(self.levels.len().max(level as usize + 1), Default::default);
        let (indices, differences) = &mut self.levels[level as usize];
        indices.push(index.to_le_bytes());
        differences.extend_from_slice(difference);
    }

    /// Removes all entries, and keeps their memory.
    pub fn clear_entries(&mut self) {
        for (indices, differences) in &mut self.levels {
            indices.clear();
            differences.clear();
        }
    }

    /// Overwrites `patch` with the entries that the slice `spec` holds.
    pub fn write_patch(&self, spec: &SliceSpec, patch: &mut Vec<u8>) {
        patch.clear();
        patch.extend(encode_header(PATCH_MAGIC, spec));
        let empty_level = Default::default();
        for level in spec.levels() {
            let (indices, differences) = self.levels.get(level as usize).unwrap_or(&empty_level);
            let (width, range) = (spec.coding().get_width(level), spec.get_index_range(level));
            let [start, end] = [range.start, range.end]
                .map(|bound| indices.partition_point(|&index| (u32::from_le_bytes(index) as usize) < bound));
            patch.extend(((end - start) as u32).to_le_bytes());
            patch.extend_from_slice(indices[start..end].as_flattened());
            patch.extend_from_slice(&differences[start * width..end * width]);
        }
    }
}

/// Applies the result of [`encode_slice_patch`] to the result of [`encode_slice`]. An error leaves `encoded` unchanged.
pub fn patch_encoded_slice(spec: &SliceSpec, encoded: &mut [u8], patch: &[u8]) -> Result<(), SliceError> {
    parse_slice(spec, encoded)?;
    let mut level_offset = HEADER_SIZE;
    for patch_level in parse_patch(spec, patch)? {
        patch_level.xor_into_level(spec, &mut encoded[level_offset..]);
        level_offset += spec.get_level_size(patch_level.level);
    }
    Ok(())
}

enum ShardEncoder {
    Data { shard: usize },
    Parity { data_shard_count: usize, interpolator: Interpolator },
}

impl ShardEncoder {
    fn new(spec: &SliceSpec) -> Self {
        let data_shard_count = spec.coding().data_shard_count();
        if spec.shard() < data_shard_count {
            return Self::Data { shard: spec.shard() };
        }
        let sources: Vec<u8> = (0..data_shard_count as u8).collect();
        Self::Parity { data_shard_count, interpolator: Interpolator::new(&sources, &[spec.shard() as u8]) }
    }

    /// Writes `width` bytes for each of `values` to `output`, which is zeroed and not empty.
    fn encode_values(&self, values: &[impl AsRef<[u8]>], width: usize, output: &mut [u8]) {
        match self {
            Self::Data { shard } => copy_data_shard(values, *shard, width, output),
            Self::Parity { data_shard_count, interpolator } => {
                let mut data_shards = vec![0; data_shard_count * output.len()];
                for (shard, data_shard) in data_shards.chunks_mut(output.len()).enumerate() {
                    copy_data_shard(values, shard, width, data_shard);
                }
                interpolator.interpolate(output.len(), &data_shards, output);
            }
        }
    }
}

/// Bytes past the end of a value are padding and stay zero.
fn copy_data_shard(values: &[impl AsRef<[u8]>], shard: usize, width: usize, output: &mut [u8]) {
    for (value, output) in values.iter().zip(output.chunks_mut(width)) {
        let bytes = value.as_ref().chunks(width).nth(shard).unwrap_or_default();
        output[..bytes.len()].copy_from_slice(bytes);
    }
}
