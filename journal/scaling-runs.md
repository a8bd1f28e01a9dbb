# The scaling results of releases 0.1.0 and 0.2.0

These were the manual's figures until the runs of [pool-capacity.md](pool-capacity.md) and [ten-million.md](ten-million.md) replaced them.

## Loss and failing machines

Profile `fleet` with 180,000 sessions at the 30 s tick and 16 million records, on 10 machines per operator (6 vCPUs of AMD EPYC, Zen 4)
with datagrams of at most 9,000 bytes inside an operator and 1,400 between parties. Clients had a round trip of 60 to 80 ms and checked
one link per tick, Zipf-distributed and 0.5% listed. Each range covers three runs. Release 0.1.0 had erasure-coded cells, the same machines and the same 3 s deadline.
[experiments/fault_run](../experiments/fault_run/README.md) has the method, and the [journal](fault-runs.md) every run.

| Figure | Commit `6cba271` | Target | Release 0.1.0 (`da2446a`) |
|---|---|---|---|
| Slots on time without a fault, during an update | 100% | | 99.99% |
| With 1% loss each way on client links | 99.96% | 99.95% | 88.1 to 88.3% |
| With 3% loss | 99.80 to 99.81% | 99.7% | 70.8 to 70.9% |
| One machine killed, worst 30 s | 100% | 99.9% | 89.8 to 90.0% |
| One frontend cut off from its workers, worst 30 s | 100% | 99.9% | 82.5 to 90.2% |
| Rolling restart of an operator, worst 30 s | 99.989 to 99.999%; it takes 8.5 minutes | 99.9% | 0% |
| Wait for one record from the 1% loss to the cut-off, p99 | 32.4 s | under 35 s | 103 to 105 s |
| The same, p99.9 | 45 to 48 s | under 65 s | 143 to 152 s |
| Harmless links that are `suspected` | 1 in 383,000 to 410,000 | under 1 in 250,000 | 1 in 9,300 to 9,400 |
| A client's link bytes, with IPv4 and UDP headers | 1.347 MB/hour | at most 1.35 | 1.242 MB/hour |
| A version with 300 additions in use by 99% of the clients | 150 s | no later | 240 to 241 s |
| Slots on time with 5% loss | 99.4% | | 58.0 to 58.1% |
| With outages of 100 ms for 3% of the time, each way | 98.5 to 99.3% | | 85.7 to 85.8% |
| For 30 s after the round trip has risen to 900 ms | 0%; 59 to 67% are verified late | | 0%; 5% are verified late |

