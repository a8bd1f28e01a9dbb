//! One thread's partial answers for a block of keys: a vector for each key vector and byte of an answer.

use std::ops::Range;

use super::plan::Plan;
use super::prefetch::{Region, get_region};
use super::{Simd, get_block_index, transpose_bytes};
use crate::layout::STRIPE_WIDTH;

/// The sums of one key vector for one stripe.
pub(super) type StripeSums<S> = [<S as Simd>::Vector; STRIPE_WIDTH];

/// Each product finds the sums that it adds to in consecutive memory.
pub(super) struct Sums<'a, S: Simd> {
    /// The columns of the row product: `[stripe][key vector]`.
    pub stripes: &'a mut [StripeSums<S>],
    /// The other columns: `[key vector][column]`.
    tails: &'a mut [S::Vector],
    plan: Plan,
    tail_columns: Range<usize>,
}

impl<'a, S: Simd> Sums<'a, S> {
    /// Returns the length of the `storage` of [`Sums::new`].
    pub fn get_storage_length(plan: Plan, answer_size: usize) -> usize {
        plan.vector_count * get_column_count(answer_size)
    }

    #[inline(always)]
    pub fn new(simd: S, plan: Plan, answer_size: usize, storage: &'a mut [S::Vector]) -> Self {
        storage.fill(simd.zero());
        let (stripes, tails) = storage.split_at_mut(plan.vector_count * plan.column_count());
        let tail_columns = plan.column_count()..get_column_count(answer_size);
        Self { stripes: stripes.as_chunks_mut().0, tails, plan, tail_columns }
    }

    /// Returns the number of columns, which exceeds the size of an answer.
    pub fn column_count(&self) -> usize {
        self.tail_columns.end
    }

    /// Returns the columns after those of the row product, for `VECTORS` key vectors from `first_vector` on.
    #[inline(always)]
    pub fn get_tails_mut<const VECTORS: usize>(&mut self, first_vector: usize) -> [&mut [S::Vector]; VECTORS] {
        let length = self.tail_columns.len();
        split_arrays(&mut self.tails[first_vector * length..], length, length)
    }

    /// Returns the memory of the columns of key vector `vector` between those of the row product and `end_column`.
    #[inline(always)]
    pub fn get_tail_region(&self, vector: usize, end_column: usize) -> Region {
        get_region(&self.tails[vector * self.tail_columns.len()..][..end_column - self.tail_columns.start])
    }

    /// As [`Sums::get_tails_mut`], for a stripe from `column` on. Within the row product's, `column` starts a stripe.
    #[inline(always)]
    pub fn get_stripes_mut<const VECTORS: usize>(
        &mut self,
        first_vector: usize,
        column: usize,
    ) -> [&mut [S::Vector]; VECTORS] {
        let (sums, stride) = match column.checked_sub(self.tail_columns.start) {
            None => (self.stripes[column / STRIPE_WIDTH * self.plan.vector_count..].as_flattened_mut(), STRIPE_WIDTH),
            Some(offset) => (&mut self.tails[offset..], self.tail_columns.len()),
        };
        split_arrays(&mut sums[first_vector * stride..], stride, STRIPE_WIDTH)
    }

    /// Converts the sums of key vector `vector` to `answers`, which is `[key][column]`.
    #[inline(always)]
    pub fn transpose_vector(&mut self, simd: S, vector: usize, answers: &mut [u8]) {
        let (block_count, answers) = (self.column_count() / 16, answers.as_chunks_mut().0);
        for block in 0..block_count {
            let mut columns = [simd.zero(); 16];
            for (half, columns) in columns.chunks_mut(STRIPE_WIDTH).enumerate() {
                let [sums] = self.get_stripes_mut(vector, 16 * block + half * STRIPE_WIDTH);
                columns.copy_from_slice(sums);
            }
            let mut blocks = transpose_bytes(simd, columns);
            for key in 0..S::KEY_COUNT {
                answers[key * block_count + block] = S::as_blocks(&mut blocks)[get_block_index::<S>(key)];
            }
        }
    }
}

#[inline(always)]
pub(super) fn add_stripe<S: Simd>(simd: S, sums: &mut StripeSums<S>, terms: &StripeSums<S>) {
    for (sum, &term) in sums.iter_mut().zip(terms) {
        *sum = simd.xor(*sum, term);
    }
}

/// The last stripe of a band may end after the answer, and columns are transposed 16 at a time.
fn get_column_count(answer_size: usize) -> usize {
    (answer_size + STRIPE_WIDTH - 1).next_multiple_of(16)
}

/// Returns `N` arrays of `length` elements that start `stride` apart.
#[inline(always)]
fn split_arrays<T, const N: usize>(elements: &mut [T], stride: usize, length: usize) -> [&mut [T]; N] {
    let mut arrays: [&mut [T]; N] = std::array::from_fn(|_| Default::default());
    for (array, chunk) in arrays.iter_mut().zip(elements.chunks_mut(stride)) {
        *array = &mut chunk[..length];
    }
    arrays
}
