# Bug 2223: `allow HOST` failed for a feed that grows every few seconds

**Found by.** An independent tester of the fix of [bug 2141](bug-2141-allow-searches-file-that-is-not-imported.md). No release had it.

**How it showed.** A feed without faults got a line every 3 s, and versions were 2 s apart. `allow HOST` was saved, but failed with "its present file is not imported".

**Cause.** A search counted only for exactly the imported file, and the file changed while each poll saved its version.

**Fix.** Two searches without a result also count if a poll between them has succeeded. That poll has imported the file of the first search or a later one, so it has removed what that file lacks. Faults and holds still fail the search.

**Test.** The scenario `allow_fails_for_growing_feed`. The tests of bug 2141 are unchanged.

**Cost.** A file that changes during the first search costs a second poll and search. If a feed changes twice during one `allow`, and only the file between the searches has a narrower entry, that entry is not named. The next poll removes it.
