# Bug 1625: the redirect of a resumed download was not checked

**Found by.** An independent tester of the extension.

**How it showed.** An interrupted download from an unlisted URL started again on "Resume", and was redirected to a listed URL. The file stayed without a warning.

**Cause.** `finalUrl` was checked only as the download was created, and a resumption has no `webRequest` event.

**Fix.** Each change of `finalUrl` is checked. The browser reports no intermediate hop.

**Test.** The scenario `resumed_download_redirect_is_unchecked`.

**Cost.** None.
