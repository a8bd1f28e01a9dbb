# Bug 2300: a signature hides a missed key of a host that has moved (open; also 2301, 2305)

**Found by.** An independent tester of the fixes of bugs 2045 and 2200 to 2205.

**How it showed.** As in [bug 1901](bug-1901-renewal-hides-missed-revocation.md), and the machine had another name in generation 2 and had changed its address since that generation's last signature. The push failed. After `init sign` it succeeded, and the stolen key stayed valid. A ledger without addresses, which no release writes, has the same effect (2305). Conversely, `init sign` revoked an intact host whose former address the revoked one had taken without a signature (2301). The fix of bug 2200 has caused that, and stays: it had left stolen keys valid, whereas `init push --rotate` replaces these.

**Cause.** `init sign` revokes by the recorded address, and then merges the serials that had made the push fail.

**Open.** Revoking by the present address was tried, and is [bug 2204](bug-2200-ledger-lacks-addresses.md): the site's files are the same if an intact host has taken the address after the revocation. Recording which sites a revocation has read could separate the two, and is untried. The push's error names the command that revokes the key.

**Test.** The scenarios `moved_host_hides_missed_revocation` and `former_address_revokes_other_host` are expected to fail.
