# Bug 408: a configured proxy was bypassed

**Found by.** The manual listed it; an independent tester reproduced it.

**How it showed.** With a `socks5://` or `https://` proxy and UDP blocked, an agent connected to the frontends directly and logged nothing.

**Cause.** A proxy that streams could not use counted as none. So did a malformed variable, and downloads ignored the option `proxy`.

**Fix.** Such a stream or download now fails with the cause, and the built-in fetcher uses the option. UDP has no proxy.

**Test.** The scenario `proxy_is_bypassed`.

**Cost.** A client with only such a proxy and without UDP has no links.
