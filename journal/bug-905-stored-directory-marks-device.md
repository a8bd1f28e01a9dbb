# Bug 905: a stored directory shows when a device was last online

**Found by.** An independent tester, as a lead. A developer reproduced it in the simulator.

**How it showed.** After an operator had moved its frontends, a device that had been online since began its new links at the new addresses, and another at the old ones.

**Cause.** New links start from the newest directory that the other operator has confirmed. One operator cannot make that unique to a device, but it sees between which two
such directories the device was last online. No lookup affects this.

**Fix.** Open, and no complete fix is possible: once both operators have left the addresses of a client's file, only a stored directory leads to them, and its addresses show which one it is.
Starting from the file, as in bug 403, was rejected. An operator could force the use of the stored directory by staying silent, and each wake would begin at drained frontends.

**Test.** `known_issue_905_new_links_are_alike_with_and_without_a_kept_directory` is expected to fail.
