# Bug 3203: holding a link makes Chromium load an HTTPS site by HTTP

**Found by.** An independent test, connectors 3.

**How it showed.** An `http://` link that was held for over 3 s loaded unencrypted, and so did later links to that host.

**Cause.** Chromium's timeout for its upgrade includes the hold. It then falls back, and remembers the host.

**Fix.** `upgrades.js` redirects the fallback of a delayed upgrade to HTTPS, once, if a probe gets a response. The first fix had no probe, and caused [bug 3400](bug-3400-fallback-sends-strict-cookies.md). Chromium forgets the host at the first response with a valid certificate. A wrong guess was that the extension must remember hosts: later links used HTTP only while the test's certificate was invalid. An outage releases after 2 s instead of 4 s, so that it usually needs no second attempt.

**Test.** `warnings`: "opens an http:// link by https (http) after a long hold".

**Cost.** In an outage, a newly listed page whose lookups take 2 to 4 s now loads before its warning. If the user leaves before the verdict, Chromium keeps HTTP for that host in other tabs.
