# Review of the tests that 0.3.0 deleted or changed

A model that wrote none of these changes compared 384b76a with 24cb9981. It only read the source: no test was compiled or run.

## What was compared

The diff deletes 207 scenario scripts and the extension's suite, deletes or renames 165 Rust tests, and edits 123. The review read the edits of the Rust tests, the scenarios,
the checkers and the CI runner. It matched deleted tests with their replacements by name and stated promise, and compared the bodies of only some.

- The journal's entries account for every deleted scenario and Rust test, some only by file or pattern. They omit the changes in rows 5 and 7 below, and the two timeouts in row 11.
- `.ci/run --list` has every check of the old runner, and the scenarios with their variants. The planted bugs rose from 46 to 52, and each still applies to the source.
- Most ported scenarios of restores are stricter: they demand that every node recovers, where an exit used to pass.

## Accepted

| Change | Reason |
|---|---|
| The tests of forwarding, moves, key ledgers, number jumps, remarks, times and download attribution are deleted | Their mechanisms are gone, and the promises that survive have replacements, except in row 10 |
| 850 additions fit the lanes, not 900 | The lanes have the same bytes, and an addition has two more bits |
| The simulator requires an early decision only with the version's prefilter | Otherwise the last answer may rule out an exception. The queue's tests and `client_test.c` cover that case |
| `publish` applies a cut within the size guard, and a revert is applied | These are the [declared rules](declared-files-and-entry-text.md). They promise less than 384b76a, and the changelog says so |
| Two timing scenarios have a new harness | Their limits are unchanged, and [both still fail on a0def54](ci-queue.md) |
| The planted bug `unverified-subtable` fails an assertion instead of the answer checker | That assertion is its promise: every byte of a share is verified |

## Findings

All were open at 24cb9981.

| | Test | What it no longer shows | Repair |
|---|---|---|---|
| 1 | `mirror_that_always_fails_late_...` | A daily limit on failed downloads. A 1 MB snapshot may cost 15 MB instead of 3. The bound is for each file and source, and a restart or a change of network resets it. The changelog omits this | One total over all files and sources of a network |
| 2 | `copied_disks_reuse_number` | Bug 783 showed in one restore in five, so five rollbacks miss it with a probability of 33%. The script used to repeat for 120 s | 20 rollbacks with `--undeclared` |
| 3 | `late_workers_reuse_number --undeclared` | It ignores the answers of up to 20 s after the rollback, so a wrong one passes | Check each polled answer |
| 4 | Every job but `tests/disk` | Temporary files are on a tmpfs, which lacks `RWF_NOWAIT`. So no job tests the usual [read of a stored prefilter](prefilter-reads.md) on Linux | Run the client's system tests and the tests of its state directory on a disk too |
| 5 | `Simulation::finish` | After seed 900337 failed, it waits up to a publication interval more for the prefilter files of an abandoned history to be replaced | Let the publisher replace them at once, or document the delay |
| 6 | The answer checkers of the simulator and of `load` | With stripes, any nonempty prefix of the matches passes. The protocol allows that only after a new version or at the timeout | Require that cause, as `history_rules.py` does, which CI does not run |
| 7 | `every_seed_keeps_every_promise` | Of the same 240 seeds, half of the `Replication` ones now restore, and half of the located ones have stripes and a quarter of the load. No new kind has a minimum count | Further seeds for the new kinds, and minimums |
| 8 | `has_record` in `checkers/provisional.rs` | A record in any version excuses `suspected` before a refusal, even if the prefilter has an exception for it | Only fresh versions, and only without their prefilter |
| 9 | `update_config_blocks` | It passes the client's own file, for which `update_config` returns early. `new_filter_sources_do_not_wait_for_a_blocked_fetcher` has the promise in Rust | Pass a newer directory, or delete it |
| 10 | The extension's `warnings` suite | That the last URL of a resumed download is checked | A resumption that redirects to a listed URL |
| 11 | `old_disk_after_restore`; `small_damaged_delta_exhausts_budget --http`, which CI does not run | The first observes for 15 s instead of 25. The second allows 900 s instead of 100, because of row 1's backoff | Restore the 25 s |

## Repairs

Another model made these, and wrote none of the changes under review. It did not run the repaired tests against the original bugs.

| Row | Verdict |
|---|---|
| 1 | **Weaker, by decision.** A daily total [would let a mirror mark a device](download-planner.md). The manual states the bound for repeated connections, and a test has two sources and changes of network |
| 2 | **Restored**: 20 undeclared rollbacks |
| 3 | **Restored**: each polled answer is a refusal, or has the highest version and its detail |
| 4 | **Restored** for the client's system tests, `tests/cli/state_directory` and `scenarios/lookup/repair_*`, and `read_page_cache` has a test. The timing scenarios still use a tmpfs |
| 7 | **Restored** for `Replication`: 34 further seeds add to the 29 that were left. The new kinds have minimums. Of the first 240 seeds, 48 of the 103 located ones still have stripes |
| 8 | **Restored.** All 274 seeds pass |
| 9 | **Restored**: the file has a newer directory |
| 10 | **Restored** for Chromium, which follows that redirect only if the download starts again. **The case found an open bug in Firefox**, and is skipped there: neither `webRequest` nor the downloads API reports the redirect, so the listed file completes. Only restarting every resumed download could avoid that |
| 11 | The 25 s are **restored**, and so are the 100 s, except with `--repair`, where the file waits for its own backoff |

The change for seed 900400 was read too, and is accepted: only a check that began without a prefilter may be suspected from an earlier snapshot, and `suspected` names no version.
