# Bug 3401: holding a redirect makes Chromium repeat the link by HTTP

**Found by.** An independent test of the fix of [bug 3203](bug-3203-hold-causes-http-fallback.md).

**How it showed.** An `http://` link was upgraded, and its site redirected to a false match. After 3 s of that hold, the first site received the link again in plain HTTP, with its cookies.

**Cause.** Chromium's timeout for an upgrade includes the later redirects. `measureHold` counted only a hold of the upgraded URL itself.

**Fix.** It attributes each hold of a request to that request's latest upgrade. The repeated request therefore uses HTTPS. The repetition remains, as [bug 3402](bug-3402-held-link-is-sent-twice.md).

**Test.** `warnings`: "prevents bug 3401".
