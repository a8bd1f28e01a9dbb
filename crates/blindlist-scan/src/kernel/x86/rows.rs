//! The product of selection vectors and table rows, by Strassen's algorithm if the [`Plan`] has pairs of key vectors.
//!
//! A tile is multiplied panel by panel. A panel is a few stripes, which are read from memory once and serve all
//! products while they are in the L2 cache. Table sums are formed on the fly; they are never stored with the slice.

use super::multiply::{Factors, Sum, write_sum};
use super::plan::Plan;
use super::prefetch::PrefetchQueue;
use super::selections::{SelectionOperand, Selections};
use super::strassen::{PRODUCTS, Part};
use super::sums::StripeSums;
use super::{Simd, TILE_VECTOR_COUNT};
use crate::layout::{LEAF_GROUP_COUNT, STRIPE_WIDTH, Word};

/// Words in one stripe of a leaf's rows.
const STRIPE_WORD_COUNT: usize = LEAF_GROUP_COUNT * STRIPE_WIDTH;

/// The multiplication of one selection operand by one stripe of a panel, or by a sum of stripes.
struct Step {
    source: Source,
    /// The part of the groups, and the stripe within the panel.
    table_terms: Vec<Part>,
    /// The sums that the product of the first selection is added to, as indices within the panel.
    outputs: Vec<usize>,
}

#[derive(Clone, Copy)]
enum Source {
    Strassen { product: usize },
    Plain { group_part: usize },
}

/// The steps of each panel, for one block of keys.
pub(super) struct RowProduct<'a, S: Simd> {
    plan: Plan,
    steps: Vec<Step>,
    /// The table sums of the current and the next step.
    table_buffers: [&'a mut [S::Vector]; 2],
    operand_buffer: Vec<S::Operand>,
}

impl<'a, S: Simd> RowProduct<'a, S> {
    /// The length of the `storage` of [`RowProduct::new`].
    pub const STORAGE_LENGTH: usize = 2 * STRIPE_WORD_COUNT * size_of::<Word>() / size_of::<S::Vector>();

    pub fn new(plan: Plan, storage: &'a mut [S::Vector]) -> Self {
        let mut steps = Vec::new();
        let get_output = |vector: usize, stripe: usize| stripe * plan.vector_count() + vector;
        let part_stripe_count = if plan.pair_count > 0 { plan.panel_stripe_count / 2 } else { 0 };
        for (index, product) in PRODUCTS.iter().enumerate() {
            for offset in 0..part_stripe_count {
                let get_stripe = |stripe_part: usize| stripe_part * part_stripe_count + offset;
                steps.push(Step {
                    source: Source::Strassen { product: index },
                    table_terms: product.table_parts.iter().map(|&(groups, part)| (groups, get_stripe(part))).collect(),
                    outputs: product
                        .output_parts
                        .iter()
                        .map(|&(keys, part)| get_output(keys, get_stripe(part)))
                        .collect(),
                });
            }
        }
        for group_part in (0..plan.group_part_count()).filter(|_| plan.plain_vector_count > 0) {
            steps.extend((0..plan.panel_stripe_count).map(|stripe| Step {
                source: Source::Plain { group_part },
                table_terms: vec![(group_part, stripe)],
                outputs: vec![get_output(2 * plan.pair_count, stripe)],
            }));
        }
        let (first_buffer, second_buffer) = storage.split_at_mut(Self::STORAGE_LENGTH / 2);
        Self { plan, steps, table_buffers: [first_buffer, second_buffer], operand_buffer: Vec::new() }
    }

    /// Adds the product of `selections` and the rows of `leaves` to `sums`, which is `[stripe][key vector]`.
    #[inline(always)]
    pub fn add_tile(&mut self, simd: S, leaves: &[&[Word]], selections: &Selections<S>, sums: &mut [StripeSums<S>]) {
        let plan = self.plan;
        let tile = Tile { plan, leaves, group_count: plan.get_part_group_count(leaves.len()) };
        let table_length = tile.group_count * size_of::<[Word; STRIPE_WIDTH]>() / size_of::<S::Vector>();
        let call_count = self.steps.iter().map(|step| step.count_selections(plan).div_ceil(TILE_VECTOR_COUNT)).sum();
        let first_step = &self.steps[0];
        let get_term = |term| tile.get_term(0, first_step, term);
        write_sum(simd, first_step.table_terms.len(), get_term, &mut self.table_buffers[0][..table_length]);
        let panel_length = sums.len() / plan.panel_count;
        let (mut regions, mut prefetches) = (Vec::new(), PrefetchQueue::default());
        for panel in 0..plan.panel_count {
            let next_sums = &sums[(panel + 1) % plan.panel_count * panel_length..][..panel_length];
            tile.list_next_panel(panel, &mut regions);
            regions.push((next_sums.as_ptr().cast(), size_of_val(next_sums)));
            prefetches.schedule_regions(&regions, call_count, tile.group_count);
            for (index, step) in self.steps.iter().enumerate() {
                let [table_sum, next_table_sum] = &mut self.table_buffers;
                let words =
                    if step.table_terms.len() == 1 { tile.get_term(panel, step, 0) } else { S::as_words(table_sum) };
                let (selections, output_stride) = match step.source {
                    Source::Strassen { product } => (selections.get_sums(product), 2),
                    Source::Plain { group_part } => (selections.get_plain(group_part * tile.group_count), 1),
                };
                let mut calls = StepCalls {
                    selections,
                    remaining_count: step.count_selections(plan),
                    operands: simd
                        .prepare_operands(&words[..tile.group_count * STRIPE_WIDTH], &mut self.operand_buffer),
                    outputs: &step.outputs,
                    output_offset: panel * panel_length,
                    output_stride,
                    sums,
                    prefetches: &mut prefetches,
                };
                // The first call also forms the table sum of the next step.
                let (next_panel, next_step) = match self.steps.get(index + 1) {
                    Some(next_step) => (panel, next_step),
                    None => ((panel + 1).min(plan.panel_count - 1), first_step),
                };
                if next_step.table_terms.len() == 2 {
                    let get_term = |term| tile.get_term(next_panel, next_step, term);
                    calls.multiply_next(simd, Sum::<S, 2>::new(get_term, &mut next_table_sum[..table_length]));
                }
                while calls.remaining_count > 0 {
                    calls.multiply_next(simd, Sum::empty());
                }
                self.table_buffers.swap(0, 1);
            }
        }
    }
}

