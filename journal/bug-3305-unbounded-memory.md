# Bug 3305: stores and publishers outgrow their machines, and `plan` understates the memory

**Found by.** The run at full size (F1, F2), and an independent test, serving 6.

**How it showed.** The kernel killed a store with 16 GB during a resize. Publishers reached 18.7 GB and workers 18.2 GB, where `plan` named 10.7 GB for a worker and nothing else.

**Cause.** Stores and publishers kept seven diffs of any size, and a replaced table for seven versions, although a publisher has no workers. A snapshot was encoded and then copied. The plan counted no overlay or patch.

**Fix.** Diffs and replaced tables stay only while a worker may need them, the diffs within the size of the table. A snapshot is sealed in place. `plan` prints a bound for each role and machine. See [table transfers](table-transfers.md).

**Test.** `workers::store_frees_large_diffs_and_a_replaced_table_that_no_worker_needs`, the transfer seeds, and `experiments/role_memory.py`, which is too large for CI.
