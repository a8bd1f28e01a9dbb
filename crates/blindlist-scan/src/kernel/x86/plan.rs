//! Chooses the dimensions of the loops for a block of keys. `journal/scan-panels.md` and
//! `journal/scan-outer-level.md` have the measurements.

use super::{Simd, TILE_VECTOR_COUNT};
use crate::kernel::CHUNK_KEY_COUNT;
use crate::layout::{LEAF_GROUP_COUNT, Layout, STRIPE_WIDTH};

/// From this many keys on, Strassen's algorithm saves more than its table sums cost.
const MIN_STRASSEN_KEY_COUNT: usize = 512;
/// From this many keys on, an outer level of Strassen's algorithm pays.
const MIN_OUTER_KEY_COUNT: usize = 1536;
/// With fewer leaves for a thread, clearing and combining the outer level's sums costs more than the level saves.
const MIN_OUTER_LEAF_COUNT: usize = 16;
/// Stripes in a panel of wide rows without Strassen's algorithm. With few keys, prefetches need this distance.
const PLAIN_PANEL_STRIPE_COUNT: usize = 4;

/// The dimensions of the product of selection vectors and table rows.
#[derive(Clone, Copy)]
pub(super) struct Plan {
    /// Pairs of consecutive key vectors that Strassen's algorithm multiplies. The last may have a vector without keys.
    pub pair_count: usize,
    /// Key vectors after the pairs, which are multiplied by the definition.
    pub plain_vector_count: usize,
    /// Whether Strassen's algorithm has two levels. Then no key vector is plain.
    pub has_outer_level: bool,
    /// Leaves that are multiplied together: 1, or up to 2 for each level of Strassen's algorithm.
    pub tile_leaf_count: usize,
    pub panel_stripe_count: usize,
    /// Panels in a row, possibly 0. The remaining stripes belong to the tail.
    pub panel_count: usize,
}

impl Plan {
    /// `leaf_count` is the number of leaves that a thread can expect.
    pub fn new<S: Simd>(vector_count: usize, leaf_count: usize, layout: &Layout) -> Self {
        let stripe_count = layout.segments[0].width / STRIPE_WIDTH;
        let create_plan = |pair_count: usize, tile_leaf_count, panel_stripe_count: usize| Self {
            pair_count,
            plain_vector_count: vector_count.saturating_sub(2 * pair_count),
            has_outer_level: false,
            tile_leaf_count,
            panel_stripe_count,
            panel_count: stripe_count.checked_div(panel_stripe_count).unwrap_or(0),
        };
        let plan = if !layout.is_wide() {
            // The row product keeps a stripe in the L1 cache and streams the keys; the tail does the reverse. The tail
            // is faster when a leaf's operands fit the L2 cache.
            create_plan(0, 1, usize::from(S::HAS_LARGE_OPERANDS))
        } else if vector_count * S::KEY_COUNT < MIN_STRASSEN_KEY_COUNT {
            create_plan(0, 1, PLAIN_PANEL_STRIPE_COUNT)
        } else if S::HAS_LARGE_OPERANDS {
            // A last vector by itself would need lookup tables of its own, which cost more than padding it to a pair.
            // Half a leaf keeps a stripe's tables in the L1 cache, and a wide panel reuses selections from the L3 cache.
            create_plan(vector_count.div_ceil(2), 1, 8)
        } else {
            create_plan(vector_count / 2, 2, 2)
        };
        // Each product needs whole register tiles, and padding must not cancel the gain.
        let padded_count = vector_count.next_multiple_of(4 * TILE_VECTOR_COUNT);
        if plan.pair_count == 0
            || padded_count * S::KEY_COUNT < MIN_OUTER_KEY_COUNT
            || (padded_count - vector_count) * S::KEY_COUNT > CHUNK_KEY_COUNT
            || leaf_count < MIN_OUTER_LEAF_COUNT
        {
            return plan;
        }
        let plan = create_plan(padded_count / 2, 2 * plan.tile_leaf_count, plan.panel_stripe_count);
        Self { has_outer_level: true, panel_count: plan.panel_count / 2 * 2, ..plan }
    }

    /// Returns the plan of each product of the outer level, or this plan if there is none.
    #[inline(always)]
    pub fn get_inner_plan(self) -> Self {
        let [pair_count, tile_leaf_count, panel_count] = [self.pair_count, self.tile_leaf_count, self.panel_count]
            .map(|count| count >> u8::from(self.has_outer_level));
        Self { pair_count, has_outer_level: false, tile_leaf_count, panel_count, ..self }
    }

    /// Returns the number of parts into which the groups of a tile are cut.
    #[inline(always)]
    pub fn group_part_count(&self) -> usize {
        if self.pair_count > 0 { 2 << u8::from(self.has_outer_level) } else { 1 }
    }

    #[inline(always)]
    pub fn vector_count(&self) -> usize {
        2 * self.pair_count + self.plain_vector_count
    }

    /// Returns the number of groups in each part of a tile of `leaf_count` leaves.
    #[inline(always)]
    pub fn get_part_group_count(&self, leaf_count: usize) -> usize {
        leaf_count * LEAF_GROUP_COUNT / self.group_part_count()
    }

    /// Returns the number of columns in a panel.
    #[inline(always)]
    pub fn panel_width(&self) -> usize {
        self.panel_stripe_count * STRIPE_WIDTH
    }

    /// Returns the number of row columns that the row product covers.
    #[inline(always)]
    pub fn column_count(&self) -> usize {
        self.panel_count * self.panel_width()
    }
}
