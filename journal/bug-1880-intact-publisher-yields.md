# Bug 1880: an intact publisher with the newest version yielded to one old disk

**Found by.** An independent tester of the fixes of bugs 1300, 1443 and 1600.

**How it showed.** While the newest version was a restore's jump, both operators lost their disks, and the empty stores copied one disk of the abandoned history. The publisher exited and asked to be erased, and a confirmed record was lost.

**Cause.** A rule for [bug 1300](bug-1300-restarted-signers-split-history.md) ignored that P3 also rests on the publisher, and took every skipped number for a descendant of the jump's parent.

**Fix.** That rule is undone. A higher number no longer yields to a lower one without quorums of both operators.

**Test.** The scenario `intact_publisher_yields_to_old_disk`, also with `--one-restore`.

**Cost.** Most of bug 1300 stays open.
