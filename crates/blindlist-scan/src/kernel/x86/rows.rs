//! The product of selection vectors and table rows, by Strassen's algorithm if the [`Plan`] has pairs of key vectors.
//!
//! A tile is multiplied panel by panel. A panel is a few stripes, which are read from memory once and serve all
//! products while they are in the L2 cache. Table sums are formed on the fly; they are never stored with the slice.

use super::multiply::{Factors, Sum};
use super::plan::Plan;
use super::prefetch::{PrefetchQueue, Region};
use super::selections::{SelectionOperand, Selections};
use super::strassen::{CHAINS, PRODUCT_COUNT, Part, Product, TABLE_BUFFER_COUNT, TableOperand};
use super::sums::StripeSums;
use super::{Simd, TILE_VECTOR_COUNT, build_array};
use crate::layout::{LEAF_GROUP_COUNT, STRIPE_WIDTH, Word};

/// Words in one stripe of a leaf's rows.
const STRIPE_WORD_COUNT: usize = LEAF_GROUP_COUNT * STRIPE_WIDTH;

/// The row product of one block of keys.
pub(super) struct RowProduct<'a, S: Simd> {
    plan: Plan,
    /// `[stripe of a part][buffer]`.
    table_sums: &'a mut [S::Vector],
    /// One for each product of a chain.
    operand_buffers: [Vec<S::Operand>; 2],
}

impl<'a, S: Simd> RowProduct<'a, S> {
    /// Returns the length of the `storage` of [`RowProduct::new`].
    pub fn get_storage_length(plan: Plan) -> usize {
        let group_count = plan.get_part_group_count(plan.tile_leaf_count);
        plan.panel_stripe_count / 2 * TABLE_BUFFER_COUNT * S::get_stripe_length(group_count)
    }

    pub fn new(plan: Plan, storage: &'a mut [S::Vector]) -> Self {
        Self { plan, table_sums: storage, operand_buffers: Default::default() }
    }

    /// Adds the product of `selections` and `tile` to `sums`, which is `[stripe][key vector]`.
    #[inline(always)]
    pub fn add_tile(&mut self, simd: S, tile: &Tile, selections: &Selections<S>, sums: &mut [StripeSums<S>]) {
        let Plan { panel_count, panel_stripe_count, .. } = self.plan;
        let (panel_length, mut regions) = (sums.len() / panel_count, Vec::new());
        for index in 0..panel_count {
            let next_index = (index + 1) % panel_count;
            let next_sums = &sums[next_index * panel_length..][..panel_length];
            regions.clear();
            tile.list_regions(&tile.get_panel(0, next_index * panel_stripe_count), next_index == 0, &mut regions);
            regions.push((next_sums.as_ptr().cast(), size_of_val(next_sums)));
            let (panel, sums) = (tile.get_panel(0, index * panel_stripe_count), &mut sums[index * panel_length..]);
            self.add_panel(simd, &panel, selections, sums, &regions, None);
        }
    }

