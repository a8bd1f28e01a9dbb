//! The sparse Merkle tree over the rows of one sub-table.
//!
//! A subtree without records hashes to [`EMPTY_HASH`], which also pads the tree to full depth. Every other hash is a
//! keyed BLAKE3 whose key holds the node's position, so an internal node costs one compression.
//!
//! Each sub-table has a tree whose level 0 holds the row hashes.
//!
//! | Level `l` | Children of a node, at level `l - 1` |
//! |---|---|
//! | 1 to 10 | A leaf has `n = 1024 >> l` nodes. Node `leaf * n + i` has the children `leaf * 2n + i` and `leaf * 2n + i + n` |
//! | 11 to `depth` | Node `j` has the children `2j` and `2j + 1`. An absent child has the hash zero |
//!
//! The input of a hash is the row, or `left_hash || right_hash`. An all-zero input hashes to 32 zero bytes, so an empty
//! subtree, the padding and the roots of an empty table are all zero. Any other input is hashed with keyed BLAKE3, and
//! the key holds the position:
//!
//! ```text
//! "blindlist merkle tree v1" || 0x00 || stripe code (u8) || subtable (u8) || level (u8) || index (u32)
//! ```
//!
//! The stripe code is 0 for whole records, and 1 to 4 for a [`Stripe`], each of which has its own trees.
//!
//! The **stored value** of a node is `left_hash XOR right_hash`. The answer for one row is the row followed by the
//! stored values of its ancestors at levels 1 to `depth`. The answer for two rows is that of sub-table 0 and then of
//! sub-table 1.

use crate::geometry::{NODE_SIZE, SUBTABLE_COUNT};
use crate::stripe::Stripe;

/// A Merkle hash, or the XOR of two.
pub type Node = [u8; NODE_SIZE];
/// The Merkle root of each sub-table.
pub type Roots = [Node; SUBTABLE_COUNT];

pub(crate) const EMPTY_HASH: Node = [0; NODE_SIZE];

const KEY_DOMAIN: &[u8; 25] = b"blindlist merkle tree v1\0";

/// Names one of a version's trees.
#[derive(Clone, Copy)]
pub(crate) struct TreeId {
    pub stripe: Stripe,
    pub subtable: usize,
}

/// Hashes a row (`level` 0) or two concatenated child hashes, without the rule for empty subtrees.
pub(crate) fn hash_position(tree: TreeId, level: u32, index: u32, input: &[u8]) -> Node {
    blake3::keyed_hash(&create_position_key(tree, level, index), input).into()
}

pub(crate) fn create_position_key(tree: TreeId, level: u32, index: u32) -> [u8; 32] {
    let mut key = [0; 32];
    key[..25].copy_from_slice(KEY_DOMAIN);
    key[25] = tree.stripe.code();
    key[26] = tree.subtable as u8;
    key[27] = level as u8;
    key[28..].copy_from_slice(&index.to_le_bytes());
    key
}
