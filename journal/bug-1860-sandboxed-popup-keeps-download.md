# Bug 1860: a listed popup of a sandboxed frame kept the file of its own link

**Found by.** An independent tester of the fix of [bug 1742](bug-1742-unknown-initiator-download.md), which caused it.

**How it showed.** A sandboxed frame of an unlisted site opened a listed popup, whose link downloaded a file before the verdict. The file stayed.

**Cause.** The popup inherits the sandbox. Its requests have an opaque initiator, like those of that frame, and it gets no `navigate` event, so its opener was a candidate.

**Fix.** The content script of a sandboxed page reports a click on a link to its own tab, unless a listener has cancelled it. The report applies only to the next navigation, if that has the link's URL and the page's origin. [Bug 1922](bug-1922-sandboxed-link-keeps-download.md) has changed when it is sent.

**Test.** The scenario `sandboxed_popup_keeps_download`.

**Cost.** None. A download by such a page's script or form has no report, and remains a part of [bug 1043](bug-1043-navigated-tab-escapes-verdict.md). The expected failure `sandboxed_script_keeps_download` shows it.
