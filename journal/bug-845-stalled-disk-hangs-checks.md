# Bug 845: a stalled disk left checks without a result

**Found by.** An independent tester of recorded histories.

**How it showed.** While a write to the state directory blocked, 70 checks of one listed URL got neither their answer nor a timeout.

**Cause.** The fix of bug 405 left the answers and refusals of many checks to the filter worker, which also saves the prefilter.

**Fix.** A thread that never touches the disk delivers them and keeps the deadlines. Checks that wait for the next prefilter during the stall time out.

**Test.** The scenario `stalled_disk_hangs_checks`.

**Cost.** One more thread for each connection.
