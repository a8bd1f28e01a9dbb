# Revocation by key serial

**Problem.** A revocation listed keys, so the offline machine had to know every key that a host had ever held. A ledger found them by host names and addresses, which change.
Bugs 2300 and 2301 were the last of 50: one missed a stolen key, and the other revoked another machine's. Bug 411 remained too: revoked keys could forge a saved version.

## Serials

[docs/keys.md](../docs/keys.md#rules) has the rules. The alternatives were rejected on paper.

| Question | Chosen | Rejected |
|---|---|---|
| Does a rotation raise the serial? | Only a publisher's, whose signature revokes the previous key at once, as before | Every rotation. Rotating a fleet would fill the statement, which holds about 320 nodes, and the minimum could rise only after the reload, which no signer sees |
| How far a revocation raises the minimum | By 2, since a root signs at most the next serial | To the highest signed serial plus 1, which again needs a record of every signature |
| A site from a backup | The last statement, directory serial and replaced keys stay beside the root key | Asking the hosts first. An emergency revocation would then depend on them, and one from an outdated minimum revokes nothing |
| Format | A value without serials keeps format 1, and a first byte above 2 is the format version | Always format 2. A stored signature verifies only against its own encoding, so each value would have to remember its format |
| `--key` | Kept. Stored statements have key IDs anyway | |

The statement's serial is still derived: it adds all minimums, which never fall. Their sum is limited to 40,000, so that it keeps 16 bits and no link changes its size.

If both the site and the root key's directory come from backups, and the only lost change is a revocation of the same node, the new revocation equalled the old one, revoked nothing, and no host could tell.
Each command that raises a minimum now also revokes a random key. The restored statement lacks the earlier one, so the existing check of a push refuses it and names the remedy.

| Option | Verdict |
|---|---|
| Require `--saved-version`, whose serial then conflicts | It misses a lost change that named none, such as two rotations of the publisher's key. |
| An unsigned list of change IDs beside the statement | No size limit, but a host that has the statement only from its peers lacks the list. |
| A random key ID | Chosen: no new format or check. It takes 8 bytes for each command until the root is retired, as each key did in 0.2.0. |

## Forged history (bug 411)

A signature of a revoked key proves nothing, but a parent link does. So a replica takes a forgeable certificate only as an ancestor of one that is not, and downloads the links backwards,
32 at a time (`replica/forgery.rs`). The version that a revocation names is the starting point until valid keys have signed a later one.

- **Accepting every number up to the named one** needs no search. It lets the thief forge exactly the earlier versions, and was not built.
- **Wrong guess:** at first a certificate was forgeable only if the publisher's key was revoked too, as before. The test with lost disks still failed. Stores with empty disks have only their own
  party's statement, and a starting publisher withholds its own until it leads. So a statement that names a version now suffices by itself.
- **The publisher's key now takes no part.** At first it did if no version was named, so that an operator that replaces all three machines at once need not name one. That left the default unsafe.
  Such an operator now names a version before it can refill, as its stores' logs say. Refusing `init revoke` without `--saved-version` was the alternative. It would make an emergency revocation depend on a running host, and
  would not protect the statements of earlier releases. The test is `revoked_keys_forge_no_version_after_a_revocation_that_names_none`.

**Limits.** A store with a valid key can still lie to its
own operator's other stores about what it has reached; the other operator then does not follow, so clients refuse.

## Tests that changed

The scenarios below each needed a second generation. The replacements are in `operations/revocation.rs`.

| Deleted or changed | Reason | Replacement |
|---|---|---|
| `exchanged_names_keep_earlier_key`, `moved_host_hides_missed_revocation`, `moved_host_keeps_stolen_key`, `moved_rotated_host_keeps_stolen_key`, `push_misses_host_with_other_name`, `renamed_host_keeps_stolen_key`, `renamed_rotated_host_keeps_stolen_key`, `twice_renamed_host_keeps_stolen_key`, `replaced_address_hides_missed_revocation`, `replaced_address_in_both_sites_hides_missed_revocation`, `shared_address_hides_missed_revocation`; the three tests `revocation_of_a_host_follows_...` and `..._covers_its_...` | A stolen key survived a change of its host's name or address (2300) | `revocation_covers_the_keys_from_under_every_former_name_and_address` |
| `backup_site_revokes_successor`, `backup_site_widens_revocation`, `former_address_revokes_other_host`, `reused_address_revokes_other_host`, `revocation_hits_former_machine`, `successor_address_blocks_push`; `revocation_of_a_former_machine_spares_...`, `second_revocation_of_a_host_keeps_...` | Another machine lost its keys (2301) | `machine_that_takes_the_name_and_address_of_a_revoked_one_keeps_its_keys` |
| `rotation_keeps_signed_stolen_key`, `stolen_first_key_of_new_generation`, `stolen_pending_key_is_signed`, `stolen_pending_key_of_other_generation`; `request_that_precedes_...`, `request_that_a_restored_site_lacks_...`, `revocation_of_a_host_without_delegations_...` | A request from before the revocation was signed | `request_that_precedes_a_revocation_gets_no_delegation_although_the_revoking_site_lacked_it`, for a store and the publisher |
| `expired_stolen_key_is_renewed` | | `revocation_covers_an_expired_key_and_blocks_its_renewal` |
| `restored_root_signs_stolen_request`, `restored_offline_machine_misses_generation`, `restored_root_misses_other_generation` | | `revocation_survives_the_restore_of_the_site_or_of_the_root_key`, which now also revokes a node for the second time |
| `repeated_rotation_during_signature` | | `repeated_rotation_keeps_the_key_that_is_being_signed_when_the_statement_changes` |
| `push_fails_after_retirement`, `retired_generation_keys_stay_valid`, `revoked_key_in_other_generation`, `damaged_ledger_blocks_revocation`, `damaged_ledger_stops_forwarding`, `damaged_statement_blocks_revocation`, `push_ignores_damaged_first_statement`, `push_ignores_invalid_site_file`, `renewal_hides_missed_revocation`, `signature_before_start_hides_missed_revocation`; `push_of_one_generation_...`, `push_fails_while_a_generation_...`, `revocation_of_a_host_is_saved_but_...` | No statement goes to a second site | None |
| `forked_statements_of_two_generations_...` | | `host_refuses_a_site_that_lacks_one_of_its_revocations_until_the_statements_are_merged` |
| `restored_site_reverses_key_order` | Its trigger was the start of the ledger | Its control is `restored_site_signs_no_replaced_key_and_no_used_directory_serial` |
| `revoked_request_blocks_renewal --pending` | The pending rotation is in the only site | The same verdict |
| Expected statement serials in `operations/keys.rs` and two scenarios | A node adds 2, and a named version 1 | |
| The two tests `known_issue_411_*` | Fixed. The first asked a function of one certificate for a verdict that needs the chain | `certificate_of_revoked_keys_is_forgeable_unless_...`, `revoked_keys_forge_no_version_after_their_operator_has_lost_its_disks`, `..._below_the_named_one` |
| `versions_from_before_the_revocation_of_all_their_keys_reach_old_and_empty_disks` | Its revocations name the newest version now, and it also runs with 70 versions | Two further tests cover a missing and an outdated name |
| The serials again, and B's verdict in `certificate_of_revoked_keys_is_forgeable_unless_...` | The random key adds 1. A certificate is forgeable without a named version too. | `host_refuses_a_revocation_from_backups_that_reaches_only_the_present_minimum` is new |
| The simulator's revocations | They raise a minimum instead of naming a key | The test of the largest statement still names keys |
