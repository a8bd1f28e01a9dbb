# A memory-mapped prefilter, and downloads in the library

## Problem

Every start downloaded the whole prefilter and protected nothing meanwhile. The filter took 38 MB of private memory (48 MB once
located), and 110 MB while a large delta was applied to a copy. Four programs each had their own loader. The agent's gave up
after 64 deltas and fetched the snapshot as well.

## The filter in memory

| Option | Result |
|---|---|
| Map the snapshot and copy changed blocks | Not built. 300 additions change 700 of 16,384 blocks, so after 20 versions 57% of the filter is private again. |
| Rewrite the snapshot for each version | Not built: 14 GB of writes a day. |
| Store the deltas and replay them at load | Not built. Ranks refer to the previous set, so each needs its own pass of 6 ms: 1.7 s for a day. |
| **Map the snapshot, and keep the sorted toggled members beside it** | 2.4 to 4.3 MB private. A log of toggles merges in any order, so a load hashes each block once. |

Past 262,144 toggles the successor is streamed to a new file, one block at a time. The peak through 300,000 additions is 5.7 to 6.1 MB;
the highest, 7.3 to 7.5 MB, comes from the largest set of toggles, which exists twice while a delta is applied.

A restart verifies the whole filter against its signed manifest on up to four threads. With 170,000 toggles, so that nearly every block
is encoded again, a listed URL was `suspected` after 121 to 158, 78 to 84, 80 to 89 and 74 to 93 ms in four runs of five starts. A cold page cache
and fewer cores were not measured. Answering from the unverified file first would be faster, and was not needed.

A version that came through the lane has no certificate, so the log keeps only the signed manifest. That suffices, since a stored
filter proves nothing until both operators list its digest.

## Damage after the load

A mapped page can be evicted and read again from a failing disk. A zeroed block would then answer "not listed". Each lookup therefore
compares a 64-bit sum of its block; a BLAKE3 digest of 3 KB for each of 12 expressions would have used much of the 100 µs.

The first version discarded the filter when a check found damage. That made a download depend on a check. Now only that check ignores
the filter, and the repair waits for a delta that changes the block, or for a restart.

## Check latency

An unlisted URL of 12 expressions, after a sleep of 0.5 ms, with a load average of about 100 on 32 vCPUs. Ranges are over idle time and the updates.

| Run | Median | p99.9 |
|---|---|---|
| Normal thread, binary search of all toggles | 30 to 44 µs | 107 to 743 µs |
| Real-time thread | 26 to 44 µs | 83 to 188 µs |
| Real-time thread, toggles indexed by block | 28 to 33 µs | 96 to 114 µs |
| Normal thread, toggles indexed by block, load average falling to 2 | 27 to 32 µs | 128 to 254 µs |

The index removes the growth of the median with the toggles. The target of 100 µs is missed, also on a quiet machine. How much of the tail
is the checksums of cold blocks was not measured.

## Downloads

`FilterLoader` has no I/O, so the simulator and the load generator run the production code. A source that does not answer never leads to a
snapshot; only a missing or invalid delta does. The snapshot's name is constant while its contents change every five minutes, so a resumed download first
reads the header, and continues only a partial file of the same filter digest. That needs no ETag, and works across mirrors.

A `Checker` that follows generation changes needs an indirection. With it in every checker, `load` with 3,000 sessions used 5 to 7% more CPU in
three simultaneous pairs of runs. A profile showed `get_status`, so a plain node's checker has none. The difference is now 1 to 2%.
