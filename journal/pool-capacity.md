# The pool near its limit

## Problem

On ten Zen 5 machines of 8 vCPUs, release 0.2.0 held 25,000 slots/s, while their `bench scan` rates summed to 30,600 to 37,200. Keys expired at one worker
while others had room. A prototype held 29,200, and its queue model gave each idea's own gain, in points of the summed speeds: 5.5 to 6 for weights that
fall with the queue, 4.5 to 6.5 for probes in a version that clients use, 1 to 2.5 for short rotations with a queue in deadline order, and 0.5 to 1 for a second
member that routes by older weights. Those figures were not measured again; the first three ideas were built together.

## Decisions

- **The weight counts remaining work, not keys.** The number of keys in a worker jumps by a quarter of a rotation at each step. The remaining slices of all
  keys, less the elapsed part of the step, change smoothly, so the two members of a group see nearly the same weights. Workers scanned 0.6 to 0.9% more keys than
  clients sent, probes included, and the delayed weights were not built.
- **One rule for order and overload.** The prototype switched between deadline order and priority order, with a threshold and a hold time. The worker now
  computes the set of queued keys with the highest priorities that can all be on time, and serves it by deadline. At 37,000 slots/s, 1.3 times the capacity, clients verified
  about 27,700, or 97% of what the slower operator scanned; release 0.2.0 reached 83% on a smaller pool.
- **Scan threads add into each key's answer,** and the link thread derives the sub-table keys. That removes most serial work between two steps.
- **Two batches alternate, and scan threads keep their CPUs.** See the third row below.
- **Batches are whole blocks.** The kernel's second Strassen level needs 1,409 to 1,536 keys, and one vector too many splits a block in two.

## Where the CPUs went

Mean vCPUs of a saturated machine of 8. Each row is another run, and the machines' speeds changed by 5% between runs.

