//! The two fixed-key AES hashes that expand seeds. A `u128` is an AES block in little-endian byte order.

use aes::cipher::{BlockCipherEncrypt, KeyInit};
use aes::{Aes128Enc, Block};

use crate::{BLOCK_SIZE, LEAF_BLOCK_COUNT};

const DERIVATION_CONTEXT: &str = "blindlist 2027-01-08 DPF fixed AES keys v1";

/// The public AES keys of one list version.
///
/// A precomputation against fixed-key AES is useful only for keys generated under the same `Prg`, so every
/// version has its own.
#[derive(Clone)]
pub struct Prg {
    tree_key: [u8; BLOCK_SIZE],
    leaf_key: [u8; BLOCK_SIZE],
    tree_cipher: Aes128Enc,
    leaf_cipher: Aes128Enc,
}

impl Prg {
    /// Derives the AES keys from the digest of a version's manifest.
    pub fn derive(manifest_digest: &[u8; 32]) -> Self {
        let material = blake3::derive_key(DERIVATION_CONTEXT, manifest_digest);
        let (keys, _) = material.as_chunks::<BLOCK_SIZE>();
        let (tree_key, leaf_key) = (keys[0], keys[1]);
        let [tree_cipher, leaf_cipher] = [tree_key, leaf_key].map(|key| Aes128Enc::new(&key.into()));
        Self { tree_key, leaf_key, tree_cipher, leaf_cipher }
    }

    /// The AES-128 key of [`Prg::hash_nodes`].
    pub fn tree_key(&self) -> &[u8; BLOCK_SIZE] {
        &self.tree_key
    }

    /// The AES-128 key of [`Prg::expand_leaves`].
    pub fn leaf_key(&self) -> &[u8; BLOCK_SIZE] {
        &self.leaf_key
    }

    /// Applies the circular correlation robust hash `AES(σ(seed)) ^ σ(seed)` of Guo et al. to each of `seeds`.
    pub fn hash_nodes<const N: usize>(&self, seeds: [u128; N]) -> [u128; N] {
        let inputs = seeds.map(apply_orthomorphism);
        let mut blocks = inputs.map(encode_block);
        self.tree_cipher.encrypt_blocks(&mut blocks);
        std::array::from_fn(|index| decode_block(blocks[index]) ^ inputs[index])
    }

    /// Returns the uncorrected output of each of `seeds`: block `index` is `AES(seed ^ 2 * index) ^ seed`.
    pub fn expand_leaves<const N: usize>(&self, seeds: [u128; N]) -> [[u128; LEAF_BLOCK_COUNT]; N] {
        // The tweak leaves bit 0 unchanged. The parties' seeds differ in that bit, so their inputs never collide.
        let mut blocks: [[Block; LEAF_BLOCK_COUNT]; N] =
            seeds.map(|seed| std::array::from_fn(|index| encode_block(seed ^ (2 * index as u128))));
        self.leaf_cipher.encrypt_blocks(blocks.as_flattened_mut());
        std::array::from_fn(|index| blocks[index].map(|block| decode_block(block) ^ seeds[index]))
    }
}

impl std::fmt::Debug for Prg {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Prg").finish_non_exhaustive()
    }
}

/// The linear orthomorphism `σ(high, low) = (high ^ low, high)`.
fn apply_orthomorphism(seed: u128) -> u128 {
    seed.rotate_left(64) ^ (seed >> 64 << 64)
}

fn encode_block(value: u128) -> Block {
    value.to_le_bytes().into()
}

fn decode_block(block: Block) -> u128 {
    u128::from_le_bytes(block.into())
}
