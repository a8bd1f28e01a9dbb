//! The hashes of a whole Merkle tree, and their updates.

use crate::batch_hash::hash_inputs;
use crate::buffer::Buffer;
use crate::encoding::xor_arrays;
use crate::geometry::{Geometry, LEAF_ROWS, Row, get_child_indices, get_parent_index};
use crate::merkle::{EMPTY_HASH, Node, TreeId};
use crate::parallel;
use crate::stripe::Stripe;

/// The change of one stored Merkle value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeDiff {
    /// The sub-table, 0 or 1.
    pub subtable: usize,
    /// The level, 1 to `depth`.
    pub level: u32,
    /// Index of the node in its level.
    pub index: u32,
    /// Old stored value XOR new stored value.
    pub difference: Node,
}

/// Returns the root of `subtable` of `stripe` that follows from some of its `rows`, with their indices, and their ancestors.
///
/// `get_stored_value` maps a level and an index to the XOR of that node's children. The result is `None` without rows,
/// and if a stored value contradicts the rows.
pub fn compute_root<'a>(
    geometry: Geometry,
    stripe: Stripe,
    subtable: usize,
    rows: impl Iterator<Item = (u32, &'a [u8])>,
    get_stored_value: impl Fn(u32, u32) -> Node,
) -> Option<Node> {
    let id = TreeId { stripe, subtable };
    let rows = Vec::from_iter(rows);
    let (mut indices, mut hashes) = (Vec::from_iter(rows.iter().map(|row| row.0)), vec![EMPTY_HASH; rows.len()]);
    hash_inputs((id, 0), stripe.row_size(), &mut hashes, |position, input| {
        input.copy_from_slice(rows[position].1);
        rows[position].0
    });
    for level in 1..=geometry.depth() {
        let mut children = Vec::from_iter(indices.iter().map(|&index| get_parent_index(level, index)).zip(&hashes));
        // The children of a leaf's level form two ascending runs, which a stable sort merges.
        children.sort_by_key(|child| child.0);
        let (mut pairs, mut parent_indices) = (Vec::with_capacity(children.len()), Vec::with_capacity(children.len()));
        for family in children.chunk_by(|left, right| left.0.0 == right.0.0) {
            let ((index, is_right), &hash) = family[0];
            let sibling = xor_arrays(&hash, &get_stored_value(level, index));
            if family.get(1).is_some_and(|right| *right.1 != sibling) {
                return None;
            }
            pairs.push(if is_right { [sibling, hash] } else { [hash, sibling] });
            parent_indices.push(index);
        }
        indices = parent_indices;
        hashes.truncate(indices.len());
        hash_pairs((id, level), &mut hashes, |position| (indices[position], pairs[position]));
    }
    hashes.first().copied()
}

/// The hashes of all nodes of one sub-table.
#[derive(Clone)]
pub(crate) struct MerkleTree {
    pub(crate) id: TreeId,
    /// Level 0 holds the row hashes; the last level holds the root.
    levels: Vec<Buffer<Node>>,
}

impl MerkleTree {
    /// Returns the tree of an empty sub-table.
    pub(crate) fn new(geometry: Geometry, id: TreeId) -> Self {
        let create_level = |level| Buffer::new_zeroed(geometry.get_node_count(level) as usize);
        Self { id, levels: (0..=geometry.depth()).map(create_level).collect() }
    }

    /// Computes every hash from the sub-table's `rows`.
    pub(crate) fn hash_all_rows(&mut self, rows: &[Row]) {
        let id = self.id;
        fill_chunks(&mut self.levels[0], |first, hashes| hash_rows(id, rows, hashes, |offset| (first + offset) as u32));
        for level in 1..self.levels.len() {
            let (lower_levels, upper_levels) = self.levels.split_at_mut(level);
            let children: &[Node] = &lower_levels[level - 1];
            fill_chunks(&mut upper_levels[0], |first, hashes| {
                hash_nodes((id, level as u32), children, hashes, |offset| (first + offset) as u32);
            });
        }
    }