| Build | Scan | Frontend | Idle | Slots/s scanned, of the summed `bench scan` |
|---|---|---|---|---|
| Weights, probes, queue, and fine pacing (`f0c7b47`) | 6.44 | 0.32 | 0.23 | 27,200 of 33,900: 80% |
| [Fewer wake-ups](paced-links.md#what-failed), and mimalloc | 6.56 | 0.21 | 0.18 | 29,000 of 33,000: 88% |
| Two batches, pinned threads, reused buffers instead of mimalloc, the new kernel (`63ab3da`) | 6.46 | 0.20 | 0.01 | 32,800 of 35,300 to 37,300: 90% |

A scheduler trace split the second row's idle time evenly. In 0.13 vCPUs fewer than eight scan threads were runnable, at the ends of steps. In 0.11 all eight were, but two shared
a CPU after a preemption. Pinning alone, tried on running workers, lowered the idle time from 0.27 to 0.18. The third row's scan has no more CPU time than the
second's, because the host then took 0.30 vCPUs instead of 0.16; a machine that never idles seems to reach its quota. The rest, about 0.9 vCPUs, is the test network's tunnel and its interrupts, the stores, the worker's links (0.05) and its scrub (0.06).

## What failed

- **mimalloc** removed the 22% of a frontend that was allocation, but raised the agent's peak memory with 128 connections to 1.3 GB. Reusing the frontend's buffers made it unnecessary.
- **Two batches of three quarters of a block,** for machines too slow for two whole ones, were dropped when the kernel's gain came to need whole blocks.
- **Experiments that run side by side disturb each other.** A run of `a0f6a50` missed nothing at 29,200 slots/s until 169 further virtual machines started. It then
  missed 3.2% at that rate, and later nothing for a minute at 30,000 to 31,000. Its frontends also lacked their coalescing.
- **A client machine's network carries about 14,000 slots/s.** The first overload test measured that instead of the pool.

## Faults at 80% of the capacity

At 22,000 slots/s with a 10 s tick (`f0c7b47`), one of two client machines counted these missed slots. A machine paused for 200 ms in every second: 42 of 275,000, as the start's
admissions were still settling. A machine paused for 5 s: 2 of 275,000. A killed machine with a store: none of 330,000.

## Against release 0.1.0

The pool (`63ab3da`) and the cell (`da2446a`) ran in this order on the same twenty Zen 5 machines. Each step lasts 150 s, of which the last 120 count.
Before the first run, the `bench scan` rates of the two operators summed to 37,158 and 35,312.

| Layout | Slots/s sent, and the share on time | Summed `bench scan` afterwards |
|---|---|---|
| Pool | 29,499: 100%. 31,011: 99.999%. 32,512: 99.969% | 38,240 and 37,276 |
| Cell | 15,000: 99.993%. 15,997: 99.997%. 17,052: 99.988% | 38,611 and 33,668 |
| Pool | 32,443: 99.978%. 34,011: 97.7% | 39,761 and 38,744 |
| Cell | 17,500: 100%. 17,994: 99.58%. 19,528: 91.9% | 35,160 and 34,134 |
| Pool | 32,210: 97.2%. 33,211: 95.3% | 38,250 and 36,859 |
| Cell | 17,472: 100%. 17,739: 99.925% | 37,876 and 35,378 |

The ratio is 1.83 against a target of 1.85, and the share 89.6% against 90%. No answer of the first five runs was wrong, in 14.3 million checks. The sixth has only its slot counts:
the machines were released before most of its `load` processes had printed their summaries.

**The link room limited the third pool run.** One worker could scan 5,430 keys/s and received 4,170, while its operator's other nine had backlogs of 1.35 s. The unused
1,260 keys/s exceed the 900 slots/s that were missed, although the other operator was also saturated. A room for each worker in the topology is the next thing to try.

A real agent ran beside the last two pool runs, on the publisher's machine. Unlisted checks from Python through its socket took 0.35 and 0.63 ms at the median, and 4.1 and 5.5 ms at p99.9.
An attempt to time a check at the start of an outage measured nothing: it created `partition_file` without sending `SIGURG`, so the records arrived after 28 and 30 s.

A room for each worker was not built. A machine's speed follows its neighbours: one with a `bench scan` rate of 5,622 scanned 4,070 to 4,730 minutes later.

## Three sizes, overload and a flipped bit

Zen 5 machines of 8 vCPUs, the kernel before [streams](scan-streams.md), and 0.1% loss on client links. "76" is nine such machines and one of 4 vCPUs.
Machines were assigned to pools so that their summed rates were equal. The two smaller sizes ran side by side, on machines of the largest.

| vCPUs | Slots/s sent, and the share on time | Summed `bench scan` of both operators, before; after |
|---|---|---|
| 512 | 211,985: 99.990%. 226,051: 99.958%. 234,225: 99.13% | 272,377 and 272,150; 276,953 and 282,912 |
| 256 | 112,491: 99.983%. 118,000: 99.80% | 135,479 and 140,259; 141,575 and 141,141 |
| 76 | 35,000: 99.967%. 36,204: 99.0%. 37,100: 92.3% | 44,407 and 41,926; 43,219 and 40,659 |
| 76, with leases and links for 1.7M sessions, and default lanes | 29,576: 99.9996%. 34,506: 98.1%. 35,950: 96.0%. 37,182: 89.9%. 55,257: 31,418 verified | 41,100 on average; 41,125 and 43,315 |

In the last steps of 512 and 256, frontends refused only 313 and 46 slots. The rest were late or lost, with 222,000 sessions on each client machine of 4 vCPUs, whose
link threads lagged by up to 2 s and 0.4 s. No answer of 49 million checks was wrong.

**Bytes cost scan time on this network.** At 54 MB/s a machine's scan had 6.03 to 6.10 vCPUs, at 45 MB/s 6.12, and at 41 MB/s, with a quarter of the worker
lanes, 6.22. The tunnel's threads took 0.75 vCPUs and the host 0.3. `bench scan` pays neither, so the share falls when the neighbours are idle.

`flip_bit.py` flipped one bit at 29,500 slots/s. The frontend on that machine excluded the worker after 2.2 s, and clients rejected 2,700 slots. The worker's own check
found the bit after 114 s, it was ready 7 s later, and it got keys again at 172 s.

## The kernel with streams (`8acd34a`)

Ten machines per operator, without loss. The rates summed to 44,749 and 44,892 at the start.

| Slots/s sent, and the share on time | Summed `bench scan` before; after |
|---|---|
| 37,600: 100%. 39,400: 97.2% | 44,749 and 44,892; 44,618 and 44,998 |
| 38,499: 100%. 40,303: 92.7% | 42,705 and 44,760; 46,079 and 44,433 |
| 38,999: 99.28% | 44,755 and 41,498; 45,680 and 43,098 |

No answer of 10.2 million checks was wrong. These machines were about 15% faster than those of the comparison with release 0.1.0, so the rates
give no new ratio. The three runs of the cell between them measured nothing, because the `load` of 0.1.0 rejects `--sample-interval-ms`.

## Summary for whole records

Zen 5 machines of 8 vCPUs. A rate counts if 99.9% of the slots are on time for 120 s that include a new version.

On ten machines per operator the pool held 37,600 and 38,500 slots/s, or **28,200 and 28,900 browsers per core**. That is 84 and 87% of the machines' summed
`bench scan` rates. A third run had only 99.3% on time at 39,000. The test network's tunnel and its host take about an eighth of each machine.

The following figures are from a kernel that was 6% slower. With it, the pool held 1.83 times as much as the erasure-coded cell of release 0.1.0 on the same
machines, in two runs of three. The other runs were made once, with 0.1% loss on client links. Those in the table had `worker_lane_bytes = 40000`.

| vCPUs per operator | Sessions | Slots/s | Per vCPU | Of the summed `bench scan` |
|---|---|---|---|---|
| 76: nine machines, and one with half their speed | 1.05M | 35,000 | 461 | 85% |
| 256 | 3.39M | 112,500 | 439 | 81% |
| 512, in two pools | 6.78M | 226,000 | 441 | 82% |

At the two larger sizes the next step, 5% higher, failed through late and lost responses while the load generators lagged; the workers kept up.

- Given the measured scan rates, `plan` predicts a saturation 3 to 10% above the rates of the pools with equal machines.
- At 1.6 times the capacity, clients verified 92% of the capacity.
- A worker with a flipped bit was left out after 2.2 s. It reloaded its table by itself, and served again after 172 s.
