//! Produces one worker's slice of a table, or of a difference between two tables.

use blindlist_table::{Node, ROW_SIZE, Table, TableDiff};
use rayon::prelude::*;

use crate::coding::HEADER_SIZE;
use crate::format::{PATCH_MAGIC, SLICE_MAGIC, encode_header, parse_patch, parse_slice};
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
    let mut patch = encode_header(PATCH_MAGIC, spec);
    for (level, mut entries) in spec.levels().zip(levels) {
        entries.sort_unstable_by_key(|&(index, _)| index);
        let (indices, differences): (Vec<u32>, Vec<&[u8]>) = entries.into_iter().unzip();
        let width = spec.coding().get_width(level);
        let mut shard = vec![0; indices.len() * width];
        for (values, output) in differences.chunks(CHUNK_VALUE_COUNT).zip(shard.chunks_mut(CHUNK_VALUE_COUNT * width)) {
            encoder.encode_values(values, width, output);
        }
        // A changed record touches only some of a row's data shards.
        let changed: Vec<(u32, &[u8])> = indices
            .into_iter()
            .zip(shard.chunks(width))
            .filter(|(_, bytes)| bytes.iter().any(|&byte| byte != 0))
            .collect();
        patch.extend((changed.len() as u32).to_le_bytes());
        patch.extend(changed.iter().flat_map(|(index, _)| index.to_le_bytes()));
        changed.iter().for_each(|(_, bytes)| patch.extend_from_slice(bytes));
    }
    patch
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
