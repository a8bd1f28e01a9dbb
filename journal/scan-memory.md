# Loop order, prefetching and threads

**Problem.** At the workers' shape (`k = 13`, 512 keys) the first kernel reached 53% of the issue limit at best. It
streams the slice at 2 bytes per cycle, and fetched only 1 KB ahead, so the first keys waited for memory at every leaf.

Ratios are medians of adjacent runs in one process, as in [scan-strassen](scan-strassen.md).

| Change | Own effect |
|---|---|
| Prefetch the whole next leaf, spread evenly over the current one | 1.28 to 1.31 |
| `prefetcht0` instead of `prefetcht1` | Within the noise |
| Prefetch two stripes ahead instead of the next leaf | 0.93; used only for wide rows, whose leaves exceed the L2 cache |
| Selection in the L1 cache and the table streamed, instead of the reverse | 1.045 for narrow rows; 0.93 to 0.97 for whole rows, which keep the reverse order |
| Blocks of 1,024 keys instead of 512, narrow rows | 0.98 to 1.01; kept, so that a batch of 520 keys is one pass |
| Working memory per thread instead of a shared pool | 0.99 with 4 threads; kept because it is simpler |
| All changes, against the first kernel | 1.43 at `k = 13`, 1.48 at `k = 8`, 1.41 at 32 keys |

With the slice replaced by one cached leaf, the kernel is only 1.03 times faster. Memory latency is hidden, and
the rest of the distance to the limit is the expansion. Huge pages were used from the start, and add 6%
([scan-narrow-rows](scan-narrow-rows.md)).

**The upper Merkle levels.** Above level 6 a leaf has fewer than 16 nodes per level, too few for the kernel's unit of
two 8-row groups. Repeating each ancestor beside the 16 nodes of level 6 makes all upper levels one small matrix. It costs
under 1% of memory and work, and needs no code for single bits. Encoded slices and patches hold each node once.

**Threads.** A static split waits for the slowest core. Threads first claimed runs of leaves, half of an equal share of
what remains, so that runs were long while consecutive leaves share tree nodes and short at the end.
[Work stealing](scan-narrow-rows.md) replaced that. Each thread that
joins a block packs its keys and adds its answers, which costs about as much as two leaves. Scans of only a few leaves
per thread therefore scale badly: see the 32-thread figures in [scan-results](scan-results.md).
