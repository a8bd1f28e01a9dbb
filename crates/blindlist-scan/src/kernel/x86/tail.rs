//! Multiplies by the definition, right after the expansion, while the selection vectors are in the L1 cache.

use super::Simd;
use super::multiply::Multiplication;
use super::prefetch::Prefetch;
use crate::layout::{LEAF_GROUP_COUNT, Layout, STRIPE_WIDTH, TOP_LEVEL, Word};
use crate::{Overlay, xor_into};

/// The memory of one [`Tail`].
pub(super) struct TailBuffer<S: Simd> {
    patched_words: Vec<Word>,
    /// For backends that convert the words.
    operands: Vec<S::Operand>,
}

impl<S: Simd> TailBuffer<S> {
    pub fn new() -> Self {
        Self { patched_words: Vec::new(), operands: Vec::new() }
    }

    /// Returns the tail of `leaf`, which has `words`, with the dense nodes of `overlay` added.
    #[inline(always)]
    pub fn create_tail<'a>(
        &'a mut self,
        simd: S,
        (layout, first_column): (&'a Layout, usize),
        (leaf, words): (usize, &'a [Word]),
        overlay: Option<&Overlay>,
    ) -> Tail<'a, S> {
        let (start, nodes) = (first_column * LEAF_GROUP_COUNT, layout.inner_node_words());
        let mut words = &words[start..if layout.is_wide() { nodes.end } else { layout.leaf_word_count }];
        if let Some(overlay) = overlay {
            words.clone_into(&mut self.patched_words);
            xor_into(
                self.patched_words[nodes.start - start..].as_flattened_mut(),
                overlay.get_nodes(leaf).as_flattened(),
            );
            words = &self.patched_words;
        }
        Tail { layout, first_column, operands: simd.prepare_operands(words, &mut self.operands) }
    }
}

/// The words of a leaf that the row product leaves out: the rows from `first_column` on, and the Merkle nodes.
/// The top segment of wide rows is left to the band products.
pub(super) struct Tail<'a, S: Simd> {
    layout: &'a Layout,
    first_column: usize,
    operands: &'a [S::Operand],
}

impl<S: Simd> Tail<'_, S> {
    /// Adds the products of `selections` and `folded` to `sums`, which have the columns from `first_column` on.
    #[inline(always)]
    pub fn multiply<const VECTORS: usize>(
        &self,
        simd: S,
        selections: [&[S::Vector]; VECTORS],
        folded: [&[S::Vector]; VECTORS],
        mut sums: [&mut [S::Vector]; VECTORS],
        prefetch: &mut Prefetch,
    ) {
        simd.run(
            #[inline(always)]
            || {
                let mut operands = self.operands;
                for segment in &self.layout.segments[..TOP_LEVEL as usize + usize::from(!self.layout.is_wide())] {
                    let group_count = segment.group_count();
                    let length = group_count * S::DIGIT_COUNT;
                    let (first_column, selections) = match segment.level {
                        0 => (self.first_column, selections),
                        _ => (0, std::array::from_fn(|vector| &folded[vector][length..2 * length])),
                    };
                    for column in (first_column..segment.stored_width).step_by(STRIPE_WIDTH) {
                        let width = STRIPE_WIDTH.min(segment.stored_width - column);
                        let operands = operands.split_off(..width * group_count).expect("stripes are consecutive");
                        // `array::map` is not inlined here, and would cost a call for each stripe.
                        let mut stripe_sums: [&mut [S::Vector]; VECTORS] = std::array::from_fn(|_| Default::default());
                        for (stripe_sums, sums) in stripe_sums.iter_mut().zip(&mut sums) {
                            *stripe_sums = &mut sums[segment.answer_offset + column - self.first_column..][..width];
                        }
                        Multiplication { selections, operands, sums: stripe_sums }
                            .compute_product(simd, prefetch.take_groups(group_count));
                    }
                }
            },
        );
    }
}
