//! The two AVX2 backends: 32 keys in a vector.

use std::arch::x86_64::*;

use super::{Simd, define_capability, define_operations};
use crate::layout::Word;

/// Multiplies with the method of Four Russians: `pshufb` looks up 4 selection bits in a table of 16 row sums.
#[derive(Clone, Copy)]
pub(crate) struct Avx2(());

/// Multiplies with `gf2p8affineqb`.
#[derive(Clone, Copy)]
pub(crate) struct Avx2Gfni(());

define_capability!(Avx2: "avx2", "aes");
define_capability!(Avx2Gfni: "avx2", "aes", "vaes", "gfni");

macro_rules! define_common_items {
    () => {
        type Vector = __m256i;
        const TILE_WIDTH: usize = 4;

        #[inline(always)]
        fn run<R>(self, function: impl FnOnce() -> R) -> R {
            self.call_with_features(function)
        }

        define_operations! {
            fn zero() -> __m256i { _mm256_setzero_si256() }
            fn broadcast_block(block: __m128i) -> __m256i { _mm256_broadcastsi128_si256(block) }
            fn xor(first: __m256i, second: __m256i) -> __m256i { _mm256_xor_si256(first, second) }
            fn xor3(first: __m256i, second: __m256i, third: __m256i) -> __m256i {
                _mm256_xor_si256(first, _mm256_xor_si256(second, third))
            }
            fn and(first: __m256i, second: __m256i) -> __m256i { _mm256_and_si256(first, second) }
            fn swap_halves(blocks: __m256i) -> __m256i { _mm256_shuffle_epi32::<0x4e>(blocks) }
            fn get_control_mask(seeds: __m256i) -> __m256i {
                _mm256_shuffle_epi32::<0>(_mm256_srai_epi32::<31>(_mm256_slli_epi32::<31>(seeds)))
            }
            fn interleave_bytes(first: __m256i, second: __m256i) -> [__m256i; 2] {
                [_mm256_unpacklo_epi8(first, second), _mm256_unpackhi_epi8(first, second)]
            }
        }
    };
}

/// Applies a 128-bit AES instruction to both lanes. The compiler cancels the splits and joins between rounds.
macro_rules! apply_to_lanes {
    ($operation:ident($state:ident, $round_key:ident)) => {
        _mm256_set_m128i(
            $operation(_mm256_extracti128_si256::<1>($state), _mm256_extracti128_si256::<1>($round_key)),
            $operation(_mm256_castsi256_si128($state), _mm256_castsi256_si128($round_key)),
        )
    };
}

impl Simd for Avx2 {
    /// The XOR of every subset of rows 0 to 3, and of rows 4 to 7.
    type Operand = [__m128i; 2];
    const DIGIT_COUNT: usize = 2;
    const AES_STATE_COUNT: usize = 4;

    define_common_items!();

    define_operations! {
        fn encrypt_round(state: __m256i, round_key: __m256i) -> __m256i {
            apply_to_lanes!(_mm_aesenc_si128(state, round_key))
        }
        fn encrypt_last_round(state: __m256i, round_key: __m256i) -> __m256i {
            apply_to_lanes!(_mm_aesenclast_si128(state, round_key))
        }
        fn get_digit(bytes: __m256i, digit: usize) -> __m256i {
            _mm256_and_si256(if digit == 0 { bytes } else { _mm256_srli_epi16::<4>(bytes) }, _mm256_set1_epi8(0x0f))
        }
        fn multiply(selection: __m256i, tables: &[__m128i; 2], digit: usize) -> __m256i {
            _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(tables[digit]), selection)
        }
    }

    #[inline(always)]
    fn prepare_operands<'a>(self, words: &'a [Word], buffer: &'a mut Vec<[__m128i; 2]>) -> &'a [[__m128i; 2]] {
        // SAFETY: `self` proves that the CPU supports AVX2.
        unsafe { build_tables(words, buffer) }
    }
}

#[target_feature(enable = "avx2")]
fn build_tables<'a>(words: &[Word], buffer: &'a mut Vec<[__m128i; 2]>) -> &'a [[__m128i; 2]] {
    buffer.resize(buffer.len().max(words.len()), [_mm_setzero_si128(); 2]);
    let indices = const { [get_pair_indices(0), get_pair_indices(1)] };
    let [first_indices, second_indices] = [0, 1].map(|pair| Avx2::load_vector(indices[pair].as_chunks().0, 0));
    // A shift by 64 gives zero, so the low half of each lane keeps the rows.
    let shifts = _mm256_set_epi64x(8, 64, 8, 64);
    for (tables, &word) in buffer.iter_mut().zip(words) {
        let rows = _mm256_set1_epi64x(i64::from_le_bytes(word));
        let source = _mm256_xor_si256(rows, _mm256_srlv_epi64(rows, shifts));
        let sums =
            _mm256_xor_si256(_mm256_shuffle_epi8(source, first_indices), _mm256_shuffle_epi8(source, second_indices));
        // SAFETY: `tables` has the 32 bytes that the unaligned store writes.
        unsafe { _mm256_storeu_si256(tables.as_mut_ptr().cast(), sums) };
    }
    &buffer[..words.len()]
}

/// Returns the `pshufb` indices that give each table entry's sum over one `pair` (0 or 1) of the table's 4 rows.
/// In the source, byte `r` is row `r`, and byte `8 + r` is the XOR of rows `r` and `r + 1` for even `r`.
const fn get_pair_indices(pair: u8) -> [u8; 32] {
    const ZERO_BYTE: u8 = 0x80;
    let mut indices = [0; 32];
    let mut entry = 0;
    while entry < 32 {
        let row = entry / 16 * 4 + 2 * pair;
        indices[entry as usize] = [ZERO_BYTE, row, row + 1, 8 + row][(entry >> (2 * pair) & 3) as usize];
        entry += 1;
    }
    indices
}

impl Simd for Avx2Gfni {
    type Operand = Word;
    const AES_STATE_COUNT: usize = 8;

    define_common_items!();

    define_operations! {
        fn encrypt_round(state: __m256i, round_key: __m256i) -> __m256i { _mm256_aesenc_epi128(state, round_key) }
        fn encrypt_last_round(state: __m256i, round_key: __m256i) -> __m256i {
            _mm256_aesenclast_epi128(state, round_key)
        }
        fn multiply(selection: __m256i, word: &Word, _digit: usize) -> __m256i {
            _mm256_gf2p8affine_epi64_epi8::<0>(selection, _mm256_set1_epi64x(i64::from_le_bytes(*word)))
        }
    }

    #[inline(always)]
    fn prepare_operands<'a>(self, words: &'a [Word], _buffer: &'a mut Vec<Word>) -> &'a [Word] {
        words
    }
}
