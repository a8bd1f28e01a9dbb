# The innermost loop of each backend

**Problem.** Without GFNI the product needs table lookups, and with 16 registers the choice of what stays in them
matters. `experiments/register_tiles.rs` times each candidate in assembly, with operands in the L1 cache.

The figures are percent of the 512-bit GFNI issue limit on Zen 5, over four runs. A tile is key vectors x columns.

| Loop | Idle sibling (5th percentile) | Busy sibling (90th) | Used |
|---|---|---|---|
| AVX-512, 2x8 | 99.7 | 63 to 85 | `avx512-gfni` |
| The same, 4 columns with embedded broadcasts | 99.7 | 59 to 77 | |
| The same, all embedded | 88.7 | 50 to 65 | |
| AVX2 and GFNI, 1x8 | 43.1 | 21 to 29 | |
| AVX2 and GFNI, 2x4 | 43.5 | 25 to 33 | `avx2-gfni` |
| The same 1x8, words broadcast in advance | 43.9 | 26 to 35 | |
| `pshufb`, 1x8 | 19.9 | 11 to 15 | |
| `pshufb`, 2x4, nibbles split in advance | 22.1 | 13 to 17 | `avx2` |
| Classic Four Russians: 4-bit tables of 128-byte rows | 19.6 | 11 to 15 | |

**Choice for AVX2.** `pshufb` works at any width, so 79-byte rows and 3-byte nodes waste nothing, and it shares the
driver and the key layout with GFNI. The classic method is no faster even at its best width. The 2x4 form is 11% faster
in this loop, but it doubles the selection vectors' size, and a whole scan gains
only about 3% ([scan-narrow-rows](scan-narrow-rows.md)).
Intel cores before Ice Lake issue one `pshufb` per cycle and may prefer the classic method; none was available.

**Wrong guess.** With a busy sibling the scan loses up to half its speed while a pure GFNI loop loses little. That
suggested a limit on micro-operations, which embedded broadcasts reduce by a quarter. They were slower.

**Compiler problems**, both found with `perf`:

- With the `vpternlogq` intrinsic, LLVM moved all 16 accumulators in every iteration. Inline assembly removes the moves.
  The gain was within the host's noise.
- A loop over the stages of the byte transposition stayed rolled and called `memcpy`. Expansion and copies took 27% of a
  scan at `k = 13`; as straight-line code they take 12%.
