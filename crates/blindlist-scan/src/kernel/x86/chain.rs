//! The calls of the innermost loop for one stripe of the [row product](super::rows).

use super::multiply::{Factors, HALF_WIDTH, Sum};
use super::prefetch::PrefetchQueue;
use super::selections::SelectionOperand;
use super::sums::StripeSums;
use super::tile::PanelSum;
use super::{Simd, TILE_VECTOR_COUNT, build_array};
use crate::layout::STRIPE_WIDTH;

/// The product of many selections and one stripe, or one sum of stripes.
pub(super) struct StripeProduct<'a, S: Simd> {
    pub selections: SelectionOperand<'a, S>,
    pub operands: &'a [S::Operand],
    /// The index of the sums of the first selection, and the distance to those of the next.
    pub output: usize,
    pub output_stride: usize,
    /// Other sums to which the product is added, if the operands are lookup tables.
    pub second_output: Option<usize>,
    /// A table sum that has not been formed yet.
    pub table_sum: Option<Sum<'a, S, 2>>,
}

/// One or two products. The second continues in the registers of the first.
pub(super) type Chain<'a, S> = [Option<StripeProduct<'a, S>>; 2];

/// What the innermost loop writes and prefetches.
pub(super) struct Target<'a, S: Simd> {
    pub sums: &'a mut [StripeSums<S>],
    pub prefetches: PrefetchQueue<'a>,
    pub next_panel: Option<PanelSum<'a, S>>,
}

impl<'a, S: Simd> Target<'a, S> {
    /// Returns the sum for the next stripe of the next panel.
    #[inline(always)]
    pub fn take_panel_sum(&mut self) -> Option<Sum<'a, S, 2>> {
        let PanelSum { terms, target, index } = self.next_panel.as_mut()?;
        let target = target.split_off_mut(..S::get_stripe_length(terms[0].group_count))?;
        let index = std::mem::replace(index, *index + 1);
        Some(Sum::new(|term| terms[term].get_words(index % 2, index / 2), target))
    }

    /// Adds the products of `chain` for `selection_count` selections, and forms its table sums.
    #[inline(always)]
    pub fn add_products(&mut self, simd: S, chain: &mut Chain<S>, selection_count: usize) {
        simd.run(
            #[inline(always)]
            || {
                let mut first = 0;
                while first + TILE_VECTOR_COUNT <= selection_count {
                    self.multiply_vectors::<TILE_VECTOR_COUNT>(simd, chain, first);
                    first += TILE_VECTOR_COUNT;
                }
                if first < selection_count {
                    self.multiply_vectors::<1>(simd, chain, first);
                }
                for product in chain.iter_mut().flatten() {
                    if let Some(sum) = product.table_sum.take() {
                        sum.write_target(simd);
                    }
                }
            },
        );
    }

    #[inline(always)]
    fn multiply_vectors<const VECTORS: usize>(&mut self, simd: S, chain: &mut Chain<S>, first: usize) {
        if S::TILE_WIDTH == STRIPE_WIDTH {
            self.multiply_columns::<VECTORS, 0, STRIPE_WIDTH>(simd, chain, first);
        } else {
            self.multiply_columns::<VECTORS, 0, HALF_WIDTH>(simd, chain, first);
            self.multiply_columns::<VECTORS, HALF_WIDTH, STRIPE_WIDTH>(simd, chain, first);
        }
    }

    /// Multiplies `VECTORS` selections from index `first` on by the columns `START..END`.
    #[inline(always)]
    fn multiply_columns<const VECTORS: usize, const START: usize, const END: usize>(
        &mut self,
        simd: S,
        chain: &mut Chain<S>,
        first: usize,
    ) {
        let mut registers = [[simd.zero(); STRIPE_WIDTH]; VECTORS];
        for product in chain {
            let Some(product) = product else { break };
            let SelectionOperand { vectors, stride } = product.selections;
            let length = product.operands.len() / STRIPE_WIDTH * S::DIGIT_COUNT;
            let mut selections: [&[S::Vector]; VECTORS] = [&[]; _];
            for (index, selection) in selections.iter_mut().enumerate() {
                *selection = &vectors[(first + index) * stride..][..length];
            }
            let factors = Factors { selections, operands: product.operands };
            let prefetch = if START == 0 { Some(self.prefetches.take_call()) } else { None };
            // With AVX2 no execution port is idle, so the table sum has a loop of its own.
            let sum = match product.table_sum {
                _ if S::TILE_WIDTH < STRIPE_WIDTH => None,
                Some(_) => product.table_sum.take(),
                None => self.take_panel_sum(),
            };
            match sum {
                Some(sum) => factors.run_loop::<STRIPE_WIDTH, START, END, 2>(simd, prefetch, sum, &mut registers),
                None => factors.run_loop::<STRIPE_WIDTH, START, END, 0>(simd, prefetch, Sum::empty(), &mut registers),
            }
            let outputs = [Some(product.output), product.second_output.filter(|_| S::HAS_LARGE_OPERANDS)];
            build_array!([0 1], |position| if let Some(output) = outputs[position] {
                for (index, registers) in registers.iter().enumerate() {
                    let sums = &mut self.sums[output + (first + index) * product.output_stride];
                    for column in START..END {
                        sums[column] = simd.xor(sums[column], registers[column]);
                    }
                }
            });
        }
    }
}
