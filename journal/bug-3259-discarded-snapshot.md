# Bug 3259: A verified snapshot was discarded and downloaded again at every start

**Found by** an independent test, client 4.

**Symptom.** If the mirror lacked the delta after a snapshot, five starts downloaded that snapshot five times. Its entries were never suspected, and no waste was recorded.

**Cause.** The loader installed no step short of the target while it held any prefilter, even an expired one, and never counted a completed snapshot as waste.

**Fix.** `keep_outcome` installs a newer step unless the held prefilter still answers. A snapshot that it does not install counts as waste.

**Tests.** `scenarios/prefilter/verified_snapshot_is_discarded.py`.
