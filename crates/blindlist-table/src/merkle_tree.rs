//! The hashes of a whole Merkle tree, and their updates.

use crate::buffer::Buffer;
use crate::encoding::xor_arrays;
use crate::geometry::{Geometry, LEAF_ROWS, Row, get_child_indices, get_parent_index};
use crate::merkle::{EMPTY_HASH, Node, TreeId, hash_position};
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
    let mut hashes: Vec<(u32, Node)> = rows.map(|(index, row)| (index, hash_stripe_row(id, index, row))).collect();
    for level in 1..=geometry.depth() {
        hashes.sort_unstable_by_key(|&(index, _)| get_parent_index(level, index));
        let get_parent = |child: &(u32, Node)| get_parent_index(level, child.0);
        let hash_parent = |children: &[(u32, Node)]| {
            let ((index, is_right), hash) = (get_parent(&children[0]), children[0].1);
            let sibling = xor_arrays(&hash, &get_stored_value(level, index));
            let pair = if is_right { [sibling, hash] } else { [hash, sibling] };
            let is_consistent = children.get(1).is_none_or(|right| right.1 == sibling);
            is_consistent.then(|| (index, hash_children(id, level, index, pair)))
        };
        let families = hashes.chunk_by(|left, right| get_parent(left).0 == get_parent(right).0);
        hashes = families.map(hash_parent).collect::<Option<_>>()?;
    }
    hashes.first().map(|&(_, root)| root)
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
        fill_level(&mut self.levels[0], |index| hash_row(id, index, &rows[index as usize]));
        for level in 1..self.levels.len() {
            let (lower_levels, upper_levels) = self.levels.split_at_mut(level);
            let children: &[Node] = &lower_levels[level - 1];
            fill_level(&mut upper_levels[0], |index| hash_node(id, level as u32, index, children));
        }
    }

    /// Rehashes the rows at `row_indices` and their ancestors. Returns the sorted changes of the stored values.
    pub(crate) fn rehash_rows(&mut self, rows: &[Row], row_indices: &[u32]) -> Vec<NodeDiff> {
        let id = self.id;
        let mut node_diffs = Vec::new();
        let mut indices = row_indices.to_vec();
        let mut hashes = parallel::map_items(&indices, |&index| hash_row(id, index, &rows[index as usize]));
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
            hashes = parallel::map_items(&parents, |&index| hash_node(id, level, index, children));
            indices = parents;
        }
        self.set_hashes(self.levels.len() as u32 - 1, &indices, &hashes);
        node_diffs
    }

    /// Returns whether `row` has the hash that the tree holds for the row at `index`.
    pub(crate) fn verify_row(&self, index: u32, row: &Row) -> bool {
        hash_row(self.id, index, row) == self.levels[0][index as usize]
    }

    /// Returns whether one of `part_count` equal parts of each level's nodes matches their children.
    pub(crate) fn verify_nodes(&self, part_index: usize, part_count: usize) -> bool {
        (1..).zip(self.levels.windows(2)).all(|(level, pair)| {
            let [start, end] = [part_index, part_index + 1].map(|index| pair[1].len() * index / part_count);
            (start..end).all(|index| hash_node(self.id, level, index as u32, &pair[0]) == pair[1][index])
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

fn fill_level(nodes: &mut [Node], compute_hash: impl Fn(u32) -> Node + Sync) {
    let is_parallel = parallel::is_large(nodes.len());
    parallel::map_chunks(nodes, LEAF_ROWS, is_parallel, |first_index, chunk| {
        for (index, node) in (first_index as u32..).zip(chunk) {
            *node = compute_hash(index);
        }
    });
}

fn get_child_hashes(level: u32, index: u32, children: &[Node]) -> [Node; 2] {
    get_child_indices(level, index).map(|child| children.get(child as usize).copied().unwrap_or(EMPTY_HASH))
}

/// Hashes the form that the whole `row` has in the tree's stripe.
fn hash_row(id: TreeId, index: u32, row: &Row) -> Node {
    id.stripe.with_row(row, |row| hash_stripe_row(id, index, row))
}

fn hash_stripe_row(id: TreeId, index: u32, row: &[u8]) -> Node {
    if *row == [0; size_of::<Row>()][..row.len()] { EMPTY_HASH } else { hash_position(id, 0, index, row) }
}

fn hash_node(id: TreeId, level: u32, index: u32, children: &[Node]) -> Node {
    hash_children(id, level, index, get_child_hashes(level, index, children))
}

fn hash_children(id: TreeId, level: u32, index: u32, hashes: [Node; 2]) -> Node {
    if hashes == [EMPTY_HASH; 2] { EMPTY_HASH } else { hash_position(id, level, index, hashes.as_flattened()) }
}
