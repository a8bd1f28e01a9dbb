# The client's CPU time and memory

## Problem

The targets are 50 µs of CPU per slot in `reference`, and for a `fleet` client at 16M records 50 MB, 0.1% of a core and
1 ms at p99 for an unlisted link. Only the prefilter by itself had been measured at that size.

## Method

A 16M cluster needs about 50 GB. The example `measure_client` of `blindlist-client` needs none: its mock frontends serve an
empty table of any geometry, whose all-zero answers verify with the same work as real ones, and sign manifests for a real
prefilter of 16M prefixes. The client, the agent, the encryption and the sockets are the real ones.

Times are the scheduler's CPU times, user and system, on a Zen 5 virtual machine that other jobs kept saturated. On loopback
the kernel charges packet reception to the sender and delivers a response as one offloaded packet, so a network card adds cost.

## CPU per slot

A client with 256 slots per 200 ms (one of 16 in `reference`) sends 32 slots to four frontends every 25 ms. All variants ran
at the same time, three times. Microseconds per verified slot:

| | 1M, 256 slots | 16M, 256 slots | 16M, 4,096 slots | 16M, 8 slots |
|---|---|---|---|---|
| Before | 38.2 / 44.9 / 39.4 | 42.4 / 42.7 / 43.5 | 26.9 / 29.2 / 28.4 | 439 / 468 / 419 |
| Expanded AES keys alone | 33.4 / 36.4 / 36.4 | 38.5 / 40.9 / 40.7 | 23.1 / 25.9 / 25.8 | 556 / 569 / 525 |
| Fewer wake-ups alone | 35.4 / 35.9 / 39.0 | 38.8 / 39.2 / 41.3 | 25.7 / 27.9 / 29.2 | 387 / 389 / 461 |
| Both (kept) | 32.8 / 35.0 / 32.8 | 31.9 / 39.1 / 34.6 | 23.9 / 25.5 / 25.2 | 420 / 418 / 463 |

With 4,096 slots, up to 7% of the slots were lost in some runs of every variant. The mock drops the rest of a request that
straddles its tick, which is the likely cause. No slot failed in the other columns.

In a profile at 1,024 slots, BLAKE3 for the proofs took about 30%, AES-GCM 30%, and AES key expansion with its allocations 10%.

- **Expanded keys.** Client links kept raw keys to save memory and expanded them for every datagram. A client whose request
  has several datagrams now keeps them expanded. A `fleet` client does not, so the load generator's sessions stay small.
- **Wake-ups.** After each response the driver slept for 500 µs to coalesce datagrams that never came, which made 4 of the 10
  wake-ups per request. It now does so only when two receives lie within 1 ms.

A request has a fixed cost of about 0.4 ms here, for its wake-ups and system calls. With one slot per request (8 slots per
tick) that is the whole cost, the target is missed by a factor of 8, and neither change shows above the noise: the first
does not even apply there. By interpolation the target holds from about 16 slots per request.

## The agent at 16M records

`measure_client agent 16000000 30000 blindlist`, one run each. Each update phase lasts 150 s, half the publication interval.

| Phase | CPU before | CPU after | Resident (anonymous) MB before | after | Peak MB before | after |
|---|---|---|---|---|---|---|
| Start-up | 166 ms | 208 ms | 52.3 (38.3) | 52.4 (38.5) | 52.3 | 52.4 |
| Idle | 0.192% | 0.027% | 52.3 (38.3) | 52.6 (38.5) | 52.3 | 52.6 |
| 300 changes | 0.242% | 0.032% | 53.1 (39.0) | 52.8 (38.5) | 53.1 | 52.8 |
| 10,000 changes | not finished | 0.076% | | 53.1 (38.9) | | 53.1 |
| 300,000 changes | 0.274% | 0.119% | 92.9 (79.0) | 55.0 (40.7) | 94.2 | 59.0 |
| Snapshot reload | 0.397% | 0.146% | 54.0 (40.0) | 53.9 (39.7) | 129.5 | 59.0 |

Three more runs with a 2 s tick peaked at 58.1 to 58.6 MB. About 14 MB of each figure is file-backed: the code of the one binary
that holds every role, and its libraries. The agent's own memory peaks at about 45 MB, within the target; its resident size is
not. An agent-only binary was not tried.

- **Idle CPU** was polling: the link thread read its stop flag 20 times a second, and the file loader its status 4 times. They
  now do so every 5 s and 16 times per tick. `Client::start` keeps the 50 ms, because its drop waits for the thread.
- **A large delta doubled the memory.** The loader thread allocates the prefilter's blocks, the link thread replaced them, and
  glibc gives each thread its own arena, so the freed blocks were not reused. The single-threaded benchmark of the prefilter could
  not show this. Blocks are now resized in their own allocation.
- **A reload held two prefilters.** One that checks can no longer use, the usual case after a long suspend, is now freed once
  the snapshot's certificate is verified. One that is in use stays, since the client would otherwise refuse most checks for the
  whole download. That takes another 37 MB, and happens only if a delta file is still missing after six attempts. Before, one
  missing delta started a 36 MB download at once.
- A delta takes about 20 bytes per change while it is applied, so one of over half a million changes exceeds 50 MB briefly.

## Unlisted checks

200,000 URLs of 12 expressions each through `Checker::submit_check`, seven runs: p50 7.6 to 11.3 µs, p99 11 to 52 µs. The
worst p99.9 was 8 ms of wall time on the saturated machine; the others were under 0.3 ms. 38 URLs matched the prefilter by
chance, against 34 expected. A check waits while a delta is applied: about 60 ms for 10,000 changes.

## One client against its targets

A real agent and an embedded client against mock frontends, with the located prefilter of 16M records and updates of 300 to 300,000 additions
(`measure_client agent 16000000 5000 BINARY`, an example of `blindlist-client`). Rows marked * are from a real `fleet` cluster of 1,000 records with
a 30 s tick. All are from optimized development builds on 32 vCPUs of an AMD EPYC with a load average of up to 100.

| Figure | Result | Target |
|---|---|---|
| [Static downloads](../docs/prefilter.md#downloads) | 52 MB at the first start, and then deltas | deltas only |
| CPU | 0.04% of a core with a 5 s tick; 0.1 s for 10,000 additions and 0.3 to 0.4 s for 300,000 | under 0.1% |
| Private memory | 2.6 to 4.9 MB, with a peak of 7.8 MB. With the code, 18 to 21 MB are resident; the snapshot is in the page cache | under 15 MB |
| From a restart without a network to `suspected` | 82 to 108 ms, with the files in the page cache and 170,000 toggled members | 200 ms |
| Check of an unlisted URL of 12 expressions, also during updates | Median 55 to 67 µs. p99.9 0.8 to 1.6 ms | p99.9 of 0.26 ms: **missed** at this load average |
| Idle wake-ups, with a 30 s tick | 20 a minute | under 30 |
| After a change of address* | `not_listed` and `suspected` without interruption; a record after 3.5 to 3.7 s, of which the 3 s deadline takes most | a record within 4 s |

Against the saturated pool of the [capacity runs](pool-capacity.md), with 16M records, a real agent reported `suspected` 41 to 67 ms after a restart without a network, and refused the check after 2.8 s.
It had at most 4.0 MB of private memory, and woke 21 and 24 times a minute.
