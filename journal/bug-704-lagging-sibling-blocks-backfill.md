# Bug 704: a lagging store kept an empty one from fetching the retained versions

**Found by.** An independent tester of the stores.

**How it showed.** With one store far behind on a full disk, a replaced store became ready with versions 25 to 27 and never fetched 4 to 24.

**Cause.** The backfill aimed at the oldest snapshot of any store of its operator, although no peer had the deltas from there.

**Fix.** Only a peer whose versions reach the node's own counts.

**Test.** The scenario `lagging_sibling_blocks_backfill`.

**Cost.** None.
