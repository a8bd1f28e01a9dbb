//! Multiplies by the definition, right after the expansion, while the selection vectors are in the L1 cache.

use std::ops::Range;

use super::multiply::Multiplication;
use super::overlay_keys::OverlayKeys;
use super::prefetch::Prefetch;
use super::sums::Sums;
use super::{Simd, TILE_VECTOR_COUNT};
use crate::layout::{LEAF_GROUP_COUNT, Layout, STRIPE_WIDTH, Segment, TOP_LEVEL, Word};
use crate::{Overlay, xor_into};

/// The words of a [`Tail`].
enum TailSource<'a> {
    /// The leaf's own, with the dense nodes of these overlays added.
    Leaf(Vec<&'a Overlay>),
    /// Only the dense nodes of an overlay.
    Nodes(&'a Overlay),
}

impl PartialEq for TailSource<'_> {
    fn eq(&self, other: &Self) -> bool {
        let get_address = |overlay: &&Overlay| std::ptr::from_ref(*overlay).addr();
        match (self, other) {
            (Self::Leaf(first), Self::Leaf(second)) => first.iter().map(get_address).eq(second.iter().map(get_address)),
            (Self::Nodes(first), Self::Nodes(second)) => get_address(first) == get_address(second),
            _ => false,
        }
    }
}

/// The different tails that a leaf has for the keys of one block.
pub(super) struct TailList<'a, S: Simd> {
    sources: Vec<TailSource<'a>>,
    dense_overlays: Vec<&'a Overlay>,
    /// For each key vector, the element of `sources` that all its keys use.
    shared_indices: Vec<usize>,
    /// For each key vector, the elements of `sources` that only some of its keys use, with the masks of those keys.
    masked_indices: Vec<Vec<(usize, S::Vector)>>,
}

