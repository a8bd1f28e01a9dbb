# Bug 2044: two returning disks of different histories stop a restore

**Found by.** An independent tester of the operator's tools, in 6 of 119 random restores.

**How it showed.** One seed file was restored twice. In the second restore one store had its disk from the first, and another its original one. No store caught up until one of them was erased. In two of the six, erasing both did not help, because seeded nodes had copied both histories. Nothing was lost.

**Cause.** By the code: the seeded nodes take one of the histories, but have lost data, so they form no quorum to which the other disk yields.

**Open.** No fix was attempted. Further rules for yielding have lost confirmed versions, in the attempt at [bug 1300](bug-1300-restarted-signers-split-history.md) and in [bug 2000](bug-2000-intact-stores-yield-to-old-disks.md).

**Test.** `known_issue_2044_*` in the simulator is expected to fail. The tester's script depends on the order in which the nodes connect.

**Since 0.3.0.** [A declared restore](versions-declared-restores.md) replaces this mechanism. That entry has the present tests, and what remains open.
