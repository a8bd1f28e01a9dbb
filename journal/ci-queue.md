# One queue for CI

`.ci/run` took 37 minutes on 32 vCPUs in [three phases](ci-phases.md). Its 540 scenario cases reserved two CPUs each and used a quarter of them.
All figures here are from a Zen 5 machine (family 26) that was compiling other work at a load average of 60 to 450, which inflates them.

## Design

| Option | Verdict |
|---|---|
| Nextest as the queue | No: it runs only Rust tests, and gives a test no CPUs or namespaces of its own. `--changed` uses it, because its filters select packages without changing the build's features. |
| Every test executable as a job | No: CI would no longer run the README's command. `cargo test --workspace` is one job, which skips the cluster tests by name, and each of those is a job. |
| One pool of shared CPUs | No: a node sizes its threads by its affinity mask, and every worker pins its first thread to the first CPU. Jobs get pairs of CPUs. |
| Half a CPU for every shared case | Tried on about 115 cases, beside the compilers. Six failed: four heavy ones timed out, and `damaged_file_at_start_fires_no_alert` and `statement_serial_marks_device` reported a broken promise. Those two are now exclusive. |
| A reservation of 1.3 times the job's recorded load | Chosen. A job without a record keeps a pair. |
| Compilers on CPUs of their own | No: the shared jobs leave about 40% of theirs idle. Compilers run there under `SCHED_IDLE`, and never on exclusive CPUs. |

- With `sched_autogroup_enabled`, neither `nice` nor `SCHED_IDLE` has an effect between sessions. Each job is a session, and a background job sets its group's nice value.
- `wait4` omits the CPU time of processes that end with their PID namespace, so the runner samples `/proc`.
- A load that is measured on saturated CPUs is too low. The first records omit the cases that used more than 0.47 CPUs at four to a pair.
- Temporary files are on a tmpfs, since an fsync would wait for the compilers' writeback. `tests/disk` repeats the tests of the file disk on a real one.
- `checks/portability` failed an assertion of elapsed time on loaded CPUs, so every script of `.ci/checks/` stays exclusive.

No whole run was timed. A model that drives the real scheduler with the recorded durations, and with guesses for 162 of 456 jobs and a build of 170 s, gives 17 minutes on 32 CPUs,
and 15 once every job has a record. Building the four releases adds 1.5 minutes. With 403 jobs unrecorded it gave 27 minutes.

## Builds

| Build | Change | CPU seconds |
|---|---|---|
| 47 planted bugs | One build, in which each mutated function has a branch for each bug. Two mutations of constants moved to the constants' only uses, with the same values. | 1,580 with all tests, and all 47 caught |
| Four releases | Cached by commit, from one target directory, at opt-level 1 | 810 for the first, 250 to 350 for each other, and then none |
| Package and `cargo install` | No debug information or incremental state, opt-level 1 | 2,421 before, 1,560 after |
| Five cross targets | No incremental state. Opt-level 1 gained nothing, and is undone. | 1,291 |

`checks/portability` takes 260 s under Wine, where the client starts thousands of threads named `blindlist-read`, apparently one for each check. The model assumed 60 s.

## `reordered_requests_are_dropped`

It once lost 765 of 2,395 slots. That run's log is gone, so the cause is inferred from a reproduction. Its Python relay also forwarded the servers' links,
5,300 datagrams a second for 22% of a CPU, beside their real-time threads. A real-time process that took a share of both CPUs stood in for a slow host.

| CPU time taken | Relay | Requests | Lost | Refused |
|---|---|---|---|---|
| None | All links | Reordered | 0 of 2,404 | 0 |
| 50% | All links, runnable all the time | Reordered | 0 of 2,438 | 15 |
| 60% | All links | Reordered | 509 of 2,446 | 464 |
| 60% | All links | In order (`--control`), two runs | 2,229 of 2,506, and 0 of 2,426 | 26 and 219 |
| 60% | Clients' links | Reordered | 0 of 2,447 | 0 |

Slots were lost without any reordering, so the harness was at fault. The relay now has only the clients' links. The delay, the workload and the limit are
unchanged, and a0def54, which has [bug 516](bug-516-reordered-requests.md), still fails with 421 of 2,402 slots lost.

## `shared_lookups_delay_requests`

It once counted 59 late requests of a busy agent, and 10 of the idle one. The agent shared two CPUs with the servers, whose sending threads have the same
real-time priority as its own, so that it cannot preempt them.

| CPU time taken | Agent | Late, idle | Late, busy |
|---|---|---|---|
| None, and 30% | With the servers | 4, and 0 | 0, and 0 |
| 40%, and 44% | With the servers | 128, and 234 | 126, and 267 |
| 48%, with cached checks (`--control`) | With the servers | 342 | 422 |
| 40%, and 44% | With the servers, at a higher priority | 5, and 8 | 33, and 28 |
| None, and 40% | On two CPUs of its own | 1, and 1 | 0, and 0 |

