# Bug 1440: after a cold start a prefilter could not advance through the lanes

**Found by.** An independent tester of the fix of bug 889.

**How it showed.** Stores and publisher restarted with intact disks while the mirror was down. An agent refused 19 of 20 checks of unlisted URLs for as long as that lasted.

**Cause.** The client asked the lanes only for the update with the next number. Since the fix of [bug 889](bug-889-late-workers-reuse-number.md) every cold start jumps.

**Fix.** It asks for the served version whose parent is its prefilter's.

**Test.** The scenario `cold_start_expires_prefilter`.

**Cost.** A jump still ends the prefilter's validity at once, since it may follow a restore. Without a mirror the client is `degraded` until the lanes have carried the update. Clients of earlier releases need a mirror.
