//! The product of selection vectors and table rows by one or two levels of Strassen's algorithm.
//!
//! The products of the outer level run one after another, so the L2 cache holds the selection operands of only one. Each
//! has its own accumulators, which are combined once, at the end of the scan, and is computed by the [`inner`] level.
//!
//! Key vector `v` belongs to part `v % part_count`. The parts of the groups and of the stripes are consecutive ranges,
//! so that the table is read as a few long streams, which the hardware prefetches.

mod inner;
mod operand_sums;
mod table_operands;

use self::inner::{OPERAND_STRIDE, PairSums, Panel};
use self::operand_sums::{PRODUCT_COUNT, sum_selections};
use self::table_operands::TableTerms;
use super::plan::Plan;
use super::prefetch::{LookaheadPrefetch, prefetch_line};
use super::sums::{StripeSums, add_stripe};
use super::{Simd, build_array};
use crate::layout::{LEAF_GROUP_COUNT, STRIPE_WIDTH, Word};

/// Vectors between the selection that is read and the one that is prefetched, which may be the next pair's.
const PREFETCH_DISTANCE: usize = 16;

/// The row and column of a quarter of a matrix, from 0.
type Part = (usize, usize);

/// Each list has one or two parts.
struct Product {
    /// Keys and groups.
    selection_parts: &'static [Part],
    /// Groups and stripes.
    table_parts: &'static [Part],
    /// Keys and stripes.
    output_parts: &'static [Part],
}

/// Strassen's own form, whose sums have two terms.
const OUTER_PRODUCTS: &[Product] = &[
    Product { selection_parts: &[(1, 0), (1, 1)], table_parts: &[(0, 0)], output_parts: &[(1, 0), (1, 1)] },
    Product { selection_parts: &[(0, 0), (1, 0)], table_parts: &[(0, 0), (0, 1)], output_parts: &[(1, 1)] },
    Product { selection_parts: &[(0, 0)], table_parts: &[(0, 1), (1, 1)], output_parts: &[(0, 1), (1, 1)] },
    Product { selection_parts: &[(0, 0), (0, 1)], table_parts: &[(1, 1)], output_parts: &[(0, 0), (0, 1)] },
    Product { selection_parts: &[(0, 1), (1, 1)], table_parts: &[(1, 0), (1, 1)], output_parts: &[(0, 0)] },
    Product { selection_parts: &[(1, 1)], table_parts: &[(0, 0), (1, 0)], output_parts: &[(0, 0), (1, 0)] },
    Product { selection_parts: &[(0, 0), (1, 1)], table_parts: &[(0, 0), (1, 1)], output_parts: &[(0, 0), (1, 1)] },
];

/// Returns the products of the outer level, or the whole product if `plan` has one level.
fn get_products(plan: Plan) -> &'static [Product] {
    match plan.level_count {
        1 => &[Product { selection_parts: &[(0, 0)], table_parts: &[(0, 0)], output_parts: &[(0, 0)] }],
        _ => OUTER_PRODUCTS,
    }
}

/// The row product of one block of keys.
pub(super) struct StrassenProduct<'a, S: Simd> {
    plan: Plan,
    /// `[product][panel][pair]`.
    sums: &'a mut [PairSums<S>],
    /// The operands of the current product. See [`Panel::get_selection_index`].
    selections: &'a mut [S::Vector],
    /// The operands of the current panel and of the next.
    tables: [&'a mut [S::Vector]; 2],
}

impl<'a, S: Simd> StrassenProduct<'a, S> {
    /// Returns the length of the `storage` of [`StrassenProduct::new`].
    pub fn get_storage_length(plan: Plan) -> usize {
        if plan.level_count == 0 { 0 } else { Self::get_lengths(plan).iter().sum() }
    }

    fn get_lengths(plan: Plan) -> [usize; 4] {
        let pair_count = plan.part_vector_count();
        let table_length = PRODUCT_COUNT * LEAF_GROUP_COUNT * S::GROUP_LENGTH;
        let sum_length = get_products(plan).len() * plan.panel_count * pair_count * 4 * STRIPE_WIDTH;
        [sum_length, PRODUCT_COUNT * pair_count * OPERAND_STRIDE, table_length, table_length]
    }

    #[inline(always)]
    pub fn new(simd: S, plan: Plan, mut storage: &'a mut [S::Vector]) -> Self {
        let [sums, selections, tables @ ..] =
            Self::get_lengths(plan).map(|length| storage.split_off_mut(..length).expect("storage is long enough"));
        sums.fill(simd.zero());
        Self { plan, sums: sums.as_chunks_mut().0.as_chunks_mut().0, selections, tables }
    }

