# Bug 944: a listed page deleted the download of a page from the back/forward cache

**Found by.** An independent tester of the extension's fixes.

**How it showed.** After Back, an unlisted page saved a `data:` file through its empty frame. The verdict of another tab deleted it.

**Cause.** A commit resets what the fix of bug 821 knows of a page's frames, and a restored page has no new frame events.

**Fix.** The content script reports each document again when it is restored, or activated after a prerender.

**Test.** The scenario `restored_page_download_is_deleted`.

**Cost.** Such a page always counts as a possible source, which widens bug 827.
