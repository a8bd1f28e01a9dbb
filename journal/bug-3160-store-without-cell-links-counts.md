# `status` permitted the stop of a store that a cell depended on

**Found by** an independent test, core limits 1.

**Symptom.** One store could not reach a cell, while its replication links worked. Another store was "safe to stop", and `freshness_ms` after the stop that cell refused every slot.

**Cause.** The verdict judged the remaining stores as replicas, and never asked whether the frontends and workers reach them.

**Fix.** `check_cell_links`: every ready frontend that is not drained must hear both remaining stores, each of those must hear as many frontends, and no ready worker may hear only one store.
A frontend's report now names its `silent_stores`. For a frontend of an earlier release, the stores' counts decide alone.

**Tests.** `store_may_stop_only_if_the_others_reach_the_serving_cells`, and `scenarios/operations/status_counts_store_without_cell_links.py`.
