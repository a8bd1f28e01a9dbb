# Long inputs through each interface

Timing every interface on 2,000 URLs (profile `small`, 640 slots a second, floor 18.6 s, three runs) showed that the
libraries were the worst: they had no usable way to check a long input.

| Way | Time | Refused |
|---|---|---|
| `check_url` in a loop | 200 ms per URL, so 400 s by extrapolation | 0 of 20 |
| `submit_check` for all | 1.65-1.70 s | 1,829-1,836 of 2,000 |
| `check_urls`, which keeps the queue a quarter full | 18.8 s | 0 |
| The same through the C ABI | 18.8 s | 0 |

`check_urls` reads the queue's length directly. The agent's stream cannot, and sizes a window by latency; it takes
18.8-18.9 s. A full queue would be no faster, and would time out as soon as a second caller halves the rate.

## `threatMatches:find`

This was the endpoint of 0.2.0; [its successor](safe-browsing-callers.md) shares the pacing of `check_urls`.

The endpoint is a client of the agent's own socket. That reuses the stream's pacing and makes each request a new caller
with an empty cache. The cost is a connection and its threads for each request: with a prefilter, one URL took 6-8 ms
from Node's `fetch` against 0.3-3.7 ms on an open socket, on two busy cores. One shared caller would be faster for
repeated URLs, but any local user could then time another's checks.

The first version failed under 43 concurrent requests with `queue_full` after 1.5 s: each new caller shrinks the others'
share of the queue below their windows. Streams now resend such a check. Requests with several URLs also run four at a
time, since 32 initial windows are four times the queue. Both changes were tested together, and no request fails.

Four consecutive requests of 500 take 19.4-19.5 s, and 0.81-0.96 s with a prefilter against 0.25 s for one stream. Each
waits one round trip for its last lookup, which only a concurrent request can overlap.

## Callbacks or a queue in the C ABI

A callback would run on the link thread, where its duration would show in the send times, or need a second thread with
rules for reentrancy and shutdown. A queue that the program reads needs neither, and costs nothing measurable.

## Times of each interface

Profile `small` on loopback gives a client 640 slots a second. The 2,000 URLs need 6 lookups each, so 18.6 s is the
floor without a prefilter; 1% are listed. Ranges are over three runs on a heavily loaded 32-core AMD EPYC. One URL is the mean of 20 unlisted ones, first call included.

| Interface | One URL | 2,000 URLs | One URL, prefilter | 2,000 URLs, prefilter |
|---|---|---|---|---|
| Rust | 199-200 ms | 18.8-19.2 s | 11-15 µs | 0.20-0.25 s |
| C | 199-201 ms | 18.8 s | 16-28 µs | 0.18-0.21 s |
| Agent socket | 199-206 ms | 18.9 s | 0.3-3.0 ms | 0.32-0.34 s |
| `threatMatches:find`, 500 per request | 201-202 ms | 19.1 s | 3-7 ms | 0.25-0.30 s |
| Extension, from a listed link to the loaded warning (median of 11) | 533-699 ms | | 404-485 ms | |

```sh
cargo build --workspace --all-targets
cd extension && npm ci && node test/measure.js [--prefilter]
```
