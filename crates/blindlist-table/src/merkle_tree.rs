//! The hashes of a whole Merkle tree, and their updates.

use crate::batch_hash::hash_inputs;
use crate::buffer::Buffer;
use crate::encoding::{xor_arrays, xor_into};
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
    let (indices, rows): (Vec<_>, Vec<_>) = rows.unzip();
    let mut paths = PathHashes::from_rows(TreeId { stripe, subtable }, indices, |position, _| rows[position]);
    for level in 1..=geometry.depth() {
        let read_stored_values = |indices: &[u32], values: &mut [Node]| {
            indices.iter().zip(values).for_each(|(&index, value)| *value = get_stored_value(level, index));
        };
        paths.ascend_level(level, read_stored_values, |_, _| {})?;
    }
    paths.get_first_hashes().map(|[root]| root)
}

/// The hashes of some nodes of one level, in `N` versions of a tree that differ only below those nodes.
pub(crate) struct PathHashes<const N: usize> {
    id: TreeId,
    indices: Vec<u32>,
    hashes: Vec<[Node; N]>,
}

impl<const N: usize> PathHashes<N> {
    /// Hashes the rows with the distinct `indices`. `get_row` maps a position in `indices` and a version to the row.
    pub(crate) fn from_rows<'a>(id: TreeId, indices: Vec<u32>, get_row: impl Fn(usize, usize) -> &'a [u8]) -> Self {
        let mut hashes = vec![[EMPTY_HASH; N]; indices.len()];
        hash_inputs((id, 0), id.stripe.row_size(), hashes.as_flattened_mut(), |position, input| {
            input.copy_from_slice(get_row(position / N, position % N));
            indices[position / N]
        });
        Self { id, indices, hashes }
    }

    /// Replaces the nodes by their parents at `level`, whose indices and children it passes to `visit_parent` in order.
    ///
    /// `read_stored_values` fills in those of version 0 for the parents' indices. The result is `None` if they
    /// contradict that version's hashes.
    pub(crate) fn ascend_level(
        &mut self,
        level: u32,
        read_stored_values: impl FnOnce(&[u32], &mut [Node]),
        mut visit_parent: impl FnMut(u32, &[[Node; 2]; N]),
    ) -> Option<()> {
        let children = sort_by_parent(level, &self.indices);
        self.indices.clear();
        self.indices.extend(children.chunk_by(is_same_family).map(|family| family[0].0.0));
        let (mut stored_values, mut pairs) = (vec![EMPTY_HASH; self.indices.len()], Vec::with_capacity(children.len()));
        read_stored_values(&self.indices, &mut stored_values);
        for (family, stored_value) in children.chunk_by(is_same_family).zip(&stored_values) {
            let ((index, is_right), position) = family[0];
            let hashes = &self.hashes[position as usize];
            let sibling = xor_arrays(&hashes[0], stored_value);
            let siblings = family.get(1).map_or([sibling; N], |right| self.hashes[right.1 as usize]);
            if siblings[0] != sibling {
                return None;
            }
            let [left, right] = if is_right { [&siblings, hashes] } else { [hashes, &siblings] };
            pairs.push(std::array::from_fn(|version| [left[version], right[version]]));
            visit_parent(index, &pairs[pairs.len() - 1]);
        }
        self.hashes.truncate(pairs.len());
        hash_pairs((self.id, level), self.hashes.as_flattened_mut(), |position| {
            (self.indices[position / N], pairs[position / N][position % N])
        });
        Some(())
    }

    /// Adds the nodes of `other`, which has the same level.
    pub(crate) fn append_nodes(&mut self, other: Self) {
        self.indices.extend(other.indices);
        self.hashes.extend(other.hashes);
    }

    pub(crate) fn get_first_hashes(&self) -> Option<[Node; N]> {
        self.hashes.first().copied()
    }
}

/// Some rows of a sub-table and their ancestors, which are the same in the tree of each stripe.
pub(crate) struct RowPaths {
    /// For each level, the ascending indices.
    indices: Vec<Vec<u32>>,
    /// For each of those below the root, the position of its parent in the next level's.
    parent_positions: Vec<Vec<u32>>,
}

impl RowPaths {
    pub(crate) fn new(geometry: Geometry, row_indices: Vec<u32>) -> Self {
        let mut paths = Self { indices: vec![row_indices], parent_positions: Vec::new() };
        for level in 1..=geometry.depth() {
            let children = sort_by_parent(level, &paths.indices[level as usize - 1]);
            let (mut parents, mut positions) = (Vec::new(), vec![0; children.len()]);
            for family in children.chunk_by(is_same_family) {
                family.iter().for_each(|child| positions[child.1 as usize] = parents.len() as u32);
                parents.push(family[0].0.0);
            }
            paths.indices.push(parents);
            paths.parent_positions.push(positions);
        }
        paths
    }

    pub(crate) fn count_ancestors(&self) -> usize {
        self.indices[1..].iter().map(Vec::len).sum()
    }
}

/// The index of a node's parent, whether it is the right child, and its position among some nodes of its level.
type Child = ((u32, bool), u32);

/// Returns the nodes with `indices` in the order of their parents at `level`.
fn sort_by_parent(level: u32, indices: &[u32]) -> Vec<Child> {
    let mut children = Vec::from_iter(indices.iter().map(|&index| get_parent_index(level, index)).zip(0..));
    // The children of a leaf's level form two ascending runs, which a stable sort merges.
    children.sort_by_key(|child: &Child| child.0);
    children
}

fn is_same_family(left: &Child, right: &Child) -> bool {
    left.0.0 == right.0.0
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

    /// Rehashes the rows and nodes of `paths`, and appends the sorted changes of the stored values to any `node_diffs`.
    pub(crate) fn rehash_paths(&mut self, rows: &[Row], paths: &RowPaths, mut node_diffs: Option<&mut Vec<NodeDiff>>) {
        let (id, mut hashes) = (self.id, vec![EMPTY_HASH; paths.indices[0].len()]);
        for (level, indices) in paths.indices.iter().enumerate() {
            hashes.truncate(indices.len());
            let levels = &self.levels;
            fill_chunks(&mut hashes, |first, hashes| match level {
                0 => hash_rows(id, rows, hashes, |offset| indices[first + offset]),
                _ => hash_nodes((id, level as u32), &levels[level - 1], hashes, |offset| indices[first + offset]),
            });
            let nodes: &mut [Node] = &mut self.levels[level];
            for (&index, hash) in indices.iter().zip(&mut hashes) {
                *hash = xor_arrays(&std::mem::replace(&mut nodes[index as usize], *hash), hash);
            }
            // A stored value changes by the XOR of the changes of its children.
            if let (Some(diffs), Some(parents)) = (&mut node_diffs, paths.indices.get(level + 1)) {
                let (first_position, subtable) = (diffs.len(), id.subtable);
                let create_diff =
                    |&index| NodeDiff { subtable, level: level as u32 + 1, index, difference: EMPTY_HASH };
                diffs.extend(parents.iter().map(create_diff));
                for (&position, difference) in paths.parent_positions[level].iter().zip(&hashes) {
                    xor_into(&mut diffs[first_position + position as usize].difference, difference);
                }
            }
        }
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
