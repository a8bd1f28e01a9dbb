//! A worker's slice in memory: conversion from and to the encoded form, and patching.

use std::ops::Range;

use blindlist_table::LEAF_ROWS;

use crate::buffer::Buffer;
use crate::format::{SLICE_MAGIC, encode_header, parse_patch, parse_slice};
use crate::layout::{GROUP_ROW_COUNT, Layout, Segment, TOP_LEVEL, Word};
use crate::{Backend, SliceError, SliceSpec, xor_into};

/// One version of one worker's part of the table, laid out for a [`Backend`] that this CPU supports.
pub struct Slice {
    backend: Backend,
    spec: SliceSpec,
    layout: Layout,
    buffer: Buffer,
}

impl Slice {
    /// Parses the result of [`encode_slice`](crate::encode_slice) or [`Slice::encode`].
    pub fn load(backend: Backend, spec: SliceSpec, encoded: &[u8]) -> Result<Self, SliceError> {
        if !backend.is_supported() {
            return Err(SliceError::UnsupportedBackend(backend));
        }
        let levels = parse_slice(&spec, encoded)?;
        let layout = Layout::new(&spec.coding());
        let buffer = Buffer::new(spec.leaves().len() * layout.leaf_word_count * size_of::<Word>())?;
        let mut slice = Self { backend, spec, layout, buffer };
        let mut top_rows = Vec::new();
        for leaf in spec.leaves() {
            gather_top_rows(&spec, &levels, leaf, &mut top_rows);
            for segment in &layout.segments {
                let size = segment.row_count() * segment.width;
                let rows = match segment.level {
                    TOP_LEVEL => &top_rows,
                    level => &levels[level as usize][(leaf - spec.leaves().start) * size..][..size],
                };
                slice.pack_segment(leaf, segment, rows);
            }
        }
        Ok(slice)
    }

    /// Returns a copy with the result of [`encode_slice_patch`](crate::encode_slice_patch) applied.
    pub fn with_patch(&self, patch: &[u8]) -> Result<Self, SliceError> {
        self.with_patches(&[patch])
    }

    /// Returns a copy with all `patches` applied. Their order does not matter.
    pub fn with_patches(&self, patches: &[&[u8]]) -> Result<Self, SliceError> {
        let patches = patches.iter().map(|patch| parse_patch(&self.spec, patch)).collect::<Result<Vec<_>, _>>()?;
        let mut slice = Self { buffer: Buffer::new(self.buffer.len())?, ..*self };
        slice.buffer.copy_from_slice(&self.buffer);
        for patch_level in patches.iter().flatten() {
            for (index, difference) in patch_level.entries() {
                slice.xor_value(patch_level.level, index, difference);
            }
        }
        Ok(slice)
    }

