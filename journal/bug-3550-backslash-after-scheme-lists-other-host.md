# Bug 3550: a backslash after the scheme let a reported URL list another host

**Found by** a test of the fix of [bug 3434](bug-3434-backslash-lists-other-host.md). No release has it.

**How it showed.** The feed entry `https:\//evil.example\.@shop.example/` listed all of shop.example. The defanged `https://evil\.example?to=x@y.example` listed a page of the host `evil`, and not its own.

**Cause.** The fix guessed the end of the authority from the first backslash and the next slash.

**Fix.** Removing backslashes must bring no `@` into the authority. The check uses the same functions as the parser to find it.

**Test.** `backslash_before_an_at_sign_ends_the_host`.
