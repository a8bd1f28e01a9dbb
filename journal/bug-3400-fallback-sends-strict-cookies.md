# Bug 3400: the extension's fallback to HTTP sends SameSite=Strict cookies for another site's link

**Found by.** An independent test of the fix of [bug 3203](bug-3203-hold-causes-http-fallback.md). No release had it.

**How it showed.** In Chromium, a cross-site `http://` link to a site without HTTPS was held for over 0.5 s. The site then received its Strict cookies and no `Referer`, and Back led to an error page. Any page can cause such a hold, since the prefilter is public.

**Cause.** The extension redirected Chromium's fallback to HTTPS without knowing whether that works. A failed request cannot be redirected again, so it opened the HTTP URL with `tabs.update`, which counts as the user's own navigation.

**Fix.** The extension never repeats a page's navigation without a click. `findUpgradeUrl` chooses the scheme while the fallback is still held, after its check has released it. It sends a probe by HTTPS without credentials, and follows no redirect. Any response within 3 s redirects the request, and otherwise it continues unchanged.

The probe is `OPTIONS` to the released URL. Servers run a link's action for `HEAD` too, and the host's root can be listed while the URL has an exception.

**Test.** `warnings`: "prevents bug 3400", for both schemes. "opens an http:// link by https after a long hold" now expects the probe too.

**Cost.** One more request, and up to 3 s if port 443 drops packets, as before. The manifest's policy has `connect-src https:`. A server that closes the connection at `OPTIONS` loads by HTTP. A private window gets no probe, because the worker has the normal profile's proxy, HSTS state and TLS sessions. In one trial, Chromium 156 sent no HTTP request there after its timeout, and did not load the page by itself either.
