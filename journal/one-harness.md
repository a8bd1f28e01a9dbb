# One scenario harness, and the time of CI

All runs were on a Zen 5 machine (family 26) at a load average of 130 to 300, on five CPUs that other clusters used too.

## The harness

Thirteen `common` files (4,194 lines) each entered the namespaces themselves, and had twelve versions of `wait_until`, eight cluster classes and five agent classes. The package has 2,660 lines.
A script could only use the file of its directory, so the directories were named for their harness's history (`embed`, `contracts`) and not for a subject.

| Option | Verdict |
|---|---|
| Move one harness at a time | No: the interfaces would have changed under every new scenario for an hour. One script rewrote all 266 files, and 36 needed further edits. |
| One cluster class with every option | No: `Cluster` has the shared operations, and three subclasses and three functions hold the parameters that each group of scenarios had. |
| Pass a directory to each test | No: half of the scripts already used the working directory. All do now, and the harness makes paths absolute where a configuration file needs that. |
| pytest | No: the CI queue already schedules, isolates and reports each script. |

The package passes `mypy --strict`. The scripts need no annotations, but mypy checks their imports, names, attributes and argument counts.
Unused code is deleted, mostly an older history checker in `history/common.py`.

### Changed tests

No scenario, variant, assertion or limit was removed. Every script moved, with its name unchanged; [scenarios/README.md](../scenarios/README.md#layout) has the directories.

| Scripts | Change |
|---|---|
| All | One isolation: a tmpfs on `/run`, no proxy variables, and a default timeout of 295 s (175 to 600 s before). Explicit timeouts are unchanged. A command has 120 s, where some had no limit. |
| All | `wait_until` polls every 0.1 s (0.1 to 0.25 s before), and begins no call after its timeout. It no longer hides an `OSError`, except where `agent_keeps_previous_deployment`, `stalled_read_blocks_shutdown` and `stalled_read_hangs_checks` ask for that. |
| Shell scripts | A script that ends without a verdict, or evaluates a heading without a block, now fails. The namespace ends the nodes, instead of `stop_all`. |
| The seven scripts from `keys/common.sh` | The runbook settings of the other shell scripts: `status --wait 60` instead of 30, `--scan-rate 0.05` instead of 1, and no timeout of 60 s around `check` |
| Those from `lookup` | A failed publication fails the script, where some ignored it. A request for `/status` has 2 s instead of 1. A restore starts its nodes through the launcher. |
| Those from `stores` | A loop that killed nodes in turn kills them together. |
| The four from `client` | The cluster of `embed`: one publisher instead of three, and room for 40 clients instead of 20 |
| `frontend_failure_doubles_traffic`, `new_client_file_ignored_after_restore`, `unsaved_key_statement_discards_prefilter`, `update_config_blocks` | The deployment of `lookup`, whose records have details, without segmentation offload on loopback |
| Those four, `seed_ignores_popular_sites`, and the users of `Runbook` | `plan` gets `--scan-rate`, and so skips its benchmark of about 15 CPU seconds. `checks/packaging` still runs it. |
| The five from `feeds` | The cluster of `publisher`: a poll every 2 s instead of 3, and a stopped standby. They still require each import in the log. |
| Users of `FeedCluster` | Two workers for each operator instead of six, which lowers their load from about 0.6 CPUs to 0.5 |
| `response_size_after_restart`, `streams_stay_open` | The cluster and agent of `lookup`, with one publisher. They wait until the agent is protected. |
| `cold_start_expires_prefilter`, `previous_connection_answers_older_version`, `repair_from_healthy_mirror_has_gap` | `Agent` replaces their own code for its configuration and socket. |
| `proxy_is_bypassed`, `no_proxy_range_is_ignored`, `lost_manifest_blocks_lane_deltas`, `late_survivor_stops_restore`, `losing_proposal_stalls_store`, `versions_continue_after_fault`, `workers_without_updates` | The package's firewall rules or stalling `fsync` replace their copies. |
| `rebuild_retires_version_in_use` | It prints the frontends' reasons for refusals. |
| `every_seed_keeps_every_promise` | It takes its thread count from Rayon, so that the planted bugs can limit it. |

### Runs

301 of the scenarios' 322 jobs gave their expected result with the new package, as did `history_check.py disks`. The others were only checked by the linters and by reading their diff.
Nine runs failed while real-time threads saturated the CPUs. Seven of those passed later, with fewer clusters at once. `machine_joins_and_leaves` and one variant of `resize_under_load`, which need CPUs of their own,
were not repeated: they reached their verdict with no wrong answer, but their load generators were up to 49 s late.
Each of the 1,272 Rust tests is in exactly one job. The new script caught the 41 planted bugs that it was given; the other 12 use `every_seed_keeps_every_promise`, and two of those were caught in an earlier run with two threads.

## The time of CI

**No whole run was timed, and 15 minutes are not reached.** [`experiments/ci_model`](../experiments/ci_model/model.py) drives the real scheduler with the recorded durations.
It gives 1,205 s for the run that took 1,168 s.

| Class | CPU seconds used | Reserved |
|---|---|---|
| Build | 3,100 | All CPUs for 149 s |
| Background | 6,900 | 1,500, and the idle time of the shared CPUs |
| Shared | 10,200 | 14,300 |
| Exclusive | 5,200 | 15,500 |

The exclusive jobs leave a third of the machine idle after the build. The rest is nearly full, so 900 s need about 7,000 fewer CPU seconds, used or reserved.

| Change | Gain |
|---|---|
| The scheduler reserves single CPUs. It rounded `# cpus: 3` up to four. `machine_joins_and_leaves`, `zone_loss` and `join_storm`, whose limits are tightest, now declare the count that they had. | 20 s, modelled |
| `checks/extension interfaces`, which uses 1.2 CPUs, has two instead of four. | About 10 s, modelled |
| The simulator's tests run on idle time, since their clock is virtual. The exclusive jobs get 14 of 32 CPUs instead of 10. | 40 s together, modelled with a guess of 2,300 of the 3,125 CPU seconds of `tests/workspace` |
| Planted bugs: one selection of packages, no optimization of nine packages that no test runs, and four threads for a test of many seeds. Each thread finishes its seed after the first failure, and there were 22. | 20 s, modelled with a guess of 30% of the job |
| A whole run sets `CARGO_INCREMENTAL=0`. | Not modelled. One simulator test took 11.6 instead of 12.7 s of user time, in three noisy runs. |
| The host check of `checks/portability` compiles AWS-LC without optimization. The scenarios' savings are above. | Not measured |

Together the model gives about 1,120 s. `.ci/durations.tsv` is from before these changes, so `.ci/run --record` after the next whole run will shrink the reservations further.

| Not done | Modelled gain | Reason |
|---|---|---|
| Compilers on the idle time of the exclusive jobs with ticks of seconds | 80 s | It needs many whole runs to show that no test becomes flaky. |
| Two light exclusive jobs on a pair; two CPUs for the scripts that have three | 25 to 35 s; 45 s | The same. On overloaded CPUs `zone_loss` and `versions_continue_after_fault` had 1% and 4% of late slots. |
| Start each planted bug at the seed that last caught it | 35 s | Two bugs took 230 CPU seconds each to reach seed 43. The seeds change with the simulator, so they need a recorded file. |
| No optimization of the cold crates in `prepare/packaging` | 30 s | Not tried |
| A first build of only the programs | None expected | The test executables would compile on idle time, and 130 jobs wait for them. |
| Other orders, margins and shares of the background jobs | None | |

Wrong guesses: that the scenarios' lists or polling waste much, and that an idle cluster has one hot spot. It uses 0.4 to 0.6 CPUs for its constant traffic, a third of that in the kernel, and no function of its own takes over 5%.

## The refusals of `rebuild_retires_version_in_use`

[One run](ci-queue.md#failures-after-the-election-and-the-striped-default) on shared CPUs had eight refused slots. Two copies on two overloaded CPUs reproduced that: one could not read an agent's status, and the other had 39 refused slots.
Its frontends counted 129 refusals, all as `timeout`, and none as `version_not_served`, which a retired version would cause. So starved workers missed the reply timeout.
The first run's counters are lost, so for it this is inferred. The scenario keeps its own CPUs and its assertion.

## The first whole run

On 32 vCPUs a clean clone took 21 minutes, against the model's 19 and the target of 15. `checks/portability` ran alone for the last 2.5 minutes, because its build is background work and ended after 1,015 s.
One of 493 jobs failed: the cleanup of an extension test opened a page before the extension had seen that its connection was closed. It now waits for that, with the same assertions.
An earlier run found that the simulator's new attack `ListFalseProfiles` had no alert scenario. The first one passed for a wrong reason, since the faulty node exited on the unknown name. With the name, no alert fires, as expected.

## After a run of 25 minutes

On a Zen 4 with empty caches a run took 1,504 s, and `checks/portability` ran alone for the last 230 s. The figures below are from single runs on that CPU, at load averages of 50 to 400.
**15 minutes are not reached.** With these changes a clean clone with empty caches of releases took 1,028 s, with 16% steal time in one sample, and the model gives 1,100 s.
That run lacked the planted bugs, which failed at once on an outdated pattern. All 53 were caught after its correction, and the other 491 jobs passed. At 735059e8 all 492 passed in 1,175 s, beside two builds at idle priority.

| Change | Before | After |
|---|---|---|
| `checks/portability`, with [reused reader threads](prefilter-reads.md) | 337 s | 48 s |
| Four releases, with [`light-build.toml`](../.ci/light-build.toml): one codegen unit, and no optimization of 14 packages | 1,717 CPU s | 984 |
| The package and `cargo install`, with the same | About 1,500 CPU s | 814 |
| A whole run builds no line tables. Measured on `blindlist-server` | 95 CPU s | 78 |
| Background jobs reserve one pair after another. Spread out, they left `tests/workspace` no eight CPUs, while it kept other jobs off those that it waited for | 1,182 s, modelled | 1,120 |
| The simulator's tests wait for the builds that other jobs need, which then end after 630 instead of 830 s | 1,120 s, modelled | 1,102 |

The releases also wait for each other in the queue, where they hold no reservation. The upgrade scenarios use no more CPU time with the lighter builds.

| `blindlist-server` without line tables | CPU seconds | Verdict |
|---|---|---|
| Opt-level 2, 1 and 0 | 78, 71 and 15 | Only level 0 saves much |
| One codegen unit, at levels 2 and 1 | 68 and 56 | Not for the workspace, whose last executable would take 100 s on one CPU while every test waits |
| `lto = "off"`, at levels 2 and 1 | 58 and 55 | Not used: it ends inlining between codegen units, and the tests use more CPU time than the build |

Wrong guesses: that the dependencies dominate a build (370 of 1,950 CPU seconds, without C code), and that the simulator has a hot spot (the largest, the scan, takes 15%).
An override for `"*"` also optimizes the procedural macros, and cost more than it saved. The reservations, above all the exclusive ones, limit the run and the compilers do not,
so 15 minutes need less isolation of the tests that assert timing. Giving those 16 or 18 CPUs was slower in the model.

### Races

Repeated runs under that load found [one, in the product](runtime-driver.md#real-time-priority-at-the-exit). These changes come from reading, and no assertion or limit has changed.

| Scenarios | Before | Now they wait until |
|---|---|---|
| `short_stall_warns_of_unlisted_urls`, `slow_disk_refuses_concurrent_checks`, `stalled_disk_hangs_checks`, `stalled_read_blocks_shutdown`, `stalled_read_hangs_checks`, `stalled_write_stays_protected` | 1 or 2 s | strace traces every thread |
| `popular_site_line_is_ignored`, `reload_ignores_popular_sites`, `reload_ignores_node_file` | 2 or 3 s | The node has logged the result of its reload, or is ready after its restart |
| `brief_failure_discards_begun_snapshot`, `clock_step_removes_prefilter_deltas`, `frozen_mirror_hides_updates`, `frozen_mirror_restarts_catch_up`, `previous_connection_stores_older_prefilter`, `two_frozen_mirrors_count_as_current` | 1 s | The publisher reports that it has written the version's prefilter files |
| `damaged_snapshot_hides_newer_one`, `lagging_mirror_exhausts_budget`, `new_links_abandon_prefilter_version`, `repair_in_outage_installs_older_prefilter`, `repair_installs_older_prefilter`, `small_damaged_delta_exhausts_budget` | They copied those files once the cluster was ready or an agent had the version, neither of which implies them | The same |

Afterwards the 130 cluster tests and the scenarios of `agent`, `keys` and `operations` passed once each. `machine_joins_and_leaves` failed once in three runs, with 155 of 19,274 slots missed and no wrong answer.
That run had a load average near 300, other processes on its CPUs, and twice its usual CPU time. The others missed 2 and 0. Overload is the likely cause, but is not established, and the scenario is unchanged.

The alert scenario `ListFalseProfiles` proves nothing about its attack, since the testbed signs no link profiles. Its comment now says so, and the simulator's seeds cover the attack.

### Saturated CPUs, and two cores

The exclusive jobs but `checks/packaging` and `checks/portability` passed once more while a seed campaign took every idle cycle of their CPUs.

The README's test command ran on two vCPUs at 278b9c2e, while the others were saturated. It used 68 CPU minutes, and **2 of 1,283 tests failed.** The tests of operations then ran again at 0b29c442, with 18% steal time, and another one failed.
So no whole run on two cores has passed for this release.

| Test | Failure | State |
|---|---|---|
| `added_cell_admits_…`, `machine_joins_and_leaves_a_pool_…` | 20 and 12 checks were refused by an operator | Other vCPUs had up to 64% steal time then, which is the inferred cause. Both are unchanged, and passed the second run and 12 repetitions |
| `renewal_revocation_and_root_rotation_…` | One `status` counted no ready store where it expected one | The test was wrong: a store is briefly not ready while updates arrive. It now waits for that count, and every `status` must still refuse the stop. It passed eight repetitions |
