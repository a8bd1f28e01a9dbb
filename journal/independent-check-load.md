# An independent check under load, at the 30 s tick

The checker wrote none of the code under test. [experiments/load_check](../experiments/load_check/README.md) has the scripts, which import no product code.
**No run had a wrong, mixed, stale or regressing answer, or a lost version.** One requirement was missed: a change of the tick cost more than 1% of the slots.

## Promises

| | From | Promise | How the record shows it |
|---|---|---|---|
| P1 | Requirements, threat model | Nobody learns what a user checks, or when | Captures of four busy and four idle agents have the same requests in every tick. Contents and timing within a tick are not checked |
| P2 | Both | An answer is the exact record of one named version, or a refusal | Every answer is compared with a model. Two entries of one URL change together |
| P3 | Both | A saved version survives any crash | Each version is exported from a store of each operator, and the last from all six |
| P4 | Both | An answer is at most 10 minutes behind | Its time is compared with the first sign of a successor |
| P5 | Both | Every link has the same traffic in every tick | The agents' captures. For each server link, the kernel's byte counts every 10 s, within three ticks of 100 ms |
| P6 | Both | Overload and lost workers only delay or refuse | P2, in the runs that were overloaded |
| M | Threat model | One operator cannot cause a wrong or stale answer | Patched frontends at operator b |
| 1 to 8 | Failover requirements | The rows under [Results](#results) | Slots on time, as a share of those that were *due* |
| R | Resize requirements | Growth and a new tick, with a killed node: 99% on time, and no harmless link refused | The same |

The verifier found four of four faults that were planted in a clean record: a changed detail, a stale and a regressing answer, and a lost entry.

## Method

Each run is the output of `plan`, in profile `fleet` with four stripes, the 30 s tick and the freshness bound of 10 minutes, on loopback in its own network namespace. It has three publishers with their own
feed and prefilter directories, `replay` with one check per session and minute (at most 100 a second), eight agents, and an update every 150 s. The standbys hold an old copy of the feed with a later modification time.
The machine was a Zen 5 with a load average of 25 to 360, of which the check had two CPUs and a share of four.

- **Size.** The list has 100,000 records, and the plan 3 machines for 1,800 clients unless stated. `--scan-rate` is chosen so that the plan suffices. Sessions are 85% of the planned clients, and 100% in the runs with a zone's loss.
  Leases and links then have their planned load, **but the scan is not the limit.**
- **Runs bound by the scan** have 24,000 sessions. A patch gives each worker a fixed 480 slots/s, so that the two that remain are 83% busy.
- The lanes of stores and publishers are narrower than planned, and datagrams have up to 8,972 bytes, since the padding took most of the CPU time. That slows only refills. There is no network delay or loss, and a power loss is `SIGKILL`.
- **Builds.** *Old* is the release build of 58e3eadb, *middle* a release build of 11:37 on the same day, and *new* an optimized development build of b6e9fee6 with both patches, which do nothing unless enabled.

**What failed.** Pinning workers to shared CPUs gave no stable capacity. Slowing their threads by a factor of their CPU time did not either, because the work per CPU second varied between 1,300 and 6,800 slots/s with the other load.
That run had 89 to 99% on time after a zone's loss, and says nothing about the product. Seven runs were starved of CPU time, two of them by a generator at real-time priority, and were discarded, except for two faults that preceded that.

## Results

| | Fault | Required | Measured |
|---|---|---|---|
| 1 | The leader is killed with its web server, or paused | A version within 30 s, with the same state and no old feed | 6.6 to 6.9 s in all nine takeovers (old and new). No export has the old feed or lacks the allowlist. A new agent answered after 0.7 and 0.9 s. The old leader followed, and `publish --dir` found the new one |
| 2 | One store is dead, and another restarts | Versions and lookups continue | Old: all updates saved, and 33,623 of 33,660 slots in 11 minutes¹ |
| 3 | Both frontends of one of four groups die | Served from the third tick, nobody locked out, the same traffic | Old: 66%, 69%, and then 99.9 to 100%, with no slot missed from the third tick. The other groups took up to 1.33 times their leases. 50 checks that needed a slot were refused in two ticks |
| 4 | A zone of all three parties dies, with the leader | 99.9% from the second tick | Old: 10,800 of 10,800 in six ticks, and no miss at its return. With 6 machines and 6,000 sessions, one slot of 36,000 was missed |
| 4 | The same, bound by the scan | The same | New, with no other cluster running: 143,997 of 144,000 in six ticks, and no miss at the return. Two earlier runs had a worst later tick of **98.9%** (old) and **99.3%** (new)¹, although no server refused a slot |
| 4 | An unsafe placement | `init` refuses it | Refused: two stores, two publishers or 11 of 30 workers in a zone, a host without a zone, and an added machine that unbalances the zones |
| 5 | The operators' link is cut during a version | The version completes | Old: after 2.5 s, and later ones within 1.1 s. 33,139 of 33,660 slots in 11 minutes¹, and none missed in the last 15 ticks |
| 6 | The disks of the leader and of two of a's three workers stall, and two of b's hear no store | Service continues, and the nodes name the cause | Old: 36,720 of 36,720 slots in 12 minutes. All five named it. Two of five updates took 10 and 12 s. Answers were up to 477 s behind. New: the same figures, and a standby took over |
| 7 | One operator's frontends are away | New entries are `suspected` | Old: after 566 to 591 s at four agents, when their version expired. Harmless links were answered until then. All slots were on time from the third tick after the return |
| 8 | A machine leaves with its group, and one joins with a group | 99.9% | Old, 4 machines: 27,537 of 27,540 slots while it left, and none missed while one joined. The commands took 535 s and 80 s for both operators |
| 8 | A worker joins and one leaves, bound by the scan | 99.9% | New, with no other cluster running: 71,999 of 72,000 while one joined. In an earlier run, 100% of the due slots after one left. The two earlier runs had worst ticks of **86%** (old) and **93%** (new)¹, in which the servers refused two slots in all |
| R | From 1M to 2M records, and from 30 s to 20 s. The leader is killed while the new table is staged, and then a store and a worker | 99% | Middle: **93.8%** during the command, which failed once and was repeated. No check was refused, and no change lost. New, from 100,000 records at 40% load, with a frontend and a store killed: **84.3%** of five ticks |
| M | Every share has a flipped bit, or is that of another slot | No wrong answer | Old: every such slot was counted as invalid |
| M | The listed versions have forged digests for a minute | The same | Clients kept their version |
| M | The listing is frozen, with the longest validity | No stale answer | The last answer was 595 s behind, and then every check was refused. Service returned in the fourth tick after the attack |
| P3 | All of operator a restarts with old disks, and then all of b with empty ones | No loss | New: ready after 7 s and 46 s, all slots on time from the third tick, and every version exported |

¹ The misses coincide with stalls of the load generator of 0.1 to 3 s, while other clusters started on its CPUs. Rows 4 and 8 were repeated alone for that reason. Row 5 was not, so its run **does not show 99.9%** throughout.

**P5.** Every tick of every agent had four requests of one size, busy or idle, through all faults and attacks. The exception is the documented join in a change of the link profile, with up to 44 datagrams in 30 s.
Server links changed their size only when a machine joined or left and with the link profile.

## Findings

| Severity | Finding | Reproduction | State |
|---|---|---|---|
| Medium | **A change of the tick misses the 99%.** With four groups, 77.5, 83.3, 79.0 and 88.2% of the due slots were on time in the four ticks of the drain. A drained client joins again and draws a new phase. Free leases do not help: at 40% load the figures were 78, 82, 75 and 89%. The slots are never sent, so `on_time_share` stays at 100% | `run.py OUT resize --machines 3 --planned-clients 1800 --set settings.groups_per_cell=4 settings.leases_per_group=535` | [Fixed](link-profile-change.md#the-slots-of-a-move) for two or more groups |
| Low | **Requests that arrive late together are dropped without a count.** After a common delay of 120 to 330 ms at 800 slots/s, most of the delayed slots were `lost`, and no frontend counted a refusal. With 60 slots/s, ten delays of 200 ms cost none. From the code: a late request may wait for two more batches, each with a quarter of spare room, and `place_session` then leaves it in its missed batch | Seen in the generator's stalls; `run.py OUT paused-clients` has the small case | Counted in `blindlist_unscheduled_requests_total`. They are still dropped, which concerns load generators, and a path that delays both members of a group |
| Low | **The second member of a group refuses up to half of its first slots** with `timeout`, after its own start or its clients', while its partner answers all. No client saw such a refusal. Probably the answer to the partner's key arrives before the session has a lease there, and the worker does not answer the same key again | `run.py OUT zone`, and the counters of the odd frontends in `events.jsonl` | Fixed after the clients' start: the session had a lease, but adopted no answer before it had a phase. `second_member_answers_the_first_slot_of_each_client` had 50 refusals for 50 clients, and has none. After the member's own start it has no session to keep the answer for |
| Low | `cluster add-machine` refuses a cluster with a placement. In a pool of 30 with 15 groups, the 31st machine adds no lease, and the removal of one drains a group | `init add-machine` on such a plan | As designed |
| Low | `load --publisher-socket` does not follow a change of the leader | By reading `updater.rs` | A limit of the tool, which docs/workloads.md states |

## Why 0.5% of the long details time out in `load`

[Those runs](time-breakdown.md) had a 10 s tick and a version every six ticks. `detail_timeouts.py` repeats that with three kinds of sessions, on the middle build:

| A session waits for | Checks | Without a result after 100 s |
|---|---|---|
| One match | 2,400 | 0 |
| One URL with two matches | 2,400 | 157, or 6.5% |
| Two checks that start within 40 s | 4,800 | 1,803, or one for 75% of the pairs |

Every one of them had its verified decision. A check has ten slots, two long details need eight, and a new version discards the chunks of the unfinished one. The simulator's figure is for one match, and agrees with the first row.
In those runs a session had a match about every 1,500 s, so 2.7% of the matches began within 40 s of another. That gives 2%, and a check of a run's last 100 s cannot time out, which is half of a run or more. This is an estimate, and it fits the 0.1 to 0.9% of the three runs.

## Not checked

Real machines, network delay and loss, streams, lists above 2M records, the runbook's `init add-machine` on running nodes, overload after the loss of a group, a malicious store or worker, and the attacks on the new build.
The resize ran with five kills, not with every node at every step.
