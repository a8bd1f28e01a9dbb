# Bug 804: a repeated `feeds accept` removed the feed from the next generation

**Found by.** An independent tester of the fixes of the list.

**How it showed.** Generation 1 kept 3,000 records and generation 2, which had no `feed_directory` yet, none.

**Cause.** The fix of bug 110 repeats the command, which removes a feed whose file is absent.

**Fix.** The command fails for a publisher without `feed_directory`. [Bug 887](bug-887-accept-without-feed-directory.md) completed that.

**Test.** The scenario `forwarded_accept_removes_feed`.
