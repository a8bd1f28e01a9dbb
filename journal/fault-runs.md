# Loss and failing machines under 180,000 sessions

The question was whether [located slots with two frontends](located-slots.md) and the [worker pool](worker-pool.md) keep their computed figures on
separate machines. [The last section](#summary-of-release-020) has the summary, and
[experiments/fault_run](../experiments/fault_run/README.md) the method. The checker was a model that had not written the code.

The three runs of a version were three deployments side by side, not alternating. Both versions used the same 69 virtual machines, all Zen 4.
Machines reach each other through a tunnel that uses their own CPUs.

## All runs

Slots on time in percent, and in parentheses the worst 30 s. The trial had phases of half the length, ran on other machines, and used `3f5a443` with the
worker's single table merged in.

| Phase | `da2446a`, 1 | 2 | 3 | Trial | `6cba271`, 1 | 2 | 3 |
|---|---|---|---|---|---|---|---|
| No fault, 180 s | 99.987 (99.92) | 99.991 (99.95) | 99.990 (99.94) | 100 | 100 | 100 | 100 |
| 900 ms round trip, 30 s | 0 | 0 | 0 | not run | 0 | 0 | 0 |
| 1% loss, 90 s | 88.29 (87.3) | 88.10 (87.1) | 88.18 (87.2) | 99.979 (99.978) | 99.959 (99.928) | 99.961 (99.926) | 99.960 (99.918) |
| 3% loss, 90 s | 70.88 (69.2) | 70.77 (69.1) | 70.88 (69.2) | 99.800 (99.78) | 99.797 (99.78) | 99.808 (99.79) | 99.800 (99.78) |
| Machine killed, 90 s | 93.5 (89.8) | 93.7 (90.0) | 93.6 (89.9) | 99.996 (99.993) | 100 | 100 | 100 |
| It returns, 30 s | 99.76 | 99.77 | 99.76 | 100 | 100 | 100 | 100 |
| Frontend cut off, 90 s | 90.0 (89.9) | 87.5 (82.5) | 90.3 (90.2) | 100 | 100 | 100 | 100 |
| It is repaired, 30 s | 100 | 99.97 | 100 | 100 | 100 | 100 | 100 |
| 5% loss, 60 s | 58.06 (54.2) | 58.05 (54.1) | 58.00 (54.0) | 99.44 | 99.41 (99.39) | 99.40 (99.38) | 99.41 (99.38) |
| Bursts, 60 s | 85.8 (83.4) | 85.7 (83.2) | 85.8 (83.2) | 99.82 | 98.48 (98.08) | 99.26 (98.90) | 99.30 (98.98) |
| Rolling restart and one tick | 13.3 (0.002) | 13.9 (0.004) | 13.0 (0.006) | 99.982 (**99.81**) | 99.999 (99.989) | 100 (99.998) | 100 (99.999) |

| Figure | `da2446a`, 1 | 2 | 3 | Trial | `6cba271`, 1 | 2 | 3 |
|---|---|---|---|---|---|---|---|
| Duration of the rolling restart, s | 26 | 29 | 25 | 335 for 7 hosts | 491 | 493 | 516 |
| Wait, one record, p99 and p99.9, s | 103, 143 | 105, 152 | 105, 149 | 32.4, 56.6 | 32.4, 47.8 | 32.4, 48.4 | 32.4, 44.5 |
| With two-record checks | 105, 143 | 106, 157 | 107, 149 | 42.0, 73.2 | 45.8, 87.4 | 43.3, 72.5 | 38.7, 63.8 |
| Checks in those waits | 15,141 | 14,980 | 15,084 | 6,327 | 12,904 | 12,746 | 12,827 |
| `suspected` of 111M or 130M harmless checks | 11,761 | 11,909 | 11,863 | not run | 316 | 332 | 338 |
| Adoption, s | 241 | 240 | 241 | 150 | 150 | 150 | 150 |
| Wrong answers; refused checks | 0; 0 | 0; 2 | 0; 1 | 0; 0 | 0; 0 | 0; 0 | 0; 1 |
| Audit violations | 0 | 2 | 2 | 2 | 0 | 0 | 0 |
| vCPUs of a machine's workers, median | 2.9 | 2.8 | 2.8 | 5.0 | 5.1 | 5.2 | 5.1 |

- The killed machine had a store, a frontend and its workers. The cut-off frontend kept its stores and clients; it reported all ten workers as unusable
  and refused 108,000 slots, which its partner answered.
- Each pair of violations is one tick of a publisher's link that left in two bursts, with the right total. Missing ticks occur only at the killed and restarted
  machines, at clients of `da2446a`, and at the publishers (102 to 282 per run, cause not examined). The 178,000 sessions that share sockets cannot be audited.
- `load` and `replay` of `6cba271` exit with 1, since 3.3% of a whole run's slots miss the default limit. Nearly all are those at 900 ms.
- The refused checks are `queue_full` in the `load` processes, which submit far more matches per session than the main traffic.
- The update has 750 changes. With 300 changes, `da2446a` had needed about 145 s; that size was not run here.
- The harmless checks repeat sites, so their matches are not independent. The design predicted 1 in 275,000.
- The wait depends on the rate of listed checks, since a client has one slot per tick. Here it was one per 180 ticks.
- The pool's workers reported speeds of 1,369 to 2,808 slots/s, with medians of 2,345 to 2,445.

## What the runs found

**For one tick after a lost response, a client has no spare fragment.** It repeats its handshake with that member, and the reply displaces a fragment. In the trial,
the rolling restart began 15 s after the bursts, `status --host` called the first host safe, and 344 slots were lost. They fell in the same seconds of the tick as the
bursts' losses, which is the evidence for this explanation. The full schedule leaves a whole tick between the two phases, so a restart during packet loss is untested.

**A round trip of 900 ms is never on time**, because `reply_delay_ms` is 2,400 of the 3,000 ms. In the first tick after the step, 45 to 53% of the slots were lost
rather than late, presumably because their requests missed the batch. In the second tick, 2 to 6% were. The phase ends 10 s before the 1% loss, whose first tick still has about
80 late slots and more losses. That is why 1% loss gives 99.96% here and 99.98% in the trial.

**A failed admission is retried slowly.** While sessions joined, the tunnel of one load machine dropped 255,000 packets. About 700 sessions then lacked a member for
another minute on a clean network. In the trial, at 6,000 admissions/s, the last ones took 150 s, and the harmless process missed its start time. The runs of `6cba271` admit 3,000/s.

**Bursts vary between runs.** The machines drop by their own clocks, and the share of slots that lose all four requests depends on how well those agree.

## Capacity on ten machines

One run each, on the same 2 x 10 machines of 6 vCPUs (Zen 4), with a 10 s tick and a 3 s deadline. Each step lasted 120 s and had an update of 750 changes.

| `da2446a`, 2 x (8 + 2) | On time | Pool, `02f127d` | On time |
|---|---|---|---|
| 9,000 slots/s | 100% | 13,500 | 100% |
| 9,700 | 100% | **14,500** | 99.982% |
| **10,400** | 99.996% | 15,500 | 99.78% |
| 11,100 | 99.37% | 16,500, for 63 s | 94.8% |
| 11,800 | 94.2% | | |

The pool holds 1.39 times as much, against a target of 1.7. `bench scan --records 16000000 --batch 2048 --threads 6` gave 1,716 to 2,467 slots/s per machine, and sums of 21,228 and 20,211
for the two operators. The pool reaches 72% of the smaller sum, against a target of 85%. The sums on `6cba271` were 19,685 and 20,230.

At 15,500, nearly all refusals came from one operator, in one period of about 30 s that included the update. Its workers dropped expired keys, and their reported speeds
changed by up to 40% within a minute. The tunnel, the frontend and stolen time took about one of a machine's six vCPUs, which `bench scan` has to itself.
No slot of either run was invalid. The pool's run was stopped during its fourth step, so `load` printed no verdict on its answers.

## Mistakes in running it

- `cluster.toml` lists a frontend's public address first, so the cut-off rule of the rehearsal matched nothing.
- The first plan used `load` for all sessions. The `load` of `da2446a` reports neither adoption nor waits by phase, and a history gives both.
- A client counts a lost slot 30 s after sending it, and `da2446a` after 5 s. Without that shift, each phase inherits the losses of the one before.

## Summary of release 0.2.0

| Release 0.2.0, 16M records, Zen 4; three runs ([method](../experiments/fault_run/README.md)) | |
|---|---|
| Slots on time with 3% loss; with 5%; with outages of 100 ms for 3% of the time | 99.8%; 99.4%; 98.5 to 99.3% |
| Without loss, worst 30 s: a killed machine or a cut-off frontend; a rolling restart | 100%; 99.989% |
| Wait for one record through these faults, p99 and p99.9 | 32.4 s and 45 to 48 s |
| The same with the 1% of checks that match two records, and so need two ticks | 39 to 46 s and 64 to 87 s |
| Harmless links that are `suspected` | 1 in 400,000 |
| Slots on time at a round trip of 900 ms, since a response leaves 2.4 s after its batch | 0%; over 94% are verified late |
