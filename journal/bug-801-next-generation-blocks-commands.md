# Bug 801: a next generation that could not save blocked all commands

**Found by.** An independent tester of the fixes of the list.

**How it showed.** While one operator had not started generation 2, only the first `allow` reached generation 1.

**Cause.** The fix of bug 110 held a lock while it waited for the next publisher.

**Fix.** The lock is gone.

**Test.** The scenario `next_generation_outage_blocks_allow`.

**Cost.** Two concurrent commands could take effect in different orders in the two generations, until the fix of [bug 805](bug-805-next-generation-undoes-rollback.md).
