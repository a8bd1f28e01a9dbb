# A pool that changes by one machine, and workers without updates

## Adding and removing a machine

**Problem.** Every node derived its peers and link sizes once from the topology. Node indices were `cell * count + position`, and a link's size depended on the
pool's size. So one more machine needed a restart of the whole operator, or a second cell of 30 machines.

**Design.**

- A cell lists its workers and groups with explicit indices (topology format 1; format 0 still opens). `pool_workers` and `groups_per_cell` describe a new cell only.
- A link's *format* depends only on its frontend group. Its *capacity* belongs to the sender, and the receiver accepts any number of frames. Two consecutive
  topologies differ by less than the spare workers, so either size carries the load, and nodes reload in any order.
- Routing hashes the worker's node index instead of its position. Members with different topologies then disagree only on the keys of the one changed worker.
  With positions, removing worker 0 would have sent nearly every key to two workers.
- A pool keeps its planned groups per worker, rounded down. Removing a host moves its frontends and drains the surplus groups.

| Option | Why not |
|---|---|
| Size every link for a declared largest and smallest pool | The padding for the smallest is paid all the time, and the range is a new limit |
| The frontend announces the size, and the worker mirrors it | A worker's traffic would depend on another process |
| Raise `leases_per_group` instead of adding groups | A frontend's thread limits it, and the new machine would carry no frontend |
| Drain every group that has a member on the removed host | Three groups move instead of 1.5, and the host must stay until they have |

**Results,** on Zen 5 over loopback, with versions arriving:

| Test | On time |
|---|---|
| Simulator: one of ten workers leaves and joins at 85% of nine workers' speed, with 10 s between the members' reloads | At least 99.9%, asserted |
| 1,020 sessions; a pool of four gains a machine and loses two; drained clients release and join (2 s tick) | 92.6% and 92.5% |
| The same with the move below (4 s tick) | 23,365 of 23,365 |
| The scenario: one machine leaves and one joins, four runs | 100% in three; 99.3% in one, while unit tests loaded the same four CPUs |

**Wrong guess: the workers' links would be the hard part.** They cost no slot from the first run. The misses were clients of a drained group, which released their lease and joined
another, at about three ticks each. They now use the trial with which a client returns after the loss of its group: one request goes to the new group, while the
other member keeps serving. Their traffic does not change. A client with one frontend has no second request, and still loses those ticks.
Such a move releases no lease, so `client_leaves_a_group_that_a_new_directory_omits` now expects the previous lease to end one lease timeout later.

**Bug found by the simulator's traffic check.** A store started a new link's timer at its last poll instead of at the reload, so the link's first tick came early.

**Limits.** A site's new groups need the offline signature of the directory, like every change of it. Added machines take the node names of the next cell, so `init cell` then
needs a higher index. A coded cell has a fixed size. With `parity_shards = 0`, links shrink while the new worker is still empty, so a nearly full pool of two or three misses slots meanwhile.
The measurements have no scan near its capacity on real processes; that case ran only in the simulator.

## Two of three workers get no updates

**Problem.** With stalled disks, or a one-way cut from the stores, every lookup was refused after the freshness bound, although one worker was current. Patches were built on the disk's thread,
and a version needed half of the pool.

- The table in memory has its own executor, and `FileWriter` has at most one write outstanding. After 30 s a write has stalled: rebases go on without their patch files,
  and the worker writes a new base once the disk returns.
- The majority rule stays, since it keeps the clients' move from overloading a version's first holder. But a worker counts only while it holds a version that outlasts the time which clients
  need to leave it. Dropping the rule shortly before the expiry was the first idea. It would have listed every later version at its first holder, also with 14 current workers of 30.
- The worker reports `disk_stalled` or `no_store_heard`.

| 450 sessions, bound 20 s | `384b76a`, 80 s | Now, 50 s |
|---|---|---|
| One-way cut | 28% on time | 11,250 of 11,250 |
| Stalled disks | 50% on time | 11,250 of 11,250 |

The remaining worker serves what its scan and links allow, and sheds the rest by priority. A disk that stalls while a worker *loads* its table at the start still blocks that worker, which reports `catching_up`.
The scenario of bug 1881, `second_update_delays_late_workers`, passes with an outage of 1 s.

## Tests

The simulator has the faults `StalledDisk` and `RemovedFromPool`, in directed tests; the random schedules do not draw them. The scenarios are `machine_joins_and_leaves` and `workers_without_updates`.
No test was deleted. Changed:

| Test | Change and reason |
|---|---|
| The simulator's check of server links | A link and its shape follow the topology that the sender has loaded. Without a removed worker it checks what it did before |
| `unresponsive_stale_and_unusable_peers_do_not_count` | `unusable_workers` has node indices, so the same worker is 10 instead of 4 |
| `every_version_stays_exact_while_another_thread_rebases_its_table` | Also has large differences and [copies](large-updates.md) |
