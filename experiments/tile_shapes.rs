//! Times register tiles of the product on all threads, with operands in the L1 or the L2 cache, in percent of
//! the issue limit of `gf2p8affineqb`, or of `vpshufb` on a CPU without it. The variants alternate every 20 ms.
//!
//! rustc -O --edition 2024 experiments/tile_shapes.rs -o tile_shapes && ./tile_shapes THREADS

use std::arch::asm;
use std::sync::Barrier;
use std::time::{Duration, Instant};

/// Returns a name and a function that multiplies `$vectors` x `$columns` tiles and returns the count of products.
/// Selections cycle through `$selection_size` bytes, and the table through `$table_size`. The first `$embedded` columns
/// use embedded broadcasts.
macro_rules! define_tile {
    ($vectors:literal, $columns:literal, $embedded:literal, $selection_size:literal, $table_size:literal) => {
        (stringify!($vectors x $columns embedded $embedded selections $selection_size table $table_size), |data| {
            // SAFETY: the offsets stay within the 2 MiB at `data`.
            unsafe {
                asm!(
                    ".altmacro",
                    ".macro load r, offset", "vmovdqa64 zmm\\r, [rsi+rax+\\offset]", ".endm",
                    ".macro product sum, even, odd, first, second",
                    "vgf2p8affineqb zmm28, zmm\\even, zmm30, 0", "vgf2p8affineqb zmm29, zmm\\odd, zmm31, 0",
                    "vpternlogq zmm\\sum, zmm28, zmm29, 0x96", ".endm",
                    ".macro embedded sum, even, odd, offset",
                    "vgf2p8affineqb zmm28, zmm\\even, qword ptr [rdi+rdx+\\offset]{{1to8}}, 0",
                    "vgf2p8affineqb zmm29, zmm\\odd, qword ptr [rdi+rdx+8+\\offset]{{1to8}}, 0",
                    "vpternlogq zmm\\sum, zmm28, zmm29, 0x96", ".endm",
                    ".p2align 6", "2:",
                    ".set v, 0", ".rept 2*{v}", "load %(v), %(64*v)", ".set v, v+1", ".endr",
                    ".set c, 0", ".rept {c}",
                    ".if c >= {e}", "vpbroadcastq zmm30, [rdi+rdx+16*c]", "vpbroadcastq zmm31, [rdi+rdx+16*c+8]", ".endif",
                    ".set v, 0", ".rept {v}",
                    ".if c >= {e}", "product %(2*{v}+c*{v}+v), %(2*v), %(2*v+1)",
                    ".else", "embedded %(2*{v}+c*{v}+v), %(2*v), %(2*v+1), %(16*c)", ".endif",
                    ".set v, v+1", ".endr", ".set c, c+1", ".endr",
                    "add eax, 128*{v}", "and eax, {a}-1", "add edx, 16*{c}", "and edx, {b}-1", "dec rcx", "jnz 2b",
                    ".purgem load", ".purgem product", ".purgem embedded", ".noaltmacro",
                    v = const $vectors, c = const $columns, e = const $embedded,
                    a = const $selection_size << 10, b = const $table_size << 10,
                    inout("rcx") 5000u64 => _, inout("rax") 0u64 => _, inout("rdx") 0u64 => _,
                    in("rsi") data, in("rdi") data.add(1 << 20), clobber_abi("C"),
                );
            }
            5000 * 2 * $vectors * $columns
        })
    };
}

