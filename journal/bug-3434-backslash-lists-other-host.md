# Bug 3434: a reported URL with `\.@` listed a host of its author's choice

**Found by** an independent test of the fix of [bug 3070](bug-3070-defanged-dots.md), which had caused it. No release has it.

**How it showed.** The feed entry `https://evil.example\.@shop.example/` listed all of shop.example.

**Cause.** Reading `\.` as a defanged dot made the real host a user name.

**Fix.** A backslash is no defanging if an `@` follows it before the next slash. [Bug 3550](bug-3550-backslash-after-scheme-lists-other-host.md) has replaced that rule.

**Test.** `backslash_before_an_at_sign_ends_the_host`.

**What remains.** `a.co\.uk` still lists both a page of a.co and the host a.co.uk, since reports defang that way.
