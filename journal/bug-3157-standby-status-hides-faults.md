# `feeds status` at a standby reported `ok` for failed feeds

**Found by** an independent test, feeds 12.

**Symptom.** A missing, a refused and an unreachable feed were all `ok`, with exit code 0.

**Cause.** Only the leader reads the feeds, and the faults of its files are not replicated. A standby reported the part that it knew as the whole.

**Fix.** If the publisher has feeds or a feed directory, the command fails at a standby and names the leader. Replicating the faults would cost a version for each change of one, and a stalled or frozen list could not report any.

The first fix also failed in the second after the leader's stop, and named the dead one; `standby_with_an_empty_disk_and_its_own_files_neither_drops_nor_relists` showed that.
A standby now reads again after two silence timeouts, and so waits for a successor.

**Test.** `scenarios/feeds/standby_status_hides_faults.py`.
