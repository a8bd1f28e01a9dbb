# Bug 889: a restore from copied disks reuses a number if the workers start late

**Found by.** An independent tester of the operator's tools.

**How it showed.** With workers and frontends starting 5 s after the stores, version 2 was confirmed with a second list.

**Cause.** Only their reports reveal the restore, and the publisher waits 20 ticks for them.

**Open.** The documented restore, from an exported seed file, is not affected.

**Test.** `known_issue_104_old_copies_of_every_disk_reuse_no_number` is expected to fail.

**Failed attempts.** f565f76 jumped after every start of all nodes. It caused bugs [961](bug-961-cold-start-abandons-publisher.md) and [963](bug-963-standby-exits-after-cold-start.md), and was undone.
It could return if the stores kept the certificate of each jump for ever, as a link between its two ranges of numbers. That is untried.
