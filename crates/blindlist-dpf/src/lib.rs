//! A two-party distributed point function (DPF) with one-bit outputs.
//!
//! [`generate_keys`] splits a row index into two keys. Either key alone is pseudorandom; the XOR of their
//! evaluations is 1 at that row and 0 elsewhere.
//!
//! The construction is that of Boyle, Gilboa and Ishai, "Function Secret Sharing: Improvements and Extensions"
//! (CCS 2016), with early termination at leaves of [`LEAF_ROW_COUNT`] rows and the correlated tree of Guo et al.,
//! "Half-Tree: Halving the Cost of Tree Expansion in COT and DPF" (Eurocrypt 2023). `docs/scan.md` specifies it.

#![forbid(unsafe_code)]

mod combined;
mod key;
mod prg;

pub use combined::{derive_subtable_key, generate_combined_keys, get_combined_key_size};
pub use key::{KeyView, evaluate_key, generate_keys, get_key_size, get_level_count};
pub use prg::Prg;

/// Bytes in a seed, in a correction word and in an AES block.
pub const BLOCK_SIZE: usize = 16;
/// Rows whose selection bits come from one leaf seed.
pub const LEAF_ROW_COUNT: usize = 1024;
/// AES blocks in the output of one leaf.
pub const LEAF_BLOCK_COUNT: usize = LEAF_ROW_COUNT / (8 * BLOCK_SIZE);
