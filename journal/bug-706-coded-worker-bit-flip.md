# Bug 706: one flipped bit in an erasure-coded cell refused half of all slots

**Found by.** An independent tester of the core.

**How it showed.** In `small`, 295 of 598 slots were refused 300 s after one bit of a worker's slice had flipped, with every node ready. A bit that a
refilling worker had copied from a store outlasted restarts of both.

**Cause.** One spare answer reveals a wrong share but cannot name its worker. Coded workers verified nothing, because a Merkle root covers whole rows,
and stores encoded slices from unverified memory.

**Fix.** A coded worker keeps a checksum of each leaf. It compares them in the periodic scrub, and before it patches or saves the slice. A store
verifies the rows of a coded slice after encoding it.

**Test.** `coded_worker_withdraws_a_slice_with_a_flipped_bit_within_the_scrub_period_and_reloads_it`,
`rebase_does_not_hide_a_flipped_bit_of_a_coded_slice`; the scenario `coded_worker_bit_flip`, with both sources.

**Cost.** A coded worker reads its slice twice more for each rebase, in the background. A bit that flips in a patch on its way to the worker is still
not found.
