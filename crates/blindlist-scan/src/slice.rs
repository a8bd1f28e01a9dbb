//! A worker's slice in memory: conversion from and to the encoded form, and patching.

use std::io::{Read, Write};
use std::ops::Range;

use blindlist_table::LEAF_ROWS;
use rayon::prelude::*;

use crate::buffer::Buffer;
use crate::coding::HEADER_SIZE;
use crate::format::{PatchLevel, SLICE_MAGIC, encode_header, parse_patches, parse_slice, strip_header};
use crate::layout::{Layout, Segment, TOP_LEVEL, Word};
use crate::packing::is_zero;
use crate::top_levels::TopLevels;
use crate::{Backend, SliceError, SliceSpec};

/// The fewest bytes that one thread converts. Less than twice as many are converted on the calling thread.
const MIN_TASK_SIZE: usize = 2 << 20;
/// The same for the entries of patches.
const MIN_TASK_ENTRY_COUNT: usize = 1 << 14;
/// The bytes that are converted between two calls of a reader or writer.
const STREAM_BUFFER_SIZE: usize = 16 << 20;

/// One version of one worker's part of the table, laid out for a [`Backend`] that this CPU supports.
///
/// Large conversions run on the current rayon pool.
pub struct Slice {
    backend: Backend,
    spec: SliceSpec,
    layout: Layout,
    buffer: Buffer,
}

impl Slice {
    /// Parses the result of [`encode_slice`](crate::encode_slice) or [`Slice::encode`].
    pub fn load(backend: Backend, spec: SliceSpec, encoded: &[u8]) -> Result<Self, SliceError> {
        let mut slice = Self::new_zeroed(backend, spec)?;
        let levels = parse_slice(&spec, encoded)?;
        for (level, values) in (0..TOP_LEVEL).zip(&levels) {
            slice.pack_leaves(level, 0, values);
        }
        let mut top_levels = TopLevels::new_zeroed(spec);
        top_levels.iter_levels_mut().for_each(|(level, values)| values.copy_from_slice(levels[level as usize]));
        slice.xor_levels(&[], &top_levels);
        Ok(slice)
    }

    /// As [`Slice::load`], without a second copy in memory. Reads exactly [`SliceSpec::encoded_size`] bytes.
    pub fn read_encoded(backend: Backend, spec: SliceSpec, mut reader: impl Read) -> Result<Self, SliceError> {
        let mut slice = Self::new_zeroed(backend, spec)?;
        let mut read_bytes = |bytes: &mut [u8]| reader.read_exact(bytes).map_err(SliceError::Read);
        let mut bytes = vec![0; HEADER_SIZE];
        read_bytes(&mut bytes)?;
        strip_header(SLICE_MAGIC, &spec, &bytes)?;
        for level in 0..TOP_LEVEL {
            for indices in slice.split_level(level) {
                bytes.resize(indices.len() * spec.coding().get_width(level), 0);
                read_bytes(&mut bytes)?;
                slice.pack_leaves(level, (indices.start << level) / LEAF_ROWS - spec.leaves().start, &bytes);
            }
        }
        let mut top_levels = TopLevels::new_zeroed(spec);
        top_levels.iter_levels_mut().try_for_each(|(_, values)| read_bytes(values))?;
        slice.xor_levels(&[], &top_levels);
        Ok(slice)
    }

    /// Returns a copy with the result of [`encode_slice_patch`](crate::encode_slice_patch) applied.
    pub fn with_patch(&self, patch: &[u8]) -> Result<Self, SliceError> {
        self.with_patches(&[patch])
    }

    /// Returns a copy with all `patches` applied. Their order does not matter.
    pub fn with_patches(&self, patches: &[&[u8]]) -> Result<Self, SliceError> {
        let patch_levels = parse_patches(&self.spec, patches)?;
        let mut slice = Self::new_zeroed(self.backend, self.spec)?;
        slice.buffer.copy_from_slice(&self.buffer);
        slice.xor_patch_levels(&patch_levels);
        Ok(slice)
    }

    /// Applies all `patches` in place. Their order does not matter, and an error leaves the slice unchanged.
    pub fn apply_patches(&mut self, patches: &[&[u8]]) -> Result<(), SliceError> {
        self.xor_patch_levels(&parse_patches(&self.spec, patches)?);
        Ok(())
    }

    /// Returns the bytes that [`encode_slice`](crate::encode_slice) gives for the same table.
    pub fn encode(&self) -> Vec<u8> {
        let mut encoded = vec![0; self.spec.encoded_size()];
        let (header, mut body) = encoded.split_at_mut(HEADER_SIZE);
        header.copy_from_slice(&encode_header(SLICE_MAGIC, &self.spec));
        for level in self.spec.levels() {
            let values =
                body.split_off_mut(..self.spec.get_level_size(level)).expect("encoded_size covers every level");
            self.read_values(level, self.spec.get_index_range(level).start, values);
        }
        encoded
    }

