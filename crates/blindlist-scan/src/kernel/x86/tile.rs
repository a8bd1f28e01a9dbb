//! The parts of the table that the row product reads.

use super::plan::Plan;
use super::prefetch::Region;
use super::{Simd, build_array};
use crate::layout::{LEAF_GROUP_COUNT, STRIPE_WIDTH, Word};

/// Words in one stripe of a leaf's rows.
const STRIPE_WORD_COUNT: usize = LEAF_GROUP_COUNT * STRIPE_WIDTH;

/// The leaves that are multiplied together.
pub(super) struct Tile<'a> {
    plan: Plan,
    /// The words of each leaf. Their number is a power of two up to `plan.tile_leaf_count`.
    leaves: &'a [&'a [Word]],
    /// Groups in each part.
    pub group_count: usize,
}

/// Consecutive stripes of one or two parts of the groups.
pub(super) struct Panel<'a> {
    /// The words of each part from its first stripe on.
    pub parts: [&'a [Word]; 2],
    pub stripe_stride: usize,
    pub group_count: usize,
}

/// The sum of two panels, of which the first `index` stripes are formed.
pub(super) struct PanelSum<'a, S: Simd> {
    pub terms: [Panel<'a>; 2],
    /// The other stripes: `[stripe][part of the groups][group]`.
    pub target: &'a mut [S::Vector],
    pub index: usize,
}

impl<'a> Tile<'a> {
    #[inline(always)]
    pub fn new(plan: Plan, leaves: &'a [&'a [Word]]) -> Self {
        Self { plan, leaves, group_count: plan.get_part_group_count(leaves.len()) }
    }

    /// Returns the panel of `first_part` of the groups and of the next part, from `stripe` on.
    #[inline(always)]
    pub fn get_panel(&self, first_part: usize, stripe: usize) -> Panel<'a> {
        let parts = build_array!([0 1], |index| {
            let group = (first_part + index) * self.group_count;
            let start = stripe * STRIPE_WORD_COUNT + group % LEAF_GROUP_COUNT * STRIPE_WIDTH;
            self.leaves.get(group / LEAF_GROUP_COUNT).map_or(&[][..], |leaf| &leaf[start..])
        });
        Panel { parts, stripe_stride: STRIPE_WORD_COUNT, group_count: self.group_count }
    }

    /// Appends the memory of `panel` to `regions`, in this tile or in the next, which usually has the next leaves.
    #[inline(always)]
    pub fn list_regions(&self, panel: &Panel, is_next_tile: bool, regions: &mut Vec<Region>) {
        let offset = if is_next_tile { self.leaves.len() * self.leaves[0].len() } else { 0 };
        let size = self.plan.panel_stripe_count * STRIPE_WORD_COUNT * size_of::<Word>();
        let leaf_count = (2 * self.group_count).div_ceil(LEAF_GROUP_COUNT).min(self.leaves.len());
        for part in &panel.parts[..leaf_count] {
            regions.push((part.as_ptr().wrapping_add(offset).cast(), size));
        }
    }
}

impl<'a> Panel<'a> {
    #[inline(always)]
    pub fn get_words(&self, part: usize, stripe: usize) -> &'a [Word] {
        &self.parts[part][stripe * self.stripe_stride..][..self.group_count * STRIPE_WIDTH]
    }
}
