# Bug 115: `init configure` wrote files that 0.2.0 cannot read

**Found by.** An independent tester of the operator's tools.

**How it showed.** During an upgrade, a restarted worker of 0.2.0 exited on the unknown field `link_room_percent`. The changelog and the runbook gave
different orders.

**Cause.** The field's default was always written, and so was the frontends' `peer_directory_file`.

**Fix.** `link_room_percent` is written only if it differs from the value for its absence. `peer_directory_file` has a default, and is not written.
The changelog refers to the runbook, whose command restarts only the selected nodes. A publisher of 0.2.0 that takes over cannot be changed, so the
changelog has standbys upgraded first.

**Test.** The scenario `configure_breaks_nodes_of_0_2_0`, on the programs of 0.2.0.
