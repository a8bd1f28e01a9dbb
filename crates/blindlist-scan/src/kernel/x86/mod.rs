//! The vector kernels. They evaluate many keys side by side, with one byte of each key in a vector.
//!
//! [`expand`] yields the selections, [`tail`] multiplies them by the Merkle nodes, [`rows`] or [`strassen`] by wide rows,
//! and [`bands`] by overlays. One key costs a whole vector. A thread works on blocks of 1,024 to 3,072 keys, in 2 to 16 MB.

mod avx2;
mod avx512;
mod band_source;
mod bands;
mod driver;
mod expand;
mod multiply;
mod overlay_keys;
mod plan;
mod prefetch;
mod rows;
mod strassen;
mod sums;
mod tail;
mod workspace;

use std::arch::x86_64::__m128i;

pub(crate) use avx2::{Avx2, Avx2Gfni, Avx2Vaes};
pub(crate) use avx512::Avx512Gfni;

use self::sums::StripeSums;
use crate::layout::{LEAF_GROUP_COUNT, STRIPE_WIDTH, Word};

/// Key vectors whose sums the innermost loop keeps in registers.
const TILE_VECTOR_COUNT: usize = 2;

/// Vector instructions.
///
/// Generic code compiles to these instructions only where it is inlined into a closure passed to [`Simd::run`], so
/// every function on that path is `#[inline(always)]`.
///
/// # Safety
///
/// A value of an implementing type must prove that the CPU supports its instructions, and every bit pattern must be a
/// valid `Vector`.
unsafe trait Simd: Copy + Sync {
    /// Whole 128-bit lanes.
    type Vector: Copy;
    /// The form of a [`Word`] that [`Simd::multiply`] takes.
    type Operand: Copy;
    /// Bytes in a vector, which is the number of keys that are evaluated side by side.
    const KEY_COUNT: usize = size_of::<Self::Vector>();
    /// Digits in a selection byte: 1 of 8 bits, or 2 of 4 bits. A selection has one vector for each digit of a group.
    const DIGIT_COUNT: usize = 1;
    /// Whether an operand is a lookup table that has to be built from its word.
    const HAS_LARGE_OPERANDS: bool = size_of::<Self::Operand>() > size_of::<Word>();
    /// Vectors in the selection of one leaf: `[group][digit]`.
    const SELECTION_LENGTH: usize = LEAF_GROUP_COUNT * Self::DIGIT_COUNT;
    /// Vectors that hold one group of a stripe.
    const GROUP_LENGTH: usize = size_of::<[Word; STRIPE_WIDTH]>() / size_of::<Self::Vector>();
    /// Vectors that are encrypted side by side to hide the latency of AES: a divisor of 16.
    const AES_STATE_COUNT: usize;
    /// Columns whose sums the innermost loop keeps in registers: a stripe or half of one.
    const TILE_WIDTH: usize;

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
    /// Replaces each byte of `selection`, which is one `digit`, with the XOR of the rows of `operand` that it selects.
    fn multiply(self, selection: Self::Vector, operand: &Self::Operand, digit: usize) -> Self::Vector;
    /// Converts `words`, in `buffer` if the forms differ.
    fn prepare_operands<'a>(self, words: &'a [Word], buffer: &'a mut Vec<Self::Operand>) -> &'a [Self::Operand];

    /// Returns one `digit` of each of the selection `bytes`.
    #[inline(always)]
    fn get_digit(self, bytes: Self::Vector, _digit: usize) -> Self::Vector {
        bytes
    }

    /// Adds the products of a whole stripe and 2 or 3 selections, `STRIDE` vectors apart, to `registers`. It calls
    /// `other_work` before, between and after runs of a few groups. Only for a [`Simd::TILE_WIDTH`] of a stripe.
    fn multiply_runs<const VECTORS: usize, const STRIDE: usize>(
        self,
        _selections: &[Self::Vector],
        _operands: &[Self::Operand],
        _registers: &mut [StripeSums<Self>; VECTORS],
        _other_work: impl FnMut(),
    ) {
        unreachable!("TILE_WIDTH={} is less than a stripe", Self::TILE_WIDTH)
    }

    /// Returns vector `index` of `words`, which need not be aligned.
    #[inline(always)]
    fn load_vector(words: &[Word], index: usize) -> Self::Vector {
        let word_count = size_of::<Self::Vector>() / size_of::<Word>();
        // SAFETY: the slice has the size of a vector, and every bit pattern is a valid vector.
        unsafe { words[index * word_count..(index + 1) * word_count].as_ptr().cast::<Self::Vector>().read_unaligned() }
    }

    #[inline(always)]
    fn as_words(vectors: &[Self::Vector]) -> &[Word] {
        // SAFETY: a vector consists of whole words without padding, and a word has no alignment.
        unsafe { std::slice::from_raw_parts(vectors.as_ptr().cast(), size_of_val(vectors) / size_of::<Word>()) }
    }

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

/// Builds an array from an expression of the index, as straight-line code. A loop would keep the array in memory.
macro_rules! build_array {
    (4, |$index:ident| $element:expr) => { build_array!([0 1 2 3], |$index| $element) };
    (7, |$index:ident| $element:expr) => { build_array!([0 1 2 3 4 5 6], |$index| $element) };
    (16, |$index:ident| $element:expr) => { build_array!([0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15], |$index| $element) };
    ([$($value:literal)*], |$index:ident| $element:expr) => { [$({ let $index: usize = $value; $element }),*] };
}
use build_array;

/// Converts between [`Blocks`] and 16 vectors of which vector `j` holds byte `j` of every key.
#[inline(always)]
fn transpose_bytes<S: Simd>(simd: S, vectors: Blocks<S>) -> Blocks<S> {
    #[inline(always)]
    fn interleave<S: Simd>(simd: S, vectors: Blocks<S>) -> Blocks<S> {
        build_array!(16, |index| simd.interleave_bytes(vectors[index / 2], vectors[index / 2 + 8])[index % 2])
    }
    interleave(simd, interleave(simd, interleave(simd, interleave(simd, vectors))))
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

/// Defines `detect`, the only constructor of a [`Simd`] type, and the body of [`Simd::run`] for the same features.
macro_rules! define_capability {
    ($name:ident: $($feature:tt),*) => {
        impl $name {
            pub fn detect() -> Option<&'static Self> {
                ($(is_x86_feature_detected!($feature))&&*).then_some(&Self(()))
            }

            #[inline(always)]
            fn call_with_features<R>(self, function: impl FnOnce() -> R) -> R {
                #[inline(never)]
                $(#[target_feature(enable = $feature)])*
                fn call_function<R>(function: impl FnOnce() -> R) -> R {
                    function()
                }
                // SAFETY: `self` comes from `detect`, which checked these features.
                unsafe { call_function(function) }
            }
        }
    };
}
use define_capability;
