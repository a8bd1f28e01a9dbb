# Merkle hash function

## Problem

A client verifies 2 rows and 42 nodes per slot at 16M records, inside a budget of 50 µs that also covers key generation
and encryption. Every hash must be bound to its position. The simulator creates empty and nearly empty tables hundreds of
thousands of times, and every store starts from an empty 16M table.

## Options

The counts are BLAKE3 compressions. Only the last option was built.

| Option | Per answer at 16M | Empty 1,024-row table | Empty 16M table |
|---|---|---|---|
| Position prepended to the input | 118 | 38,908 | 80M |
| Position in the BLAKE3 key | 74 | 34,814 | 71M |
| Position in the key, and zero input hashes to zero | 74 | 0 | 0 |

Two child hashes fill a 64-byte block exactly, so any prefix doubles the cost of a node; the key is free.

The third option is a sparse Merkle tree. It is sound as long as nobody finds a BLAKE3 input that hashes to zero. The
padding needs no separate constant, and an empty table is untouched zero pages. Its cost: an answer for one empty row also
verifies for another row of the same empty subtree, where it is the correct answer too.

Skipping the hash of an empty row on the client would make verification time depend on the queried row. The client always
hashes and then masks the result; only the server side skips.

## Measurements

Zen 5, shared with other jobs.

| Operation | Time |
|---|---|
| Verify and find the record, 1M / 16M records (three runs) | 10.2 to 10.9 µs / 11.0 to 12.6 µs; 13.9 µs in an earlier run |
| `Table::new`, 16M | 0.4 ms |
| `Table::new` / `clone`, 1,024 rows per sub-table (one run, `measure_table small 300`) | 31 µs / 60 µs |
| Build, or decode a snapshot of, 300 records | 0.92 ms / 0.94 ms |
| Compute and apply 10 changes to that table | 36 µs |

A row is one BLAKE3 chunk, 16 dependent compressions, so verification is a chain of about 150 ns per compression,
cache misses included. Hashing both sub-tables or several slots in SIMD lanes could at least halve it, but the library's
multi-input function is private API and takes one key for all lanes. It was not tried.

## Sixteen hashes at a time

**Problem.** `cluster up` with four stripes and full details took [3 to 4 times](time-breakdown.md) as long as `384b76a` with short details. With the same details, four stripes took 1.25 times as long as one.
The generator, the publisher, six stores and two workers each hash the whole table: 41 compressions for a row instead of 17. The workers then verified their slices twice, at 24 each time.

At 4M records that is over 500 million compressions. One at a time, they took 68 CPU seconds, over a quarter of the busy time. A compression has about 800 operations, so 16 lanes at three
operations per cycle need 17 cycles for each, or 3 CPU seconds in all. A quarter of the CPU time was idle, since a worker converted one slice at a time, and LZ4 has one thread.

| Change | Effect |
|---|---|
| `batch_hash.rs` runs BLAKE3's compression on 16 inputs with different keys. The compiler vectorizes it, and `multiversion` selects AVX-512 or AVX2. Clients still verify with the library | All compressions of rows, nodes and candidate rows: 13 CPU seconds instead of 68 |
| A worker imports and decodes up to 1.5 GB of slices in parallel. It verifies them again only after patch files, and instead requires one manifest in all slice files | With the first line, from the import's start until the version is held: 11.7 s instead of 19.7 |
| [Faster conversions](large-updates.md#cheaper-overlays-and-patches) | 21 to 25 s in all, against 28.7 s in one run without them |

`cluster up --profile fleet --max-records 4000000 --details full` with one publisher and one worker for each operator, on 8 vCPUs of a Zen 5 beside other work, with the files in memory. Old and new ran alternately.

| Seconds | `58e3eadb` | Now |
|---|---|---|
| Four stripes | 33.3; 31.8; 34.1 | **24.3; 21.3; 24.8** |
| One stripe | 27.5; 25.7; 26.3 | 21.4; 23.1; 21.8 |

Stripes now take 1.07 times as long as whole records. **16M records were not measured.** The largest remaining cost is the kernel's allocation and clearing of new pages, a fifth of the CPU time, and
the generator, which runs alone for about 11 s. A library for the hash was preferred, but the multi-input function of `blake3` has one key for all lanes. A test compares both for each input size and up to 59 inputs.
