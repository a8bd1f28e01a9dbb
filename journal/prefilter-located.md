# A prefilter that names the sub-table

## Problem

A slot carried a key and a row for each sub-table, because the client did not know which of them holds a record: 640 and
3,392 bytes. One bit per record halves that. But cuckoo insertions move other records, so the filter must follow the placement,
and its deltas travel in a lane of 400 bytes per 30 s. At 40 bits, one harmless link in 8,850 was also `suspected`.

The figures come from `measure_table filter 16000000` and `measure_table client 16000000`, three runs each, on a Zen 5 machine
with 32 vCPUs and a load average near 70. Sizes are deterministic; times are not. [table.md](../docs/protocol.md#table) has all of them.

## The set

The sub-table is the lowest bit of a 46-bit member of the existing Elias-Fano set. Both members of a prefix are then adjacent
and in one block, a move changes no rank, and the unlocated kind is the same code without that bit. A bitmap beside a set of
prefixes has the same size, but needs a third state for a prefix in both sub-tables, and another cache miss. It was not built.

| | 40 bits, unlocated | 45 bits, located |
|---|---|---|
| Snapshot | 36,276,102 bytes | 48,354,968 bytes |
| False matches in 400 million hashes | 5,792 (5,821 expected) | 206 (182 expected, standard deviation 13.5) |

By arithmetic, 10.0 MB of the increase is the wider prefix, 2.0 MB the location, and 66 KB the offsets that allow lookups in place.

Separate processes suggested that listed hashes had become about 50% slower: 0.32 to 0.44 µs before, and 0.45 to 0.79 µs
after, for both kinds. That was mostly the other jobs. One process that alternates between the three filters every 10,000 hashes
gave these medians:

| ns per lookup | Previous `contains` | `locate`, unlocated | `locate`, located |
|---|---|---|---|
| Unlisted | 602, 568, 578 | 621, 568, 589 | 633, 552, 611 |
| Listed | 495, 591, 531 | 499, 598, 535 | 615, 689, 597 |

A match in a located filter costs 12 to 24% more, probably because it must look for the second member of its prefix.

## Moves

An addition moves 1.3 to 1.4 other records at full load.

| Encoding of 300 additions with 392 moves | Bytes |
|---|---|
| Without locations, 40 bits (measured) | 1,275 |
| A move as a removal and an addition (computed) | about 4,100 |
| **A move as a rank** (measured) | **2,333** |
| Entropy of 300 members (1,470) and 392 ranks (820) | 2,290 |

Headers take 37 of the 43 bytes above the entropy. Variable-length headers would save about 1%, and the delta would still need six
ticks, so the existing sequence format stayed. A real gain needs fewer moves, which is a matter of load factor and placement. The
price of the location and the wider prefix is highest at the peak: 10,000 additions take 63,350 bytes instead of 35,258.

A reseed needs no format of its own. Half of the records move, the Rice coder picks `k = 0`, and that code is a bitmap: 2,000,047
bytes. Decoded deltas used to take 8 bytes per value, which would be 63 MB here, so sequences now stay encoded and moves are applied
block by block. A reseed raises a client's peak memory by 3.7 MB and takes 0.23 to 0.40 s.

A failed delta is undone by running it again. A foreign delta can name a rank whose prefix has both members, and inverting that
bit would merge them and shift all later ranks. Such a move does nothing, so every list of moves is its own inverse.

Moves and additions are separate passes over the blocks. With the moves, 10,000 mixed changes take 96 to 120 ms on a client instead of
54 to 67 ms, which is 0.04% of a core at one delta per five minutes. Merging the passes was not tried.

## Following the table

`PrefilterState` read the table's `Delta`, which shows no move. It now reads the `TableDiff`: the old cell is the new cell XOR the
difference, so the changed rows give the members that leave and enter, for both kinds. Without a diff it lists both tables, and the
same merge follows. It also compares Merkle roots, which rejects any update that is skipped or belongs to another table; the previous
check compared record counts. The cost is that an unlocated filter, which a reseed does not change, now spends 0.57 to 0.77 s on one,
beside the seconds that the table takes.

## One row and one key

`verify_row` compares the computed root with both roots and selects the result with a mask. Accepting either root would be wrong: an
empty sub-table has the root zero, so an answer of zeros would prove absence in the other one. A test covers that, and another adds
constant errors, including the difference between two valid answers, to every row of both sub-tables.

The key over both sub-tables is an ordinary key with one more level. Its first level is expanded outside the scan, for one AES block per
sub-table, so no kernel changed.

## Delta sizes and times

The prefilter's figures are for 16M records at `max_records`, with one thread on the client and six on the server, on an
AMD EPYC (Zen 5) with two to three times as many runnable threads as vCPUs.

| Client prefilter | Unlocated, 40 bits | Located, 45 bits |
|---|---|---|
| Encoded size | 36.3 MB | 48.4 MB |
| False matches in 400 million hashes (expected) | 5,792 (5,821) | 206 (182) |

| Delta | Unlocated bytes | Located bytes | Moves | Located, client (ms) | Located, server (ms) |
|---|---|---|---|---|---|
| 300 additions | 1,275 | 2,333 | 392 | 5.6 to 6.9 | 5.7 to 7.4 |
| 1,000 additions | 3,978 | 7,394 | 1,424 | 17 to 21 | 20 to 25 |
| 10,000 additions | 35,258 | 63,350 | 14,090 | 117 to 127 | 137 to 165 |
| 300,000 additions | 873,588 | 1,397,999 | 343,257 | 241 to 259 | 481 to 594 |
| 300 changes, half of them removals | 1,013 | 1,611 | 215 | 5.3 to 5.5 | 4.5 to 6.2 |
| 1,000 such changes | 3,097 | 4,781 | 648 | 14 to 18 | 17 to 20 |
| 10,000 such changes | 26,472 | 40,957 | 6,738 | 102 to 137 | 118 to 156 |
| 300,000 such changes | 609,459 | 898,182 | 176,968 | 353 to 398 | 574 to 637 |
| Reseed | 28 | 2,000,047 | 7,924,098 | 234 to 368 | 1,665 to 2,338 |

Except for a reseed, an unlocated delta takes about half as long to apply.
