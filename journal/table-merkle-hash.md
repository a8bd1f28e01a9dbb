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
