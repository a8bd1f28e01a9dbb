# Bug 3436: an exception made the extension ignore a true match

**Found by** an independent test of the fix of [bug 3202](bug-3202-extension-infers-prefilter-state.md), which had caused it. No release has it.

**How it showed.** The user opened an allowed directory of a listed host while the prefilter lacked that exception. The page then changed its URL to a listed one, whose check was refused, and stayed open.

**Cause.** The `not_listed` result named the host's entry in `filter_matches`, which in such a result means a false match.

**Fix.** An answer without a threat names no match if the check has found an exception.

**Test.** `entry_that_an_exception_cancels_is_not_reported_as_a_false_match`.

**Cost.** Until its prefilter has the exception, a client treats the allowed page as suspected in each new version.
