# Bug 2025: a redirect within a domain or range of `NO_PROXY` goes to the proxy

**Found by.** An independent tester of the client.

**How it showed.** With `NO_PROXY=corp.test`, the mirror a.corp.test redirected to b.corp.test. That request went to the proxy, which refused it.

**Cause.** The client matches parent domains and ranges only for a request's first host ([bug 903](bug-903-no-proxy-ranges-ignored.md)). ureq follows the redirect, and knows neither form.

**Open.** Not attempted. The client would have to follow redirects itself. An entry with a leading dot, such as `.corp.test`, avoids the bug.

**Test.** The scenario `no_proxy_ignores_redirect_target` is expected to fail.
