# Bug 1144: a repeated `init push --rotate` can delete a key that is being signed

**Found by.** An independent tester of the fixes of bugs 1101 to 1105.

**How it showed.** Both generations rotated the publisher's key. Generation 1 finished, and generation 2 repeated its push before its signature returned. Its publisher then published nothing until another signature.

**Cause.** The fix of [bug 1101](bug-1101-stolen-first-key.md) takes every later revocation for a theft, including that of a replaced key.

**Open.** The host could keep the discarded key for installation only. That is untried. The earlier fix stays, because it keeps a stolen key from publishing.

**Test.** The scenario `repeated_rotation_during_signature` is expected to fail.
