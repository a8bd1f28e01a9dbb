# A paused store reported a rollback of disks

**Found by** an independent test, serving 9.

**Symptom.** After a pause of 15 to 23 s, a store logged "publication has stopped ... declare a restore, or erase the node". The conflict ended by itself.

**Cause.** The store read a worker's newest frame, and the old reports that its replication socket had queued. It took those for current, and counted its pause as time in which the worker had been ahead of all six stores.

**Fix.** `hears_all_stores` counts only [recent reports](current-replicas.md#pauses), so the wait starts again after a pause.

**Test.** `scenarios/versions/paused_store_reports_rollback.py`.
