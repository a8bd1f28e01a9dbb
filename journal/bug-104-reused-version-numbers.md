# Bug 104: restores and generations used version numbers again

**Found by.** An independent tester of the embedded client. The reuse itself was a documented limit.

**How it showed.** A cached `not_listed` of version 4 was valid again once the restored history, or generation 2, had a version 4 that listed the URL.
Slots that named a lost number were answered from the other list and failed verification.

**Cause.** Every history counted on from its backup, and every generation from 1.

**Fix.** A restore continues above the lost numbers, and generation N starts at (N - 1) * 2^47. Two designs were compared:

| | A higher number | A history identifier beside the number |
|---|---|---|
| Slots, statuses, C ABI, mirror names | Unchanged | All change; a slot has no spare byte |
| Installed clients | Follow by "higher is newer" | Stay wrong until they are replaced |
| Uniqueness | Needs a clock or a survivor | Random, so unconditional |
| Order of two histories | The number | Needs a clock or a survivor as well |
| Servers | Must follow parent links instead of counting | Keep counting |

The identifier would not have given an order, and the installed clients decided the rest. The number is the seconds since 2025 times 65,536, by the
median of seven clocks, or above the highest number that a frontend, a worker, the prefilter directory or a returning disk knows. A survivor that
appears later causes another jump. A starting publisher jumps unless two stores of one operator have kept running. So a copied seed
file is a restore, and so are [copies of every disk](bug-889-late-workers-reuse-number.md), but the refill of one node is not. A site's first start jumps too, because a copy of its disk would also have the marker of [bug 781](bug-781-restore-from-first-seed.md).

**Test.** `tests/versions/restores.rs`, the unit tests of `version_number.rs`, and the scenarios `replaced_version_valid_again` and
`copy_from_before_first_start_reuses_numbers`.

**Cost.** Numbers have 13 digits after a seed file and 15 from generation 2 on. Both need this release on all stores. Two new frames use room that the
links already had. A running generation 2 of an earlier release keeps its small numbers, and generation 65 repeats those of generation 1.

**Open.** A local `cluster` still counts from 1 at its first start, so that tests and earlier releases see consecutive numbers. They repeat if its directory
returns to a copy from before that start (`known_issue_104_copies_from_before_the_first_start_reuse_no_number`). Without a survivor, every input except the clock
equals that of the previous start, so a jump needs most clocks to have advanced since.

**Failed attempts.** The publisher first chose the number as soon as it led. In 3 of 160 simulated runs with wrong clocks that preceded the workers'
reports, so one version got a number below the lost ones before the second jump. It now waits 20 replication ticks.

The first fix trusted a flag on each store's disk, which a copy of that disk has too. Recognizing a copy by its inode numbers was rejected on paper,
because a block-level snapshot keeps them.

The launcher was changed to mark a first start only in the process that has created the directory, so that `cluster generate` and `cluster start` jump.
Two starts from one copy then confirmed different numbers, where both had confirmed version 3. But `replacement_in_turn_loses_history`, which enumerates
the versions from 1, no longer finished. Most scenarios and the checks with earlier releases start such a cluster, and only 16 were run, so the change was dropped.
It would also have left a copy from between the marker and the publisher's start.

**Since 0.3.0.** [A declared restore](versions-declared-restores.md) replaces this mechanism. That entry has the present tests, and what remains open.

**Closed.** [The design's entry](versions-declared-restores.md#what-remains-of-bug-104-is-a-limit) has what became of the open part, and its present tests.
