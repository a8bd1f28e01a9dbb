# Bug 3209: a frame that changes to a listed route is never checked

**Found by.** An independent test, connectors 9.

**How it showed.** A page embedded an unlisted application, and then set the fragment to its listed route.

**Cause.** Only top-level documents were checked after their request.

**Fix.** Frames are checked at each commit and change of URL. A listed one is emptied, so that an advertisement cannot cost the user the page. Only if it is still there after 5 s is the page replaced.

**Test.** `warnings`: "empties a frame that takes a listed URL ..." and "removes a page whose listed frame never yields".

**Cost.** One more check for each frame, which holds nothing, and the permission `scripting`.
