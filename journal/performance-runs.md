# Performance runs of releases 0.1.0 and 0.2.0

AMD EPYC (Zen 5) virtual machines on shared hosts, with every answer verified. [performance.md](../docs/performance.md) has the current figures.

## Scan

```sh
blindlist bench scan --records 1000000 --threads 1                                  # whole rows, 4,096 slots per batch
blindlist bench scan --records 1000000 --threads 1 --data-shards 13 --batch 512     # the slices of `reference`
```

A slot is both keys of a lookup at one operator, with proofs. The **issue limit** is the rate of `gf2p8affineqb` on as many threads, at
512 row bytes times keys per instruction; it leaves out AES and the proofs. `experiments/issue_limit.rs` measures it. The table has
slots/s on commit `918e452`: the median and range of three runs that alternated with the limit, the baseline (commit `ed08816`) and the peers.

| Records | Threads | Shape | This system | Baseline | Issue limit | Of the limit |
|---|---|---|---|---|---|---|
| 1M | 1 | Whole rows | 12,545 (6,196 to 13,077) | 9,378 (8,071 to 9,654) | 11,664 (10,200 to 13,466) | 97% |
| 1M | 1 | 13 slices, batch 512 | 8,235 (4,555 to 9,194) | 6,112 (3,460 to 6,146) | 12,153 (9,847 to 13,172) | 70% |
| 1M | 1 | Whole rows, `avx2-gfni` | 5,476 (5,309 to 5,965) | | | |
| 1M | 1 | Whole rows, `avx2` | 2,515 (2,137 to 2,861) | | | |
| 16M | 1 | Whole rows | 637 (567 to 656) | 562 (426 to 566) | 797 (614 to 810) | 81% |
| 4M | 32 | 13 slices | 33,276 (31,281 to 34,054) | 20,207 (16,735 to 21,595) | 77,562 (74,697 to 82,235) | 41% |

The last column compares the best run with the best limit, because other tenants slow single runs by up to half. By medians it is 108%,
68%, 80% and 43%. Without these instruction sets the baseline has only `portable`, at 175 slots/s.

A pool worker scans whole rows on all vCPUs. The next table has one of its four slices at 16M records on 32 threads, on commit `ef085dd`.
Scans alternated in one process with the kernel of release 0.1.0 and with the limit, which is that of `vpshufb` on Zen 3. It gives the
range of three series in percent of the limit, by wall time ([method and rooflines](scan-panels.md)).

| CPU | Limit, slots/s per vCPU | Keys | This system | Release 0.1.0 |
|---|---|---|---|---|
| Zen 5 | 505 to 599 | 1,024 | 72 to 83% | 64 to 72% |
| Zen 5 | 531 to 600 | 2,048 | 76 to 84% | 67 to 73% |
| Zen 5 | 578 to 584 | 4,096 | 77 to 82% | 71 to 77% |
| Zen 3, `avx2` | 101 to 108 | 2,048 | 71 to 87% | 66 to 75% |

Keys of a version that differs from the slices by 10,000 additions are about 5% slower, and by 300,000 about 12%. Patching a slice
with them takes 11 and 110 ms on Zen 3 ([details](scan-overlays.md)).

| Peer, one vCPU, 2^28 bytes | Per second | This system is |
|---|---|---|
| A prototype of the same kernel, without proofs: its best batch in each run | 9,457 (5,537 to 10,549) | 1.3 times |
| M4RI 20200125, the matrix product without key expansion | 1,142 (777 to 1,144) | 11 times; 13 slices 7.2; `avx2` 2.2 |
| dpf-cpp `14bafa2`, its fastest `answer_pir` | 68 (68 to 76) | 184 times |

![Lookups per second of each kernel and peer](../docs/images/scan-rate.svg)

Erasure-coded workers scan narrow slices, and each expands every key, so AES and proofs cap them at 80% of the issue limit for `k = 13` and
86% for `k = 8`.
[The journal](scan-results.md) has more shapes, Zen 3, and series on a busier host, where whole rows reached 79%.

## Profile `reference`, 1 million records

47 machines with 150 vCPUs: per operator 8 for the 32 workers, 8 for the frontends and 3 for the stores; 8 for the 16 clients.
Server datagrams had 59,000 bytes. The load was 20,000 distinct lookups/s, of 20,480 slots/s, with updates of 1,000 changes.

```sh
blindlist cluster generate --dir c --placement placement.toml --base-port 5000 --no-agent --profile reference --synthetic 1000000 --datagram-size 59000
blindlist cluster start --dir c --host HOST        # on each server
load="blindlist load --client-config c/public/client.toml --records 1000000 --duration-ms 60000 --changes-per-update 1000 --start-unix-ms $start"
$load --clients 2 --urls distinct --rate 2500 --seed $host_number --record $host_number.record     # on each client machine
$load --clients 0 --publisher-socket c/run/publisher-0.sock --update-interval-ms 10000 --record p.record   # beside the publisher
blindlist merge-load *.record
```

Waits are those of the worst client machine. The first two rows alternated; the others ran once.

