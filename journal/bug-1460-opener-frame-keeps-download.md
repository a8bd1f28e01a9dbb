# Bug 1460: a listed host's download stayed if a connected page had a frame of that host

**Found by.** An independent tester of the extension's fixes.

**How it showed.** An unlisted page with an advertisement of a listed host opened a page of that host, whose script downloaded a file. The file stayed.

**Cause.** Since the fix of [bug 1123](bug-1123-shared-frame-origin-keeps-download.md) the other tab's frame was a candidate, with the checks of the page that embeds it.

**Fix.** If the navigated page has the initiator's origin, another tab's frame of that origin has the verdict of the origin's root URL. That is listed only if every URL of the host is.
Ignoring such frames was rejected: it deletes the file of an unlisted frame that targets a listed page of its origin.

**Open.** If only a path is listed, the frame may be unlisted and the file stays. That is the remainder of [bug 1043](bug-1043-navigated-tab-escapes-verdict.md).

**Test.** The scenario `opener_frame_keeps_download`. `unlisted_frame_download_is_deleted` guards against the rejected fix.

**Cost.** One more check for such a page. Its expressions are among those of the page's URL.
