//! The innermost loop: selection vectors times one stripe of table words, accumulated in registers.

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};

use super::Simd;
use crate::layout::Word;

/// Words between the one that is multiplied and the one that is prefetched.
const PREFETCH_DISTANCE: usize = 128;

/// Adds `selections[v]` times `words`, which is `[group][column]`, to `sums[v]`. The number of groups is even.
#[inline(always)]
pub(super) fn multiply_stripe<S: Simd, const VECTORS: usize>(
    simd: S,
    selections: [&[S::Vector]; VECTORS],
    words: &[Word],
    sums: [&mut [S::Vector]; VECTORS],
) {
    macro_rules! dispatch_width {
        ($($width:literal)*) => {
            match sums[0].len() {
                $($width => simd.run(#[inline(always)] || multiply_tile::<S, VECTORS, $width>(simd, selections, words, sums)),)*
                width => unreachable!("stripe has {width} columns"),
            }
        };
    }
    dispatch_width!(1 2 3 4 5 6 7 8)
}

#[inline(always)]
fn multiply_tile<S: Simd, const VECTORS: usize, const WIDTH: usize>(
    simd: S,
    selections: [&[S::Vector]; VECTORS],
    words: &[Word],
    sums: [&mut [S::Vector]; VECTORS],
) {
    let mut registers = [[simd.zero(); WIDTH]; VECTORS];
    for vector in 0..VECTORS {
        registers[vector].copy_from_slice(sums[vector]);
    }
    let pair_count = selections[0].len() / 2;
    let selections = selections.map(|selection| &selection.as_chunks::<2>().0[..pair_count]);
    let pairs = &words.as_chunks::<WIDTH>().0.as_chunks::<2>().0[..pair_count];
    for (index, [even_words, odd_words]) in pairs.iter().enumerate() {
        for words in [even_words, odd_words] {
            // SAFETY: SSE is part of x86-64, and a prefetch of any address has no effect on the program.
            unsafe { _mm_prefetch::<_MM_HINT_T0>(words.as_ptr().wrapping_add(PREFETCH_DISTANCE).cast()) };
        }
        for column in 0..WIDTH {
            for vector in 0..VECTORS {
                let [even, odd] = selections[vector][index];
                let (even, odd) = (simd.multiply(even, even_words[column]), simd.multiply(odd, odd_words[column]));
                registers[vector][column] = simd.xor3(registers[vector][column], even, odd);
            }
        }
    }
    for vector in 0..VECTORS {
        sums[vector].copy_from_slice(&registers[vector]);
    }
}
