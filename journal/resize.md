# Resizing a running deployment

**Problem.** The planned list was full on its first day, and only a second deployment could raise `max_records`. Moving the list into that lost confirmed changes
(bugs 1803, 2205, 2342). [formats-0.3.0.md](formats-0.3.0.md) puts the geometry into the manifest; this entry is the mechanism.

**Design.** A resize is a version whose table is rebuilt, so it takes the path of a reseed: the same pacing, the same wait of the stores for their workers, and at most two tables in a worker.
Nothing new is coordinated. Each table derives its slices from its own manifest, and link sizes come from the link profile alone.

| Question | Options | Choice |
|---|---|---|
| How a coded cell decodes two geometries | A decoder for each version in the frontend; or one for the largest depth | One. A slice answer is the row's columns followed by one part for each level, so the answer from a smaller table is a prefix, and its zeros decode to the share's padding |
| Where records go | Insert all again in hash order, as a reseed does, which moves about half of them to the other sub-table and costs every client megabytes; or keep the seed and try the present sub-table first | The second. A candidate row is `(w * row_count) >> 64`, so doubling splits each row in two and no record changes its sub-table. A test asserts that |
| Who limits the size | The publisher's file; each store's memory; each operator's setting | `max_records_limit` of each operator, which stores report. The publisher refuses at once with the store's name, and a store that it has not heard withholds its vote. A store's memory says nothing about the workers' |
| The spare level's 192 bytes a tick, with a test that limits `fleet` to 1.35 MB an hour | Raise the limit; shrink the lane, which released deployments have fixed; omit the lane request beside a hello, which would stall the lanes during each hourly rekey; or shorten it then | A lane request has as many ranges as fit, at least two. That saves 48 bytes in each of four requests, so a tick still has 11,224 bytes |

**Not done.** Growth beyond `max_depth` needs a new link profile. The lanes keep the width that the first `max_records` gave them, so a refill of a doubled table takes twice as long.

**Tests.** `tests/simulation/resizes.rs` grows and shrinks pools and coded cells with no missed slot, restarts every role between resizes, and checks the stores' limit.
A quarter of the random seeds resize. The runbook's section runs under load.
