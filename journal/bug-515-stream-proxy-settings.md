# Bug 515: streams ignored a working HTTP proxy

**Found by.** An independent tester of the packaged set-up.

**How it showed.** A password with `%25` got status 407, and a SOCKS `ALL_PROXY` hid `HTTPS_PROXY`.

**Cause.** The credentials were percent-decoded twice, and only the first variable was read.

**Fix.** They are decoded once, and streams take the first variable that names an HTTP proxy.

**Test.** The scenario `stream_proxy_settings`.

**Cost.** None measured.
