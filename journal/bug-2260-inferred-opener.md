# Bug 2260: an inferred opener got an unrelated page's file deleted (also 2261, 2262)

**Found by.** An independent tester of the attempted fix of [bug 1920](bug-1920-blob-opener-window.md), which caused all three. No release has them.

**How it showed.** After a restart of the service worker, an unlisted `blob:` document lost its download to an unrelated listed page with a frame of its origin (2260).
An unlisted page's `blob:` document in its popup got an unrelated tab's warning (2261). A listed page kept its file after opening a second listed page and an empty window (2262).

**Cause.** The inference took the pages that it knew for all candidates, but a restart forgets some (2260). It connected all candidates to each other (2261), and a window without a common check counted as an unlisted page (2262).

**Fix.** The inference was reverted. Bug 1921 also deletes a file, but only one that is requested in a window with a listed page, and a listed page could still evade the inference (2266).

**Test.** The scenarios `restarted_worker_infers_wrong_opener`, `ambiguous_opener_causes_warning` and `ambiguous_opener_keeps_download`.

**Cost.** Bugs 1920 and 1921 are open again.
