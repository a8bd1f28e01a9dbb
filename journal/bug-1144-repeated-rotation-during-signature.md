# Bug 1144: a repeated `init push --rotate` can delete a key that is being signed

**Found by.** An independent tester of the fixes of bugs 1101 to 1105.

**How it showed.** Both generations rotated the publisher's key. Generation 1 finished, and generation 2 repeated its push before its signature returned. Its publisher then published nothing until another signature.

**Cause.** The fix of [bug 1101](bug-1101-stolen-first-key.md) takes every later revocation for a theft, including that of a replaced key.

**Fix.** The host discards no pending key. It keeps a superseded one until the newest is installed, and installs a valid delegation of either.
That is safe because [`init sign` refuses a stolen request](bug-1068-stolen-pending-key.md).

**Test.** The scenario `repeated_rotation_during_signature`.

**Cost.** The newer key stays requested, so the next signature rotates once more.
