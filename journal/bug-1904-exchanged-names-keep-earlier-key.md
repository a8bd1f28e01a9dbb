# Bug 1904: a revocation misses a replaced key if two sites give the hosts each other's names

**Found by.** An independent tester of the fixes of bugs 1800 to 1840.

**How it showed.** Generation 2 called the revoked machine by the name of another host of generation 1, and had rotated its key. The earlier key stayed valid.

**Cause.** Since the fix of [bug 1825](bug-1825-backup-site-widens-revocation.md) only the delegated key is taken, and the name is dropped because the revoking site uses it.

**Open.** A name could count for the generation of its site alone. That is untried.

**Test.** The scenario `exchanged_names_keep_earlier_key` is expected to fail.
