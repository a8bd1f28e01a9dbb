# Bug 3412: a cell with a lost host could not be removed

**Found by.** An independent test of the fix for [bug 3112](bug-3112-dead-frontend-blocks-drain.md).

**How it showed.** Every run of "Drain a cell" ended at its first `update_parties`, which could not reach the host.

**Cause.** The block treated one unreachable host as a failure of the step, also in `stop_nodes`.

**Fix.** Both steps run under `allow_partial`. `status` still decides whether the cell may stop.

**Test.** The scenario `dead_host_blocks_cell_removal`.
