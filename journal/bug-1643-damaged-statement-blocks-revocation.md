# Bug 1643: another site's damaged key statement stopped the push of a revocation

**Found by.** An independent tester of the operator's tools.

**How it showed.** As in [bug 1504](bug-1504-damaged-ledger-blocks-revocation.md), `init push` failed before it had contacted a host.

**Cause.** The listing of the other sites failed as a whole if one of them was unreadable.

**Fix.** Each site has its own result. The push reaches its hosts and the readable sites, and then fails and names the file.

**Test.** The scenario `damaged_statement_blocks_revocation`.

**Cost.** None.
