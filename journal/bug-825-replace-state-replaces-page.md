# Bug 825: an unlisted page that calls `replaceState` was replaced by a warning

**Found by.** An independent tester of the extension's fixes.

**How it showed.** Without a prefilter, a page that changed its URL 60 times in 4 s was replaced, with its unsaved text.

**Cause.** Since the fix of bug 204 each such URL was submitted at once. They filled the site's queue share, and a `queue_full` that a page can have caused always shows a warning.

**Fix.** A same-document URL waits in the extension until the page's submitted checks have a verdict. The newest goes first, and the older ones follow.
Ignoring `queue_full` for these URLs was rejected: a listed one would stay unchecked, and the full share would refuse the user's next click.

**Test.** The scenario `replace_state_replaces_unlisted_page`, and "finds a listed URL among more same-document URLs than the queue holds".

**Cost.** The current URL's verdict can take two lookups' time. Beyond 256 waiting URLs or 8 MiB, the oldest is refused without a warning; the page has long left it.
