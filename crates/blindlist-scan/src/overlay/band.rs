//! The changed rows or nodes of one level, packed into groups without regard to the leaves.

use std::ops::Range;

use crate::SliceSpec;
use crate::layout::{GROUP_ROW_COUNT, STRIPE_WIDTH, Word};
use crate::packing::{WordFormat, is_zero};

/// Some columns of one level, with only the rows that are not zero there. A row's *position* is its index among those.
pub(crate) struct Band {
    /// That of a segment, or [`LEAF_LEVELS`](blindlist_table::LEAF_LEVELS) for one row with a leaf's root and its ancestors.
    pub level: u32,
    /// Offset of the first column in a slice answer.
    pub answer_offset: usize,
    pub stripe_count: usize,
    /// The most rows of any leaf.
    pub max_leaf_row_count: usize,
    /// The index of the first word in the overlay's buffer, which has the band as `[group][column]`.
    pub word_offset: usize,
    first_leaf: usize,
    /// The first position of each leaf, and then the number of rows.
    first_positions: Vec<u32>,
    /// For each position, the row's index within its leaf and level.
    rows: Vec<u16>,
}

impl Band {
    /// Returns the number of columns, which are padded with zeros to whole stripes.
    #[inline(always)]
    pub fn stored_width(&self) -> usize {
        self.stripe_count * STRIPE_WIDTH
    }

    /// Returns the positions of the rows of `leaf`.
    #[inline(always)]
    pub fn get_positions(&self, leaf: usize) -> Range<usize> {
        let index = leaf - self.first_leaf;
        self.first_positions[index] as usize..self.first_positions[index + 1] as usize
    }

    /// Returns the index within its leaf and level of the row at `position`.
    #[inline(always)]
    pub fn get_row(&self, position: usize) -> usize {
        self.rows[position].into()
    }

    /// Returns the position of `row` of `leaf`, if the band has it.
    pub fn find_position(&self, leaf: usize, row: usize) -> Option<usize> {
        let positions = self.get_positions(leaf);
        self.rows[positions.clone()].binary_search(&(row as u16)).ok().map(|index| positions.start + index)
    }

    /// Returns the bytes of memory that the band occupies without its words.
    pub fn index_size(&self) -> usize {
        size_of_val(&self.first_positions[..]) + size_of_val(&self.rows[..])
    }
}

/// Returns each group that has some of `positions`, with those positions.
#[inline(always)]
pub(crate) fn split_groups(positions: Range<usize>) -> impl Iterator<Item = (usize, Range<usize>)> {
    let groups = positions.start / GROUP_ROW_COUNT..positions.end.div_ceil(GROUP_ROW_COUNT);
    (if positions.is_empty() { 0..0 } else { groups }).map(move |group| {
        (group, positions.start.max(group * GROUP_ROW_COUNT)..positions.end.min((group + 1) * GROUP_ROW_COUNT))
    })
}

pub(super) struct BandBuilder {
    band: Band,
    format: WordFormat,
    columns: Range<usize>,
    end_leaf: usize,
    words: Vec<Word>,
    /// The consecutive rows of the incomplete group.
    pending_values: Vec<u8>,
}

impl BandBuilder {
    /// `columns` count from the start of `level` in an answer.
    pub fn new(format: WordFormat, spec: SliceSpec, level: u32, columns: Range<usize>) -> Self {
        let band = Band {
            level,
            answer_offset: spec.coding().get_answer_offset(level) + columns.start,
            stripe_count: columns.len().div_ceil(STRIPE_WIDTH),
            max_leaf_row_count: 0,
            word_offset: 0,
            first_leaf: spec.leaves().start,
            first_positions: vec![0],
            rows: Vec::new(),
        };
        Self { band, format, columns, end_leaf: spec.leaves().end, words: Vec::new(), pending_values: Vec::new() }
    }

    /// Adds this band's columns of the `difference` of `row` in `leaf`. The calls are in ascending order.
    pub fn add_row(&mut self, leaf: usize, row: usize, difference: &[u8]) {
        let values = &difference[self.columns.clone()];
        if is_zero(values) {
            return;
        }
        self.finish_leaves(leaf);
        self.band.rows.push(row as u16);
        self.pending_values.extend_from_slice(values);
        if self.band.rows.len().is_multiple_of(GROUP_ROW_COUNT) {
            self.finish_group();
        }
    }

    /// Returns the band and its words, unless it has no rows.
    pub fn finish_band(mut self) -> Option<(Band, Vec<Word>)> {
        self.finish_leaves(self.end_leaf);
        if !self.pending_values.is_empty() {
            self.finish_group();
        }
        self.band.rows.shrink_to_fit();
        (!self.band.rows.is_empty()).then_some((self.band, self.words))
    }

    /// Completes the leaves before `end_leaf`.
    fn finish_leaves(&mut self, end_leaf: usize) {
        for leaf in self.band.first_leaf + self.band.first_positions.len() - 1..end_leaf {
            self.band.first_positions.push(self.band.rows.len() as u32);
            self.band.max_leaf_row_count = self.band.max_leaf_row_count.max(self.band.get_positions(leaf).len());
        }
    }

    fn finish_group(&mut self) {
        self.pending_values.resize(GROUP_ROW_COUNT * self.columns.len(), 0);
        for first_column in (0..self.columns.len()).step_by(STRIPE_WIDTH) {
            let mut words = [Word::default(); STRIPE_WIDTH];
            self.format.pack_stripe(&self.pending_values, first_column, &mut words);
            self.words.extend(words);
        }
        self.pending_values.clear();
    }
}
