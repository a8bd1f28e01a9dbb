# Bug 2343: `allow HOST` misses a narrower entry if two downloads overlap its searches (open)

**Found by.** An independent tester of the fixes of bugs 2223 and 2303.

**How it showed.** A feed was rewritten in place during both searches of one command, and was complete at each poll. The command exited with 0, and the narrower entry stayed listed.

**Cause.** Since the fix of bug 2223, two empty searches around a successful poll count, even if the file has changed again.

**Open.** Requiring an unchanged file was tried, and is [bug 2223](bug-2223-allow-fails-for-growing-feed.md). Searching the bytes that the poll imports is untried.

**Test.** The scenario `allow_searches_two_partial_downloads` is expected to fail.
