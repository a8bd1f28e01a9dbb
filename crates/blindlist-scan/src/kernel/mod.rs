//! The scan kernels: DPF expansion fused with a matrix product over GF(2).

mod portable;
#[cfg(target_arch = "x86_64")]
mod x86;

use blindlist_dpf::{KeyView, Prg, get_level_count};
pub(crate) use portable::Portable;
#[cfg(target_arch = "x86_64")]
pub(crate) use x86::{Avx2, Avx2Gfni, Avx2Vaes, Avx512Gfni};

use crate::answers::AnswerChunk;
use crate::buffer::Buffer;
use crate::layout::Layout;
use crate::{Overlay, Slice};

/// The keys of the widest vector. A scan pads the keys of each slice to a multiple of this.
pub const CHUNK_KEY_COUNT: usize = 64;
/// With narrow rows, the state of this many keys stays in the L2 cache.
const DEFAULT_BLOCK_KEY_COUNT: usize = 1024;

/// The entry point of a backend.
pub(crate) trait Kernel: Sync {
    /// Adds the contribution of `leaves` to the answer of each key of `block`. `scratch` may be replaced by a
    /// larger buffer, and its contents have no meaning between calls.
    fn scan_block(&self, block: &KeyBlock, leaves: &mut dyn Iterator<Item = usize>, scratch: &mut Buffer);

    /// Returns the most keys that should be in a block. More keys share more of the work on the table, until their
    /// state exceeds the caches.
    fn get_max_block_key_count(&self, _layout: &Layout) -> usize {
        DEFAULT_BLOCK_KEY_COUNT
    }
}

/// A key and its list version.
pub(crate) struct Key<'a> {
    pub prg: &'a Prg,
    pub overlays: &'a [&'a Overlay],
    pub view: KeyView<'a>,
}

/// [`CHUNK_KEY_COUNT`] keys, or fewer in a slice's last chunk, and the answers that all threads add to.
pub(crate) struct KeyChunk<'a> {
    pub keys: Vec<Key<'a>>,
    pub answers: AnswerChunk<'a>,
}

/// Keys that share a pass over the slice.
pub(crate) struct KeyBlock<'a, 'b> {
    pub slice: &'a Slice,
    pub chunks: &'a [KeyChunk<'b>],
    /// The number of leaves that each of the block's threads can expect.
    #[cfg_attr(not(target_arch = "x86_64"), expect(dead_code, reason = "the portable kernel has no plan"))]
    pub thread_leaf_count: usize,
}

impl KeyBlock<'_, '_> {
    fn level_count(&self) -> usize {
        get_level_count(self.slice.spec().coding().geometry().row_count())
    }

    fn answer_size(&self) -> usize {
        self.slice.spec().coding().slice_answer_size()
    }
}

/// Returns the tree levels to recompute on the way to `leaf`, each with whether the path takes the right child.
#[inline(always)]
fn get_path_steps(
    level_count: usize,
    previous_leaf: Option<usize>,
    leaf: usize,
) -> impl Iterator<Item = (usize, bool)> {
    let changed_count =
        previous_leaf.map_or(level_count, |previous| (usize::BITS - (previous ^ leaf).leading_zeros()) as usize);
    (level_count - changed_count..level_count).map(move |level| (level, leaf >> (level_count - 1 - level) & 1 == 1))
}
