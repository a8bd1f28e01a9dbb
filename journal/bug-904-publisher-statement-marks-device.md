# Bug 904: the publisher's stored key statement marked a device

**Found by.** An independent tester, as a lead. The developer of the fix reproduced it in the simulator.

**How it showed.** On new links, only a device that had been offline since before the publisher's newest statement asked the operators for it.

**Cause.** The fix of bug 403 covered only the operators' statements.

**Fix.** New links fetch every statement that is newer than the client's file. The stored one still revokes keys at once.

**Test.** `new_links_fetch_the_publishers_statement_with_and_without_a_kept_one`.

**Cost.** Until a client has a current file, each join fetches one more statement.
