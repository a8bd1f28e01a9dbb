# Review of the release 0.3.0

The review covers code that had had no second reader, the manual, and the changes to the product and its tests from 52e50f8b to 0b29c442. It leaves out the new scripts and patches in `experiments/`. Its author wrote none of that code. It is **by reading only**: no test was run for it.

## Findings

| Where | Finding | State |
|---|---|---|
| The join of a drained client | It was decided at each exchange with the queue, which a held lock repeats. An operator that withheld a share could so learn whether the lock was held at the slot's timeout | [Fixed](link-profile-change.md#the-slots-of-a-move): only a datagram causes it. No test shows the leak |
| The alert scenario `ListFalseProfiles` | The attack alters a listing that a frontend sends only once link profiles are signed, and the testbed signs none | Its comment says so. Only the simulator tests that attack |
| The extension's silence | A subresource that had already failed was submitted again after `queue_full` | Unsent checks are now removed. A sent one can still be repeated, which costs slots and releases nothing |
| `mixed_version_efficiency` | It is applied once, but fitted to one run, and whole records count 100% without a measurement | The manual states that |
| The manual | Figures of earlier releases read as current ones, three stood twice, and the upgrade's `extension install` lacked an option | Corrected |

No defect was found in the scan's unsafe blocks and assembly, its thread pool, the vector BLAKE3, or the extension's rules for silence and downloads.
Every command and option that the manual names exists. The product has no unused public item, and of the deleted mechanisms only what opens stored data.

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| `shared_lookups_delay_requests` | Subtracts the time in which a CPU was withheld | Accepted. As strict on a quiet host. It subtracts both CPUs' stalls over the whole gap, so at 14 to 32% of steal time it misses delays below 30 to 60 ms |
| The extension's "opens pages without an agent …" | The proxy stops listening, instead of closing each connection | As strict. The former trigger has a new test, which expects a block |
| The cleanup of "releases a request without a match …" | Waits for the loss of the connection | As strict |
| Firefox's `session.new` | Has the start's timeout of 90 s, instead of 30 s | It asserts nothing about the product |
| `known_issue_843_full_shares_…` | A regular test | Stricter |
| `known_issue_843_accepted_checks_…` | Expects answers for up to four lookups, and `queue_full` for five | Accepted as a limit: no schedule fits five lookups into four slots |
| The simulator's queue checker, `AVA1 B5`, `random_operations_give_each_check_one_result_…`, and the final waits | Allow two timeouts across a new version | Weaker, as the promise is. The liveness checker still forbids both refusals |
| `AVA7` | Loses an exemption | Stricter |
| The simulator's answer checker | Accepts only the most specific records during an outage too | Accepted. It still needs stripes and exact records, and the product has had that rule since stripes exist |
| The planted bugs of the queue | Follow the renamed code | The same bugs |
| `known_issue_117_…` | Asserts that the worker has its own table | Accepted: the threat model states that limit |
| Five tests of takeovers, and `takeover_imports_delivered_feed` | Expect `outdated` for a file from before the term | **Weaker**, by [a stated cost](feeds-after-takeover.md#the-last-importer). The rule prevents a wrong list, and `takeover_model` checks that promise without restating the rule |
| `no_publisher_takes_over_for_an_old_copy` | Loses the case of a lost history | Accepted: that file no longer exists |
| `file_model`, `newest_delivery_is_listed_…`, and the harnesses of feeds | The new rule, a second round of polls, and no real timeouts | As strict, and no longer dependent on elapsed time |
| `stalled_read_blocks_no_caller_…` | Shares its storage type with a new test | The same assertions |
| 21 scenarios | [Wait for a condition](one-harness.md#races) instead of sleeping | The same assertions |
| The scenarios `known_*` | Renamed | Unchanged |
| Firefox's flood of 70 frames | Its sites share processes | The same assertions on a lighter workload. Two tests that delay the native messages cover the starved browser, and Chromium's case is unchanged |
| "does not take a delay of the native messages …" | The cleanup skips a relay that has exited | The same assertion. A relay of the previous test probably still waited for its port to close |
| The tests of the worker's table, and `versions/workers.rs` | Pass a throttle or a buffer | The same assertions |
| `release_check`: `tick-kills` | A tick of 15 s instead of 5 s, after it missed 99% | **Easier.** `tick` keeps the short tick and the limit, and the runbook states the cost |
| `release_check`: the verifier | Allows a surplus of 2.1 instead of 1.6 ticks on a server link, and ignores checks that end after the record | Weaker, after a failure that a stall within a send explains. A new planted fault has three surplus datagrams. CI does not run it |
| The planted bug `pause-ends-leases` | Follows the frontend's changed condition | The same bug. This review had missed that its pattern no longer matched |

Two former known issues are now stated as limits: late slots during large updates, and the slots of a change of the tick with one group or a short tick. Both miss their targets, and neither has a test in CI.
