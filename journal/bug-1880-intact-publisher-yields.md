# Bug 1880: new rules between histories made intact nodes yield (also 1882 to 1884)

**Found by.** An independent tester of commit 9a3eb3d, which fixed bugs 1300, 1443 and 1600.

**How it showed.** An intact publisher with the newest version exited and asked to be erased, after empty stores had copied one abandoned disk (1880), or had got an abandoned backup with higher numbers (1884). Two intact stores yielded just after loading their disks (1882). With a standby, all six stores yielded (1883). In 1880 and 1882 a confirmed record was lost.

**Cause.** The rules ignored that P3 also rests on the publisher, took every skipped number for a descendant of the jump's parent, ordered histories by clocks, and took a store that had sent no summary yet for one that had lost data. The simulator loads a disk within one tick.

**Fix.** Those rules are undone, since a hang that an operator can end is better than a loss.

**Test.** The scenarios `intact_publisher_yields_to_old_disk`, `loading_store_yields_intact_disk` and `seeded_stores_displace_intact_publisher`. The script of 1883 needs one side to yield, and so is not kept.

**Cost.** Bugs 1300, 1443 and 1600 stay open.
