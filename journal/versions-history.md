# Storing and moving the history

## Problem

Seven days are 2,016 versions of a 4 GB table. Each must stay exportable, also on a store that was wiped, and an empty store
must serve again within 15 minutes through fixed lanes. Placement depends on the order of deltas, so a table cannot be
rebuilt from its records alone.

## Options

| Question | Rejected, on paper | Built |
|---|---|---|
| Snapshots | Every version: 8 TB a week. On each store's own timer: stores hold different ones, so a download cannot stripe. | At every 512th version or after deltas of a quarter of a full table, the same on every store. |
| Version 1 | A delta from the empty table: every store repeats 16M insertions. | A snapshot, which is also the seed file. |
| Lane objects | Built from the table on request: needs a second table for older versions. | The files themselves. Certificates differ between stores, so they are separate files and fetched from one peer. |
| Catch-up | One version per request: two round trips of about 200 ms each, barely faster than versions at the 500 ms minimum. | 32 certificates or deltas per object. |
| Retention | The newest expired issue time: one version from a publisher whose clock was behind deletes all history before it. | Scan from the oldest version, skip times from the future, and use the lower of two clocks. |
| Popular sites | Checked only through the prefilter's digest: a peer could omit a site that does not collide yet, and the store would reject a later version. | Their own digest in the manifest. |

The faulty retention rule was written first and found by rereading; a test now steps each clock both ways.

## Measurements

Seven processes on loopback, profile `reference`, 1,400-byte datagrams, no workers. The 26 vCPUs were shared with other
jobs: the load average was about 100 for the 1M run and 240 to 790 for the 16M run. Each update ran three times, the rest once.

| | 1M records | 16M records |
|---|---|---|
| Lane per link | 1 MB/s | 3.8 MB/s |
| `publish` to saved, 300 changes | 0.39, 0.42, 0.45 s | 0.37, 0.40, 0.46 s |
| 10,000 changes: half deletions, half 30-byte details | 1.39, 1.39, 1.54 s | 1.14, 1.33, 1.97 s |
| 10,000 changes with 200-byte details | 3.15, 3.17, 3.25 s | 1.61, 1.73, 2.82 s |
| Store restart until caught up | 1.3 s | 10.4 s |
| Empty store until caught up | 13.4 s | 53.1 s |
| Store memory, steady and peak | 0.41, 0.47 GB | 4.7, 5.6 GB |

The 1M list is slower for large updates because its lane is the limit: 2.3 MB at 1 MB/s. The floor was 256 KB/s, which would
take 9 s; it is now 1 MB/s in `reference` and `fleet`. The synthetic records have short details, so the 16M snapshot is
0.9 GB; one with 200-byte details is four times that. During the 16M run the processes skipped up to 7 ticks each, and none in
the 1M run. The load is the likely cause, but that was not isolated.
