# Bug 762: The repair of a damaged prefilter installed an older one

**Found by.** An independent tester of the fixes to the lookup path.

**Symptom.** After one flipped bit in the stored snapshot, recently listed URLs were refused without `suspected`: for good beside a frozen mirror, and
briefly beside a healthy one.

**Cause.** The links discard a damaged prefilter, so the loader took the client to have none and installed any snapshot.

**Fix.** The loader installs nothing older than the prefilter that checks still use, provided that one is not ahead of the served version.

**Test.** The scenarios `lookup/repair_installs_older_prefilter.py` and `lookup/repair_from_healthy_mirror_has_gap.py`.

**Cost.** None.
