# Strassen's algorithm in the scan

[scan-panels](scan-panels.md) has since replaced this design with one level, and [scan-outer-level](scan-outer-level.md) has added a second.

**Problem.** The innermost loop runs at 99.7% of the `gf2p8affineqb` issue limit, so only fewer multiplications can pass
that limit. A worker's memory must stay near 4 slices, which rules out storing the table's sums (1.75 times the slice
for each level).

**Method.** All variants ran alternately in one process, on one vCPU of a shared Zen 5 host, and their answers were
compared. A *ratio* is the median speed ratio of adjacent runs. *Rows* is the time of the row product in percent of the
issue-limit time, at the 3rd percentile over tiles; its ideal is 87.5 for one level, 76.6 for two and 67.0 for three.
The host's noise is about 3% on a ratio.

**Whole rows, 1M records.**

| Levels | Keys per block | Rows | Ratio to no Strassen |
|---|---|---|---|
| 0 | 512 | 104 | 1.00 |
| 1 | 512 | 100 | 1.03 (0.94 with a busy sibling hyperthread) |
| 1 | 1,024 | 95 | 1.08 |
| 1 | 2,048 | 93 | 1.11 |
| 2 | 1,024 | 119 | 0.89 |
| 2 | 2,048 | 98 | 1.05 |
| 2 | 4,096 | 89 | 1.10 (1.05 to 1.09 times one level when the host is busy) |
| 3 | 4,096 | 137 | 0.69 times one level |

**Worker shapes**, as ratios to the plain product.

| Shape | 1 level, 512 keys | 1 level, 1,024 | 1 level, 2,048 | 2 levels, 4,096 |
|---|---|---|---|---|
| `k = 13` | 0.90 to 0.98 | 0.90 to 0.94 | 0.93 to 1.00 | Not run: 10 stripes |
| `k = 8` | 0.78 | 0.96 to 1.02 | 0.97 to 1.05 | 0.84 |

With `avx2`, one and two levels gave 1.10 and 1.11 on whole rows at 2,048 keys, three gave 0.93, and one level gave 0.99
to 1.01 at `k = 13`.

**Choice.** One level from 768 keys and two from 3,072, only for rows of at least 256 bytes (`kernel/x86/plan.rs`).
Narrow rows use the plain product, so the shapes of profile `reference` gain nothing from Strassen. To repeat the
comparison, edit `DEPTH_COSTS` there and `MIN_WIDE_ROW_WIDTH` in `layout.rs`. Three levels also need sums of 8 terms.

**Each change by itself.**

| Change | Effect |
|---|---|
| Sums inside the GFNI loop instead of before it | One level at `k = 13`: 1.05 to 1.06, and 1.10 to 1.15 with the table in cache. Two levels on whole rows: 0.91 to 1.01, because 4-term sums wait for the L2 cache either way |
| Prefetch of the products' accumulators | 1.21 at two levels; they are 12.8 MB |
| Prefetch of the next keys' state during the Merkle product | 1.04 at 4,096 keys, 1.02 at 1,024 |
| Operand addresses computed once per tile, all loops inlined | Rows 99 to 94 at one level and 1,024 keys; none at two levels |
| Half a sum per multiplication, to spread the loads | None; removed |
| Prefetching only in multiplications that form no sum | Rows 94 to 90 |
| Tiles of 2 leaves instead of 4, at two levels | 0.98 to 1.05; removed, since it doubles the accumulators' traffic |

**Wrong guesses.** An operation count predicted 7 to 10% at `k = 13` and 512 keys. It priced a sum at 1 to 1.5 cycles
per vector. The measured price was 4.8, because the terms come from the L2 cache at about 2.4 cycles per line, on top of
the selection vectors that already stream from there. The same traffic keeps two levels at 89 instead of 77.

**Winograd's inner-product trick** was not built, because it does not apply. It needs a commutative product, and the
instruction multiplies 8x8 bit matrices: `(A1 + B2)(B1 + A2)ᵀ` contains `A1·B1ᵀ` plus the transpose of `A2·B2ᵀ`, and the
two cannot be separated afterwards. Even if they could, its two extra XORs per instruction would cap the gain at 14%.