- No answer of 414 million was wrong, and the [audit](../docs/testing.md#traffic-audit) found no violation in 29 million ticks of the servers and of 256 clients per run.
- A check with two matching records needs two ticks for its final result. With the 1.0 to 1.3% of such checks, p99 is 39 to 46 s and p99.9 is 64 to 87 s.
- A response leaves 2.4 s after its batch, so a round trip of 900 ms misses the 3 s deadline. From the second tick on, over 94% of those slots are verified late.
- For one tick after a lost response a client has no spare fragment. A trial run that began its rolling restart 15 s after the outages had 99.81% on time in its worst 30 s.
- At this load a worker used 5.2 vCPUs, because it scans whatever is queued, and 4.7 GB. A frontend used 0.1 vCPUs and 90 MB, and a store 0.14 vCPUs and 5.9 GB.

## Capacity of a pool

One run each on the same machines, with a 10 s tick and a 3 s deadline. Each step lasted 120 s and had an update of 750 changes.

| Ten machines per operator | Highest step with 99.9% on time | Next step |
|---|---|---|
| Release 0.1.0, one cell of 2 x (8 + 2) | 10,400 slots/s | 11,100: 99.37% |
| A pool, commit `02f127d` | 14,500 slots/s | 15,500: 99.78% |

The pool holds 1.39 times as much, and 72% of its machines' summed `bench scan` rates. Both **miss** their targets, of 1.7 and 85%.
No slot was invalid, but the pool's run was stopped before `load` had compared its answers with the list.

## Erasure-coded cells

The figures in this section were measured on **erasure-coded cells** with the slots of release 0.1.0: in `fleet`, paired slots, one frontend per client
and a 40-bit prefilter. They have not been repeated with a pool. Each is from one run at 16 million synthetic records, on virtual machines of 8
vCPUs (AMD EPYC, Zen 5; hyperthreads) placed as `plan` said. Server links used 59,000-byte datagrams. With the 1,400 bytes
of an ordinary network, their threads took 30% more CPU at 2,560 slots/s; that was not measured at full load. The machines'
network runs through a tunnel that takes about half a vCPU of each.
Clients were real sessions of [`blindlist load`](../docs/workloads.md#load) on other machines, and verified every slot.

### Slots against cores

Profile `fleet` with one cell of 2 x (13 + 3) workers. Clients were added in steps of 6 to 9%. The table has the highest
step with at least 99.9% of the slots on time, over 10 to 25 s. No answer was wrong.

| vCPUs per operator | Commit | Tick | Sessions | Slots/s | On time | Per vCPU | Against the smallest | `plan` predicted | Next step |
|---|---|---|---|---|---|---|---|---|---|
| 64 | `8f18a9b` | 5 s | 60,640 | 12,128 | 99.93% | 189 | | 10,972 (-10%) | 99.74% on time |
| 128 | `8f18a9b` | 5 s | 131,320 | 26,267 | 99.99% | 205 | 108% | 21,945 (-16%) | 79%, during an update |
| 256 | `ef5f71e` | 30 s | 1,620,800 | 54,027 | 99.998% | 211 | 111% | 43,889 (-19%) | not tried |

The predictions use 1.1 TB/s per vCPU, the median of `plan`'s own measurement on 14 of the machines (0.98 to 1.31). The largest
run had an update of 10,000 changes at 1,288,000 sessions, with 99.995% of the slots on time, and none at its highest step.

At a 30 s tick, 211 slots/s is **6,330 browsers per vCPU, or 12,660 per core** of two vCPUs, against a target of 10,400.
At 1,531,200 sessions the servers used 76% of their vCPUs, and the scan was 96% of that.

### A million sessions with the prefilter

The 256-vCPU deployment on commit `cae6e35` for 410 s, with 1,032,000 sessions at each operator and 201,600 realistic link checks/s,
0.03% of them listed. One machine's processes were killed for 120 s, and one version without changes was published.

| Figure | Result |
|---|---|
| Checks; wrong | 82,655,185; 0 |
| Prefilter matches; refused | 102,652; 0 |
| Slots on time before the failure | 100% |
| Slots on time while 256,000 further sessions joined within 10 s | 99.85% in the worst 10 s; the rest were late, none lost |
| `suspected`, p50 and p99 | 0.08 ms and 0.7 ms |
| Unlisted link, p50 and p99 | 0.05 ms and 0.7 ms. The target of 1 ms was **missed** in 4 of 16 load processes: 1.1 to 1.4 ms, and once 9.3 |
| Frontend memory | 45 MB in all with 47,850 sessions, in the run of the previous section |

Waits are the median or range over the load processes. About nine tenths of the p99 is the generator's own scheduling delay.

### Profile `reference`

Commit `cae6e35` for 200 s. 32 machines per operator, each with one worker and one frontend; 16 clients; 20,000 distinct lookups/s;
two updates of 10,000 changes. One worker was stopped for 200 ms of every second, and a machine with a worker of the same partition,
a frontend and a store was destroyed after 105 s.

| Figure | Result |
|---|---|
| Lookups; wrong; refused | 4,000,000; 0; 0 |
| Slots on time | 99.998% |
| Wait p99, by client | 152 to 372 ms, median 180. Eight load processes [stalled](load-generator.md) for 93 to 184 ms |
| vCPUs per operator: scan; everything else | 81; 7.5 |
| [Audit](../docs/testing.md#traffic-audit) of the 63 surviving servers' captures | 34 million ticks. Two violations on one link: a stall of its machine split a tick, whose rest left with the next |
