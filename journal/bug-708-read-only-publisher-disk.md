# Bug 708: a publisher on a read-only disk grew without bound

**Found by.** Independent testers of the stores and of the publisher.

**How it showed.** Its memory rose from 52 to 120 MB in 40 versions of a list of constant size.

**Cause.** Pruning stopped at the first file that it could not remove, before it reached those that were only in memory.

**Fix.** Every removal is tried, and the first error is returned afterwards.

**Test.** The scenario `read_only_publisher_disk_leaks_memory`.

**Cost.** None.
