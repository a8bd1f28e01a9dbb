# Bug 1003: `allow` missed the entries of a refused feed file

**Found by.** An independent tester of the fixes of the list.

**How it showed.** `allow HOST` exited with 0 while a narrower entry of a feed stayed listed. That feed's present file was refused.

**Cause.** The search for narrower entries only logged a file that it could not read.

**Fix.** The command is saved and fails with the name of that feed, if the feed has been imported. Since
[bug 1061](bug-1061-refused-feed-stops-forwarded-allow.md), the error is part of the result.

**Test.** The scenario `allow_misses_entries_of_refused_feed`.

**Cost.** `allow` exits with an error while any imported feed has an unreadable file.
