# One decision per entry, and one below it

## Problem

An independent test found nine ways in which a command or a timer lost a confirmed decision (bugs 3000 to 3008). An entry had a base statement, an override, an expiry time and a saved base, and each command edited its own subset.
The entry model had passed, because its rules were copied from the code and it had no clock.

## Choice

An entry has one `Decision`: a base statement and an override. A decision with an expiry time hides the permanent one, which feeds and replacements keep changing. `statements.rs` has every transition.
A rollback sets both from the target, so the list follows the target's own timers. The options below were compared by reasoning, and only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Where does a rollback's override go below an expiring update? | Ranking the update above the override needs no new field, but changes the meaning of stored entries. | One more trailing part. An earlier release reads it as a statement of the first list. |
| How does a rollback stop delayed removals? | Applying and overriding them at once misses all beyond 16,384. Clearing the timers fails at the next import of the same file. | The file's digest is recorded, and each import of it discards its timers. |
| Does `publish` remove an allowlisted entry that its file lacks? | Never: a false positive that the maintainer has dropped returns. Always: publishing an export turns an expiring `allow` into a removal. | Yes, unless the file is an export, which cannot have that entry. |
| What does `rollback --feed` restore? | Every first-list entry of the target: that relists what other feeds have withdrawn. | Only entries whose record in that feed differs. |
| An entry is allowlisted in both versions, and its feed has withdrawn it since | Restoring it lists a false positive once the `allow` ends, although no version in between had it. | No override |

## The model

`decision_rules.rs` states the rules of `docs/feeds.md` for four entries and two feeds. The same author wrote it and the fix, after rewriting the manual, so it finds slips and not a wrong rule.
Sequences have up to 29 operations: complete and truncated files, accepts, updates and `allow` with and without an expiry, replacements, exports, both rollbacks, resets, takeovers and steps of the clock.
Each ends with enough steps for every timer. Records and faults are compared after each operation, and each rollback's report with the model's changes. It has no exceptions, holds or downloads.

Against dade355c, with only the records compared, the first failure hides the others, so each run kept only some kinds of operation:

| Operations | Failing sequence | Shrunk to |
|---|---|---|
| All | 8th | Bug 3008 |
| Complete files, `rollback --feed` | 14th | Bug 3000 |
| Files, `rollback` | 1st with seed 9; seeds 1 to 8 met bug 3008 first | Bug 3001 |
| `allow` | 44th | Bug 3002 |

Its first run on the new code found two decisions that the report of `rollback --feed` did not name.
Two runs of 50,000 new sequences (seeds 7001 and 7002) then passed, on the code before the changes for the upgrade and the clocks.
