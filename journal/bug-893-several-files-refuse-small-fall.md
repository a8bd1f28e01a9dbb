# Bug 893: `publish` of several files refused a fall of 12%

**Found by.** An independent tester of the fixes of the list.

**How it showed.** The oldest 240 of 2,000 entries expired, both files kept their ends, and `publish` asked for `--allow-shrink`.

**Cause.** The first fix of bug 803 refused every fall of over a tenth without additions.

**Fix.** The [comparison of each file](bug-803-overlapping-file-hides-cut.md) replaces that rule. An omitted file counts as empty.

**Test.** The scenario `several_files_refuse_small_fall`.

**Cost.** None known.
