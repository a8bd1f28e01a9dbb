# Bug 824: a listed page's download stayed if it started in a new tab or a frame

**Found by.** An independent tester of the extension's fixes.

**How it showed.** A file with an unlisted URL stayed on disk.

**Cause.** A download was attributed only to the page of its own tab, or by the top-level origin.

**Fix.** A new tab inherits the checks of its opener until it commits a page of its own. Frames report their downloads, as [bug 821](bug-821-unrelated-download-is-deleted.md) describes.
A navigation that commits loses its source, so that a page which the user saves is not attributed to the previous one.

**Test.** The scenario `indirect_download_is_kept`, and the suite "extension with downloads in several tabs".

**Cost.** That of bug 821.
