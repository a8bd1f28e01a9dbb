# Bug 890: a restored site signed a used directory serial

**Found by.** An independent tester of the operator's tools.

**How it showed.** After a restore of the site and "Replace a machine", running clients never learned the new address.

**Cause.** The next serial came from the site's own file, and clients adopt only a higher one.

**Fix.** The ledger beside the root key records each generation's newest serial.

**Test.** `restored_site_signs_no_replaced_key_and_no_used_directory_serial`.

**Cost.** None.
