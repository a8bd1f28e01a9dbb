# Bug 850: a rekey repeated an expired delegation after its renewal

**Found by.** An independent tester of the fix of [bug 411](bug-411-sessions-outlive-keys.md).

**How it showed.** An operator renewed two ticks after the expiry. Every client session still ended 16 ticks after it, and lost a slot.

**Cause.** The client repeated its hello after rejecting the response, and the frontend repeated its cached response to that hello.

**Fix.** A client that rejects the delegation in an authenticated response sends a new hello.

**Test.** `rekey_presents_a_credential_that_was_renewed_after_a_rejected_response`.

**Cost.** While a delegation is expired, both ends compute up to one handshake per tick.
