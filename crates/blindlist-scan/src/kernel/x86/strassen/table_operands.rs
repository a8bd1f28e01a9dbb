//! Forms the table operands of the next panel, a group at a time, while the current panel is multiplied.
//!
//! Beside a busy sibling thread, 100 scalar instructions per group cost 9% of a scan. Strides are therefore constants
//! where possible, and the bounds are checked once for each panel.

use std::marker::PhantomData;

use super::Part;
use super::operand_sums::{PRODUCT_COUNT, sum_table};
use crate::kernel::x86::plan::Plan;
use crate::kernel::x86::prefetch::prefetch_line;
use crate::kernel::x86::{Simd, build_array};
use crate::layout::{LEAF_GROUP_COUNT, STRIPE_WIDTH, Word};

/// Groups between the one that is read and the one that is prefetched. Fewer do not cover the latency of busy memory.
const PREFETCH_DISTANCE: usize = 8;

/// One group of a stripe, which is a cache line.
type Group = [Word; STRIPE_WIDTH];

/// The one or two parts of a tile whose sum is the table of an outer product.
pub(super) struct TableTerms<'a> {
    /// `[term][half of the groups]`: `2 * panel_count` runs of `group_count` groups, [`LEAF_GROUP_COUNT`] apart.
    halves: [[&'a [Group]; 2]; 2],
    has_second_term: bool,
    panel_count: usize,
    group_count: usize,
}

impl<'a> TableTerms<'a> {
    pub fn new(plan: Plan, leaves: &[&'a [Word]], parts: &[Part]) -> Self {
        let (panel_count, group_count) = (plan.panel_count, plan.get_part_group_count(leaves.len()));
        let halves = [parts[0], parts[parts.len() - 1]].map(|(groups, stripes)| {
            std::array::from_fn(|half| {
                let (group, stripe) = ((2 * groups + half) * group_count, 2 * stripes * panel_count);
                &leaves[group / LEAF_GROUP_COUNT].as_chunks().0[stripe * LEAF_GROUP_COUNT + group % LEAF_GROUP_COUNT..]
            })
        });
        Self { halves, has_second_term: parts.len() > 1, panel_count, group_count }
    }

    /// Returns the writer of the operands of `panel` to `target`, which is `[product][LEAF_GROUP_COUNT]`.
    #[inline(always)]
    pub fn create_writer<S: Simd>(&self, panel: usize, target: &'a mut [S::Vector]) -> OperandWriter<'a> {
        let (start, stripe_distance) = (panel * LEAF_GROUP_COUNT, self.panel_count * LEAF_GROUP_COUNT);
        let sources = build_array!(4, |index| self.halves[index / 2][index % 2][start..]
            [..stripe_distance + self.group_count]
            .as_ptr());
        // Then the next panel does not continue this one in memory, and the prefetches of `write_groups` miss its start.
        if self.group_count < LEAF_GROUP_COUNT {
            for group in (0..PREFETCH_DISTANCE).flat_map(|group| [group, stripe_distance + group]) {
                build_array!(4, |index| prefetch_line(sources[index].wrapping_add(LEAF_GROUP_COUNT + group).cast()));
            }
        }
        assert!(self.group_count <= LEAF_GROUP_COUNT);
        OperandWriter {
            sources,
            has_second_term: self.has_second_term,
            offsets: [0, stripe_distance * size_of::<Group>()],
            size: self.group_count * size_of::<Group>(),
            target: target[..PRODUCT_COUNT * LEAF_GROUP_COUNT * S::GROUP_LENGTH].as_mut_ptr().cast(),
            lifetime: PhantomData,
        }
    }
}

/// The progress of forming one panel's operands. The default writes nothing.
#[derive(Default)]
pub(super) struct OperandWriter<'a> {
    /// `[term][half of the groups]`.
    sources: [*const Group; 4],
    has_second_term: bool,
    /// The byte offsets from a source to the next group of each of the panel's two stripes.
    offsets: [usize; 2],
    /// The value of `offsets[0]` after the last group.
    size: usize,
    target: *mut Group,
    lifetime: PhantomData<&'a mut Group>,
}

impl OperandWriter<'_> {
    /// Writes the next `group_count` groups, or all that are left.
    #[inline(always)]
    pub fn write_groups<S: Simd>(&mut self, simd: S, group_count: usize) {
        for _ in 0..group_count {
            if self.offsets[0] == self.size {
                break;
            }
            for vector in 0..S::GROUP_LENGTH {
                let load_vector = |index: usize| {
                    let group = self.sources[index / 2].wrapping_byte_add(self.offsets[index % 2]);
                    if vector == 0 {
                        prefetch_line(group.wrapping_add(PREFETCH_DISTANCE).cast());
                    }
                    // SAFETY: `create_writer` sliced each source to `size` bytes after the second offset, a group has
                    // `S::GROUP_LENGTH` vectors, and every bit pattern is a valid vector.
                    unsafe { group.cast::<S::Vector>().add(vector).read_unaligned() }
                };
                let mut quarters = build_array!(4, |index| load_vector(index));
                if self.has_second_term {
                    quarters = build_array!(4, |index| simd.xor(quarters[index], load_vector(4 + index)));
                }
                let operands = sum_table(simd, quarters);
                build_array!(7, |product| {
                    let group = self.target.wrapping_byte_add(self.offsets[0]).wrapping_add(product * LEAF_GROUP_COUNT);
                    // SAFETY: `create_writer` borrowed `LEAF_GROUP_COUNT` groups for each product, and `size` is no more.
                    unsafe { group.cast::<S::Vector>().add(vector).write_unaligned(operands[product]) };
                });
            }
            self.offsets = build_array!([0 1], |index| self.offsets[index] + size_of::<Group>());
        }
    }
}
