# Bug 3310: a rotation of the publisher's key during a resize stops all lookups

**Found by.** An independent test, operator limits 2.

**How it showed.** Every check was refused from one freshness bound after the rotation until the workers had the table.

**Cause.** The saved version expires once its signer is revoked, and its renewal waited behind the resize.

**Fix.** The leader withdraws an [offer](table-transfers.md) that waits while the saved version has a revoked signer, and renews that version. The command exits with 75 and has to be repeated. Withholding the revocation instead would keep a stolen key valid.

**Test.** `offers::revocation_of_the_saved_versions_signer_ends_a_resize_so_that_a_renewal_follows`.
