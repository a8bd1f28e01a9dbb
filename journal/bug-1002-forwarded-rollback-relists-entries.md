# Bug 1002: a forwarded rollback undid an earlier one

**Found by.** An independent tester of the fixes of the list.

**How it showed.** False positives of a feed that fits only generation 2 were rolled back there. An unrelated rollback in generation 1 listed them again.

**Cause.** The fix of [bug 884](bug-884-rollback-empties-larger-generation.md) dropped every override that generation 1 had not named, including earlier ones.

**Fix.** An earlier removal stays. [Bug 1066](bug-1066-forwarded-rollback-unlists-restored-entries.md) covers restored records.

**Test.** The scenario `forwarded_rollback_relists_entries`.

**Cost.** None.
