//! The product of selection vectors and table rows by the definition, for too few keys for [`super::strassen`].

use super::multiply::Multiplication;
use super::plan::Plan;
use super::prefetch::{LookaheadPrefetch, Prefetch, PrefetchQueue, get_region};
use super::sums::StripeSums;
use super::{Simd, TILE_VECTOR_COUNT};
use crate::layout::{LEAF_GROUP_COUNT, STRIPE_WIDTH, Word};

/// Words in one stripe of a leaf's rows.
const STRIPE_WORD_COUNT: usize = LEAF_GROUP_COUNT * STRIPE_WIDTH;

/// Adds the product of `selections`, which is `[key vector][group][digit]`, and `leaf` to `sums`, which is
/// `[stripe][key vector]`. Each panel prefetches the words and the sums of the next.
#[inline(always)]
pub(super) fn multiply_leaf<S: Simd>(
    simd: S,
    plan: Plan,
    leaf: &[Word],
    selections: &[S::Vector],
    sums: &mut [StripeSums<S>],
    operand_buffer: &mut Vec<S::Operand>,
    lookahead: &mut LookaheadPrefetch,
) {
    let Plan { vector_count, panel_count, panel_stripe_count, .. } = plan;
    let (sum_count, word_count) = (panel_stripe_count * vector_count, panel_stripe_count * STRIPE_WORD_COUNT);
    let call_count = panel_stripe_count * vector_count.div_ceil(TILE_VECTOR_COUNT);
    lookahead.set_call_count(panel_count * call_count);
    for panel in 0..panel_count {
        let next_sums = &sums[(panel + 1) % panel_count * sum_count..][..sum_count];
        let next_offset = if panel + 1 < panel_count { (panel + 1) * word_count } else { leaf.len() };
        let regions = [(leaf[next_offset..].as_ptr().cast(), word_count * size_of::<Word>()), get_region(next_sums)];
        let mut prefetches = PrefetchQueue::new(&regions, call_count, LEAF_GROUP_COUNT);
        for stripe in panel * panel_stripe_count..(panel + 1) * panel_stripe_count {
            let operands =
                simd.prepare_operands(&leaf[stripe * STRIPE_WORD_COUNT..][..STRIPE_WORD_COUNT], operand_buffer);
            let tiles = sums[stripe * vector_count..][..vector_count].chunks_mut(TILE_VECTOR_COUNT);
            for (sums, selections) in tiles.zip(selections.chunks(TILE_VECTOR_COUNT * S::SELECTION_LENGTH)) {
                lookahead.fetch_next();
                multiply_tile(simd, selections, operands, sums, prefetches.take_call());
            }
        }
    }
}

#[inline(always)]
fn multiply_tile<S: Simd>(
    simd: S,
    selections: &[S::Vector],
    operands: &[S::Operand],
    sums: &mut [StripeSums<S>],
    prefetch: Prefetch,
) {
    if let [first, second] = sums {
        let selections = selections.split_at(S::SELECTION_LENGTH).into();
        Multiplication { selections, operands, sums: [first, second] }
            .compute_stripe::<STRIPE_WIDTH>(simd, Some(prefetch));
    } else {
        Multiplication { selections: [selections], operands, sums: [&mut sums[0]] }
            .compute_stripe::<STRIPE_WIDTH>(simd, Some(prefetch));
    }
}
