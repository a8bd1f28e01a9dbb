# Bug 101: a disk that returned after a restore replaced or stopped the restored history

**Found by.** Independent testers of the stores and of the operator's tools.

**How it showed.** One store or publisher started with its disk from before a restore. If its oldest snapshot was above the restored number, all
stores installed it and deleted confirmed versions. Otherwise they took its certificates, could apply none, and saved no version again.

**Cause.** Any valid certificate with a higher number entered the history. Nothing compared parents.

**Fix.** A downloaded chain of certificates enters the history only if it contradicts no parent link. A peer with another history is left out of every
view, so its epochs, votes and numbers move nobody. A node exits, with its files untouched, once a quorum of both operators contradicts it; neither a
number nor a clock decides who yields. A publisher fences nobody until it has linked its history to the stores'. If retention has removed the linking
certificates, a snapshot is taken only if it is newer by `Manifest::is_newer_than`, at most 2^20 numbers ahead, and not above what both operators
vouch for.

**Test.** `node_with_an_abandoned_history_exits_with_its_files_and_moves_no_other_node`,
`returning_disks_frontends_and_mirrors_undo_no_restore` in the simulator,
`abandoned_history_that_shares_its_numbers_moves_no_other_node`; the scenarios `old_disk_after_restore`, `returning_store_discards_saved_versions` and
`store_returns_after_restore`.

**Cost.** A disk that is older than the backup is set aside too.

**Open.** One case stays undecidable: an earlier release made the restore, its publisher's clock was behind the lost one's, the linking certificates are pruned, and the disk
returns while no store vouches. The returning snapshot then has the higher number and epoch and no known parent, exactly like that of
the one current disk among old ones, which the others must take
(`known_issue_101_unlinked_disk_from_before_a_restore_without_a_jump_moves_no_other_node`). P3 covers that other case: one store of the operator has
been down, a second one and the publisher have old disks, and the other operator denies the later versions. So any rule that refuses the snapshot fails
`only_current_disk_keeps_its_versions_although_no_certificate_links_them`. Times do not separate the two cases: P3 assumes no clock, so that case can have any issue
and save times. Waiting for an operator instead would also stop the ordinary recovery from the publisher, which keeps only 16 versions, or from a store that is still refilling.
The first [cold start](bug-889-late-workers-reuse-number.md) of this release
ends the risk, because its jump skips the numbers of the lost history.

**Failed attempts.** The first version counted a late download of older, unlinked certificates as a conflict, so that an empty node could exit while
it refilled. `seed_file_or_empty_disk_refills_one_store_across_a_restore_without_another_jump` found that before it was merged.

**Since 0.3.0.** [A declared restore](versions-declared-restores.md) replaces this mechanism. That entry has the present tests, and what remains open.
