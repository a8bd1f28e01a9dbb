# Immutable prefilter files behind a signed pointer

## Problem

Clients of 0.2.0 guessed the name of the next delta, and fetched a snapshot whose name never changed. Behind a cache that kept a 404, 9 of 12
updates became snapshots. A wake after 12 hours took 144 requests in turn (17 s at 100 ms), and at 10,000 changes a version 26 s of CPU and
532 MB of writes. A slow download never finished, and a mirror that failed late cost a snapshot a minute. A failed read of the mapped
snapshot ended the process, and its checksum, a sum, missed two swapped words.

## Names

| Option | Result |
|---|---|
| Version numbers only | Not built. After a restore from a backup a name has two contents, and a cache keeps the wrong one for ever |
| The parent's digest and a span | Not built. The next name is in the previous file, so requests cannot be parallel |
| A pointer with every version's digest | Not built: 32 KB for two weeks at 8 bytes a version, and ten times that at a version in 30 s |
| **A pointer with the longest deltas, and an index for each** | One more round trip, of at most 15 KB. Every byte is verified before it is decoded |

Spans of 1, 16 and 256 would need about 23 deltas for 12 hours. Powers of 4 need about 10. A merged delta is the difference of two
prefilters, since ranks cannot be composed without the set. The publisher keeps the starts of the open ranges as clones that share their
blocks, and rebuilds them from its own files after a restart.

## What each change gained

At 16M records. The figures for 0.2.0 are those of the review that found the faults, and were not measured again.

| Change | Before | After |
|---|---|---|
| Ask only for named files | 9 snapshots in 12 updates | None |
| Merged deltas in parallel, fetched while the links start | 145 requests, 17 s | 14 requests, 1.6 to 1.8 s |
| All deltas in one pass over the blocks | 26 s of CPU, 532 MB | 0.9 s, 49 MB |
| Two weeks of deltas | 48 MB after a week | 3.2 MB; the single deltas have 7.7 MB by calculation |
| A timeout on progress | A stall lost 15 minutes | 10.6 s |
| Chunk digests | A corrupt mirror blocked the others | 1.2 s lost |
| The budget | Unbounded | 96.7 MB, with and without range support |

The budget admits a snapshot only if all of its remainder fits. A plain token bucket would spend each hour's refill on one more failed start. The price is
that a client whose mirror has no ranges and has wasted two snapshots waits two days for the third.

## Reading instead of mapping

Median of an unlisted URL of 12 expressions, and a restart to `suspected`. Each row ran beside 0.2.0, at a load average of 80 to 100.

| Block check | Median | Restart | 0.2.0 beside it |
|---|---|---|---|
| `pread` and the block's BLAKE3 digest | 96 to 115 µs | 182 to 219 ms | 32 to 37 µs, 144 to 188 ms |
| **`pread` and XXH3 with a random seed** | 45 to 65 µs | 94 to 125 ms | 31 to 35 µs, 89 to 104 ms |

The guess of 2 µs for the digest of a 3 KB block was half the truth. XXH3 is not a MAC: it stops damage, and the directory's permissions stop other users.
A handler for `SIGBUS` was rejected, because a library must not own a signal.

## Surprises

- Twelve hours of 10,000 changes took 2.3 to 2.9 s in 19 of 20 starts and 3.2 s in one, and a week 2.4 to 3.9 s, at load averages of 60 to 200.
- With nginx starved of CPU by 1,000 starting agents, TLS handshakes timed out. The loader then discarded the responses beside the failed one, and a wake
  took 22 delta requests instead of 14. It now completes them. The next run also raised nginx's priority, so the gain of each is unknown.
- A mirror chooses more than the resumed offset: by replaying an old pointer it chose the client's version, which the next catch-up showed on any network.
- mimalloc, adopted for the frontends, raised the idle agent from 3 to 24 MB of private memory. Without huge pages and delayed purges it had 3.7 MB, but a
  peak of 212 MiB under a flood, above the test's limit of 192. Switching to the system's allocator at the start still left 4 MB. mimalloc was then removed.
- The first start installs a snapshot before its deltas. If the operators still served that older version, it could take back an answer of the newer one. Such a prefilter now only suspects.

## All download scenarios

`unshare -n experiments/downloads/run.py SCENARIO` runs a real agent with 16 million records, through nginx as origin and as a proxy that
also caches 404, with TLS and a round trip of 100 ms. The frontends are mocks, and every change is an addition. A wake is timed as a start
of the process. The machine has 32 vCPUs of an AMD EPYC, at a load average of 60 to 200.

| Scenario | Case | Result |
|---|---|---|
| `stall`, `corrupt`, `address` | A fault halfway through the first download, at 20 Mbit/s | 11.3, 0.8 and 0.9 s lost; the download resumes |
| `updates` | 12 updates of 10,000 changes | 0.77 MB; no snapshot and no missing file |
| `wake` | 12 hours of 300 changes a version | "Not listed" after 1.5 to 1.7 s; 14 requests, 0.30 MB |
| `wake-large` | 12 hours of 10,000 | 2.3 to 2.6 s; 6.3 MB; 0.9 s of CPU, 49 MB written, and a peak of 14 MB of private memory |
| `week` | A week of 300 | 23 requests, 3.2 MB |
| `slow` | First start at 100 kbit/s, while a newer snapshot is published | 68 minutes, 48.5 MB |
| `late` | A snapshot that is 10 bytes short, with restarts | 97 MB until the budget is used; the refill adds 24 MB a day |
| `simultaneous --records 500000` | 1,000 agents without delay wake together, four times | 11.3 requests and 100 kB for each wake; `plan` says 12.3 and 113 kB |

## A clock step during a reboot is a limit (bug 207)

A client without links has no trusted time. After a reboot, a clock that is two hours ahead and a mirror that is two hours behind give it the same pointers and the same readings, and a mirror must not be able to hold one device at
a version of its choice. So it reports `outdated`, and takes only the versions that all such clients take. `pointers_that_look_older_after_a_reboot_count_as_old` replaces `known_issue_207_*`, and runs both cases.
