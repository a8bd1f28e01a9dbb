# Bug 404: a revocation appeared applied and was not

**Found by.** An independent tester of the key lifecycle.

**How it showed.** During a rotation, `init revoke --host` left the installed keys valid. A revocation from a restored site had the previous serial,
and every node ignored it. After a root's retirement a renewal signed a revoked key again.

**Cause.** The site held only each node's newest delegation and the current statement. A host overwrote its statement unchecked, and a restart
preferred that file to the stored one.

**Fix.** The ledger of bug 401 records every delegated key, and every revoked one for good. A host refuses a push that lacks a revocation of its site
or of its nodes' data. A restart keeps the stored statement unless the root chains differ. Nodes report the delegation that they use, and `status`
judges that one.

**Test.** Four tests of `tests/operations/revocation.rs`; the scenarios `revoke_during_rotation`, `revocation_after_site_restore` and
`renewal_signs_revoked_key`.

**Cost.** A restored site needs `init sign` before its next push. The ledger starts from the site's files, so it does not know keys that were replaced
before the upgrade; `--key` revokes those.
