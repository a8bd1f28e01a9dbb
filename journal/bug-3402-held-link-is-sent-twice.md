# Bug 3402: Chromium requests a held link twice (open)

**Found by.** An independent test of the fix of [bug 3203](bug-3203-hold-causes-http-fallback.md).

**How it showed.** In an outage, an `http://` link to a server that responds after 1.5 s arrived twice by HTTPS. So does a link whose redirect is held for over 3 s. A link that works once is then spent.

**Cause.** The hold uses up Chromium's 3 s for an upgrade. Chromium abandons the request that it has sent, and repeats it as its fallback.

**Why it is open.** No extension can stop that timer, and a held redirect follows a request that is already sent. For the outage there is an untried option: keep a delayed upgrade held until Chromium abandons it. Every hold of over 0.5 s would then last 3 s and make Chromium prefer HTTP for the host meanwhile, and an outage would hold the fallback and its redirect for 2 s each.

**Test.** `warnings`: "expected failure: bug 3402", for the redirect.
