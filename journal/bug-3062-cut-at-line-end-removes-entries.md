# Bug 3062: a cut at a line end removed entries, and outdated the complete download

**Found by** a review of the stated limits.

**How it showed.** A download that stopped within its last five entries or its trailing `@@` rules applied, and the complete one was then `outdated`. A `rolling_window` lost up to 90% at once.

**Cause.** Such a file equals an edit, and a window was complete at any size.

**Fix.** A file that lacks the end is `incomplete` if its arrival shows an interruption: a response without a marked end, or a time with a fraction after one from a server. It advances no time, so the complete download applies. A window that keeps some entries, falls by over a fifth and lacks its last entry is `incomplete` too.

**Open.** Without those signs, a cut of up to five entries still applies, as does one of up to a fifth in a window or in `publish`. `known_issue_3062_…` is expected to fail. [The design](feed-history.md) has the options.

No rule can close it. The publisher sees a file's bytes, inode and times, and after a file with the lines 1 to 700 these are equal in both cases:

| Case | Command | Right result |
|---|---|---|
| An edit | `head -n 697 old > feed` | Three false positives leave at once. |
| A cut | `curl URL > feed`, whose connection ends after line 697 | All 700 stay. |

Both write the same 697 lines into the same inode, close it, and leave the time of the last write. A delay would only choose the other error, and not even avoid this one: a cut that outlasts it applies too.
Only the writer knows the difference, and can state it with a trailer, a rename after success, or a `url`.

**Test.** `download_that_lacks_the_time_of_its_server_…` and `rolling_window_that_falls_without_its_last_entry_…`.

**Cost.** Such a fall of a window, or a manual deletion of the last lines of a file from `curl -R`, has a fault and waits for `removal_delay`.
