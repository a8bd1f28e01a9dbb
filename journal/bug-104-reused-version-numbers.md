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
appears later causes another jump. No marker of the restore is needed: a store that lost its data stays incomplete until two complete stores confirm
its history or it helps to save a version, and a publisher that finds no two complete stores at either operator jumps. So a copied seed file is a
restore, and the refill of one node is not.

**Test.** `tests/versions/restores.rs`, the unit tests of `version_number.rs`, and the scenario `replaced_version_valid_again`.

**Cost.** Numbers have 13 digits after a restore and 15 from generation 2 on. Both need this release on all stores. Two new frames use room that the
links already had. A running generation 2 of an earlier release keeps its small numbers, and generation 65 repeats those of generation 1. Numbers
still repeat if every store and the publisher return to file-system copies while no frontend, worker or prefilter directory survives, because nothing
then differs from an ordinary start.

**Failed attempts.** The publisher first chose the number as soon as it led. In 3 of 160 simulated runs with wrong clocks that preceded the workers'
reports, so one version got a number below the lost ones before the second jump. It now waits 20 replication ticks.
