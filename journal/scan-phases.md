# The phases of a scan with several versions

**Problem.** With several list versions in use, a pool ran at 77 to 82% of its speed with one, and the target is 93%. A loaded worker scans up to 1,536 keys for each stripe and step.
They belong to two to five versions, each with its own AES keys and overlays. [time-breakdown](time-breakdown.md) also put 27% of a scan outside the row product.

**Result.** Full blocks of several versions are scanned **1.08 to 1.16 times** as fast, and 256 keys of three versions 1.5 times. One version gains 0 to 3%.
The kernel alone keeps 95 to 100% of its speed with a small overlay. With a large one for about half of the keys it keeps 88 to 96%, typically 91%, and with a chain of two 82 to 88%.
**So 93% is missed while a large update is in use, unless the host is quiet.** The last section says what stands in the way.

**Method.** `experiments/compare_scans/version_mix.rs` links several versions of the kernel into one process, runs them in random order on a random slice of a stripe of 16M records, and compares all their answers.
The figures are CPU time on a Zen 5 with GFNI, whose 32 vCPUs had a load average of 20 to 190, with under 1 s of steal time in the last series. Equal builds differ by up to 2% in a series of 12 rounds,
so the small gains come from longer series. A mix such as `900+600L+36s` lists the keys of each version and its overlays: `s` has 750 changes, and `L` 300,000, or 146 rows for each leaf.
Both are synthetic. The kernel before is that of `dade355c`.

```sh
PROGRAM=version_mix experiments/compare_scans/build.sh /tmp/compare before=OLD_SOURCE now=crates/blindlist-scan/src
/tmp/compare/target/release/compare 1 12 1536 750+786L 900+600L+36s
```

`dade355c` needs `KeyRun::overlay` changed to a list for that.

## Before and after

Three series, on one thread each. The times are those of a key, relative to 1,536 keys of one version in the same kernel, where a key and leaf take 90 to 112 ns.

| Mix | Time before | Time now | Speed-up |
|---|---|---|---|
| `1536` | 1 | 1 | 1.02; 1.00; 0.99 |
| `1500+36` | 1.08; 1.13; 1.13 | 0.98; 0.99; 1.00 | 1.10; 1.11; 1.08 |
| `1500+36s` | 1.07; 1.11; 1.11 | 1.00; 1.06; 1.02 | 1.13; 1.09; 1.10 |
| `1536L` | 1.08; 1.15; 1.11 | 1.08; 1.18; 1.08 | 1.00; 0.98; 1.03 |
| `750+786L` | 1.21; 1.22; 1.26 | 1.04; 1.10; 1.13 | 1.16; 1.11; 1.09 |
| `900+600L+36s` | 1.21; 1.24; 1.27 | 1.11; 1.10; 1.08 | 1.13; 1.12; 1.12 |
| `700+500L+200s+100s+36s` | 1.20; 1.31; 1.26 | 1.08; 1.15; 1.11 | 1.14; 1.11; 1.11 |
| `832` | 1.01; 1.08; 1.14 | 1.05; 1.07; 1.08 | 1.00; 1.01; 1.01 |
| `500+300L+32s` | 1.19; 1.23; 1.33 | 1.18; 1.23; 1.26 | 1.04; 1.02; 1.02 |
| `256` | 1.12; 1.17; 1.22 | 1.11; 1.15; 1.12 | 1.02; 1.02; 1.02 |
| `200+50L+6s` | 1.90; 2.10; 2.17 | 1.30; 1.39; 1.38 | 1.50; 1.50; 1.50 |
| `1536ssss` | No chains | 1.04; 1.09; 1.07 | |
| `500+500L+536LL` | | 1.16; 1.17; 1.21 | |
| `700+500L+200LL+100LLs+36LLss` | | 1.15; 1.21; 1.19 | |

The series precede the last row of the table of changes. When the load average was about 30, `750+786L` took 1.06 on four threads, and the profile of `500+500L+536LL` gave 1.13.
Before, a mix of 1,536 keys padded to more than one block. A worker avoided most of that by admitting fewer keys, so its gain is smaller than the speed-up.

| Other kernels, one series each | One version | `900+600L+36s` | `200+50s+6s` |
|---|---|---|---|
| Whole records | 1.00 | 1.14 | 1.42 |
| `avx2-gfni` | 1.03 | 1.15 | 1.24 |
| `avx2`, on the Zen 5 | 1.00 | 1.05 | 1.22 |
| Coded rows of 79 bytes, with `1024` and `40+20s+4s`: GFNI; `avx2` | 0.99; 1.01 | | 1.95; 1.66 |

On a Zen 3, only the variants from the packed bands on were compared, with 1, 8 and 32 threads, and did not differ beyond the noise. There `900+600L+36Ls` took 1.03 to 1.13.

**What it costs.** Setting up a scan takes about 60 ns more for each key. With 8 leaves for a thread that is 2%, and with 2 leaves of coded rows 3 to 12%, or up to 4 µs.

## The profile

The limit is in cycles for 64 keys and one leaf, at two GFNI, AES or shuffle instructions and one store for each cycle. The shares are `perf` samples by inlined source line, from one run each on the busy host.
An idle core ran at 3.67 GHz, where `dade355c` took 22,700 cycles: **86% of its limit of 19,460.** With two Strassen levels the limit is 17,600.

