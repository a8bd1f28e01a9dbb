# Bug 208: A suspected page kept running behind the neutral tab

The extension now [holds the request](holding-requests.md), so a suspected page does not load, and the test "prevents bug 208" passes in both browsers. The rest describes the earlier extension.

**Found by** the authors of the extension, as a known limit.

**Symptom.** For up to 33 s per record, a covered page ran its scripts and sent requests.

**Cause.** The extension only covered the page, because replacing it repeats its request after a false match.

**Fix.** While a tab is covered, the extension attaches the browser's debugger to it. That pauses the scripts of the page, its frames, its workers and its site's service worker, pauses a new document before its first script, and holds its requests.
After a false match it detaches, and everything continues, so nothing is repeated. Blocking requests with `declarativeNetRequest` was not built: it stops no script, and leaves a false match broken until a reload.

The first version let the page send its held requests and its `unload` beacons as the warning replaced it. A paused page is now emptied first, and its requests are failed.
Under load that command then reached the warning instead, which stayed empty in about 1 of 40 trials. A blank page now comes between the two, and the debugger detaches there.
If the debugger cannot attach or the user cancels it, a warning replaces the page, as [bug 823](bug-823-false-match-pdf.md) describes.

**Open.** A page that arrives before the agent's `suspected` and the attachment runs until then. Manifest V3 lets an ordinary extension delay neither a request nor a response.
A content script precedes the page's scripts, and a synchronous request to the extension was tried as a way to block it. In Chromium 156 that request bypasses the extension's service worker,
which therefore cannot hold it, and a page forbids it with `Permissions-Policy: sync-xhr=()`.
Two more ways were built as prototypes. A `declarativeNetRequest` rule redirected each navigation to a URL that the extension's service worker held, and then back with status 307. That delays the request and keeps its body,
but the server receives `Origin: null`, `Sec-Fetch-Site: cross-site` and a shortened referrer for a same-origin form, which fails the usual checks against forged requests on every site.
A content script that loops until the extension sets a cookie held an ordinary page, but `Content-Security-Policy: sandbox allow-scripts` denies it the cookies, and that page ran at once.
The scenario `suspected_page_runs_before_pause` is expected to fail.

**Tests.** Four cases of the suite "extension with hostile pages". "leaves the response of a suspected submission on request" waited for the covered page to finish loading, and now waits for its commit.

**Cost.** The extension needs the `debugger` permission and Chromium 125, which shows a bar while a page is paused. Attaching took about 30 ms on busy CPUs. A page that arrives sooner, or follows one of the browser's own pages, runs for that long.
While a site's service worker is paused, the requests that it serves for the site's other tabs wait too.
