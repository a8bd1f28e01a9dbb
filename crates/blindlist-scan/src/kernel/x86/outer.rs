//! An outer level of Strassen's algorithm, whose 7 products are each a [row product](super::rows) with its own level.
//!
//! A product has half of the keys, groups and stripes of a tile. The products run one after another, so the L2 cache
//! holds the selection sums of only one. Each has its own accumulators, which are combined once, at the end of the scan.

use super::plan::Plan;
use super::rows::RowProduct;
use super::selections::Selections;
use super::strassen::Part;
use super::sums::{StripeSums, add_stripe, convert_to_answers};
use super::tile::{Panel, PanelSum, Tile};
use super::{Simd, build_array};
use crate::layout::STRIPE_WIDTH;

/// Each list has one or two parts.
struct Product {
    /// Keys and groups.
    selection_parts: &'static [Part],
    /// Groups and stripes.
    table_parts: &'static [Part],
    /// Keys and stripes.
    output_parts: &'static [Part],
}

/// Strassen's own form, whose sums have two terms. The first product has no table sum, so none crosses a tile's start.
const PRODUCTS: [Product; 7] = [
    Product { selection_parts: &[(1, 0), (1, 1)], table_parts: &[(0, 0)], output_parts: &[(1, 0), (1, 1)] },
    Product { selection_parts: &[(0, 0), (1, 0)], table_parts: &[(0, 0), (0, 1)], output_parts: &[(1, 1)] },
    Product { selection_parts: &[(0, 0)], table_parts: &[(0, 1), (1, 1)], output_parts: &[(0, 1), (1, 1)] },
    Product { selection_parts: &[(0, 0), (0, 1)], table_parts: &[(1, 1)], output_parts: &[(0, 0), (0, 1)] },
    Product { selection_parts: &[(0, 1), (1, 1)], table_parts: &[(1, 0), (1, 1)], output_parts: &[(0, 0)] },
    Product { selection_parts: &[(1, 1)], table_parts: &[(0, 0), (1, 0)], output_parts: &[(0, 0), (1, 0)] },
    Product { selection_parts: &[(0, 0), (1, 1)], table_parts: &[(0, 0), (1, 1)], output_parts: &[(0, 0), (1, 1)] },
];

/// The outer level for one block of keys. The two parts of the keys are the even and the odd pairs of key vectors.
pub(super) struct OuterLevel<'a, S: Simd> {
    /// The plan of each product.
    inner: Plan,
    /// `[product][stripe][key vector]`.
    sums: &'a mut [StripeSums<S>],
    /// The table sums of the current and the next panel: `[stripe][part of the groups][group]`.
    table_buffers: [&'a mut [S::Vector]; 2],
}

impl<'a, S: Simd> OuterLevel<'a, S> {
    /// Returns the length of the `storage` of [`OuterLevel::new`].
    pub fn get_storage_length(plan: Plan) -> usize {
        let inner = plan.get_inner_plan();
        let sum_count = PRODUCTS.len() * inner.vector_count() * inner.column_count();
        if plan.has_outer_level { sum_count + 2 * Self::get_buffer_length(inner) } else { 0 }
    }

    fn get_buffer_length(inner: Plan) -> usize {
        2 * inner.panel_stripe_count * S::get_stripe_length(inner.get_part_group_count(inner.tile_leaf_count))
    }

    #[inline(always)]
    pub fn new(simd: S, plan: Plan, storage: &'a mut [S::Vector]) -> Self {
        let inner = plan.get_inner_plan();
        let (first, rest) = storage.split_at_mut(Self::get_buffer_length(inner));
        let (second, sums) = rest.split_at_mut(first.len());
        sums.fill(simd.zero());
        Self { inner, sums: sums.as_chunks_mut().0, table_buffers: [first, second] }
    }

    /// Accumulates the product of `selections` and `tile`.
    ///
    /// A step multiplies one panel of one product. It also forms the table sums of the next step, and prefetches the
    /// terms of the step after that.
    #[inline(always)]
    pub fn add_tile(&mut self, simd: S, tile: &Tile, selections: &mut Selections<S>, rows: &mut RowProduct<S>) {
        let Plan { panel_count, panel_stripe_count, .. } = self.inner;
        let (step_count, group_count) = (PRODUCTS.len() * panel_count, tile.group_count);
        let panel_length = self.sums.len() / step_count;
        // A position is the index of a product and that of a panel.
        let advance = |(product, panel): (usize, usize)| {
            if panel + 1 < panel_count { (product, panel + 1) } else { ((product + 1) % PRODUCTS.len(), 0) }
        };
        let get_sum_index = |(product, panel): (usize, usize)| (product * panel_count + panel) * panel_length;
        let get_term = |(product, panel): (usize, usize), index: usize| {
            let &(groups, stripes) = PRODUCTS[product].table_parts.get(index)?;
            Some(tile.get_panel(2 * groups, (stripes * panel_count + panel) * panel_stripe_count))
        };
        let (mut position, mut regions) = ((0, 0), Vec::new());
        for step in 0..step_count {
            let next = advance(position);
            if let (product, 0) = position {
                selections.sum_outer_parts(simd, PRODUCTS[product].selection_parts, group_count);
            }
            regions.clear();
            build_array!([0 1], |index| if let Some(term) = get_term(advance(next), index) {
                tile.list_regions(&term, step + 2 >= step_count, &mut regions);
            });
            let next_sums = &self.sums[get_sum_index(next)..][..panel_length];
            regions.push((next_sums.as_ptr().cast(), size_of_val(next_sums)));

            let [buffer, next_buffer] = &mut self.table_buffers;
            let target = &mut next_buffer[..2 * panel_stripe_count * S::get_stripe_length(group_count)];
            let next_terms = get_term(next, 0).zip(get_term(next, 1));
            let next_panel = next_terms.map(|terms| PanelSum { terms: terms.into(), target, index: 0 });
            let (words, word_count) = (S::as_words(buffer), group_count * STRIPE_WIDTH);
            let panel = match get_term(position, 0) {
                Some(term) if PRODUCTS[position.0].table_parts.len() == 1 => term,
                _ => Panel { parts: [words, &words[word_count..]], stripe_stride: 2 * word_count, group_count },
            };
            rows.add_panel(simd, &panel, selections, &mut self.sums[get_sum_index(position)..], &regions, next_panel);
            self.table_buffers.swap(0, 1);
            position = next;
        }
    }

    /// Ends the scan, and adds the products to `answers`, which is `[stripe][key vector]`.
    #[inline(always)]
    pub fn add_to_answers(self, simd: S, answers: &mut [StripeSums<S>]) {
        let part_length = self.sums.len() / PRODUCTS.len();
        for (product, sums) in PRODUCTS.iter().zip(self.sums.chunks_mut(part_length)) {
            convert_to_answers(simd, self.inner, sums);
            for &(key_part, stripe_part) in product.output_parts {
                let answers = answers[2 * stripe_part * part_length..].chunks_exact_mut(4);
                for (answers, pair) in answers.zip(sums.as_chunks::<2>().0) {
                    add_stripe(simd, &mut answers[2 * key_part], &pair[0]);
                    add_stripe(simd, &mut answers[2 * key_part + 1], &pair[1]);
                }
            }
        }
    }
}
