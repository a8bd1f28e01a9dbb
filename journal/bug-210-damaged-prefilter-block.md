# Bug 210: A damaged prefilter block gave a refusal without `suspected`

**Found by** the authors of the state directory, as a known limit. An independent tester's history checker saw it on a real agent.

**Symptom.** A listed URL whose block of the snapshot was damaged was refused with `too_many_lookups` and without `suspected`, so a browser opened it. The agent stayed `protected`.

**Cause.** A check that met a damaged block was planned as if there were no prefilter. Only a new version scrubbed the snapshot.

**Fix.** An expression in a damaged block counts as a match, and the other expressions still use the prefilter. A client with links also scrubs 256 blocks every 30 s, by the clock,
because a repair that a check starts would show that check. If it finds damage, the client is `degraded` and fetches a snapshot. One round covers a list of up to 262,144 records.
At 16 million, widespread damage is found in one round and a single block within 32 minutes.

**Tests.** `refusal_of_a_url_in_an_unreadable_block_is_suspected` and `snapshot_that_is_damaged_while_in_use_is_replaced_without_a_check_or_a_version` failed with the fix disabled.

**Cost.** An unlisted URL in a damaged block is suspected until its lookup or the repair. The scrub reads a 64th of a full snapshot in each round.
