//! Batched DPF evaluation over erasure-coded table slices. The module `format` specifies their encoding.
//!
//! A [`Coding`] cuts a table into slices, one per worker. [`encode_slice`] serializes a slice, [`Slice::load`]
//! lays it out for a [`Backend`], and [`Scanner::scan`] answers a batch of keys from it. A [`Decoder`] combines
//! the answers of any `k` shards of a partition into one operator's share of a row and its authentication path.
//! An [`Overlay`] holds the difference to another version, so that [`Scanner::scan_runs`] answers both in one pass.

#![allow(unsafe_code, reason = "for SIMD intrinsics, and for lending a scan to the thread pool")]

mod answers;
mod backend;
mod benchmark;
mod buffer;
mod cell_patch;
mod coding;
mod decoder;
mod dispatch;
mod encode;
mod format;
mod kernel;
mod layout;
mod leaf_queue;
mod overlay;
mod packing;
mod reed_solomon;
mod scanner;
mod slice;
mod thread_pool;
mod top_levels;

pub use backend::{Backend, ParseBackendError};
pub use benchmark::{BenchmarkError, BenchmarkOptions, BenchmarkReport, run_benchmark};
pub use cell_patch::{PatchExpander, PatchedSlice};
pub use coding::{Coding, CodingError, MAX_SHARD_COUNT, SliceSpec};
pub use decoder::{DecodeError, Decoded, Decoder};
pub use encode::{encode_slice, encode_slice_patch, patch_encoded_slice};
pub use format::{PatchLevel, SliceError, parse_patches};
pub use kernel::CHUNK_KEY_COUNT;
pub use overlay::{Overlay, encode_overlay_patch};
pub use scanner::{KeyRun, Scanner};
pub use slice::Slice;

/// XORs `source` into `target`, up to the shorter length.
#[inline(always)]
fn xor_into(target: &mut [u8], source: &[u8]) {
    for (target, source) in target.iter_mut().zip(source) {
        *target ^= source;
    }
}
