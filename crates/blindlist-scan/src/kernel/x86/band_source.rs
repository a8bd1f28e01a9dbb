//! The matrices of the [band products](super::bands). Each numbers its rows by *position*, 8 to a group.

use std::ops::Range;

use blindlist_table::{LEAF_LEVELS, LEAF_ROWS};

use super::prefetch::{Region, get_region};
use crate::layout::{GROUP_ROW_COUNT, STRIPE_WIDTH, TOP_LEVEL, Word};
use crate::overlay::Band;
use crate::{Overlay, Slice};

const TOP_ROW_COUNT: usize = LEAF_ROWS >> TOP_LEVEL;
const TOP_GROUP_COUNT: usize = TOP_ROW_COUNT / GROUP_ROW_COUNT;

#[derive(Clone, Copy)]
pub(super) enum BandSource<'a> {
    /// The top segment up to `Layout::ancestor_column`.
    Top(&'a Slice),
    /// Its other columns, whose rows are equal within a leaf, so each leaf has one position.
    Ancestors(&'a Slice),
    Overlay(&'a Overlay, &'a Band),
}

impl BandSource<'_> {
    /// Returns the Merkle level whose selection bits apply.
    #[inline(always)]
    pub fn level(self) -> u32 {
        match self {
            Self::Top(_) => TOP_LEVEL,
            Self::Ancestors(_) => LEAF_LEVELS,
            Self::Overlay(_, band) => band.level,
        }
    }

    pub fn max_leaf_row_count(self) -> usize {
        match self {
            Self::Overlay(_, band) => band.max_leaf_row_count,
            _ => LEAF_ROWS >> self.level(),
        }
    }

    /// As [`Band::get_positions`].
    #[inline(always)]
    pub fn get_positions(self, leaf: usize) -> Range<usize> {
        match self {
            Self::Overlay(_, band) => band.get_positions(leaf),
            _ => leaf * self.max_leaf_row_count()..(leaf + 1) * self.max_leaf_row_count(),
        }
    }

    /// As [`Band::get_row`].
    #[inline(always)]
    pub fn get_row(self, position: usize) -> usize {
        match self {
            Self::Top(_) => position % TOP_ROW_COUNT,
            Self::Ancestors(_) => 0,
            Self::Overlay(_, band) => band.get_row(position),
        }
    }

    /// Returns the columns in an answer. Those of the last stripe that lie beyond them are zero.
    pub fn answer_columns(self) -> Range<usize> {
        match self {
            Self::Top(slice) | Self::Ancestors(slice) => {
                let top = &slice.layout().segments[TOP_LEVEL as usize];
                let middle = top.answer_offset + slice.layout().ancestor_column;
                if let Self::Top(_) = self { top.answer_offset..middle } else { middle..top.answer_offset + top.width }
            }
            Self::Overlay(_, band) => band.answer_offset..band.answer_offset + band.stored_width(),
        }
    }

    /// Returns the memory to prefetch for `group`.
    pub fn get_region(self, group: usize) -> Option<Region> {
        let words = match self {
            Self::Top(slice) if group.is_multiple_of(TOP_GROUP_COUNT) => {
                let start = slice.layout().segments[TOP_LEVEL as usize].word_offset;
                &slice.get_leaf(group / TOP_GROUP_COUNT)[start..][..TOP_GROUP_COUNT * slice.layout().ancestor_column]
            }
            Self::Overlay(overlay, band) => overlay.get_group(band, group),
            _ => return None,
        };
        Some(get_region(words))
    }

    /// Copies one `stripe` of each of `groups` to `targets`.
    #[inline(always)]
    pub fn copy_stripe(self, groups: &[usize], stripe: usize, targets: &mut [[Word; STRIPE_WIDTH]]) {
        for (target, &group) in targets.iter_mut().zip(groups) {
            *target = match self {
                Self::Top(slice) => {
                    read_top_group(slice, group / TOP_GROUP_COUNT, group % TOP_GROUP_COUNT, stripe * STRIPE_WIDTH)
                }
                Self::Ancestors(slice) => merge_ancestors(slice, group, stripe),
                Self::Overlay(overlay, band) => overlay.get_group(band, group).as_chunks().0[stripe],
            };
        }
    }
}

/// Returns one `stripe` of the ancestors of the 8 leaves of `group`.
#[inline(always)]
fn merge_ancestors(slice: &Slice, group: usize, stripe: usize) -> [Word; STRIPE_WIDTH] {
    let (column, leaves) = (slice.layout().ancestor_column + stripe * STRIPE_WIDTH, slice.spec().leaves());
    let level = TOP_LEVEL + (column / slice.spec().coding().get_width(TOP_LEVEL)) as u32;
    let mut sums = [0; STRIPE_WIDTH];
    for leaf in leaves.start.max(group * GROUP_ROW_COUNT)..leaves.end.min((group + 1) * GROUP_ROW_COUNT) {
        // All leaves below a node have a copy of it. The first one's stays in the cache.
        let first_leaf = leaves.start.max(leaf >> (level - LEAF_LEVELS) << (level - LEAF_LEVELS));
        let mask = slice.backend().word_format().pack_byte(leaf % GROUP_ROW_COUNT, u8::MAX);
        for (sum, word) in sums.iter_mut().zip(read_top_group(slice, first_leaf, 0, column)) {
            *sum |= u64::from_le_bytes(word) & mask;
        }
    }
    sums.map(u64::to_le_bytes)
}

/// Returns `group` of the stripe at `column` of the top segment of `leaf`, padded with zeros.
#[inline(always)]
fn read_top_group(slice: &Slice, leaf: usize, group: usize, column: usize) -> [Word; STRIPE_WIDTH] {
    let top = &slice.layout().segments[TOP_LEVEL as usize];
    let words = &slice.get_leaf(leaf)[top.get_word_index(group, column)..][..STRIPE_WIDTH.min(top.width - column)];
    words.try_into().unwrap_or_else(|_| std::array::from_fn(|index| words.get(index).copied().unwrap_or_default()))
}
