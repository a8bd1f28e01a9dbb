# The planned topology

**Question.** Does the rate per core of one worker hold in a pool of 30, and through the loss of a zone? One machine of 32 vCPUs cannot answer that: it holds two tables of 16M records
and 7,000 slots/s, where the pool has 60 tables, 900 links in each operator, and 233,000 slots/s. Routing by weights over 30 workers of unequal speed, the release of one version
to all of them, and the move of a third of the keys within one tick exist only at that size.

**The smallest set of machines that answers it** is the topology itself: 30 machines of 8 vCPUs per operator and one to add, six stores, three publishers, and 45 client machines of 3 vCPUs,
since [earlier runs](ten-million.md) saturated a client machine's network near 220,000 sessions. It runs once, after a rehearsal of the same scripts with local processes.

**Answer.** The pool keeps its workers' speed: 99.95% of the sent slots were on time at 88% of what the slower operator's workers reported. But that speed was 10 to 16% lower
once clients used several versions, which `plan` did not know. The pool held **3.8 million sessions where 7 million are required**, on Zen 4 machines with about half the scan rate that the target assumes.
The loss of a zone cost 0.1% until a host withheld CPU time from a further machine. None of 42.5 million answers was wrong or stale, and no harmless link was refused.

## Method

Commit `8e1ab79b`, with the commands of [experiments/fleet_run](../experiments/fleet_run/README.md); one run of 21 minutes. All machines were virtual Zen 4 (family 25, `avx512-gfni`) on shared hosts; the CPU could not be chosen.
The list had 16M records with 200-byte details in four stripes. The tick was 30 s, the deadline 3 s, and the clients' round trip 60 to 80 ms. Each session checked a Zipf-distributed URL every 100 s, 2% of them listed or changing.
A version came every 150 s, with 300 additions, 300 deletions and 150 changes. The test network's MTU was 60,000. Datagrams had at most 8,972 bytes within an operator, and 1,400 between the parties.

It differs from a real deployment in these points:

- `worker_lane_bytes` was 40,000, a fifth of the plan's, to spare the network's tunnel. The links had room for 5.1M sessions on 20 workers, with `link_room_percent` 110.
- Zones and parties had no delay between them. The power loss killed the processes, but dropped no unsynced write.
- The added workers were in the generated directory, and left out of the first topology file. So the nodes' reload ran, and `init add-machine` did not. They started from the seed file.
- Each client machine used one group, so no client could move to another.

`bench scan --stripes 4 --threads 8 --batch 4096` on all machines at once gave 3,559 to 7,847 slots/s, and 177,000 for each operator. Two machines then ran `384b76a` and this build alternately, without changes:

| Machine | `384b76a`, whole records | Four stripes | Ratios |
|---|---|---|---|
| 1 | 2,310; 2,103; 2,351 | 6,756; 6,129; 5,722 | 2.93; 2.91; 2.43 |
| 2 | 2,342; 2,617; 2,371 | 6,726; 6,488; 6,772 | 2.87; 2.48; 2.86 |

The Zen 5 machines of [the earlier pools](pool-capacity.md) scanned about 4,480 whole records a second, 1.9 times as many. By that ratio the same pool of them holds 7.2M sessions.
**That is not measured,** and its tunnel would carry twice the bytes.

## The ramp

Each step lasts 150 s, of which the last 120 count; the last step was ended after 90. *Due* slots are the started sessions divided by the tick. They include those that a joining session or a lagging generator never sent.

| Sessions | Slots/s | On time, of the sent | Of the due | Late; refused; lost | Summed `speed` of a and b |
|---|---|---|---|---|---|
| 3.5M, without a change of content | 116,552 | 99.973% | 99.913% | 2,634; 1,147; 64 | 176,000; 161,000 |
| 3.8M | 126,398 | 99.952% | 99.742% | 5,928; 1,280; 43 | 153,000; 144,000 |
| 4.1M | 136,011 | 99.764% | 99.296% | 13,435; 24,930; 201 | 157,000; 145,000 |
| 4.4M | 146,411 | 99.437% | 99.196% | 8,869; 64,771; 559 | 161,000; 150,000 |

At 3.8M a machine's 8 vCPUs went to the scan (6.3), the host (0.5 at a, 0.6 at b, and up to 4.7 on single machines), the frontend (0.22), the rest of the worker (0.17), idle time (0.17) and others, mostly the tunnel (0.6).
It sent 40 MB/s, and its frontend held 253,000 sessions in 326 MB. The network did not limit the rate: the refusals were keys that expired at b's workers. The late slots came with generators that lagged by up to 6 s.

## Faults at 2.95M sessions

`plan --zones 3` gave 2.92M. Two of the 45 generators had lagged by 1 to 2 s since before the faults, and had 83% of all late slots of the run. Each cell has the share of the sent slots, and of the due ones.

| Time, s | Event | All generators | Without those two |
|---|---|---|---|
| 600 to 660 | No fault | 99.28%; 97.84% | 99.99%; 99.96% |
| 685 to 715 | Zone 0 loses power: ten machines and a store of each operator, and a standby | 99.52%; 98.63% | 99.90%; 99.91% |
| 715 to 775 | Second and third tick, with a version | 99.39%; 98.32% | 99.91%; 99.89% |
| 775 to 835 | A host takes 5.3 of one machine's 8 vCPUs at b | 95.47%; 94.42% | **96.02%; 95.96%** |
| 835 to 895 | The zone returns; half of its workers are ready after 55 s, the last after 121 s | 96.28%; 95.05% | 96.96%; 97.05% |
| 895 to 955 | | 99.29%; 97.37% | 99.92%; 99.54% |
| 975 to 1,035 | The leader is killed; a successor saves a version after 6.7 s; the old one returns and follows | 99.31%; 97.08% | 99.92%; 99.34% |
| 1,035 to 1,245 | Both pools gain a worker, ready after 92 and 164 s | 99.37%; 97.08% | 99.95%; 99.55% |

Without the zone, b's twenty workers reported 105,000 slots/s for a load of 97,300, where the plan meant 15% to spare. The starved machine lowered that to 100,000. **So the required 99.9% was missed.**

## Findings

1. **Several versions in use lower the workers' speed.** [scan-overlays](scan-overlays.md) has the causes, and a change that gained nothing at the limit. `plan` predicted a saturation of 157,000 slots/s, 15 to 24% above the last two steps around the limit.
   It now counts 87% of the scan rate with stripes, and gives 138,000, and 2.55M sessions for three zones. That is a fit to this run, and no prediction; [one Zen 3 machine](time-breakdown.md) did not show the loss.
2. **These versions took 160 to 200 s to reach 99% of the clients,** and two without changes 47 and 127 s. A delta with 750 changes is near the lanes' limit of six ticks, so versions every 150 s kept two or three in use.
   The target of 125 s is for 300 additions alone, which did not run here.
3. **Of 581,090 matches, 1.4% were refused,** 1.1% by timeout, with the overload and the faults. A decision took 17.7 s at the median and 44 s at p99, and a whole record 118 and 261 s.
4. **Twenty checks had no result 45 s after their timeout,** all in one of the two lagging generators, when the run was interrupted. By the code, a session of `load` refuses expired checks only in a tick that it does not skip,
   where a real client has a thread for it. This was not reproduced.

**Wrong guesses.** That the machines would be Zen 5, as in all earlier runs. That 3 vCPUs would carry 65,000 sessions whatever the host did. And that the share of the sent slots is enough: it hides a generator's skipped ticks.
