//! The sparse Merkle tree over the rows of one sub-table.
//!
//! A subtree without records hashes to [`EMPTY_HASH`], which also pads the tree to full depth. Every other hash is a
//! keyed BLAKE3 whose key holds the node's position, so an internal node costs one compression.

use crate::geometry::{NODE_SIZE, SUBTABLE_COUNT};

/// A Merkle hash, or the XOR of two.
pub type Node = [u8; NODE_SIZE];
/// The Merkle root of each sub-table.
pub type Roots = [Node; SUBTABLE_COUNT];

pub(crate) const EMPTY_HASH: Node = [0; NODE_SIZE];

const KEY_DOMAIN: &[u8; 26] = b"blindlist merkle tree v1\0\0";

/// Hashes a row (`level` 0) or two concatenated child hashes, without the rule for empty subtrees.
pub(crate) fn hash_position(subtable: usize, level: u32, index: u32, input: &[u8]) -> Node {
    let mut key = [0; 32];
    key[..26].copy_from_slice(KEY_DOMAIN);
    key[26] = subtable as u8;
    key[27] = level as u8;
    key[28..].copy_from_slice(&index.to_le_bytes());
    blake3::keyed_hash(&key, input).into()
}
