# Bug 3113: a restarted frontend sent clients to a cell that was not ready

**Found by.** An independent test, core limits 5.

**How it showed.** During "Add a cell", half of the new links at a restarted frontend moved to the empty cell and got no service.

**Cause.** The block pushed the new directory first, and relied on no frontend reading it. A frontend also granted leases without ever having had a version.

**Fix.** "Add a cell" and "Add a machine" first sign only the delegations, and the directory once the new nodes are ready.
If the stores count groups beyond its cell, a frontend grants no new lease until it has listed a version, so a joining client tries the next group at once. That alone served 198 of 200 new clients in the original script, against about 100.

**Test.** `hosts_get_no_directory_with_new_groups_before_those_are_ready` and `frontend_that_has_never_served_grants_no_lease_if_another_cell_exists`.

**Cost.** A second visit to the offline machine. When all of an operator's several cells start without a table, checks are refused with `service_full`.