impl Step {
    #[inline(always)]
    fn count_selections(&self, plan: Plan) -> usize {
        match self.source {
            Source::Strassen { .. } => plan.pair_count,
            Source::Plain { .. } => plan.plain_vector_count,
        }
    }
}

/// The leaves that are multiplied together.
struct Tile<'a> {
    plan: Plan,
    /// The words of each leaf. There are at most `plan.tile_leaf_count`.
    leaves: &'a [&'a [Word]],
    /// Groups in each part.
    group_count: usize,
}

impl<'a> Tile<'a> {
    /// Replaces `regions` with the address and size of the words that follow `panel`, in each leaf.
    #[inline(always)]
    fn list_next_panel(&self, panel: usize, regions: &mut Vec<(*const u8, usize)>) {
        let word_count = self.plan.panel_width() * LEAF_GROUP_COUNT;
        // The next tile usually has the next leaves.
        let is_last = panel + 1 == self.plan.panel_count;
        let offset = if is_last { self.leaves.len() * self.leaves[0].len() } else { (panel + 1) * word_count };
        regions.clear();
        regions.extend(
            self.leaves.iter().map(|leaf| (leaf.as_ptr().wrapping_add(offset).cast(), word_count * size_of::<Word>())),
        );
    }

    /// Returns the words of a leaf from the start of table term `index` of `step` on.
    #[inline(always)]
    fn get_term(&self, panel: usize, step: &Step, index: usize) -> &'a [Word] {
        let (group_part, stripe) = step.table_terms[index];
        let (group, column) = (group_part * self.group_count, panel * self.plan.panel_width() + stripe * STRIPE_WIDTH);
        &self.leaves[group / LEAF_GROUP_COUNT][column * LEAF_GROUP_COUNT + group % LEAF_GROUP_COUNT * STRIPE_WIDTH..]
    }
}

/// The calls of the innermost loop that a step has not made yet. Each takes up to [`TILE_VECTOR_COUNT`] selections.
struct StepCalls<'a, S: Simd> {
    selections: SelectionOperand<'a, S>,
    remaining_count: usize,
    operands: &'a [S::Operand],
    outputs: &'a [usize],
    /// Added to each of `outputs`. It advances by `output_stride` for each selection.
    output_offset: usize,
    output_stride: usize,
    sums: &'a mut [StripeSums<S>],
    prefetches: &'a mut PrefetchQueue,
}

impl<S: Simd> StepCalls<'_, S> {
    #[inline(always)]
    fn multiply_next<const TERMS: usize>(&mut self, simd: S, sum: Sum<S, TERMS>) {
        if self.remaining_count >= TILE_VECTOR_COUNT {
            self.multiply_vectors::<TILE_VECTOR_COUNT, TERMS>(simd, sum);
        } else {
            self.multiply_vectors::<1, TERMS>(simd, sum);
        }
    }

    #[inline(always)]
    fn multiply_vectors<const VECTORS: usize, const TERMS: usize>(&mut self, simd: S, sum: Sum<S, TERMS>) {
        let SelectionOperand { vectors, stride } = self.selections;
        let length = self.operands.len() / STRIPE_WIDTH * S::DIGIT_COUNT;
        let mut selections: [&[S::Vector]; VECTORS] = [&[]; _];
        for (index, selection) in selections.iter_mut().enumerate() {
            *selection = &vectors[index * stride..][..length];
        }
        let prefetch = self.prefetches.take_call();
        Factors { selections, operands: self.operands }.multiply_with_sum(
            simd,
            prefetch,
            sum,
            #[inline(always)]
            |first_column, products| {
                for &output in self.outputs {
                    for (index, products) in products.iter().enumerate() {
                        let sums = &mut self.sums[output + self.output_offset + index * self.output_stride];
                        for (sum, &product) in
                            sums[first_column..][..S::TILE_WIDTH].iter_mut().zip(&products[first_column..])
                        {
                            *sum = simd.xor(*sum, product);
                        }
                    }
                }
            },
        );
        self.selections.vectors = vectors.get(VECTORS * stride..).unwrap_or_default();
        self.remaining_count -= VECTORS;
        self.output_offset += VECTORS * self.output_stride;
    }
}
