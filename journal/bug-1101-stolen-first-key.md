# Bug 1101: a stolen first key of a new generation survived its replacement

**Found by.** An independent tester of the fixes of bugs 1045 to 1085.

**How it showed.** The host was copied between the first push and the first signature of generation 2. "Replace the stolen key" kept that key, and it published.

**Cause.** The first fix of [bug 1068](bug-1068-stolen-pending-key.md) looked only at an installed key, and there was none.

**Fix.** `--rotate` replaces every unsigned pending key that is older than the latest revocation.

**Test.** The scenario `stolen_first_key_of_new_generation`.

**Cost.** None.