    /// Writes the result of [`Slice::encode`], without a second copy in memory.
    pub fn write_encoded(&self, mut writer: impl Write) -> std::io::Result<()> {
        let mut bytes = encode_header(SLICE_MAGIC, &self.spec);
        writer.write_all(&bytes)?;
        for level in self.spec.levels() {
            for indices in self.split_level(level) {
                bytes.resize(indices.len() * self.spec.coding().get_width(level), 0);
                self.read_values(level, indices.start, &mut bytes);
                writer.write_all(&bytes)?;
            }
        }
        Ok(())
    }

    /// Fills `values` with consecutive rows (`level` 0) or Merkle nodes, from `first_index` of the sub-table on.
    ///
    /// Whole leaves are read fastest. A check of the memory also needs [`Slice::has_consistent_copies`].
    ///
    /// # Panics
    /// Unless `values` is a whole number of values, all within [`SliceSpec::get_index_range`].
    pub fn read_values(&self, level: u32, first_index: usize, values: &mut [u8]) {
        let (width, own_indices) = (self.spec.coding().get_width(level), self.spec.get_index_range(level));
        assert_eq!(values.len() % width, 0, "values length is not a multiple of width={width}");
        let indices = first_index..first_index + values.len() / width;
        assert!(
            self.spec.levels().contains(&level) && own_indices.start <= indices.start && indices.end <= own_indices.end,
            "indices={indices:?} at level={level} are outside the slice"
        );
        let leaf_value_count = (LEAF_ROWS >> level).max(1);
        let head_count = (first_index.next_multiple_of(leaf_value_count) - first_index).min(indices.len());
        let (head, body) = values.split_at_mut(head_count * width);
        self.read_leaf_values(level, first_index, head);
        let leaves = body.par_chunks_mut(leaf_value_count * width);
        leaves.with_min_len(get_task_leaf_count(&self.get_segment(level))).enumerate().for_each(
            |(position, values)| {
                self.read_leaf_values(level, first_index + head_count + position * leaf_value_count, values);
            },
        );
    }

    /// Fills `value` from the byte `offset` on of the row (`level` 0) or node `index`, which the slice must have.
    pub fn read_value(&self, level: u32, index: usize, offset: usize, value: &mut [u8]) {
        let (segment, row) = (self.get_segment(level), index & ((LEAF_ROWS >> level).max(1) - 1));
        let first_column = self.spec.coding().get_answer_offset(level) - segment.answer_offset + offset;
        segment.read_row(self.backend.word_format(), self.find_leaf(level, index), row, first_column, value);
    }

    /// Returns whether all copies of each upper Merkle node are equal. Scans read every copy, and the other methods one.
    pub fn has_consistent_copies(&self) -> bool {
        let (segment, mut top_levels) = (self.get_segment(TOP_LEVEL), TopLevels::new_zeroed(self.spec));
        for (level, values) in top_levels.iter_levels_mut() {
            self.read_values(level, self.spec.get_index_range(level).start, values);
        }
        let (mut expected, mut actual) = (vec![0; segment.encoded_size()], vec![0; segment.encoded_size()]);
        self.spec.leaves().all(|leaf| {
            top_levels.gather_rows(leaf, &mut expected);
            segment.unpack_rows(self.backend.word_format(), self.get_leaf(leaf), &mut actual);
            actual == expected
        })
    }

    /// Changes bit 0 of the first row, as a memory fault would, for tests.
    #[doc(hidden)]
    pub fn flip_first_bit(&mut self) {
        let (segment, format) = (self.get_segment(0), self.backend.word_format());
        let difference: Vec<_> = (0..segment.width).map(|column| u8::from(column == 0)).collect();
        segment.xor_row(format, 0, &difference, self.get_leaf_mut(self.spec.leaves().start));
    }

    /// Returns the backend that scans this slice.
    pub fn backend(&self) -> Backend {
        self.backend
    }

    /// Returns which part of the table this is.
    pub fn spec(&self) -> SliceSpec {
        self.spec
    }

    /// Returns the bytes of memory that the slice occupies.
    pub fn memory_size(&self) -> usize {
        self.buffer.len()
    }

    /// Returns the memory of `leaf`, which is an index into the sub-table, in the layout of the backend.
    pub fn get_leaf_bytes(&self, leaf: usize) -> &[u8] {
        self.get_leaf(leaf).as_flattened()
    }

    pub(crate) fn layout(&self) -> &Layout {
        &self.layout
    }

    /// Returns the words of `leaf`, which is an index into the sub-table.
    pub(crate) fn get_leaf(&self, leaf: usize) -> &[Word] {
        &self.buffer.as_chunks().0[self.get_word_range(leaf)]
    }

    fn new_zeroed(backend: Backend, spec: SliceSpec) -> Result<Self, SliceError> {
        if !backend.is_supported() {
            return Err(SliceError::UnsupportedBackend(backend));
        }
        let layout = Layout::new(&spec.coding());
        let buffer = Buffer::new(spec.leaves().len() * layout.leaf_word_count * size_of::<Word>())?;
        Ok(Self { backend, spec, layout, buffer })
    }

    fn get_leaf_mut(&mut self, leaf: usize) -> &mut [Word] {
        let range = self.get_word_range(leaf);
        &mut self.buffer.as_chunks_mut().0[range]
    }

