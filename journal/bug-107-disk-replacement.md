# Bug 107: replacing disks in turn destroyed the retained versions

**Found by.** An independent tester of the stores.

**How it showed.** Both operators replaced their disks one at a time, each after `status` had said "safe to stop". Versions 1 to 56 of 82 were then on
no disk.

**Cause.** An empty store votes once it has the last snapshot, and fetches the older versions afterwards. The check counted votes only.

**Fix.** A store may stop only if two remaining voters have a complete history, or one that starts no later than its own. If it does not report,
neither may still be fetching. `status` shows that as a note.

**Test.** `store_may_stop_only_once_the_others_hold_its_retained_versions`; the scenario `replacement_in_turn_loses_history`.

**Cost.** The next replacement waits for the whole history.
