//! One level of the Strassen-Winograd algorithm over GF(2): 7 products of half-size matrices instead of 8.
//!
//! With the selections `A` (keys x groups), the table `B` (groups x stripes) and the answers `C`:
//!
//! ```text
//! S1 = A21 + A22    T1 = B11 + B12    P1 = A11 B11    P5 = S1 T1    C11       = P1 + P2
//! S2 = S1 + A11     T2 = T1 + B22     P2 = A12 B21    P6 = S2 T2    C12 + C22 = P7 + P3
//! S3 = A11 + A21    T3 = B12 + B22    P3 = S4 B22     P7 = S3 T3    C21 + C22 = P5 + P4
//! S4 = S2 + A12     T4 = T2 + B21     P4 = A22 T4                   C22       = P1 + P5 + P6 + P7
//! ```
//!
//! The scan accumulates the last column as it stands, and removes `C22` from the other two once, at its end. A product
//! then continues in the registers of the one before it, and each is added to memory once: 7 additions instead of 12.

use std::ops::Range;

use super::operand_sums::PRODUCT_COUNT;
use super::table_operands::OperandWriter;
use crate::kernel::x86::multiply::{Factors, HALF_WIDTH};
use crate::kernel::x86::prefetch::{LookaheadPrefetch, Prefetch};
use crate::kernel::x86::sums::{StripeSums, add_stripe};
use crate::kernel::x86::{Simd, TILE_VECTOR_COUNT};
use crate::layout::{LEAF_GROUP_COUNT, STRIPE_WIDTH, Word};

/// Vectors between consecutive selection operands, which have up to a leaf of one digit or half a leaf of two.
pub(super) const OPERAND_STRIDE: usize = LEAF_GROUP_COUNT;

/// The last column of the formulas, for one pair of key vectors and one stripe of each half of the table.
pub(super) type PairSums<S> = [StripeSums<S>; 4];

/// The products are in the order P1, P2; P7, P3; P6; P5, P4. For each, whether it continues the one before it.
const IS_CHAINED: [bool; PRODUCT_COUNT] = [false, true, false, true, false, false, true];
/// For each product, the element of [`PairSums`] to which its chain up to that product is added.
const OUTPUTS: [usize; PRODUCT_COUNT] = [3, 0, 3, 1, 3, 3, 2];

/// If `A21` and `A22` are zero, so are the products after this many.
const HALF_PAIR_PRODUCT_COUNT: usize = 5;

/// Returns `C11`, `C12`, `C21` or `C22` for a `quarter` from 0 to 3.
#[inline(always)]
pub(super) fn get_answers<S: Simd>(simd: S, sums: &PairSums<S>, quarter: usize) -> StripeSums<S> {
    let mut answers = sums[quarter];
    if let 1 | 2 = quarter {
        add_stripe(simd, &mut answers, &sums[3]);
    }
    answers
}

/// The 7 products of all pairs of key vectors and one stripe of each half of the table.
pub(super) struct Panel<'a, S: Simd> {
    pub selections: &'a [S::Vector],
    /// `[product][group][column]`.
    pub table: &'a [Word],
    pub group_count: usize,
    /// Whether the second key vector of the last pair is zero.
    pub has_half_pair: bool,
    /// Alternates between consecutive panels.
    pub is_odd: bool,
    /// One element for each pair. Those of the next panel follow in memory.
    pub sums: &'a mut [PairSums<S>],
    pub next_operands: OperandWriter<'a>,
    /// It advances once for each product of a register tile.
    pub lookahead: &'a mut LookaheadPrefetch,
}

impl<'a, S: Simd> Panel<'a, S> {
    /// Whether the registers hold the sums of a whole stripe, so that a product can continue another.
    const HAS_CHAINS: bool = S::TILE_WIDTH == STRIPE_WIDTH;

    /// Returns the start of an operand in `selections`, which has them in the order of their use.
    #[inline(always)]
    pub fn get_selection_index(pair: usize, pair_count: usize, product: usize) -> usize {
        OPERAND_STRIDE * if Self::HAS_CHAINS { pair * PRODUCT_COUNT + product } else { product * pair_count + pair }
    }

