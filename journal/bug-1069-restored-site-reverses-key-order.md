# Bug 1069: a site from before the ledger renewed a replaced key

**Found by.** An independent tester of the operator's tools.

**How it showed.** A backup and a rotation preceded the upgrade. `init sign` on the backup renewed the replaced key, and the master site then refused the installed one.

**Cause.** The fix of [bug 891](bug-891-replaced-key-renewed.md) takes the order of the ledger for the age, and a key from a site was appended.

**Fix.** Such a key precedes those of its node whose first recorded expiry is later.

**Test.** The scenario `restored_site_reverses_key_order`.

**Cost.** If an earlier release rotated a key to a shorter validity, that order is wrong, and `init sign` asks for a rotation.
