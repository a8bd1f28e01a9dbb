# Bug 2200: revocations compared a key with its host's present address (also 2201 to 2204)

**Found by.** An independent tester of the fixes of bugs 1901, 1904 and 2041.

**How it showed.** A stolen key stayed valid if both sites had the successor's address before the push (2200), if its generation had not started (2201), or if it had two names for the address (2202). An innocent key was revoked beside a backup of its site (2203), and after its host had taken the free address (2204). Those fixes had caused all but 2201.

**Cause.** The ledger had no address for a key, so each check took it from the present plan. One check also assumed that a site without `trust.toml` has no delegations.

**Fix.** The ledger records the address with each key. A key is revoked later only if its latest entry has the revoked name or address. `init push` also fails for a key whose host has that address now, since it may have moved without a signature.

**Test.** The scenarios `replaced_address_in_both_sites_hides_missed_revocation`, `signature_before_start_hides_missed_revocation`, `shared_address_hides_missed_revocation`, `backup_site_revokes_successor` and `reused_address_revokes_other_host`.

**Cost.** The ledger has a further field; one without it is still read. If another host takes a revoked one's address before the first push, that push fails until the other generation is signed.
