# Bug 1143: `init sign` refused the installed keys after a restore and a rename

**Found by.** An independent tester of the fixes of bugs 1101 to 1105.

**How it showed.** A site's backup preceded a rotation, and its host got another name. The installed keys then counted as replaced.

**Cause.** Since the fix of [bug 1103](bug-1103-renamed-host-blocks-renewal.md), the replaced key had a second entry at the end of the ledger.

**Fix.** Only a key's first entry gives its age.

**Test.** The scenario `restored_site_with_renamed_host`.

**Cost.** None.
