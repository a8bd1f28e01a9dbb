# Bug 1464: a listed page's document got no warning in a window without an opener reference

**Found by.** An independent tester of the extension's fixes.

**How it showed.** The page opened an unlisted page of its origin, cleared `opener` there, and navigated that window to a `blob:` URL. Or it targeted the named empty window of its unlisted opener. Neither document got a warning.

**Cause.** Only `window.opener` connected two tabs, but the opener keeps its reference to the window. The second case has the cause of [bug 1461](bug-1461-named-empty-window-download.md).

**Fix.** A `blob:` or empty document also gets the warning of its tab's opener, and of that tab's openers, if they have its origin. A navigation by the user in either tab ends that. Deletions do not change.
The rule of [bug 1526](bug-1526-later-opener-page-replaces-document.md) has replaced this one.

**Test.** The scenario `blob_in_reachable_window_gets_no_verdict`, with both cases.

**Cost.** No event tells this from `noopener`. So an unlisted page that a listed one of its origin has opened with `noopener` gets the warning if its script loads such a document before the verdict.
