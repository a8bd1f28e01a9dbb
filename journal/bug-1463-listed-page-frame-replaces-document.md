# Bug 1463: a listed page's frame got an unlisted host's own document replaced

**Found by.** An independent tester of the extension's fixes.

**How it showed.** An unlisted page opened a listed one, which embedded a frame of the first host. The unlisted page then went to its own `blob:` document, which got the warning.

**Cause.** That of [bug 1460](bug-1460-opener-frame-keeps-download.md).

**Fix.** That of bug 1460.

**Test.** The scenario `listed_page_frame_replaces_document`.

**Cost.** That of bug 1460.
