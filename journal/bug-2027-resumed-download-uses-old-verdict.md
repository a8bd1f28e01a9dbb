# Bug 2027: "Resume" fetched a URL that had been listed since the first attempt, without a check

**Found by.** An independent tester of the clients and connectors.

**How it showed.** A download was interrupted, and its host was then listed. After "Resume" the whole file came from the listed URL, and stayed without a warning.

**Cause.** A resumption has no `webRequest` event, and the fix of bug 1625 checked only a changed `finalUrl`.

**Fix.** When a download leaves the state `interrupted`, its first and final URLs are checked again. What the user has accepted in its tab still applies.

**Test.** The scenario `resumed_download_uses_old_verdict`. Its variants `--unlisted` and `--accepted` show that those files stay.

**Cost.** Up to two checks for each resumption. A restart of the browser or the service worker forgets "Proceed", so resuming such a listed download cancels it and warns again.
The page that started it and any intermediate hops are not checked again. Neither is a download that was only paused.
