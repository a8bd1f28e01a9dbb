# A fleet client's bytes

## Problem

At 16M records and a 30 s tick a client used 1.65 MB an hour, UDP and IPv4 headers included: to each operator
1 x 867 bytes, and back 5 x 1,170. The aim was half of that. A 10,000-change update must reach clients within five minutes,
and a 300,000-change one within ten. The simulator showed that the first was missed: the 2,000-byte lane took 330 s for
10,000 additions.

Keys (640 bytes) and the share (3,392) alone are 0.97 MB an hour, so no framing can halve the bytes at this tick.

## Candidates

`measure_client bytes 16000000` gives the rows marked "built". The others are computed.

| Change, by itself | MB/hour | Cost | Result |
|---|---|---|---|
| None | 1.652 | | |
| Lane of 128 to 1,000 bytes (built) | 1.652 | | No gain |
| Status first, best fragment count (built) | 1.637 | Up to 7 frames per share instead of 3 | Kept |
| Both, with a lane of 400 (built) | **1.242** | Deltas above 4,000 bytes are static files | Kept |

| Further change, from 1.242 | MB/hour | Cost | Result |
|---|---|---|---|
| Tick of 45 s; 60 s (a setting) | 0.828; 0.621 | A suspected link waits that long for its record | Default stays 30 s |
| Two records per row (built) | 1.019 | 18 to 23% fewer browsers per core ([records-per-row.md](records-per-row.md)) | Switch |
| Top 5 Merkle levels once per version | 1.19 | 2 KB more per version; changes the scan, the slices and the manifest | Not built |
| Certificates without delegations, and without the version in each receipt | 1.22 | A delegation cache and a second way to fetch delegations | Not built |
| Two ranges in a lane request instead of 8 | 1.23 | A second request format | Not built |

The wrong guess was that the lane cost 0.5 MB and that a smaller one would return it. A smaller lane returned nothing. A
fragment of a third of the share fills a datagram, so none fits beside the 321 bytes that the first datagram keeps for a
handshake message, and the status after the last fragment needed a fifth datagram. The lane only filled those two. With
the status first and seven fragments, four datagrams hold everything.

The handshake's room also makes the first 300 bytes of lane free, which bounds what smaller certificates can gain. Sending
the top `t` levels saves `64 t` bytes per response and adds `64 * 2^t` per version, which 20 responses carry; the best
`t` is 5, for a net 218 bytes per response.

## Lane size and update time

Seconds from saving a version until the last of 8 simulated clients uses it (`lookup_path/updates.rs`; real frontends,
workers and clients, one seed, no packet loss). The changes are additions, whose deltas are the largest kind and do not
depend on the list's length. "File" marks a static download at 1 Mbit/s: 37 KB for 10,000 changes and 875 KB for 300,000.
A snapshot has 36.3 MB.

| Lane | MB/hour | 300 | 1,000 | 10,000 | 300,000 |
|---|---|---|---|---|---|
| 2,000, previous size limit | 1.652 | 82 | 120 | **330** | 72, file |
| 2,000 | 1.637 | 82 | 120 | 65, file | 67, file |
| 1,000 | 1.375 | 82 | 150 | 65, file | 67, file |
| **400** | 1.242 | 142 | 270 | 95, file | 97, file |
| 128 | 1.220 | **382** | 215, file | 210, file | 217, file |

400 is about the smallest lane that carries a certified manifest in two ticks. The largest delta in the lane used to be what
half the freshness bound carries, which left no time for the listing and the manifest. It is now a quarter.

A smaller lane exposed a fault. With 1,000 changes every two minutes each delta fitted the lane, but the client fell
further behind with each version until its prefilter's version retired, and it then had no usable prefilter. A client now
asks for static files when it is two versions behind.

## What it costs

- Updates of more than about 1,050 additions need the web server; before, the limit was about 11,000. If that server is
  down during such an update, clients lose their prefilter when its version retires, and then refuse most checks. No
  answer is wrong or stale. A lane of 2,000 raises the limit to about 5,500.
- 10 million clients fetch a 37 KB file within one tick, which is about 100 Gbit/s from the web servers.
- Whether a client downloads still depends only on time, received messages and the public list history.

The result is 25% fewer bytes, not 50%. A 45 s tick gives half of the original figure.

## Time until clients use a prefilter delta

| Delta | Path | Time until the last of 8 simulated clients uses it |
|---|---|---|
| 2.3 KB, as for 300 additions to a full table | Lane | 114 s |
| The same, with a version every 30 s | Static files | 119 s |
| The same, at the worst interval from 22 to 300 s | Both | 148 s |
| 4.3 KB | Lane | 180 s |
| 10,000 additions | Static file | 59 s |
| 300,000 additions | Static file | 103 s |

The times count from when the version is saved, and include the four slots on the previous one, with downloads at 1 Mbit/s and a sparse table.

```sh
cargo run --release -p blindlist-client --example measure_client -- bytes 16000000
cargo test -p blindlist-server --test lookup_path updates:: -- --nocapture
```