    /// Accumulates the product of `selections`, which is `[key vector][leaf][group][digit]`, and `leaves`, whose number
    /// is a power of two. With one level, [`Self::add_pair`] has received the selections instead.
    #[inline(always)]
    pub fn add_tile(
        &mut self,
        simd: S,
        leaves: &[&[Word]],
        selections: &[S::Vector],
        buffer: &mut Vec<S::Operand>,
        lookahead: &mut LookaheadPrefetch,
    ) {
        let (plan, products) = (self.plan, get_products(self.plan));
        let (pair_count, group_count) = (plan.part_vector_count(), plan.get_part_group_count(leaves.len()));
        let terms: Vec<_> = products.iter().map(|product| TableTerms::new(plan, leaves, product.table_parts)).collect();
        lookahead.set_call_count(products.len() * plan.panel_count * Panel::<S>::count_products(pair_count));
        terms[0].create_writer::<S>(0, self.tables[0]).write_groups(simd, group_count);
        for (index, product) in products.iter().enumerate() {
            for pair in (0..pair_count).filter(|_| plan.level_count > 1) {
                let selections = &selections[pair * plan.part_count() * plan.tile_leaf_count * S::SELECTION_LENGTH..];
                match *product.selection_parts {
                    [first, second] => {
                        self.write_selections::<2, true>(simd, pair, selections, [first, second], group_count)
                    }
                    _ => self.write_selections::<1, true>(
                        simd,
                        pair,
                        selections,
                        [product.selection_parts[0]],
                        group_count,
                    ),
                }
            }
            let panel_sums = self.sums[index * plan.panel_count * pair_count..].chunks_mut(pair_count);
            for (next_panel, sums) in (1..=plan.panel_count).zip(panel_sums) {
                let [table, next_table] = &mut self.tables;
                let (next_index, next_panel) =
                    if next_panel < plan.panel_count { (index, next_panel) } else { (index + 1, 0) };
                let next_operands = match terms.get(next_index) {
                    Some(terms) => terms.create_writer::<S>(next_panel, next_table),
                    None => Default::default(),
                };
                Panel {
                    selections: self.selections,
                    table: S::as_words(table),
                    group_count,
                    has_half_pair: plan.has_half_pair,
                    is_odd: next_panel % 2 == 0,
                    sums,
                    next_operands,
                    lookahead,
                }
                .multiply(simd, buffer);
                self.tables.swap(0, 1);
            }
        }
    }

    /// With one level, forms the operands of `pair` from the `selections` of its two key vectors for `leaf_count` leaves.
    #[inline(always)]
    pub fn add_pair(&mut self, simd: S, pair: usize, selections: &[S::Vector], leaf_count: usize) {
        let group_count = self.plan.get_part_group_count(leaf_count);
        simd.run(
            #[inline(always)]
            || self.write_selections::<1, false>(simd, pair, selections, [(0, 0)], group_count),
        );
    }

    /// Returns the address of the first operand of `pair`.
    pub fn get_pair_address(&self, pair: usize) -> *const u8 {
        self.selections
            .as_ptr()
            .wrapping_add(Panel::<S>::get_selection_index(pair, self.plan.part_vector_count(), 0))
            .cast()
    }

    /// Forms the inner level's operands of `pair` for the sum of `parts` of `selections`, which start with that pair's.
    #[inline(always)]
    fn write_selections<const TERMS: usize, const HAS_PREFETCH: bool>(
        &mut self,
        simd: S,
        pair: usize,
        selections: &[S::Vector],
        parts: [Part; TERMS],
        group_count: usize,
    ) {
        let (plan, length) = (self.plan, group_count * S::DIGIT_COUNT);
        let (pair_count, stride) = (plan.part_vector_count(), plan.tile_leaf_count * S::SELECTION_LENGTH);
        let mut terms = [[std::ptr::null::<S::Vector>(); 4]; TERMS];
        for (term, (keys, groups)) in terms.iter_mut().zip(parts) {
            let start = 2 * keys * stride + 2 * groups * length;
            *term = build_array!(4, |index| selections[start + index / 2 * stride + index % 2 * length..][..length]
                .as_ptr());
        }
        let first_index = Panel::<S>::get_selection_index(pair, pair_count, 0);
        let target_stride = Panel::<S>::get_selection_index(0, pair_count, 1);
        let targets = self.selections[first_index..][..(PRODUCT_COUNT - 1) * target_stride + length].as_mut_ptr();
        for position in 0..length {
            let mut quarters = [simd.zero(); 4];
            let skipped = if position + PREFETCH_DISTANCE < length { 0 } else { plan.part_count() * stride - length };
            for term in terms {
                if HAS_PREFETCH {
                    let ahead = position + PREFETCH_DISTANCE + skipped;
                    build_array!(4, |index| prefetch_line(term[index].wrapping_add(ahead).cast()));
                }
                // SAFETY: each term has `length` vectors.
                quarters = build_array!(4, |index| simd.xor(quarters[index], unsafe { *term[index].add(position) }));
            }
            let operands = sum_selections(simd, quarters);
            // SAFETY: `targets` has `length` vectors from the start of the last product on.
            build_array!(7, |product| unsafe { *targets.add(product * target_stride + position) = operands[product] });
        }
    }

    /// Ends the scan for key vector `pair` of each part, and adds their products to `answers`, which is
    /// `[stripe][key vector]`.
    #[inline(always)]
    pub fn add_to_answers(&self, simd: S, pair: usize, answers: &mut [StripeSums<S>]) {
        let plan = self.plan;
        for panel in 0..plan.panel_count {
            for (index, product) in get_products(plan).iter().enumerate() {
                let sums = &self.sums[(index * plan.panel_count + panel) * plan.part_vector_count() + pair];
                for quarter in 0..4 {
                    let terms = inner::get_answers(simd, sums, quarter);
                    for &(keys, stripes) in product.output_parts {
                        let stripe = (2 * stripes + quarter % 2) * plan.panel_count + panel;
                        let vector = pair * plan.part_count() + 2 * keys + quarter / 2;
                        add_stripe(simd, &mut answers[stripe * plan.vector_count + vector], &terms);
                    }
                }
            }
        }
    }
}
