# Bug 1640: a recreated generation repeated the numbers of its abandoned attempt

**Found by.** An independent tester of the operator's tools.

**How it showed.** Generation 2 served, was abandoned, and was created again. One version number answered `listed` in the first attempt and `not_listed` in the second.

**Cause.** The first `init seed` of a site took the generation's lowest number. A new site shows nothing of an earlier one.

**Fix.** That of [bug 104](bug-104-reused-version-numbers.md): a site's first start jumps, and the seed's own version is not served. A first fix numbered the seed by its host's clock, caused [bug 1801](bug-1801-seed-clock-repeats-restore-number.md), and is undone.

**Test.** The scenario `recreated_generation_reuses_numbers`.

**Cost.** None of its own.
