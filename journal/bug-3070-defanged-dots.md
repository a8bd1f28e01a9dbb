# Bug 3070: defanged dots were misread

**Found by** an independent test, contracts 5.

**How it showed.** `login.lure\.test` listed a page of `login.lure`, and `[.` was refused.

**Cause.** Both spellings were unknown, and a backslash validly ends a host.

**Fix.** Nine more spellings. If a backslash follows a real domain, both readings are listed.

**Test.** `each_defanged_dot_lists_the_host_that_it_hides`, and `tests/cases/reports`.
