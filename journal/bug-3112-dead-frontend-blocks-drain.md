# Bug 3112: a cell with a dead frontend could not be removed

**Found by.** An independent test, core limits 6.

**How it showed.** `status` refused the stop of a drained cell for ever, because a frontend "would leave no ready frontend in its group".

**Cause.** Only a frontend's own report could show that it was drained.

**Fix.** A silent frontend counts as drained if the site has drained its group, and no member of the group reports a client or a place in the directory.

**Test.** The scenario `dead_frontend_blocks_cell_removal`.
