//! Expands a [`CellPatch`] into the XOR patches of slices with whole rows.

use blindlist_table::{CellPatch, LEAF_ROWS, Node, StripeReader};

use crate::SliceSpec;
use crate::encode::PatchBuilder;

/// Derives the patches of all slices of a table in turn. It holds those of one sub-table of one stripe at a time.
pub struct PatchExpander<'a> {
    patch: CellPatch<'a>,
    builder: PatchBuilder,
    /// The new root of the sub-table that `builder` holds.
    root: Option<Node>,
}

impl<'a> PatchExpander<'a> {
    /// Returns an expander for the slices of the table that `patch` was decoded for.
    pub fn new(patch: CellPatch<'a>) -> Self {
        Self { patch, builder: PatchBuilder::default(), root: None }
    }

    /// Overwrites `patch` with what [`encode_slice_patch`](crate::encode_slice_patch) gives for `spec`, and returns the
    /// new root of its sub-table.
    ///
    /// Call it for the partitions of each stripe in order. `read_value(partition, level, index, offset, value)` is
    /// [`Slice::read_value`](crate::Slice::read_value) for any partition of that stripe before the change.
    /// The result is `None` if the nodes that it reads contradict the rows.
    pub fn expand_slice(
        &mut self,
        spec: &SliceSpec,
        patch: &mut Vec<u8>,
        read_value: impl Fn(usize, u32, usize, usize, &mut [u8]),
    ) -> Option<Node> {
        let coding = spec.coding();
        assert_eq!(coding.shard_count(), 1, "a cell patch needs slices with whole rows");
        if spec.leaves().start == 0 {
            let get_row_end = |range| coding.get_slice_spec(range).leaves().end * LEAF_ROWS;
            let reader = PartitionReader { row_ends: (0..coding.range_count()).map(get_row_end).collect(), read_value };
            self.builder.clear_entries();
            let add_entry = |level, index, difference: &[u8]| self.builder.add_entry(level, index, difference);
            self.root = self.patch.expand_subtable(coding.stripe(), spec.subtable(), &reader, add_entry);
        }
        self.root.inspect(|_| self.builder.write_patch(spec, patch))
    }
}

/// Reads a stripe from its partitions.
struct PartitionReader<F> {
    /// The end of the rows of each range of a sub-table.
    row_ends: Vec<usize>,
    read_value: F,
}

impl<F: Fn(usize, u32, usize, usize, &mut [u8])> StripeReader for PartitionReader<F> {
    fn read_value(&self, subtable: usize, level: u32, index: u32, offset: usize, value: &mut [u8]) {
        // A slice has all ancestors of its rows, so the one with the node's first leaf has the node.
        let range = self.row_ends.partition_point(|&end| end <= (index as usize) << level);
        (self.read_value)(subtable * self.row_ends.len() + range, level, index as usize, offset, value);
    }
}
