//! Measures the `gf2p8affineqb` issue limit with all threads running at once, and what the scan's innermost loop and
//! the memory reach beside it. On a CPU without AVX-512 and GFNI, the limit is that of `vpshufb` with `vpxor`.
//!
//! rustc -O --edition 2024 experiments/issue_limit.rs -o issue_limit && ./issue_limit THREADS

use std::arch::asm;
use std::sync::Barrier;
use std::time::{Duration, Instant};

const DURATION: Duration = Duration::from_secs(1);
/// An instruction multiplies 8 rows by 64 keys, and a table of 1 million records has 2^28 bytes.
const SLOTS_PER_INSTRUCTION: f64 = 512.0 / (1 << 28) as f64;
const STREAM_SIZE: usize = 64 << 20;

#[repr(align(64))]
struct Operands([u64; 4096]);

/// Returns the sum over threads of the units per second that `run_work` reports for a thread's own `create_state`.
fn measure_rate<T>(thread_count: usize, create_state: fn() -> T, run_work: fn(&T) -> usize) -> f64 {
    let barrier = Barrier::new(thread_count);
    let run_thread = || {
        let state = create_state();
        barrier.wait();
        let (start, mut unit_count) = (Instant::now(), 0);
        while start.elapsed() < DURATION {
            unit_count += run_work(&state);
        }
        unit_count as f64 / start.elapsed().as_secs_f64()
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(run_thread)).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).sum()
    })
}

/// Operands that are not zero, since power and therefore the clock rate depend on them.
fn create_operands() -> Operands {
    Operands(std::array::from_fn(|index| (index as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_pow(3)))
}

fn run_instruction(operands: &Operands) -> usize {
    // SAFETY: `main` checked the instructions, and the loads stay within `operands`.
    unsafe {
        asm!(
            ".irp r,16,17,18,19,20,21,22,23,24,25,26,27,30,31", "vmovdqa64 zmm\\r, [rsi+64*\\r]", ".endr",
            "2:", ".irp r,16,17,18,19,20,21,22,23,24,25,26,27",
            "vgf2p8affineqb zmm0, zmm\\r, zmm30, 0", "vgf2p8affineqb zmm1, zmm\\r, zmm31, 0",
            ".endr", "dec rcx", "jnz 2b",
            inout("rcx") 50_000u64 => _, in("rsi") operands.0.as_ptr(), clobber_abi("C"),
        );
    }
    24 * 50_000
}

/// The 2x8 register tile of `avx512-gfni`, on one stripe in the L1 cache.
fn run_innermost_loop(operands: &Operands) -> usize {
    // SAFETY: `main` checked the instructions, and the loads stay within `operands`.
    unsafe {
        asm!(
            "3:", "mov rdi, rsi", "mov eax, 64", "2:",
            "vmovdqa64 zmm16, [rdi]", "vmovdqa64 zmm17, [rdi+64]",
            "vmovdqa64 zmm18, [rdi+8192]", "vmovdqa64 zmm19, [rdi+8256]",
            ".irp r,0,1,2,3,4,5,6,7",
            "vpbroadcastq zmm30, [rdi+16384+8*\\r]", "vpbroadcastq zmm31, [rdi+16448+8*\\r]",
            "vgf2p8affineqb zmm8, zmm16, zmm30, 0", "vgf2p8affineqb zmm9, zmm17, zmm31, 0",
            "vpternlogq zmm\\r, zmm8, zmm9, 0x96",
            "vgf2p8affineqb zmm8, zmm18, zmm30, 0", "vgf2p8affineqb zmm9, zmm19, zmm31, 0",
            "vpternlogq zmm2\\r, zmm8, zmm9, 0x96",
            ".endr", "add rdi, 128", "dec eax", "jnz 2b", "dec rcx", "jnz 3b",
            inout("rcx") 500u64 => _, in("rsi") operands.0.as_ptr(), clobber_abi("C"),
        );
    }
    32 * 64 * 500
}

/// A lookup multiplies 4 rows by 32 keys, so 4 of them count as one `gf2p8affineqb`.
fn run_lookups(operands: &Operands) -> usize {
    // SAFETY: `main` checked the instructions, and the loads stay within `operands`.
    unsafe {
        asm!(
            "vmovdqa ymm13, [rsi]", "vmovdqa ymm14, [rsi+32]",
            "2:", ".rept 2", ".irp r,0,1,2,3,4,5,6,7,8,9,10,11",
            "vpshufb ymm12, ymm13, ymm14", "vpxor ymm\\r, ymm\\r, ymm12",
            ".endr", ".endr", "dec rcx", "jnz 2b",
            inout("rcx") 50_000u64 => _, in("rsi") operands.0.as_ptr(), clobber_abi("C"),
        );
    }
    24 * 50_000 / 4
}

fn read_stream(bytes: &Vec<u8>) -> usize {
    // SAFETY: `main` checked the instructions, and `bytes` has `STREAM_SIZE` bytes.
    unsafe {
        asm!(
            "2:", "vpxor ymm0, ymm0, [rsi]", "vpxor ymm1, ymm1, [rsi+32]", "add rsi, 64", "dec rcx", "jnz 2b",
            inout("rcx") STREAM_SIZE / 64 => _, inout("rsi") bytes.as_ptr() => _, clobber_abi("C"),
        );
    }
    STREAM_SIZE
}

fn main() {
    assert!(is_x86_feature_detected!("avx2"), "the CPU lacks AVX2");
    let thread_count =
        std::env::args().nth(1).and_then(|count| count.parse().ok()).expect("usage: issue_limit THREADS");
    let get_slot_rate = |run_work| measure_rate(thread_count, create_operands, run_work) * SLOTS_PER_INSTRUCTION;
    if is_x86_feature_detected!("avx512bw") && is_x86_feature_detected!("gfni") {
        println!("issue limit: {:.0} slots/s at 1M records", get_slot_rate(run_instruction));
        println!("innermost loop: {:.0} slots/s at 1M records", get_slot_rate(run_innermost_loop));
    } else {
        println!("issue limit: {:.0} slots/s at 1M records", get_slot_rate(run_lookups));
    }
    println!("memory reads: {:.0} GB/s", measure_rate(thread_count, || vec![1; STREAM_SIZE], read_stream) / 1e9);
}
