# Bug 863: two frozen mirrors counted as a clock skew

**Found by.** An independent tester of the embedded client.

**How it showed.** A new client without links had two mirrors that had stopped 23 hours earlier, one version apart. It reported a successful update, and did not ask its third mirror.

**Cause.** Any later pointer confirmed the skew of bug 207, also that of another source.

**Fix.** Only a pointer that has advanced at one source confirms it.

**Test.** The scenario `two_frozen_mirrors_count_as_current`.

**Cost.** None.
