# Bug 2141: `allow HOST` searched a file that was not imported

**Found by.** An independent tester of the fixes of the list, who read the code. A developer reproduced it.

**How it showed.** A feed's new file lacked `shop.example/cart`. `allow shop.example` exited with 0, and that URL stayed listed until the next poll.

**Cause.** The search assumed that the preceding poll had imported every file without a fault of its own. That is false if the whole poll fails, or if a file arrives after it.

**Fix.** A search without a result counts only if each file has the fingerprint of the imported one, before and after it is read. Otherwise `allow` polls and searches again, and fails after three attempts.

**Test.** The scenario `allow_searches_file_that_is_not_imported`, with both triggers, and `search_fails_while_a_changed_file_cannot_be_imported`.

**Cost.** A file that changes during a search repeats that search. The fix caused [bug 2223](bug-2223-allow-fails-for-growing-feed.md), whose fix accepts a repeated search after a successful poll.
