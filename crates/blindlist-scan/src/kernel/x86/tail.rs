//! Multiplies by the definition, right after the expansion, while the selection vectors are in the L1 cache.

use super::Simd;
use super::multiply::Multiplication;
use super::prefetch::Prefetch;
use crate::layout::{Layout, STRIPE_WIDTH, TOP_LEVEL};

/// The words of a leaf that the row product leaves out: the rows from `first_column` on, and the Merkle nodes.
/// The top segment of wide rows is left to the band products.
pub(super) struct Tail<'a, S: Simd> {
    pub layout: &'a Layout,
    pub first_column: usize,
    pub operands: &'a [S::Operand],
}

impl<S: Simd> Tail<'_, S> {
    /// Adds the products of `selections` and `folded` to `sums`, which have the columns from `first_column` on.
    #[inline(always)]
    pub fn multiply<const VECTORS: usize>(
        &self,
        simd: S,
        selections: [&[S::Vector]; VECTORS],
        folded: [&[S::Vector]; VECTORS],
        mut sums: [&mut [S::Vector]; VECTORS],
        prefetch: &mut Prefetch,
    ) {
        simd.run(
            #[inline(always)]
            || {
                let mut operands = self.operands;
                for segment in &self.layout.segments[..TOP_LEVEL as usize + usize::from(!self.layout.is_wide())] {
                    let group_count = segment.group_count();
                    let length = group_count * S::DIGIT_COUNT;
                    let (first_column, selections) = match segment.level {
                        0 => (self.first_column, selections),
                        _ => (0, std::array::from_fn(|vector| &folded[vector][length..2 * length])),
                    };
                    for column in (first_column..segment.stored_width).step_by(STRIPE_WIDTH) {
                        let width = STRIPE_WIDTH.min(segment.stored_width - column);
                        let operands = operands.split_off(..width * group_count).expect("stripes are consecutive");
                        // `array::map` is not inlined here, and would cost a call for each stripe.
                        let mut stripe_sums: [&mut [S::Vector]; VECTORS] = std::array::from_fn(|_| Default::default());
                        for (stripe_sums, sums) in stripe_sums.iter_mut().zip(&mut sums) {
                            *stripe_sums = &mut sums[segment.answer_offset + column - self.first_column..][..width];
                        }
                        Multiplication { selections, operands, sums: stripe_sums }
                            .compute_product(simd, prefetch.take_groups(group_count));
                    }
                }
            },
        );
    }
}
