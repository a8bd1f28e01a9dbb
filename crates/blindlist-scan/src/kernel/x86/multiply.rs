//! The innermost loop: selection vectors times one stripe of the table, accumulated in registers.

use super::Simd;
use super::prefetch::Prefetch;
use crate::layout::STRIPE_WIDTH;

pub(super) const HALF_WIDTH: usize = STRIPE_WIDTH / 2;

/// The operands of one call of the innermost loop.
pub(super) struct Multiplication<'a, S: Simd, const VECTORS: usize> {
    /// For each key vector, `[group][digit]` with an even number of groups.
    pub selections: [&'a [S::Vector]; VECTORS],
    /// `[group][column]`.
    pub operands: &'a [S::Operand],
    /// For each key vector, one element for each column. The product is added to these.
    pub sums: [&'a mut [S::Vector]; VECTORS],
}

impl<S: Simd, const VECTORS: usize> Multiplication<'_, S, VECTORS> {
    /// Multiplies a stripe of any width.
    #[inline(always)]
    pub fn compute_product(self, simd: S, prefetch: Prefetch) {
        macro_rules! dispatch_width {
            ($($width:literal)*) => {
                match self.sums[0].len() {
                    $($width => self.compute_stripe::<$width>(simd, Some(prefetch)),)*
                    width => unreachable!("stripe has {width} columns"),
                }
            };
        }
        // The usual width avoids the indirect jump.
        if self.sums[0].len() == STRIPE_WIDTH {
            return self.compute_stripe::<STRIPE_WIDTH>(simd, Some(prefetch));
        }
        dispatch_width!(1 2 3 4 5 6 7)
    }

    /// Multiplies a stripe of `WIDTH` columns.
    #[inline(always)]
    pub fn compute_stripe<const WIDTH: usize>(mut self, simd: S, prefetch: Option<Prefetch>) {
        if WIDTH <= S::TILE_WIDTH {
            self.compute_columns::<WIDTH, 0, WIDTH>(simd, prefetch);
        } else {
            self.compute_columns::<WIDTH, 0, HALF_WIDTH>(simd, prefetch);
            self.compute_columns::<WIDTH, HALF_WIDTH, WIDTH>(simd, None);
        }
    }

    #[inline(always)]
    fn compute_columns<const WIDTH: usize, const START: usize, const END: usize>(
        &mut self,
        simd: S,
        prefetch: Option<Prefetch>,
    ) {
        let mut registers = [[simd.zero(); WIDTH]; VECTORS];
        for (registers, sums) in registers.iter_mut().zip(&self.sums) {
            registers[START..END].copy_from_slice(&sums[START..END]);
        }
        let factors = Factors { selections: self.selections, operands: self.operands };
        factors.run_loop::<WIDTH, START, END>(simd, prefetch, &mut registers);
        for (sums, registers) in self.sums.iter_mut().zip(&registers) {
            sums[START..END].copy_from_slice(&registers[START..END]);
        }
    }
}

/// As [`Multiplication`], for a product that stays in registers.
pub(super) struct Factors<'a, S: Simd, const VECTORS: usize> {
    pub selections: [&'a [S::Vector]; VECTORS],
    pub operands: &'a [S::Operand],
}

impl<S: Simd, const VECTORS: usize> Factors<'_, S, VECTORS> {
    /// Adds the product of the columns `START..END` of a stripe of `WIDTH` columns to `registers`.
    #[inline(always)]
    pub fn run_loop<const WIDTH: usize, const START: usize, const END: usize>(
        &self,
        simd: S,
        prefetch: Option<Prefetch>,
        registers: &mut [[S::Vector; WIDTH]; VECTORS],
    ) {
        // A test in the loop would add 3 instructions to its 73, and with a busy sibling thread each one counts.
        match prefetch {
            Some(prefetch) if WIDTH == STRIPE_WIDTH && prefetch.is_sparse() => {
                self.multiply_pairs::<WIDTH, START, END>(simd, Some((prefetch, 1)), registers);
            }
            _ => self.multiply_pairs::<WIDTH, START, END>(simd, prefetch.map(|prefetch| (prefetch, 2)), registers),
        }
    }

    /// `prefetch` has the number of cache lines that are fetched for each pair of groups.
    #[inline(always)]
    fn multiply_pairs<const WIDTH: usize, const START: usize, const END: usize>(
        &self,
        simd: S,
        mut prefetch: Option<(Prefetch, usize)>,
        registers: &mut [[S::Vector; WIDTH]; VECTORS],
    ) {
        // Slicing every array to the same length removes the bounds checks from the loop.
        let pair_count = self.selections[0].len() / (2 * S::DIGIT_COUNT);
        assert!(self.selections.iter().all(|selection| selection.len() == self.selections[0].len()));
        let operands = &self.operands.as_chunks::<WIDTH>().0.as_chunks::<2>().0[..pair_count];
        for (index, [even_operands, odd_operands]) in operands.iter().enumerate() {
            if let Some((prefetch, line_count)) = &mut prefetch {
                prefetch.fetch_pair(*line_count);
            }
            for digit in 0..S::DIGIT_COUNT {
                for column in START..END {
                    for (registers, selection) in registers.iter_mut().zip(self.selections) {
                        let position = 2 * index * S::DIGIT_COUNT + digit;
                        // SAFETY: every selection has at least `2 * pair_count * S::DIGIT_COUNT` elements.
                        let (even, odd) = unsafe {
                            (*selection.get_unchecked(position), *selection.get_unchecked(position + S::DIGIT_COUNT))
                        };
                        let even = simd.multiply(even, &even_operands[column], digit);
                        let odd = simd.multiply(odd, &odd_operands[column], digit);
                        registers[column] = simd.xor3(registers[column], even, odd);
                    }
                }
            }
        }
    }
}
