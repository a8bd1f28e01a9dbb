# Bug 1001: `feeds accept-entry` listed an entry in one generation only

**Found by.** An independent tester of the fixes of the list.

**How it showed.** Only generation 2 had imported the held entry when generation 1 received the command. The command succeeded, and generation 1 did not list the entry.

**Cause.** A publisher accepts only the reports that it has imported.

**Fix.** Both publishers poll their feeds first, as for a rollback.

**Test.** The scenario `accept_entry_skips_old_generation`.

**Cost.** During a move, the command waits for a poll.