    /// Returns the number of products of all register tiles for `pair_count` pairs.
    #[inline(always)]
    pub fn count_products(pair_count: usize) -> usize {
        PRODUCT_COUNT * pair_count.div_ceil(if Self::HAS_CHAINS { 3 } else { TILE_VECTOR_COUNT })
    }

    /// Adds the products to `sums`, and writes all of `next_operands`.
    #[inline(always)]
    pub fn multiply(&mut self, simd: S, buffer: &mut Vec<S::Operand>) {
        let pair_count = self.sums.len();
        if !Self::HAS_CHAINS {
            simd.run(
                #[inline(always)]
                || self.multiply_separately(simd, buffer),
            );
        } else {
            // The selections exceed the L2 cache, so a panel starts with those that were written or used last.
            let mut remaining_count = pair_count;
            while remaining_count > 0 {
                // The tiles of two pairs are the first ones in memory.
                let is_short =
                    if self.is_odd { !remaining_count.is_multiple_of(3) } else { matches!(remaining_count, 2 | 4) };
                let tile_count = if is_short { 2 } else { 3 };
                let pair = if self.is_odd { pair_count - remaining_count } else { remaining_count - tile_count };
                remaining_count -= tile_count;
                let next_pair = match (remaining_count, self.is_odd) {
                    (0, _) => pair + pair_count,
                    (_, true) => pair + tile_count,
                    (_, false) => pair.saturating_sub(3),
                };
                let short_start = match tile_count {
                    2 => 0,
                    _ if self.has_half_pair && pair + tile_count == pair_count => HALF_PAIR_PRODUCT_COUNT,
                    _ => PRODUCT_COUNT,
                };
                if short_start > 0 {
                    self.multiply_chains::<3>(simd, pair, next_pair, 0..short_start, buffer);
                }
                if short_start < PRODUCT_COUNT {
                    self.multiply_chains::<2>(simd, pair, next_pair, short_start..PRODUCT_COUNT, buffer);
                }
            }
        }
        self.next_operands.write_groups(simd, self.group_count);
    }

    /// Computes `products` for one register tile, and prefetches the sums from `next_pair` on. Two tiles write nearly
    /// all of `next_operands`.
    #[inline(always)]
    fn multiply_chains<const VECTORS: usize>(
        &mut self,
        simd: S,
        first_pair: usize,
        next_pair: usize,
        products: Range<usize>,
        buffer: &mut Vec<S::Operand>,
    ) {
        simd.run(
            #[inline(always)]
            || {
                // A local variable can stay in registers.
                let mut next_operands = std::mem::take(&mut self.next_operands);
                let mut prefetch = Prefetch::new_stream(self.sums.as_ptr().wrapping_add(next_pair).cast());
                let mut registers = [[simd.zero(); STRIPE_WIDTH]; VECTORS];
                let selections = &self.selections[Self::get_selection_index(first_pair, self.sums.len(), 0)..];
                let selections = &selections[..VECTORS * PRODUCT_COUNT * OPERAND_STRIDE];
                // This removes the bounds checks from the loop.
                assert!(
                    self.group_count <= LEAF_GROUP_COUNT
                        && self.table.len() == PRODUCT_COUNT * LEAF_GROUP_COUNT * STRIPE_WIDTH
                );
                // One copy of the loop gives each load a constant stride, which the hardware prefetcher needs.
                for product in std::hint::black_box(products) {
                    self.lookahead.fetch_next();
                    if !IS_CHAINED[product] {
                        registers = [[simd.zero(); STRIPE_WIDTH]; VECTORS];
                    }
                    let operands = simd.prepare_operands(self.get_words(product), buffer);
                    simd.multiply_runs::<VECTORS, { PRODUCT_COUNT * OPERAND_STRIDE }>(
                        &selections[product * OPERAND_STRIDE..],
                        operands,
                        &mut registers,
                        #[inline(always)]
                        || {
                            prefetch.fetch_pair(2);
                            next_operands.write_groups(simd, 1);
                        },
                    );
                    self.add_registers::<VECTORS, 0, STRIPE_WIDTH>(simd, first_pair, product, &registers);
                }
                self.next_operands = next_operands;
            },
        );
    }

