# Bug 2000: intact stores abandoned a confirmed version for old disks with higher numbers

**Found by.** An independent tester of the core, from an earlier tester's lead.

**How it showed.** Operator B's clocks were an hour ahead during a cold start, while a store of A was down. An earlier backup was restored within that hour. B and the publisher then returned to their disks from before the restore, and all nodes restarted. The three intact stores of A set their files aside and refilled with the lost history.

**Cause.** Two mistakes. Of six clocks the upper median counted, so B alone chose the number. And since the fix of [bug 785](bug-785-old-quorums-displace-restored-history.md), higher numbers at one quorum and a second party displaced any history without a live node.

**Fix.** The publisher's clock decides between the two medians. A node that has lost no data yields to higher numbers only if their publisher leads, or a certificate proves that they are later.

**Test.** `intact_stores_keep_their_history_beside_old_disks_with_higher_numbers`, `clocks_of_one_operator_decide_no_jump_while_a_store_of_the_other_is_down` and the scenario `intact_operator_yields_to_old_disks`.

**Cost.** Availability. If both histories have jumped since the backup and no publisher leads, two old disks of one operator stop versions until they are erased. They hear the same reports as the intact stores above, so no rule can make only them yield. `known_issue_785_abandoned_quorum_of_one_operator_refills_without_a_leader` passed before this fix.

**Since 0.3.0.** [A declared restore](versions-declared-restores.md) replaces this mechanism. That entry has the present tests, and what remains open.
