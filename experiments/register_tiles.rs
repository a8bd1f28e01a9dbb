//! Compares shapes of the innermost loop, in assembly, on operands in the L1 cache. Needs AVX-512 and GFNI.
//!
//! rustc -O --edition 2021 register_tiles.rs && ./register_tiles
//!
//! A tile is key vectors x columns. On a shared host, low percentiles show an idle sibling hyperthread and high
//! percentiles a busy one. The figures are in journal/scan-register-tiles.md.

use std::arch::asm;
use std::time::Instant;

const ITERATION_COUNT: usize = 20_000;

/// Returns a name, the key x row x byte products of one iteration, and the loop.
macro_rules! define_loop {
    ($name:expr, $products:expr, $($line:expr),+) => {{
        let run: fn(*const u8) = |memory| unsafe {
            asm!("2:", $($line,)+ "dec rcx", "jnz 2b", "vzeroupper", inout("rcx") ITERATION_COUNT => _,
                in("rsi") memory, clobber_abi("C"))
        };
        ($name, $products, run)
    }};
}

/// The AVX-512 2x8 tile. Columns in the first list use an embedded broadcast, the others a separate one.
macro_rules! define_avx512_loop {
    ($name:expr, $($embedded:literal)?; $($separate:literal)?) => {
        define_loop!($name, 32 * 512, ".irp r,24,25,26,27", "vmovdqa64 zmm\\r, [rsi+64*\\r]", ".endr"
            $(, concat!(".irp r,", $embedded),
                "vgf2p8affineqb zmm28, zmm24, [rsi+8*\\r]{{1to8}}, 0", "vgf2p8affineqb zmm29, zmm25, [rsi+64+8*\\r]{{1to8}}, 0",
                "vpternlogq zmm\\r, zmm28, zmm29, 0x96",
                "vgf2p8affineqb zmm28, zmm26, [rsi+8*\\r]{{1to8}}, 0", "vgf2p8affineqb zmm29, zmm27, [rsi+64+8*\\r]{{1to8}}, 0",
                "vpternlogq zmm1\\r, zmm28, zmm29, 0x96", ".endr")?
            $(, concat!(".irp r,", $separate), "vpbroadcastq zmm30, [rsi+8*\\r]", "vpbroadcastq zmm31, [rsi+64+8*\\r]",
                "vgf2p8affineqb zmm28, zmm24, zmm30, 0", "vgf2p8affineqb zmm29, zmm25, zmm31, 0",
                "vpternlogq zmm\\r, zmm28, zmm29, 0x96",
                "vgf2p8affineqb zmm28, zmm26, zmm30, 0", "vgf2p8affineqb zmm29, zmm27, zmm31, 0",
                "vpternlogq zmm1\\r, zmm28, zmm29, 0x96", ".endr")?)
    };
}

#[rustfmt::skip]
fn main() {
    let loops = [
        define_loop!("issue limit", 8 * 512, ".irp r,0,1,2,3,4,5,6,7", "vgf2p8affineqb zmm\\r, zmm30, zmm31, 0", ".endr"),
        define_avx512_loop!("avx512 2x8", ; "0,1,2,3,4,5,6,7"),
        define_avx512_loop!("avx512 2x8, 4 embedded", "0,1,2,3"; "4,5,6,7"),
        define_avx512_loop!("avx512 2x8, 8 embedded", "0,1,2,3,4,5,6,7";),
        define_loop!("avx2-gfni 1x8", 8 * 256, "vmovdqa ymm8, [rsi+1024]", ".irp r,0,1,2,3,4,5,6,7",
            "vpbroadcastq ymm9, [rsi+8*\\r]", "vgf2p8affineqb ymm9, ymm8, ymm9, 0", "vpxor ymm\\r, ymm\\r, ymm9", ".endr"),
        define_loop!("avx2-gfni 2x4", 8 * 256, "vmovdqa ymm8, [rsi+1024]", "vmovdqa ymm7, [rsi+2048]", ".irp r,0,1,2,3",
            "vpbroadcastq ymm9, [rsi+8*\\r]", "vgf2p8affineqb ymm6, ymm8, ymm9, 0", "vpxor ymm\\r, ymm\\r, ymm6",
            "vgf2p8affineqb ymm6, ymm7, ymm9, 0", "vpxor ymm1\\r, ymm1\\r, ymm6", ".endr"),
        define_loop!("avx2-gfni 1x8, wide words", 8 * 256, "vmovdqa ymm8, [rsi+1024]", ".irp r,0,1,2,3,4,5,6,7",
            "vgf2p8affineqb ymm9, ymm8, [rsi+32*\\r], 0", "vpxor ymm\\r, ymm\\r, ymm9", ".endr"),
        define_loop!("pshufb 1x8", 8 * 256, "vmovdqa ymm8, [rsi+1024]", "vpsrlw ymm9, ymm8, 4", "vpand ymm8, ymm8, ymm15",
            "vpand ymm9, ymm9, ymm15", ".irp r,0,1,2,3,4,5,6,7",
            "vbroadcasti128 ymm10, [rsi+32*\\r]", "vpshufb ymm10, ymm10, ymm8", "vpxor ymm\\r, ymm\\r, ymm10",
            "vbroadcasti128 ymm10, [rsi+16+32*\\r]", "vpshufb ymm10, ymm10, ymm9", "vpxor ymm\\r, ymm\\r, ymm10", ".endr"),
        define_loop!("pshufb 2x4, split nibbles", 8 * 128, "vmovdqa ymm8, [rsi+1024]", "vmovdqa ymm7, [rsi+2048]", ".irp r,0,1,2,3",
            "vbroadcasti128 ymm9, [rsi+16*\\r]", "vpshufb ymm6, ymm9, ymm8", "vpxor ymm\\r, ymm\\r, ymm6",
            "vpshufb ymm6, ymm9, ymm7", "vpxor ymm1\\r, ymm1\\r, ymm6", ".endr"),
        // The classic method: each lookup adds 4 rows of 128 bytes to one key's sums.
        define_loop!("row tables, 4 bits", 8 * 512, ".irp r,0,1,2,3", "vmovdqa ymm\\r, [rsi+32*\\r+20480]", ".endr",
            ".irp t,0,1,2,3,4,5,6,7", "movzx eax, byte ptr [rsi+\\t]",
            ".irp r,0,1,2,3", "vpxor ymm\\r, ymm\\r, [rsi+8*rax+2048*\\t+32*\\r]", ".endr", ".endr",
            ".irp r,0,1,2,3", "vmovdqa [rsi+32*\\r+25000/64*64], ymm\\r", ".endr"),
    ];
    let memory = vec![0u8; 1 << 16];
    let memory = memory[memory.as_ptr().align_offset(64)..].as_ptr();
    let mut rates = loops.map(|_| Vec::new());
    for _ in 0..5000 {
        for ((_, products, run), rates) in loops.iter().zip(&mut rates) {
            let start = Instant::now();
            run(memory);
            rates.push(f64::from(*products) / start.elapsed().as_secs_f64());
        }
    }
    rates.iter_mut().for_each(|rates| rates.sort_by(|a, b| b.total_cmp(a)));
    println!("percent of the issue limit at the 5th, 50th and 90th percentile of time");
    for ((name, ..), samples) in loops.iter().zip(&rates) {
        println!("{name:<28}{:.1?}", [250, 2500, 4500].map(|rank| 100.0 * samples[rank] / rates[0][250]));
    }
}
