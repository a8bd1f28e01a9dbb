//! Expands a [`CellPatch`] into the XOR patches of slices with whole rows.

use blindlist_table::{CellPatch, LEAF_ROWS, Node, StripeReader};

use crate::encode::PatchBuilder;
use crate::layout::TOP_LEVEL;
use crate::{Overlay, Slice, SliceSpec};

/// A leaf's level of nodes is unpacked whole if at least one in this many is needed. Rows are faster one by one.
const DENSE_NODE_DIVISOR: usize = 8;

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
    /// Call it for the partitions of each stripe in order. `partitions` are all those of that stripe before the change.
    /// The result is `None` if the nodes that it reads contradict the rows.
    pub fn expand_slice(
        &mut self,
        spec: &SliceSpec,
        partitions: &[PatchedSlice<'_>],
        patch: &mut Vec<u8>,
    ) -> Option<Node> {
        let coding = spec.coding();
        assert_eq!(coding.shard_count(), 1, "a cell patch needs slices with whole rows");
        if spec.leaves().start == 0 {
            let leaf_ends = (0..coding.range_count()).map(|range| coding.get_slice_spec(range).leaves().end).collect();
            let mut reader = PartitionReader { partitions, leaf_ends, leaf_values: Vec::new() };
            self.builder.clear_entries();
            let add_entry = |level, index, difference: &[u8]| self.builder.add_entry(level, index, difference);
            self.root = self.patch.expand_subtable(coding.stripe(), spec.subtable(), &mut reader, add_entry);
        }
        self.root.inspect(|_| self.builder.write_patch(spec, patch))
    }
}

/// A slice with the overlays that make another version of it.
pub struct PatchedSlice<'a> {
    /// The base.
    pub slice: &'a Slice,
    /// The differences from the base.
    pub overlays: Vec<&'a Overlay>,
}

impl PatchedSlice<'_> {
    /// As [`Slice::read_values`].
    pub fn read_values(&self, level: u32, first_index: usize, values: &mut [u8]) {
        self.slice.read_values(level, first_index, values);
        self.overlays.iter().for_each(|overlay| _ = overlay.xor_values(level, first_index, values));
    }

    fn read_value(&self, level: u32, index: u32, offset: usize, value: &mut [u8]) {
        self.slice.read_value(level, index as usize, offset, value);
        self.overlays.iter().for_each(|overlay| overlay.xor_value(level, index as usize, offset, value));
    }
}

/// Reads a stripe from its partitions.
struct PartitionReader<'a> {
    partitions: &'a [PatchedSlice<'a>],
    /// The end of the leaves of each range of a sub-table.
    leaf_ends: Vec<usize>,
    leaf_values: Vec<u8>,
}

impl<'a> PartitionReader<'a> {
    fn find_partition(&self, subtable: usize, leaf: usize) -> &'a PatchedSlice<'a> {
        &self.partitions[subtable * self.leaf_ends.len() + self.leaf_ends.partition_point(|&end| end <= leaf)]
    }
}

impl StripeReader for PartitionReader<'_> {
    fn gather_values(&mut self, subtable: usize, level: u32, indices: &[u32], values: &mut [u8]) {
        // A slice has all ancestors of its rows, so the one with a node's first leaf has the node.
        let get_leaf = |index: u32| ((index as usize) << level) / LEAF_ROWS;
        let (width, leaf_value_count) = (values.len() / indices.len(), LEAF_ROWS >> level);
        let mut values = values.chunks_mut(width);
        for indices in indices.chunk_by(|&left, &right| get_leaf(left) == get_leaf(right)) {
            let (partition, pairs) =
                (self.find_partition(subtable, get_leaf(indices[0])), indices.iter().zip(&mut values));
            if !(1..TOP_LEVEL).contains(&level) || indices.len() * DENSE_NODE_DIVISOR < leaf_value_count {
                pairs.for_each(|(&index, value)| partition.read_value(level, index, 0, value));
                continue;
            }
            let first_index = get_leaf(indices[0]) * leaf_value_count;
            self.leaf_values.resize(self.leaf_values.len().max(leaf_value_count * width), 0);
            partition.read_values(level, first_index, &mut self.leaf_values[..leaf_value_count * width]);
            for (&index, value) in pairs {
                value.copy_from_slice(&self.leaf_values[(index as usize - first_index) * width..][..width]);
            }
        }
    }

    fn read_cell(&self, subtable: usize, index: u32, column: usize, cell: &mut [u8]) {
        self.find_partition(subtable, index as usize / LEAF_ROWS).read_value(0, index, column * cell.len(), cell);
    }
}
