//! AVX-512 with VAES and GFNI: 64 keys in a vector.

use std::arch::x86_64::*;

use super::sums::StripeSums;
use super::{Simd, define_capability, define_operations};
use crate::layout::{STRIPE_WIDTH, Word};

/// Groups in a run of [`Simd::multiply_runs`]. Longer runs make the work between them too long to overlap with them.
const RUN_GROUP_COUNT: usize = 16;

#[derive(Clone, Copy)]
pub(crate) struct Avx512Gfni(());

define_capability!(Avx512Gfni: "avx512f", "avx512bw", "aes", "vaes", "gfni");

// SAFETY: only `detect` constructs a value, and `Vector` holds integers.
unsafe impl Simd for Avx512Gfni {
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

    #[inline(always)]
    fn multiply_runs<const VECTORS: usize, const STRIDE: usize>(
        self,
        selections: &[Self::Vector],
        operands: &[Self::Operand],
        registers: &mut [StripeSums<Self>; VECTORS],
        other_work: impl FnMut(),
    ) {
        // SAFETY: `self` proves that the CPU supports the instructions.
        unsafe { multiply_tile::<VECTORS, STRIDE>(selections, operands, registers, other_work) }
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

/// See [`Simd::multiply_runs`]. With 3 vectors the loop has 24 sums, 6 selections, 2 words and 2 products for 32
/// registers, so 2 sums stay in memory, which still takes fewer instructions than the broadcasts of a smaller tile.
#[inline]
#[target_feature(enable = "avx512f,avx512bw,gfni")]
fn multiply_tile<const VECTORS: usize, const STRIDE: usize>(
    selections: &[__m512i],
    words: &[Word],
    registers: &mut [[__m512i; STRIPE_WIDTH]; VECTORS],
    mut other_work: impl FnMut(),
) {
    const RUN_SIZE: usize = RUN_GROUP_COUNT * size_of::<__m512i>();
    assert!(matches!(VECTORS, 2 | 3) && size_of_val(words).is_multiple_of(RUN_SIZE));
    let selections = &selections[..(VECTORS - 1) * STRIDE + words.len() / STRIPE_WIDTH];
    let mut sums = [registers[0], registers[1], registers[VECTORS - 1]];
    let (mut offset, mut spilled) = (size_of_val(words).wrapping_neg(), [sums[2][6], sums[2][7]]);
    loop {
        other_work();
        if offset == 0 {
            break;
        }
        // SAFETY: the loop reads `RUN_SIZE` bytes from the negative `offset` on, relative to the end of `words` and of
        // each selection, which have the same size. It writes only `spilled` and the listed registers.
        unsafe {
            std::arch::asm!(
                ".macro add_products even, odd, sum",
                r"vgf2p8affineqb zmm28, zmm\even, zmm30, 0",
                r"vgf2p8affineqb zmm29, zmm\odd, zmm31, 0",
                r".if \sum < 22",
                r"vpternlogq zmm\sum, zmm28, zmm29, 0x96",
                ".else",
                r"vpternlogq zmm28, zmm29, [{spilled} + 64 * (\sum - 22)], 0x96",
                r"vmovdqa64 [{spilled} + 64 * (\sum - 22)], zmm28",
                ".endif",
                ".endm",
                ".macro add_column column, second, third",
                r"vpbroadcastq zmm30, [{words} + {offset} + 8 * \column]",
                r"vpbroadcastq zmm31, [{words} + {offset} + 8 * \column + 64]",
                r"add_products 22, 23, \column", r"add_products 24, 25, \second",
                ".if {vectors} > 2", r"add_products 26, 27, \third", ".endif",
                ".endm",
                ".macro load_selection vector, even, odd",
                r".if \vector < {vectors}",
                r"vmovdqa64 zmm\even, [{selections} + {offset} + (\vector + 1 - {vectors}) * {stride}]",
                r"vmovdqa64 zmm\odd, [{selections} + {offset} + (\vector + 1 - {vectors}) * {stride} + 64]",
                ".endif",
                ".endm",
                "2:",
                "load_selection 0, 22, 23", "load_selection 1, 24, 25", "load_selection 2, 26, 27",
                "add_column 0, 8, 16", "add_column 1, 9, 17", "add_column 2, 10, 18", "add_column 6, 14, 22",
                "add_column 3, 11, 19", "add_column 4, 12, 20", "add_column 5, 13, 21", "add_column 7, 15, 23",
                "sub {offset}, -128", "test {offset}, {run_mask}", "jnz 2b",
                ".purgem load_selection", ".purgem add_column", ".purgem add_products",
                selections = in(reg) selections.as_ptr_range().end,
                words = in(reg) words.as_ptr_range().end,
                spilled = in(reg) spilled.as_mut_ptr(),
                offset = inout(reg) offset,
                vectors = const VECTORS,
                stride = const STRIDE * size_of::<__m512i>(),
                run_mask = const RUN_SIZE - 1,
                inout("zmm0") sums[0][0], inout("zmm1") sums[0][1], inout("zmm2") sums[0][2], inout("zmm3") sums[0][3],
                inout("zmm4") sums[0][4], inout("zmm5") sums[0][5], inout("zmm6") sums[0][6], inout("zmm7") sums[0][7],
                inout("zmm8") sums[1][0], inout("zmm9") sums[1][1], inout("zmm10") sums[1][2], inout("zmm11") sums[1][3],
                inout("zmm12") sums[1][4], inout("zmm13") sums[1][5], inout("zmm14") sums[1][6], inout("zmm15") sums[1][7],
                inout("zmm16") sums[2][0], inout("zmm17") sums[2][1], inout("zmm18") sums[2][2], inout("zmm19") sums[2][3],
                inout("zmm20") sums[2][4], inout("zmm21") sums[2][5],
                out("zmm22") _, out("zmm23") _, out("zmm24") _, out("zmm25") _, out("zmm26") _,
                out("zmm27") _, out("zmm28") _, out("zmm29") _, out("zmm30") _, out("zmm31") _,
                options(nostack),
            );
        }
    }
    [sums[2][6], sums[2][7]] = spilled;
    registers.copy_from_slice(&sums[..VECTORS]);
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
