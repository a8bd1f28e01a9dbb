# Bug 3309: the planned lanes need longer for a table than its parent is valid

**Found by.** The run at full size (F3 to F5), and the review of its causes.

**How it showed.** A resize delayed a small publication by 997 s, and three large updates delayed one by 110 s. The resize's manifest was 15 minutes old when it was saved, and the next version came five minutes later, so `BlindlistListOld` fired. The lanes could not be changed without restarts.

**Cause.** Lanes were sized for a refill in 900 s, whatever `freshness_ms` was. The next renewal counted from the save.

**Fix.** Two lanes now carry a table within 450 s. `worker_lane_bytes` is reloadable, and `status` names the value that the table needs. A renewal counts from the creation of its parent. A worker judges its speed by the newest link profile. See [table transfers](table-transfers.md).

**Test.** `workers::store_names_the_lane_size_that_its_table_needs`, `transfers::version_that_is_old_when_it_is_saved_is_renewed_at_once`, and the comparison of `deploy/plan-40-million` with `plan`.