| Phase | Limit, before; now | `1536`, before | Now | `750+786L`, before | Now |
|---|---|---|---|---|---|
| Innermost loop of the rows | 16,128; 14,112 | 70.1% | 58.9% | 58.6% | 52.6% |
| Strassen's table operands, and its additions to the sums | Overlapped | 5.5% | 9.8% | 7.4% | 8.2% |
| Strassen's selection operands | 224; 392 | 2.3% | 7.6% | 2.3% | 7.4% |
| Key expansion, transposition, folding | 976 | 6.3% | 7.4% | 5.5% | 7.4% |
| Merkle levels 1 to 5 | 1,984 | 10.8% | 10.3% | 8.5% | 10.0% |
| Band products: upper levels and changed rows | 152, and 810 for a key with `L` | 0.9% | 0.9% | 3.0% | 3.5% |
| Gathering their selections | 90 for a key with `L` | 0.3% | 0.5% | 1.9% | 2.4% |
| Reading their words | For each leaf | 0.7% | 0.4% | 4.2% | 1.9% |
| Adding dense nodes to the leaf's | For each leaf | | | 4.9% | 1.5% |
| Prefetching for the two lines above | | | 0.6% | | 1.0% |
| Setup, merging the answers, and the rest | | 3.1% | 3.6% | 3.7% | 4.1% |

The proofs and the expansion run within 1.2 to 1.7 times their limits, and the format fixes their work: each node and each selection bit is used once. The upper levels were already folded.
So the loss with several versions was padding and cache misses, not arithmetic. A pass has a fixed cost of about 45 keys, and a large overlay one of 35 to 70 keys, beside 6 to 8% for each of its keys.

## Changes

| Change | Own effect |
|---|---|
| **Versions share vectors.** A mixed vector has round keys for each key. An overlay has a mask for each vector, which is applied just before a band's product. A run may list several overlays | 1.09 to 1.12 for full mixed blocks; 1.32 to 1.37 for `200+50L+6s`; 0.97 to 1.02 for one version |
| **Bands are packed across leaves.** A leaf's rows continue the last group, and its ancestors are one row instead of 8 copies, also with narrow rows. Each tile computes the gathers' operands once for all vectors | Eight small overlays: 1.11. Four: 1.06. A large one: 1.00 to 1.03. By count, a small overlay has 0.9 MB instead of 4 |
| The row product prefetches the next tile's Merkle nodes and the bands that are due | `256L`: 1.06. `1536L`: 1.02. `1536`: 1.00 |
| **Two Strassen levels for stripes,** which had lost in [scan-narrow-rows](scan-narrow-rows.md). Why they now gain was not traced | 1.02 to 1.03 on the quieter host, 1.00 on the busy one; `avx2-gfni` 1.05 |
| An odd vector leaves out the two products that are zero | 1.01 at 1,344 keys, 1.03 at 704, 1.04 at 576 |
| One block for up to 1,792 keys | 1.016 at 1,600 keys |
| A dense overlay copies only the leaf's nodes, and narrow rows prefetch it too | Coded rows: 1.03 for `1024L`, 1.09 for `256L` |
| Prefetching the groups that a gather continues | `1536ssss`: 1.01 to 1.02 |
| The leaf's and the overlay's nodes are added in one loop | 1.00 to 1.015 |

[scan-overlays](scan-overlays.md) had tried round keys for each 128-bit lane, and lost 2% with one version. Here only mixed vectors have them, and nothing is left of the padding.

## Failed

| Attempt | Effect |
|---|---|
| Forming the next outer product's selection operands inside the row loop (`experiments/overlapped_selection_sums.patch`) | 0.93 to 0.97, against 1.01 to 1.02 without. Prefetching the targets and padding the strides did not help |
| Gathering for both vectors of a pair at once (`experiments/paired_gathers.patch`) | 0.98 to 1.00 |
| Non-temporal prefetches of the table, to keep the working memory in the L3 cache | 0.99 to 1.01 |
| Strassen's algorithm for 256 and 384 keys; its second level for 1,024 | 0.85 and 0.90; 0.97 |
| Padding the operands' strides, against conflicts in the L1 cache | 0.99 to 1.01 |
| Multiplying a band at 32 or 128 groups instead of 64 | 0.99 to 1.01 |
| Prefetching a band's next stripe during its product | 0.98 to 1.01 |
| Joining another block only for 32 leaves instead of 6 | 1.00 to 1.01 |

**Wrong guesses.**

- That the large overlay's 16% were mostly avoidable. It is now 8 to 12% for a block that uses it throughout, and 4.5% of that are instructions at the issue rate.
- That the second level's selection operands would hide behind the row loop, as the table's do. They cost as much there as alone, and the table's then cost more.
- That prefetching the gathers' targets was useless. It is with large overlays, which were measured first, and is not with small ones, whose groups are read again.

## What stands in the way

1. **The changed rows.** 146 cells of 72 bytes are 3.5% of a scan at the issue rate, for each large step between a key's version and the table. Two passes over two tables, with half of the keys each, would cost about the same (row `832`).
2. **A large overlay's fixed cost,** 2 to 4% of a full block: 45 KB for each leaf come from memory, and the row product evicts them from the L2 cache between their prefetch and their use.
   Adding the nodes inside the row product could hide about 1%. It is not built, since the like attempt with the selections lost.
3. **One version** has at most 14% to gain with one Strassen level, and over half of that is in the row product.

`bench scan` could not confirm these figures: on the busy host, its batches varied by a factor of up to 1.8 within a run. All its answers were verified.

**Tests.** `check_runs` in `tests/scan.rs` also scans each version as a list of shared overlays. `versions_that_share_vectors_match_patched_slices` is new, and two other tests have one more case each. None was deleted.
