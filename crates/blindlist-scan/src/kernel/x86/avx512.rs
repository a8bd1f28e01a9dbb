//! AVX-512 with VAES and GFNI: 64 keys in a vector.

use std::arch::x86_64::*;

use super::{Simd, define_capability, define_operations};
use crate::layout::Word;

#[derive(Clone, Copy)]
pub(crate) struct Avx512Gfni(());

define_capability!(Avx512Gfni: "avx512f", "avx512bw", "aes", "vaes", "gfni");

impl Simd for Avx512Gfni {
    type Vector = __m512i;
    type Operand = Word;
    const AES_STATE_COUNT: usize = 16;
    const TILE_WIDTH: usize = 8;

    #[inline(always)]
    fn run<R>(self, function: impl FnOnce() -> R) -> R {
        self.call_with_features(function)
    }

    #[inline(always)]
    fn prepare_operands<'a>(self, words: &'a [Word], _buffer: &'a mut Vec<Word>) -> &'a [Word] {
        words
    }

    define_operations! {
        fn zero() -> __m512i { _mm512_setzero_si512() }
        fn broadcast_block(block: __m128i) -> __m512i { _mm512_broadcast_i32x4(block) }
        fn xor(first: __m512i, second: __m512i) -> __m512i { _mm512_xor_si512(first, second) }
        fn xor3(first: __m512i, second: __m512i, third: __m512i) -> __m512i {
            xor3_in_place(first, second, third)
        }
        fn and(first: __m512i, second: __m512i) -> __m512i { _mm512_and_si512(first, second) }
        fn swap_halves(blocks: __m512i) -> __m512i { _mm512_shuffle_epi32::<0x4e>(blocks) }
        fn get_control_mask(seeds: __m512i) -> __m512i {
            _mm512_shuffle_epi32::<0>(_mm512_srai_epi32::<31>(_mm512_slli_epi32::<31>(seeds)))
        }
        fn interleave_bytes(first: __m512i, second: __m512i) -> [__m512i; 2] {
            [_mm512_unpacklo_epi8(first, second), _mm512_unpackhi_epi8(first, second)]
        }
        fn encrypt_round(state: __m512i, round_key: __m512i) -> __m512i { _mm512_aesenc_epi128(state, round_key) }
        fn encrypt_last_round(state: __m512i, round_key: __m512i) -> __m512i {
            _mm512_aesenclast_epi128(state, round_key)
        }
        fn multiply(selection: __m512i, word: &Word, _digit: usize) -> __m512i {
            _mm512_gf2p8affine_epi64_epi8::<0>(selection, _mm512_set1_epi64(i64::from_le_bytes(*word)))
        }
    }
}

/// With the intrinsic, LLVM may overwrite `second` instead, and then moves every accumulator once per iteration.
#[inline]
#[target_feature(enable = "avx512f")]
fn xor3_in_place(mut first: __m512i, second: __m512i, third: __m512i) -> __m512i {
    // SAFETY: the instruction needs only AVX-512F and accesses only these registers.
    unsafe {
        std::arch::asm!(
            "vpternlogq {0}, {1}, {2}, 0x96",
            inout(zmm_reg) first,
            in(zmm_reg) second,
            in(zmm_reg) third,
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    first
}
