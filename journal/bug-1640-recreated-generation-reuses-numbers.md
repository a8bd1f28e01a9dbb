# Bug 1640: a recreated generation repeated the numbers of its abandoned attempt

**Found by.** An independent tester of the operator's tools.

**How it showed.** Generation 2 served, was abandoned, and was created again. One version number answered `listed` in the first attempt and `not_listed` in the second.

**Cause.** The first `init seed` of a site took the generation's lowest number. A new site shows nothing of an earlier one.

**Fix.** After generation 1, every `init seed` takes its number from the clock, as a repeated one already did.

**Test.** The scenario `recreated_generation_reuses_numbers`.

**Cost.** The order of two attempts rests on the clock of the host that runs `init seed`.
