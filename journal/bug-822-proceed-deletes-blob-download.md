# Bug 822: after "Proceed", a `blob:` download of that page is deleted

**Found by.** An independent tester of the extension's fixes.

**How it showed.** The file disappeared although the user had accepted the origin in that tab.

**Cause.** The download is checked without a tab, and so without its accepted origins.

**Fix.** Open, not attempted.

**Test.** The scenario `proceed_deletes_blob_download` is expected to fail.
