# Bug 903: `NO_PROXY` ignored parent domains and CIDR ranges

**Found by.** An independent tester, as a lead. The developer of the fix reproduced it.

**How it showed.** With `NO_PROXY=127.0.0.0/8`, an agent sent its streams and its downloads for 127.0.0.1 to the proxy, and stayed `off`.

**Cause.** ureq compares such entries as exact host names.

**Fix.** The client matches both forms itself, and excludes only the request's own host, so that a redirect to another still uses the proxy.

**Test.** The scenario `no_proxy_range_is_ignored`, and `entry_covers_only_its_subdomains_or_its_range`.

**Cost.** None. As in curl, a range applies to addresses, and not to names that resolve into it.
