# Cuckoo placement and updates

## Problem

Six stores and the publisher must reach the same 4 GB table from the same deltas. A 16M build has 60 s, a 10,000-change
update must be far below a second, and a failed insertion must leave the table unchanged. Deterministic cuckoo insertion
is sequential, and moving 256-byte records through 4 GB on one thread was the expected bottleneck.

## Design

Placement never touches the rows. It runs on a 32-byte summary per row (134 MB at 16M): for each cell, the record's other
candidate row and, during an edit, the source of its new content (an old cell or a delta entry). The search therefore
computes no hash and reads one cache line per row. Records are copied once, in parallel, after every insertion has
succeeded, and a failure only rolls back summaries.

Small deltas patch rows in place and yield an XOR diff, which is also the undo record. Deltas above one entry per 8 rows,
and reseeds, write a second table. Both paths call the same placement code, so the threshold cannot affect the roots.

Breadth-first search was chosen over a random walk without building the latter: it needs no random state, finds a
shortest path (fewer dirty rows for the workers) and modifies nothing until it succeeds. Measured at 95.4% load, 5,000
removals plus 5,000 additions dirty 16,675 rows and 134,907 stored nodes at 16M, a 21 MB diff.

Delta entries say add, replace or remove instead of upsert or delete. That costs one byte per record, lets `apply_delta` reject a
delta of another list, and lets the prefilter's multiplicities follow from the delta alone.

## Measurements

`measure_table table N`, 26 vCPUs of a Zen 5 machine with load average 8 to 20 from other jobs, three runs each.

| Records | Build (s) | Peak memory (GB) | 10,000 changes (ms) | Reseed (s) | Decode snapshot (s) |
|---|---|---|---|---|---|
| 1M | 0.37, 0.44, 0.45 | 0.46 | 90, 85, 92 | 0.20, 0.22, 0.24 | 0.07, 0.06, 0.07 |
| 4M | 1.21, 1.38, 1.67 | 1.82 | 118, 118, 125 | 0.60, 1.00, 1.03 | 0.17, 0.19, 0.19 |
| 16M | 7.83, 6.75, 5.85 | 7.27 | 157, 138, 113 | 4.53, 3.51, 3.32 | 1.93, 2.18, 1.95 |

Build time and memory are linear. Over all 17 builds of 16M records with huge pages, the range was 5.6 to 9.3 s.
Decoding a snapshot is ten times slower at 16M than at 4M; the cause was not profiled.

Huge pages (an anonymous mapping with `MADV_HUGEPAGE`) against the heap, alternately, at 16M:

| | Build (s) | 10,000 changes (ms) | Reseed (s) | Decode snapshot (s) |
|---|---|---|---|---|
| Heap | 13.5, 8.0, 6.4 | 187, 167, 157 | 6.3, 6.0, 5.9 | 4.9, 1.9, 1.2 |
| Huge pages | 7.8, 6.8, 5.9 | 157, 138, 113 | 4.5, 3.5, 3.3 | 1.9, 2.2, 2.0 |

Huge pages gain 1.4 to 1.8 times on a reseed and 1.2 to 1.4 times on an update. The gain on a build is smaller than
expected, and on snapshot decoding there is none that the noise allows to see. They are kept for buffers of 16 MB or more.

Parallel placement (partitioning rows among threads) was not built: the sequential version is already six to ten times inside
the target, and a build happens once per list.

## Wrong guess

The load limit was first specified as 95.5%. That gives 2,046 leaves for 16M records instead of the intended 2,048, so
the limit is 95.4%, which gives 2^17 rows at 1M and 2^21 at 16M.

## Table operations at 1M and 16M records

```sh
cargo run --release -p blindlist-table --example measure_table -- table 16000000
cargo run --release -p blindlist-table --example measure_table -- filter 16000000
```

Ranges of three runs on 26 vCPUs of an AMD EPYC (Zen 5) that other jobs were also using. Tables are at `max_records`,
details have 0 to 200 bytes, and half of each delta's changes are removals.

| Table | 1M records | 16M records |
|---|---|---|
| Build | 0.37 to 0.45 s | 5.9 to 7.8 s |
| Memory after the build; peak, with the input | 0.32 GB; 0.46 GB | 4.7 GB; 7.3 GB |
| Apply 10,000 changes (one thread) | 85 to 92 ms | 113 to 157 ms |
| Apply 300,000 changes | 0.11 to 0.14 s | 0.73 to 0.83 s |
| Reseed | 0.20 to 0.24 s | 3.3 to 4.5 s |
| Snapshot size | 134 MB | 2.15 GB |
| Encode a snapshot | 17 to 20 ms | 0.15 to 0.17 s |
| Decode a snapshot | 63 to 73 ms | 1.9 to 2.2 s |
| Verify an answer and find the record | 10.2 to 10.9 µs | 11.0 to 12.6 µs |
