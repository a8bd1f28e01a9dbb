# Bug 1924: a listed popup that clears its opener's name loads a document there without a warning

**Found by.** An independent tester of the fixes of bugs 1860 to 1864.

**How it showed.** The popup found the window by its name, cleared that, and navigated it to a `blob:` URL.

**Cause.** The fix of [bug 1863](bug-1863-cleared-opener-popup-warning.md) trusted the name at the time of the `navigate` event. b996226 gave no warning either.

**Fix.** The content script also reads the name as its window loses the focus or its visibility, which a popup causes. Such a document counts as named from then on.

**Open.** A name that the page takes in the background, after it has opened the popup, can still be cleared unseen. No event reports a change of `window.name`, and ignoring the name is bug 1863.

**Test.** The scenario `cleared_name_document_gets_no_verdict`. `late_name_document_gets_no_verdict` is expected to fail.

**Cost.** A page that clears its own name stays under the cost of [bug 1043](bug-1043-navigated-tab-escapes-verdict.md), like a named one.
