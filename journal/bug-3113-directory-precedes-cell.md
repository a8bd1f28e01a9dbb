# Bug 3113: a restarted frontend sent clients to a cell that was not ready

**Found by.** An independent test, core limits 5.

**How it showed.** During "Add a cell", half of the new links at a restarted frontend moved to the empty cell and got no service.

**Cause.** The block pushed the new directory first, and relied on no frontend reading it.

**Fix.** "Add a cell" and "Add a machine" first sign only the delegations, and the directory once the new nodes are ready.

**Test.** `hosts_get_no_directory_with_new_groups_before_those_are_ready`.

**Cost.** A second visit to the offline machine.