    /// As [`RowProduct::add_tile`] for one panel. Meanwhile it prefetches `regions`, and forms `next_panel`.
    #[inline(always)]
    pub fn add_panel<'b>(
        &mut self,
        simd: S,
        panel: &Panel,
        selections: &Selections<S>,
        sums: &'b mut [StripeSums<S>],
        regions: &'b [Region],
        next_panel: Option<PanelSum<'b, S>>,
    ) {
        let plan = self.plan;
        let part_stripe_count = if plan.pair_count > 0 { plan.panel_stripe_count / 2 } else { 0 };
        let plain_step_count =
            if plan.plain_vector_count > 0 { plan.group_part_count() * plan.panel_stripe_count } else { 0 };
        let call_count = PRODUCT_COUNT * part_stripe_count * plan.pair_count.div_ceil(TILE_VECTOR_COUNT)
            + plain_step_count * plan.plain_vector_count.div_ceil(TILE_VECTOR_COUNT);
        let mut target =
            Target { sums, prefetches: PrefetchQueue::new(regions, call_count, panel.group_count), next_panel };
        if S::HAS_LARGE_OPERANDS {
            // The lookup tables of two products exceed the L1 cache, so each runs alone and is added to all its outputs.
            for chain in CHAINS {
                for (index, product) in chain.chunks(1).enumerate() {
                    let later_output = chain.get(index + 1).map(|later| later.output);
                    for stripe in 0..part_stripe_count {
                        self.add_chain(simd, (product, later_output), panel, stripe, selections, &mut target);
                    }
                }
            }
        } else {
            // With constant chains, the compiler resolves their operands.
            build_array!(4, |index| for stripe in 0..part_stripe_count {
                self.add_chain(simd, (CHAINS[index], None), panel, stripe, selections, &mut target);
            });
        }
        for step in 0..plain_step_count {
            let (group_part, stripe) = (step / plan.panel_stripe_count, step % plan.panel_stripe_count);
            let product = StripeProduct {
                selections: selections.get_plain(group_part * panel.group_count),
                operands: simd.prepare_operands(panel.get_words(group_part, stripe), &mut self.operand_buffers[0]),
                output: stripe * plan.vector_count() + 2 * plan.pair_count,
                second_output: None,
                output_stride: 1,
                table_sum: None,
            };
            target.add_products(simd, &mut [Some(product), None], plan.plain_vector_count);
        }
        while let Some(sum) = target.take_panel_sum() {
            sum.write_target(simd);
        }
    }

    /// Multiplies all pairs of key vectors by `stripe` of both parts of `panel`.
    #[inline(always)]
    fn add_chain(
        &mut self,
        simd: S,
        (chain, second_output): (&[Product], Option<Part>),
        panel: &Panel,
        stripe: usize,
        selections: &Selections<S>,
        target: &mut Target<S>,
    ) {
        let plan = self.plan;
        let get_stripe = |stripe_part: usize| stripe + stripe_part * plan.panel_stripe_count / 2;
        let get_output = |(key_part, stripe_part): Part| get_stripe(stripe_part) * plan.vector_count() + key_part;
        let length = S::get_stripe_length(panel.group_count);
        let mut buffers = &mut self.table_sums[stripe * TABLE_BUFFER_COUNT * length..];
        let (mut old_sums, mut new_sums) = ([&[][..]; TABLE_BUFFER_COUNT], [None, None]);
        build_array!([0 1 2], |index| {
            let buffer = buffers.split_off_mut(..length).expect("the storage has every buffer");
            let is_target = |product: &Product| matches!(product.table_sum, Some((buffer, _)) if buffer == index);
            match chain {
                [first, ..] if is_target(first) => new_sums[0] = Some(buffer),
                [_, second] if is_target(second) => new_sums[1] = Some(buffer),
                _ => old_sums[index] = S::as_words(buffer),
            }
        });
        let get_words = |operand| match operand {
            TableOperand::Part((group_part, stripe_part)) => panel.get_words(group_part, get_stripe(stripe_part)),
            TableOperand::Buffer(index) => old_sums[index],
        };
        let mut operand_buffers = self.operand_buffers.iter_mut();
        let mut products = build_array!([0 1], |index| if let Some((product, buffer)) = chain.get(index).zip(operand_buffers.next()) {

            let table_sum = product.table_sum.zip(new_sums[index].take());
            Some(StripeProduct {
                selections: selections.get_sums(product.selection),
                operands: simd.prepare_operands(get_words(product.table), buffer),
                output: get_output(product.output), second_output: second_output.map(get_output),
                output_stride: 2,
                table_sum: table_sum.map(|((_, terms), buffer)| Sum::new(|term| get_words(terms[term]), buffer)),
            })
        } else { None });
        target.add_products(simd, &mut products, plan.pair_count);
    }
}

/// The leaves that are multiplied together.
pub(super) struct Tile<'a> {
    plan: Plan,
    /// The words of each leaf. Their number is a power of two up to `plan.tile_leaf_count`.
    leaves: &'a [&'a [Word]],
    /// Groups in each part.
    pub group_count: usize,
}

/// Consecutive stripes of one or two parts of the groups.
pub(super) struct Panel<'a> {
    /// The words of each part from its first stripe on.
    pub parts: [&'a [Word]; 2],
    pub stripe_stride: usize,
    pub group_count: usize,
}

