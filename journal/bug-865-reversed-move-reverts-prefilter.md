# Bug 865: a reversed move returned to an old prefilter

**Found by.** An independent tester of the embedded client.

**How it showed.** A client without links moved to generation 2, updated, and moved back. A URL that both generations listed was no longer suspected.

**Cause.** The previous connection is reused since bug 513, and no update had reached it.

**Fix.** It takes over only after an update.

**Test.** The scenario `reversed_move_reverts_prefilter`.

**Cost.** Such a reversal needs a working mirror.
