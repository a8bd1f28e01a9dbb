# Bug 1142: a rotation kept a stolen key that had been signed

**Found by.** An independent tester of the fixes of bugs 1101 to 1105.

**How it showed.** The request of [bug 1068](bug-1068-stolen-pending-key.md) was signed after the revocation. "Replace the stolen key" then installed and renewed that key.

**Cause.** Since the fix of [bug 1102](bug-1102-repeated-rotation-discards-key.md), `--rotate` created no key in that case.

**Fix.** It installs the signed key, and then requests a new one.

**Test.** The scenario `rotation_keeps_signed_stolen_key`. Since `init sign` refuses that request, only `repeated_rotation_discards_signed_key` reaches this fix.

**Cost.** `--rotate` after the signature starts another rotation. The stolen key is valid until the next signature.