impl<'a, S: Simd> TailList<'a, S> {
    pub fn new(vector_count: usize, overlay_keys: &[OverlayKeys<'a, S>]) -> Self {
        let mut sources = Vec::new();
        let mut intern_source = |source| {
            sources.iter().position(|other| *other == source).unwrap_or_else(|| {
                sources.push(source);
                sources.len() - 1
            })
        };
        let (mut shared_indices, mut masked_indices) = (Vec::new(), vec![Vec::new(); vector_count]);
        for (vector, masked_indices) in masked_indices.iter_mut().enumerate() {
            let mut overlays = Vec::new();
            for keys in
                overlay_keys.iter().filter(|keys| keys.overlay.has_dense_nodes() && keys.vectors.contains(&vector))
            {
                match keys.masks[vector - keys.vectors.start] {
                    None => overlays.push(keys.overlay),
                    Some(mask) => masked_indices.push((intern_source(TailSource::Nodes(keys.overlay)), mask)),
                }
            }
            shared_indices.push(intern_source(TailSource::Leaf(overlays)));
        }
        let dense_overlays = overlay_keys.iter().map(|keys| keys.overlay).filter(|overlay| overlay.has_dense_nodes());
        Self { sources, dense_overlays: dense_overlays.collect(), shared_indices, masked_indices }
    }

    pub fn count_tails(&self) -> usize {
        self.sources.len()
    }

    /// Returns the memory for the tails of one leaf.
    pub fn create_buffers(&self) -> TailBuffers<S> {
        TailBuffers { rows: Vec::new(), top: Vec::new(), nodes: vec![Default::default(); self.sources.len()] }
    }

    /// Returns the nodes of `leaf` in each dense overlay.
    pub fn iter_dense_nodes(&self, leaf: usize) -> impl Iterator<Item = &[Word]> {
        self.dense_overlays.iter().map(move |overlay| overlay.get_nodes(leaf))
    }

    /// Appends the tails of `leaf`, which has `words`, to `tails`.
    #[inline(always)]
    pub fn create_tails<'b>(
        &'b self,
        simd: S,
        (layout, first_column): (&'b Layout, usize),
        (leaf, words): (usize, &'b [Word]),
        buffers: &'b mut TailBuffers<S>,
        tails: &mut Vec<Tail<'b, S>>,
    ) {
        let nodes = layout.inner_node_words();
        let segments = &layout.segments[..TOP_LEVEL as usize + usize::from(!layout.is_wide())];
        let rows = simd.prepare_operands(&words[first_column * LEAF_GROUP_COUNT..nodes.start], &mut buffers.rows);
        let top = simd.prepare_operands(if layout.is_wide() { &[] } else { &words[nodes.end..] }, &mut buffers.top);
        for (source, (patched_words, operands)) in self.sources.iter().zip(&mut buffers.nodes) {
            let (segments, words) = match source {
                TailSource::Nodes(overlay) => (&segments[1..TOP_LEVEL as usize], overlay.get_nodes(leaf)),
                TailSource::Leaf(overlays) if overlays.is_empty() => (segments, &words[nodes.clone()]),
                TailSource::Leaf(overlays) => {
                    // In one loop, the cache misses of both terms overlap.
                    patched_words.resize(nodes.len(), Word::default());
                    let terms =
                        words[nodes.clone()].as_flattened().iter().zip(overlays[0].get_nodes(leaf).as_flattened());
                    for (sum, (own, difference)) in patched_words.as_flattened_mut().iter_mut().zip(terms) {
                        *sum = own ^ difference;
                    }
                    for overlay in &overlays[1..] {
                        xor_into(patched_words.as_flattened_mut(), overlay.get_nodes(leaf).as_flattened());
                    }
                    (segments, &patched_words[..])
                }
            };
            tails.push(Tail { segments, first_column, rows, nodes: simd.prepare_operands(words, operands), top });
        }
    }

    /// Adds the products of a leaf's `tails` and the expansions of up to [`TILE_VECTOR_COUNT`] key `vectors` to `sums`.
    #[inline(always)]
    pub fn multiply_tails(
        &self,
        simd: S,
        tails: &[Tail<S>],
        vectors: Range<usize>,
        [selections, folded]: [[&[S::Vector]; TILE_VECTOR_COUNT]; 2],
        sums: &mut Sums<S>,
        prefetch: &mut Prefetch,
    ) {
        match self.shared_indices[vectors.clone()] {
            [first, second] if first == second => {
                tails[first].multiply(simd, selections, folded, sums.get_tails_mut(vectors.start), prefetch);
            }
            ref indices => {
                for (position, &index) in indices.iter().enumerate() {
                    let sums = sums.get_tails_mut(vectors.start + position);
                    tails[index].multiply(simd, [selections[position]], [folded[position]], sums, prefetch);
                }
            }
        }
        for (vector, folded) in vectors.zip(folded) {
            for &(index, mask) in &self.masked_indices[vector] {
                let mut masked = Vec::with_capacity(folded.len());
                for &digits in folded {
                    masked.push(simd.and(digits, mask));
                }
                tails[index].multiply(simd, [&[]], [&masked], sums.get_tails_mut(vector), &mut prefetch.clone());
            }
        }
    }
}

/// The memory of the tails of one leaf. Only backends that convert the words use the operands.
pub(super) struct TailBuffers<S: Simd> {
    rows: Vec<S::Operand>,
    top: Vec<S::Operand>,
    /// For each tail, the sum of the leaf's and the overlays' nodes, and its operands.
    nodes: Vec<(Vec<Word>, Vec<S::Operand>)>,
}

/// The words of a leaf that the row product leaves out: the rows from `first_column` on, and the Merkle nodes.
/// The top segment of wide rows is left to the band products.
pub(super) struct Tail<'a, S: Simd> {
    segments: &'a [Segment],
    first_column: usize,
    rows: &'a [S::Operand],
    /// The levels between the rows and the top.
    nodes: &'a [S::Operand],
    top: &'a [S::Operand],
}

impl<S: Simd> Tail<'_, S> {
    /// Adds the products of `selections` and `folded` to `sums`, which have the columns from `first_column` on.
    #[inline(always)]
    fn multiply<const VECTORS: usize>(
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
                let mut operands = self.rows;
                for segment in self.segments {
                    match segment.level {
                        1 => operands = self.nodes,
                        TOP_LEVEL => operands = self.top,
                        _ => {}
                    }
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