    fn get_word_range(&self, leaf: usize) -> Range<usize> {
        let start = (leaf - self.spec.leaves().start) * self.layout.leaf_word_count;
        start..start + self.layout.leaf_word_count
    }

    fn get_segment(&self, level: u32) -> Segment {
        self.layout.segments[level.min(TOP_LEVEL) as usize]
    }

    /// Cuts the indices of `level` into ranges of whole leaves and about [`STREAM_BUFFER_SIZE`] bytes.
    fn split_level(&self, level: u32) -> impl Iterator<Item = Range<usize>> + use<> {
        let indices = self.spec.get_index_range(level);
        let length = (STREAM_BUFFER_SIZE / self.spec.coding().get_width(level)).next_multiple_of(LEAF_ROWS);
        indices.clone().step_by(length).map(move |start| start..indices.end.min(start + length))
    }

    /// Stores the `values` of whole leaves at a `level` below the top, after `skipped_leaf_count` leaves of the slice.
    fn pack_leaves(&mut self, level: u32, skipped_leaf_count: usize, values: &[u8]) {
        let (segment, format) = (self.get_segment(level), self.backend.word_format());
        let leaves = self.buffer.as_chunks_mut().0.par_chunks_mut(self.layout.leaf_word_count).skip(skipped_leaf_count);
        leaves
            .zip(values.par_chunks(segment.encoded_size()))
            .with_min_len(get_task_leaf_count(&segment))
            .for_each(|(words, rows)| segment.pack_rows(format, rows, words));
    }

    /// As [`Slice::read_values`], for values that one leaf holds.
    fn read_leaf_values(&self, level: u32, first_index: usize, values: &mut [u8]) {
        if values.is_empty() {
            return;
        }
        let segment = self.get_segment(level);
        if values.len() == segment.encoded_size() {
            return segment.unpack_rows(self.backend.word_format(), self.find_leaf(level, first_index), values);
        }
        for (index, value) in (first_index..).zip(values.chunks_mut(self.spec.coding().get_width(level))) {
            self.read_value(level, index, 0, value);
        }
    }

    /// Returns the words of the first leaf that holds the row or node `index`.
    fn find_leaf(&self, level: u32, index: usize) -> &[Word] {
        self.get_leaf(self.spec.leaves().start.max((index << level) / LEAF_ROWS))
    }

    fn xor_patch_levels(&mut self, patch_levels: &[PatchLevel]) {
        self.xor_levels(patch_levels, &TopLevels::from_patches(self.spec, patch_levels));
    }

    /// XORs the `patch_levels` below the top, and `top_levels`, into the slice, leaf by leaf.
    fn xor_levels(&mut self, patch_levels: &[PatchLevel], top_levels: &TopLevels) {
        let (format, layout, leaves) = (self.backend.word_format(), &self.layout, self.spec.leaves());
        let entry_count: usize = patch_levels.iter().map(PatchLevel::count_entries).sum();
        let leaf_words = self.buffer.as_chunks_mut().0.par_chunks_mut(layout.leaf_word_count);
        let task_leaf_count = (leaves.len() * MIN_TASK_ENTRY_COUNT).div_ceil(entry_count.max(1));
        let top = &layout.segments[TOP_LEVEL as usize];
        leaf_words.zip(leaves).with_min_len(task_leaf_count).for_each_init(
            || vec![0; top.encoded_size()],
            |top_rows, (words, leaf)| {
                for patch_level in patch_levels.iter().filter(|patch_level| patch_level.level < TOP_LEVEL) {
                    layout.segments[patch_level.level as usize].xor_entries(format, leaf, patch_level, words);
                }
                top_levels.gather_rows(leaf, top_rows);
                if !is_zero(top_rows) {
                    top.xor_rows(format, top_rows, words);
                }
            },
        );
    }
}

impl std::fmt::Debug for Slice {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("Slice")
            .field("backend", &self.backend)
            .field("spec", &self.spec)
            .finish_non_exhaustive()
    }
}

fn get_task_leaf_count(segment: &Segment) -> usize {
    MIN_TASK_SIZE.div_ceil(segment.encoded_size())
}

#[cfg(test)]
mod tests {
    use blindlist_table::Geometry;

    use super::*;
    use crate::Coding;

    #[test]
    fn every_flipped_bit_changes_the_encoding_or_the_copies() {
        let spec = Coding::new(Geometry::new(20_000).unwrap(), 32, 0, 1).unwrap().get_slice_spec(0);
        let mut slice = Slice::new_zeroed(Backend::detect(), spec).unwrap();
        let (expected, segment) = (slice.encode(), slice.get_segment(TOP_LEVEL));
        for leaf in spec.leaves() {
            for offset in 0..segment.encoded_size() {
                let flip_bit = |slice: &mut Slice| {
                    slice.get_leaf_mut(leaf)[segment.word_offset..].as_flattened_mut()[offset] ^= 1 << (offset % 7);
                };
                flip_bit(&mut slice);
                assert!(!slice.has_consistent_copies() || slice.encode() != expected, "leaf={leaf} offset={offset}");
                flip_bit(&mut slice);
            }
        }
        assert!(slice.has_consistent_copies());
    }
}
