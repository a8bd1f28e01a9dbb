//! The vector kernels. They evaluate many keys side by side, with one byte of each key in a vector.

mod avx512;
mod driver;
mod expand;
mod multiply;

use std::arch::x86_64::__m128i;

pub(crate) use avx512::Avx512Gfni;

use crate::layout::Word;

/// Vector instructions. A value of an implementing type proves that the CPU supports them.
///
/// Generic code compiles to these instructions only where it is inlined into a closure passed to [`Simd::run`], so
/// every function on that path is `#[inline(always)]`.
trait Simd: Copy + Sync {
    /// Whole 128-bit lanes. Every bit pattern is valid.
    type Vector: Copy;
    /// Bytes in a vector, which is the number of keys that are evaluated side by side.
    const KEY_COUNT: usize = size_of::<Self::Vector>();

    /// Calls `function` from a frame that is compiled with this instruction set.
    fn run<R>(self, function: impl FnOnce() -> R) -> R;

    fn zero(self) -> Self::Vector;
    fn broadcast_block(self, block: __m128i) -> Self::Vector;
    fn xor(self, first: Self::Vector, second: Self::Vector) -> Self::Vector;
    fn xor3(self, first: Self::Vector, second: Self::Vector, third: Self::Vector) -> Self::Vector;
    fn and(self, first: Self::Vector, second: Self::Vector) -> Self::Vector;
    /// Exchanges the 64-bit halves of each lane.
    fn swap_halves(self, blocks: Self::Vector) -> Self::Vector;
    /// Fills each lane with its bit 0.
    fn get_control_mask(self, seeds: Self::Vector) -> Self::Vector;
    /// Interleaves the bytes of the low halves, and those of the high halves, of each pair of lanes.
    fn interleave_bytes(self, first: Self::Vector, second: Self::Vector) -> [Self::Vector; 2];
    fn encrypt_round(self, state: Self::Vector, round_key: Self::Vector) -> Self::Vector;
    fn encrypt_last_round(self, state: Self::Vector, round_key: Self::Vector) -> Self::Vector;
    /// Replaces each byte of `selection` with the XOR of the rows of `word` that its bits select.
    fn multiply(self, selection: Self::Vector, word: Word) -> Self::Vector;

    #[inline(always)]
    fn as_blocks(vectors: &mut [Self::Vector]) -> &mut [[u8; 16]] {
        // SAFETY: a vector consists of whole lanes without padding, and every bit pattern is valid for both types.
        unsafe { std::slice::from_raw_parts_mut(vectors.as_mut_ptr().cast(), size_of_val(vectors) / 16) }
    }
}

/// One 128-bit block for each of [`Simd::KEY_COUNT`] keys. Key `k` is in lane `k / 16` of vector `k % 16`.
type Blocks<S> = [<S as Simd>::Vector; 16];

/// Returns the index of the block of `key` in [`Simd::as_blocks`] of a [`Blocks`].
#[inline(always)]
fn get_block_index<S: Simd>(key: usize) -> usize {
    key % 16 * (S::KEY_COUNT / 16) + key / 16
}

/// Converts between [`Blocks`] and 16 vectors of which vector `j` holds byte `j` of every key.
#[inline(always)]
fn transpose_bytes<S: Simd>(simd: S, mut vectors: Blocks<S>) -> Blocks<S> {
    for _ in 0..4 {
        let input = vectors;
        for index in 0..8 {
            [vectors[2 * index], vectors[2 * index + 1]] = simd.interleave_bytes(input[index], input[index + 8]);
        }
    }
    vectors
}

/// Defines [`Simd`] methods whose bodies call intrinsics that do not access memory.
macro_rules! define_operations {
    ($(fn $name:ident($($argument:ident: $type:ty),*) -> $result:ty $body:block)*) => {$(
        #[inline(always)]
        fn $name(self, $($argument: $type),*) -> $result {
            // SAFETY: `self` proves that the CPU supports the instructions.
            unsafe { $body }
        }
    )*};
}
use define_operations;
