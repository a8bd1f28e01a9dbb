# Bug 945: an unlisted download was deleted because its link targeted a listed page's tab

**Found by.** An independent tester of the extension's fixes.

**How it showed.** An unlisted page opened a listed link and then an unlisted file with the same `target`. The verdict deleted the file.

**Cause.** A navigation's download was attributed to the page in the navigated tab, whichever page had started it.

**Fix.** It is attributed to that page only if the page or one of its frames has the initiator's origin. Two pages of one origin are told apart by the download's referrer. If that has no path, no event distinguishes them.

**Test.** The scenario `named_target_download_is_deleted`.

**Cost.** None.
