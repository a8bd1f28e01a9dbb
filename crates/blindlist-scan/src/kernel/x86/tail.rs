//! Multiplies by the definition, right after the expansion, while the selection vectors are in the L1 cache.

use super::multiply::{Multiplication, Prefetch};
use super::{Selection, Simd};
use crate::layout::{Layout, STRIPE_WIDTH};

/// The words of a leaf that the row product leaves out: the rows from `first_column` on, and the Merkle nodes.
pub(super) struct Tail<'a, S: Simd> {
    pub layout: &'a Layout,
    pub first_column: usize,
    pub operands: &'a [S::Operand],
}

impl<S: Simd> Tail<'_, S> {
    /// Adds the products of `selections` and `folded` to `sums`, which have one element for each byte of an answer.
    #[inline(always)]
    pub fn multiply<const VECTORS: usize>(
        &self,
        simd: S,
        selections: [&Selection<S>; VECTORS],
        folded: [&Selection<S>; VECTORS],
        mut sums: [&mut [S::Vector]; VECTORS],
        prefetch: &mut Prefetch,
    ) {
        simd.run(
            #[inline(always)]
            || {
                let mut operands = self.operands;
                for segment in &self.layout.segments {
                    let group_count = segment.group_count();
                    let (mut column, selections) = match segment.level {
                        0 => (self.first_column, selections.map(|selection| &selection[..])),
                        _ => (0, folded.map(|folded| &folded[group_count..2 * group_count])),
                    };
                    while column < segment.stored_width {
                        let width = STRIPE_WIDTH.min(segment.stored_width - column);
                        let operands = operands.split_off(..width * group_count).expect("stripes are consecutive");
                        let sums = sums.each_mut().map(|sums| &mut sums[segment.answer_offset + column..][..width]);
                        Multiplication { selections, operands, sums }.compute(simd, prefetch.take(group_count));
                        column += width;
                    }
                }
            },
        );
    }
}
