# Bug 1423: a pending rotation made `init push` skip a renewal

**Found by.** An independent tester of the fixes of bugs 1068 and 1244.

**How it showed.** A rotation began while the offline machine signed a renewal. Every command succeeded, and the node kept its expiry.

**Cause.** A host with pending keys installed no delegation of its installed ones.

**Fix.** It installs a valid delegation of any key that it has.

**Test.** The scenario `pending_rotation_hides_renewal`.

**Cost.** None.
