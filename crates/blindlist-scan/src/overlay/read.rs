//! Reads the differences back from overlays, so that their patches need not stay in memory.

use std::ops::Range;

use blindlist_table::{LEAF_LEVELS, LEAF_ROWS, NODE_SIZE};

use super::{Band, Overlay, split_groups};
use crate::format::{PATCH_MAGIC, encode_header};
use crate::layout::{GROUP_ROW_COUNT, STRIPE_WIDTH, Segment, TOP_LEVEL};
use crate::packing::is_zero;
use crate::{SliceSpec, xor_into};

impl Overlay {
    /// XORs the differences of consecutive rows (`level` 0) or Merkle nodes into `values`, and returns `false` if it has
    /// left them unchanged. The arguments are those of [`Slice::read_values`](crate::Slice::read_values).
    pub fn xor_values(&self, level: u32, first_index: usize, mut values: &mut [u8]) -> bool {
        let (coding, format) = (self.spec.coding(), self.backend.word_format());
        let (width, first_column) = (coding.get_width(level), coding.get_answer_offset(level));
        let mut is_changed = false;
        for indices in split_leaves(level, first_index..first_index + values.len() / width) {
            let values = values.split_off_mut(..indices.len() * width).expect("indices cover the values");
            let leaf = self.spec.leaves().start.max((indices.start << level) / LEAF_ROWS);
            let first_row = indices.start % (LEAF_ROWS >> level).max(1);
            if let Some(segment) = self.find_dense_segment(level) {
                let mut rows = vec![0; segment.encoded_size()];
                segment.unpack_rows(format, self.get_nodes(leaf), &mut rows);
                xor_into(values, &rows[first_row * width..]);
                is_changed = true;
            }
            for band in self.find_bands(level) {
                is_changed |= self.xor_rows(band, leaf, first_row, first_column..first_column + width, values);
            }
        }
        is_changed
    }

    /// As [`Self::xor_values`], with the arguments of [`Slice::read_value`](crate::Slice::read_value).
    pub fn xor_value(&self, level: u32, index: usize, offset: usize, value: &mut [u8]) {
        let format = self.backend.word_format();
        let leaf = self.spec.leaves().start.max((index << level) / LEAF_ROWS);
        let row = index & ((LEAF_ROWS >> level).max(1) - 1);
        if let Some(segment) = self.find_dense_segment(level) {
            let difference = &mut [0; NODE_SIZE][..value.len()];
            segment.read_row(format, self.get_nodes(leaf), row, offset, difference);
            return xor_into(value, difference);
        }
        let first_column = self.spec.coding().get_answer_offset(level) + offset;
        for band in self.find_bands(level) {
            let Some((columns, value_offset)) = band.intersect_columns(first_column..first_column + value.len()) else {
                continue;
            };
            if let Some(position) = band.find_position(leaf, row) {
                let words = self.get_group(band, position / GROUP_ROW_COUNT);
                format.xor_unpacked_row(position % GROUP_ROW_COUNT, &words[columns], &mut value[value_offset..]);
            }
        }
    }

    /// Returns the bands that may have columns of `level`.
    fn find_bands(&self, level: u32) -> impl Iterator<Item = &Band> {
        let band_level = if level >= LEAF_LEVELS { LEAF_LEVELS } else { level.min(TOP_LEVEL) };
        self.bands.iter().filter(move |band| band.level == band_level)
    }

    /// Returns the segment of `level` within [`Self::get_nodes`], unless that level has bands.
    fn find_dense_segment(&self, level: u32) -> Option<Segment> {
        (self.has_dense_nodes() && (1..TOP_LEVEL).contains(&level)).then(|| {
            let segment = self.layout.segments[level as usize];
            Segment { word_offset: segment.word_offset - self.layout.inner_node_words().start, ..segment }
        })
    }

    /// XORs the answer `columns` of the rows that `band` has in `leaf` from `first_row` on into `values`. Returns whether it has any.
    fn xor_rows(&self, band: &Band, leaf: usize, first_row: usize, columns: Range<usize>, values: &mut [u8]) -> bool {
        let Some((own_columns, value_offset)) = band.intersect_columns(columns.clone()) else { return false };
        let rows = first_row..first_row + values.len() / columns.len();
        let mut group = Vec::new();
        for (group_index, positions) in split_groups(band.get_positions(leaf)) {
            if !positions.clone().any(|position| rows.contains(&band.get_row(position))) {
                continue;
            }
            group.resize(GROUP_ROW_COUNT * band.stored_width(), 0);
            for column in (own_columns.start / STRIPE_WIDTH * STRIPE_WIDTH..own_columns.end).step_by(STRIPE_WIDTH) {
                let words = &self.get_group(band, group_index)[column..][..STRIPE_WIDTH];
                self.backend.word_format().unpack_stripe(words, column, &mut group);
            }
            for position in positions {
                let (row, difference) =
                    (band.get_row(position), &group[position % GROUP_ROW_COUNT * band.stored_width()..]);
                if rows.contains(&row) {
                    let value = &mut values[(row - first_row) * columns.len() + value_offset..];
                    xor_into(value, &difference[own_columns.clone()]);
                }
            }
        }
        !group.is_empty()
    }
}

impl Band {
    /// Returns its own columns that are among the answer `columns`, and the offset of the first one in those.
    fn intersect_columns(&self, columns: Range<usize>) -> Option<(Range<usize>, usize)> {
        let own_columns = columns.start.saturating_sub(self.answer_offset)
            ..columns.end.saturating_sub(self.answer_offset).min(self.stored_width());
        (!own_columns.is_empty()).then(|| (own_columns.clone(), self.answer_offset + own_columns.start - columns.start))
    }
}

/// Cuts `indices` at `level` into the parts that one leaf holds.
fn split_leaves(level: u32, indices: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    let length = (LEAF_ROWS >> level).max(1);
    (indices.start / length..indices.end.div_ceil(length))
        .map(move |part| indices.start.max(part * length)..indices.end.min((part + 1) * length))
}

/// Overwrites `patch` with the XOR of `overlays`, in the format of [`encode_slice_patch`](crate::encode_slice_patch).
pub fn encode_overlay_patch(spec: &SliceSpec, overlays: &[&Overlay], patch: &mut Vec<u8>) {
    patch.clear();
    patch.extend(encode_header(PATCH_MAGIC, spec));
    let mut values = vec![0; LEAF_ROWS * spec.coding().get_width(0)];
    for level in spec.levels() {
        let (width, level_offset, mut indices) = (spec.coding().get_width(level), patch.len(), Vec::new());
        for leaf_indices in split_leaves(level, spec.get_index_range(level)) {
            let (values, mut is_changed) = (&mut values[..leaf_indices.len() * width], false);
            overlays.iter().for_each(|overlay| is_changed |= overlay.xor_values(level, leaf_indices.start, values));
            if !is_changed {
                continue;
            }
            for (index, value) in leaf_indices.zip(values.chunks_mut(width)).filter(|(_, value)| !is_zero(value)) {
                indices.push(index as u32);
                patch.extend_from_slice(value);
                value.fill(0);
            }
        }
        let integers = [indices.len() as u32].into_iter().chain(indices);
        patch.splice(level_offset..level_offset, Vec::from_iter(integers.flat_map(u32::to_le_bytes)));
    }
}
