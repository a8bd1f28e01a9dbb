# Bug 891: a restored site renewed a replaced key

**Found by.** An independent tester of the operator's tools.

**How it showed.** "Renew" from a site that preceded a rotation extended the replaced key, and not the installed one.

**Cause.** `init sign` refused only revoked keys.

**Fix.** It also refuses a key if the ledger has a later one for that node.

**Test.** `restored_site_signs_no_replaced_key_and_no_used_directory_serial`.

**Cost.** A host that returns from a backup with a replaced key needs `init push --rotate`.