    /// Returns the bytes that [`encode_slice`](crate::encode_slice) gives for the same table.
    pub fn encode(&self) -> Vec<u8> {
        let mut encoded = encode_header(SLICE_MAGIC, &self.spec);
        encoded.reserve_exact(self.spec.encoded_size() - encoded.len());
        for level in self.spec.levels() {
            let (segment, columns) = self.locate_level(level);
            let indices = self.spec.get_index_range(level);
            // Up to the top level, a group is 8 consecutive values of the encoding. Above it, values are read singly.
            let value_count = if level <= TOP_LEVEL { GROUP_ROW_COUNT } else { 1 };
            for index in indices.step_by(value_count) {
                let (leaves, mut rows) = self.locate_copies(level, index);
                let row = rows.next().expect("every value has a copy");
                let (words, start) = (self.get_leaf(leaves.start), encoded.len());
                encoded.resize(start + value_count * columns.len(), 0);
                for (offset, column) in columns.clone().enumerate() {
                    let word =
                        self.backend.word_format().unpack(words[segment.get_word_index(row / GROUP_ROW_COUNT, column)]);
                    for (value, &byte) in word[row % GROUP_ROW_COUNT..][..value_count].iter().enumerate() {
                        encoded[start + value * columns.len() + offset] = byte;
                    }
                }
            }
        }
        encoded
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

    pub(crate) fn layout(&self) -> &Layout {
        &self.layout
    }

    /// Returns the words of `leaf`, which is an index into the sub-table.
    pub(crate) fn get_leaf(&self, leaf: usize) -> &[Word] {
        &self.buffer.as_chunks().0[self.get_word_range(leaf)]
    }

    fn get_leaf_mut(&mut self, leaf: usize) -> &mut [Word] {
        let range = self.get_word_range(leaf);
        &mut self.buffer.as_chunks_mut().0[range]
    }

    fn get_word_range(&self, leaf: usize) -> Range<usize> {
        let start = (leaf - self.spec.leaves().start) * self.layout.leaf_word_count;
        start..start + self.layout.leaf_word_count
    }

    /// Fills `segment` of `leaf` from consecutive `rows`.
    fn pack_segment(&mut self, leaf: usize, segment: &Segment, rows: &[u8]) {
        let format = self.backend.word_format();
        let words = self.get_leaf_mut(leaf);
        for stripe in segment.stripes() {
            let stripe_words = words[segment.get_word_index(0, stripe.start)..].chunks_mut(stripe.len());
            let stripe = stripe.start..stripe.end.min(segment.width);
            for (group_words, group) in stripe_words.zip(rows.chunks(GROUP_ROW_COUNT * segment.width)) {
                let group: [&[u8]; GROUP_ROW_COUNT] =
                    std::array::from_fn(|row| &group[row * segment.width..][stripe.clone()]);
                for (column, word) in (0..stripe.len()).zip(group_words) {
                    *word = format.pack(group.map(|row| row[column]));
                }
            }
        }
    }

    /// XORs `difference` into every copy of the row or node `index` of `level`.
    fn xor_value(&mut self, level: u32, index: usize, difference: &[u8]) {
        let format = self.backend.word_format();
        let (segment, columns) = self.locate_level(level);
        let (leaves, rows) = self.locate_copies(level, index);
        for leaf in leaves {
            let words = self.get_leaf_mut(leaf);
            for row in rows.clone() {
                for (column, &byte) in columns.clone().zip(difference) {
                    let word = (u64::from(byte) << (8 * (row % GROUP_ROW_COUNT))).to_le_bytes();
                    xor_into(&mut words[segment.get_word_index(row / GROUP_ROW_COUNT, column)], &format.pack(word));
                }
            }
        }
    }

    /// Returns the segment that holds `level`, and its columns there.
    fn locate_level(&self, level: u32) -> (Segment, Range<usize>) {
        let segment = self.layout.segments[level.min(TOP_LEVEL) as usize];
        let start = self.spec.coding().get_answer_offset(level) - segment.answer_offset;
        (segment, start..start + self.spec.coding().get_width(level))
    }

    /// Returns the leaves that hold the row or node `index` of `level`, and its rows in their segment.
    fn locate_copies(&self, level: u32, index: usize) -> (Range<usize>, impl Iterator<Item = usize> + Clone + use<>) {
        let own_leaves = self.spec.leaves();
        let leaves = own_leaves.start.max((index << level) / LEAF_ROWS)
            ..own_leaves.end.min(((index + 1) << level).div_ceil(LEAF_ROWS));
        let values_per_leaf = (LEAF_ROWS >> level).max(1);
        (leaves, (index % values_per_leaf..LEAF_ROWS >> level.min(TOP_LEVEL)).step_by(values_per_leaf))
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

/// Replaces `top_rows` with each node of `leaf` at [`TOP_LEVEL`], followed by its ancestors.
fn gather_top_rows(spec: &SliceSpec, levels: &[&[u8]], leaf: usize, top_rows: &mut Vec<u8>) {
    let (geometry, width) = (spec.coding().geometry(), spec.coding().get_width(TOP_LEVEL));
    top_rows.clear();
    for row in (leaf * LEAF_ROWS..).take(LEAF_ROWS >> TOP_LEVEL) {
        for level in TOP_LEVEL..=geometry.depth() {
            let position = geometry.get_ancestor_index(row as u32, level) as usize - spec.get_index_range(level).start;
            top_rows.extend_from_slice(&levels[level as usize][position * width..][..width]);
        }
    }
}
