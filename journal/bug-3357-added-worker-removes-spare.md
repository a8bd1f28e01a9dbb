# Bug 3357: a small pool has no spare worker while a machine is added

**Found by.** An independent test, serving 7.

**How it showed.** A nearly full pool of three refused 14% of its slots when a worker died while a fourth downloaded its table.

**Cause.** A link's size follows the number of workers in the topology, so the links shrink at the reload that adds the worker.

**Fix.** None yet. Both ends must agree on the size, and it may change only by configuration. The topology has to mark the worker as joining, and `init`, `cluster add-machine` and the manual need a second reload that clears the mark.

**Test.** `pool::membership::known_issue_small_pool_has_no_spare_while_a_worker_is_added`.