/// The sum of two panels, of which the first `index` stripes are formed.
pub(super) struct PanelSum<'a, S: Simd> {
    pub terms: [Panel<'a>; 2],
    /// The other stripes: `[stripe][part of the groups][group]`.
    pub target: &'a mut [S::Vector],
    pub index: usize,
}

impl<'a> Tile<'a> {
    #[inline(always)]
    pub fn new(plan: Plan, leaves: &'a [&'a [Word]]) -> Self {
        Self { plan, leaves, group_count: plan.get_part_group_count(leaves.len()) }
    }

    /// Returns the panel of `first_part` of the groups and of the next part, from `stripe` on.
    #[inline(always)]
    pub fn get_panel(&self, first_part: usize, stripe: usize) -> Panel<'a> {
        let parts = build_array!([0 1], |index| {
            let group = (first_part + index) * self.group_count;
            let start = stripe * STRIPE_WORD_COUNT + group % LEAF_GROUP_COUNT * STRIPE_WIDTH;
            self.leaves.get(group / LEAF_GROUP_COUNT).map_or(&[][..], |leaf| &leaf[start..])
        });
        Panel { parts, stripe_stride: STRIPE_WORD_COUNT, group_count: self.group_count }
    }

    /// Appends the memory of `panel` to `regions`, in this tile or in the next, which usually has the next leaves.
    #[inline(always)]
    pub fn list_regions(&self, panel: &Panel, is_next_tile: bool, regions: &mut Vec<Region>) {
        let offset = if is_next_tile { self.leaves.len() * self.leaves[0].len() } else { 0 };
        let size = self.plan.panel_stripe_count * STRIPE_WORD_COUNT * size_of::<Word>();
        let leaf_count = (2 * self.group_count).div_ceil(LEAF_GROUP_COUNT).min(self.leaves.len());
        for part in &panel.parts[..leaf_count] {
            regions.push((part.as_ptr().wrapping_add(offset).cast(), size));
        }
    }
}

impl<'a> Panel<'a> {
    #[inline(always)]
    pub fn get_words(&self, part: usize, stripe: usize) -> &'a [Word] {
        &self.parts[part][stripe * self.stripe_stride..][..self.group_count * STRIPE_WIDTH]
    }
}

/// The product of many selections and one stripe, or one sum of stripes.
struct StripeProduct<'a, S: Simd> {
    selections: SelectionOperand<'a, S>,
    operands: &'a [S::Operand],
    /// The index of the sums of the first selection, and the distance to those of the next.
    output: usize,
    output_stride: usize,
    /// Other sums to which the product is added, if the operands are lookup tables.
    second_output: Option<usize>,
    /// A table sum that has not been formed yet.
    table_sum: Option<Sum<'a, S, 2>>,
}

/// One or two products. The second continues in the registers of the first.
type Chain<'a, S> = [Option<StripeProduct<'a, S>>; 2];

/// What the innermost loop writes and prefetches.
struct Target<'a, S: Simd> {
    sums: &'a mut [StripeSums<S>],
    prefetches: PrefetchQueue<'a>,
    next_panel: Option<PanelSum<'a, S>>,
}

impl<'a, S: Simd> Target<'a, S> {
    /// Returns the sum for the next stripe of the next panel.
    #[inline(always)]
    fn take_panel_sum(&mut self) -> Option<Sum<'a, S, 2>> {
        let PanelSum { terms, target, index } = self.next_panel.as_mut()?;
        let target = target.split_off_mut(..S::get_stripe_length(terms[0].group_count))?;
        let index = std::mem::replace(index, *index + 1);
        Some(Sum::new(|term| terms[term].get_words(index % 2, index / 2), target))
    }

    #[inline(always)]
    fn add_products(&mut self, simd: S, chain: &mut Chain<S>, selection_count: usize) {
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
            self.multiply_columns::<VECTORS, 0, 4>(simd, chain, first);
            self.multiply_columns::<VECTORS, 4, STRIPE_WIDTH>(simd, chain, first);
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
