# Bug 2046: a push skipped another generation's invalid `site.toml`

**Found by.** An independent tester of the operator's tools.

**How it showed.** That site had a revocation, and then a syntax error. `init push` of the other site exited with 0 without the statement.

**Cause.** `list_other_sites` took a read error for a site of another party.

**Fix.** It reports the file, as it does for the other files of such a site.

**Test.** The scenario `push_ignores_invalid_site_file`.

**Cost.** An invalid `site.toml` of a backup or of another party in the same directory fails the push too, since nothing tells them apart (2306). The error names the file.
