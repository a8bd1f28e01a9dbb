# What moves a client's send times

A request must leave at a time that says nothing about the user's checks. [Bug 405](bug-405-demand-delays-requests.md) removed the work for checks from the sending thread.
This entry covers what remained. All runs are from a Zen 4 virtual machine of 32 vCPUs with Linux 7.3, whose other CPUs were compiling.

## The hypervisor withholds busy CPUs

`shared_lookups_delay_requests` failed on a clean clone with 17 late requests of the busy agent, and 2 of the idle one. That has the shape of a leak, so it was treated as one.

The guess was a priority inversion: 120 threads of low priority share the allocator's arenas and the memory map's lock with the sending thread. `perf record` of every context switch of that thread refuted it.

| Run | Times that it slept | Of those, not in `epoll_wait` | Times on a CPU for over 2 ms |
|---|---|---|---|
| Default | 39,609 | 0 | 9 |
| `MALLOC_ARENA_MAX=16`, as on a device with two CPUs | 45,208 | 0 | 398, for up to 25 ms |

In a third run, a sampling timer fired in only a fifth of the time of such long periods. So the thread did not compute: the vCPU did not run.
A probe of higher priority on each of the two CPUs then showed that one of them was withheld for 14 to 32% of each phase, and that accounted for **all 50** long gaps of that run, 25 of them in idle phases.
The old test allowed three times the idle count and five more, so a host that became busy during a busy phase failed it. The failed run had no probe, so its cause is inferred.

**The test was wrong, and is replaced.** It subtracts the probes' stalls from each gap (`harness/cpu_stalls.py`). The workload, the limit and the comparison are unchanged.
A probe preempts the agent and shares no lock with it, so it excuses neither the agent's work nor its waits. It does excuse a long section of the kernel that cannot be preempted.
With bug 405 planted (`MAX_LOOKUP_WEIGHT` without a limit), the test fails with 26 late requests against 0, and no stall excused any of them.

## A client without real-time priority

A library client, or an agent outside its systemd unit, waits for the scheduler. The options were:

| Option | Verdict |
|---|---|
| Real-time priority for every client | It needs a privilege that a browser lacks |
| `SO_TXTIME`, so that the kernel sends at the drawn time | It needs a queueing discipline that only root can configure |
| Spin before each send | A spinning thread is preempted too |
| A time slice of 0.1 ms (`sched_setattr`) | **Chosen.** From Linux 6.12 a waking thread with a shorter slice preempts, if it has not exceeded its fair share |

A thread imitated a tick: 0.2 ms of work, and four wake-ups within 22 ms. Each cell has three alternating runs of 240 wake-ups, on two CPUs, in milliseconds of lateness.

| Busy threads | Slice | Mean | p90 | p99 |
|---|---|---|---|---|
| 0 (one run) | Default | 0.10 | 0.13 | 0.20 |
| 2 | Default | 0.19, 0.08, 0.18 | 0.10, 0.08, 0.10 | 3.1, 1.5, 3.0 |
| 2 | 0.1 ms | 0.07, 0.06, 0.09 | 0.09, 0.09, 0.10 | 0.10, 0.11, 0.13 |
| 8 | Default | 0.51, 0.73, 0.79 | 2.8, 3.5, 3.6 | 4.4, 5.1, 6.5 |
| 8 | 0.1 ms | 0.34, 0.39, 0.41 | 1.2, 1.4, 1.1 | 4.6, 4.6, 6.3 |

With one busy thread per CPU the delay is gone, and with four it is halved. In the scenario without real-time priority, the real agent's mean offset rose by 0.18 and 0.36 ms from an idle phase to the next busy one,
and with the slice by 0.15 and 0.05 ms (one run each, with a standard error of about 0.06 ms). Both had four or five late requests of 958 in the busy phases, and at most one in the idle ones.

The rest is a limit of any unprivileged thread, and the [threat model](../docs/threat-model.md#exceptions-to-constant-traffic) states it. It shows CPU load of any origin, and not lookups: [cached checks](ci-queue.md#shared_lookups_delay_requests) moved the times as much.
Windows and macOS were not measured, and their sending thread has the default priority.
