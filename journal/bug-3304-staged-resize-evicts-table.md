# Bug 3304: a staged resize makes workers evict the table in use

**Found by.** An independent test, serving 5.

**How it showed.** After a large update, a small one and a resize, 73 to 135 slots of 100 clients were refused.

**Cause.** A staged table withdrew every patch base. Workers fetched the small update as a second table, and the resize then evicted the first.

**Fix.** Stores also announce the patch bases of the previous table. See [table transfers](table-transfers.md).

**Test.** `transfers::resize_that_is_saved_at_once_evicts_no_table_in_use`.