| Run | Lookups | Wrong | Refused | Slots on time | Wait p50, ms | Wait p99, ms | Scan, vCPUs of both operators |
|---|---|---|---|---|---|---|---|
| Baseline `ed08816`, 3 runs of 60 s | 3,600,000 | 0 | 0 | 100% | 240, 214, 207 | 303, 291, 221 | 15.8 to 16.0 |
| This system, 3 runs of 60 s | 3,600,000 | 0 | 0 | 100% | 143, 142, 142 | 196, 198, 200 | 10.4 to 10.8 |
| 2 runs of 60 s without the generator's stalls | 2,400,000 | 0 | 0 | 100% | | 161, 159 | |
| 5 minutes, one worker paused for 200 ms every second | 6,000,000 | 0 | 0 | 100% | 144 | 177 | 10.5 |
| 60 s, a worker paused, and a worker and a frontend of each operator killed | 1,200,000 | 0 | 0 | 100% | 142 | 211 | 10.1 |

These ran on commit `cae6e35`, whose load generator [stalled](load-generator.md) for up to 96 ms about once in five minutes on each machine
if it had real-time priority; the third row denied it that. With 97.7% of the slots in use, one such stall sets a client's p99. Links that tick
every 5 ms instead of 25, the shortest tried, also hold this load, with a p99 of 105 ms.

The journal compares [codings](erasure-coding.md), [batch sizes](batch-size.md),
[frontends per client](frontends-per-client.md) and [records per row](records-per-row.md).

## Other operations

These figures are from release 0.1.0, with the erasure-coded workers of `reference`. A pool's worker takes 4.7 GB at 16M records, and twice
as much while a rebuilt table replaces its own. The [journal](worker-table.md) has today's times for large updates.

| Operation | 1M records | 16M records |
|---|---|---|
| Build the table, 26 vCPUs | 0.37 to 0.45 s, 0.46 GB | 5.9 to 7.8 s, 7.3 GB |
| 10,000 changes from `publish` to saved, on separate machines with workers | | 1.2, 1.2 and 2.2 s |
| A worker starts from its own disk | | 0.6, 1.0 and 1.2 s |
| An empty worker serves again, from two stores | | 72 s |
| Worker memory, peak; a slice is 11 MB and 172 MB | 155 MB | 703 MB |
| Store memory, while it feeds 32 empty workers and afterwards | 0.65 and 0.33 GB | 10.0 and 4.7 GB |
| Share of an operator's CPU that is not the scan, in `reference` | 41% | 8% |
| Client CPU per slot, 32 slots per request, on loopback | 33 to 35 µs | 32 to 39 µs |

A request costs a client about 0.4 ms whatever it holds, so a single slot per request misses 50 µs. On the tunnelled network of
the runs above, the client's thread took 83 µs per slot.

## Large updates in `reference`

With two updates of 300,000 changes and a paused worker, 99.85% of the slots were on time and the p99 was 283 ms. A repetition had 99.81%, a p99 of 1,725 ms
and 2,747 refusals; one of its client machines also stalled. The first guesses were the write lock of a rebase and the stores' CPU use.

The workers' logs showed the cause. Data shards held the version about a second after it was saved, and parity shards after 8 to 9 s, because their patches do not compress.
Frontends listed it 3 s after it became decodable, when it had exactly `k` holders, so each pause of one worker cost every slot. A version without a spare
holder now waits for up to the transfer time of a slice. Two runs then refused no slot. A longer timeout for every version was rejected, because one
worker that receives nothing would delay each removal of a false positive.

## Later runs of profile `reference`

1M records on 16 machines of 4 vCPUs per operator, and 7 or 8 machines for the 16 clients. Server datagrams had up to 9,000 bytes. The load was 20,000 distinct lookups/s,
of 20,480 slots/s, and one worker was paused for 200 ms every second.

```sh
blindlist cluster generate --dir c --placement placement.toml --base-port 5000 --no-agent --profile reference --synthetic 1000000 --datagram-size 8972
blindlist cluster start --dir c --host HOST        # on each server
load="blindlist load --client-config c/public/client.toml --records 1000000 --duration-ms 60000 --changes-per-update 1000 --start-unix-ms $start"
$load --clients 2 --urls distinct --rate 2500 --seed $host_number --record $host_number.record     # on each client machine
$load --clients 0 --publisher-socket c/run/publisher-0.sock --update-interval-ms 10000 --record p.record   # beside the publisher
blindlist merge-load *.record
```

| One run each | Lookups; refused | Slots on time | Wait at p50 and p99 |
|---|---|---|---|
| 180 s with eight updates of 1,000 changes | 3,600,000; 0 | 100% | 139 and 157 ms |
| 115 s with two updates of 300,000 changes | 2,300,000; 0 | 100% | 140 and 175 ms |
| The same, while one client machine stalled for up to 132 ms | 2,300,000; 0 | 100% | 140 and 558 ms; at most 178 on the other machines |
| 16M records on machines of 8 vCPUs, clients at a round trip of 60 to 80 ms with 0.1% loss, 200 s with two such updates | 4,000,000; 0 | 99.99% | 219 and 313 ms |

At 98% of the slots' rate, a client's queue takes seconds to drain after a missed tick.

## A real list

The active links and domains of [Phishing.Database](https://github.com/Phishing-Database/Phishing.Database) are 1,513,852 lines and
1,360,367 records. Profile `small` on one machine:

```sh
blindlist cluster up --dir run --list phishing-links-ACTIVE.txt --list phishing-domains-ACTIVE.txt    # 18 s; the import takes 0.5 s
blindlist check --dir run --json - < urls.txt
```

| Input | Result | Time, at 640 slots/s |
|---|---|---|
| 5,000 listed URLs, and pages on 5,000 listed domains | 9,999 listed. The other domain is a public suffix, which the import skips and reports | 86 s |
| 10,000 of the list's paths on unlisted hosts | All not listed | 91 s |
| One URL, with the start of `check` | | 0.8 s; 0.2 s with a small list |
