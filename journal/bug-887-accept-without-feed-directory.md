# Bug 887: `feeds accept` still removed a feed from the next generation

**Found by.** An independent tester of the fixes of the list.

**How it showed.** Generation 2 lost all records if its `feed_directory` awaited a restart, or if the command was repeated there, as the error advised.

**Cause.** The fix of bug 804 read the next publisher's file instead of asking the process, and a publisher without a directory took each file for deleted.

**Fix.** The forwarded command states whether it is a removal, and the receiver refuses the other effect. That also covers a different directory.
A publisher without `feed_directory` refuses a direct `feeds accept`.

**Test.** `accepted_feed_stays_in_a_generation_that_does_not_see_its_file`.

**Cost.** To remove the last feed, keep an empty `feed_directory` until `feeds accept` has run.
