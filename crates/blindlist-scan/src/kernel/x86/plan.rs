//! Chooses the dimensions of the loops for a block of keys. `journal/scan-panels.md`, `journal/scan-outer-level.md` and
//! `journal/scan-streams.md` have the measurements.

use super::Simd;
use crate::kernel::CHUNK_KEY_COUNT;
use crate::layout::{LEAF_GROUP_COUNT, Layout, STRIPE_WIDTH};

/// From this many keys on, Strassen's algorithm saves more than its table sums cost.
const MIN_STRASSEN_KEY_COUNT: usize = 512;
/// From this many keys on, a second level of Strassen's algorithm pays.
const MIN_OUTER_KEY_COUNT: usize = 1280;
/// With fewer leaves for a thread, clearing and combining the second level's sums costs more than the level saves.
const MIN_OUTER_LEAF_COUNT: usize = 16;
/// The second level's selection sums cost the same for any width, and with GFNI it saves only 2% on a stripe's 288 bytes.
const MIN_OUTER_ROW_WIDTH: usize = 288;
/// Stripes in a panel of wide rows without Strassen's algorithm. With few keys, prefetches need this distance.
const WIDE_PANEL_STRIPE_COUNT: usize = 4;

/// The dimensions of the product of selection vectors and table rows.
#[derive(Clone, Copy)]
pub(super) struct Plan {
    /// Levels of Strassen's algorithm: 0, 1 or 2.
    pub level_count: u32,
    /// Key vectors, padded to a multiple of [`Plan::part_count`].
    pub vector_count: usize,
    /// Whether the plan has one level, and the second key vector of its last pair is padding.
    pub has_half_pair: bool,
    /// Leaves that are multiplied together.
    pub tile_leaf_count: usize,
    /// Stripes that are prefetched and multiplied together.
    pub panel_stripe_count: usize,
    /// Panels in a row, possibly 0. The remaining stripes belong to the tail.
    pub panel_count: usize,
}

impl Plan {
    /// `leaf_count` is the number of leaves that a thread can expect.
    pub fn new<S: Simd>(vector_count: usize, leaf_count: usize, layout: &Layout) -> Self {
        let [key_count, padded_count] = [1, 4].map(|multiple| vector_count.next_multiple_of(multiple) * S::KEY_COUNT);
        let (level_count, panel_stripe_count) = if !layout.is_wide() {
            // The row product keeps a stripe in the L1 cache and streams the keys; the tail does the reverse. The tail
            // is faster when a leaf's operands fit the L2 cache.
            (0, usize::from(S::HAS_LARGE_OPERANDS))
        } else if key_count < MIN_STRASSEN_KEY_COUNT {
            (0, WIDE_PANEL_STRIPE_COUNT)
        } else if padded_count < MIN_OUTER_KEY_COUNT
            || padded_count - key_count > CHUNK_KEY_COUNT
            || leaf_count < MIN_OUTER_LEAF_COUNT
            || layout.segments[0].width < MIN_OUTER_ROW_WIDTH && !S::HAS_LARGE_OPERANDS
        {
            (1, 2)
        } else {
            (2, 4)
        };
        let part_count: usize = 1 << level_count;
        Self {
            level_count,
            vector_count: vector_count.next_multiple_of(part_count),
            has_half_pair: level_count == 1 && vector_count % 2 == 1,
            // Half a leaf in each part keeps a stripe's lookup tables in the L1 cache.
            tile_leaf_count: if S::HAS_LARGE_OPERANDS { part_count.div_ceil(2) } else { part_count },
            panel_stripe_count,
            panel_count: (layout.segments[0].width / STRIPE_WIDTH).checked_div(panel_stripe_count).unwrap_or(0),
        }
    }

    /// Returns whether the row product reads the selections of all key vectors. One level of Strassen's algorithm instead
    /// takes each pair's right after their expansion.
    #[inline(always)]
    pub fn keeps_selections(&self) -> bool {
        self.panel_count > 0 && self.level_count != 1
    }

    /// Returns the number of parts into which Strassen's algorithm cuts the keys, the groups and the stripes.
    #[inline(always)]
    pub fn part_count(&self) -> usize {
        1 << self.level_count
    }

    /// Returns the number of key vectors in each part.
    #[inline(always)]
    pub fn part_vector_count(&self) -> usize {
        self.vector_count >> self.level_count
    }

    /// Returns the number of groups in each part of a tile of `leaf_count` leaves.
    #[inline(always)]
    pub fn get_part_group_count(&self, leaf_count: usize) -> usize {
        (leaf_count * LEAF_GROUP_COUNT) >> self.level_count
    }

    /// Returns the number of row columns that the row product covers.
    #[inline(always)]
    pub fn column_count(&self) -> usize {
        self.panel_count * self.panel_stripe_count * STRIPE_WIDTH
    }
}
