# The slot rate of a frontend and of a worker's links

**Problem.** Four stripes make the scan three times as fast, so a planned machine has 45,000 to 60,000 slots/s, and each slot passes two frontends.
At `384b76a` a frontend saturated near 40,000 slots/s, and a worker's link thread near 120,000 without segmentation offload (Zen 5). The targets were 80,000 and 250,000.

**Result.** On a Zen 3, a frontend serves 80,000 slots/s and a worker's links carry 250,000, in [three runs each](#second-measurement). The worker's peers were a benchmark, not frontends.
The link thread's time per slot fell by half in both roles, and a frontend's whole CPU time by a quarter, or a third with huge pages.
The [first attempt](#saturation) showed neither target, because the load generator overloaded the whole machine.

## Method

`experiments/link_throughput.py`: 1,000 records, real sessions, a 3 s tick, one worker per operator, loopback with an MTU of 1,500. Every answer was verified, and none was wrong.
`experiments/link_switches.patch` gives the messages the sizes of 16M records (`max_depth` 22), and has a switch for each change. `384b76a` has no padded slots,
so it ran with the messages of its small table: shares of 1,344 bytes instead of 992, and keys of half the size. On loopback the sender also pays for the receive path.

Two machines ran. The Zen 5 had 8 vCPUs for the test beside compilers, which carry the sessions of about 20,000 slots/s. The Zen 3 had 32 vCPUs.

## Roofline

Estimated from the profile of the new code on the Zen 5, in µs per slot with four stripes.

| Cost | Frontend | Worker, no offload |
|---|---|---|
| Kernel, sending | 5.3: one message of two datagrams, and 0.4 key datagrams | 4.9: 1.75 datagrams |
| Kernel, receiving and wake-ups | 2.9: one request, and 0.9 answer datagrams | 1.1: 0.8 datagrams |
| AES-GCM, with the key expansion of client links | 1.5 for 3.6 KB | 1.0 for 3.5 KB |
| Copies and zeroing | 0.8 | 0.5 |
| Sum | 10.5 | 7.5 |

So kernel sockets allow one thread at most 95,000 and 130,000 slots/s on that machine, and the worker's target needs several threads. A system call covers 16 to 64 messages, and so costs little itself.

Before the changes a frontend took 23 µs: 29% in the kernel, 7% in BLAKE3, and about 45% in functions that do little but read a session or a buffer for the first time.
A slot visits its session at the request, the batch, the answer and the response, each time through three or four dependent pointers. The worker had 65% in the kernel.

## Changes

Zen 3, each switch by itself with all others on, **one run each**; equal runs differ by about 0.5 µs. The frontend had 20,000 slots/s, and the worker 60,000 without offload.

| Change | Role | µs per slot without and with | On the link thread |
|---|---|---|---|
| Send threads make the system calls of large batches | Frontend | 14.1, 15.0 | 14.0, 11.0 |
| | Worker | 8.1, 8.3 | 8.0, 4.8 |
| They also write and seal a worker's ticks | Worker | 9.0, 9.3 | 5.5, 3.3 |
| Prefetching for 16 datagrams or sessions at a time | Frontend | 17.5, 15.0 | 13.5, 11.0 |
| | Worker | 8.8, 8.3 | 5.5, 4.8 |
| A share continues in the next datagram | Worker | 9.8, 8.3; later 10.8, 9.3 | Equal |
| | Worker with offload | 4.4, 4.4; with one stripe 7.1, 5.9 | |
| | Frontend | 14.1, 15.0 | 10.5, 11.0 |
| Huge pages for the heap | Frontend | 15.0, 14.7 | 11.0, 10.5 |
| GHASH before the key tag's BLAKE3, which saves five of its compressions | Frontend | Its run timed out; 0.5 less by the profile | |

A cheaper hasher for the worker's tags has no switch. All changes together, on the busy Zen 5 with offload, in three alternating runs against `48e4fabd`, which has none:

| µs per slot | Before | After | With huge pages | Link thread |
|---|---|---|---|---|
| Frontend, 12,000 slots/s | 23.2, 24.9, 24.8 | 17.5, 18.7, 18.5 | 16.1, 16.4, 17.1 | 24, then 12.5, and 11 with huge pages |
| Worker, 40,000 slots/s | 6.0, 6.9, 7.2 | 6.2, 6.6, 6.4 | | 6.8, then 3.0 |

- **Send threads, and not several link threads.** Link threads would each need a socket, and a share of the keys, the tags and the load control. A job that owns its answers and its
  reserved counters needs none of that, and the simulator runs it in place. The link thread never waits: with a full queue or a held lock it sends the batch itself.
  Only the shapes decide which batches are large, so lookups cannot change a send time.
- **Full datagrams have a price.** A lost datagram now touches two or three answers instead of one. The other member covers that unless it is down.
  With four stripes and offload the change gains nothing, and may cost a frontend 0.5 µs.
- **Huge pages** come from `GLIBC_TUNABLES` in the systemd unit. A local cluster does not set it.

## Saturation

Zen 3, alternately, three runs each. The new build's runs kept 22 of 32 vCPUs busy, and there the generator's cost per slot rose from 135 to 205 µs, presumably through shared cores.
In the first round and in the new build's later runs the host also withheld CPU time: 691, 330, 117 and 49 s, against 0.2 s.

| Build | Slots/s | On time | Link thread |
|---|---|---|---|
| Frontend, `384b76a` | 32,000 | 98.3, 100, 100% | 73, 57, 58% |
| | 39,000 | 0, 98.9, 99.6% | 90, 75, 72% |
| | 46,000 | Under 1% | 90 to 95% |
| Frontend, new | 60,000 | 0, 79.3, 99.7% | 90, 89, 82% |
| | 80,000 | Under 1% | 95% |
| Worker, `384b76a` | 90,000 | 83.4, 100, 100% | 95, 91, 94% |
| Worker, new | 200,000 | No start, 0.6, 2.0% | 85%, and 1.5 CPUs in send threads |
| | 250,000 | No start, 0, 0% | 85 to 88% |

An earlier attempt at 80,000 and 250,000, before the last two changes, never had all sessions ready. The cause of the worker's failure was not isolated. Sessions lost their links,
which points at the 20 frontends with 40,000 to 50,000 slots/s each and no offload, but the link thread was near its limit too. Its 3.0 to 3.3 µs at lower rates extrapolate to
about 290,000 slots/s, and a frontend's 11 µs to 86,000; **neither is measured**. That needs the generator and the other processes on further machines.

## What failed

- **Reusing a worker's key and answer buffers** gained nothing: 8.34 µs without and 8.31 with, although the allocator had 6% of the profile. It was removed.
- **Equal smaller parts** of a share do not fill datagrams: four thirds of a share with their headers exceed 1,472 bytes by one.
- **Wrong guess:** that costs at 20,000 slots/s would fall at higher rates, as wake-ups are shared. They rose, with the load on the rest of the machine.
- **An overloaded frontend collapsed.** A step above the limit had under 1% on time, in both builds. See [overload](#overload).

## Second measurement

Zen 3 with 32 vCPUs, huge pages, `link_depth.patch`, the [cheaper generator](load-generator.md#two-visits-per-tick) for both builds, alternately, three runs each.
All four frontends have the load, in steps of one run. The new build sheds load, and still had the deferred sealing that was then removed.

| Slots/s | On time, `58e3eadb` | New | Link thread, `58e3eadb` | New |
|---|---|---|---|---|
| 60,000 | 100, 100, 100% | 100, 100, 100% | 58, 59, 54% | 58, 57, 52% |
| 80,000 | 0.3, 0.5, 2.0% | 99.97, 100, 100% | 95% | 74, 71, 65% |
| 100,000 | 3.4, 0.5, 1.0% | 63.6, 86.0, 88.4% | 95% | 92, 91, 91% |

**Sealing responses on the send threads failed** (`experiments/deferred_sealing.patch`). By itself, at 80,000 slots/s from the start and with 100% on time in all six runs:

| Sealing | µs per slot | Link thread | Send threads |
|---|---|---|---|
| On the link thread: **chosen** | 14.1, 14.4, 14.1 | 71, 72, 71% | 42, 43, 41% |
| On the send threads | 16.4, 15.1, 16.1 | 71, 65, 70% | 60, 56, 59% |

The profile promised 1.4 µs of the link thread, which gained 0.3. Presumably the cache lines that another core has read cost the rest. So `58e3eadb` probably had the
speed for 80,000 too, and never recovered from the handshakes of the step. A receive thread was not built: the target is met, and it would also move every byte between cores.
The receive buffers no longer share their cache sets; that was not measured by itself.

**A worker's links.** `experiments/worker_links.py` replaces 24 frontends by the example `drive_worker`, which uses the real link code and checks every answer at both members.
At 250,000 slots/s without offload, all six runs had 100% on time. `58e3eadb` took 9.2, 9.2 and 9.0 µs per slot with the link thread at 84 to 86%, and the new build 8.9, 8.5 and 8.4 at 81 to 85%.
So the earlier failure lay outside the worker's links, and their limit is near 290,000. No higher rate was run.

## Overload

Above the limit, the public socket's queue grows to seconds, and a request may wait for only 250 ms. So the frontend works on requests that are all too late.

| Option | Verdict |
|---|---|
| Skip responses | Rejected on paper: the traffic would change, and each missing response causes a handshake, which costs ten slots |
| A short socket buffer | Rejected on paper: it overflows during the batch, and a client's phase within the batch interval is fixed, so the same clients would always lose |
| Drop in the frontend, before decryption | Rejected on paper: it still pays for the receive and the session's lookup |
| A socket filter that drops at random, controlled by the queue's delay | **Chosen.** A drop costs the link thread nothing, every request has the same chance, and neither the filter nor the controller sees any content |

The first loss is redundancy: a member answers the slots that reached only its partner. With 100,000 slots/s at all four frontends, 64,000 to 88,000 stayed on time, against at most 3,400.
The shares of single sessions were not measured. The workers' socket has priority, since its rate does not fall with the drops.
Responses and the links to workers are constant, and by the profile take over 40% of the link thread, so shedding cannot cover more than about twice the capacity.
While a frontend sheds, its queue of new handshakes waits.

## One planned machine

`experiments/planned_machine.py`, Zen 3, **one run**: 2.7 million sessions and 90,000 requests/s in four frontends of 675,000 (the plan has five of 615,000), at the 30 s tick and an MTU of 1,500.
The 1.35 million clients are real, and no answer was wrong. Each frontend has links to 8 workers, where the plan has 26.

| Tick | On time | Missed | vCPUs | Busiest link thread | Resident MB |
|---|---|---|---|---|---|
| Steady | 1,349,881 | 0 | 1.40 | 25% | 2,844 |
| 1 after one member of each group is killed and started | 1,340,375 | 0 | 2.12 | 37% | 2,566 |
| 2 | 1,358,757 | 0 | 1.60 | 34% | 3,551 |
| 3 | 1,350,988 | 0 | 1.49 | 27% | 3,559 |
| 1 after all four are | 12,141 | 108,118 | 2.34 | 37% | 1,752 |
| 2 | 1,105,767 | 1,355,582 | 2.73 | 51% | 3,418 |
| 3 | 1,327,968 | 137,527 | 1.68 | 31% | 3,799 |

The steady state takes 15.6 µs per request and 1.1 KB per session. After the first restart no slot was missed, and all but 105 clients had every link again within three ticks.
The plan never puts both members of a group on one machine. Without both, a client lost 1.2 slots on average, and 9% still lacked a link after three ticks.
The vCPUs omit handshake threads that ended within a tick. Memory stays a quarter to a third higher after a restart, presumably from the pending handshakes.

A first attempt with 2.7 million clients and 26 workers per operator failed: the generator had started only 1.85 million after 352 s, and added 2,500 per second. The host withheld 227 s of CPU time.
Its cause was not isolated.

## Memory

With the 30 s tick, a frontend's resident memory grew from 41 MB with 9,000 sessions to 63 MB with 45,000, in one run. That is 640 bytes per session with its
slots in flight, besides the tables that are allocated for all leases at the start. The 2.7 million sessions of a planned machine extrapolate to 1.7 GB and those tables.

## Costs in `plan`

The model had 35 µs for a frontend with its worker links, where this benchmark has 24, because fleet runs share cores with the scan. That factor stays: three quarters
of it give 23 µs besides the links, and 24 with one stripe, which took 16.4 µs against 15.0. A worker's 6.4 µs equal the model's. `plan` still counts the send threads
towards the limit of the link thread, which is conservative.

## Changed tests

| Test | Change |
|---|---|
| `lost_datagram_of_a_worker_costs_no_slot_or_one_if_a_member_is_down` | Now `..._or_its_two_if_...`, with a bound of two slots per lost datagram, since one holds parts of two shares. With both members it still requires none |
| Planted bug `different-keys-mix` | The same mutation at the keys' new hash |
| `PeriodicNode` and `Recorder` of the multiplexer's test | They implement `Session` and return a real buffer. The assertions are the same |
| `TestNode` of the driver tests | Every second tick uses `submit_datagrams` |
