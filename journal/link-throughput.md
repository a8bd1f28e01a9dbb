# The slot rate of a frontend and of a worker's links

**Problem.** Four stripes make the scan three times as fast, so a planned machine has 45,000 to 60,000 slots/s, and each slot passes two frontends.
At `384b76a` a frontend saturated near 40,000 slots/s, and a worker's link thread near 120,000 without segmentation offload (Zen 5). The targets were 80,000 and 250,000.

**Result. Neither target was shown.** The link thread's time per slot fell by half in both roles, and a frontend's whole CPU time by a quarter, or a third with huge pages.
The best frontend run had 99.7% on time at 60,000 slots/s on a Zen 3, where `384b76a` has 99.6% at 39,000 in its best. At 80,000 it was saturated.
No worker run above 60,000 slots/s passed: [those runs](#saturation) overloaded the whole machine.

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
- **An overloaded frontend collapses.** A step above the limit has under 1% on time, in both builds. Leases keep a planned frontend below that.

Next for the frontend: seal responses on the send threads, about 1.4 µs by the profile, and receive on another thread, up to 2.9.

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
| `TestNode` of the driver tests | Every second tick uses `submit_datagrams` |
