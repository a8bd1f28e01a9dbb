# Bug 3437: one failure of the healthy mirror keeps a client at the slow one (open)

**Found by** an independent test of the fix of [bug 3255](bug-3255-slow-mirror.md).

**How it shows.** A client leaves a mirror that sends 1.5 KB/s, gets one 503 from the other, and returns. It then stays until the download ends, even if its prefilter expires and checks are refused.

**Cause.** A client leaves a source again only for one that was twice as fast, and a failed source has no rate.

**What a fix needs.** Each departure discards a partial delta, so a client with a slow link of its own and one dead mirror would never finish. The other source should be tried without ending the running download.

**Test.** The scenario `slow_mirror_kept_after_one_failure`, which is expected to fail.
