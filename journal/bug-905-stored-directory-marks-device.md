# Bug 905: a stored directory shows when a device was last online

**Found by.** An independent tester, as a lead. A developer reproduced it in the simulator.

**How it showed.** After an operator had moved its frontends, a device that had been online since began its new links at the new addresses, and another at the old ones.

**Cause.** New links start from the newest directory that the other operator has confirmed. One operator cannot make that unique to a device, but it sees between which two
such directories the device was last online. No lookup affects this.

**Fix.** New links start from the client's file, as in bug 403, and fetch the newer directory within the join: from its operator or, if that has no session, from the other.
So an operator that stays silent does not force the use of the stored directory. A joining client draws its group again if groups were added, which would otherwise get no new links.
A drained group leaves joining clients out of its `lease_count`, which would otherwise never reach 0.

**Open.** Links that reach neither operator for 5 s fall back to the stored directory, and show it when the network returns. No complete fix is possible: the client cannot tell
that outage from two operators that have left the addresses of its file. Only a stored directory then leads to them, and its addresses show which one it is.

**Failed attempt.** Without the fallback the simulator shows no leak, but the links never leave the file's addresses (`new_links_fall_back_to_the_directory_that_the_other_operator_has`).
A client whose frontends have all moved would then have no service until it gets a new file. Not tried: a third source for directories, such as the mirrors, which needs a new file format.

**Test.** `new_links_are_alike_with_and_without_a_kept_directory`, `new_links_send_as_many_requests_to_each_group_with_and_without_a_kept_directory` and `new_links_spread_over_the_groups_that_the_configured_directory_lacks`.
`known_issue_905_links_that_reach_neither_operator_are_alike_with_and_without_a_kept_directory` is expected to fail.

**Cost.** Until a client has a current file, each join takes about 1 s longer and begins at the file's frontends, even drained ones. If both operators have left those addresses, it takes 5 s longer, which causes [bug 1481](bug-1481-old-client-file-refuses-checks.md).
With a tick of at most 250 ms there is no join, so such clients use added groups only when the others are full.
