# Bug 1826: a push ignored another site's damaged statement if its own site had none

**Found by.** An independent tester of the fixes of bugs 1523, 1525 and 1642 to 1647.

**How it showed.** `init push` exited with 0, and the revoked store stayed ready.

**Cause.** The fix of [bug 1643](bug-1643-damaged-statement-blocks-revocation.md) left the report to the forwarding, which had nothing to forward.

**Fix.** That case reports unreadable sites too.

**Test.** The scenario `push_ignores_damaged_first_statement`.

**Cost.** None.
