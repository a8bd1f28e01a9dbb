# Load generator: sessions, time stamps and expected answers

## Problem

The generator must run up to a million real sessions, compare every answer with its named version on a 16M list, and
not report its own delays as the system's.

## Sessions

One state machine per session, with a heap of deadlines per link thread and routing by connection ID. A timer wheel
was not built: at a 30 s tick, half of the link threads' 0.57 vCPU per 100,000 sessions is system time.
Sessions are created on the link thread and only when no deadline is due, so a fast ramp cannot make running sessions late.

## Expected answers without the list

| Option | Verdict |
|---|---|
| Hold the list and every update | `replay` does. At 16M it is 4 GB on every load machine |
| Make the contents a function of the version number | Rejected on paper: versions without changes and retried updates shift the numbers |
| Look up a marker record that names the update | Rejected on paper: it trusts the system under test, and can miss a short-lived version |
| Modify each entry once, and count answers by the range of updates in which they are right | Chosen. The counts are a few integers per version, and comparing them with the publisher's record is exact |

## Which update a version holds

A publisher that dies during a request may still have saved it. The retry then reports no changes, which shows that the
parent holds the update. Only versions before that parent are ambiguous, and `replay` settles those by export.

## Mistakes

- **Using the client's own time stamp as the end of a check.** It saved a thread wake-up per batch. The client reads
  its clock before it takes the queue's lock, and on an oversubscribed machine results carried a time at least 36 ms
  before they existed. The checker reported one version regression in 2.7 million results, which was false. Results are now
  stamped when the submitting thread receives them.
- **Taking link lateness from the driver.** The driver ignores a deadline that precedes its previous call, and in a
  backlog all of them do. A run of 100,000 sessions fell to 75% on time while it showed a lateness of 138 ms. Measured
  in the multiplexer, the repeated run showed 2,340 ms.
- **Blaming other load, then a rekey, for that fall.** It came at the same second in both runs: one tick after the first
  update, when every session verifies the new certificate. With 5,000 sessions the extra link CPU was 2.8 s, or 0.55 ms
  each, nearly three times the steady cost of a tick. Four link threads on a contended machine did not have it.

## The generator's share of a wait

On the fleet, unlisted links had a p99 of 1.6 ms from their scheduled time, and the library answers them in 11 to 52 µs.
The first guess was timer granularity. `submit_delay_ms` was added to separate the two, and it is within 0.02 ms of the whole
p99 in every run below. Each cell has three alternating 5 s runs of 200,000 checks/s from 4 sessions with a prefilter, on a
list of 100,000 records. Other builds ran on the machine, and disturbed the right column most.

| Submit threads | p50 and p99 in ms: 4 threads, 28 mostly idle vCPUs | p99 in ms: 2 threads, 4 vCPUs with 4 busy loops |
|---|---|---|
| Default scheduling | 0.06; 0.24, 0.20, 0.14 | 5.4, 80, 595 |
| Timer slack of 1 ns, not 50 µs | 0.03; 0.11, 0.12, 0.10 | 1,024, 340, 105 |
| Real-time priority, which has no slack either | 0.03; 0.08, 0.08, 0.10 | 0.09, 2.8, 3.2 |

Timer slack explains 0.1 ms at most, and the rest is the wait for a CPU. Removing the slack alone does not help on busy
CPUs.

**The priority was kept at first, and that was wrong.** In `reference` on separate machines, 5 of 24 one-minute runs of a client machine then
had one stall of the link thread of 59 to 92 ms, which raised that machine's p99 wait from about 155 ms to 188 to 200. With the same binary
denied the priority, the longest stall in 16 runs was 13 ms and the worst p99 161 ms. The likely cause is priority inversion: a
submit thread preempts a link thread inside `Sender::send`, and its `try_recv` spins until that thread gets another CPU. The priority
was removed. A worker's real-time sending thread polled a channel of its scan thread in the same way, and now tries a lock instead; no stall was
traced to that.

## Ten million sessions

A slot cost 296 µs and a session 22 KB, over half of it copies of the directories, and machines of 4 vCPUs could not start 167,000 sessions in time.
`perf` put 38% of a start in Ed25519 (the generation, two directories, four delegations and a manifest for each session), and 28% in X25519.

Seven generators ran at once against one loopback cluster, each with 45,000 sessions on its own two Zen 3 vCPUs, three times. The figures are CPU
time of the link threads. Only 80 to 85% of the slots were on time, equally for all, probably because an operator had only six scan threads.

