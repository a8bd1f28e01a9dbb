# Bug 3206: "Proceed" opens a private page in the normal profile

**Found by.** An independent test, connectors 6.

**How it showed.** In Chromium, the request of a page that was listed while it was open in a private window carried the normal profile's cookies.

**Cause.** The private tab was closed, and the warning opened the URL in its own, normal tab.

**Fix.** A warning records that its URL is private, also for a download, and opens a private window if it is not in one and its tab is gone.

**Test.** `faults`: "proceeds privately to a page that was listed ...".
