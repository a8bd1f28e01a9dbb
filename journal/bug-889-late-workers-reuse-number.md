# Bug 889: a restore from copied disks reused a number if the workers started late

**Found by.** An independent tester of the operator's tools.

**How it showed.** With workers and frontends starting 5 s after the stores, version 2 was confirmed with a second list.

**Cause.** Only their reports revealed the restore, and the publisher waits 20 ticks for them. Each store's own record that it had lost nothing is on a copy of its disk too.

**Fix.** The number jumps after every cold start. Each store and publisher keeps the certificates of its history's jumps in the file `jumps`, beyond the retention,
and fetches those of its peers. Numbers are consecutive between two jumps, so these certificates show whether a peer's snapshot continues a node's own newest
version. The numbers that they skip do not count towards the 2^20 versions that a snapshot may be ahead.

**Test.** `old_copies_of_every_disk_reuse_no_number`, the three tests `*_from_before_pruned_jumps_*` and the scenario `late_workers_reuse_number`.

**Cost.** Numbers have 13 digits after the first cold start, also after `cluster down` and `cluster up`, and stores and publishers of a0def54 cannot follow them.
Each cold start adds one snapshot for the retention, and one certificate to `jumps`. Lookups resume only once the workers have the new version. The replication lanes have one more kind of object.

**Failed attempts.** f565f76 jumped without keeping the certificates. It caused bugs [961](bug-961-cold-start-abandons-publisher.md) and [963](bug-963-standby-exits-after-cold-start.md), and was undone.

**Since 0.3.0.** [A declared restore](versions-declared-restores.md) replaces this mechanism. That entry has the present tests, and what remains open.
