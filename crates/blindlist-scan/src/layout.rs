//! The arrangement of a slice in memory.
//!
//! Every leaf holds the same sequence of [`Segment`]s. A segment is a byte matrix that is multiplied by the
//! selection bits of one Merkle level. Its unit is the [`Word`]: one byte column of a group of 8 rows.

use std::ops::Range;

use blindlist_table::LEAF_ROWS;

use crate::Coding;

/// One byte column of 8 consecutive rows.
pub(crate) type Word = [u8; GROUP_ROW_COUNT];

/// Rows in a group, whose selection bits are one byte.
pub(crate) const GROUP_ROW_COUNT: usize = 8;
/// Groups of table rows in a leaf.
pub(crate) const LEAF_GROUP_COUNT: usize = LEAF_ROWS / GROUP_ROW_COUNT;
/// Byte columns that are stored together and accumulated in registers.
pub(crate) const STRIPE_WIDTH: usize = 8;
/// Rows are padded to whole stripes, which the kernels multiply faster, if that adds at most one column in this many.
const MIN_WIDTH_PER_PADDING_COLUMN: usize = 32;
const MIN_WIDE_ROW_WIDTH: usize = 256;
/// The last level with a segment of its own. Each of its 16 rows is followed by all its ancestors: the selection bit
/// of an ancestor is the XOR of those of its descendants, so this yields the upper levels without further folding.
pub(crate) const TOP_LEVEL: u32 = 6;

/// The values of one level in one leaf, stored as `[stripe][group][column within the stripe]`.
#[derive(Clone, Copy)]
pub(crate) struct Segment {
    pub level: u32,
    /// Index of the first word within a leaf.
    pub word_offset: usize,
    /// Offset of the first column in a slice answer.
    pub answer_offset: usize,
    /// Columns that hold data.
    pub width: usize,
    /// Columns in memory. Those beyond `width` are zero.
    pub stored_width: usize,
}

impl Segment {
    pub fn group_count(&self) -> usize {
        LEAF_GROUP_COUNT >> self.level
    }

    pub fn row_count(&self) -> usize {
        LEAF_ROWS >> self.level
    }

    /// Returns the bytes of the rows without padding.
    pub fn encoded_size(&self) -> usize {
        self.row_count() * self.width
    }

    /// Returns the stored columns of each stripe.
    pub fn stripes(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let width = self.stored_width;
        (0..width).step_by(STRIPE_WIDTH).map(move |start| start..width.min(start + STRIPE_WIDTH))
    }

    /// Returns the index within a leaf of the word that holds `column` of `group`.
    pub fn get_word_index(&self, group: usize, column: usize) -> usize {
        let stripe_start = column - column % STRIPE_WIDTH;
        let stripe_width = STRIPE_WIDTH.min(self.stored_width - stripe_start);
        self.word_offset + stripe_start * self.group_count() + group * stripe_width + column % STRIPE_WIDTH
    }
}

/// The segments of a leaf.
#[derive(Clone, Copy)]
pub(crate) struct Layout {
    pub segments: [Segment; TOP_LEVEL as usize + 1],
    /// Padded so that every leaf starts on a cache line.
    pub leaf_word_count: usize,
    /// From this column on, which starts a stripe or ends the row, all rows of a leaf's top segment are equal.
    #[cfg_attr(not(target_arch = "x86_64"), expect(dead_code, reason = "the portable kernel multiplies every row"))]
    pub ancestor_column: usize,
}

impl Layout {
    pub fn new(coding: &Coding) -> Self {
        let mut word_offset = 0;
        let segments = std::array::from_fn(|level| {
            let level = level as u32;
            let answer_offset = coding.get_answer_offset(level);
            let width =
                if level == TOP_LEVEL { coding.slice_answer_size() - answer_offset } else { coding.get_width(level) };
            let padded_width = width.next_multiple_of(STRIPE_WIDTH);
            let stored_width = if level == 0 && padded_width - width <= width / MIN_WIDTH_PER_PADDING_COLUMN {
                padded_width
            } else {
                width
            };
            let segment = Segment { level, word_offset, answer_offset, width, stored_width };
            word_offset += segment.group_count() * stored_width;
            segment
        });
        let top: Segment = segments[TOP_LEVEL as usize];
        let inner_width = top.row_count().ilog2() as usize * coding.get_width(TOP_LEVEL);
        let ancestor_column = inner_width.next_multiple_of(STRIPE_WIDTH).min(top.width);
        Self { segments, leaf_word_count: word_offset.next_multiple_of(STRIPE_WIDTH), ancestor_column }
    }

    /// Returns the words of the Merkle levels between the rows and the top segment.
    pub fn inner_node_words(&self) -> Range<usize> {
        self.segments[1].word_offset..self.segments[TOP_LEVEL as usize].word_offset
    }

    /// Returns whether a leaf is too large to stay in the L2 cache together with the next one.
    pub fn is_wide(&self) -> bool {
        self.segments[0].width >= MIN_WIDE_ROW_WIDTH
    }
}