/// As [`define_tile`] for `vpshufb`. The first `$in_memory` selections are memory operands, `$load` loads a table, and an
/// iteration has `$steps` digits.
macro_rules! define_lookups {
    ($vectors:literal, $columns:literal, $in_memory:literal, $steps:literal, $load:literal, $selection_size:literal, $table_size:literal) => {
        (stringify!($vectors x $columns memory $in_memory steps $steps $load $selection_size $table_size), |data| {
            // SAFETY: the offsets stay within the 2 MiB at `data`.
            unsafe {
                asm!(
                    ".altmacro",
                    ".macro load r, offset", "vmovdqa ymm\\r, [r8+\\offset]", ".endm",
                    ".macro product sum, r", "vpshufb ymm14, ymm15, ymm\\r", "vpxor ymm\\sum, ymm\\sum, ymm14", ".endm",
                    ".macro fused sum, offset", "vpshufb ymm14, ymm15, [r8+\\offset]", "vpxor ymm\\sum, ymm\\sum, ymm14", ".endm",
                    "3:", "lea r8, [rsi+rax]", "lea r9, [rdi+rdx]", "lea r10, [r9+64*16*{c}]",
                    ".p2align 6", "2:", ".set s, 0", ".rept {s}",
                    ".set v, {m}", ".rept {v}-{m}", "load %({v}*{c}+v-{m}), %(32*(s*{v}+v))", ".set v, v+1", ".endr",
                    ".set c, 0", ".rept {c}", concat!($load, " ymm15, [r9+32*((s*{c}+c)/2)]"),
                    ".set v, 0", ".rept {v}",
                    ".if v >= {m}", "product %(c*{v}+v), %({v}*{c}+v-{m})",
                    ".else", "fused %(c*{v}+v), %(32*(s*{v}+v))", ".endif",
                    ".set v, v+1", ".endr", ".set c, c+1", ".endr", ".set s, s+1", ".endr",
                    "add r8, 32*{s}*{v}", "add r9, 16*{s}*{c}", "cmp r9, r10", "jne 2b",
                    "add eax, 64*32*{v}", "and eax, {a}-1", "add edx, 64*16*{c}", "and edx, {b}-1", "dec rcx", "jnz 3b",
                    ".purgem load", ".purgem product", ".purgem fused", ".noaltmacro",
                    v = const $vectors, c = const $columns, m = const $in_memory, s = const $steps,
                    a = const $selection_size << 10, b = const $table_size << 10,
                    inout("rcx") 500u64 => _, inout("rax") 0u64 => _, inout("rdx") 0u64 => _,
                    in("rsi") data, in("rdi") data.add(1 << 20), clobber_abi("C"),
                );
            }
            500 * 64 * $vectors * $columns
        })
    };
}

fn run_lookup_limit(data: *const u8) -> usize {
    // SAFETY: the loads stay within `data`.
    unsafe {
        asm!(
            "vmovdqa ymm13, [rsi]", "vmovdqa ymm14, [rsi+32]",
            "2:", ".rept 2", ".irp r,0,1,2,3,4,5,6,7,8,9,10,11",
            "vpshufb ymm12, ymm13, ymm14", "vpxor ymm\\r, ymm\\r, ymm12",
            ".endr", ".endr", "dec rcx", "jnz 2b", inout("rcx") 5000u64 => _, in("rsi") data, clobber_abi("C"),
        );
    }
    24 * 5000
}

