# Bug 2265: a listed page keeps any unreported `data:` file that starts like a PNG image

**Found by.** An independent tester of the fix of [bug 821](bug-821-unrelated-download-is-deleted.md) for the browser's QR code, which caused it.

**How it shows.** A listed page downloads `invoice.html` from a frame's initial empty document, with the PNG type and signature in its URL. The file stays, although no other page is open.

**Cause.** `takeDownloadSources` recognizes the browser's own images by the start of the URL alone.

**Open.** Requiring the name to end in `.png` is untried; the browser determines it after `downloads.onCreated`. The exception stays, since without it a user's own file is deleted.

**Test.** The scenario `png_prefix_keeps_download` is expected to fail.
