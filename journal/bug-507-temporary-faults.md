# Bug 507: temporary disk faults stopped a store for good, and full stores never pruned

**Found by.** Independent testers of the stores, the packaged set-up and the operator's tools.

**How it showed.** A full disk during the import of a seed file, one I/O error at the start, or a memory fault beside a damaged file gave exit code 2,
which the unit does not restart. Stores whose disks were full kept their expired versions.

**Cause.** A node's exit reason was a string, which lost the kind of error. The retention was applied only when a version was saved, and only up to
that version's issue time.

**Fix.** `ExitReason` is permanent or temporary, and every failed disk operation is temporary. So are `EIO`, a lack of descriptors and an address in
use at the start. Stores apply the retention every second, and advance the publisher's time by their monotonic clock. A removal that fails no longer
keeps the other files, which a publisher on a read-only disk held in memory without bound.

**Test.** `restarted_store_with_a_full_disk_removes_expired_versions_without_a_new_one`; the scenarios `full_disk_exit_code`,
`full_disk_ends_seed_import`, `full_stores_do_not_prune`, `memory_fault_exit_is_final` and `read_only_publisher_disk_leaks_memory`.

**Cost.** A unit keeps restarting a node whose disk stays broken.
