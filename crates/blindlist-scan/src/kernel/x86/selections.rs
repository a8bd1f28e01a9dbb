//! The selection vectors of one tile, and their sums for Strassen's algorithm.

use super::multiply::write_sum;
use super::plan::Plan;
use super::strassen::PRODUCTS;
use super::{Simd, TILE_VECTOR_COUNT};

/// The selections of consecutive key vectors, or of consecutive pairs.
#[derive(Clone, Copy)]
pub(super) struct SelectionOperand<'a, S: Simd> {
    pub vectors: &'a [S::Vector],
    /// Vectors from the start of one selection to that of the next.
    pub stride: usize,
}

pub(super) struct Selections<'a, S: Simd> {
    plan: Plan,
    /// `[key vector][leaf][group][digit]`. Selections that the row product does not read in this form take turns in
    /// the first [`TILE_VECTOR_COUNT`] elements, which stay in the cache. Those of the plain key vectors follow.
    expanded: &'a mut [S::Vector],
    /// `[product][pair][group][digit]`.
    sums: &'a mut [S::Vector],
}

impl<'a, S: Simd> Selections<'a, S> {
    /// Returns the length of the `storage` of [`Selections::new`].
    pub fn get_storage_length(plan: Plan) -> usize {
        Self::get_expanded_length(plan) + PRODUCTS.len() * plan.pair_count * Self::get_part_stride(plan)
    }

    pub fn new(plan: Plan, storage: &'a mut [S::Vector]) -> Self {
        let (expanded, sums) = storage.split_at_mut(Self::get_expanded_length(plan));
        Self { plan, expanded, sums }
    }

    /// Returns the distance between the selections of consecutive key vectors.
    #[inline(always)]
    pub fn vector_stride(&self) -> usize {
        self.plan.tile_leaf_count * S::SELECTION_LENGTH
    }

    /// Returns the memory for the expansion of the [`TILE_VECTOR_COUNT`] key vectors from `first_vector` on.
    #[inline(always)]
    pub fn get_expanded_mut(&mut self, first_vector: usize) -> &mut [S::Vector] {
        let plain_vector = first_vector.checked_sub(2 * self.plan.pair_count).filter(|_| self.plan.panel_count > 0);
        let start = plain_vector.map_or(0, |vector| TILE_VECTOR_COUNT + vector) * self.vector_stride();
        &mut self.expanded[start..]
    }

    /// Forms the operands of all products for `pair`, which has just been expanded for `leaf_count` leaves.
    ///
    /// A vector without keys has the selection of the previous pair. Any selection cancels out of its partner's sums.
    #[inline(always)]
    pub fn sum_pair(&mut self, simd: S, pair: usize, leaf_count: usize) {
        let (length, stride) = (self.plan.get_part_group_count(leaf_count) * S::DIGIT_COUNT, self.vector_stride());
        for (index, product) in PRODUCTS.iter().enumerate() {
            let target = &mut self.sums[(index * self.plan.pair_count + pair) * Self::get_part_stride(self.plan)..];
            let get_term = |term: usize| {
                let (key_part, group_part) = product.selection_parts[term];
                S::as_words(&self.expanded[key_part * stride + group_part * length..])
            };
            write_sum(simd, product.selection_parts.len(), get_term, &mut target[..length]);
        }
    }

    /// Returns the operand of Strassen's product `index`.
    #[inline(always)]
    pub fn get_sums(&self, index: usize) -> SelectionOperand<'_, S> {
        let stride = Self::get_part_stride(self.plan);
        SelectionOperand { vectors: &self.sums[index * self.plan.pair_count * stride..], stride }
    }

    /// Returns the selections of the plain key vectors from `first_group` of the tile on.
    #[inline(always)]
    pub fn get_plain(&self, first_group: usize) -> SelectionOperand<'_, S> {
        let stride = self.vector_stride();
        SelectionOperand {
            vectors: &self.expanded[TILE_VECTOR_COUNT * stride + first_group * S::DIGIT_COUNT..],
            stride,
        }
    }

    fn get_expanded_length(plan: Plan) -> usize {
        let plain_count = if plan.panel_count > 0 { plan.plain_vector_count } else { 0 };
        (TILE_VECTOR_COUNT + plain_count) * plan.tile_leaf_count * S::SELECTION_LENGTH
    }

    #[inline(always)]
    fn get_part_stride(plan: Plan) -> usize {
        plan.get_part_group_count(plan.tile_leaf_count) * S::DIGIT_COUNT
    }
}
