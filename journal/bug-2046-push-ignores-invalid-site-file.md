# Bug 2046: a push skipped another generation's invalid `site.toml`

**Found by.** An independent tester of the operator's tools.

**How it showed.** That site had a revocation, and then a syntax error. `init push` of the other site exited with 0 without the statement.

**Cause.** `list_other_sites` took a read error for a site of another party.

**Fix.** It reports the file, as it does for the other files of such a site.

**Test.** The scenario `push_ignores_invalid_site_file`.

**Cost.** None.
