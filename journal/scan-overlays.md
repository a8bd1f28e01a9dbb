# One table for all versions

**Problem.** A pool worker holds 4.4 GB, and two or more versions are live most of the time. A copy per version doubles
the memory and halves the batches. Patching went byte by byte, and wrote each upper Merkle node into every leaf below it.

**Options.** Only the last was built; the costs of the others are estimates.

| Option | Cost |
|---|---|
| Patch a copy of each leaf during the scan | A copy costs about as much as 64 keys, and versions cannot share Strassen's table sums |
| A second pass over the differences | Every key is expanded twice: 3% before any product |
| Multiply each changed row within its own group of 8 | 8 times the work for sparse changes |
| **Gather the changed rows' selection bits into dense groups** | One instruction per changed row and key vector, and a dense product |

Two details decide the cost. A change affects one record, so each record's 256 columns are a band with its own list of rows.
And a product loads and stores all of its sums, so a band is multiplied only when it has collected 64 groups.

**Result.** Additions to a list of 16M records, for one of its four slices. The times are medians of 7 on Zen 3
(`examples/bench_coding.rs`). The scan's loss is for keys that all use the overlay, with synthetic patches of 5,800 and
175,000 rows, against the same scan without one.

| Additions | Rows | Overlay | Create it | Patch in place | Loss on Zen 5 (11 series) | On Zen 3 (3 series) |
|---|---|---|---|---|---|---|
| 10,000 | 5,797 | 16 MB | 7 ms | 11 ms | 5% (-3 to 8%) | -1 to 6% |
| 300,000 | 149,925 | 68 MB | 47 to 58 ms | 110 ms | 12% (8 to 18%) | 4 to 13% |

A count of instructions predicted 2% and 7%. The rest is probably the sums' cache misses; it was not profiled.
Half of the small overlay is the top segment, which is dense because every change reaches the root.

**Conversion.** Rows and words are converted 8 by 8 with word-sized swaps, leaf by leaf on rayon's pool. For 1.1 GB on Zen 3:

| Operation | 32 threads | 1 thread |
|---|---|---|
| `load` | 57 ms | 516 ms |
| `read_encoded` | 343 ms | 570 ms |
| `encode` | 161 ms | 1,200 ms |
| `write_encoded` | 130 ms | 510 ms |

**A trap.** Reading a slice back sees one copy of each upper node, but scans read all. A check against the Merkle root
alone would miss a flipped bit in the others, so `has_consistent_copies` compares them.