- The wrong guess was a priority inversion in the allocator or a channel. In about 38,000 samples the sending thread was never in a futex wait.
- The fourth row has the failure's shape. Its gaps of 75 to 78 ms fit the 50 ms that Linux gives starved normal threads once real-time ones take 95% of a CPU.
  A busy agent's sending thread uses about a third more CPU time, probably because it retries the queue's lock every 100 µs, so it reaches that point first. The busy phases also last longer on slow CPUs.
- The servers now have two other CPUs. The workload and the limit are unchanged, and the idle count, which the limit multiplies, is lower.
- On a0def54, which has [bug 405](bug-405-demand-delays-requests.md), it now fails with 34 late requests against 0. With the earlier layout it passed there, with 0 against 1. Each ran once.

It [failed once more](send-times.md), when the hypervisor withheld the agent's CPUs.

**Without real-time priority, CPU load shows in the send times.** With the sending thread at normal priority on two saturated CPUs, the 90th percentile of a request's offset
in its tick rose by 1.1 to 1.7 ms in the busy phases, and by 1.9 to 2.0 ms with cached checks. With real-time priority it moved by under 0.1 ms. The systemd unit grants that priority,
but a library client does not ask for it. This is one run of each, with other processes on the CPUs. [A short time slice](send-times.md#a-client-without-real-time-priority) has since reduced it.

## Changed checks

No test was deleted. Besides the two scenarios and the two mutations above, `.ci/run JOB` replaces `.ci/run-scenarios` and `.ci/checks/scenarios`, and `.ci/durations.tsv` replaces the `# seconds:` lines.
The packaged builds have opt-level 1, and Clippy's build scripts opt-level 0.

Striped slots affected two planted bugs. `priority-follows-lookup` was no longer a bug, since an idle client's list of lookups is not empty, so it now tests for a real lookup.
**Weaker:** `unverified-subtable` no longer causes a wrong answer in its test. It now has to fail that test's assertion that no altered share is verified (3,628 were). Six other tests of wrong shares pass with it.

## Failures of the first whole run

It had 20 CPUs, beside other work.

| Job | Failure | Change |
|---|---|---|
| `upgrade_cluster_directory.sh 302496a reference` | One check, against 80 processes on two shared CPUs, returned no detail. The script did not print the result, so a refusal is inferred | It waits for an answer, like its other checks, and compares the first one |
| `checks/extension chromium faults lookups` | With 70 frames on two saturated CPUs, the extension heard nothing for 5 s, and blocked the listed page as "did not answer" | Four CPUs for the shard |
| `checks/extension firefox faults lookups` | An unlisted page did not load within 30 s. The cause is not established | The same |

## Failures of the second whole run

A clean clone on 32 CPUs took about 18 minutes, partly beside other browser tests. Of 467 jobs, two extension shards failed. Every shard now has four CPUs, since each saturated two.

| Test | Cause, inferred from the code | Change |
|---|---|---|
| Chromium, "opens pages without an agent" | The test opened its page before the extension had seen the connection close. The extension blocks such a check, as another test requires | The test first waits for the state `off` |
| Firefox, "holds the last hop of a redirect" | `browsingContext.create` never responded. It waits until its tab is selected, and the extension also selects and closes tabs | Tabs are created in the background, and then activated |

The page that did not load in Firefox in the first run recurred once under load, with the old way to open tabs. With the new one that test passed in five runs of five; its failure now prints the tabs.

## `interrupted_restore_splits_history.py --split`

It was the only failure of a run on a clean clone, which took 1,129 s. Its log was lost, so the output of `.ci/run` now ends with each failure's cause. `--repeat` runs a job many times.

It failed 4 of 197 repetitions, with the same exit status. The script waited until all nodes were ready, took the publisher's version, and waited for every node to report exactly that.
A publisher is ready once it leads and holds a version, which after a restore is the base, and it can report the restore's first version later than the stores. In both runs that printed the versions,
the script waited for version 2 while all seven nodes had 2^47. So the script was wrong, and the system was not. It now waits until all replicas are ready at one version. A store is never ready at a base.
It then passed 241 of 241 repetitions, at a load average of about 100.

The other changes come from reading. None of these races was seen to fail, and no assertion has changed.

| Test | Race | Change |
|---|---|---|
| `intact_publisher_yields_to_old_disk`, `loading_store_yields_intact_disk`, `lost_manifest_blocks_lane_deltas` | The same, or a renewal after the awaited version | The same wait. Its timeout is that of readiness, 60 s, where the wait for equal versions had 20 s |
| `abandoned_seed_restarts_store` | It could expect only the base of the returning store | It expects the highest version of the other nodes |
| `old_disk_blocks_restore`, `late_survivor_stops_restore`, `losing_proposal_stalls_store` | A step of the setup waited for one number, which a renewal can pass | That number or a higher one |
| `copied_disks_reuse_number`, `publisher_copy_unusable_after_cold_start` | They copied the directories of running nodes, which rename temporary files | The node is paused meanwhile |
| `bit_flip_loses_confirmed_removal` | It read the mappings of a process that had just started, and may unmap one | The same |
| `replacement_in_turn_loses_history` | It erased a disk 0.2 s after the node's last response | It waits for the process to exit |
| `revocation_covers_an_expired_key_and_blocks_its_renewal` | Its delegation had to be signed within 1 to 2 s | It expires after 6 s, and the test waits 7 s |

These ran beside compilers, at a load average of 50 to 190 on 24 CPUs, without a failure: the 55 shared cases of `stores`, 22 of them again after the changes, 25 of `embed` and `operator`, and 26 of `keys`, `feeds`, `publisher` and the upgrades.
The browser shards passed ten runs: Firefox's `faults lookups` three, its `warnings` one, and each of Chromium's two. Firefox's page that did not load did not recur, and is still unexplained.
So few runs exclude only frequent failures. Some scenarios still copy the prefilter directory of a running publisher, at times when it has no version to write.

## The order of the queue

Jobs started widest first. The exclusive jobs with over two CPUs then kept `checks/portability` waiting for 830 s, and left one of the five exclusive pairs idle.
The model has the real scheduler, the recorded durations, an empty cache of releases and 15 further scenarios. Without those it gives 1,200 s for the run that took 1,129 s.

| Order | Share of a pair that a background job reserves | Modelled seconds, mean of two perturbed runs |
|---|---|---|
| Widest first | 1/2 | 1,214 |
| Longest first | 1/2 | 1,192 |
| Longest first (chosen) | 1/4 | 1,145 |

None of 48 combinations was faster, of four orders, four to six exclusive pairs, both shares, and browser shards that yield idle time to the compilers.

**Open: no order reaches 15 minutes.** The jobs use 24,000 CPU seconds, and the exclusive ones reserve about 7,000 more that stay idle, which is 970 s on 32 CPUs without any gap.
Compilers could use that idle time, but would disturb the tests that assert timing. The largest jobs are `tests/workspace` (3,100 CPU seconds), the build (2,800), the planted bugs (2,600), the releases (1,700),
the package (1,500) and the cross builds (1,300). Where a read cannot be known to be cached, as on Windows, the client still starts a thread for each check.

## The dashboard and the alerts

The scenario `Healthy` of `checks/alert-rules` now has a feed, and ends by running each query of the dashboard. Grafana itself has never rendered it.
The exact verdict on stopping a node needs the reports of its peers, so the dashboard shows the spare nodes of each role, and refers to `status`.

The check requires a scenario for each fault of the simulator, and two new faults had none. A stalled disk of a worker or publisher fired no alert that names a cause, and now fires `DiskErrors`.
That has a test with `promtool`. Its scenario on real processes, which CI does not run, has not passed yet: in both attempts, at load averages of 200 to 480, other alerts fired before the fault, and `Healthy` failed too.

## Failures after the election and the striped default

A clean clone took 1,168 s, and four of 487 jobs failed besides the formatter.

| Job | Cause | Change |
|---|---|---|
| `client_leaves_a_group_that_a_new_directory_omits` | A drained client [no longer releases its lease](pool-membership.md) | The lease must end one timeout later |
| `new_links_abandon_prefilter_version.py` no longer showed bug 1480 | A striped table took longer than the script's 3 s to reach the frontends, so the agent started too early | It waits for the frontends. Six runs of six show the bug |
| `rebuild_retires_version_in_use.py`: eight refused slots | **Not established.** It shared its CPUs, and used 93 CPU seconds where 67 were reserved. Nine further runs had no refusal, two of them beside busy loops | It has its own CPUs, since it asserts that no slot misses its deadline |
| `new_connection_evicted_before_idle_ones.py` | Inferred: on shared CPUs the agent was over 400 ms late, after which the connection rightly counts as unused | It has its own CPUs |

The recorded loads were from before both changes, so the shared CPUs were overcommitted. They are now those of this run.

The next whole run failed only Firefox's flood of 70 frames, the page that "did not load" before. On two or three CPUs it failed 5 of 18 times, with `agent_timeout` for the user's page in each log that was read.
A lower priority for the browser did not end that (3 of 18), so the agent was not starved. The browser's main process carries the native messages, and starting 70 processes presumably stalls it.
A heartbeat now counts only if that process has answered a call since the previous one. Under the same stress, 1 of 36 then failed instead of 8, with the same reason, so a cause remains. The test is unchanged, and prints the page's text when it fails.
