//! The product of selection vectors and table rows, by Strassen's algorithm if the [`Plan`] has pairs of key vectors.
//!
//! A tile is multiplied panel by panel. A panel is a few stripes, which are read from memory once and serve all
//! products while they are in the L2 cache. Table sums are formed on the fly; they are never stored with the slice.

use super::chain::{StripeProduct, Target};
use super::multiply::Sum;
use super::plan::Plan;
use super::prefetch::{PrefetchQueue, Region};
use super::selections::Selections;
use super::strassen::{CHAINS, PRODUCT_COUNT, Part, Product, TABLE_BUFFER_COUNT, TableOperand};
use super::sums::StripeSums;
use super::tile::{Panel, PanelSum, Tile};
use super::{Simd, TILE_VECTOR_COUNT, build_array};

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
        let mut products = build_array!([0 1], |index| match chain.get(index).zip(operand_buffers.next()) {
            Some((product, buffer)) => Some(StripeProduct {
                selections: selections.get_sums(product.selection),
                operands: simd.prepare_operands(get_words(product.table), buffer),
                output: get_output(product.output),
                output_stride: 2,
                second_output: second_output.map(get_output),
                table_sum: (product.table_sum.zip(new_sums[index].take()))
                    .map(|((_, terms), buffer)| Sum::new(|term| get_words(terms[term]), buffer)),
            }),
            None => None,
        });
        target.add_products(simd, &mut products, plan.pair_count);
    }
}