    /// Rehashes the rows at `row_indices` and their ancestors. Returns the sorted changes of the stored values.
    pub(crate) fn rehash_rows(&mut self, rows: &[Row], row_indices: &[u32]) -> Vec<NodeDiff> {
        let id = self.id;
        let mut node_diffs = Vec::new();
        let mut indices = row_indices.to_vec();
        let mut hashes = vec![EMPTY_HASH; indices.len()];
        fill_chunks(&mut hashes, |first, hashes| hash_rows(id, rows, hashes, |offset| indices[first + offset]));
        for level in 1..self.levels.len() as u32 {
            let mut parents: Vec<u32> = indices.iter().map(|&index| get_parent_index(level, index).0).collect();
            parents.sort_unstable();
            parents.dedup();
            let old_values = parallel::map_items(&parents, |&index| self.get_stored_value(level, index));
            self.set_hashes(level - 1, &indices, &hashes);
            for (&index, old_value) in parents.iter().zip(&old_values) {
                let difference = xor_arrays(old_value, &self.get_stored_value(level, index));
                node_diffs.push(NodeDiff { subtable: id.subtable, level, index, difference });
            }
            let children: &[Node] = &self.levels[level as usize - 1];
            hashes.truncate(parents.len());
            fill_chunks(&mut hashes, |first, hashes| {
                hash_nodes((id, level), children, hashes, |offset| parents[first + offset])
            });
            indices = parents;
        }
        self.set_hashes(self.levels.len() as u32 - 1, &indices, &hashes);
        node_diffs
    }

    /// Returns whether the sub-table's `rows` at `indices` have the hashes that the tree holds.
    pub(crate) fn verify_rows(&self, rows: &[Row], indices: &[u32]) -> bool {
        let mut hashes = vec![EMPTY_HASH; indices.len()];
        hash_rows(self.id, rows, &mut hashes, |position| indices[position]);
        indices.iter().zip(&hashes).all(|(&index, hash)| self.levels[0][index as usize] == *hash)
    }

    /// Returns whether one of `part_count` equal parts of each level's nodes matches their children.
    pub(crate) fn verify_nodes(&self, part_index: usize, part_count: usize) -> bool {
        (1..).zip(self.levels.windows(2)).all(|(level, pair)| {
            let [start, end] = [part_index, part_index + 1].map(|index| pair[1].len() * index / part_count);
            let mut hashes = vec![EMPTY_HASH; end - start];
            hash_nodes((self.id, level), &pair[0], &mut hashes, |offset| (start + offset) as u32);
            hashes == pair[1][start..end]
        })
    }

    /// Returns the nodes of `level`, which wraps around.
    #[cfg(test)]
    pub(crate) fn get_level_bytes(&mut self, level: usize) -> &mut [u8] {
        let level_count = self.levels.len();
        self.levels[level % level_count].as_flattened_mut()
    }

    pub(crate) fn root(&self) -> Node {
        self.levels[self.levels.len() - 1][0]
    }

    /// Returns `left_hash XOR right_hash` of an internal node, or the row hash at `level` 0.
    pub(crate) fn get_stored_value(&self, level: u32, index: u32) -> Node {
        if level == 0 {
            return self.levels[0][index as usize];
        }
        let [left, right] = get_child_hashes(level, index, &self.levels[level as usize - 1]);
        xor_arrays(&left, &right)
    }

    fn set_hashes(&mut self, level: u32, indices: &[u32], hashes: &[Node]) {
        let nodes: &mut [Node] = &mut self.levels[level as usize];
        for (&index, hash) in indices.iter().zip(hashes) {
            nodes[index as usize] = *hash;
        }
    }
}

/// Calls `fill_chunk(position of the chunk's first hash, chunk)` for each chunk of `hashes`.
fn fill_chunks(hashes: &mut [Node], fill_chunk: impl Fn(usize, &mut [Node]) + Sync) {
    let is_parallel = parallel::is_large(hashes.len());
    parallel::map_chunks(hashes, LEAF_ROWS, is_parallel, fill_chunk);
}

fn get_child_hashes(level: u32, index: u32, children: &[Node]) -> [Node; 2] {
    get_child_indices(level, index).map(|child| children.get(child as usize).copied().unwrap_or(EMPTY_HASH))
}

/// Hashes the form that the whole `rows` have in the tree's stripe. `get_index` maps a position in `hashes` to its row.
fn hash_rows(id: TreeId, rows: &[Row], hashes: &mut [Node], get_index: impl Fn(usize) -> u32) {
    hash_inputs((id, 0), id.stripe.row_size(), hashes, |position, input| {
        let index = get_index(position);
        id.stripe.write_row(&rows[index as usize], input);
        index
    });
}

/// As [`hash_rows`], for the parents of `children`.
fn hash_nodes(level: (TreeId, u32), children: &[Node], hashes: &mut [Node], get_index: impl Fn(usize) -> u32) {
    hash_pairs(level, hashes, |position| {
        (get_index(position), get_child_hashes(level.1, get_index(position), children))
    });
}

/// `get_node` maps a position in `hashes` to the index of its node and the hashes of that one's children.
fn hash_pairs(level: (TreeId, u32), hashes: &mut [Node], get_node: impl Fn(usize) -> (u32, [Node; 2])) {
    hash_inputs(level, size_of::<[Node; 2]>(), hashes, |position, input| {
        let (index, pair) = get_node(position);
        input.copy_from_slice(pair.as_flattened());
        index
    });
}