    /// Computes each product for all pairs, so that its lookup tables are built once and stay in the L1 cache.
    #[inline(always)]
    fn multiply_separately(&mut self, simd: S, buffer: &mut Vec<S::Operand>) {
        /// Cache lines that each call prefetches: a seventh of a register tile's sums, rounded up.
        const LINE_COUNT: usize = 6;
        let pair_count = self.sums.len();
        let call_count = Self::count_products(pair_count);
        let call_group_count = self.group_count.div_ceil(call_count);
        let mut prefetch =
            Prefetch::new_spread(self.sums.as_ptr_range().end.cast(), size_of_val(self.sums), call_count * LINE_COUNT);
        for step in 0..PRODUCT_COUNT {
            // The selections exceed the L2 cache, so a panel starts with those that the previous panel used last.
            let product = if self.is_odd { PRODUCT_COUNT - 1 - step } else { step };
            let operands = simd.prepare_operands(self.get_words(product), buffer);
            let pair_count = pair_count - usize::from(self.has_half_pair && product >= HALF_PAIR_PRODUCT_COUNT);
            for pair in (0..pair_count).step_by(TILE_VECTOR_COUNT) {
                prefetch.fetch_lines(LINE_COUNT);
                self.lookahead.fetch_next();
                self.next_operands.write_groups(simd, call_group_count);
                if pair + TILE_VECTOR_COUNT <= pair_count {
                    self.multiply_columns::<TILE_VECTOR_COUNT, 0, HALF_WIDTH>(simd, pair, product, operands);
                    self.multiply_columns::<TILE_VECTOR_COUNT, HALF_WIDTH, STRIPE_WIDTH>(simd, pair, product, operands);
                } else {
                    self.multiply_columns::<1, 0, STRIPE_WIDTH>(simd, pair, product, operands);
                }
            }
        }
    }

    /// Adds the columns `START..END` of one product to its own output, and to that of a product that continues it.
    #[inline(always)]
    fn multiply_columns<const VECTORS: usize, const START: usize, const END: usize>(
        &mut self,
        simd: S,
        first_pair: usize,
        product: usize,
        operands: &[S::Operand],
    ) {
        let mut registers = [[simd.zero(); STRIPE_WIDTH]; VECTORS];
        self.get_factors(first_pair, product, operands).run_loop::<STRIPE_WIDTH, START, END>(
            simd,
            None,
            &mut registers,
        );
        self.add_registers::<VECTORS, START, END>(simd, first_pair, product, &registers);
        if IS_CHAINED.get(product + 1) == Some(&true) {
            self.add_registers::<VECTORS, START, END>(simd, first_pair, product + 1, &registers);
        }
    }

    #[inline(always)]
    fn get_words(&self, product: usize) -> &'a [Word] {
        &self.table[product * LEAF_GROUP_COUNT * STRIPE_WIDTH..][..self.group_count * STRIPE_WIDTH]
    }

    #[inline(always)]
    fn get_factors<'b, const VECTORS: usize>(
        &self,
        first_pair: usize,
        product: usize,
        operands: &'b [S::Operand],
    ) -> Factors<'b, S, VECTORS>
    where
        'a: 'b,
    {
        let (mut selections, length) = ([&[][..]; VECTORS], self.group_count * S::DIGIT_COUNT);
        for (index, selection) in selections.iter_mut().enumerate() {
            let start = Self::get_selection_index(first_pair + index, self.sums.len(), product);
            *selection = &self.selections[start..][..length];
        }
        Factors { selections, operands }
    }

    #[inline(always)]
    fn add_registers<const VECTORS: usize, const START: usize, const END: usize>(
        &mut self,
        simd: S,
        first_pair: usize,
        product: usize,
        registers: &[StripeSums<S>; VECTORS],
    ) {
        for (sums, registers) in self.sums[first_pair..][..VECTORS].iter_mut().zip(registers) {
            let sums = &mut sums[OUTPUTS[product]];
            for column in START..END {
                sums[column] = simd.xor(sums[column], registers[column]);
            }
        }
    }
}