| Variant | µs per slot | µs per session in its first 35 to 65 s |
|---|---|---|
| `302496a` | 348, 340, 341 | 1,586, 1,574, 1,552 |
| All changes | 153, 150, 150 | 943, 904, 901 |
| Without batches: an idle thread sleeps 3 ms | 284, 286, 284 | 1,216, 1,214, 1,213 |
| Without the waker, so that sessions poll their queue | 176, 164, 172 | 957, 936, 937 |
| Without the cache of valid signatures | 160, 154, 151 | 1,157, 1,112, 1,108 |
| Without a cache of version tags (`experiments/version_tag_cache.patch`): **chosen** | 155, 148, 152 | 928, 898, 908 |
| With `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 156, 147, 152 | 929, 922, 894 |

The shared configuration was not varied by itself. With it a session takes 10 to 12 KB, whatever the size of the configured directories; a directory that
is fetched during a run is still a copy per session.

**Wrong guess.** BLAKE3 had 8% of the samples, and every event hashes the version tags again, but caching them gained nothing. Key generation and system
calls other than wake-ups were too small to try; what remains is mostly cache misses on a session that is visited five times in a tick.

350,000 sessions on six link threads ran twice. Beside that small cluster they started in 53 s and took 1.75 vCPUs, with 78% of the slots on time. With twice the scan threads,
which share cores with the generator, they started in 68 s and took 1.9, and no slot was late or refused. Lateness was at most 55 ms in the steady state, 213 ms in a
reconnection, and once 347 ms during a start, which skips ticks. A session reports `sent` at its next event, usually the response, so that count lags by 2.4 s. A backlog of received datagrams now counts as lateness, because it would otherwise show only as late slots of the servers.

## Two visits per tick

The profile of `58e3eadb` on a Zen 5 had 15% in BLAKE3 for version tags, 9% in passes over all sessions' statuses, and most of the rest in first reads of a session, which a tick visited nine times.

- A session now seals its four requests in one visit, and the multiplexer sends each at its own time.
- While only dummies are in flight, its responses wait for each other, for at most 400 ms, and are delivered with their arrival times. So no check waits, and slots are on time as before.
- The link thread copies the status at each visit to an array, which the other threads read in order.
- A listing remembers the version that its tag has matched. This is the cache that gained nothing above; it was not measured by itself again.

Pools of at most 256 sessions handle each event at once. Together, on a Zen 3 at 10,000 slots/s and a 3 s tick, alternately: 146, 132 and 147 µs per slot before, and 85, 86 and 76 after.
The changes were not varied singly. With more link threads or a busier machine a slot takes 90 to 127 µs, and with 1.35 million sessions at the 30 s tick 100, with 16 KB per session.
The kernel now has 28% of the profile, and no function over 4%. Huge pages again gained nothing: 116 µs without and 120 with, once each on a busy Zen 5.

## Refusing a replay that cannot start

`replay --profile reference` on 2 vCPUs waited for its timeout. The scan check of `cluster up` would not have caught it:
with 10,000 records the cluster did not become ready on 2 or on 4 vCPUs either, because the links between frontends and
workers run at their full rate from the start. The planner's link cost gives 8.4 vCPUs for them, and `replay` refuses
below half of that estimate. The failing runs had real-time link threads, and five to eight vCPUs were not tried.
With 256 slots per tick the same profile runs on 2 vCPUs, at half of its slot rate and without a refusal.

## Figures

| Run | Result |
|---|---|
| `replay`, profile `reference`, 20,000 records, 45,000 checks/s for 135 s, 13 updates | 6,075,000 results, 0 wrong, 20,337 slots/s verified, 99.98% on time, 615 MB, about 17 s to verify |
| `load`, 100,000 sessions, 200,000 checks/s for 100 s, 2 updates, contended machine, twice | 20 million results each, 0 wrong, 0 refused; 75% and 72% of slots on time, for the reason above |
| `load`, 4 sessions with a prefilter, 200,000 checks/s, 4 vCPUs shared with the whole cluster | unlisted wait p50 0.08 ms, p99 2.3 ms, from the scheduled time |

## Sizing the generator

`experiments/generator_cost.sh` runs 350,000 sessions at a 30 s tick on loopback. On 8 vCPUs of AMD EPYC (Zen 3) they take 4.4 GB, and their record 61 KB.

| Phase | vCPUs |
|---|---|
| Start, which takes 68 s | 5.4 |
| Steady; while a version spreads | 1.9; 2.3 |
| All reconnect to one operator within a tick | 3.8 |

On Zen 5, 200,000 realistic checks/s with a prefilter take one vCPU of submit threads. Those need idle CPUs, or `submit_delay_ms` dominates the waits of
unlisted links.
