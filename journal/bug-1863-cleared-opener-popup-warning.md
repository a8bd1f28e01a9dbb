# Bug 1863: an unlisted page's `blob:` document got the warning of a popup that could not reach it

**Found by.** An independent tester of the fix of [bug 1740](bug-1740-cleared-opener-download.md), which caused it.

**How it showed.** The page ran `open(listedUrl).opener = null` with a URL of its origin, and loaded its own `blob:` document before the verdict. The warning replaced that document.

**Cause.** A shared renderer process connected the two tabs in both directions, but only the opener keeps a reference.

**Fix.** The content script reports whether a tab has a name as it navigates to a `blob:` URL. If it has none, its popups without `window.opener` cause no warning there. They remain candidates for downloads, so no deletion changes.

**Test.** The scenario `cleared_opener_popup_replaces_document`. Its variant `--named` shows that the popup's document in a named tab still gets the warning.

**Cost.** One more report for each navigation to a `blob:` URL. The cost of [bug 1043](bug-1043-navigated-tab-escapes-verdict.md) still applies to such a pair for a named tab, an empty document and a return from the history.
A popup that gets its opener's window in another way than `window.opener` causes no warning there.
