//! The AVX2 kernels: 32 keys in a vector.

use std::arch::x86_64::*;

use super::{Simd, build_array, define_capability, define_operations};
use crate::layout::Word;

/// Multiplies with the method of Four Russians: `pshufb` looks up 4 selection bits in a table of 16 row sums.
#[derive(Clone, Copy)]
pub(crate) struct Avx2(());

/// As [`Avx2`], with AES on whole vectors.
#[derive(Clone, Copy)]
pub(crate) struct Avx2Vaes(());

/// Multiplies with `gf2p8affineqb`.
#[derive(Clone, Copy)]
pub(crate) struct Avx2Gfni(());

/// The XOR of every subset of rows 0 to 3 of a word, and of rows 4 to 7. The alignment keeps it within a cache line.
#[derive(Clone, Copy)]
#[repr(C, align(32))]
pub(super) struct Tables([__m128i; 2]);

define_capability!(Avx2: "avx2", "aes");
define_capability!(Avx2Vaes: "avx2", "aes", "vaes");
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

macro_rules! define_lookup_items {
    () => {
        type Operand = Tables;
        const DIGIT_COUNT: usize = 2;

        define_operations! {
            fn get_digit(bytes: __m256i, digit: usize) -> __m256i {
                _mm256_and_si256(if digit == 0 { bytes } else { _mm256_srli_epi16::<4>(bytes) }, _mm256_set1_epi8(0x0f))
            }
            fn multiply(selection: __m256i, tables: &Tables, digit: usize) -> __m256i {
                _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(tables.0[digit]), selection)
            }
        }

        #[inline(always)]
        fn prepare_operands<'a>(self, words: &'a [Word], buffer: &'a mut Vec<Tables>) -> &'a [Tables] {
            // SAFETY: `self` proves that the CPU supports AVX2.
            unsafe { build_tables(words, buffer) }
        }
    };
}

macro_rules! define_vaes_items {
    () => {
        const AES_STATE_COUNT: usize = 8;

        define_operations! {
            fn encrypt_round(state: __m256i, round_key: __m256i) -> __m256i { _mm256_aesenc_epi128(state, round_key) }
            fn encrypt_last_round(state: __m256i, round_key: __m256i) -> __m256i {
                _mm256_aesenclast_epi128(state, round_key)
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

// SAFETY: only `detect` constructs a value, and `Vector` holds integers.
unsafe impl Simd for Avx2 {
    const AES_STATE_COUNT: usize = 4;

    define_common_items!();
    define_lookup_items!();

    define_operations! {
        fn encrypt_round(state: __m256i, round_key: __m256i) -> __m256i {
            apply_to_lanes!(_mm_aesenc_si128(state, round_key))
        }
        fn encrypt_last_round(state: __m256i, round_key: __m256i) -> __m256i {
            apply_to_lanes!(_mm_aesenclast_si128(state, round_key))
        }
    }
}

// SAFETY: only `detect` constructs a value, and `Vector` holds integers.
unsafe impl Simd for Avx2Vaes {
    define_common_items!();
    define_lookup_items!();
    define_vaes_items!();
}

#[target_feature(enable = "avx2")]
fn build_tables<'a>(words: &[Word], buffer: &'a mut Vec<Tables>) -> &'a [Tables] {
    buffer.resize(buffer.len().max(words.len()), Tables([_mm_setzero_si128(); 2]));
    let indices = const { [get_pair_indices(0), get_pair_indices(1)] };
    let [first_indices, second_indices] = [0, 1].map(|pair| Avx2::load_vector(indices[pair].as_chunks().0, 0));
    let build_pair = |words: &[Word; 2], tables: &mut [Tables; 2]| {
        // SAFETY: `words` has the 16 bytes that the unaligned load reads.
        let rows = _mm256_broadcastsi128_si256(unsafe { _mm_loadu_si128(words.as_ptr().cast()) });
        let pair_sums = _mm256_xor_si256(rows, _mm256_srli_epi16::<8>(rows));
        let sources = [_mm256_unpacklo_epi64(rows, pair_sums), _mm256_unpackhi_epi64(rows, pair_sums)];
        for (tables, source) in tables.iter_mut().zip(sources) {
            let sums = _mm256_xor_si256(
                _mm256_shuffle_epi8(source, first_indices),
                _mm256_shuffle_epi8(source, second_indices),
            );
            // SAFETY: `tables` has the size and the alignment of a vector.
            unsafe { _mm256_store_si256(tables.0.as_mut_ptr().cast(), sums) };
        }
    };
    let (tables, (word_pairs, remainder)) = (&mut buffer[..words.len()], words.as_chunks());
    assert!(remainder.is_empty(), "a stripe has an even number of groups");
    let ((word_chunks, last_words), (table_chunks, last_tables)) =
        (word_pairs.as_chunks::<4>(), tables.as_chunks_mut().0.as_chunks_mut::<4>());
    // The chunks unroll the loop, whose overhead would otherwise be a fifth of its instructions.
    for (words, tables) in word_chunks.iter().zip(table_chunks) {
        build_array!(4, |index| build_pair(&words[index], &mut tables[index]));
    }
    last_words.iter().zip(last_tables).for_each(|(words, tables)| build_pair(words, tables));
    tables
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

// SAFETY: only `detect` constructs a value, and `Vector` holds integers.
unsafe impl Simd for Avx2Gfni {
    type Operand = Word;

    define_common_items!();
    define_vaes_items!();

    define_operations! {
        fn multiply(selection: __m256i, word: &Word, _digit: usize) -> __m256i {
            _mm256_gf2p8affine_epi64_epi8::<0>(selection, _mm256_set1_epi64x(i64::from_le_bytes(*word)))
        }
    }

    #[inline(always)]
    fn prepare_operands<'a>(self, words: &'a [Word], _buffer: &'a mut Vec<Word>) -> &'a [Word] {
        words
    }
}
