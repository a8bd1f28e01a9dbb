# Bug 3055: feed downloads misread the proxy variables

**Found by** an independent test, contracts 8.

**How it showed.** With a range or a parent domain in `NO_PROXY`, the proxy got the request and its token. A malformed proxy was bypassed.

**Cause.** The publisher used the HTTP library's default, whose gaps only the client repaired.

**Fix.** Both use `follow_redirects` of `blindlist-runtime`, which selects the proxy for each host.

**Test.** The scenario `feed_download_ignores_no_proxy`, with three variants.
