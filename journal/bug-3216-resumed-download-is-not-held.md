# Bug 3216: the request of a resumed download is not held (open in Chromium)

**Found by.** An independent test of release 0.3.0, and stated as a limit since.

**How it showed.** In Firefox, a resumed download that redirects to a listed URL completed without a warning. Both browsers sent the request before they cancelled the download.

**Cause.** The browser repeats the request under its own identity, which `webRequest` does not show.

**Fix.** Firefox's `proxy.onRequest` gets such requests and each redirect, and waits for a promise. The listener holds those of a download in progress, and returns nothing, which keeps the user's proxy. For a blocked one it cancels the download and names a proxy that cannot be reached. A false match now keeps its partial file. The earlier belief that only a restart of every resumption could help was wrong.

**Open.** Chromium has no such listener. Its `downloads` events cannot hold the request, and name only the first and the last URL.

**Test.** `warnings`: "sends no request to the listed redirect (URL) of a resumed download", which is expected to fail in Chromium.

**Cost.** The permission `proxy`. The extension changes no proxy setting.
