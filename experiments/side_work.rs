//! Measures what extra work costs when it is interleaved with the GFNI loop. Needs AVX-512, VAES and GFNI.
//!
//! rustc -O -C target-cpu=native --edition 2021 side_work.rs && ./side_work
//!
//! One iteration multiplies 2 key vectors by 2 groups of 8 columns: 32 `gf2p8affineqb`, so 16 cycles at the issue
//! limit. All operands are in the L1 cache. The figures are in journal/scan-overlap.md.

use std::arch::{asm, x86_64::*};
use std::hint::black_box;
use std::time::Instant;

const ITERATION_COUNT: usize = 32;
type Vectors = [__m512i; 2 * ITERATION_COUNT];

#[repr(C)]
struct Operands {
    selections: [Vectors; 2],
    words: [[i64; 16]; ITERATION_COUNT],
    sums: [__m512i; 16],
    round_keys: [__m512i; 11],
    inputs: [Vectors; 4],
    outputs: [Vectors; 2],
    lookup_offsets: [[u16; 16]; ITERATION_COUNT],
}

#[inline(always)]
unsafe fn xor3(mut first: __m512i, second: __m512i, third: __m512i) -> __m512i {
    asm!("vpternlogq {}, {}, {}, 0x96", inout(zmm_reg) first, in(zmm_reg) second, in(zmm_reg) third, options(pure, nomem, nostack));
    first
}

/// Each iteration also does `HASHES` leaf hashes, two sums of `TERMS` vectors, and `LOOKUPS` Four Russians lookups.
#[inline(never)]
unsafe fn multiply<const HASHES: usize, const TERMS: usize, const LOOKUPS: usize>(operands: &mut Operands) {
    let mut sums = operands.sums;
    for index in 0..ITERATION_COUNT {
        for column in 0..8 {
            let [even, odd] = [column, column + 8].map(|word| _mm512_set1_epi64(operands.words[index][word]));
            for (vector, selection) in operands.selections.iter().enumerate() {
                let even = _mm512_gf2p8affine_epi64_epi8::<0>(selection[2 * index], even);
                let odd = _mm512_gf2p8affine_epi64_epi8::<0>(selection[2 * index + 1], odd);
                sums[2 * column + vector] = xor3(sums[2 * column + vector], even, odd);
            }
        }
        for position in 2 * index..2 * index + HASHES {
            let [seed, mask, correction, _] = operands.inputs.each_ref().map(|input| input[position % 16]);
            let mut state = _mm512_xor_si512(seed, operands.round_keys[0]);
            for round in 1..10 {
                state = _mm512_aesenc_epi128(state, operands.round_keys[round]);
            }
            let last_key = _mm512_ternarylogic_epi64::<0x78>(seed, mask, correction);
            operands.outputs[0][position] = _mm512_aesenclast_epi128(state, last_key);
        }
        for position in 2 * index..2 * index + 2 {
            if let Some(sum) = (0..TERMS).map(|term| operands.inputs[term][position]).reduce(|a, b| _mm512_xor_si512(a, b)) {
                operands.outputs[1][position] = sum;
            }
        }
        // Eight lookups in tables of 64 entries cover 48 rows of 64 bytes for one key, as 6 GFNI instructions do.
        for key in 0..LOOKUPS / 8 {
            let offsets = &operands.lookup_offsets[index][8 * key..];
            let look_up = |table: usize| *operands.inputs.as_ptr().cast::<__m512i>().byte_add(offsets[table].into());
            let sum = &mut operands.outputs[0][2 * index + key];
            *sum = (0..4).fold(*sum, |sum, pair| xor3(sum, look_up(2 * pair), look_up(2 * pair + 1)));
        }
    }
    operands.sums = sums;
}

unsafe fn run_issue_limit(_: &mut Operands) {
    asm!("2:", ".rept 4", ".irp r,0,1,2,3,4,5,6,7", "vgf2p8affineqb zmm\\r, zmm30, zmm31, 0", ".endr", ".endr", "dec rcx", "jnz 2b",
        inout("rcx") ITERATION_COUNT => _, clobber_abi("C"));
}

fn main() {
    let variants: [(&str, unsafe fn(&mut Operands)); 10] = [
        ("issue limit", run_issue_limit),
        ("multiply", multiply::<0, 0, 0>),
        ("+ 1 hash", multiply::<1, 0, 0>),
        ("+ 2 hashes", multiply::<2, 0, 0>),
        ("+ 2 sums of 2", multiply::<0, 2, 0>),
        ("+ 2 sums of 4", multiply::<0, 4, 0>),
        ("+ 1 hash, 2 sums of 2", multiply::<1, 2, 0>),
        ("+ 8 lookups", multiply::<0, 0, 8>),
        ("+ 16 lookups", multiply::<0, 0, 16>),
        ("+ 8 lookups, 2 sums of 4", multiply::<0, 4, 8>),
    ];
    let mut operands: Box<Operands> = Box::new(unsafe { std::mem::zeroed() });
    for (index, offset) in operands.lookup_offsets.as_flattened_mut().iter_mut().enumerate() {
        *offset = (index * 37 % 256 * 64) as u16;
    }
    let mut durations = variants.map(|_| Vec::new());
    for _ in 0..1000 {
        for ((_, function), durations) in variants.iter().zip(&mut durations) {
            let start = Instant::now();
            (0..1000).for_each(|_| unsafe { function(black_box(&mut operands)) });
            durations.push(start.elapsed().as_secs_f64());
        }
    }
    durations.iter_mut().for_each(|durations| durations.sort_by(f64::total_cmp));
    println!("cycles per iteration at the 5th, 50th and 90th percentile");
    for ((name, _), samples) in variants.iter().zip(&durations) {
        println!("{name:<28}{:.1?}", [50, 500, 900].map(|rank| 16.0 * samples[rank] / durations[0][50]));
    }
}
