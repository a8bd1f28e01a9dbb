# Bug 1102: a repeated `init push --rotate` deleted the signed key

**Found by.** An independent tester of the fixes of bugs 1045 to 1085.

**How it showed.** The push after the signature still had `--rotate`. It exited with 0, and left the publisher with a revoked key.

**Cause.** Signing revokes the replaced key, which the first fix of [bug 1068](bug-1068-stolen-pending-key.md) took for a theft.

**Fix.** A pending key that the site's delegation names stays, unless it is revoked itself. The fix of bug 1144 extends that to every pending key.

**Test.** The scenario `repeated_rotation_discards_signed_key`.

**Cost.** None.
