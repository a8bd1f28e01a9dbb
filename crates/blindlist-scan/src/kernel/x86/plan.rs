//! Chooses the Strassen depth and the tile size for a block of keys. `journal/scan-strassen.md` has the measurements.

use super::{Simd, TILE_VECTOR_COUNT};
use crate::layout::{Layout, STRIPE_WIDTH, Word};

/// For each depth: the fewest keys that repay its table sums, and its time per key in percent of depth 0.
const DEPTH_COSTS: [(usize, usize); 3] = [(0, 100), (768, 92), (3072, 88)];

/// The dimensions of the product of selection vectors and table rows.
#[derive(Clone, Copy)]
pub(super) struct Plan {
    /// Levels of Strassen's algorithm. Each dimension is cut into `2^depth` parts.
    pub depth: u32,
    /// Key vectors in each part. The last part may end with vectors that hold no key.
    pub part_vector_count: usize,
    /// Stripes in each part, possibly 0. The remaining stripes of a row belong to the tail.
    pub part_stripe_count: usize,
}

impl Plan {
    pub fn new<S: Simd>(key_count: usize, layout: &Layout) -> Self {
        let vector_count = key_count.div_ceil(S::KEY_COUNT);
        let get_plan = |depth: u32| Self {
            depth,
            part_vector_count: vector_count.div_ceil(1 << depth).next_multiple_of(TILE_VECTOR_COUNT),
            part_stripe_count: (layout.segments[0].stored_width / STRIPE_WIDTH) >> depth,
        };
        let candidates = (0..)
            .zip(DEPTH_COSTS)
            .filter(|&(depth, (min_key_count, _))| depth == 0 || layout.is_wide() && key_count >= min_key_count);
        let cheapest = candidates.min_by_key(|&(depth, (_, cost))| get_plan(depth).vector_count() * cost);
        let plan = get_plan(cheapest.map_or(0, |(depth, _)| depth));
        // The row product keeps a stripe in the L1 cache and streams the keys; the tail does the reverse. The tail is
        // faster when a leaf's operands fit the L2 cache, and it needs no padding.
        let has_large_operands = size_of::<S::Operand>() > size_of::<Word>();
        if plan.depth > 0 || has_large_operands || layout.is_wide() && plan.vector_count() == vector_count {
            return plan;
        }
        Self { depth: 0, part_vector_count: vector_count, part_stripe_count: 0 }
    }

    pub fn vector_count(&self) -> usize {
        self.part_vector_count << self.depth
    }

    /// Returns the number of leaves that are multiplied together, so that each part has the groups of one leaf.
    pub fn tile_leaf_count(&self) -> usize {
        1 << self.depth
    }

    /// Returns the number of row columns that the row product covers.
    pub fn column_count(&self) -> usize {
        (self.part_stripe_count << self.depth) * STRIPE_WIDTH
    }
}
