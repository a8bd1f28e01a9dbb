# Bug 208: A suspected page kept running behind the neutral tab

**Found by** the authors of the extension, as a known limit.

**Symptom.** For up to 33 s per record, a covered page ran its scripts and sent requests.

**Cause.** The extension only covered the page, because replacing it repeats its request after a false match.

**Fix.** While a tab is covered, the extension attaches the browser's debugger to it. That pauses the scripts of the page, its frames and its workers, pauses a new document before its first script, and holds its requests.
After a false match it detaches, and everything continues, so nothing is repeated. Blocking requests with `declarativeNetRequest` was not built: it stops no script, and leaves a false match broken until a reload.

The first version let the page send its held requests and its `unload` beacons as the warning replaced it. A paused page is now emptied first, and its requests are failed.
Under load that command then reached the warning instead, which stayed empty in about 1 of 40 trials. A blank page now comes between the two, and the debugger detaches there.
If the debugger cannot attach or the user cancels it, a warning replaces the page, and only the user's click reopens it.

**Tests.** Three cases of the suite "extension with hostile pages". "leaves the response of a suspected submission on request" waited for the covered page to finish loading, and now waits for its commit.

**Cost.** The extension needs the `debugger` permission and Chromium 125, which shows a bar while a page is paused. Attaching took about 30 ms on busy CPUs. A page that arrives sooner, or follows one of the browser's own pages, runs for that long.
A site's service worker is not paused.
