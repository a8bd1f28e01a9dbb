# Bug 522: Cancellation missed checks from before a move, and a client without links forgot `Retry-After`

**Found by.** An independent tester of the embedded client.

**Symptom.** Checks that were cancelled after a generation move still ended as `listed`. A client without links asked a mirror at every update after
`Retry-After: 3600`.

**Cause.** Cancellation reached only the active connection. A request for an update was handled as a change of network, which discards all that a
mirror has chosen.

**Fix.** An update keeps each source's `Retry-After`; only a change of network clears it.
Cancellation reaches every connection of the client.

**Test.** The scenarios `embed/cancel_ignored_after_move.py` and `embed/retry_after_ignored_without_links.py`.

**Cost.** None.
