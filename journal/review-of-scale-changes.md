# A review of the changes for the planned topology

A reader who wrote none of the code looked for wrong answers, lost data, leaks, and weakened or flaky tests. It covers the commits after `58e3eadb`, and the fixes before it of the feed history,
the publisher count, retired roots and the outage poll. The scan's kernels and the vector code of BLAKE3 were left to their reference tests. Moved code was not read.

## Fixed

Both let a successor import an old copy of a feed, and each test failed without its fix.

| Sequence | Fix | Test |
|---|---|---|
| The leader imports `A, B, A`, and the successor's host still has `B` | [The stamp names what a revert has reverted](publisher-election.md#files-that-precede-a-term) | `successor_whose_host_has_missed_a_revert_…` |
| A file cannot be inspected in the first listing of a term, as on a share that is mounted late | It is classified at its first successful listing | `successor_ignores_an_old_copy_that_was_inaccessible_…` |

The model in `file_model.rs` had the first bug too, because it restates the rule and not the promise. [The last importer](feeds-after-takeover.md#the-last-importer) has since replaced both fixes, and has ended three further findings: a standby without `feed_directory` led for good, two refused files moved the leadership at every poll, and `tests/versions/feeds.rs` had a real timeout of 10 s.

The extension's `#handleStatus` counted unsolicited statuses as heartbeats, and could release a check that the agent had not read. That is [fixed, with a test](holding-requests.md#hostile-pages-with-a-faulty-agent).

## Open

These come from reading, and have no test.

| Where | Sequence | Effect |
|---|---|---|
| `count_due_slots` of `load` | It rounds each session's due ticks down, and `on_time_share` divides by the ended slots | In 180 s with a tick of 30 s, a session can skip one tick unnoticed. `due_on_time_share` now shows that |

## Changed tests

| Test | Verdict |
|---|---|
| The merged harness | The same jobs, CPU classes and directives. A token comparison of every script shows no lost assertion, and each wait that raised still does. [Its list of changes](one-harness.md#changed-tests) holds |
| "blocks while the agent hangs" | Its two successors are stricter: no request leaves during the hang, a POST is sent once, and the listed page stays blocked. Only "Check again" after a hang is gone, with its button |
| `client_leaves_a_group_that_a_new_directory_omits` | Correct. It still proves that no request renews the lease, which now lasts one timeout longer by design |
| `known_issue_842_*`, `new_links_that_lack_the_clients_version_…` | The same assertions and one more. The added partition only preserves the state under test |
| `known_issue_412_*` | Replaced by a bound. A third party still gets one request in 16 ticks, and every request if the client's file names it |
| `known_issue_207_*`, `314`, `410`; `many_listed_urls_get_no_matches`, `new_links_abandon_prefilter_version`, `response_size_after_restart` | **The behaviour that they showed is unchanged.** They now assert it as a limit, and can fail. The three scenarios passed in five runs of five |
| The simulator's privacy checker, the scan's `check_runs`, the checkers' exemptions | As strict or stricter |
| `one_of_three_publishers_keeps_leading_…` | Equivalent |

`load` still verifies each slot in the client's own code, with the datagram's arrival time. Nothing that was read makes traffic or its timing depend on lookups:
`count_deferrable_datagrams` does, and only `load` calls it.
