# Bug 824: a listed page's download stays if it starts in a new tab or a frame

**Found by.** An independent tester of the extension's fixes.

**How it showed.** A file with an unlisted URL stayed on disk.

**Cause.** A download is attributed only to the pages of its own tab, or by the top-level origin.

**Fix.** Open, not attempted.

**Test.** The scenario `indirect_download_is_kept` is expected to fail.
