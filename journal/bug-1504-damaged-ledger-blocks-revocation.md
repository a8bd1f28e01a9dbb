# Bug 1504: another site's damaged ledger stopped the push of a revocation

**Found by.** An independent tester of the fixes of bugs 1400 to 1443.

**How it showed.** `init push` failed before it had contacted a host.

**Cause.** The fix of [bug 1421](bug-1421-restored-root-signs-stolen-request.md) read that ledger first.

**Fix.** The ledgers are merged after the hosts have the statement. The command still fails and names the file.

**Test.** The scenario `damaged_ledger_blocks_revocation`.

**Cost.** None.
