# Bug 1123: a frame's download stays if the opener has a frame of that origin

**Found by.** An independent tester of the extension's fixes.

**How it showed.** A listed page's frame navigated the tab to a file, which stayed.

**Cause.** The fix of [bug 1043](bug-1043-navigated-tab-escapes-verdict.md) counts the opener as a candidate, even after a `noopener` link.

**Open.** No fix has been tried. The earlier fix stays, because bug 1041 deleted innocent files and bug 1046 needed only plain use.

**Test.** The scenario `shared_frame_origin_keeps_download` is expected to fail.
