//! The selection vectors of one tile, and their sums for Strassen's algorithm.

use super::plan::Plan;
use super::strassen::{PRODUCT_COUNT, Part, sum_selections};
use super::{Simd, TILE_VECTOR_COUNT, build_array};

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
    /// An outer level reads all of them.
    expanded: &'a mut [S::Vector],
    /// `[product][pair][group][digit]`.
    sums: &'a mut [S::Vector],
}

impl<'a, S: Simd> Selections<'a, S> {
    /// Returns the length of the `storage` of [`Selections::new`].
    pub fn get_storage_length(plan: Plan) -> usize {
        Self::get_expanded_length(plan) + PRODUCT_COUNT * plan.get_inner_plan().pair_count * Self::get_part_stride(plan)
    }

    /// `vector_count` key vectors have keys.
    #[inline(always)]
    pub fn new(simd: S, plan: Plan, vector_count: usize, storage: &'a mut [S::Vector]) -> Self {
        let (expanded, sums) = storage.split_at_mut(Self::get_expanded_length(plan));
        if plan.has_outer_level {
            // Arbitrary bytes would not cancel, because `pshufb` is not linear in indices above 15.
            expanded[vector_count * Self::get_vector_stride(plan)..].fill(simd.zero());
        }
        Self { plan, expanded, sums }
    }

    /// Returns the distance between the selections of consecutive key vectors.
    #[inline(always)]
    pub fn vector_stride(&self) -> usize {
        Self::get_vector_stride(self.plan)
    }

    /// Returns the memory for the expansion of the [`TILE_VECTOR_COUNT`] key vectors from `first_vector` on.
    #[inline(always)]
    pub fn get_expanded_mut(&mut self, first_vector: usize) -> &mut [S::Vector] {
        let plain_vector = first_vector.checked_sub(2 * self.plan.pair_count).filter(|_| self.plan.panel_count > 0);
        let index = plain_vector.map_or(0, |vector| TILE_VECTOR_COUNT + vector);
        let start = self.vector_stride() * if self.plan.has_outer_level { first_vector } else { index };
        &mut self.expanded[start..]
    }

    /// Forms the operands of all products for `pair`, which has just been expanded for `leaf_count` leaves.
    ///
    /// A vector without keys has the selection of the previous pair. Any selection cancels out of its partner's sums.
    #[inline(always)]
    pub fn sum_pair(&mut self, simd: S, pair: usize, leaf_count: usize) {
        self.write_operands(simd, pair, [0], self.plan.get_part_group_count(leaf_count) * S::DIGIT_COUNT);
    }

    /// Forms the operands of all pairs for the sum of one or two `parts` of the outer level.
    #[inline(always)]
    pub fn sum_outer_parts(&mut self, simd: S, parts: &[Part], group_count: usize) {
        let (length, stride) = (group_count * S::DIGIT_COUNT, self.vector_stride());
        for pair in 0..self.plan.pair_count / 2 {
            let get_start = |(keys, groups): Part| (4 * pair + 2 * keys) * stride + 2 * groups * length;
            match *parts {
                [first, second] => self.write_operands(simd, pair, [get_start(first), get_start(second)], length),
                _ => self.write_operands(simd, pair, [get_start(parts[0])], length),
            }
        }
    }

    /// Each of `starts` is the index in `expanded` of a term, which has four parts of `length` vectors.
    #[inline(always)]
    fn write_operands<const TERMS: usize>(&mut self, simd: S, pair: usize, starts: [usize; TERMS], length: usize) {
        let (stride, part_stride) = (self.vector_stride(), Self::get_part_stride(self.plan));
        let mut terms = [[&[][..]; 4]; TERMS];
        for (parts, start) in terms.iter_mut().zip(starts) {
            *parts =
                build_array!(4, |index| &self.expanded[start + index / 2 * stride + index % 2 * length..][..length]);
        }
        let product_stride = self.sums.len() / PRODUCT_COUNT;
        let mut products = self.sums.chunks_exact_mut(product_stride);
        let mut targets = build_array!([0 1 2 3 4 5 6], |_index| {
            &mut products.next().expect("the storage has every product")[pair * part_stride..][..length]
        });
        for position in 0..length {
            let mut parts = [simd.zero(); 4];
            for term in terms {
                parts = build_array!(4, |index| simd.xor(parts[index], term[index][position]));
            }
            for (target, sum) in targets.iter_mut().zip(sum_selections(simd, parts)) {
                target[position] = sum;
            }
        }
    }

    /// Returns the operand of Strassen's product `index`.
    #[inline(always)]
    pub fn get_sums(&self, index: usize) -> SelectionOperand<'_, S> {
        let stride = Self::get_part_stride(self.plan);
        SelectionOperand { vectors: &self.sums[index * (self.sums.len() / PRODUCT_COUNT)..], stride }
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

    #[inline(always)]
    fn get_vector_stride(plan: Plan) -> usize {
        plan.tile_leaf_count * S::SELECTION_LENGTH
    }

    fn get_expanded_length(plan: Plan) -> usize {
        let plain_count = if plan.panel_count > 0 { plan.plain_vector_count } else { 0 };
        let vector_count = if plan.has_outer_level { plan.vector_count() } else { TILE_VECTOR_COUNT + plain_count };
        vector_count * Self::get_vector_stride(plan)
    }

    #[inline(always)]
    fn get_part_stride(plan: Plan) -> usize {
        plan.get_part_group_count(plan.tile_leaf_count) * S::DIGIT_COUNT
    }
}