type Variant = (&'static str, fn(*const u8) -> usize);

const LOOKUP_VARIANTS: &[Variant] = &[
    ("limit", run_lookup_limit),
    define_lookups!(2, 4, 0, 4, "vbroadcasti128", 4, 4),
    define_lookups!(2, 4, 0, 4, "vbroadcasti128", 128, 8),
    define_lookups!(2, 4, 0, 4, "vbroadcasti128", 128, 16),
    define_lookups!(2, 4, 0, 4, "vbroadcasti128", 8, 128),
    define_lookups!(2, 4, 0, 4, "vmovdqa", 4, 4),
    define_lookups!(2, 4, 0, 16, "vbroadcasti128", 4, 4),
    define_lookups!(2, 6, 0, 4, "vbroadcasti128", 4, 4),
    define_lookups!(2, 6, 0, 4, "vbroadcasti128", 128, 8),
    define_lookups!(3, 3, 0, 4, "vbroadcasti128", 4, 4),
    define_lookups!(3, 4, 1, 4, "vbroadcasti128", 4, 4),
    define_lookups!(3, 4, 1, 4, "vbroadcasti128", 128, 8),
    define_lookups!(3, 4, 1, 4, "vmovdqa", 4, 4),
    define_lookups!(4, 2, 0, 4, "vbroadcasti128", 4, 4),
    define_lookups!(4, 2, 1, 4, "vbroadcasti128", 4, 4),
    define_lookups!(4, 2, 2, 4, "vbroadcasti128", 4, 4),
    define_lookups!(4, 2, 0, 4, "vbroadcasti128", 8, 128),
    define_lookups!(4, 3, 2, 4, "vbroadcasti128", 4, 4),
    define_lookups!(4, 3, 2, 4, "vbroadcasti128", 8, 128),
];

fn run_limit(data: *const u8) -> usize {
    // SAFETY: the loads stay within `data`.
    unsafe {
        asm!(
            ".irp r,16,17,18,19,20,21,22,23,24,25,26,27,30,31", "vmovdqa64 zmm\\r, [rsi+64*\\r]", ".endr",
            "2:", ".irp r,16,17,18,19,20,21,22,23,24,25,26,27",
            "vgf2p8affineqb zmm0, zmm\\r, zmm30, 0", "vgf2p8affineqb zmm1, zmm\\r, zmm31, 0",
            ".endr", "dec rcx", "jnz 2b", inout("rcx") 5000u64 => _, in("rsi") data, clobber_abi("C"),
        );
    }
    24 * 5000
}

const GFNI_VARIANTS: &[Variant] = &[
    ("limit", run_limit),
    define_tile!(2, 8, 0, 16, 8),
    define_tile!(2, 8, 0, 256, 8),
    define_tile!(2, 8, 0, 16, 256),
    define_tile!(2, 8, 4, 16, 8),
    define_tile!(2, 8, 8, 16, 8),
    define_tile!(2, 8, 2, 256, 8),
    define_tile!(2, 8, 4, 256, 8),
    define_tile!(3, 8, 8, 256, 8),
    define_tile!(4, 4, 0, 32, 256),
    define_tile!(4, 4, 1, 16, 256),
    define_tile!(2, 12, 0, 256, 8),
    define_tile!(3, 7, 0, 16, 8),
    define_tile!(3, 7, 0, 256, 8),
    define_tile!(3, 7, 0, 16, 256),
    define_tile!(4, 4, 0, 16, 8),
    define_tile!(4, 4, 0, 256, 8),
    define_tile!(4, 4, 0, 16, 256),
    define_tile!(4, 4, 2, 16, 256),
    define_tile!(4, 5, 0, 16, 256),
];

fn main() {
    let thread_count =
        std::env::args().nth(1).and_then(|count| count.parse().ok()).expect("usage: tile_shapes THREADS");
    let has_gfni = is_x86_feature_detected!("avx512bw") && is_x86_feature_detected!("gfni");
    let variants = if has_gfni { GFNI_VARIANTS } else { LOOKUP_VARIANTS };
    let barrier = Barrier::new(thread_count);
    let run_thread = || {
        let words: Vec<u64> =
            (1..300_000u64).map(|index| index.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_pow(3)).collect();
        let data = words.as_ptr().cast::<u8>().map_addr(|address| address.next_multiple_of(64));
        let mut counts = vec![0; variants.len()];
        for _ in 0..25 {
            for (count, (_, run_variant)) in counts.iter_mut().zip(variants) {
                barrier.wait();
                let start = Instant::now();
                while start.elapsed() < Duration::from_millis(20) {
                    *count += run_variant(data);
                }
            }
        }
        counts
    };
    let counts: Vec<Vec<usize>> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(run_thread)).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    let sum_counts = |index: usize| counts.iter().map(|counts| counts[index]).sum::<usize>() as f64;
    println!("limit: {:.2} G/s per thread", sum_counts(0) / 0.5e9 / thread_count as f64);
    for (index, (name, _)) in variants.iter().enumerate().skip(1) {
        println!("{name}: {:.1}", 100.0 * sum_counts(index) / sum_counts(0));
    }
}
