# Bug 2206: one old disk stops the refill of three empty ones

**Found by.** An independent tester of the fix of bug 2000. The earlier code has it too.

**How it showed.** After a restore, one store returned with a disk whose numbers had jumped since the backup. Three others lost their disks, and the publisher restarted. Versions stopped until the old disk was erased. Nothing was lost.

**Cause.** By the code: no operator has two intact stores and no publisher leads, so only the clocks order the histories.

**Open.** Yielding to the numbers alone is [bug 2000](bug-2000-intact-stores-yield-to-old-disks.md). No other fix was attempted.

**Test.** `known_issue_2206_*` in the simulator is expected to fail. The tester's script depends on which history the empty stores copy: in a later run, erasing the old disk alone did not help.

**Since 0.3.0.** [A declared restore](versions-declared-restores.md) replaces this mechanism. That entry has the present tests, and what remains open.
