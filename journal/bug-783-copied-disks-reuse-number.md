# Bug 783: a restore from copied disks reused a number although frontends survived

**Found by.** An independent tester of the restores.

**How it showed.** In about one restore in five, a waiting publication got a used number before the jump.

**Cause.** The publisher numbered it before the stores had heard their frontends and workers.

**Fix.** While no store vouches, the publisher waits until both quorums have run for 20 replication ticks.

**Test.** The scenario `copied_disks_reuse_number`.

**Cost.** The first version after a restart of all stores is up to 1 s later.

**Since 0.3.0.** [A declared restore](versions-declared-restores.md) replaces this mechanism. That entry has the present tests, and what remains open.
